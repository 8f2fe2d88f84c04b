"""Converts a version to the *start checkpoint*, the base of a new log.

The workers continue from the start checkpoint with the highest entry index. Its job state includes
the version, so that a receiver can verify that, and repeat the conversion.
"""

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.decoding import create_checked_decoder
from gradmesh.migration.context import JobContext
from gradmesh.migration.ledgers import convert_gossip_progress, convert_tally
from gradmesh.migration.optimizer_states import (
    OptimizerState,
    convert_learner_state,
    split_root_state,
)
from gradmesh.migration.versions import GossipVersion, SignedVersion, Snapshot, Version
from gradmesh.protocol import (
    MAX_WORKER_COUNT,
    TERMS_PER_VERSION,
    Checkpoint,
    CheckpointId,
    EntryId,
    LearnerState,
    Owner,
    Store,
    Version4Ledger,
    compute_digest,
    create_resumed_state,
    encode_job_state,
    write_checkpoint,
)

FINAL_GOSSIP_RANK, _MIN_SIGNED_RANK, _FINAL_SIGNED_RANK = 2**44, 2**45, 2**61
_NUMBER_LIMIT, _TERM_LIMIT, _AMENDMENT_LIMIT = 2**28, 2**20, 2**12


class _Attachment(Struct):
    """A key beside those of `encode_job_state`. The core ignores it."""

    migrated_version: Version


_decode_attachment = create_checked_decoder(msgspec.msgpack.Decoder(_Attachment))


def compute_rank(version: Version) -> int:
    """Return the entry index of its start checkpoint, which is higher for a newer version."""
    if isinstance(version, GossipVersion):
        offset = version.index % MAX_WORKER_COUNT
        if version.is_extended:
            return FINAL_GOSSIP_RANK + (1 + version.round) * MAX_WORKER_COUNT + offset
        return (
            FINAL_GOSSIP_RANK if version.is_final else version.position * MAX_WORKER_COUNT + offset
        )
    if version.is_final:
        return _FINAL_SIGNED_RANK
    amendment_count, term = divmod(version.header.term, TERMS_PER_VERSION)
    term = min(amendment_count, _AMENDMENT_LIMIT) * _TERM_LIMIT + min(term, _TERM_LIMIT - 1)
    return _MIN_SIGNED_RANK + term * _NUMBER_LIMIT + version.header.number


def is_final_gossip_entry(entry: EntryId) -> bool:
    return entry[:2] == (0, FINAL_GOSSIP_RANK)


def extract_version(checkpoint: Checkpoint) -> Version:
    """Raise ValueError unless it is a start checkpoint."""
    return _decode_attachment(checkpoint.job_state).migrated_version


def write_start_checkpoint(
    store: Store, version: Version, owner: Owner, context: JobContext
) -> CheckpointId:
    """Also write the checkpoints that its ledger lists. `owner` gives the model's shape."""
    writer = _CheckpointWriter(store, version, owner, context)
    if isinstance(version, GossipVersion):
        ledger = convert_gossip_progress(version, writer.entry.index, context)
        optimizer_state = OptimizerState()
    else:
        ledger, optimizer_state = writer.write_earlier_models(version)
    learner_state = writer.create_learner_state(version.model, ledger, optimizer_state)
    if version.is_final:
        ledger = writer.write_certified_checkpoint(ledger, learner_state)
    fields = msgspec.msgpack.decode(
        _encode_ledger(writer.entry, ledger), type=dict[str, msgspec.Raw]
    )
    job_state = msgspec.msgpack.encode({**fields, "migrated_version": version})
    return write_checkpoint(store, Checkpoint(writer.entry, job_state, learner_state))


class _CheckpointWriter:
    def __init__(self, store: Store, version: Version, owner: Owner, context: JobContext) -> None:
        self._store, self._owner, self._context = store, owner, context
        content = version.header.signature if isinstance(version, SignedVersion) else version.model
        self.entry = EntryId(0, compute_rank(version), compute_digest(content))

    def create_learner_state(
        self, model: Buffer, ledger: Version4Ledger, stored: OptimizerState
    ) -> LearnerState:
        """An external job's stored model has a block of flags after its parameters."""
        parameters = np.frombuffer(model, self._owner.dtype, self._owner.parameter_count)
        job = self._context.manifest.job
        return convert_learner_state(parameters, ledger.model.position, stored, job)

    def write_certified_checkpoint(
        self, ledger: Version4Ledger, state: LearnerState
    ) -> Version4Ledger:
        """Return `ledger` with its only checkpoint certified."""
        [snapshot] = ledger.snapshots
        entry = self.entry._replace(index=snapshot.index)
        checkpoint = Checkpoint(entry, _encode_ledger(entry, ledger), state)
        snapshot = replace(snapshot, certified=write_checkpoint(self._store, checkpoint))
        return replace(ledger, snapshots=(snapshot,))

    def write_earlier_models(self, version: SignedVersion) -> tuple[Version4Ledger, OptimizerState]:
        """Write the best model and the savepoint. Return the current ledger, which lists them."""
        header, context, progress = version.header, self._context, version.header.progress
        current_state, saved_state = split_root_state(version.root_state, header.optimizer_summary)
        position, round_number = progress.position, max(progress.position, progress.round)
        ledger = convert_tally(
            version, version.current, self.entry.index, position, round_number, context
        )
        # The entry index of each of these is its position.
        earlier: dict[int, tuple[Snapshot, OptimizerState]] = {}
        best_indexes: tuple[int, ...] = ()
        restore_indexes: tuple[int, ...] = ()
        if version.best and progress.best_position and not header.is_proposal:
            best_indexes = (progress.best_position,)
            earlier[progress.best_position] = version.best, current_state
        if version.savepoint and not header.is_proposal:
            restore_indexes = (version.savepoint[0],)
            earlier[version.savepoint[0]] = version.savepoint[1], saved_state
        snapshots = []
        for index, (item, stored) in sorted(earlier.items()):
            other = convert_tally(version, item, index, index, index, context)
            state = self.create_learner_state(item.model, other, stored)
            [snapshot] = self.write_certified_checkpoint(other, state).snapshots
            model = replace(
                snapshot.model, best_indexes=tuple(i for i in best_indexes if i < index)
            )
            snapshots.append(replace(snapshot, model=model))
        return replace(
            ledger,
            model=replace(ledger.model, best_indexes=best_indexes),
            snapshots=(*snapshots, *ledger.snapshots),
            restore_indexes=restore_indexes,
            skipped_rounds=progress.skipped_rounds,
            failed_index=progress.failed_number,
        ), current_state


def _encode_ledger(entry: EntryId, ledger: Version4Ledger) -> bytes:
    return encode_job_state(create_resumed_state(entry, ledger))
