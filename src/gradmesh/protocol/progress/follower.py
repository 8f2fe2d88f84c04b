"""Accepts entries and checkpoints from neighbors, and keeps the stored checkpoints complete."""

import math
from collections.abc import Callable, Iterable
from functools import partial
from operator import itemgetter

from gradmesh.protocol.consensus.certificates import Verifier
from gradmesh.protocol.consensus.log import LogConflictError
from gradmesh.protocol.consensus.roster import format_term
from gradmesh.protocol.overlay.checkpoints import CheckpointFiles
from gradmesh.protocol.overlay.downloads import CheckpointDownloader
from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.job_state import JobState, decode_job_state
from gradmesh.protocol.wire.actions import ActionSink, Compute, Log
from gradmesh.protocol.wire.checkpoints import Checkpoint, read_checkpoint
from gradmesh.protocol.wire.entries import CheckpointId, EntryId, Header
from gradmesh.protocol.wire.messages import (
    MAX_MISSING_COUNT,
    CheckpointOffer,
    Entries,
    PrematureMessageError,
)
from gradmesh.protocol.wire.records import Store
from gradmesh.protocol.wire.vectors import compute_stripe_digests

# A worker whose disk is stalled holds at most this much of the log in memory, plus one entry.
_MAX_UNWRITTEN_BYTES = 2**26

StartVerifier = Callable[[Checkpoint], None]


