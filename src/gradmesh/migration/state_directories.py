"""Converts the log of an earlier release: on disk for a worker, and in memory for a command.

The old files are never changed. A conversion writes checkpoints, then the record that refers to
them, and last a marker, which only saves later starts from reading the old log again.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.migration.checkpoints import (
    extract_version,
    is_final_gossip_entry,
    write_start_checkpoint,
)
from gradmesh.migration.commit_files import CommitFiles
from gradmesh.migration.context import JobContext
from gradmesh.migration.gossip_logs import is_gossip_log, read_gossip_log
from gradmesh.migration.memory_store import MemoryStore
from gradmesh.migration.optimizer_states import split_root_state
from gradmesh.migration.tree_logs import read_tree_log
from gradmesh.migration.verification import needs_comparison
from gradmesh.migration.versions import GossipVersion, OldState, SignedVersion, Version
from gradmesh.protocol import (
    HardState,
    Location,
    Log,
    Record,
    Store,
    create_stored_state,
    decode_job_state,
    is_job_over,
    read_checkpoint,
    read_stored_state,
)
from gradmesh.storage.counter import CommitCounter, has_first_start_marker
from gradmesh.storage.disk import DirectoryReader, Disk, ReadableDisk
from gradmesh.storage.segments import CorruptLogError, list_segment_numbers
from gradmesh.storage.store import DiskStore, ReadOnlyStore

MARKER_FILE_NAME = "commits.converted"


def upgrade_directory(
    disk: Disk,
    counter: CommitCounter,
    index: int,
    context: JobContext,
    create_model: Callable[[], FloatVector],
) -> list[Log]:
    """Return the events to log. Worker `index` calls this before it opens its store on `disk`."""
    events = _convert_log(disk, counter, index, context, create_model)
    if context.manifest.gossip_job:
        _prepare_extension(disk, counter, context)
    return events


def _convert_log(
    disk: Disk,
    counter: CommitCounter,
    index: int,
    context: JobContext,
    create_model: Callable[[], FloatVector],
) -> list[Log]:
    files = CommitFiles(disk)
    if not files.has_records or _is_converted(files, disk):
        return []
    old, events = _read_old_state(files, context), []
    if files.damage:
        events.append(Log("lost_commits", _describe_damage(files), is_warning=True))
    if old and (old.owner.job_id, old.owner.index) != (context.manifest.job_id, index):
        raise InputError(
            f"the state directory belongs to worker {old.owner.index} of job {old.owner.job_id}; "
            f"pass that of worker {index}"
        )
    if old and (hard_state := _plan_hard_state(old, ReadOnlyStore(disk), context)):
        owner = msgspec.structs.replace(old.owner, parameter_count=len(create_model()))
        # Only the marker tells a first upgrade from that of a restored backup. With it, the start
        # does not need the vote of a worker that refuses the others' gossip versions.
        store = DiskStore(disk, counter)
        may_be_old_copy = files.damage or (counter.value and not store.is_intact)
        is_first = has_first_start_marker(context.manifest.job_id, index) and not may_be_old_copy
        is_trusted = isinstance(old.version, GossipVersion) and is_first
        hard_state = msgspec.structs.replace(hard_state, owner=owner, is_trusted=is_trusted)
        _write_log(store, old.version, hard_state, context)
        events.append(Log("upgrade", f"converted an earlier release's log at round {old.round}"))
        events += [Log("upgrade", text, is_warning=True) for text in _list_warnings(old, context)]
    disk.write(MARKER_FILE_NAME, 0, files.fingerprint)
    disk.sync(MARKER_FILE_NAME)
    return events


def _prepare_extension(disk: Disk, counter: CommitCounter, context: JobContext) -> None:
    """Give the final gossip version its own rank, if the job is extended but has taken no step.

    All final ones have one rank, so that each worker keeps its result, but their ledgers differ.
    """
    with suppress(LookupError):
        state = read_stored_state(
            store := ReadOnlyStore(disk), context.settings, context.membership
        )
        if not (state and (base := state.hard_state.base) and is_final_gossip_entry(state.base)):
            return
        checkpoint = read_checkpoint(store, base)
        ledger = decode_job_state(checkpoint.job_state).ledger
        if (
            store.damage
            or state.head.plan.round > ledger.round
            or is_job_over(ledger, context.membership)
        ):
            return
        version = msgspec.structs.replace(extract_version(checkpoint), is_extended=True)
        hard_state = msgspec.structs.replace(state.hard_state, is_trusted=False)
        _write_log(DiskStore(disk, counter), version, hard_state, context)


def select_readable_store(directory: Path, store: Store, context: JobContext) -> Store:
    """Return what a read-only command uses in place of `store`, which is that of `directory`."""
    files = CommitFiles(disk := DirectoryReader(directory))
    if not files.has_records or _is_converted(files, disk):
        return store
    old = _read_old_state(files, context)
    if files.damage:
        raise CorruptLogError(f"The commit log in {directory} is corrupt. {files.damage}")
    if old and (hard_state := _plan_hard_state(old, store, context)):
        _write_log(store := MemoryStore(), old.version, hard_state, context)
    return store


def read_old_version(disk: ReadableDisk, context: JobContext) -> Version | None:
    old = _read_old_state(CommitFiles(disk), context)
    return old.version if old else None


def _is_converted(files: CommitFiles, disk: ReadableDisk) -> bool:
    marker = disk.read(MARKER_FILE_NAME, 0, len(files.fingerprint))
    return marker == files.fingerprint and bool(list_segment_numbers(disk.list_names()))


def _read_old_state(files: CommitFiles, context: JobContext) -> OldState | None:
    """The valid part of a corrupt log is an old disk, which every migrated start must expect."""
    records = files.iterate_records()
    if (first := next(records, None)) is None:
        return None
    try:
        if is_gossip_log(first):
            old = read_gossip_log(first, records, context.manifest.job.training.scheduler_rounds)
        else:
            old = read_tree_log(first, records)
    except ValueError as error:
        raise CorruptLogError(
            f"The commit log of an earlier release cannot be converted: {error}. Move "
            "commits-0.log and commits-1.log away, so that the worker fetches its peers' model."
        ) from None
    if files.damage:
        findings = (*old.findings, _describe_damage(files))
        return replace(old, round=max(old.round, files.round), findings=findings)
    return old


def _describe_damage(files: CommitFiles) -> str:
    return f"its log is corrupt: {files.damage}"


def _plan_hard_state(old: OldState, store: Store, context: JobContext) -> HardState | None:
    """Return None if the log in `store` stays: of two releases' logs, the higher round wins."""
    membership = context.membership
    membership.apply_amendments(old.amendments)
    hard_state = HardState(old.owner, old.amendments, min_round=old.round, findings=old.findings)
    try:
        current = read_stored_state(store, context.settings, membership)
    except LookupError:
        return hard_state
    if current is None:
        return hard_state
    if current.published_round >= old.round:
        return None
    amendments = max(old.amendments, current.hard_state.amendments, key=len)
    certificate = current.hard_state.certificate
    return msgspec.structs.replace(hard_state, amendments=amendments, certificate=certificate)


