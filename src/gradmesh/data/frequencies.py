"""How often each bucket occurs in the job, from counts that do not identify a shard's keys."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradmesh.data import keys
from gradmesh.data.encoding import CategoricalFeature, EncodingVersion

# A counter keeps this many keys between chunks, so that the reported ones rarely lose rows.
_CANDIDATE_COUNT = 4 * keys.SKETCH_SIZE
# The manifest lists no bucket below this frequency.
MIN_FREQUENCY = 1 / 1024
# A key with this fraction of a shard's rows, and this many, has a visible effect on its gradient.
_MIN_FREQUENT_FRACTION, _MIN_FREQUENT_ROW_COUNT = 0.01, 20


class KeyCounts(msgspec.Struct, frozen=True, omit_defaults=True):
    """The row counts of the most frequent keys of one column in one shard.

    Attributes:
        by_residue: By the key's hash modulo `modulus`, a multiple of a hashed column's size.
        by_digest: Only if the shard has so few keys that each may get its own bucket.
    """

    modulus: int = 1
    by_residue: dict[int, int] = {}
    by_digest: dict[int, int] = {}


class KeyCounter:
    """Counts the most frequent keys of a column in bounded memory."""

    def __init__(self) -> None:
        self._hashes: NDArray[np.uint64] = np.zeros(0, np.uint64)
        self._counts: NDArray[np.int64] = np.zeros(0, np.int64)

    def add_keys(self, hashes: NDArray[np.uint64], row_counts: NDArray[np.int64]) -> None:
        hashes, counts = _sum_counts(
            np.append(self._hashes, hashes), np.append(self._counts, row_counts), _CANDIDATE_COUNT
        )
        self._hashes, self._counts = hashes, counts

    def find_max_row_count(self) -> int:
        """Return the rows of the most frequent key, other than the null."""
        return int(self._counts[self._hashes != keys.NULL_HASH].max(initial=0))

    def build_counts(self, modulus: int) -> KeyCounts:
        def summarize_by(labels: NDArray[np.uint64]) -> dict[int, int]:
            labels, counts = _sum_counts(labels, self._counts, keys.SKETCH_SIZE)
            return dict(zip(labels.tolist(), counts.tolist(), strict=True))

        digests = keys.compute_digests(self._hashes).astype(np.uint64)
        by_digest = summarize_by(digests) if len(digests) < keys.SKETCH_SIZE else {}
        return KeyCounts(modulus, summarize_by(self._hashes % np.uint64(modulus)), by_digest)


def has_frequent_collision(shards: Sequence[KeyCounts], bucket_count: int) -> bool:
    """Return whether two keys that are each frequent in a shard would have one hashed bucket."""
    residues: set[int] = set()
    for counts in shards:
        row_count = sum(counts.by_residue.values())
        min_count = max(_MIN_FREQUENT_FRACTION * row_count, _MIN_FREQUENT_ROW_COUNT)
        residues.update(key for key, count in counts.by_residue.items() if count >= min_count)
    return len({residue % bucket_count for residue in residues}) < len(residues)


def list_bucket_counts(
    feature: CategoricalFeature, counts: KeyCounts, version: EncodingVersion
) -> list[tuple[int, int]]:
    """Return the bucket and the row count of each counted key."""
    if feature.key_digests:
        digests = np.fromiter(counts.by_digest, np.int64)
        known_buckets = keys.find_buckets(digests, feature.key_digests, version).tolist()
        return list(zip(known_buckets, counts.by_digest.values(), strict=True))
    if counts.modulus % feature.bucket_count == 0:
        return [(key % feature.bucket_count, n) for key, n in counts.by_residue.items()]
    return []


def estimate_frequencies(
    feature: CategoricalFeature,
    shards: Sequence[KeyCounts],
    row_weights: Sequence[float],
    version: EncodingVersion,
) -> dict[int, float]:
    """Return the fraction of the job's rows in each bucket of `feature` that is not rare.

    `row_weights` has the weight of one row of each shard, and all rows together have the weight 1.
    The rows that no count covers are spread evenly.
    """
    frequencies: dict[int, float] = {}
    for counts, weight in zip(shards, row_weights, strict=True):
        for bucket, count in list_bucket_counts(feature, counts, version):
            frequencies[bucket] = frequencies.get(bucket, 0.0) + weight * count
    base = max(0.0, 1 - sum(frequencies.values())) / feature.bucket_count
    buckets = range(feature.bucket_count) if base >= MIN_FREQUENCY else sorted(frequencies)
    estimates = {bucket: base + frequencies.get(bucket, 0.0) for bucket in buckets}
    return {bucket: round(f, 4) for bucket, f in estimates.items() if f >= MIN_FREQUENCY}


def _sum_counts(
    labels: NDArray[np.uint64], counts: NDArray[np.int64], max_count: int
) -> tuple[NDArray[np.uint64], NDArray[np.int64]]:
    """Add up the counts of equal labels, and return the `max_count` largest sums."""
    labels, inverse = np.unique(labels, return_inverse=True)
    sums = np.bincount(inverse, counts, len(labels)).astype(np.int64)
    order = np.argsort(-sums, kind="stable")[:max_count]
    return labels[order], sums[order]
