# Changes to the original optimizer were ignored

**Found by** an independent test of the clients.

**How it showed.** A replaced `optimizer.step`, `optimizer.state.clear()`, a hook that steps a scheduler, a hook that caps a scheduled momentum, and a late hook beside an empty loader ended 22% to 133% off, without an error.

**Cause.** The leader steps a copy. The checks covered only a hook's own variables, the item `lr` and edits of groups.

**Fix.** Each is refused. The leader's loop is idle during its step, so any change of the original groups in that time comes from a hook.

A reset of each entry has [its own fix](reset-of-state-entries.md).

**Tests:** the last ones of `tests/pytorch/test_handover_state.py` and `tests/pytorch/test_loop_optimizer.py`.
