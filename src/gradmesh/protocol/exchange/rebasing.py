"""Adapts the buffer changes of a late total to the model of the round that applies it.

A late gradient can be applied again as it is. A buffer's change cannot: it would overshoot.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.arrays import BLOCK_SIZE, Buffer, FloatVector
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.sketches import sketch_share
from gradmesh.protocol.exchange.aggregator import HOLD_ROUNDS
from gradmesh.protocol.exchange.blocks import compute_dither, compute_padded_size, encode_vector
from gradmesh.protocol.exchange.tally import WEIGHT_TOLERANCE
from gradmesh.protocol.exchange.totals import EncodedTotal, Entry
from gradmesh.protocol.exchange.versions import Version, VersionId
from gradmesh.protocol.learning import Gradient

# A relative change that stays within the tolerance if every reuse of a push applies it.
_MAX_REPEATED_CHANGE = WEIGHT_TOLERANCE / HOLD_ROUNDS


@dataclass(frozen=True, slots=True, kw_only=True)
class BufferGradient(Gradient):
    """`compute_changes` maps a later model to the values at the optimizer's `exact_indexes`."""

    compute_changes: Callable[[FloatVector], FloatVector]


class Rebaser:
    """Keeps the blocks of one gradient that have `indexes`, to encode them again."""

    def __init__(
        self, gradient: BufferGradient, indexes: NDArray[np.intp], worker_index: int
    ) -> None:
        assert gradient.values is not None
        self._compute_changes = gradient.compute_changes
        self._worker_index = worker_index
        self._size = compute_padded_size(len(gradient.values))
        self._blocks, ranks = np.unique(indexes // BLOCK_SIZE, return_inverse=True)
        self._offsets = ranks * BLOCK_SIZE + indexes % BLOCK_SIZE
        sources = (self._blocks[:, None] * BLOCK_SIZE + np.arange(BLOCK_SIZE)).ravel()
        self._values = gradient.values[sources[sources < len(gradient.values)]]
        self._version_id: VersionId | None = None

    def rebase_total(self, encoded: EncodedTotal, version: Version) -> EncodedTotal:
        """`encoded` is the gradient's total, or the result of the previous call."""
        if version.id == self._version_id or encoded.share is None:
            return encoded
        self._version_id, changes = version.id, self._compute_changes(version.state.model)
        if np.array_equal(changes, self._values[self._offsets]):
            return encoded
        self._values[self._offsets] = changes
        dither = compute_dither(self._worker_index, version.id.number)
        scale = encoded.total.weight / 2**encoded.shift
        patch = encode_vector(self._values, encoded.share[0], dither, scale)
        share = bytearray(encoded.share)
        targets = _split_share(memoryview(share), self._size // BLOCK_SIZE)
        for target, source in zip(targets, _split_share(patch, len(self._blocks)), strict=True):
            target[self._blocks] = source
        checksum = sketch_share(patched := bytes(share), self._size).checksum
        checksum = checksum << encoded.shift & MASK_64
        return replace(encoded, total=replace(encoded.total, checksum=checksum), share=patched)


class ChangeLimiter:
    """A root's limit on reused pushes, whose workers have not rebased them. It lasts one term."""

    def __init__(self) -> None:
        # The latest version whose buffers differ much from its parent's.
        self._changed_number = 0

    def limit_changes(
        self, mean: FloatVector, indexes: NDArray[np.intp], entries: Iterable[Entry], number: int
    ) -> None:
        """Limit `mean` at `indexes` if an entry is older than a large change. `number` is new."""
        changes, limit = mean[indexes], _MAX_REPEATED_CHANGE
        if any(e.total and e.version.number < self._changed_number for e in entries):
            mean[indexes] = changes.clip(-limit, limit)
        elif (np.abs(changes) > limit).any():
            self._changed_number = number


def _split_share(share: Buffer, block_count: int) -> list[NDArray[np.uint8]]:
    """Return views of the exponents and of the mantissas, with one row for each block."""
    parts = np.split(np.frombuffer(share, np.uint8, offset=1), [block_count])
    return [part.reshape(block_count, -1) for part in parts]
