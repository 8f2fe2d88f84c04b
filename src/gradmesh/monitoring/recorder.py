"""Samples a worker's status into its history. It adds no message to the protocol."""

import math
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec

from gradmesh.audit.weights import get_applied_weights, list_underweighted_workers
from gradmesh.monitoring.history import (
    HISTORY_FILE_NAME,
    History,
    Sample,
    add_sample,
    compute_observation_rounds,
    read_history,
)
from gradmesh.monitoring.quality import QualityBoard, summarize_sites
from gradmesh.protocol import MemberStatus, WorkerStatus
from gradmesh.storage.files import write_atomically

_WRITE_INTERVAL_SECONDS = 60.0
_PARTICIPATION_HORIZON_ROUNDS = 1000

WriteRunner = Callable[[Callable[[], None]], None]


class HistoryRecorder:
    """Continues the history in `state_directory`."""

    def __init__(
        self, state_directory: Path, job_id: str, get_status: Callable[[], WorkerStatus]
    ) -> None:
        self._get_status = get_status
        self._path = state_directory / HISTORY_FILE_NAME
        self._job_id = job_id
        stored = read_history(state_directory, job_id)
        self._samples = stored.samples if stored else []
        self._participation = ParticipationMeter(stored.participation if stored else {})
        self._neighbors = stored.status.neighbors if stored else ()
        self.quality_board = QualityBoard()
        self._due_round = 1
        self._written_at = time.monotonic()

    def record_if_due(self, reported_round: int | None) -> None:
        if (reported_round or 0) >= self._due_round:
            self._record_status(self._get_status())

    def write_if_due(self, run_write: WriteRunner) -> None:
        if time.monotonic() - self._written_at >= _WRITE_INTERVAL_SECONDS:
            self.write_history(run_write)

    def create_history(self) -> History:
        status = self._get_status()
        # At the end of a job, the parent may exit first.
        if not status.neighbors and status.term.leader != status.index:
            status = msgspec.structs.replace(status, neighbors=self._neighbors)
        return History(
            job_id=self._job_id,
            status=status,
            samples=self._samples,
            participation=self._participation.get_fractions(),
            reports=self.quality_board.list_reports(),
        )

    def write_history(self, run_write: WriteRunner) -> None:
        """`run_write` gets the blocking call. No further write is due until that has returned."""
        self._written_at = time.monotonic()
        # A worker that has not joined knows less than the stored status does.
        if (history := self.create_history()).status.round is not None:
            self._written_at = math.inf
            run_write(partial(self._write_file, msgspec.msgpack.encode(history)))

    def _write_file(self, content: bytes) -> None:
        # Training does not depend on the file, and the next commit reports a failing disk.
        with suppress(OSError):
            write_atomically(self._path, content)
        self._written_at = time.monotonic()

    def _record_status(self, status: WorkerStatus) -> None:
        assert status.round is not None
        members, self._neighbors = status.members, status.neighbors or self._neighbors
        interval = compute_observation_rounds(len(members))
        self._due_round = (status.round // interval + 1) * interval
        self._participation.add_observation(members, status.term.slow_workers)
        sample = Sample(
            round=max(status.round, self._samples[-1].round if self._samples else 0),
            time=time.time(),
            site_losses=compute_site_losses(members),
            verdict=status.audit.verdict,
            unreachable_count=sum(member.state == "unreachable" for member in members),
            limited_count=sum(member.is_limited for member in members),
            underweighted_count=len(list_underweighted_workers(get_applied_weights(status))),
            site_qualities={
                item.site: item.get_quality()
                for item in summarize_sites(self.quality_board.list_reports(), members)
            },
        )
        add_sample(self._samples, sample)


@dataclass(slots=True)
class _Counts:
    commit_count: float = 0.0
    round_count: float = 0.0


class ParticipationMeter:
    """Measures the part of the rounds in which each member had a new total, and was not slow."""

    def __init__(self, stored_fractions: dict[int, float]) -> None:
        self._stored_fractions = stored_fractions
        self._previous: dict[int, tuple[int, int]] = {}
        self._counts: dict[int, _Counts] = defaultdict(_Counts)

    def add_observation(
        self, members: Sequence[MemberStatus], slow_workers: Collection[int] = ()
    ) -> None:
        round_count, commit_counts = 0, {}
        for member in members:
            if member.state == "finished":
                continue
            current = (member.round, member.commit_index)
            previous_round, previous_commit_index = self._previous.get(member.index, current)
            self._previous[member.index] = current
            round_count = max(round_count, member.round - previous_round)
            # The commit index begins anew after the loss of a disk.
            commit_counts[member.index] = max(0, member.commit_index - previous_commit_index)
        # Early stopping skips rounds, which no member computes.
        if round_count := min(round_count, max(commit_counts.values(), default=0)):
            decay = math.exp(-round_count / _PARTICIPATION_HORIZON_ROUNDS)
            for index, commit_count in commit_counts.items():
                counts = self._counts[index]
                counts.commit_count = decay * counts.commit_count + commit_count * (
                    index not in slow_workers
                )
                counts.round_count = decay * counts.round_count + round_count

    def get_fractions(self) -> dict[int, float]:
        return self._stored_fractions | {
            index: min(1.0, counts.commit_count / counts.round_count)
            for index, counts in self._counts.items()
        }


def compute_site_losses(members: Sequence[MemberStatus]) -> dict[str, float]:
    """Return medians, which a minority of false reports cannot move far."""
    losses = defaultdict(list)
    for member in members:
        if member.state in ("training", "finished") and member.loss and math.isfinite(member.loss):
            losses[member.site].append(member.loss)
    return {site: statistics.median(values) for site, values in losses.items()}
