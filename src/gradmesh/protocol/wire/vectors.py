"""Encoded gradients and their sums, and the digests that stand for them in signed statements."""

from typing import Annotated

from msgspec import Meta, Struct, msgpack

from gradmesh.arrays import Buffer
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.settings import MAX_TOTAL_SHIFT, Quantity
from gradmesh.protocol.wire.signatures import compute_digest

# The sum of the largest job needs up to 12 bits more than one total.
MAX_VECTOR_SHIFT = MAX_TOTAL_SHIFT + 12
# The unit in which vectors and checkpoints are hashed, so that each can be verified by itself.
STRIPE_BYTES = 2**22


Shift = Annotated[int, Meta(ge=0, le=MAX_VECTOR_SHIFT)]


class Calibration(Struct, frozen=True, array_like=True):
    """What the clip needs to know about the model, as a mean over workers. No step uses it.

    Attributes:
        weight: The sum of those workers' weights.
        share: The gradient that their rows would have with the label 0, divided by `2**shift`.
        model_share: Their parameters.
        medians: Those of their zero-label gradients, in an aggregator's sum.
    """

    weight: Quantity
    share: Buffer
    shift: Shift
    model_share: Buffer
    medians: WorkerMedians | None = None


class Vector(Struct, frozen=True, array_like=True):
    """One value for each parameter.

    Attributes:
        share: The values divided by `2**shift`, in the encoding of `kernels.shares`.
        usage: `Gradient.usage`. That of a sum is the bitwise OR of its inputs'.
        calibration: Attached in a few rounds of a defended job.
    """

    share: Buffer
    shift: Shift = 0
    usage: bytes = b""
    calibration: Calibration | None = None

    @property
    def byte_count(self) -> int:
        attached_bytes = 2 * len(self.calibration.share) if self.calibration else 0
        return len(self.share) + len(self.usage) + attached_bytes


def compute_stripe_digests(vector: Vector | None) -> tuple[bytes, ...]:
    """Return the digest of the other fields, and that of each stripe of `share`."""
    if vector is None:
        return ()
    share = memoryview(vector.share)
    stripes = (share[start : start + STRIPE_BYTES] for start in range(0, len(share), STRIPE_BYTES))
    metadata = msgpack.encode((vector.shift, vector.usage, vector.calibration))
    return (compute_digest(metadata), *map(compute_digest, stripes))
