"""Checks that each worker has its own shard. A wrong one changes the objective without an error.

journal/shard-identity.md compares the alternatives.
"""

import logging
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct

from gradmesh.data.config import DataConfig
from gradmesh.data.files import translate_read_errors
from gradmesh.data.growing_shard import EventWriter, has_trained_file
from gradmesh.data.profiling import ColumnStatistics
from gradmesh.data.row_sketches import find_contained_shards
from gradmesh.data.shard_fingerprint import (
    FileDigest,
    ShardFingerprint,
    compute_overlap,
    compute_shard_fingerprint,
    find_digests,
)
from gradmesh.data.shard_id import (
    DIRECTORY_ID_PREFIX,
    TABLE_ID_PREFIX,
    read_shard_id,
    read_volume_id,
)
from gradmesh.data.shards import list_data_files
from gradmesh.data.statistics import ShardStatistics, compute_statistics
from gradmesh.errors import InputError
from gradmesh.paths import read_file
from gradmesh.provisioning.kit import SignedShard
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.statistics_file import omit_private_values
from gradmesh.storage.checked_json import decode_checked_json, encode_checked_json
from gradmesh.storage.files import write_atomically

_RECORD_FILE_NAME = "shard-identity.json"


class ShardRecord(Struct, frozen=True):
    """The shard of a worker's latest start.

    Attributes:
        path: Without symbolic links.
        accepted_digests: The signed digests that it matched, also those of other workers.
        shard_id: See `read_shard_id`.
        signed_digest: That of the worker's signed shard at that start. 0.6.0 and earlier have none.
        volume_id: See `read_volume_id`. 0.6.0 and earlier have 0.
    """

    path: bytes = b""
    fingerprint: ShardFingerprint = ()
    accepted_digests: frozenset[FileDigest] = frozenset()
    shard_id: str = ""
    signed_digest: str | None = None
    volume_id: int = 0


def describe_duplicate_shards(shards: Sequence[ShardStatistics]) -> Iterator[str]:
    """Name each shard that has the rows of another, or mostly those, in any format and order."""
    first_indices: dict[str, int] = {}
    for index, shard in enumerate(shards):
        first_index = first_indices.setdefault(compute_row_digest(shard), index)
        if shard.row_count and first_index != index:
            yield (
                f"workers {first_index} and {index} have the same rows, in "
                f"{shards[first_index].path} and {shard.path}, so these would have twice their "
                "weight; give each worker its own shard"
            )
    samples = {index: shards[index].sample for index in first_indices.values()}
    for first_index, index in find_contained_shards(samples):
        yield (
            f"most rows of one of {shards[first_index].path} and {shards[index].path} are in the "
            f"other, so these would have twice their weight; give the workers {first_index} and "
            f"{index} their own rows"
        )


def check_own_shard(
    path: Path,
    index: int,
    shards: Mapping[int, SignedShard],
    state_directory: Path,
    write_event: EventWriter,
    *,
    accept_new_data: bool = False,
    has_update: bool = False,
    has_signed_rows: Callable[[], bool] = lambda: False,
) -> ShardRecord:
    """Reject `path` unless it is the shard of worker `index`.

    Args:
        accept_new_data: Accept a shard that would be rejected, with a warning.
        has_update: Whether any "update" has signed this worker's shard.
        has_signed_rows: Reads the shard. It is called after an update, if `path` is the old shard.
    """
    stored, files = _read_record(state_directory, write_event), list_data_files(path, errors={})
    fingerprints, signed = {i: shard.fingerprint for i, shard in shards.items()}, shards.get(index)
    signed_digest = signed and xxhash.xxh3_64_hexdigest(msgspec.json.encode(signed))
    is_updated = stored.signed_digest not in (None, signed_digest) and signed is not None
    if stored.path and stored.signed_digest is None and has_update:
        is_updated = not stored.accepted_digests.issuperset(fingerprints.get(index, ()))
    is_updated &= not (signed and is_signed_directory(stored, signed))
    # After `members update`, the files of earlier starts no longer identify the shard.
    previous = ShardRecord(accepted_digests=stored.accepted_digests) if is_updated else stored
    signed_digests = frozenset().union(*fingerprints.values())
    found_digests = find_digests(files, signed_digests.union(stored.fingerprint))
    record = ShardRecord(
        os.fsencode(path.resolve()),
        compute_shard_fingerprint(files),
        signed_digests & found_digests,
        shard_id := read_shard_id(path),
        signed_digest,
        read_volume_id(path),
    )
    # Machines from one disk image can have directories with equal IDs.
    owners = [i for i, shard in shards.items() if shard_id and shard.location.id == shard_id]
    own_id = previous.shard_id or (shards[index].location.id if index in shards else "")
    has_own_id = index in owners or "" != shard_id == own_id
    own_fingerprints = (fingerprints.get(index, ()), previous.fingerprint)
    own_overlap = max(compute_overlap(own, found_digests) for own in own_fingerprints)
    new_digests = found_digests - previous.accepted_digests
    other_overlap, other_index = max(
        ((compute_overlap(fingerprints[i], new_digests), i) for i in fingerprints if i != index),
        default=(0.0, index),
    )
    problem, is_accepted = "", accept_new_data
    is_signed = signed is not None and is_signed_directory(record, signed)
    if is_updated and not is_signed:
        # The old shard can have every sampled file of the new one, as before a file's withdrawal.
        is_old = (record.path, shard_id) == (stored.path, stored.shard_id) and bool(
            shard_id or found_digests.issuperset(stored.fingerprint)
        )
        is_signed = has_own_id or own_overlap > 0.5
        is_signed &= accept_new_data or not is_old or has_signed_rows()
    # Shards may have a file in common. Their parent directory has all files of each.
    if other_overlap > own_overlap or other_overlap == 1:
        problem = f"{path} has files of worker {other_index}, but the kit is for worker {index}"
    elif owners and not has_own_id and not own_overlap:
        problem = f"{path} is the shard of worker {owners[0]}, but the kit is for worker {index}"
    elif is_updated and not is_signed:
        problem = f"{path} is not the shard that `members update` has signed for worker {index}"
    elif any(own_fingerprints) and not own_overlap and not has_own_id:
        problem = f"{path} has none of the files that identify the shard of worker {index}"
        is_other_table = own_id.startswith(TABLE_ID_PREFIX)
        # An export can replace the directory or the file, but not the volume that is mounted there.
        is_same_volume = previous.volume_id in (0, record.volume_id)
        is_accepted |= record.path == previous.path and is_same_volume and not is_other_table
        is_accepted |= has_trained_file(path, state_directory)
    elif any(own_fingerprints) and not own_overlap:
        problem, is_accepted = f"{path} has none of its earlier files", True
    if problem and not is_accepted:
        # An unreadable file matches no digest, although it may be this worker's.
        for file in files:
            with translate_read_errors(file.path), file.path.open("rb") as stream:
                stream.read(1)
        raise InputError(
            f"--data: {problem}; name this worker's own shard, or pass --accept-new-data once if "
            "these files replace it"
        )
    if problem:
        write_event("shard_changed", f"{problem}; it is now this worker's shard", logging.WARNING)
    return record


