# One damaged copy of a checkpoint stopped the job

Independent tests of large models and of the operator's tools flipped one bit in one copy. A file was verified only when its own learner loaded it.

| The copy | Showed as | Fix |
|---|---|---|
| At a returned worker's only source | No round for 11 minutes, and no event | A source verifies a file when a download begins, and replaces it urgently while a neighbor asks for it |
| Of early stopping's best version | A traceback at each validation, also after restarts | That validation has no reference, and the file is replaced |
| Of the result, at a run's newest worker | `export` failed | It tries the next worker, with a warning |
| At the base of the log | All entries were voided (reasoned) | The log begins at a later intact checkpoint |
| That nobody reads | It stayed damaged until the last intact copy was needed (reasoned) | Each worker verifies its files in turn |

The downloader could have told the source instead, but an attacker could send that message too, so the source must verify anyway. A failed read
only logs a warning: it may be transient, and the file may be the only copy.

The tests are in `tests/protocol/test_damaged_checkpoints.py`, and `test_an_export_skips_a_worker_whose_final_checkpoint_is_damaged`.
