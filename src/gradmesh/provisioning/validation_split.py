"""A worker's validation rows, which follow from the signed manifest and its signed row count."""

import math
from dataclasses import replace
from pathlib import Path

from gradmesh.data.config import RowIdentity
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.shard_fingerprint import find_digests
from gradmesh.data.shard_id import read_shard_id
from gradmesh.data.shards import list_data_files
from gradmesh.data.validation import CountedSource, ShardSplit, Split
from gradmesh.data.validation_record import ValidationStore
from gradmesh.migration.validation_rows import StoredSplit, load_stored_rows
from gradmesh.provisioning.kit import Kit
from gradmesh.provisioning.manifest import Manifest
from gradmesh.training.validation_limits import count_sample_rows

# A large shard withholds enough rows for a scan of this many samples to find its validation rows.
_MAX_SCANNED_SAMPLES = 16
# The validation rows of a growing shard grow up to this multiple of those of a large one.
_MAX_GROWTH_FACTOR = 4


def create_row_roles(manifest: Manifest, row_count: int) -> RowRoles | None:
    """Return None if the job withholds no rows."""
    training = manifest.job.training
    if not training.validation_fraction:
        return None
    fraction = training.validation_fraction / _count_samples(manifest, row_count)
    identity = manifest.row_identity or RowIdentity()
    max_fraction = training.validation_fraction if identity.has_nested_numbers else None
    return RowRoles(identity, fraction, training.seed, max_fraction)


def find_role_row_count(kit: Kit, index: int) -> int:
    """Return the `row_count` from which the roles of worker `index` follow.

    An added worker may have rows of any earlier one, so it withholds no larger a fraction than any
    of them. Its validation rows are then among theirs.
    """
    manifest = kit.manifest
    identity = manifest.row_identity or RowIdentity()
    is_nested = identity.has_nested_numbers or not identity.uses_row_numbers
    if index < len(manifest.row_counts) or not is_nested:
        return kit.get_row_count(index)
    added = (r for r in kit.list_records() if r.amendment.action == "add")
    counts = (record.row_count for record in added if record.amendment.member.index <= index)
    return max(*manifest.row_counts, *counts)


def has_inherited_roles(kit: Kit, index: int, data_path: Path) -> bool:
    """Return False if an earlier worker may have numbered the rows at `data_path` differently."""
    manifest = kit.manifest
    identity = manifest.row_identity or RowIdentity()
    if index < len(manifest.row_counts) or not identity.uses_row_numbers:
        return True
    shards = {i: s for i, s in kit.get_signed_shards(with_former_members=True).items() if i < index}
    digests = {digest for shard in shards.values() for digest in shard.fingerprint}
    found = find_digests(list_data_files(data_path, errors={}), digests)
    shard_id = read_shard_id(data_path)

    def count_samples(worker_index: int) -> float:
        return _count_samples(manifest, kit.get_row_count(worker_index))

    return all(
        found.issuperset(shard.fingerprint)
        and (identity.has_nested_numbers or count_samples(other_index) == count_samples(index))
        for other_index, shard in shards.items()
        if found.intersection(shard.fingerprint) or "" != shard_id == shard.location.id
    )


def split_shard(
    manifest: Manifest, shard: CountedSource, row_count: int, store: ValidationStore | None
) -> Split:
    """`store.has_original_roles` need only tell whether the shard has its signed files."""
    sample_count = _MAX_GROWTH_FACTOR * _count_samples(manifest, row_count)
    scan_row_count = math.ceil(min(sample_count, _MAX_SCANNED_SAMPLES) * _get_sample_size(manifest))
    if store and manifest.row_identity is None:
        if tensors := load_stored_rows(store):
            return StoredSplit(shard, scan_row_count, store, tensors, row_count)
        store = replace(store, has_original_roles=False)
    elif store and manifest.row_identity and not manifest.row_identity.uses_row_numbers:
        store = replace(store, has_original_roles=True)
    return ShardSplit(shard, scan_row_count, store)


def _get_sample_size(manifest: Manifest) -> int:
    return count_sample_rows(manifest.summarize_shards(), manifest.job.training.validation_fraction)


def _count_samples(manifest: Manifest, row_count: int) -> float:
    return min(max(row_count / _get_sample_size(manifest), 1), _MAX_SCANNED_SAMPLES)
