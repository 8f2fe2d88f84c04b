"""Programs on real processes. ALL_PROGRAMS=1 runs every program in each scenario."""

import os

import pytest
import torch

from gradmesh.errors import InputError
from tests.pytorch.process_job import run_processes
from tests.pytorch.programs import (
    COUNTER_PROGRAMS,
    DIVERGING_PROGRAMS,
    LATE_COUNTER_PROGRAMS,
    PROGRAMS,
    ROUND_COUNT,
)

TRAINING = f"rounds = {ROUND_COUNT}\nlocal_steps = 1"


def select_names(programs, *names):
    return sorted(programs) if os.environ.get("ALL_PROGRAMS") else names


def assert_plain_result(name, results, contributors):
    expected = PROGRAMS[name].compute_plain_result(contributors)
    assert all(torch.equal(results[0], result) for result in results)
    torch.testing.assert_close(results[0], expected, atol=2e-5, rtol=0)


@pytest.mark.parametrize(
    "name", select_names(PROGRAMS, "sparse_adam", "clamp_after_step", "late_edit")
)
def test_program_survives_a_restart_a_slow_worker_and_mixed_rounding(
    provision_kits, tmp_path, name
):
    provision_kits(tmp_path, 3, TRAINING)
    assert_plain_result(name, *run_processes(tmp_path, 3, name, {"restart_all", "slow", "mixed"}))


@pytest.mark.parametrize("name", select_names(PROGRAMS, "attributes"))
def test_defended_job_ignores_false_reports_and_checkpoints(provision_kits, tmp_path, name):
    provision_kits(tmp_path, 20, TRAINING)
    assert_plain_result(name, *run_processes(tmp_path, 20, name, {"liar", "mixed"}))


# So short a job replays all its steps, which restores the count of a hook.
@pytest.mark.parametrize(
    "name", select_names(COUNTER_PROGRAMS.keys() - {"counting_hook"}, "periodic_edit")
)
def test_undeclared_counter_is_refused_after_a_restart(provision_kits, tmp_path, name):
    provision_kits(tmp_path, 3, TRAINING)
    with pytest.raises(InputError, match="loop_state"):
        run_processes(tmp_path, 3, name, {"restart_all"}, "COUNTER_PROGRAMS")


@pytest.mark.parametrize("name", select_names(LATE_COUNTER_PROGRAMS, "rate"))
def test_undeclared_counter_is_refused_at_its_first_effect(provision_kits, tmp_path, name):
    provision_kits(tmp_path, 3, TRAINING)
    with pytest.raises(InputError, match="loop_state"):
        run_processes(tmp_path, 3, name, {"restart_all", "early"}, "LATE_COUNTER_PROGRAMS")


@pytest.mark.parametrize("name", select_names(DIVERGING_PROGRAMS, "step_in_backward"))
def test_program_whose_replicas_differ_is_refused(provision_kits, tmp_path, name):
    provision_kits(tmp_path, 2, TRAINING)
    with pytest.raises(InputError, match="differs from the job's"):
        run_processes(tmp_path, 2, name, (), "DIVERGING_PROGRAMS")
