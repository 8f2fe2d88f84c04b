"""Shows that each rule holds on correct runs, and fails on a history with one wrong event."""

import pytest
from msgspec.structs import replace

from gradmesh.gossip.accounts import PushReceived
from gradmesh.gossip.ledger import Ledger
from gradmesh.protocol import Amendment, Member
from gradmesh.simulation.faults import DiskCorruption, DiskLoss, DiskRollback, Kill, PowerLoss
from gradmesh.verification.gossip_history import History, check_history
from gradmesh.verification.gossip_history.events import (
    Applied,
    PeerHeard,
    PushSent,
    ReceiptSent,
    RoundPublished,
    Settled,
    Start,
    Sync,
    Write,
)
from tests.gossip.history.scenarios import (
    BROKEN_LINK,
    OUTBOUND_ONLY_WORKER,
    WORKERS,
    create_simulator,
    get_rules,
    run_job,
)


def record_history(*faults, **options):
    history = History()
    run_job(create_simulator(history.create_observer, *faults, **options))
    return history


@pytest.fixture(scope="module")
def recorded_history():
    return record_history(BROKEN_LINK, PowerLoss(workers=WORKERS, start=0.6, end=0.6))


@pytest.fixture
def history(recorded_history):
    copy = History()
    copy.events = {index: list(events) for index, events in recorded_history.events.items()}
    return copy


def find_last_index(events, event_type):
    return max(index for index, event in enumerate(events) if isinstance(event, event_type))


def replace_last_event(events, event_type, **changes):
    index = find_last_index(events, event_type)
    events[index] = replace(events[index], **changes)


def find_violated_rules(history, **options):
    return get_rules(check_history(history, **options).violations)


def test_correct_history_passes_and_counts_what_it_checked(history):
    report = check_history(history, expect_delivery=True)
    counts = report.counts
    assert (report.violations, report.exemptions) == ([], [])
    assert counts["pushes_logged"] == counts["pushes_settled"] > 400
    assert counts["pushes_applied"] + counts["pushes_refused"] == counts["pushes_logged"]
    assert counts["refunds"] == counts["pushes_refused"] > 0
    assert counts["checkpoints"] > counts["starts"] == 2 * len(WORKERS)


def test_partial_acceptance_is_replayed_exactly(monkeypatch):
    record_entry = Ledger.record_entry

    def accept_part(ledger, entry, *arguments):
        if isinstance(entry, PushReceived):
            entry = replace(entry, fraction=min(entry.fraction, 201))
        record_entry(ledger, entry, *arguments)

    monkeypatch.setattr(Ledger, "record_entry", accept_part)
    report = check_history(record_history(), expect_delivery=True)
    assert report.violations == []
    assert report.counts["refunds"] == report.counts["pushes_logged"] > 0


def test_changed_retransmission(history):
    events = history.events[2]
    events.append(replace(events[find_last_index(events, PushSent)], share=1))
    assert find_violated_rules(history) == {"push_immutability"}


def test_push_applied_without_being_sent(history):
    history.events[2] = [event for event in history.events[2] if not isinstance(event, PushSent)]
    assert find_violated_rules(history) == {"authenticity"}


def test_push_settled_without_acknowledgement(history):
    history.events[2] = [e for e in history.events[2] if not isinstance(e, ReceiptSent)]
    assert find_violated_rules(history) == {"settlement"}


def test_acknowledged_fraction_differs_from_the_logged_one(history):
    replace_last_event(history.events[2], ReceiptSent, fraction=7)
    assert "receipt_durability" in find_violated_rules(history)


@pytest.mark.parametrize(
    ("entry_type", "changes", "rule"),
    [
        (Applied, {"sequence": 1000}, "exactly_once"),
        (Applied, {"generation": 9}, "authenticity"),
        (Applied, {"accepted": 1}, "balance"),
        (Settled, {"fraction": 7}, "settlement"),
        (Settled, {"fraction": None}, "settlement"),
    ],
)
def test_wrong_ledger_entry(history, entry_type, changes, rule):
    entries, index = next(
        (list(event.entries), index)
        for index, event in enumerate(history.events[2])
        if isinstance(event, Write) and any(isinstance(e, entry_type) for e in event.entries)
    )
    replace_last_event(entries, entry_type, **changes)
    history.events[2][index] = replace(history.events[2][index], entries=entries)
    assert rule in find_violated_rules(history)


def test_wrong_final_balance(history):
    replace_last_event(history.events[2], Write, balances={0: 1})
    assert find_violated_rules(history) == {"balance", "conservation"}


