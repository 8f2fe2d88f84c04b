# `finish` dropped the steps of a repair that an earlier release had begun

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A job of 0.6.0 had reached position 1,570, and had restored an early checkpoint. After the upgrade, `finish` ended it at 652, with a passed audit. A rollback of 0.5.0 had the same result.

**Cause.** `finish` counts from the highest position that a repair has discarded. Only the present rules record that.

**Fix.** The conversion derives it. For 0.5.0 it is the log's first round. For 0.6.0 it is the end of the undone absence, or the latest discarded checkpoint.
My first rule added the discarded steps to the restored checkpoint. That one is often no longer retained, and a real job was 84 steps short.

**Limits.** These are lower bounds. I first gave none to a job in which the operator had ever restored a checkpoint, and a second independent test ended such a job at 486 of 1,937.
It now has the end of the undone absence. If the operator's restore came just after that repair, `finish` can count from there too, which only adds steps.

**Tests.** `test_a_finish_keeps_the_steps_that_a_repair_of_the_release_repeats`, and `test_a_finish_keeps_the_steps_that_an_imported_rollback_repeats`.
