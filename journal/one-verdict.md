# `status`, `audit` and an export had three verdicts

Independent tests found `status` with `passed` beside rejected files, and `audit` with `passed` while a returned worker had the weight 0.0 and an export said `incomplete`.
Three functions computed a verdict, and two counted a low weight only in a final model, which a continuous job never has. `judge_state` is now the only one.

A later test found that the online audit never listed an aggregator that had failed its checks, so a deployment's operator could not know whom to revoke.
The verdict now has `altered_sums` and `failed_checks`, and `status`, the metrics and exports show the former.

I considered keeping `passed` for an unfinished fixed job, whose debts will be repaired. But its export lacks that worker too, and `audit` followed by `export` is how a model gets served.

`export` wrote a model whose audit had failed, and exited with 0. It now writes nothing. An `incomplete` model is still written with the exit code 0, because some of 900 workers are always down.

**Cost.** `audit` of an unfinished job exits with 3 until a returned or added worker has its weight. In two of the eight simulated jobs of [another entry](false-unreachable-workers.md), whose four slow workers missed steps of 1 s and 3 s,
24% and 78% of the samples were `incomplete` for that reason. `train` now exits with 3 while a file is rejected, as the manual and the model file had always said, and names the worker. A test had pinned the exit code 0.
Five others expected `passed` from an unfinished job with an absent or added worker. They now expect exact sums, and that only such a worker is missing.
I had also loosened the test of a graceful stop, which an independent review found needless, so it is strict again.
