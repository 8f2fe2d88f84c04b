"""Finds a shard that has mostly rows of another, from the smallest digests of their first rows.

journal/partial-copies-of-shards.md
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import chain
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from gradmesh.data.keys import encrypt_hashes

RowSketch = tuple[int, ...]

_SKETCH_SIZE = 256
_DIGEST_BITS = 32
_MIN_COMMON_COUNT = 8


class SketchedRows(Protocol):
    @property
    def sketch(self) -> RowSketch: ...

    @property
    def is_prefix(self) -> bool: ...


def create_row_sketch(row_hashes: NDArray[np.uint64], hash_key: str | None) -> RowSketch:
    """Sketches leave their site. Without `hash_key`, a reader can confirm a guessed row."""
    if hash_key:
        row_hashes = encrypt_hashes(row_hashes, hash_key)
    smallest = np.sort(row_hashes)[:_SKETCH_SIZE] >> np.uint64(64 - _DIGEST_BITS)
    return tuple(np.unique(smallest).tolist())


def find_contained_shards(samples: Mapping[int, SketchedRows]) -> Iterator[tuple[int, int]]:
    """Yield two indexes, in their order, if over half of the rows of either are in the other."""
    owners: defaultdict[int, list[int]] = defaultdict(list)
    for index, sample in samples.items():
        sketch = sample.sketch
        counts = Counter(chain.from_iterable(owners[digest] for digest in sketch))
        for other_index, count in counts.items():
            pair = sample, samples[other_index]
            # Both sketches have all of their shards' digests up to this one.
            max_digest = min(item.sketch[-1] for item in pair)
            sizes = (bisect_right(item.sketch, max_digest) for item in pair if not item.is_prefix)
            if count >= _MIN_COMMON_COUNT and any(2 * count > size for size in sizes):
                yield other_index, index
                break
        for digest in sketch:
            owners[digest].append(index)
