"""Compares the shard that a worker has opened with the signed one, and describes its files."""

import dataclasses
import logging
import time
import weakref
from contextlib import suppress
from functools import partial

from gradmesh.data.data_file import DataFile
from gradmesh.data.growing_shard import EventWriter
from gradmesh.data.rejected_files import RejectedFiles
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.scan_progress import STALL_TIMEOUT_SECONDS
from gradmesh.data.shard_fingerprint import compute_shard_fingerprint
from gradmesh.errors import GradmeshError
from gradmesh.monitoring.quality import FileSample
from gradmesh.protocol import Membership
from gradmesh.provisioning.kit import Kit, SignedShard
from gradmesh.provisioning.shard_identity import ShardRecord, is_signed_directory
from gradmesh.threads import DaemonExecutor


class ShardMonitor:
    """`kit` has the amendments with which the shard was opened. The node updates `membership`.

    Args:
        record: That of the opened shard.
    """

    def __init__(
        self,
        kit: Kit,
        index: int,
        membership: Membership,
        record: ShardRecord,
        write_event: EventWriter,
    ) -> None:
        self._kit, self._index, self._membership = kit, index, membership
        self._record, self._write_event = record, write_event
        self._opened_shard = self._signed_shard = self._get_signed_shard()
        self._executor = DaemonExecutor("fingerprint")
        self._sampler: weakref.ref[ShardSampler] | None = None
        self._sample: FileSample | None = None
        # The time of the latest progress of `_sample_files`, or None if that is not running.
        self._progressed_at: float | None = None
        self._is_stall_reported = False

    def list_problems(self) -> RejectedFiles:
        """A thread that is blocked or has failed cannot report that, so this writes its event."""
        progressed_at = self._progressed_at
        if progressed_at is None or time.monotonic() < progressed_at + STALL_TIMEOUT_SECONDS:
            self._is_stall_reported = False
            return ()
        problem = (
            f"the fingerprint of the shard's files has made no progress for "
            f"{STALL_TIMEOUT_SECONDS:g} s; check the shard's file system or object store"
        )
        if not self._is_stall_reported:
            self._is_stall_reported = True
            self._write_event("shard_scan_failed", problem, logging.WARNING)
        return (problem,)

    def is_shard_replaced(self) -> bool:
        """The scans of a directory follow its files, so its own update needs no restart."""
        membership, version = self._membership, len(self._kit.signed_amendments)
        if amendments := membership.amendments[version:]:
            signed_amendments = tuple(membership.signed_amendments)
            self._kit = dataclasses.replace(self._kit, signed_amendments=signed_amendments)
            if any(a.action == "update" and a.member.index == self._index for a in amendments):
                self._signed_shard = self._get_signed_shard()
        if self._signed_shard == self._opened_shard or self._index not in membership.members:
            return False
        return not is_signed_directory(self._record, self._signed_shard)

    def get_file_sample(self, sampler: ShardSampler) -> FileSample | None:
        """Another thread reads the files of a new `sampler`, so the result can be an older one."""
        if self._progressed_at is None and (self._sampler and self._sampler()) is not sampler:
            self._sampler, self._progressed_at = weakref.ref(sampler), time.monotonic()
            files = {source.file.name: source.file for source in sampler.window_rows.sources}
            version = self._membership.version
            self._executor.submit(partial(self._sample_files, list(files.values()), version))
        return self._sample if sampler.row_count else None

    def close(self) -> None:
        self._executor.close_or_abandon()

    def _get_signed_shard(self) -> SignedShard:
        return self._kit.get_signed_shards(with_former_members=True)[self._index]

    def _sample_files(self, files: list[DataFile], version: int) -> None:
        # The scans report the errors of a file.
        with suppress(GradmeshError, OSError):
            fingerprint = compute_shard_fingerprint(files, self._record_progress)
            digests = tuple((item.size, item.digest) for item in fingerprint)
            self._sample = FileSample(version, digests)
        self._progressed_at = None

    def _record_progress(self) -> None:
        self._progressed_at = time.monotonic()
