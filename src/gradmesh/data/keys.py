"""Hashing of categorical keys, and a mergeable sketch of their distinct count.

A key's hash depends only on its canonical text, so it is the same in every process, file format
and column type. Changing this module changes the meaning of `FeatureEncoding.format_version`.
"""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from numpy.typing import NDArray

from gradmesh.data.columns import Column
from gradmesh.data.values import BOOLEAN_ALIASES, NULL_TOKENS, normalize_text, replace_aliases

SKETCH_SIZE = 256
# Sketches leave their site. A short digest does not identify a key such as a card number.
_DIGEST_BITS = 24


def hash_keys(column: Column) -> tuple[NDArray[np.uint64], NDArray[np.int32]]:
    """Return the hashes of the distinct keys of `column`, and each row's index into them."""
    text, key_indices = normalize_keys(column)
    keys = text.cast(pa.binary()).to_numpy(zero_copy_only=False)
    return np.fromiter(map(xxhash.xxh3_64_intdigest, keys), np.uint64, len(keys)), key_indices


def normalize_keys(column: Column) -> tuple[pa.Array, NDArray[np.int32]]:
    """Return the canonical text of each distinct value, and each row's index. A null gives ""."""
    try:
        encoded = column.values.dictionary_encode(null_encoding="encode")
        text = _format_keys(encoded.dictionary)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        raise column.build_error(
            f"values of type {column.values.type} cannot be keys; "
            "convert the column to strings or add it to data.ignore"
        ) from None
    text = pc.utf8_normalize(text, "NFKD")
    text = replace_aliases(normalize_text(text, NULL_TOKENS), BOOLEAN_ALIASES).fill_null("")
    # Data frames and spreadsheets turn the key 0123 into 123 or 123.0.
    text = pc.replace_substring_regex(text, r"^(-?)0*(\d+)(\.0*)?$", r"\1\2")
    return text, encoded.indices.to_numpy()


def compute_digests(hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
    """Return the leading bits of `hashes`."""
    return (hashes >> np.uint64(64 - _DIGEST_BITS)).astype(np.int64)


def build_sketch(digests: Iterable[int]) -> tuple[int, ...]:
    """Return the `SKETCH_SIZE` smallest distinct `digests`. A shorter sketch is complete."""
    return tuple(np.unique(np.fromiter(digests, np.int64))[:SKETCH_SIZE].tolist())


def estimate_key_count(sketch: tuple[int, ...]) -> int:
    """Return the k-minimum-values estimate, whose standard error is about 6%."""
    if len(sketch) < SKETCH_SIZE:
        return len(sketch)
    return ((SKETCH_SIZE - 1) << _DIGEST_BITS) // sketch[-1]


def _format_keys(keys: pa.Array) -> pa.Array:
    text = keys.cast(pa.string())
    if not pa.types.is_floating(keys.type):
        return text
    # Arrow formats large floats with an exponent, which no integer key has.
    is_integer = pc.and_(pc.equal(pc.floor(keys), keys), pc.less(pc.abs(keys), 2.0**63))
    integers = pc.if_else(is_integer, keys, None).cast(pa.int64())
    return pc.coalesce(integers.cast(pa.string()), text)
