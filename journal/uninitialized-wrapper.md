# Lookahead failed with a traceback

- **Finder:** an independent test of the PyTorch fixes.
- **Symptom:** a wrapper that does not call `Optimizer.__init__` raised `AttributeError`.
- **Cause:** it has no hook tables.
- **Fix:** missing tables and `defaults` count as empty.
- **Tests:** `UninitializedWrapper` in `tests/pytorch/test_handover_state.py`.
