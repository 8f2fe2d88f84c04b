# One rule for forgetting, and one function for repairs and names

**Problem.** The ledger of 0.6.0 assumed that a built-in model forgets no absent worker, which [is false](late-absence-was-forgotten.md).
It also planned repairs with four formulas and named workers with nine others, and all repairs together could add only one worker's longest absence.

All figures are simulated unless they say otherwise. *Lockstep* is the product's ledger, trainers and optimizers without a network.
Its *uneven* jobs have 4 to 100 workers, one of which, or whose site, has a tenfold fraud rate, shifted features or up to 2,000 private keys. A job is *wrong* if an unnamed worker has over 2% more loss than without faults, and more than another seed causes.

## What an independent study of the causes had compared

On 100 uneven jobs. A cell has the wrong jobs, those that name a returned worker, and the goodput.

| Rule | One late absence | Site outage | Five restarts | Churn |
|---|---|---|---|---|
| 0.6.0 | 13; 0; 0.96 | 6; 0; 0.95 | 18; 1; 0.98 | 28; 0; 1.00 |
| Count every absence in full | 0; 0; 0.94 | 0; 0; 0.94 | 6; 40; 0.94 | 11; 100; 0.80 |
| Name by the workers' signed losses | 9; 2; 0.96 | 6; 3; 0.95 | 18; 7; 0.98 | 28; 18; 1.00 |
| A custom model's rules for all | 0; 0; 0.94 | 0; 0; 0.93 | 1; 43; 0.91 | 9; 98; 0.98 |
| The same, and repairs up to the steps that lacked anybody | 0; 0; 0.94 | 0; 0; 0.93 | 0; 0; 0.90 | 9; 98; 0.98 |

The last row was the starting point. It overfitted one job after seven faults, and named two workers after three consecutive outages.

## The design

- `compute_shortfalls` gives what each worker lacks after a `Forecast` of further steps. The result names by the empty forecast, and the planner bisects over the added rounds.
- Only `max_repair_ratio` limits repairs. The bound on absences was the only reason for a step to wait for an absent worker, so that wait is deleted, with `timed_out`, which never cleared.
- `deficit` records every absence in full. Only its use depends on churn: a quarter counts if the job has had churn *and* lacks a member. So a result that names nobody has met the strict rule.
- After churn, the job postpones most repairs to its end. If all live members are there, it adds 20 steps at a time until it has had a stable period, and then repairs in full.
- A weight factor is at most 2, and ends in time for both averages to decay, in every job. A surplus that has not decayed counts in the result as an absence does.

## Each change's own gain

**The end of repayment under churn**, on 80 runs of uneven jobs with 30 or 100 workers. This was measured before the changes below.

| Repayment ends in time for the slow average to fall by | Wrong | Named after being back for 40 rounds | Goodput |
|---|---|---|---|
| **50, as in a strict job** | 4 | 18% | 0.95 |
| 12 | 6 | 16% | 0.96 |
| 4 | 7 | 13% | 0.96 |
| 1, as in 0.6.0 | 9 | 13% | 0.98 |

A right report ranks above a short list of names, and the first row needs no second rule. Without the 5% of rounds for debts it had 4, 20% and 0.97.

**The memory of short jobs**, on the kill campaign's model with plain Adam at 0.05: 57 jobs of 200 rounds and 20 to 42 workers, with 8 to 16 kills. The default optimizer had no error above 0.1% with any row.

| Rule | Jobs with an unnamed weight over 2% off | Worst | Goodput |
|---|---|---|---|
| A memory of 2 steps at the peak rate | About all (110 of 112) | 28% | 0.69 |
| Prefer restores, as a small job does | 55 | 26% | 0.67 |
| A fast average of 0.05 for 0.1 | 24 | 3.7% | 0.60 |
| **A memory of 5** | 2 | 2.1% | 0.58 |
| A memory of 10 | 0 | 0.3% | 0.50 |

**Restoring any checkpoint at the end.** A postponed repair was at first an extension of 40% of the job. That overfitted two of 13 jobs with many keys and 4 or 8 epochs, by 3.9% and 13%.
The planner now looks for the latest retained checkpoint whose forecast is within the tolerance. The model then has no extra step, and those jobs had 0.6% and 1.7%, at the same goodput.

**Telling churn from a burst of faults**, on the ledger alone: 50 jobs of 30 workers and 1,200 rounds, with 5% down at random.

| Rule | Mean goodput | Lowest |
|---|---|---|
| A stable period of 10% of the job, probed in one extension; any step without 10% of the weight is an outage; a debt above 10% is major | 0.92 | 0.62 |
| Probe 20 steps at a time, and stop at a departure; a debt above 25% is major | 0.94 | 0.62 |
| **An outage is a group that leaves together; the period is a quarter of the incomplete steps** | 0.95 | 0.85 |

**A site's outage under churn**, on the ledger alone: 18 jobs of three weeks and 900 workers, in which 150 are down for 10% of the job.

| Rule | Jobs that name the site | Goodput of the jobs whose outage ends after 60% |
|---|---|---|
| Repair only an outage's deficits | 9 | 0.72 to 0.96 |
| Also its debts, once it has ended; repay debts above 1% until 77% of the job | 0 | 0.66 to 0.95 |
| **The neediest 5% of the weight do not lengthen that repair** | 0 | 0.80 to 0.95 |

