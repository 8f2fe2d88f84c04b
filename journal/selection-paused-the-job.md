# Each new file paused the whole job

**Found by** an independent test of the fix in stale-validation-rows.md.

**How it showed.** Three workers had a million rows each, and one gained a file every 10 s. No worker trained for 15 to 19 s of each minute.

**Cause.** The validation rows were selected within a gradient, and the job waits for a slow worker.

**Fix.** The scan selects them, before training switches to the files. The same job has no pause above 0.5 s.
A change that a worker finds at its start still delays its first gradient.

**Cost.** A new file joins later, by the duration of the selection.

**Test.** `test_scan_selects_the_rows_before_training_uses_the_files`.
