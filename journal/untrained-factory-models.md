# `train` succeeded with an untrained or foreign PyTorch model

An independent test of the clients found three ways.

| Trigger | Cause | Fix |
|---|---|---|
| An optimizer assigns `p.data = ...` | The step was read from the flat vector, which the parameter had left | A rebound parameter is copied back |
| A module ends in `sigmoid().clamp(...)` | The test for probabilities looked only through reshapes | It looks through other operations that keep the range |
| Two `train_job` calls with their own `my_model.py` | The first directory stayed on `sys.path`, and its module in `sys.modules` | The next job's directory replaces both |

A sigmoid followed by arithmetic is still accepted. The tests are `Rebinding` in `test_handover_state.py`,
`test_clamped_probabilities_are_refused` and `tests/provisioning/test_factory_directories.py`.
