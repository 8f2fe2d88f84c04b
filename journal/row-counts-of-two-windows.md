# An added worker's weight compared the rows of two windows

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With `data.weighting = "rows"`, `set` shortened `data.window` from 30 to 3 days. A fourth equal shard then got 0.77 of the objective, with statistics from the first job file. With the right statistics and one member down, it got 0.08.

**Cause.** Neither a statistics file nor a worker's report said which window it had counted.

**Fix.** Both do. Under row weighting, a file of another window is refused, and a report of another window counts as no report. A file of 0.6.0 is refused only after a `set` of the window.
If no member has reported the new window, the command fails, because the signed counts are those of the former one.

The amendment version in a report would not do: a worker applies a window at its next gradient, and a fixed shard keeps its sampler.

A second independent test found that this left an updated worker without any count: its signed one had the former window, and its report had files from before the update. An added shard got 0.395 instead of 0.139.
A report in a window that was set after the update now counts.

**Test.** `test_row_weighting_compares_only_counts_of_the_present_window`.
