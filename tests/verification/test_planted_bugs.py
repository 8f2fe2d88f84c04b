"""Bugs that are planted in the engine must fail the audit, the history checker and the fuzzer."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import WorkerCore
from gradmesh.protocol.exchange import aggregator, summing, versions, votes
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership import roster
from gradmesh.protocol.membership.terms import Election
from gradmesh.protocol.records import Committer
from gradmesh.simulation.faults import DiskLoss, Kill, Partition, PowerLoss
from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.verification.fuzz.cases import FuzzCase
from gradmesh.verification.fuzz.checks import check_trial
from gradmesh.verification.fuzz.injection import TriggeredFault
from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.history.fingerprints import MODULUS, fingerprint_share
from tests.protocol.cluster import create_settings

# Workers 0 and 1 lead, and worker 2 aggregates the pushes of workers 3 and 4.
CHAIN = create_topology([2, 1, 2], {0: [0], 1: [0], 2: [1]})
FLAT = create_topology([5])


def run_trial(*faults, topology=CHAIN):
    """Return the rules that the checks found violated, and the audit of the final disks."""
    settings = create_settings(
        40, reroute_rounds=15, liveness_timeout_seconds=0.3, start_timeout_seconds=0.5
    )
    trial = Trial(FuzzCase(create_weight_test(settings, topology), faults))
    return {rule for rule, _ in check_trial(trial).violations}, trial.simulator.audit()


def wrap_function(monkeypatch, owner, name, wrapper):
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *a, **options: wrapper(original, *a, **options))


def change_last_push(monkeypatch, role, change):
    def sum_changed_pushes(original, pushes, *arguments):
        return original([*pushes[:-1], *change(pushes[-1])], *arguments)

    target = {"aggregator": (summing, "merge_pushes"), "root": (summing, "sum_shares")}[role]
    wrap_function(monkeypatch, *target, sum_changed_pushes)


def drop_vector(push):
    return [replace(push, share=None)]


def double_vector(push):
    return [replace(push, shift=push.shift + 1)]


def repeat_push(push):
    return [push, push]


def declare_vector_as_rounding(push):
    checksum = (push.rounding_checksum + fingerprint_share(push.share).checksum) % MODULUS
    return [replace(push, share=None, rounding_checksum=checksum)]


def test_engine_without_a_planted_bug_passes():
    rules, audit = run_trial(TriggeredFault(PowerLoss(), "round", "all", 0.3, seconds=0))
    assert (rules, audit.verdict) == (set(), "passed")


@pytest.mark.parametrize("role", ["aggregator", "root"])
@pytest.mark.parametrize("change", [drop_vector, double_vector, repeat_push])
def test_dropped_or_doubled_worker(monkeypatch, role, change):
    change_last_push(monkeypatch, role, change)
    rules, audit = run_trial()
    is_listed_twice = (role, change) == ("aggregator", repeat_push)
    assert ("exactly_once" if is_listed_twice else "conservation") in rules
    assert audit.verdict == "failed" and "online audit" in audit.violations[0]


def test_dropped_worker_that_the_checksums_hide(monkeypatch):
    change_last_push(monkeypatch, "aggregator", declare_vector_as_rounding)
    rules, audit = run_trial()
    assert "conservation" in rules and audit.verdict == "failed"


def test_worker_that_is_dropped_with_its_entry(monkeypatch):
    def add_other_push(original, inbox, push, *arguments):
        if push.entries[0].index != 4:
            original(inbox, push, *arguments)

    wrap_function(monkeypatch, aggregator.Inbox, "add_push", add_other_push)
    rules, audit = run_trial()
    assert "named_without_cause" in rules
    assert not audit.passed and 4 in audit.missing_workers


def test_biased_step(monkeypatch):
    def add_bias(original, *arguments):
        return original(*arguments) + np.eye(5, dtype=np.float32)[0] / 40

    wrap_function(monkeypatch, summing, "convert_balance", add_bias)
    assert "weights" in run_trial()[0]


@pytest.mark.parametrize(
    ("field", "rule"),
    [
        ("term", "push_durability"),
        ("root_input", "version_durability"),
        ("final", "final_durability"),
    ],
)
def test_send_before_sync(monkeypatch, field, rule):
    def write_without_waiting(original, committer, callback=None, **changes):
        original(committer, None if field in changes else callback, **changes)
        if field in changes and callback:
            vars(committer).setdefault("early_callbacks", []).append(callback)

    def poll_after_callbacks(original, core, now):
        actions = original(core, now)
        for callback in vars(core.committer).pop("early_callbacks", ()):
            callback(now)
        return actions + original(core, now)

    wrap_function(monkeypatch, Committer, "write", write_without_waiting)
    wrap_function(monkeypatch, WorkerCore, "poll", poll_after_callbacks)
    assert rule in run_trial()[0]


def test_proposal_that_is_acknowledged_without_a_sync(monkeypatch):
    monkeypatch.setattr(Committer, "write_version", lambda *_: None)
    assert "final_durability" in run_trial()[0]


def test_sync_that_does_nothing(monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "sync", lambda *_: None)
    assert "recovery" in run_trial(TriggeredFault(PowerLoss(), "round", "all", 0.5, seconds=0))[0]


def test_round_that_is_published_before_its_sync(monkeypatch):
    newest_round = property(lambda core: core.relay.version.header.progress.round)
    monkeypatch.setattr(WorkerCore, "reported_round", newest_round)
    assert "round_durability" in run_trial()[0]


def test_round_that_is_published_before_catching_up(monkeypatch):
    durable_round = property(lambda core: core.committer.durable.round)
    monkeypatch.setattr(WorkerCore, "reported_round", durable_round)
    disk_loss = TriggeredFault(DiskLoss(workers=(4,)), "round", progress=0.5, seconds=0)
    assert "round_monotonicity" in run_trial(disk_loss)[0]


@pytest.mark.parametrize("factor", [0, 2])
def test_rows_that_are_repeated_or_skipped(monkeypatch, factor):
    wrap_function(monkeypatch, Version, "get_step_index", lambda get, *a: factor * get(*a))
    assert "data_position" in run_trial()[0]


def test_rollback_that_keeps_the_data_positions(monkeypatch):
    kill = TriggeredFault(Kill(workers=(4,)), "round", progress=0.3, seconds=0.5)
    assert not run_trial(kill)[0]
    monkeypatch.setattr(versions, "restore_step_indexes", lambda tally, _: tally)
    assert "data_position" in run_trial(kill)[0]


def test_minority_that_finishes_alone(monkeypatch):
    for module in (roster, votes):
        monkeypatch.setattr(module, "is_quorum_of", lambda mask, _: bool(mask))
    # The minority must also be able to elect a leader, because its term can end before the job.
    monkeypatch.setattr(roster, "_compute_threshold", lambda _: 1)
    partition = TriggeredFault(Partition(), "round", "leader", 0.8, seconds=5)
    rules, audit = run_trial(partition, topology=FLAT)
    assert "final_agreement" in rules and audit.verdict == "failed"


def test_leader_that_is_never_replaced(monkeypatch):
    def complain_in_first_term(original, election, *arguments):
        if not election.term:
            original(election, *arguments)

    wrap_function(monkeypatch, Election, "sign_complaint", complain_in_first_term)
    kill = TriggeredFault(Kill(), "round", "leader", 0.5)
    assert "availability" in run_trial(kill, topology=FLAT)[0]
