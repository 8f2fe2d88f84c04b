# A reset of each state entry had no effect

- **Finder:** an independent test of the clients.
- **Symptom:** `for entry in optimizer.state.values(): entry.clear()` changed nothing, without an error.
- **Cause:** the loop's optimizer had no entries, so a reset looked like a read.
- **Fix:** the first access in a round loads the entries of the latest version, and a change of them is refused. `state_dict` and pickles omit them, because a restart would take them for the state of round 0.
- **Tests:** `tests/pytorch/test_state_guard.py`.
