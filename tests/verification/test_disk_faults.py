"""Disk faults and partitions at chosen moments, judged by all checks of the fuzzer."""

import itertools

import pytest

from gradmesh.simulation.faults import (
    DiskCorruption,
    DiskLoss,
    DiskRollback,
    Kill,
    Partition,
    PowerLoss,
)
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.verification.fuzz.cases import FuzzCase
from gradmesh.verification.fuzz.checks import check_trial
from gradmesh.verification.fuzz.injection import TriggeredFault
from gradmesh.verification.fuzz.trial import Trial
from tests.protocol.cluster import assert_equal_weights, create_settings, run_to_position


def create_trial(*faults, worker_count=5, rounds=40):
    settings = create_settings(
        rounds, reroute_rounds=3, liveness_timeout_seconds=0.3, start_timeout_seconds=1
    )
    return Trial(FuzzCase(create_weight_test(settings, create_topology([worker_count])), faults))


def assert_nothing_lost(trial, exempt_rules=("recovery",)):
    report = check_trial(trial)
    assert report.passed and dict(report.exemptions).keys() <= set(exempt_rules), str(report)
    assert_equal_weights(trial.simulator)
    return report


@pytest.mark.parametrize("index", [0, 1])
def test_a_power_loss_in_any_disk_operation_loses_nothing(index):
    for operation_count in itertools.count():
        trial = create_trial(worker_count=2, rounds=24)
        trial.simulator.workers[index].disk.crash_after(operation_count)
        report = check_trial(trial)
        assert report.passed and not report.exemptions, f"operation {operation_count}: {report}"
        assert not report.counts["results that name a worker"]
        if trial.simulator.workers[index].disk._operations_until_crash is not None:
            break
    assert operation_count > 2 * 24


@pytest.mark.parametrize("trigger", ["last_round", "proposal", "final"])
@pytest.mark.parametrize("role", ["leader", "next_leader"])
@pytest.mark.parametrize("fault_type", [DiskLoss, DiskCorruption, DiskRollback, Partition])
def test_a_fault_at_the_end_loses_nothing(fault_type, role, trigger):
    trial = create_trial(TriggeredFault(fault_type(), trigger, role, seconds=0.5))
    assert assert_nothing_lost(trial).counts["faults"] == 1


@pytest.mark.parametrize("progress", [0.5, 0.95])
@pytest.mark.parametrize("fault_type", [DiskLoss, DiskCorruption, DiskRollback])
@pytest.mark.parametrize("damaged", [(0,), (0, 1, 2, 3)])
def test_one_intact_disk_retains_the_rounds_when_all_restart(damaged, fault_type, progress):
    trial = create_trial(
        TriggeredFault(Kill(), "round", "all", progress, seconds=0.1),
        TriggeredFault(fault_type(workers=damaged), "round", None, progress, seconds=0.1),
    )
    # A quorum that has forgotten a term can start it again, and replace its uncommitted entry.
    exempt_rules = ["recovery", "entry_identity"] if len(damaged) > 1 else ["recovery"]
    assert assert_nothing_lost(trial, exempt_rules).counts["faults"] == 2


@pytest.mark.parametrize("trigger", ["round", "final"])
def test_a_job_finishes_after_every_log_was_corrupted(trigger):
    trial = create_trial(TriggeredFault(DiskCorruption(), trigger, "all", 0.5, seconds=0))
    report = check_trial(trial)
    assert report.passed and report.counts["faults"] == 1, str(report)
    assert_equal_weights(trial.simulator)


def test_halves_that_start_apart_finish_with_one_model():
    partition = TriggeredFault(Partition(workers=(0, 1, 2)), "start", seconds=5)
    report = check_trial(trial := create_trial(partition, worker_count=6))
    assert report.passed and not report.exemptions and report.counts["finished workers"] == 6
    # The half with the lowest index is a quorum, and starts after the start timeout.
    assert_equal_weights(trial.simulator, missing=[3, 4, 5])


def test_a_power_loss_names_only_the_disk_that_ignores_syncs(monkeypatch):
    simulator = create_trial().simulator
    run_to_position(simulator, 10)
    with monkeypatch.context() as patch:
        patch.setattr(simulator.workers[2].disk, "sync", lambda _: None)
        patch.setattr(simulator.workers[2].disk, "_apply_partially", lambda *_: None)
        run_to_position(simulator, 20)
        simulator.inject_fault(fault := PowerLoss(workers=(1, 2, 3)))
    simulator.remove_fault(fault)
    simulator.run_until_finished()
    assert {finding.worker for finding in simulator.audit().findings} == {2}
    assert_equal_weights(simulator)


@pytest.mark.parametrize(("interval", "may_lose_rounds"), [(0.25, False), (0.0, True)])
def test_only_simultaneous_damage_to_a_quorum_exempts_lost_rounds(interval, may_lose_rounds):
    trial = create_trial(
        *(
            TriggeredFault(DiskLoss(workers=(i,)), "round", None, 0.2 + i * interval, seconds=0)
            for i in range(3)
        ),
        rounds=100,
    )
    assert check_trial(trial).passed and bool(trial.unsafe_entries) == may_lose_rounds
