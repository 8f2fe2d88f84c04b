# In-place edits of `param_groups` were lost

**Found by** an independent test of the clients.

**How it showed.** `rate.fill_()` on a retained tensor ended 35% off, and an edit of a list of betas 63%. After a restart, a tensor rate was a float, so `fill_` raised an error.

**Cause.** An undo replaced the program's tensor with a copy, a snapshot shared its lists with the groups, and the job's record has only floats.

**Fix.** Snapshots copy containers, and recorded values take the item's type. `MutableItems` watches the program's objects, and writes to one only after the loop has edited it in place.
Always writing in place would overwrite a constant, as in `group["lr"] = base * factor`.

**Tests:** `tests/pytorch/test_mutable_items.py`.