Those jobs still name 27 to 48 workers that have returned.

## What an independent test of these rules found

- **Two memories leave a gap.** With 5,000 rounds they were 50 peak rates and 10 steps, and the model's was 3. After churn, a late absence left a worker at 0.64, reported as 0.98. The result now uses eight memories, each a quarter of the last, and at least 2.
  Memories *above* 1% of the job remain open: `sgd` left 0.953 for 0.984. They need a signed account, and a forecast of the surplus. Nearly every repayment after a third of the job would then need a repair. That was not built.
- **Early stopping undid each extension from its best version**, until the limit: 800 rounds, where 0.6.0 needed 72. The job now restores a checkpoint without the shortfall, and otherwise extends once. A small job restores at once, also after churn. The case takes 80 rounds.
  Its test showed two more loops, in which a skip of rounds, or a late repayment, spoiled what a restore had forecast. No checkpoint is restored any more unless a step since then has lacked a worker.
- **A worker that was added after a lower rate** had 0.16 of its weight, reported as 1. Its start now decays in proportion to the rate.
- **One missed step ended the probe** of a stored fuzzer case, and named four workers. A job now makes three.

A new fuzzer seed, 1600038, left a worker of a 70-round job with momentum 5% low after its repayment. So repayment now ends 80 steps before every job, and not only a small one.
If such a short job cannot restore, its extension can then take twice the job.

## Results

48 new uneven jobs, before those 80 steps. The churn rows have the 24 with 30 or 100 workers.

| Absence | Wrong | Name a worker that has been back for 40 rounds | Goodput |
|---|---|---|---|
| One, late | 0 | 0 | 0.93 |
| A site | 0 | 0 | 0.93 |
| One, for about 27% in mid-job | 0 | 0 | 0.79 |
| Five restarts | 1, at 3.5%, where another seed has 3.0% | 0 | 0.90 |
| 5% always down | 3, up to 4.8% | All, and 15% of their workers | 0.96 |
| The same, and one late absence | 0 | All, and 15% | 0.97 |

## Steady churn is not solved

64 runs of 32 new uneven jobs with 30 or 100 workers, 5% of which are always down. Half also have one late absence. A *stand-in* keeps an absent worker's mean gradient in the sum, as the tracker of the push-pull method would.
It is the mean of its last minibatches at the model of its departure, except in the table, and replaces repayment and repair.

| Rule | Wrong | Worst | Returned workers that are named | Goodput |
|---|---|---|---|---|
| Leave absent workers out | 20 | 25% | 0 | 1.00 |
| A stand-in from 20 minibatches | 17 | 26% | 0 | 1.00 |
| A stand-in from 200 | 16 | 26% | 0 | 1.00 |
| These rules, but naming only who is absent at the end | 17 | 11% | 0 | 0.95 |
| **These rules** | 1 | 2.2% | 28% | 0.95 |

The stand-in removed all failures of the jobs whose shards differ only in their rates or features, and none to speak of where they have private keys: it cannot train a key. So it could not shorten the list of names, and was not built.
The names are not idle either, as the fourth row shows. What remains wrong is the shift of the shared parameters by the named workers' absence, which a stand-in beside these rules might remove.

Two protocols for it were only reasoned through:

- Each worker pushes its gradient less its own moving average, and the log's state has the one sum of all averages. That needs no further vector. But the sum integrates what an attacker pushes, so the clip's bound is lost, and a lost disk leaves a term in it for good.
- Each worker deposits its signed mean gradient with two others, which push it as a repeated total. The clip then applies as usual. It needs votes by proxy, and holders outside the site.

## Checks that changed

- The fuzzer excused a name under churn within the last 4 peak rates, which suited a memory of 2. It now uses 4 memories, and only while members are still absent.
- The test of churn required 0.98 of a share for every returned worker, and now only for unnamed ones. That is a real loss: the late factors of 4 that paid those debts also left models oscillating and overfitted.
- The fuzzer's fault-free job made its changes of members at its start, and so had no oscillation from them. It now makes them at the same positions.

## On real processes

The kill campaign passed all 14 jobs that it completed in 15 minutes, with weights within 0.26%, where 0.6.0 passed 9 of 15. That was before the changes for outages and for the independent test's finds.
The main job on the adult data set, with 24 workers and the standard fault mix, ended 0.3% above central training. It repeated 42 of 256 rounds, and named nobody. Churn was not run on real processes.

## Wrong guesses

- **That the mean deficit would tell an outage from churn.** With two of 30 workers always down it exceeded 5%, and each extension drew the next: a goodput of 0.43.
- **That departures with short gaps between them should count as churn.** Seven separate faults then got one late repair in place of exact restores, for the same rounds. Only overlapping departures count, and repairs of half of the job.
- **That workers which leave within 8 steps are an outage.** Two pairs of short absences then were one, and 11 of 60 short jobs had a goodput under 0.9. The 8 steps now shrink to half of the absence so far, and none has.
- **That an extension does no harm.** It is more training, which a model that overfits does not want.
- **That a worker in a crash loop could wait for a stable period too.** A restore of a few steps succeeds between two of its absences, so it keeps that.
