"""The fuzzer, and the faults that it relies on."""

import subprocess
import sys

import pytest
import typer

from gradmesh.verification.fuzz.__main__ import check_seeds
from gradmesh.verification.fuzz.cases import create_case, create_control_case
from gradmesh.verification.fuzz.checks import check_seed, check_trial
from gradmesh.verification.fuzz.recovery_cases import create_recovery_case
from gradmesh.verification.fuzz.steering_cases import create_steering_case
from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.fuzz.weights import find_result
from gradmesh.verification.history import check_history
from tests.protocol.cluster import assert_equal_weights, create_simulator, run_simulator
from tests.verification.stored_cases import check_stored_case, list_case_names

OPEN_CASES = {
    "recovery-9600194": "a short job that cannot restore names returned workers",
    "recovery-9800210": "a short job that cannot restore names a worker that missed all steps",
    "9340161": "late totals shift a model that still oscillates, and ends near 0",
}


@pytest.mark.parametrize("seed", [*range(1, 5), 1_000_025, 1_000_067, 1_000_169, 1_000_499])
def test_seed_passes(seed):
    report = check_seed(seed)
    assert report.passed, f"{report}\nreplay: python -m gradmesh.verification.fuzz {seed} --trace"


@pytest.mark.parametrize("seed", [4_000_060, 4_000_269, 4_200_046, 4_400_035])
def test_seed_with_the_paths_of_large_models_passes(seed):
    report = check_seed(seed)
    assert report.passed, f"{report}\nreplay: python -m gradmesh.verification.fuzz {seed} --trace"


@pytest.mark.parametrize("name", list_case_names())
def test_stored_case_passes(name, request):
    if reason := OPEN_CASES.get(name):
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    report = check_stored_case(name)
    assert report.passed, str(report)


@pytest.mark.xfail(strict=True, run=False, reason="the event limit; --runxfail takes 12 minutes")
def test_a_recovery_of_29_workers_ends_within_the_event_limit():
    report = check_seed(8_300_035, create_recovery_case)
    assert report.passed, str(report)


@pytest.mark.parametrize("seed", [1_000_169, 1_000_874])
def test_an_amendment_at_the_start_restores_nothing_and_names_no_timely_worker(seed):
    report = check_trial(trial := Trial(create_control_case(create_case(seed))))
    assert report.passed and not report.counts["restores"], str(report)
    trained = find_result(trial).trained
    for index in trained.missing_workers:
        assert (
            trained.added_workers[index] > 10 and trained.model[index] < 0.9 * trained.model.max()
        )


@pytest.mark.parametrize("seed", [1_000_499, 1_001_084, 1_001_143])
def test_an_early_addition_has_its_share_of_an_unconverged_model(seed):
    report = check_trial(Trial(create_control_case(create_case(seed))))
    assert report.passed, str(report)


def test_command_replays_a_seed_exactly():
    command = [sys.executable, "-m", "gradmesh.verification.fuzz", "1", "--trace"]
    output = subprocess.check_output(command, text=True)
    assert "logs result" in output and output.endswith("1 passed, 0 failed\n")
    assert subprocess.check_output(command, text=True) == output


@pytest.mark.parametrize("resets", [False, True])
@pytest.mark.parametrize(("direction", "missing"), [("inbound", ()), ("outbound", (1,))])
def test_blocked_dial_leaves_the_other_direction_open(direction, missing, resets):
    fault = {"kind": "blocked_dial", "workers": [1], "direction": direction, "resets": resets}
    simulator = create_simulator("outbound_only", 40, [fault], network={"start_timeout_seconds": 1})
    while not simulator.workers[0].has_final_model():
        simulator.step()
    assert_equal_weights(simulator, missing)


@pytest.mark.parametrize("operation", ["gradients", "optimizer", "sync"])
def test_stall_stops_the_job_and_ends_without_progress(operation):
    fault = {"kind": "stall", "workers": [0], "operation": operation, "start": 0.3, "end": 0.6}
    simulator = run_simulator("single", 40, [fault])
    assert simulator.queue.now > 4 * simulator.scenario.settings.network.liveness_timeout_seconds
    assert_equal_weights(simulator)


def test_a_seed_that_exceeds_the_event_limit_fails(monkeypatch):
    monkeypatch.setattr("gradmesh.verification.fuzz.trial._MAX_EVENT_COUNT", 200)
    assert "200 events were not enough" in dict(check_seed(1).violations)["termination"]


def test_skipped_seeds_do_not_count_as_passed():
    with pytest.raises(typer.BadParameter, match="none of these seeds"):
        check_seeds(1, 3, min_workers=100)


@pytest.mark.parametrize("seed", range(4_700_000, 4_700_006))
def test_seed_with_changed_settings_passes(seed):
    report = check_seed(seed, create_steering_case)
    assert report.passed and report.counts["replayed workers"], str(report)


def test_a_finished_job_is_extended_and_has_one_result_before_and_one_after():
    trial = Trial(create_steering_case(9_710_321))
    report = check_trial(trial)
    assert report.passed and trial.entries[-1].header.plan.position == 70, str(report)
    assert "final_agreement" in dict(check_history(trial.history).violations)