class Follower:
    """It calls `handle_head` with the time whenever the log has a new head.

    Attributes:
        missing_indexes: Those of the checkpoints that it lacks, and is not about to save.
    """

    def __init__(
        self,
        job_log: JobLog,
        verifier: Verifier,
        store: Store,
        files: CheckpointFiles,
        downloader: CheckpointDownloader,
        verify_start: StartVerifier | None,
        emit: ActionSink,
        handle_head: Callable[[float], None],
    ) -> None:
        self._job_log = job_log
        self._log = job_log.log
        self._verifier = verifier
        self._store = store
        self._files = files
        self._downloader = downloader
        self._verify_start = verify_start
        self._emit = emit
        self._handle_head = handle_head
        self._offers: dict[tuple[int, CheckpointId], CheckpointOffer] = {}
        self._conflict_term: int | None = None
        self._is_installing = False
        self._progressed_at = -math.inf
        self.missing_indexes: tuple[int, ...] = ()

    @property
    def is_fetching_base(self) -> bool:
        return bool(self._offers)

    @property
    def offered_header(self) -> Header | None:
        """The newest one that has come with the offer of a base."""
        proofs = [offer.proof for offer in self._offers.values() if offer.proof]
        return max(proofs, key=lambda proof: proof.id).header if proofs else None

    @property
    def incomplete_base(self) -> CheckpointOffer | None:
        """The certified offer whose stripes it is downloading."""
        checkpoint = self._downloader.forwarded_checkpoint
        return next(
            (o for o in self._offers.values() if o.proof and o.checkpoint == checkpoint), None
        )

    @property
    def needs_disk(self) -> bool:
        """Whether the log gets no further entry before a write has ended."""
        return self.is_fetching_base or self._job_log.committer.pending_bytes > _MAX_UNWRITTEN_BYTES

    def get_base_progress_time(self, now: float) -> float:
        """Return when a stripe of the base last arrived, or `now` while it is being stored."""
        if self._offers and (self._is_installing or self._downloader.is_writing):
            self._progressed_at = now
        elif self._offers:
            self._progressed_at = max(self._progressed_at, self._downloader.received_at)
        return self._progressed_at

    def receive_entries(self, message: Entries, now: float) -> None:
        log, chain = self._log, [*(entry.signed for entry in message.entries), *message.descendants]
        if not chain[-1].id.is_newer_than(log.head):
            return
        if self._job_log.committer.pending_bytes > _MAX_UNWRITTEN_BYTES:
            raise PrematureMessageError
        for signed in chain:
            if not log.has_entry(signed.id):
                self._verifier.verify_header(signed)
        try:
            entries = message.entries if log.accepts_chain(chain) else ()
        except LogConflictError:
            self._resolve_conflict(chain[-1].id, chain[-1].header.plan.round, now)
            return
        for entry in entries:
            if log.has_entry(entry.header.parent) and not log.has_entry(entry.id):
                if compute_stripe_digests(entry.vector) != entry.header.stripe_digests:
                    raise ValueError(f"the vector of entry {entry.id.index} is not the signed one")
                # A neighbor repeats its offer for each head that its log does not reach.
                self._offers.clear()
                self._job_log.append_entry(entry)
                self._handle_head(now)

    def receive_offer(self, peer: int, offer: CheckpointOffer, now: float) -> None:
        entry = offer.checkpoint.entry
        if offer.head not in (None, self._log.public_head) or not self._supersedes_log(offer):
            return
        if offer.proof and offer.proof.header.checkpoint == offer.checkpoint:
            self._verifier.verify_header(offer.proof)
        elif offer.proof or entry.term or not self._verify_start:
            raise ValueError(f"no entry certifies the checkpoint after entry {entry.index}")
        try:
            self._log.check_descendant(entry)
        except LogConflictError:
            proof = offer.proof
            newer, round_number = (proof.id, proof.header.plan.round) if proof else (entry, 0)
            if not self._resolve_conflict(newer, round_number, now):
                return
        # On a narrow link, each download would otherwise be outdated before its end.
        self._offers = {
            (other, checkpoint): item
            for (other, checkpoint), item in self._offers.items()
            if other != peer or checkpoint == self._downloader.checkpoint
        }
        self._offers[peer, offer.checkpoint] = offer

    def list_needed_checkpoints(self) -> list[CheckpointId]:
        """Return those to retain, the most useful first."""
        job_log, committer = self._job_log, self._job_log.committer
        needed = self._list_offered_checkpoints()
        certified = job_log.state.plan.list_certified_checkpoints()
        best_indexes = job_log.state.ledger.model.best_indexes
        needed += (item for item in certified if item.entry.index in best_indexes)
        needed += reversed(certified)
        needed += reversed(job_log.committed_state.plan.list_certified_checkpoints())
        next_base = job_log.find_next_base(self._files.digests.__contains__)
        bases = committer.hard_state.base, committer.durable_state.base, next_base
        return [*needed, *filter(None, bases)]

    def poll(
        self,
        sources: Iterable[Link],
        required: Iterable[CheckpointId],
        is_imminent: Callable[[EntryId], bool],
        now: float,
        *,
        is_idle: bool,
    ) -> None:
        """Fetch and install checkpoints.

        Args:
            required: Those to fetch at full speed, once the log has its base.
            is_imminent: Selects the checkpoints that this worker is about to save itself.
            is_idle: Whether it has caught up, and writes no checkpoint.
        """
        files = self._files
        self._offers = {
            k: offer for k, offer in self._offers.items() if self._supersedes_log(offer)
        }
        urgent, retained = (
            [
                item
                for item in items
                if item.digest not in files.digests and not is_imminent(item.entry)
            ]
            for items in (
                self._list_offered_checkpoints() or required,
                self.list_needed_checkpoints(),
            )
        )
        self.missing_indexes = tuple(sorted({c.entry.index for c in retained})[:MAX_MISSING_COUNT])
        stored = [key for key in self._offers if key[1].digest in files.digests]
        if stored and not self._is_installing:
            self._is_installing, offer = True, self._offers[key := max(stored, key=itemgetter(1))]
            read, install = partial(self._read_state, offer), self._install_checkpoint
            self._emit(Compute("files", read, partial(install, key[0], offer)))
        if not self._is_installing:
            self._downloader.fetch_checkpoints(urgent, retained, sources, now, is_idle=is_idle)
        self._job_log.compact_log(files.digests.__contains__)

    def _list_offered_checkpoints(self) -> list[CheckpointId]:
        return sorted((checkpoint for _, checkpoint in self._offers), reverse=True)

    def _supersedes_log(self, offer: CheckpointOffer) -> bool:
        """A head with a later term than the checkpoint may be on a branch that lacks it."""
        log, entry, proof = self._log, offer.checkpoint.entry, offer.proof
        is_missing = entry.index > log.committed_index and not log.has_entry(entry)
        has_diverged = is_missing and proof is not None and proof.id.is_newer_than(log.head)
        return has_diverged or entry.is_newer_than(log.head)

    def _read_state(self, offer: CheckpointOffer) -> JobState | Exception:
        try:
            checkpoint = read_checkpoint(self._store, offer.checkpoint)
            state = decode_job_state(checkpoint.job_state)
            if not state.entry == checkpoint.entry == offer.checkpoint.entry:
                raise ValueError(f"the checkpoint is not that of entry {offer.checkpoint.entry}")
            if self._verify_start and not offer.proof:
                self._verify_start(checkpoint)
        except (LookupError, ValueError) as error:
            return error
        return state

    def _install_checkpoint(
        self, peer: int, offer: CheckpointOffer, state: JobState | Exception, now: float
    ) -> None:
        self._is_installing, checkpoint = False, offer.checkpoint
        if isinstance(state, ValueError):
            self._files.delete_checkpoint(checkpoint.digest)
            self._offers.pop((peer, checkpoint), None)
            self._emit(Log("invalid_message", f"worker {peer}: {state}", is_warning=True))
        elif isinstance(state, Exception):
            self._files.delete_damaged_checkpoint(checkpoint.digest)
        elif self._supersedes_log(offer):
            self._offers.clear()
            self._job_log.replace_log(checkpoint, state)
            self._handle_head(now)

    def _resolve_conflict(self, newer: EntryId, round_number: int, now: float) -> bool:
        """Give up the own log, and return True, if no entry or round is lost, or after a waiver."""
        log, membership = self._log, self._verifier.rosters.membership
        version = log.get_membership_version(log.committed_index)
        waived_indexes = membership.list_waived_workers(version)
        min_round = self._job_log.committer.hard_state.min_round
        is_superseded = not log.get_id(log.committed_index).term and round_number >= min_round
        # A final log stays, because the worker may have saved its model.
        is_final = self._job_log.committed_state.plan.is_final
        if is_superseded or (self._job_log.owner.index in waived_indexes and not is_final):
            self._job_log.replace_log(None, None)
            self._handle_head(now)
            return True
        if self._conflict_term != newer.term:
            self._conflict_term = newer.term
            remedy = (
                "delete its state directory" if is_final else "run `gradmesh members waive` for it"
            )
            message = (
                f"entry {newer.index} of term {format_term(newer.term)} does not follow the "
                f"committed entry {log.committed_index}, so this worker keeps its log; to discard "
                f"that, {remedy}"
            )
            self._emit(Log("outdated_version", message, is_warning=True))
        return False
