"""The order of one worker's events: it syncs before it sends or publishes, and never goes back."""

from collections.abc import Iterable

from gradmesh.verification.history.events import (
    CheckpointSynced,
    CompletionSent,
    EntryReceived,
    EntrySent,
    EntrySummary,
    Event,
    PushSent,
    RoundPublished,
    Start,
    StateSummary,
    SumSummary,
    Sync,
    Write,
)
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.formats import EntryId, Total
from gradmesh.verification.history.report import HistoryReport

_EMPTY_LOG = Write(b"")
_START: EntryId = (0, 0, b"")


class WorkerChecker:
    """A published round may fall only after a loss of records, and after an unsafe entry."""

    def __init__(
        self,
        index: int,
        evidence: Evidence,
        report: HistoryReport,
        *,
        is_damaged: bool,
    ) -> None:
        self._index = index
        self._evidence = evidence
        self._is_attacker = index in evidence.attackers
        self._report = HistoryReport() if self._is_attacker else report
        self._is_damaged = is_damaged
        self._has_lost_records = False
        self._published_round = 0
        self._known_ids: set[EntryId] = set()
        self._checkpoint_digests: set[bytes] = set()
        self._reset_log()

    def check_events(self, events: Iterable[Event]) -> None:
        for event in events:
            match event:
                case Write():
                    self._written = event
                case Sync():
                    self._add_durable_record(self._written)
                case PushSent(peer, push):
                    self._check_vote(peer, push)
                    self._add_push(push)
                case EntryReceived(entry_id):
                    self._known_ids.add(entry_id)
                case RoundPublished(round_number):
                    self._check_round(round_number)
                case EntrySent(entry, is_detached) if not self._is_attacker:
                    if not is_detached:
                        self._add_entry(entry)
                    if entry.id not in self._known_ids:
                        self._add_finding("entry_durability", f"sent {entry.id[:2]} before a sync")
                case CheckpointSynced(digest):
                    self._checkpoint_digests.add(digest)
                case Start():
                    self._check_start(event)
                case CompletionSent() if self._result_digest not in self._checkpoint_digests:
                    self._add_finding("final_durability", "reported completion before its sync")

    def _reset_log(self) -> None:
        self._durable = self._written = _EMPTY_LOG
        self._state = StateSummary()
        self._durable_totals: set[Total] = set()
        self._durable_ids, self._durable_head = {_START}, _START
        self._result_digest = b""

    def _check_start(self, start: Start) -> None:
        self._report.counts["starts"] += 1
        digests, synced_head = (self._durable.digest, self._written.digest), self._durable_head
        self._reset_log()
        self._checkpoint_digests = set(start.checkpoint_digests)
        for record in start.records:
            self._add_durable_record(record)
        if self._durable.digest not in digests:
            self._has_lost_records = True
            self._report.log_loss_counts[self._index] += 1
            message = (
                f"recovered a log that ends at entry {self._durable_head[1]}, and not the one that "
                f"it synced at entry {synced_head[1]}"
            )
            self._add_finding("recovery", message, is_exempt=self._is_damaged)
        elif (base := self._state.base) and base[1] not in self._checkpoint_digests:
            message = f"lacks the checkpoint at entry {base[0][1]}, where its log begins"
            self._add_finding("recovery", message, is_exempt=self._has_lost_records)

    def _add_durable_record(self, record: Write) -> None:
        evidence = self._evidence
        self._durable = self._written = record
        if record.is_reset:
            self._durable_ids, self._durable_head = {_START}, _START
        if record.state:
            self._set_durable_state(record.state)
        for total, vector in record.totals:
            self._durable_totals.add(total)
            evidence.totals[self._index, total] = vector
        if record.round_input:
            evidence.round_inputs[record.input_digest] = record.round_input
        for entry in record.entries:
            self._add_entry(entry)
            self._durable_ids.add(entry.id)
            self._durable_head = entry.id
            if entry.id not in self._known_ids:
                self._known_ids.add(entry.id)
                evidence.authors[entry.id] = self._index
            if result := entry.header.result:
                self._result_digest = result[1]
                evidence.finals[entry.id].add(self._index)

    def _set_durable_state(self, state: StateSummary) -> None:
        if state.term < self._state.term or state.min_round < self._state.min_round:
            old, new = ((item.term, item.min_round) for item in (self._state, state))
            self._add_finding("log_monotonicity", f"synced term and round {new} after {old}")
        self._state = state
        if state.base:
            self._durable_ids.add(state.base[0])
            self._durable_head = max(self._durable_head, state.base[0])

    def _add_entry(self, entry: EntrySummary) -> None:
        if self._evidence.entries.setdefault(entry.id, entry).vector != entry.vector:
            self._add_finding("entry_identity", f"has a second vector for entry {entry.id[:2]}")

    def _check_vote(self, peer: int, push: SumSummary) -> None:
        (index, vote), term = push.votes[0], self._state.term
        self._report.counts["pushes"] += 1
        self._evidence.voters[vote.term, vote.head].add(self._index)
        if (index, vote.parent) != (self._index, peer):
            message = f"sent to {peer} the vote of worker {index} to {vote.parent}"
            self._add_finding("authenticity", message)
        if vote.term > term or (vote.total and vote.total not in self._durable_totals):
            self._add_finding("push_durability", f"pushed at entry {vote.head[1]} before its sync")
        if vote.head not in self._durable_ids:
            self._add_finding("entry_durability", f"voted for {vote.head[:2]} before its sync")
        # With term 0, an aggregator forwards a sum without a vote of its own.
        if 0 < vote.term < term:
            message = f"voted in term {vote.term} after it synced term {term}"
            self._add_finding("term_monotonicity", message)

    def _add_push(self, push: SumSummary) -> None:
        variants = self._evidence.pushes.setdefault(push.votes, [])
        if push in variants:
            return
        if variants and self._evidence.attackers.intersection(dict(push.votes)):
            self._evidence.ambiguous_pushes.add(push.votes)
        variants.append(push)

    def _check_round(self, round_number: int) -> None:
        self._report.counts["published rounds"] += 1
        if round_number > self._state.min_round:
            self._evidence.published_rounds[self._index, self._durable_head] = round_number
        if round_number < self._published_round:
            message = f"published round {round_number} after round {self._published_round}"
            is_exempt = self._has_lost_records and any(
                unsafe <= self._durable_head for unsafe in self._evidence.unsafe_entries
            )
            self._add_finding("round_monotonicity", message, is_exempt=is_exempt)
        self._published_round, self._has_lost_records = round_number, False

    def _add_finding(self, rule: str, message: str, *, is_exempt: bool = False) -> None:
        self._report.add_finding(rule, f"worker {self._index} {message}", is_exempt=is_exempt)
