"""Cumulative counters: what travels up the push tree.

A worker pushes its whole tracker, so the sum of all its pushes is its latest gradient. A push
carries that total, and replaces the one that the receiver holds. A lost, duplicated or reordered
push therefore cannot change the sum for longer than it takes the next one to arrive.
"""

from collections.abc import Iterable
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from gradmesh.arrays import Buffer, FixedVector
from gradmesh.buffers import allocate_array
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import Part, add_share, encode_share
from gradmesh.kernels.sketches import Sketch, compute_checksum
from gradmesh.protocol.exchange.blocks import compute_padded_size
from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.protocol.membership.members import WorkerIndex
from gradmesh.protocol.settings import Count, Counter, Quantity, Unsigned

# The encoder clips above this, so a larger sum is divided by a power of two first.
_MAX_ENCODED_BITS = 53


class Total(Struct, frozen=True, array_like=True):
    """Describes one worker's encoded gradient.

    Attributes:
        version_number: The version that it was computed at.
        step_index: The data position of its first minibatch.
        weight: The worker's weight in the objective, by which the gradient is multiplied. It is 0
            for a shard without rows.
        checksum: The linear checksum of the encoded vector.
        seconds: The time that the worker needs for all of a round's minibatches.
        validation_loss: That of the version that it was computed at, if a validation was due.
    """

    version_number: Count
    step_index: Count
    next_step_index: Count
    weight: Quantity
    checksum: Unsigned
    loss: float
    seconds: Quantity = 0.0
    validation_loss: float | None = None

    def is_adjacent_to(self, step_index: int) -> bool:
        """Return whether it is the next total at that data position, or the last applied one."""
        return step_index in (self.step_index, self.next_step_index)


class EncodedTotal(Struct, frozen=True, array_like=True):
    total: Total
    share: Buffer | None


class Entry(Struct, frozen=True, array_like=True):
    """A worker's signed statement for one round, which is also its vote in `term`.

    Attributes:
        version: The newest version that the worker holds.
        round: The highest round that it has synced.
        nonce: Identifies its process until that has caught up, and is 0 afterwards.
        total: None if its latest total has expired.
        parent: The worker through which the total counts. The leader names itself.
    """

    index: WorkerIndex
    term: Count
    version: VersionId
    round: Counter
    nonce: Unsigned
    total: Total | None
    parent: WorkerIndex = 0
    signature: bytes = b""


class Push(Struct, frozen=True, array_like=True):
    """The sum of the totals in `entries`, of which the first is the sender's own.

    Attributes:
        share: The sum, divided by `2**shift`. None if no entry has a vector.
        rounding_checksum: The checksum of what aggregators kept when they encoded their sums.
        sequence: Counts the pushes of the sender's process.
    """

    entries: Annotated[tuple[Entry, ...], Meta(min_length=1)]
    share: Buffer | None
    shift: Annotated[int, Meta(ge=0, le=63 - _MAX_ENCODED_BITS)] = 0
    rounding_checksum: Unsigned = 0
    sequence: Count = 0


class RootInput(Struct, frozen=True, array_like=True):
    """What a leader summed for the version after `parent`, as it logs it for the offline audit."""

    parent: VersionId
    entries: tuple[Entry, ...]
    sketch: Sketch
    rounding_checksum: Unsigned

    @property
    def is_conserved(self) -> bool:
        """Whether the workers' own checksums add up to those of the leader and the aggregators."""
        expected = sum(entry.total.checksum for entry in self.entries if entry.total)
        return not (self.sketch.checksum + self.rounding_checksum - expected) & MASK_64


def sum_shares(pushes: Iterable[Push], parameter_count: int) -> tuple[FixedVector, int]:
    """Return the exact sum, and the bit length of its largest value."""
    values = allocate_array(compute_padded_size(parameter_count), np.dtype(np.int64))
    values.fill(0)
    bit_length = 0
    for push in pushes:
        if push.share is not None:
            bit_length = add_share(values, push.share, Part(1 << push.shift))
    return values, bit_length


def sum_rounding_checksums(pushes: Iterable[Push]) -> int:
    return sum(push.rounding_checksum for push in pushes) & MASK_64


def merge_pushes(pushes: list[Push], parameter_count: int, bits: int, dither: float) -> Push:
    """Return one push with the entries of all. A single vector is passed on unchanged."""
    entries = tuple(entry for push in pushes for entry in push.entries)
    rounding_checksum = sum_rounding_checksums(pushes)
    with_vectors = [push for push in pushes if push.share is not None] or pushes[:1]
    if len(with_vectors) == 1:
        return Push(entries, with_vectors[0].share, with_vectors[0].shift, rounding_checksum)
    tracker, bit_length = sum_shares(pushes, parameter_count)
    shift = max(0, bit_length - _MAX_ENCODED_BITS)
    zeros = np.zeros(len(tracker), np.float32)
    share = encode_share(zeros, bits, tracker, 2.0**-shift, dither=dither)
    add_share(tracker, share, Part(-(1 << shift)))
    return Push(entries, share, shift, (rounding_checksum + compute_checksum(tracker)) & MASK_64)
