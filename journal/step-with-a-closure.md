# `step(closure)` ended in a TypeError

An independent test of users' reports found it. `MeshOptimizer.step` took the function for its argument `loss`.
It now calls the function once and returns the loss, as PyTorch's first-order optimizers do. `LBFGS` calls it several times, and is refused by the constructor.

The tests are `test_a_step_with_a_closure_gives_pytorchs_result` and `test_an_optimizer_that_needs_a_closure_is_refused`.

An independent test of the libraries' contracts also found that PyTorch 2.4 lacks `get_total_norm` and `set_stance`. The extra now requires 2.6, which introduced both.
