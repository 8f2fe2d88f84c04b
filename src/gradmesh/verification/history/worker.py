"""The order of one worker's events: it syncs before it sends or publishes, and never goes back."""

from collections.abc import Iterable

from gradmesh.verification.history.events import (
    CompletionSent,
    Event,
    PushSent,
    RoundPublished,
    Start,
    Sync,
    VersionReceived,
    VersionSent,
    Write,
)
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.formats import RootInput, Total, VersionId
from gradmesh.verification.history.report import HistoryReport

_EMPTY_LOG = Write(b"", 0, 0)


class WorkerChecker:
    """A published round may fall only after a loss of records, and after an unsafe version."""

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
        self._known_versions: set[VersionId] = set()
        self._root_inputs: set[RootInput] = set()
        self._reset_log()

    def check_events(self, events: Iterable[Event]) -> None:
        for event in events:
            match event:
                case Write():
                    self._written = event
                case Sync():
                    self._add_durable_record(self._written)
                case PushSent():
                    self._check_push(event)
                case VersionReceived(version_id):
                    self._known_versions.add(version_id)
                case RoundPublished(round_number):
                    self._check_round(round_number)
                case VersionSent(version) if not self._is_attacker:
                    self._evidence.versions[version_id := version.header.id].add(version)
                    if version_id not in self._known_versions:
                        self._add_finding("version_durability", f"sent {version_id} before a sync")
                case Start(records):
                    self._check_start(records)
                case CompletionSent() if not self._has_final:
                    self._add_finding("final_durability", "reported completion before its sync")

    def _reset_log(self) -> None:
        self._durable = self._written = _EMPTY_LOG
        self._durable_totals: set[Total] = set()
        self._durable_version: VersionId = (0, 0, 0)
        self._has_final = False

    def _check_start(self, records: tuple[Write, ...]) -> None:
        self._report.counts["starts"] += 1
        recovered = records[-1] if records else _EMPTY_LOG
        if recovered.digest not in (self._durable.digest, self._written.digest):
            self._has_lost_records = True
            self._report.log_loss_counts[self._index] += 1
            message = (
                f"recovered a log that ends in round {recovered.round}, and not the one that it "
                f"synced in round {self._durable.round}"
            )
            self._add_finding("recovery", message, is_exempt=self._is_damaged)
        self._reset_log()
        for record in records:
            self._add_durable_record(record)

    def _add_durable_record(self, record: Write) -> None:
        evidence = self._evidence
        if record.term < self._durable.term or record.round < self._durable.round:
            old, new = ((write.term, write.round) for write in (self._durable, record))
            self._add_finding("log_monotonicity", f"synced term and round {new} after {old}")
        self._durable = self._written = record
        for total, vector in record.totals:
            self._durable_totals.add(total)
            evidence.totals[self._index, total] = vector
        if record.version:
            self._durable_version = version_id = record.version.header.id
            evidence.versions[version_id].add(record.version)
            if version_id not in self._known_versions:
                self._known_versions.add(version_id)
                evidence.authors[version_id] = self._index
                # A checkpoint repeats the input of the worker's latest step.
                if record.root_input and record.root_input not in self._root_inputs:
                    self._root_inputs.add(record.root_input)
                    evidence.root_inputs[version_id] = record.root_input
        if record.final:
            self._has_final = True
            evidence.finals[record.final].add(self._index)
            digests = {v.header.digest for v in evidence.versions.get(self._durable_version, ())}
            if digests != {record.final.header.digest}:
                self._add_finding("final_durability", "synced a certificate without its model")

    def _check_push(self, push: PushSent) -> None:
        entry, durable = push.entries[0], self._durable
        self._report.counts["pushes"] += 1
        if (entry.index, entry.parent) != (self._index, push.peer):
            message = f"sent to {push.peer} the entry of worker {entry.index} to {entry.parent}"
            self._add_finding("authenticity", message)
        is_durable = entry.total is None or entry.total in self._durable_totals
        is_vote = entry.total is not None or any(entry.version)
        if not is_durable or (is_vote and entry.term > durable.term) or entry.round > durable.round:
            self._add_finding("push_durability", f"pushed in round {entry.round} before its sync")
        if entry.term < durable.term:
            message = f"pushed in term {entry.term} after it synced term {durable.term}"
            self._add_finding("term_monotonicity", message)
        if entry.version > self._durable_version:
            self._evidence.unsynced_versions[entry.version].add(self._index)
        variants = self._evidence.pushes.setdefault(push.entries, {})
        is_consistent = variants.setdefault(push.clips, push) == push
        if self._evidence.attackers.intersection(item.index for item in push.entries):
            if not is_consistent or len(variants) > 1:
                self._evidence.ambiguous_pushes.add(push.entries)
        elif not is_consistent:
            message = f"sent two sums for the same entries and clips in round {entry.round}"
            self._add_finding("conservation", message)

    def _check_round(self, round_number: int) -> None:
        self._report.counts["published rounds"] += 1
        if round_number > self._durable.round:
            message = f"published round {round_number}, but synced round {self._durable.round}"
            self._add_finding("round_durability", message)
        if round_number < self._published_round:
            message = f"published round {round_number} after round {self._published_round}"
            is_exempt = self._has_lost_records and any(
                unsafe <= self._durable_version for unsafe in self._evidence.unsafe_versions
            )
            self._add_finding("round_monotonicity", message, is_exempt=is_exempt)
        self._published_round, self._has_lost_records = round_number, False

    def _add_finding(self, rule: str, message: str, *, is_exempt: bool = False) -> None:
        self._report.add_finding(rule, f"worker {self._index} {message}", is_exempt=is_exempt)
