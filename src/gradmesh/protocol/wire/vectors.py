"""Encoded gradients and their sums, and the digests that stand for them in signed statements."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache, cached_property
from itertools import accumulate, pairwise
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct, msgpack
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from gradmesh.arrays import BLOCK_SIZE, Buffer
from gradmesh.buffers import allocate_bytes
from gradmesh.decoding import create_checked_decoder
from gradmesh.kernels.gaps import decode_gaps
from gradmesh.kernels.gaps import encode_gaps as encode_gaps
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.settings import MAX_TOTAL_SHIFT, Count, Quantity
from gradmesh.protocol.wire.signatures import Digest, compute_digest

# The sum of the largest job needs up to 12 bits more than one total.
MAX_VECTOR_SHIFT = MAX_TOTAL_SHIFT + 12
# The units in which checkpoints and vectors travel. A vector's have digests of their own.
STRIPE_BYTES, VECTOR_STRIPE_BYTES = 2**22, 2**21
_MAX_PADDING_BYTES = 2**16
MAX_RATE_FACTOR, MAX_RATE_TREND = 1024.0, 2.0


Shift = Annotated[int, Meta(ge=0, le=MAX_VECTOR_SHIFT)]


class Calibration(Struct, frozen=True, array_like=True):
    """What the clip needs to know about the model, as a mean over workers. No step uses it.

    Attributes:
        weight: The sum of those workers' weights.
        share: The fold of the gradient that their rows would have with the label 0, divided by
            `2**shift`.
        model_share: The dense part of their parameters, then the frequent rows of each table. A
            large one is empty in a job's first rounds.
        medians: Those of their zero-label gradients, in an aggregator's sum.
        predicted_rate: The median of their `Gradient.predicted_rate`.
        rate_factor: The median ratio of their present label rates to those of their statistics.
        min_loss: In an entry, the lowest median training loss at a calibration, or 0.
        max_unit: In an entry, the ceiling on the gradient of one positive label, or 0.
        rate_trend: In an entry, the factor by which `rate_factor` has risen since the previous
            calibration. The clip expects that rise again before the next one.
    """

    weight: Quantity
    share: Buffer
    shift: Shift
    model_share: Buffer
    medians: WorkerMedians | None
    predicted_rate: Annotated[float, Meta(ge=0, le=1)] = 0.0
    rate_factor: Annotated[float, Meta(ge=1 / MAX_RATE_FACTOR, le=MAX_RATE_FACTOR)] = 1.0
    min_loss: Annotated[float, Meta(ge=0)] = 0.0
    max_unit: Annotated[float, Meta(ge=0)] = 0.0
    rate_trend: Annotated[float, Meta(ge=1, le=MAX_RATE_TREND)] = 1.0

    def list_hashed_fields(self) -> tuple[object, ...]:
        """Omit the fields with defaults if all have those, as in the entries of 0.6.0."""
        fields, defaults = astuple(self), self.__struct_defaults__
        return fields[: -len(defaults)] if fields[-len(defaults) :] == defaults else fields


class Rows(Struct, frozen=True, array_like=True, dict=True):
    """The rows in use of a table with `row_count` rows of `width` values.

    Attributes:
        gaps: The number of unused rows before each. A byte of 255 adds to the next byte.
        share: Their values, in blocks of `block_width`.
    """

    row_count: Annotated[int, Meta(ge=0, lt=2**32)]
    width: Annotated[int, Meta(ge=1, lt=2**24)]
    gaps: Buffer
    share: Buffer

    @cached_property
    def indexes(self) -> NDArray[np.int64]:
        return decode_gaps(self.gaps)

    @property
    def block_width(self) -> int:
        return find_block_width(self.width)


class Vector(Struct, frozen=True, array_like=True, dict=True):
    """A gradient or a sum. Its shares have the values divided by `2**shift`.

    Attributes:
        share: The dense part, in the encoding of `kernels.shares`.
        usage: `Gradient.usage`. That of a sum is the bitwise OR of its inputs'.
        calibration: Attached in a few rounds of a defended job.
        tables: The rest, with an item for each sparse table.
        reference: The digest of the vector that this empty one stands for in a message.
    """

    share: Buffer
    shift: Shift = 0
    usage: bytes = b""
    calibration: Calibration | None = None
    tables: tuple[Rows, ...] = ()
    reference: Digest = b""

    @property
    def byte_count(self) -> int:
        attached = self.calibration
        attached_bytes = len(attached.share) + len(attached.model_share) if attached else 0
        table_bytes = sum(len(rows.gaps) + len(rows.share) for rows in self.tables)
        return len(self.share) + table_bytes + len(self.usage) + attached_bytes

    @property
    def exceeds_one_stripe(self) -> bool:
        return self.byte_count > VECTOR_STRIPE_BYTES

    def list_stripes(self) -> list[Buffer]:
        """Return the encoding of all but the shares, then the parts of each share."""
        shares = self.share, *(rows.share for rows in self.tables)
        tables = tuple(replace(rows, share=b"") for rows in self.tables)
        calibration = self.calibration and self.calibration.list_hashed_fields()
        outline = replace(self, share=b"", calibration=calibration, tables=tables)
        return [msgpack.encode((outline, list(map(len, shares)))), *_split_shares(shares)]

    @cached_property
    def stripe_digests(self) -> tuple[bytes, ...]:
        return tuple(map(compute_digest, self.list_stripes()))

    @cached_property
    def digest(self) -> bytes:
        return merge_stripe_digests(self.stripe_digests)


_decode_outline = create_checked_decoder(msgpack.Decoder(tuple[Vector, tuple[Count, ...]]))


def join_stripes(stripes: Sequence[Buffer], digests: tuple[bytes, ...]) -> Vector:
    """Undo `Vector.list_stripes`, or raise ValueError. `digests` are those of `stripes`."""
    outline, lengths = _decode_outline(stripes[0])
    content = allocate_bytes(sum(map(len, stripes[1:])))
    for stripe, stop in zip(stripes[1:], accumulate(map(len, stripes[1:])), strict=True):
        np.copyto(np.asarray(content[stop - len(stripe) : stop]), np.frombuffer(stripe, np.uint8))
    share, *shares = (content[start:stop] for start, stop in pairwise([0, *accumulate(lengths)]))
    tables = (replace(rows, share=item) for rows, item in zip(outline.tables, shares, strict=True))
    vector = replace(outline, share=share, tables=tuple(tables))
    first, *others = vector.list_stripes()
    if first != bytes(stripes[0]) or list(map(len, others)) != list(map(len, stripes[1:])):
        raise ValueError(f"{len(stripes)} stripes are not those of a vector")
    vector.__dict__["stripe_digests"] = digests
    return vector


def _split_shares(shares: Iterable[Buffer]) -> Iterator[Buffer]:
    for share in shares:
        for start in range(0, len(share), VECTOR_STRIPE_BYTES):
            yield memoryview(share)[start : start + VECTOR_STRIPE_BYTES]


def release_packet(vector: Vector) -> Vector:
    """Return a copy if `vector` is a view of a much larger packet, which it would retain."""
    packet_bytes = memoryview(memoryview(vector.share).obj).nbytes
    if packet_bytes <= 2 * vector.byte_count + _MAX_PADDING_BYTES:
        return vector
    return msgpack.decode(msgpack.encode(vector), type=Vector)


def merge_stripe_digests(digests: tuple[bytes, ...]) -> bytes:
    return compute_digest(b"".join(digests))


def compute_stripe_digests(vector: Vector | None) -> tuple[bytes, ...]:
    return vector.stripe_digests if vector else ()


def create_rows(row_count: int, width: int, indexes: NDArray[np.int64], share: Buffer) -> Rows:
    rows = Rows(row_count, width, encode_gaps(indexes), share)
    rows.__dict__["indexes"] = indexes
    return rows


@cache
def find_block_width(row_width: int) -> int:
    """Return the largest number of values that share an exponent without spanning two rows."""
    return next(width for width in range(BLOCK_SIZE, 0, -1) if row_width % width == 0)
