# A loop with a fixed number of epochs left its job silently

- **Finder:** an independent test of the clients.
- **Symptom:** after a rollback, the loop ended in round 235 of 300 and saved that model, without a message.
- **Cause:** repeated rounds use up iterations, and the loop did not test `is_finished` as the manual requires.
- **Change:** `close` and the exit print a warning. An error would also hit programs that stop on purpose and resume later.
- **Test:** `test_loop_that_ends_before_the_job_prints_a_warning`.
