"""Finds the buckets that only one shard trains, among each shard's most frequent keys."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from gradmesh.data.config import DataConfig
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.frequencies import list_bucket_counts
from gradmesh.data.statistics import ShardStatistics

# The owner has at least this part of a bucket's weight in the objective.
MIN_OWNED_FRACTION = 0.8


def find_owned_buckets(
    shards: Sequence[ShardStatistics], config: DataConfig, encoding: FeatureEncoding
) -> tuple[bytes, ...]:
    """Return each shard's buckets, as indexes of `Batch.categorical` in little-endian int32."""
    owned_buckets: list[list[int]] = [[] for _ in shards]
    offsets = encoding.list_bucket_offsets()
    for feature, offset in zip(encoding.categorical_features, offsets, strict=True):
        weights: defaultdict[int, defaultdict[int, float]] = defaultdict(lambda: defaultdict(float))
        # The rows that no count covers are spread evenly.
        base_weight = 0.0
        for index, shard in enumerate(shards):
            if not shard.row_count:
                continue
            row_weight = shard.compute_row_weight(config)
            key_counts = shard.columns[feature.name].key_counts
            pairs = list_bucket_counts(feature, key_counts, encoding.format_version)
            uncounted_row_count = shard.profiled_row_count - sum(count for _, count in pairs)
            base_weight += row_weight * uncounted_row_count / feature.bucket_count
            for bucket, count in pairs:
                weights[bucket][index] += row_weight * count
        for bucket, by_shard in sorted(weights.items()):
            owner = max(by_shard, key=by_shard.__getitem__)
            if by_shard[owner] >= MIN_OWNED_FRACTION * (base_weight + sum(by_shard.values())):
                owned_buckets[owner].append(offset + bucket)
    return tuple(np.array(buckets, "<i4").tobytes() for buckets in owned_buckets)
