"""A worker's validation rows, which follow from the signed manifest and its signed row count."""

import math
from pathlib import Path

from gradmesh.data.config import RowIdentity
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.shard_fingerprint import compute_content_digest, find_digests
from gradmesh.data.shard_id import read_shard_id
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
    fraction = training.validation_fraction / _compute_fraction_divisor(manifest, row_count)
    return RowRoles(manifest.row_identity or RowIdentity(), fraction, training.seed)


def find_role_row_count(kit: Kit, index: int) -> int:
    """Return the `row_count` from which the roles of worker `index` follow.

    Without a common fraction, an added worker withholds no larger a fraction than any earlier one,
    because it may have their rows. Its validation rows are then among theirs.
    """
    manifest = kit.manifest
    identity = manifest.row_identity or RowIdentity()
    is_nested = not (identity.has_common_fraction or identity.uses_row_numbers)
    if index < len(manifest.row_counts) or not is_nested:
        return kit.get_row_count(index)
    added = (r for r in kit.list_records() if r.amendment.action == "add")
    counts = (record.row_count for record in added if record.amendment.member.index <= index)
    return max(*manifest.row_counts, *counts)


def has_original_roles(kit: Kit, index: int, sampler: ShardSampler) -> bool:
    """Return whether the rows of `sampler` are known to have had their roles at worker `index`.

    A file that has arrived since its provisioning or addition may have been edited since.
    """
    manifest, files = kit.manifest, sampler.window_rows.list_files()
    identity = manifest.row_identity or RowIdentity()
    if identity.id_column is not None:
        return True
    fingerprint = kit.get_signed_shards(with_former_members=True)[index].fingerprint
    # Statistics of 0.6.0 and earlier have only a fingerprint.
    if manifest.content_digests and ((digest := kit.get_content_digest(index)) or not fingerprint):
        return digest == compute_content_digest(files)
    if manifest.row_identity is None or identity.uses_values:
        return identity.uses_values
    return find_digests(sampler.files, fingerprint).issuperset(fingerprint)


def has_inherited_roles(kit: Kit, index: int, data_path: Path, sampler: ShardSampler) -> bool:
    """Return False if the rows at `data_path` may have had other roles at an earlier worker."""
    manifest = kit.manifest
    identity = manifest.row_identity or RowIdentity()
    if index < len(manifest.row_counts) or identity.id_column is not None:
        return True
    shards = {i: s for i, s in kit.get_signed_shards(with_former_members=True).items() if i < index}
    digests = {digest for shard in shards.values() for digest in shard.fingerprint}
    found, shard_id = find_digests(sampler.files, digests), read_shard_id(data_path)

    def compute_divisor(worker_index: int) -> float:
        return _compute_fraction_divisor(manifest, kit.get_row_count(worker_index))

    return all(
        (identity.uses_values or compute_divisor(other_index) == compute_divisor(index))
        and has_original_roles(kit, other_index, sampler)
        for other_index, shard in shards.items()
        if found.intersection(shard.fingerprint) or "" != shard_id == shard.location.id
    )


def split_shard(
    manifest: Manifest, shard: CountedSource, row_count: int, store: ValidationStore | None
) -> Split:
    divisor = _compute_fraction_divisor(manifest, row_count)
    sample_count = min(_MAX_GROWTH_FACTOR * divisor, _MAX_SCANNED_SAMPLES)
    # A shard that withholds more rows than it needs validates on a part of them.
    sample_count *= min(divisor / _count_samples(manifest, row_count), 1)
    scan_row_count = math.ceil(max(sample_count, divisor) * _get_sample_size(manifest))
    if store and manifest.row_identity is None and (tensors := load_stored_rows(store)):
        return StoredSplit(shard, scan_row_count, store, tensors, row_count)
    return ShardSplit(shard, scan_row_count, store)


def _compute_fraction_divisor(manifest: Manifest, row_count: int) -> float:
    """The common fraction is that which the smallest provisioned shard needs."""
    is_common = manifest.row_identity is not None and manifest.row_identity.has_common_fraction
    return _count_samples(manifest, min(manifest.row_counts) if is_common else row_count)


def _get_sample_size(manifest: Manifest) -> int:
    return count_sample_rows(manifest.summarize_shards(), manifest.job.training.validation_fraction)


def _count_samples(manifest: Manifest, row_count: int) -> float:
    return min(max(row_count / _get_sample_size(manifest), 1), _MAX_SCANNED_SAMPLES)
