# Two writes that did not recover from a full disk

An independent test of the core suspected both from the code.

- A start wrote its copy of the manifest before it deleted the partial checkpoint that had filled the disk, so it could fail for ever. Opening the directory now deletes that file.
  The test is `test_a_partial_checkpoint_frees_its_space_before_any_other_write`.
- A failed write of the kit's amendments was not repeated until the next change or start. It is now repeated every 10 s. The test is `test_a_failed_write_of_the_amendments_is_repeated`.

A third suspicion is no bug. A worker can announce its end just before it writes `model.safetensors`, but its final checkpoint is durable by then, and a restart writes the model from that.