def is_signed_directory(record: ShardRecord, shard: SignedShard) -> bool:
    """A copy of a table has the ID of the original, so its path counts too."""
    location = shard.location
    return "" != record.shard_id == location.id and (
        location.id.startswith(DIRECTORY_ID_PREFIX) or record.path == location.path
    )


def compute_shard_statistics(manifest: Manifest, config: DataConfig, path: Path) -> ShardStatistics:
    """A manifest without `row_digests` is from a release that accepted more kinds of values."""
    if any(manifest.row_digests):
        return compute_statistics(path, config)
    numeric_names = tuple(feature.name for feature in manifest.encoding.numeric_features)
    key_names = tuple(feature.name for feature in manifest.encoding.categorical_features)
    config = msgspec.structs.replace(config, categorical=key_names, numeric=numeric_names)
    names = manifest.encoding.get_column_names()
    return compute_statistics(path, config, allows_merged_keys=True, column_names=names)


def has_row_digest(manifest: Manifest, config: DataConfig, path: Path, row_digest: str) -> bool:
    """`gradmesh statistics` has the job file's window, and omits the values of a tiny shard."""
    for item in [config] if config == manifest.job.data else [config, manifest.job.data]:
        with suppress(InputError):
            shard = compute_shard_statistics(manifest, item, path)
            if row_digest == compute_row_digest(shard) or row_digest == compute_row_digest(
                omit_private_values(shard)
            ):
                return True
    return False


def is_same_shard(path: Path, shard: SignedShard, state_directory: Path) -> bool:
    """Return whether `path` has the ID of `shard`, or a file that its worker is known to have."""
    return (
        read_shard_id(path) in {shard.location.id, _read_record(state_directory).shard_id} - {""}
        or bool(find_digests(list_data_files(path), shard.fingerprint))
        or matches_latest_start(path, state_directory)
        or has_trained_file(path, state_directory)
    )


def matches_latest_start(path: Path, state_directory: Path) -> bool:
    """Return whether `path` has a file that identified the shard of that worker's latest start."""
    files = list_data_files(path, errors={})
    return bool(find_digests(files, _read_record(state_directory).fingerprint))


def save_shard_record(state_directory: Path, record: ShardRecord) -> None:
    """Call this once the shard has been read, so that an invalid one is not recorded."""
    if record != _read_record(state_directory):
        write_atomically(state_directory / _RECORD_FILE_NAME, encode_checked_json(record))


def _read_record(state_directory: Path, write_event: EventWriter | None = None) -> ShardRecord:
    """Without a valid record, the signed fingerprints decide alone."""
    path = state_directory / _RECORD_FILE_NAME
    try:
        return decode_checked_json(read_file(path), ShardRecord)
    except (FileNotFoundError, ValueError) as error:
        if write_event and isinstance(error, ValueError):
            message = f"{path.name} is damaged, so only the signed fingerprints identify the shard"
            write_event("damaged_record", message, logging.WARNING)
        return ShardRecord()


def compute_row_digest(shard: ShardStatistics) -> str:
    """Identify the rows in any file format and order. Kits store the result."""
    columns = {name: _summarize_column(column) for name, column in shard.columns.items()}
    value_counts = [c.distribution.weight for c in shard.columns.values() if c.kind == "numeric"]
    if value_counts and not any(value_counts):
        # The statistics file of a tiny shard omits its values.
        columns[""] = shard.fingerprint
    summary = shard.row_count, shard.positive_count, columns
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(summary, order="sorted"))


def _summarize_column(column: ColumnStatistics) -> object:
    if column.kind == "categorical":
        return column.key_sketch, sorted(column.key_counts.by_digest.items())
    # Row order and float32 change the last digits. With the deviation, the sum is not near 0.
    distribution = column.distribution
    magnitude = abs(distribution.mean) + distribution.variance**0.5
    return f"{magnitude:.5g}", sorted(distribution.histogram.items())
