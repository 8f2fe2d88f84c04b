"""Whole copies of a worker's balance, kept until the seed of their projection is known."""

from typing import NamedTuple

import numpy as np

from gradmesh.arrays import Buffer, FixedVector
from gradmesh.kernels.scores import Projection, project_share
from gradmesh.kernels.shares import encode_share
from gradmesh.kernels.support import Support
from gradmesh.kernels.vectors import PROJECTION_SIZE

# The responses to one snapshot may still be spreading when the next one is taken.
KEPT_SNAPSHOT_COUNT = 2
_BALANCE_BITS = 8


class ShareSum(NamedTuple):
    """A vector of `size` values, as a sum of encoded shares with their factors."""

    size: int
    summands: tuple[tuple[Buffer, float], ...]

    def add_share(self, share: Buffer, factor: float) -> "ShareSum":
        return ShareSum(self.size, (*self.summands, (share, factor))) if factor else self

    def compute_projection(self, seed: int) -> Projection:
        parts = (factor * project_share(share, self.size, seed) for share, factor in self.summands)
        return sum(parts, np.zeros(PROJECTION_SIZE))


def copy_balance(balance: FixedVector, support: Support) -> ShareSum:
    zeros = np.zeros(len(balance), np.float32)
    share = encode_share(zeros, _BALANCE_BITS, balance, support=support)
    return ShareSum(len(balance), ((share, 1.0),))


class TermVectors:
    """The vectors of this worker's latest audit terms. They are not durable.

    A term changes as receipts arrive, so each version is stored under its checksum.
    """

    def __init__(self) -> None:
        self._vectors: dict[int, dict[int, ShareSum]] = {}
        self.is_enabled = False

    def add_term(self, index: int, checksum: int, balance: FixedVector, support: Support) -> None:
        if self.is_enabled:
            for earlier_index in sorted(self._vectors)[: 1 - KEPT_SNAPSHOT_COUNT]:
                del self._vectors[earlier_index]
            self._vectors[index] = {checksum: copy_balance(balance, support)}

    def add_share(self, index: int, checksum: int, share: Buffer, factor: float) -> None:
        """Store the version of a term that has `factor` times `share` more than the last one."""
        if versions := self._vectors.get(index):
            versions[checksum] = next(reversed(versions.values())).add_share(share, factor)

    def get_vector(self, index: int, checksum: int) -> ShareSum | None:
        return self._vectors.get(index, {}).get(checksum)

    def release_term(self, index: int) -> None:
        self._vectors.pop(index, None)
