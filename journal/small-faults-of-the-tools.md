# Small faults of the operator's tools

Independent tests of the operator's tools, of the core and of clients' requests found these.

| Fault | Cause and fix | Test |
|---|---|---|
| `export` of an upgraded job of 0.3.0 with a large table ended in a traceback | Only the worker completed the manifest's tensors, so the replay had a dense learner. Both call `add_missing_tensors` | `tests/client/test_replayed_exports.py` |
| `train` on a full disk said "Its last output: (none)" | The worker could not write its error. The launcher tries a write itself | `tests/cli/test_disk_errors.py` |
| A worker whose output could not be written exited with 120 | Python's last flush failed. Such output is dropped | `tests/cli/test_streams.py` |
| A repeated `members revoke` advised a restore of round 0 | A status had no first round of a former member | `tests/steering/test_confirmations.py` |
| The API signed a negative index, issued expired certificates, and refused NumPy's numbers | They were not checked, or not converted | `tests/steering/test_confirmations.py` |

`train` also called the operator's restores repairs, and a changed `data.hash_key` was printed in an error. Only their messages changed.

Two reports from 900 workers are not faults of the commands. `members waive` exited with 1 and then took effect: it had said "pending", after three liveness timeouts, and now waits the full 30 s.
And `expected_last_round` counts the repair that dead workers would get if they returned, so a job ends earlier if they do not.
