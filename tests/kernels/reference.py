"""The definition of each native kernel, in NumPy."""

import numpy as np

from gradmesh.kernels.hashing import generate_integers
from gradmesh.kernels.shares import BLOCK_SIZE, FIXED_POINT_SCALE, MAX_SHARE_VALUE
from gradmesh.kernels.sketches import Sketch


def split_blocks(values, block_size=BLOCK_SIZE):
    return np.pad(values, (0, -len(values) % block_size)).reshape(-1, block_size)


def get_multipliers(stream, count):
    return generate_integers(stream, count) | np.uint64(1)


def get_signs(stream, count):
    return (generate_integers(stream, count) >> np.uint64(63)).astype(np.int64) * 2 - 1


def compute_offsets(indexes, width, dither):
    lanes = generate_integers(5, width).astype(np.int64) + int(dither * 2**32)
    return ((lanes + (indexes[:, None] % 2**32) * 0x9E3779B9) | 1).astype(np.int32) / 2**32


def encode_share(values, mantissa_bits, scale, width=BLOCK_SIZE, offsets=0):
    scaled = (values.astype(np.float64) * scale).clip(-MAX_SHARE_VALUE, MAX_SHARE_VALUE)
    blocks = split_blocks(scaled, width)
    limits = np.ldexp((2.0 ** (mantissa_bits - 1) - 1) / FIXED_POINT_SCALE, np.arange(64))
    exponents = limits.searchsorted(np.abs(blocks).max(axis=1))
    mantissas = np.rint(blocks * np.ldexp(FIXED_POINT_SCALE, -exponents)[:, None] + offsets)
    mantissas = mantissas.astype(f"<i{max(1, mantissa_bits // 8)}")
    if mantissa_bits == 4:
        mantissas = (mantissas[:, ::2] & 15) | (mantissas[:, 1::2] << 4)
    return bytes([mantissa_bits, *exponents]) + mantissas.tobytes()


def compute_checksum(values):
    blocks = split_blocks(values.view(np.uint64))
    return int(get_multipliers(1, len(blocks)) @ (blocks @ get_multipliers(2, BLOCK_SIZE)))


def compute_sketch(values):
    return Sketch(compute_checksum(values), compute_projection(values).tobytes())


def compute_projection(values):
    blocks = split_blocks(values)
    return (get_signs(3, len(blocks)) @ blocks) * get_signs(4, BLOCK_SIZE)


def embed_inputs(numeric, table, keys):
    embedded = table[keys].reshape(len(keys), keys.shape[1] * table.shape[1])
    return np.hstack([numeric, embedded], dtype=table.dtype)


def compute_log_loss(logits, labels):
    logits = logits.astype(np.float64)
    losses = np.logaddexp(0, logits) - logits * labels
    return losses.mean(), (np.exp(-np.logaddexp(0, -logits)) - labels) / len(labels)
