# Applied weights, and the end of a job

## The problem

No job may report success while a worker that it does not name is more than 2% off. The leader knows exactly who was in each
sum. It does not know how fast the model forgets a round, which depends on the optimizer and on the curvature.

## The discount

For SGD on the weight test, the model is the discounted mean of the rounds' shares, with the learning rate as the discount. The tally
uses the schedule's factor, divided by a memory of 1% of the job and at least 10 rounds. A fixed memory of 10 rounds fits Adam on the
weight test better. But it would give full weight to a worker that missed 99% of a million rounds, which is false for a large model.

With SGD at a rate of 0.1, the tally and the model agree within 0.005. With the default optimizer, simulated, when one of six
workers is killed for good:

| Killed at | 200 rounds: model, tally | 2,000 rounds: model, tally |
|---|---|---|
| 50% | 0.00, 0.07 | 0.00, 0.00 |
| 80% | 0.00, 0.62 | 0.00, 0.11 |
| 90% | 0.18, 0.88 | 0.00, 0.56 |
| 95% | 0.35, 0.92 | 0.10, 0.86 |
| 99% | 0.35, 0.92 | 0.93, 0.99 |

So a small model forgets much faster than the tally says. That is the safe direction for a worker that returns, and the unsafe one for a
worker that leaves. The figure for an absent worker is only an estimate. All ten results name it, because of the next rule.

## Adam does not discount its last rounds

Our guess was that a decayed learning rate makes the last rounds harmless. In 4% of the fuzzer's first seeds, a worker missed one of
them and ended 4% to 20% off, with a tally above 0.99 and a passing audit. Near convergence Adam's second moment is tiny, so one
round without a worker moves its coordinates by the whole rate, and no later round repairs that.

A floor on the discount would have named that worker. But it would also forget 81% of every earlier deficit within 16 rounds, which the model
does not. The tally now counts the rounds that the model needs after each absence, and a job cannot end before they have passed. Otherwise
the worker is named.

## When to repeat

| Rule | Result |
|---|---|
| Whenever the remaining rounds do not suffice | Not built. Faults in the middle of a job would spend the budget that a late one needs |
| At the last round, with all repeated rounds synchronous | A worker 100 times slower than the others spent the budget on a last part that was then discarded. The largest weight error was 1.5%, after 223 s |
| **From the start of the last part**; repeated rounds wait only for workers without a total | 0.02%, after 118 s |

The last two rows are single runs of real processes on a busy machine.

A repeat first left out workers that were reconnecting at a term change, like any other round. Each omission caused another repeat, which
crossed another term change: one job of 30 rounds took 759, and ended with a weight of 0.57. The last part and repeats now wait one
link timeout for a worker of the previous round. A kill there costs that second.

A removed worker kept 9% of a weight that should be 0, unnamed, because only members were checked. Its remaining weight is now an error
like a deficit.

Early stopping once restored a version that had been stepped without a worker. It validated best because the absent worker was not
asked. The restored version now brings its absences with it, and the job repairs them.

It also selected versions by the losses of whichever workers were fresh, which favors those: up to 38% off. A restored version that some
worker did not validate now counts as an absence of that worker. Making every validation round synchronous would remove the cause, but a very
slow worker would then spend the budget before the end. We did not measure that.

A worker that was killed in the last 5% was named, but the others ended 3% off: the model was between the optima with and without it. The
last part is now repeated once without such a worker (0.00% in three runs). Repeating until the tally has forgotten it would cost a quarter of the job, only to
discard its data.

## The cost

One missed round at the peak rate is a deficit of up to 10%. If early stopping selects a version shortly after it, about 200 rounds
are repeated. We accept that: the alternative is a model whose weights we cannot vouch for.

# The second design

The rules above are those of 66cdc09. With them, 19 of 8,524 fuzzer seeds failed, and one attacker could spend the whole budget.
Figures below are simulated single runs, unless they say otherwise.

## What was wrong

Six seeds named healthy workers, and two ended 4% to 5% off unnamed. All eight had one cause: once anybody had spent the budget, the job
waited for nobody. Stale totals in the last rounds then made Adam oscillate, and one reset connection named its worker.

## A budget for each worker