def _write_log(
    store: Store, version: Version | None, hard_state: HardState, context: JobContext
) -> None:
    if version:
        base = write_start_checkpoint(store, version, hard_state.owner, context)
        hard_state = msgspec.structs.replace(hard_state, base=base)
    segment = create_stored_state(store, hard_state, context.settings, context.membership).segment
    record = msgspec.msgpack.encode(Record(hard_state, is_reset=True))
    store.append_record(Location(segment, 0), record)


def _list_warnings(old: OldState, context: JobContext) -> list[str]:
    version, job, warnings = old.version, context.manifest.job, []
    if version is None or version.is_final:
        return []
    root_state = version.root_state if isinstance(version, SignedVersion) else None
    if job.training.optimizer != "sgd" and not split_root_state(root_state, b"")[0].state:
        warnings.append(
            "the earlier release stored no optimizer state, so the optimizer starts again from "
            "the stored model, and a short job can end differently"
        )
    has_label_rates = any(m.label_deviation for m in context.membership.members.values())
    if (
        needs_comparison(version, context)
        and context.settings.positive_rate
        and not has_label_rates
    ):
        warnings.append(
            "the earlier release stored no label rates of the shards, so the clip hardly bounds "
            "an attacker on a shard with many positives; provision a new job to get that bound"
        )
    return warnings
