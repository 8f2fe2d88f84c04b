"""Hashing of categorical keys, and a mergeable sketch of their distinct count.

A key's hash depends only on its canonical text, so it is the same in every process, file format
and column type. Changing this module changes the meaning of `FeatureEncoding.format_version`.
"""

import hashlib
import math
from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
import xxhash
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from gradmesh.data.columns import Column
from gradmesh.data.encoding import CategoricalFeature, EncodingVersion
from gradmesh.data.key_text import normalize_keys
from gradmesh.data.values import ALL_BOOLEAN_ALIASES

SKETCH_SIZE = 256
NULL_HASH = np.uint64(xxhash.xxh3_64_intdigest(b""))
# Sketches leave their site. A short digest does not identify a key such as a card number.
_DIGEST_BITS = 24


def hash_keys(text: pa.Array, hash_key: str | None = None) -> NDArray[np.uint64]:
    """Return the hash of each canonical key in `text`."""
    keys = text.cast(pa.binary()).to_numpy(zero_copy_only=False)
    hashes = np.fromiter(map(xxhash.xxh3_64_intdigest, keys), np.uint64, len(keys))
    if hash_key is None:
        return hashes
    # The null and the truth values are recognized by their hashes, and are no secret.
    return np.where(np.isin(hashes, _BOOLEAN_HASHES), hashes, encrypt_hashes(hashes, hash_key))


def encrypt_hashes(hashes: NDArray[np.uint64], hash_key: str) -> NDArray[np.uint64]:
    """Apply AES to each value as a pseudorandom function, which a seeded XXH3 is not."""
    cipher = Cipher(algorithms.AES(hashlib.sha256(hash_key.encode()).digest()), modes.ECB())
    blocks = cipher.encryptor().update(hashes.astype("<u8").repeat(2).tobytes())
    return np.frombuffer(blocks, "<u8")[::2]


def encode_keys(
    column: Column, feature: CategoricalFeature, version: EncodingVersion
) -> NDArray[np.int32]:
    """Return each row's bucket within the range of `feature`."""
    text, key_indices = normalize_keys(column, version)
    hashes = hash_keys(text, feature.hash_key or None)
    own_count = len(feature.key_digests)
    buckets = own_count + (hashes % np.uint64(feature.hashed_bucket_count)).astype(np.int64)
    if own_count:
        own_buckets = find_buckets(compute_digests(hashes), feature.key_digests, version)
        buckets = np.where(own_buckets < own_count, own_buckets, buckets)
    return buckets.astype(np.int32).take(key_indices)


def find_buckets(
    digests: NDArray[np.int64], vocabulary: tuple[int, ...], version: EncodingVersion
) -> NDArray[np.int64]:
    """Return the index of each digest in the sorted `vocabulary`, or its length if it is absent."""
    if version > 1 and set(vocabulary) <= set(_BOOLEAN_DIGESTS.values()):
        digests = np.array([_BOOLEAN_DIGESTS.get(digest, digest) for digest in digests.tolist()])
    known_digests = np.array(vocabulary)
    buckets = np.searchsorted(known_digests, digests)
    buckets[known_digests.take(buckets, mode="clip") != digests] = len(known_digests)
    return buckets


def compute_digests(hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
    """Return the leading bits of `hashes`."""
    return (hashes >> np.uint64(64 - _DIGEST_BITS)).astype(np.int64)


def build_sketch(digests: Iterable[int]) -> tuple[int, ...]:
    """Return the `SKETCH_SIZE` smallest distinct `digests`. A shorter sketch is complete."""
    return tuple(np.unique(np.fromiter(digests, np.int64))[:SKETCH_SIZE].tolist())


def merge_sketches(
    sketches: Sequence[tuple[int, ...]], version: EncodingVersion
) -> tuple[int, ...]:
    """Return the sketch of a column over all shards.

    "f" is false only if the whole column is boolean: it has no other keys, and no shard has two
    spellings of one truth value. Elsewhere "f", "n" and "0" are different keys.
    """
    digests = {digest for sketch in sketches for digest in sketch}
    is_boolean = digests <= _BOOLEAN_DIGESTS.keys() and all(
        len({_BOOLEAN_DIGESTS[digest] for digest in sketch}) == len(sketch) for sketch in sketches
    )
    if version > 1 and is_boolean:
        digests = {_BOOLEAN_DIGESTS[digest] for digest in digests}
    return build_sketch(digests)


def estimate_key_count(sketch: tuple[int, ...], bits: int = _DIGEST_BITS) -> int:
    """Return the k-minimum-values estimate, whose standard error is about 6%."""
    if len(sketch) < SKETCH_SIZE:
        return len(sketch)
    return ((SKETCH_SIZE - 1) << bits) // sketch[-1]


def estimate_digest_count(key_count: int) -> float:
    """Return the expected number of distinct digests of `key_count` distinct keys."""
    return -math.ldexp(math.expm1(-math.ldexp(key_count, -_DIGEST_BITS)), _DIGEST_BITS)


_BOOLEAN_KEYS = {"": "", "0": "0", "1": "1"} | ALL_BOOLEAN_ALIASES
_BOOLEAN_HASHES = np.array([xxhash.xxh3_64_intdigest(s.encode()) for s in _BOOLEAN_KEYS], np.uint64)
_DIGESTS = dict(zip(_BOOLEAN_KEYS, compute_digests(_BOOLEAN_HASHES).tolist(), strict=True))
_BOOLEAN_DIGESTS = {_DIGESTS[spelling]: _DIGESTS[key] for spelling, key in _BOOLEAN_KEYS.items()}
