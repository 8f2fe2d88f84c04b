# GradScaler unscaled the gradients twice

- **Finder:** an independent test of the clients.
- **Symptom:** `scaler.unscale_(sgd)` and then `scaler.step(mesh_optimizer)` left the model almost untrained, without an error.
- **Cause:** `GradScaler` records its stage by `id(optimizer)`.
- **Open:** `step` does not receive the scaler. Detection would need a patch of `GradScaler` for the whole process.
- **Test:** the expected failure `test_wrapped_optimizer_is_unscaled_once`.
