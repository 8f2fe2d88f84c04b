# A step after a rollback applied a gradient of the discarded model

**Found by** a developer's comparison of a restarted PyTorch loop with plain PyTorch.

**How it showed.** The first step after the rollback had two thirds of its length, and the model ended 0.4% off.

**Cause.** A returned worker's data position does not change in the rollback that it causes. So its parent still held its push as reusable, and applied it if the next one was late.

**Fix.** A parent drops the pushes with totals from before a rollback, and the repeated round waits for new ones.

**Test:** `tests/protocol/test_discarded_totals.py`.
