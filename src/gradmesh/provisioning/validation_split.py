"""A worker's validation rows, which follow from the signed manifest and its signed row count."""

import math
from dataclasses import replace

from gradmesh.data.row_identity import RowIdentity
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.validation import CountedSource, ShardSplit, Split
from gradmesh.data.validation_record import ValidationStore
from gradmesh.migration.validation_rows import StoredSplit, load_stored_rows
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
    return RowRoles(manifest.row_identity or RowIdentity(), fraction, training.seed)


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
