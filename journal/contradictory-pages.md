# Pages contradicted each other

**Found by** a review that listed the manual's promises, and an independent test of the operator's tools.

**Cause.** A limit was stated on one page, and the promise without it on another.

| Statement | Correction |
|---|---|
| Promises 2 to 4 have no condition | They refer to the limits |
| The audit is exact, and an alarm is an alarm everywhere | The sum is exact, and the weights are estimates. The alert needs one worker, and `audit` more than the tolerated attackers |
| A wrong step needs 5 of 7 roots | 3 of 4 below 40 members, and fewer in some layouts |
| Validation rows are never trained on | While the worker has its state directory |
| `status` works with any kit, and needs a writable one | It works with any, and warns |
| `status --watch` exits once all have finished or stopped | With a kit, it waits while nobody answers |
| A histogram has no feature value | It has those of `--by` |
| `train_job` works in a notebook, but must precede all threads | No thread may hold a lock |
| Empty dialable workers suit any job | Not a loop that edits `param_groups` |
| A wait for `stragglers` is normal, and a critical alert | `GradmeshJobWaiting` omits it. `GradmeshClockStalled` covers a long one |
| A revoked worker is not told | It exits if it gets the amendment |

**Test:** `tests/monitoring/alert_cases.yml` for the alert. The rest is prose.
