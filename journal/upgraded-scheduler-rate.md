# An upgraded job's own scheduler got 500 times its rate

An independent test of the operator's tools extended a job of 0.5.0 whose factory had `StepLR`. `set` exited with 0, the rate became 25 instead of 0.05,
and the ROC AUC fell from 0.875 to 0.5. `Manifest.fixed_keys` is computed at provisioning, and its default for an earlier manifest was "none are fixed".

The default is now None, for "unknown", and `set` and `finish` then call the factory, as provisioning does. Refusing those keys in every earlier job with a factory
would have been simpler, but most such jobs follow them. The test is in `tests/pytorch/test_overrides.py`.

**Cost.** For such a job, the factory must be importable where the operator changes the rate or the rounds.
