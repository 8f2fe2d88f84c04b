# A model lacked its trained integer buffers

**Found by** a review of the documented limits. A boolean mask or a counter that training changed had its initial value in the export of a loop, and in every score of a factory's module. Nothing reported it.

**Cause.** A model is one float32 vector. Integer buffers are only in the learner's state.

**Fix.** The export of a loop reads them from the checkpoint, without PyTorch. It is the latest model while the average may span a change of a mask. A single counter does not count as one.

A factory's validation, best version and result have only the vector. I considered a float32 copy of each integer buffer in it. That would make every constant lookup table a dense tensor of each round, so I did not build it.
Instead, every 32nd round and the last one compare the scores of a minibatch with the trained and the initial buffers, and a difference is refused with the remedy, float32. A counter that only training reads stays allowed.

**Tests.** `test_an_export_has_the_integer_buffers_that_a_loop_has_changed` and `test_scores_may_depend_only_on_trained_buffers_that_the_model_has`.

**Cost.** The refusal comes up to 32 rounds after the change, and not at `check`. A job of 0.6.0 is not checked.