def test_synced_record_missing_after_a_restart(history):
    events = history.events[2]
    events.append(Start([event for event in events if isinstance(event, Write)][-2].digest))
    assert find_violated_rules(history) == {"recovery"}
    assert find_violated_rules(history, damaged_disks=[1]) == {"recovery"}
    assert find_violated_rules(history, damaged_disks=[2]) == set()


def test_recovered_records_that_were_never_written(history):
    history.events[2].append(Start(1))
    assert "recovery" in find_violated_rules(history, damaged_disks=[2])


@pytest.mark.parametrize("is_recovered", [False, True])
def test_unsynced_record_may_survive_or_not(history, is_recovered):
    events = history.events[2]
    last = events[find_last_index(events, Write)]
    write = replace(last, digest=1, round=last.round + 1, entries=[])
    events += [write, Start(1 if is_recovered else last.digest), PeerHeard(0)]
    assert find_violated_rules(history) == set()
    events.append(RoundPublished(write.round))
    assert find_violated_rules(history) == (set() if is_recovered else {"round_durability"})


def test_durable_round_falls(history):
    events = history.events[2]
    events += [replace(events[find_last_index(events, Write)], round=1, entries=[]), Sync()]
    assert find_violated_rules(history) == {"recovery"}


def test_publishing_before_hearing_from_a_peer(history):
    history.events[2] = [event for event in history.events[2] if not isinstance(event, PeerHeard)]
    assert find_violated_rules(history) == {"recovery"}


def test_published_round_falls(history):
    history.events[2].append(RoundPublished(1))
    assert find_violated_rules(history, damaged_disks=[2]) == {"round_monotonicity"}


@pytest.mark.parametrize(("reported_round", "is_exempt"), [(5, True), (6, False)])
def test_round_after_disk_loss_is_no_lower_than_a_peer_reported(history, reported_round, is_exempt):
    history.events[2] += [Start(None), PeerHeard(reported_round), RoundPublished(5)]
    report = check_history(history, damaged_disks=[2])
    assert "round_monotonicity" in get_rules(report.exemptions if is_exempt else report.violations)
    assert report.passed == is_exempt


def test_stopped_job_conserves_mass_but_has_unsettled_pushes():
    history = History()
    simulator = create_simulator(history.create_observer)
    in_flight_count = 0
    while simulator.progress < 0.3:
        simulator.step()
        report = check_history(history)
        assert report.violations == []
        in_flight_count += report.counts["pushes_in_flight"]
    assert in_flight_count > 0
    assert find_violated_rules(history, expect_delivery=True) == {"delivery"}


def test_dial_rules(history):
    assert check_history(history, can_dial=lambda _, target: target != OUTBOUND_ONLY_WORKER).passed
    assert find_violated_rules(history, can_dial=lambda _, target: target != 2) == {"dial_rules"}


@pytest.mark.parametrize(
    "fault",
    [
        DiskLoss(workers=(1,), start=0.4),
        DiskCorruption(workers=(1,), start=0.4),
        DiskRollback(workers=(1,), backup=0.2, start=0.4),
    ],
    ids=lambda fault: fault.kind,
)
def test_disk_damage_is_exempt_only_if_declared(fault):
    history = record_history(fault)
    report = check_history(history, damaged_disks=[1], expect_delivery=True)
    assert report.violations == []
    assert {"recovery", "conservation"} <= get_rules(report.exemptions)
    assert "recovery" in find_violated_rules(history)


def test_loss_must_be_repaired_by_the_end(history):
    history.events[2].append(Start(None))
    assert find_violated_rules(history, damaged_disks=[2]) == set()
    rules = find_violated_rules(history, damaged_disks=[2], expect_delivery=True)
    assert rules == {"conservation"}


def test_removed_member_leaves_a_remainder_in_its_generation_only():
    removal = Amendment(1, "remove", Member(2, "site-0"))
    history = record_history(Kill(workers=(2,), start=0.3), amendments=[(0.4, removal)])
    report = check_history(history, expect_delivery=True)
    assert report.violations == []
    assert [f.message[-12:] for f in report.exemptions if f.rule == "conservation"] == [
        "generation 0"
    ]


def test_backup_may_hold_a_write_that_the_next_start_did_not_recover(history):
    events = history.events[0]
    last_write = events[find_last_index(events, Write)]
    unsynced_write = replace(last_write, digest=1, entries=[])
    events += [unsynced_write, Start(last_write.digest), Start(unsynced_write.digest)]
    assert find_violated_rules(history) == {"recovery"}
    assert not find_violated_rules(history, damaged_disks=[0])
    events.append(Start(2))
    assert find_violated_rules(history, damaged_disks=[0]) == {"recovery"}
