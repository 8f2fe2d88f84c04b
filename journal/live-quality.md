# Quality while a job runs

## Problem

`status` showed only the training loss. A job of weeks had an AUC of 0.56 after 700 rounds, and nobody could see it.

## Options

Those not in bold were rejected by argument.

| Question | Option | Objection |
|---|---|---|
| Which rows | New rows, before their first epoch | There are none between two files, and the set changes with each figure |
| | **The validation rows** | They cost up to 5% of the rows, and a job with fixed rounds has none by default |
| When | In the gradient, for 1% of each worker's time | Among 900 workers, one is scoring in every round, and the round waits for it |
| | On a thread with its own model | 160 MB more for 40M parameters, and a trainer that need not be thread-safe |
| | **One minibatch after a gradient, on a thread, under the learner's lock** | A step can wait for one forward pass. A model that is not built in is copied for each pass, since it may write to its weights |
| How it travels | In votes and entries | Signed state grows with the workers |
| | `status` asks every worker | Outbound-only sites are missing, and Prometheus must scrape all |
| | Histograms, summed up the tree | A term can be shorter than a report's interval, so sums would count workers twice. Bins also show single rows' labels |
| | **Seven numbers for each worker, gossiped whole to the parent and the children** | A site's AUC is a mean over workers, and not that of the pooled scores |

The newest report wins, by round. A round from the future is lowered to the receiver's, so a false report lasts until the next true one.

## Cost

Two workers on three cores of a loaded machine, in rounds a second (`benchmarks/performance/live_quality.py`):

| Model | No validation rows | Quality | Quality, and `status` once a second |
|---|---|---|---|
| Default MLP | 68.0 | 71.5 | 71.9 |
| 40M parameters | 11.37 | 11.12 | 11.29 |

The ranges of the periods overlap. The small model's processor time for a round was 4.93, 5.10 and 5.31 ms. No job of 900 workers was measured:
its message has 68 kB, takes 0.8 ms to merge, and crosses each link every 9 s.

## What failed

The pause after a pass was 100 times its wall time. PyTorch's first call takes a second, so an independent test saw the initial model's loss for 100 s.
Processor time would not slow the scoring on an overloaded machine. The pause now follows the faster of the last two passes.

A fixed ratio for the alert would fire on chance at a site with 16 validation positives, whenever its rows change. The rule adds three standard errors.
