"""Plants bugs in the protocol, and shows that the checker and both audits catch each."""

from typing import NamedTuple

import pytest
from msgspec.structs import replace

from gradmesh.gossip.accounts import PushReceived, PushSettled
from gradmesh.gossip.actions import Persist
from gradmesh.gossip.commits import CommitWriter
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.delivery import Delivery, Outbox
from gradmesh.gossip.ledger import Ledger
from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.simulation.faults import CrashPoints
from gradmesh.simulation.scenario import Timing
from gradmesh.verification.gossip_history import History, check_history
from tests.gossip.history.scenarios import (
    BROKEN_LINK,
    WORKERS,
    create_simulator,
    get_rules,
    run_job,
)

CRASHES = CrashPoints(workers=WORKERS, rate=0.02, start=0.1, end=0.8)
# A message must be able to overtake a sync.
SLOW_DISKS = Timing(sync_seconds=0.01)


class Detection(NamedTuple):
    checker_rules: set[str]
    has_offline_audit_failed: bool
    has_online_audit_failed: bool
    finding_kinds: set[str]


def detect_bugs(*faults, **options):
    """Run a job. The offline audit reads the disks after every step, as after a power loss.

    If it ever fails, it must still fail at the end.
    """
    history, verdicts = History(), set()
    simulator = create_simulator(history.create_observer, *faults, timing=SLOW_DISKS, **options)
    has_alarm = run_job(simulator, lambda: verdicts.add(simulator.audit().verdict))
    report = check_history(history, expect_delivery=True)
    audit = simulator.audit()
    assert (audit.verdict == "failed") == ("failed" in verdicts)
    finding_kinds = {finding.kind for finding in audit.findings}
    return Detection(get_rules(report.violations), "failed" in verdicts, has_alarm, finding_kinds)


def discard_balance_change(monkeypatch, is_affected):
    apply_entry = Ledger.apply_entry

    def apply_without_credit(ledger, entry, *arguments):
        balance = ledger.balance.copy()
        apply_entry(ledger, entry, *arguments)
        if is_affected(entry):
            ledger.balance[:] = balance

    monkeypatch.setattr(Ledger, "apply_entry", apply_without_credit)


def create_early_sender(field):
    """Return a core that releases the `field` of a commit's outbox when the write begins."""

    class EarlySender(WorkerCore):
        def poll(self, now):
            actions, context = super().poll(now), self._context
            if context.commits.published and any(isinstance(a, Persist) for a in actions):
                unsynced = getattr(context.delivery._syncing, field)
                getattr(context.delivery.durable, field).update(unsynced)
                self._exchange.send_committed(Outbox(**{field: unsynced}), now, is_pull_due=False)
                actions += super().poll(now)
            return actions

    return EarlySender


@pytest.mark.parametrize("faults", [(), (CRASHES,), (BROKEN_LINK,)], ids=["none", "crash", "link"])
def test_nothing_is_reported_without_a_bug(faults):
    assert detect_bugs(*faults) == Detection(set(), False, False, set())


def test_no_deduplication(monkeypatch):
    receive_push = Delivery.receive_push

    def apply_duplicates(delivery, peer, push, *arguments):
        if push.share and push.sequence == delivery.get_receipt(peer).sequence:
            delivery._ledger.record_entry(PushReceived(peer, push, WHOLE_FRACTION))
        else:
            receive_push(delivery, peer, push, *arguments)

    monkeypatch.setattr(Delivery, "receive_push", apply_duplicates)
    detection = detect_bugs()
    assert {"exactly_once", "conservation"} <= detection.checker_rules
    assert detection.has_offline_audit_failed
    assert detection.has_online_audit_failed


def test_dropped_share(monkeypatch):
    discard_balance_change(
        monkeypatch,
        lambda entry: (
            isinstance(entry, PushReceived) and (entry.peer, entry.push.sequence) == (0, 5)
        ),
    )
    assert detect_bugs() == Detection({"balance", "conservation"}, True, True, set())


def test_lost_refund(monkeypatch):
    discard_balance_change(monkeypatch, lambda entry: isinstance(entry, PushSettled))
    assert detect_bugs(BROKEN_LINK) == Detection({"balance", "conservation"}, True, True, set())


@pytest.mark.parametrize(
    ("field", "rule", "kind"),
    [
        ("pushes", "push_durability", "early_push"),
        ("receipts", "receipt_durability", "early_receipt"),
    ],
)
class TestSendingBeforeTheSync:
    def test_without_a_crash(self, field, rule, kind):
        detection = detect_bugs(core_type=create_early_sender(field))
        assert detection == Detection({rule}, True, True, {kind})

    def test_recovery_from_a_crash_does_not_explain_it_away(self, field, rule, kind):
        # A crashed worker takes its disk for an old copy, and a lost disk explains the remainder.
        detection = detect_bugs(CRASHES, core_type=create_early_sender(field))
        assert {rule, "recovery"} <= detection.checker_rules
        assert detection[1:] == (True, True, {kind, "lost_commits"})


class TestRoundPublishedBeforeItIsDurable:
    def test_in_a_status(self):
        class EarlyReporter(WorkerCore):
            def get_status(self, now):
                status = super().get_status(now)
                return replace(status, round=status.round and self._context.state.progress.round)

        detection = detect_bugs(CRASHES, core_type=EarlyReporter)
        rules = {"round_durability", "round_monotonicity"}
        assert detection == Detection(rules, True, True, {"early_round"})

    def test_in_a_heartbeat(self, monkeypatch):
        begin_commit = CommitWriter.begin_commit

        def publish_early(commits, *arguments, **options):
            persist = begin_commit(commits, *arguments, **options)
            if commits.published:
                commits.published.progress.round = commits._latest.progress.round
            return persist

        monkeypatch.setattr(CommitWriter, "begin_commit", publish_early)
        history = History()
        simulator = create_simulator(history.create_observer, timing=SLOW_DISKS)
        # No client asks for a status, so only peers see the round.
        simulator.run()
        assert get_rules(check_history(history).violations) == {"round_durability"}
        audit = simulator.audit()
        assert audit.verdict == "failed"
        assert {finding.kind for finding in audit.findings} == {"early_round"}
        worker = simulator.workers[audit.findings[0].worker]
        assert (worker.get_status() or worker.last_status).audit.verdict == "failed"