| Option | Why not |
|---|---|
| Only private budgets, of `1 / f` of the job | At 900 workers an honest late return needs 15 times that |
| Each request gets a part of what remains | 45 attackers in turn leave nothing |
| A free wait in every round | It does not pay for repeats, and attackers sit just below it |
| Divide each charge among the late workers | An aggregator could spend the reserves of its children one after another |
| **A shared budget, and a reserve for each** | |

The first four were rejected on paper. An honest worker that is late after the attackers cannot be told from one more attacker, so its
reserve cannot be larger. A quarter of a reserve is kept for short waits: without that, seed 207928 ended 24% off on stale totals.

The leader at first chose whom to charge for a wait. A lying one charged everybody, and five honest workers were named. A round that has
all totals may now charge one worker.

Time relative to the fault-free job, with a start timeout too short to matter. No honest worker was named.

| The attackers | 20 workers, 400 rounds | 20, early stopping | 60, 400 rounds |
|---|---|---|---|
| Never push | 1.10 | 1.60 | 1.08 |
| Flap throughout | 1.70 | 1.49 | 1.77 |
| Flap in the last rounds, in turn | 1.49 | 1.49 | 1.84 |
| Stall in the last rounds, in turn | 1.65 | 1.68 | 1.84 |
| Return in the last rounds | 1.51 | 1.88 | |

The 1.60 was a restart for a worker that was still stalled, which no longer happens. Slow rounds count as regular time, so their
cost and these multiply: 2.2 in the attack benchmark.

## Idle versions

A long wait inside one round was invisible. A new term forgot it, co-signers could not check it, and workers had to believe a leader that
said it was waiting. The leader now signs a version without a step after one link timeout. Totals must stay fresh across those, or a slow
worker would never deliver one. The cost is that every worker pushes again for each of them.

## One rule for repeats

The counter of recovery rounds became a second discounted share, with a fixed discount of 0.1. A return, a departure and a lost optimizer state
are then all a number of final rounds that some worker needs. Reporting the smaller share also corrects the table above: each of its ten cases
now shows 0.00 or 0.01. That is a lower bound: a departed worker's private feature kept 0.52.

We guessed that this also covers departures, and deleted their rule. The fuzzer, whose jobs are short, agreed. On real processes, a kill 90
rounds before the end of 4,000 left the others 7.5% off, because 44 rounds at those rates move too little. The whole last part is repeated
again (0.00%). So one rule decides, but it has three inputs, and the code has grown from 500 to 720 lines with the budgets and the clip.

The memory is now at most a tenth of the job. With 10 rounds, a job of 45 was repeated four times for one added member, and ran out of budget.

We had rejected repeating as soon as the remaining rounds do not suffice. For one fault that was wrong: the same repair is due later, and is dearer there.

| Repeated rounds, for a job of | 192 | 256 | 600 | 2,000 |
|---|---|---|---|---|
| Absent from 50% to 60%, repeat from the last part | 92 | 103 | 70 | 0 |
| **The same, at once** | 68 | 65 | 19 | 0 |
| Absent from 70% to 80%, repeat from the last part | 99 | 121 | 192 | 432 |
| **The same, at once** | 98 | 110 | 132 | 249 |

For steady faults it was right. Every return in the last third started a repeat, which the next fault spoiled, and a real job of 12,000 rounds had
not ended after 700 s. Early repeats now stop once 5% of the job has been repeated. With 16 kills in a job of 600 rounds, no limit repeats 1,623
rounds, that limit 218, and no early repeat at all 146. All budgets together are also limited, to twice the shared one.

The ban on late handovers stays, because the roots cannot tell a lost state from an optimizer that has none.

## Are the repeats needed?

The weight test forgets an absence within about 40 rounds, so we guessed that the long-term weight is far too cautious. It is not. Four of 20
workers with private keys were absent from 50% to 60%. We measured their loss minus that of the others, and converted it to a weight with a
fault-free run in which they weigh 0.8.

| Model, rounds | Tally without a repeat | Measured without | Measured with |
|---|---|---|---|
| Logistic, 96 | 0.73 | 0.74 | 0.95 |
| Logistic, 256 | 0.87 | 0.90 | 0.99 |
| MLP, 96 | 0.73 | 0.95 | 1.04 |
| MLP, 256 | 0.87 | 0.95 | 0.99 |

A repeat also trains longer, which shifts the last column by an unknown amount. On the long task the shards differ too little for this measure.
