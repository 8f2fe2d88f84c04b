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
- A weight factor is at most 2, and ends in time for both averages to decay, in every job. No account records a surplus, because the planner keeps it below what an absence may leave.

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

## Wrong guesses

- **That the mean deficit would tell an outage from churn.** With two of 30 workers always down it exceeded 5%, and each extension drew the next: a goodput of 0.43.
- **That departures with short gaps between them should count as churn.** Seven separate faults then got one late repair in place of exact restores, for the same rounds. Only overlapping departures count, and repairs of half of the job.
- **That an extension does no harm.** It is more training, which a model that overfits does not want.
- **That a worker in a crash loop could wait for a stable period too.** A restore of a few steps succeeds between two of its absences, so it keeps that.
