# A launcher adopted workers of another release

An independent test of the operator's tools killed the launcher of 0.4.0, upgraded, and repeated `train`. The new launcher adopted
the old workers and restarted dead ones with protocol 3. One restarted worker never joined, and three of four stalled the run.

The launcher recognized an earlier release by an unused process table, but 0.4.0 has the same table. A worker now also locks a byte
whose offset depends on its protocol version, and the launcher restarts all workers if one lacks that lock. A new table was
rejected, because `stop` reaches a launcher of 0.4.0 through it. The test is in `tests/launcher/test_adoption.py`.
