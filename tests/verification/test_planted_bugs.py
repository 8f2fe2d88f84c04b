"""Bugs that are planted in the engine must fail the audit, the history checker and the fuzzer."""

from operator import attrgetter

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Amendment, Gradient, LearnerState, Node, RoundPlan, TensorProfile
from gradmesh.protocol.consensus import quorums, roster
from gradmesh.protocol.consensus.committer import Committer
from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.progress import participation, replica, transitions
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.reduce import aggregator, proposals, summing
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.wire.vectors import encode_gaps
from gradmesh.simulation.faults import DiskLoss, DiskRollback, FaultPlan, Kill, Partition, PowerLoss
from gradmesh.simulation.simulated_disk import SimulatedDisk
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology, create_weight_test
from gradmesh.verification.fuzz.cases import FuzzCase
from gradmesh.verification.fuzz.checks import check_trial
from gradmesh.verification.fuzz.injection import TriggeredFault
from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.history.fingerprints import MODULUS, fingerprint_vector
from gradmesh.worker import publication
from gradmesh.worker.recovery import Recovery
from tests.protocol.cluster import create_settings, run_to_position

# Workers 0 and 1 lead, and worker 2 aggregates the pushes of workers 3 and 4.
CHAIN = create_topology([2, 1, 2], {0: [0], 1: [0], 2: [1]})
FLAT = create_topology([5])


def create_trial(*faults, topology=CHAIN, rounds=40, is_large=False):
    settings = create_settings(
        rounds, reroute_rounds=15, liveness_timeout_seconds=0.3, start_timeout_seconds=0.5
    )
    if is_large:
        table = TensorProfile(600, 4, is_table=True, frequency=0.02, is_sparse=True)
        settings = replace(
            settings,
            tensors=(TensorProfile(len(topology[1]), 1), table),
            tracking=replace(settings.tracking, table_bits=4, overlap=True),
            min_large_parameter_count=0,
        )
    scenario = create_weight_test(settings, topology)
    return Trial(FuzzCase(scenario, faults, has_small_limits=is_large))


def run_trial(*faults, **options):
    """Return the rules that the checks found violated, and the audit of the final disks."""
    trial = create_trial(*faults, **options)
    return {rule for rule, _ in check_trial(trial).violations}, trial.simulator.audit()


def wrap_function(monkeypatch, owner, name, wrapper):
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *a, **options: wrapper(original, *a, **options))


def change_last_push(monkeypatch, role, change):
    def sum_changed_pushes(original, pushes, *arguments):
        if (pushes[0].sender == 2) == (role == "aggregator"):
            pushes = [*pushes[:-1], *change(pushes[-1])]
        return original(pushes, *arguments)

    wrap_function(monkeypatch, summing, "add_vectors", sum_changed_pushes)


def drop_vector(push):
    return [replace(push, vector=encode_vector(np.zeros(5, np.float32), 16, 0.0))]


def double_vector(push):
    return [replace(push, vector=replace(push.vector, shift=push.vector.shift + 1))]


def repeat_push(push):
    return [push, push]


def declare_vector_as_rounding(push):
    checksum = (push.rounding_checksum + fingerprint_vector(push.vector).checksum) % MODULUS
    return drop_vector(replace(push, rounding_checksum=checksum))


def change_table(push, **changes):
    tables = (replace(push.vector.tables[0], **changes),)
    return [replace(push, vector=replace(push.vector, tables=tables))]


def drop_table(push):
    return change_table(push, gaps=b"", share=b"\x04")


def move_rows(push):
    rows = push.vector.tables[0]
    return change_table(push, gaps=encode_gaps(np.arange(len(rows.indexes))))


