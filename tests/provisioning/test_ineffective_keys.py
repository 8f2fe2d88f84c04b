"""A new job is refused if one of its keys would be ignored."""

import pytest

from gradmesh.errors import InputError
from gradmesh.job import load_job
from gradmesh.provisioning.preflight import check_job


def write_job(directory, *lines):
    (directory / "shard.csv").write_text("value,label\n0.5,0\n1.5,1\n")
    (directory / "job.toml").write_text("\n".join(['data.shards = "shard.csv"', *lines]))
    return directory / "job.toml"


@pytest.mark.parametrize(
    ("setting", "disabling_setting"),
    [
        ("training.momentum = 0.9", 'training.optimizer = "sgd"'),
        ("training.width_scaling = true", 'training.optimizer = "sgd"'),
        ("training.epsilon = 0.1", 'training.optimizer = "sgd"'),
        ("training.beta2 = 0.9", 'training.optimizer = "momentum"'),
        ("training.gradient_floor = 0.1", 'training.optimizer = "adam"'),
        ("training.warmup_fraction = 0.3", 'training.schedule = "constant"'),
        ("tracking.smoothing = 0.5", "influence.enabled = false"),
        ("influence.limit = 1.5", "influence.enabled = false"),
        ("influence.allowances = { 0 = 5.0 }", "influence.enabled = false"),
    ],
)
def test_key_is_refused_only_if_another_disables_it(tmp_path, setting, disabling_setting):
    check_job(write_job(tmp_path, setting))
    check_job(write_job(tmp_path, disabling_setting))
    with pytest.raises(InputError, match=f"job.toml: {setting.split()[0]} has no effect; remove"):
        check_job(path := write_job(tmp_path, setting, disabling_setting))
    # A run that an earlier release started with this file only loads it.
    load_job(path)


@pytest.mark.parametrize(
    ("setting", "message"),
    [
        ("training.scheduler_rounds = 5", "scheduler_rounds has no effect"),
        ("influence.allowances = { 1 = 5.0 }", "names worker 1, but the last worker is 0"),
    ],
)
def test_key_for_an_absent_scheduler_or_worker_is_refused(tmp_path, setting, message):
    with pytest.raises(InputError, match=message):
        check_job(write_job(tmp_path, setting))
