# A slow worker's optional work delayed every round

## How it showed

In a trace of 48 real machines, one that lost 56% of its cores' time set the pace. In 12 of 14 rounds its step waited 140 to 510 ms behind a part of the lookahead.
After its time limit, its gradient often ran one more pass, for fewer than 300 rows, in 35 to 310 ms.

## Causes

A part started whenever the learner was idle. And a pass had exactly `batch_size` sampled rows, so the last minibatch left a remainder, whose pass reads all weights again.

## Options for the lookahead

| Option | Verdict |
|---|---|
| None on a worker that has pushed late | A quarter of the workers would lose two thirds of their rows, also in rounds with time to spare |
| Interrupt the part when the entry arrives | It needs a signal from the core into the user's forward pass, and still waits for one product |
| None that ends after the typical round | Every worker would stop early in a long round, although a fast one's part delays nobody |
| **None that ends over a tenth of a round after the entry is due, or after now if it is overdue** | A fast worker is unaffected |

The expected duration follows from the worker's own gradients, which overestimates it by about half. A part's own last duration would never be renewed after one stall.
[An earlier attempt](first-rounds.md) was within the noise. This one has not been timed on real machines either.
It costs rows: [24 local workers](large-computations.md#on-real-processes) with rounds under 0.9 s read 5% less lookahead, although their rounds had also become shorter.

A pass now has whole minibatches. The least gradient is still one pass, because a smaller one had an honest worker named as clipped.

`test_no_part_starts_that_would_delay_the_next_step` and `test_no_pass_follows_that_in_which_the_time_limit_ends` show both rules.
