"""The whole-vector audit of the workers' disks."""

import numpy as np
import pytest

from gradmesh.client.cluster import Cluster
from gradmesh.kernels.shares import FIXED_POINT_SCALE
from gradmesh.simulation.faults import DiskLoss, MessageFaults, Partition

MEMBERS = range(5)


@pytest.fixture(scope="module")
def cluster():
    return Cluster(
        create_scenario(
            Partition(workers=(4,), start=0.05, end=0.35),
            messages=MessageFaults(loss_rate=0.1, duplicate_rate=0.1, reorder_rate=0.1),
        )
    )


@pytest.fixture(scope="module")
def snapshots(cluster):
    """The disks after each round of a run with message faults and a reset."""
    cluster.run_until(0.01)
    snapshots = []
    while cluster.progress < 0.6:
        cluster.step()
        snapshots.append(cluster.read_states())
    return snapshots


@pytest.fixture
def states(cluster, snapshots):
    """A copy of the last snapshot that the test may change."""
    return cluster.read_states()


def test_audit_is_exact_at_every_snapshot(snapshots):
    reports = [audit_states(states, MEMBERS) for states in snapshots]
    assert {(r.verdict, r.relative_error, r.remainders) for r in reports} == {("passed", 0, ())}
    assert {report.generation for report in reports} == {0, 1}
    links = [link for s in snapshots for link in s[0].ledger.accounts.outbound.values()]
    assert any(link.pending for link in links)


def test_error_of_one_unit_fails_and_names_the_worker(states):
    states[3].ledger.balance[2] += 1
    report = audit_states(states, MEMBERS)
    assert (report.passed, report.verdict) == (False, "failed")
    assert report.remainders == (Remainder(1, 1 / FIXED_POINT_SCALE, ()),)
    assert report.relative_error > 0
    assert report.violations[0].startswith("worker 3:")


def test_errors_that_cancel_between_workers_fail(states):
    states[0].ledger.balance[0] += 5
    states[1].ledger.balance[0] -= 5
    assert len(audit_states(states, MEMBERS).violations) == 2


def test_error_in_a_closed_generation_fails(states):
    del states[1].ledger.accounts.retired[0]
    report = audit_states(states, MEMBERS)
    assert not report.passed
    assert [(remainder.generation, remainder.workers) for remainder in report.remainders] == [
        (0, ())
    ]


def test_inconsistent_snapshot_fails_and_names_a_link(snapshots, states):
    states[2] = snapshots[-30][2]
    assert any(text.startswith("link 2 -> ") for text in audit_states(states, MEMBERS).violations)


def test_audit_without_some_states_is_incomplete_and_names_them(states):
    del states[1], states[4]
    report = audit_states(states, MEMBERS)
    assert (report.passed, report.verdict, report.missing_workers) == (False, "incomplete", (1, 4))
    assert report.relative_error is None
    assert audit_states({}, MEMBERS).missing_workers == tuple(MEMBERS)


def test_missing_state_does_not_hide_a_violation(states):
    del states[1]
    states[0].ledger.balance[0] += 1
    assert audit_states(states, MEMBERS).verdict == "failed"


def test_remainder_of_a_lost_disk_names_its_size_generation_and_worker():
    cluster = Cluster(create_scenario(DiskLoss(workers=(2,), start=0.3)))
    while cluster.progress < 0.3:
        lost_state = cluster.read_states().get(2)
        cluster.step()
    cluster.run()
    report = cluster.audit()
    (remainder,) = report.remainders
    assert (report.passed, remainder.generation, remainder.workers) == (True, 0, (2,))
    lost_norm = np.linalg.norm(lost_state.ledger.balance / FIXED_POINT_SCALE)
    assert lost_norm / 3 < remainder.norm < 3 * lost_norm
