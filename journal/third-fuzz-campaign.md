# The fuzzer and the kill campaign on the rules of 0.7.0

The goal was 2,000 new seeds and 15 of 15 jobs. Neither was reached: the seeds shared five cores with the kill campaign and other tests.

## New seeds

Each batch ran on a fixed copy of the code. A seed that exceeded its CPU time was stopped, and counts as neither passed nor failed. Those that I looked at were large jobs, or had limited bandwidth or small limits.

| From | Code | Limit | Passed | Failed | Stopped |
|---|---|---|---|---|---|
| 9,800,000 | `7a451744` | 120 s | 204 | 2 | 14 |
| 9,801,000 | `5321b959` | 120 s | 69 | 1 | 4 |
| 9,802,000 | `766b870a` | 60 s | 23 | 0 | 9 |
| 9,803,000 | `2a12f1f5` | 45 s | 49 | 1 | 16 |
| 9,804,000 | `7c39a45b` | 45 s | 22 | 0 | 10 |
| 9,820,000: small jobs with overlap or `--steering` | `7c39a45b` | 45 s | 145 | 2 | 0 |
| 9,830,000: small jobs with overlap | `258635c1` | 45 s | 56 | 0 | 0 |

| Seed | Symptom | State |
|---|---|---|
| 9800061, `--steering` | No entry for 15 s | [Fixed](second-hung-gradient.md). A worker's only finished gradient had hung for 20 s, so its next one could take eight times that |
| 9800210, `--recovery` | It names a returned worker | **Open,** and stored. That worker missed all 120 steps, and removals prevented the restore. Only the first 40 steps of a pass repay |
| 9801072, `--steering` | No entry for 60 s, also at a second hang | It passes on `2a12f1f5`. I did not establish why |
| 9803033, 9820264 | Unnamed wrong weights | Regressions of the [exact restore with overlap](restore-with-overlap.md). Fixed and stored |
| 9820461, `--steering` | A worker has other bits than its log | The check was wrong. That worker was removed during an extension, and exited with the first result. Its final model is now skipped |

In a separate trial of 39 seeds, 9811038 (`--recovery`) named returned workers in a job of 20 rounds.

Short jobs could repay in one added pass and settle in the next. I did not build that: with under 80 steps to settle, it would replace a true name by an unnamed oscillation.

## Earlier seeds, on `7a451744`

| Seeds | Result |
|---|---|
| 9340106, 9340278, 9200265, 9200483, 9100145, and 9520035 with `--recovery` | Passed. The first takes 10 minutes |
| 9340366 | Failed, and passes with the exact restore |
| 9340161 | Fails. It has 36 workers and overlap, and its fault-free model is 100% off too |
| 9200368 | No progress for 100 s, while one worker connected two halves of 18. Not diagnosed |
| 8300035, `--recovery` | The limit of 2,000,000 events |
| 8200085, 9100366 | Not run to their end |

## The kill campaign

On `766b870a`, 17 of 18 jobs passed, with weights within 0.26%. Two campaigns and other tests shared the cores.
The job of 42 workers with the seed 206 failed the limit of 120 s after its last fault. It had not stalled: it had repeated 42 rounds, then began an extension or a restore of 166, and worker 0 finished about two seconds before the limit.
I did not change the limit, or run it again.