def add_zero_row(push):
    """It changes no checksum, but makes the optimizer step that row."""
    rows = push.vector.tables[0]
    count, share = len(rows.indexes), bytes(rows.share)
    if rows.row_count - 1 in rows.indexes:
        return [push]
    share = share[: 1 + count] + b"\0" + share[1 + count :] + bytes(share[0] * rows.width // 8)
    gaps = encode_gaps(np.append(rows.indexes, rows.row_count - 1))
    return change_table(push, gaps=gaps, share=share)


@pytest.mark.parametrize("is_large", [False, True])
def test_engine_without_a_planted_bug_passes(is_large):
    fault = TriggeredFault(PowerLoss(), "round", "all", 0.3, seconds=0)
    rules, audit = run_trial(fault, is_large=is_large)
    assert (rules, audit.verdict) == (set(), "passed")


@pytest.mark.parametrize("role", ["aggregator", "root"])
@pytest.mark.parametrize("change", [drop_vector, double_vector, repeat_push])
def test_dropped_or_doubled_worker(monkeypatch, role, change):
    change_last_push(monkeypatch, role, change)
    rules, audit = run_trial()
    assert "conservation" in rules
    assert audit.verdict == "failed" and "online audit" in audit.violations[0]


@pytest.mark.parametrize("role", ["aggregator", "root"])
@pytest.mark.parametrize("change", [drop_table, move_rows, add_zero_row])
def test_changed_rows_of_a_table(monkeypatch, role, change):
    change_last_push(monkeypatch, role, change)
    rules, audit = run_trial(is_large=True)
    assert "conservation" in rules and (audit.verdict == "failed" or change is add_zero_row)


def test_step_without_its_table(monkeypatch):
    def decode_zeros(original, *arguments):
        return [rows._replace(values=0 * rows.values) for rows in original(*arguments)]

    wrap_function(monkeypatch, replica, "decode_rows", decode_zeros)
    assert "replay" in run_trial(is_large=True)[0]


def test_dropped_worker_that_the_checksums_hide(monkeypatch):
    change_last_push(monkeypatch, "aggregator", declare_vector_as_rounding)
    rules, audit = run_trial()
    assert "conservation" in rules and audit.verdict == "failed"


def test_worker_that_is_dropped_with_its_vote(monkeypatch):
    def select_other_pushes(original, pushes):
        return original([push for push in pushes if push.sender != 4])

    wrap_function(monkeypatch, proposals, "select_pushes", select_other_pushes)
    rules, audit = run_trial(topology=create_topology([5], outbound_only=[4]))
    assert "named_without_cause" in rules
    assert not audit.passed and 4 in audit.missing_workers


def test_biased_step(monkeypatch):
    def add_bias(original, *arguments):
        return original(*arguments) + np.eye(5, dtype=np.float32)[0] / 40

    wrap_function(monkeypatch, replica, "decode_mean", add_bias)
    assert "replay" in run_trial()[0]


def test_absence_that_is_neither_repaired_nor_named(monkeypatch):
    def record_no_absence(original, workers, round_sum, *arguments):
        parts = original(workers, round_sum, *arguments)
        is_present = parts.is_contributing | parts.is_absent
        return parts._replace(is_contributing=is_present, is_absent=~is_present)

    wrap_function(monkeypatch, participation, "record_reports", record_no_absence)
    assert "weights" in run_trial(TriggeredFault(Kill(workers=(4,)), "round", progress=0.3))[0]


def test_worker_that_a_sum_lists_twice(monkeypatch):
    def sum_last_push_twice(original, pushes, *arguments):
        return original([*pushes, pushes[-1]], *arguments)

    wrap_function(monkeypatch, aggregator, "compute_sum", sum_last_push_twice)
    monkeypatch.setattr("gradmesh.simulation.cluster._GIVE_UP_TIMEOUTS", 3)
    assert "exactly_once" in run_trial()[0]


def test_checkpoint_that_is_loaded_without_the_moments(monkeypatch):
    def load_parameters(original, optimizer, state):
        original(optimizer, LearnerState(state.parameters))

    wrap_function(monkeypatch, Optimizer, "load_state", load_parameters)
    restart = TriggeredFault(Kill(), "round", "all", 0.9, seconds=0)
    assert "replay" in run_trial(restart, rounds=100)[0]


def test_vote_that_is_sent_before_its_sync(monkeypatch):
    wrap_function(monkeypatch, Committer, "request_sync", lambda request, self: 0 * request(self))
    assert {"push_durability", "entry_durability"} <= run_trial()[0]


def test_entry_that_its_leader_sends_before_its_sync(monkeypatch):
    def append_without_waiting(job_log, entry, round_input, callback):
        job_log.append_entry(entry)
        callback(0.0)

    monkeypatch.setattr(JobLog, "append_own_entry", append_without_waiting)
    assert "entry_durability" in run_trial()[0]


def test_completion_that_is_reported_before_its_sync(monkeypatch):
    def poll_as_finished(original, node, now):
        node.completion.finished_mask |= node.state.plan.is_final << node.index
        return original(node, now)

    wrap_function(monkeypatch, Node, "poll", poll_as_finished)
    assert "final_durability" in run_trial()[0]


def test_restored_disk_that_counts_as_intact(monkeypatch):
    faults = (
        TriggeredFault(Kill(workers=(0,)), "round", progress=0.1, seconds=0.8),
        TriggeredFault(Kill(workers=(2,)), "round", progress=0.7, seconds=4),
        TriggeredFault(DiskRollback(workers=(1,), backup=0.2), "round", progress=0.7, seconds=0),
    )

    def list_violated_rules():
        trial = create_trial(*faults, topology=create_topology([3]))
        run_to_position(trial.simulator, 8)
        trial.simulator.save_backup(0.2, 1)
        return {rule for rule, _ in check_trial(trial).violations}

    assert not list_violated_rules()
    # The worker with the lost entries refuses the new log, so the job never ends.
    monkeypatch.setattr("gradmesh.verification.fuzz.trial._MAX_EVENT_COUNT", 6000)
    monkeypatch.setattr(Recovery, "get_condition", lambda _, first: "new" if first else "intact")
    assert {"lost_entries", "round_monotonicity"} <= list_violated_rules()


def test_sync_that_does_nothing(monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "sync", lambda *_: None)
    assert "recovery" in run_trial(TriggeredFault(PowerLoss(), "round", "all", 0.5, seconds=0))[0]


def test_round_that_is_published_before_its_sync(monkeypatch):
    newest_round = property(lambda node: node.state.plan.round)
    monkeypatch.setattr(Node, "reported_round", newest_round)
    assert "round_durability" in run_trial()[0]


def test_round_that_is_published_before_catching_up(monkeypatch):
    durable_round = property(lambda node: node.job_log.durable_round)
    monkeypatch.setattr(Node, "reported_round", durable_round)
    disk_loss = TriggeredFault(DiskLoss(workers=(4,)), "round", progress=0.5, seconds=0)
    assert "round_monotonicity" in run_trial(disk_loss)[0]


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("factor", [0, 2])
def test_rows_that_are_repeated_or_skipped(monkeypatch, factor, is_large):
    wrap_function(monkeypatch, RoundPlan, "get_cursor", lambda get, *a: factor * get(*a))
    assert "data_position" in run_trial(is_large=is_large)[0]


def test_restore_that_keeps_the_data_positions(monkeypatch):
    kill = TriggeredFault(Kill(workers=(4,)), "round", progress=0.3, seconds=0.5)
    assert not run_trial(kill)[0]

    def load_with_current_cursors(original, builder, snapshot, model):
        accounts = model.copy_accounts()
        accounts["cursor"] = builder._ledger.model.accounts["cursor"]
        original(builder, snapshot, replace(model, account_bytes=accounts.tobytes()))

    wrap_function(
        monkeypatch, transitions._TransitionBuilder, "_load_checkpoint", load_with_current_cursors
    )
    assert "data_position" in run_trial(kill)[0]


def test_minority_that_finishes_alone(monkeypatch):
    monkeypatch.setattr(roster, "is_quorum_of", lambda mask, _: bool(mask))
    monkeypatch.setattr(quorums, "_may_contain_quorum", lambda *_: False)
    # The minority must also be able to elect a leader, because its term can end before the job.
    monkeypatch.setattr(roster, "_compute_threshold", lambda _: 1)
    partition = TriggeredFault(Partition(), "round", "leader", 0.8, seconds=5)
    rules, audit = run_trial(partition, topology=FLAT)
    assert "final_agreement" in rules and audit.verdict == "failed"


def test_leader_that_is_never_replaced(monkeypatch):
    def request_in_first_term(original, election, *arguments):
        if not election.term:
            original(election, *arguments)

    wrap_function(monkeypatch, Election, "request_view_change", request_in_first_term)
    kill = TriggeredFault(Kill(), "round", "leader", 0.5)
    assert "availability" in run_trial(kill, topology=FLAT)[0]


@pytest.mark.parametrize("is_late", [False, True])
def test_added_worker_that_starts_late(monkeypatch, is_late):
    def compute_late_gradient(original, learner, task):
        gradient = original(learner, task)
        if is_late and learner.center[5] and task.position < 170:
            return Gradient(None, 0.0, task.step_index, gradient.weight, gradient.rate)
        return gradient

    wrap_function(monkeypatch, QuadraticLearner, "compute_gradient", compute_late_gradient)
    settings = create_settings(180, liveness_timeout_seconds=0.3)
    amendments = [(0.1, Amendment(1, "add", replace(FLAT[1][0], index=5)))]
    scenario = create_weight_test(settings, FLAT, added_worker_count=1, amendments=amendments)
    report = check_trial(Trial(FuzzCase(scenario)))
    assert {rule for rule, _ in report.violations} == ({"late_start"} if is_late else set())


def test_first_result_of_an_extended_job_that_overstates_a_weight(monkeypatch):
    def summarize_first_result(original, ledger, membership):
        summary = original(ledger, membership)
        weights = dict.fromkeys(summary.applied_weights, 1.5)
        return summary if membership.version else summary._replace(applied_weights=weights)

    wrap_function(monkeypatch, publication, "summarize_weights", summarize_first_result)
    scenario = create_weight_test(create_settings(30), FLAT)
    assert "shares" in dict(check_trial(Trial(FuzzCase(scenario, extended_rounds=40))).violations)


@pytest.mark.parametrize("has_bug", [False, True])
def test_finish_that_drops_the_steps_which_a_repair_repeats(monkeypatch, has_bug):
    def finish_after_restore(original):
        plan = trial.entries[-1].header.plan if trial.entries else None
        if plan and plan.round > plan.position + 20 and not simulator.membership.version:
            overrides = {"training.decay_rounds": 10}
            simulator.issue_amendment(Amendment(0, "finish", FLAT[1][0], overrides=overrides))
        return original()

    if has_bug:
        monkeypatch.setattr(Ledger, "reached_position", property(attrgetter("model.max_position")))
    settings = create_settings(100, liveness_timeout_seconds=0.3)
    faults = FaultPlan(faults=[Kill(workers=(1,), start=0.1, end=0.6)])
    trial = Trial(FuzzCase(create_weight_test(settings, FLAT, faults=faults)))
    wrap_function(monkeypatch, simulator := trial.simulator, "step", finish_after_restore)
    rules = {rule for rule, _ in check_trial(trial).violations}
    assert simulator.membership.version == 1
    assert "replay" in rules if has_bug else not rules
