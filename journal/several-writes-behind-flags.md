# A restore lost the milestones of gradual pruning

lost-one-time-writes.md left this open. If a loop omitted one of several writes to a tensor in a repeated round, that could be a consumed flag, or a condition on the model, which had changed. The job let the loop decide, so a flag lost its writes silently.

| Option | Objection |
|---|---|
| Refuse every omitted write | Refuses a loop that rescales a weight when it is too large, after the very restore that removed the cause |
| Run each write's round twice | Shifts the loop's counters in a job without a fault |
| Assign the earlier result | A mask or a copy of the best weights would be that of the discarded model |
| **Keep the inputs of a tensor's second write, and run that body again after a restore** | Chosen |

A loop that writes again for the same model, batch and settings has no flag, and decides as before. Any other is refused at the omitted write, and a restart, which clears the flag, gives PyTorch's result.

**Cost.** Between the first and the second write to a dense parameter, each round copies it. A process keeps up to four copies of the model for such bodies, and refuses for further tensors.
A tensor that has both kinds of writes is judged by its second one.

**Tests:** `test_several_writes_behind_undeclared_flags_are_refused_until_a_restart`, and `test_a_restore_erases_the_writes_that_depended_on_the_discarded_model` as before.
