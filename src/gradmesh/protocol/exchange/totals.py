"""Cumulative counters: what travels up the push tree.

A worker pushes its whole tracker, so the sum of all its pushes is its latest gradient. A push
carries that total, and replaces the one that the receiver holds. A lost, duplicated or reordered
push therefore cannot change the sum for longer than it takes the next one to arrive.
"""

from typing import Annotated

from msgspec import Meta, Struct, msgpack

from gradmesh.arrays import Buffer
from gradmesh.kernels.sketches import Sketch
from gradmesh.protocol.defense.medians import WorkerMedians
from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.protocol.membership.members import MAX_WORKER_COUNT, WorkerIndex
from gradmesh.protocol.settings import MAX_TOTAL_SHIFT, Count, Counter, Quantity, Unsigned
from gradmesh.protocol.signatures import Signature, compute_digest

# The encoder clips above this, so a larger sum is divided by a power of two first.
MAX_ENCODED_BITS = 53
# The sum of the largest job needs up to 12 bits more than one total.
MAX_PUSH_SHIFT = MAX_TOTAL_SHIFT + 12
# An odd number has an inverse modulo 2**64, so a checksum can be scaled exactly as its vector is.
CLIP_DENOMINATOR = 2**16 + 1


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
        horizon: The number of rounds that the gradient is a moving average of.
        is_calibration: Whether the vector is the zero-label gradient, which no step may use.
    """

    version_number: Count
    step_index: Count
    next_step_index: Count
    weight: Quantity
    checksum: Unsigned
    loss: float
    seconds: Quantity = 0.0
    validation_loss: float | None = None
    horizon: Quantity = 1.0
    is_calibration: bool = False

    def is_adjacent_to(self, step_index: int) -> bool:
        """Return whether it is the next total at that data position, or the last applied one."""
        return step_index in (self.step_index, self.next_step_index)


class EncodedTotal(Struct, frozen=True, array_like=True):
    """`share` is the weighted gradient, divided by `2**shift`.

    `repeated_rounds` is that of its version. It shows a restarted worker a later rollback.
    """

    total: Total
    share: Buffer | None
    unused_blocks: bytes = b""
    shift: Annotated[int, Meta(ge=0, le=MAX_TOTAL_SHIFT)] = 0
    repeated_rounds: Count = 0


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
    signature: Signature = b""


class Clip(Struct, frozen=True, array_like=True):
    """A parent has scaled the sum of `entries[start:stop]` by `numerator / CLIP_DENOMINATOR`."""

    start: Counter
    stop: Counter
    numerator: Annotated[int, Meta(ge=0, lt=CLIP_DENOMINATOR)]


class Push(Struct, frozen=True, array_like=True):
    """The sum of the totals in `entries`, of which the first is the sender's own.

    Attributes:
        share: The sum, divided by `2**shift`. None if no entry has a vector.
        rounding_checksum: The checksum of what aggregators kept by rounding.
        clips: Those of all aggregators so far. The product of an entry's is its factor in the sum.
        sequence: Counts the pushes of the sender's process.
        held_seconds: How long the sender waited after half of its subtree had reported.
        clip_version: The version at which an aggregator clipped its inputs.
        signature: The sender's, in a defended job.
        medians: Those of the workers in an aggregator's sum, in a defended job.
        unused_blocks: The mask of `defense.sparsity`.
    """

    entries: Annotated[tuple[Entry, ...], Meta(min_length=1, max_length=MAX_WORKER_COUNT)]
    share: Buffer | None
    shift: Annotated[int, Meta(ge=0, le=MAX_PUSH_SHIFT)] = 0
    rounding_checksum: Unsigned = 0
    clips: Annotated[tuple[Clip, ...], Meta(max_length=2 * MAX_WORKER_COUNT)] = ()
    sequence: Count = 0
    held_seconds: Quantity = 0.0
    clip_version: VersionId | None = None
    signature: Signature = b""
    medians: WorkerMedians | None = None
    unused_blocks: bytes = b""

    def has_calibration(self) -> bool:
        return any(entry.total and entry.total.is_calibration for entry in self.entries)


class RootInput(Struct, frozen=True, array_like=True):
    """What a leader summed for the version after `parent`, as it logs it for the offline audit.

    Attributes:
        push_checksums: The verified checksum of each summed vector. Empty without the defence.
    """

    parent: VersionId
    entries: tuple[Entry, ...]
    sketch: Sketch
    rounding_checksum: Unsigned
    clips: tuple[Clip, ...] = ()
    push_checksums: tuple[Unsigned, ...] = ()

    def compute_digest(self) -> bytes:
        return compute_digest(msgpack.encode(self))
