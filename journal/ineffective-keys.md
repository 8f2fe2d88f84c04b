# Job keys without effect were accepted

An independent test of default jobs found eight such keys. The worst was `momentum = 0.9` with `optimizer = "sgd"`, which is
PyTorch's spelling of momentum SGD, and trained without momentum. The job's checks had no rule for them.

`check_key_effects` now refuses those, `tracking.smoothing` without the defence and `gradient_floor` without `soap`. It runs where a job is
created, and not whenever a job file is read, so a run that was started with such a key still resumes. The defence's keys remain valid
below 20 workers, because members can be added.

`tests/provisioning/test_ineffective_keys.py` shows the bug.
