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
