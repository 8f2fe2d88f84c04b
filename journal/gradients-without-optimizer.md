# `GradScaler` ended a job whose optimizer had only some parameters

An independent test of the PyTorch clients trained a head on a backbone that was not frozen. `GradScaler`
unscales only the optimizer's gradients, so the backbone's were pushed at 65,536 times their size, and the job
ended with `DivergenceError`.

Gradients of parameters in no optimizer are now discarded. They no longer count towards
`max_gradient_norm`. The test is `test_scaled_gradient_outside_the_optimizer_is_ignored`.
