"""How a parent clips and sums pushes, and how that sum is audited.

For every push, and for the root's input: the checksum of the vector, plus `rounding_checksum`,
equals the sum of the checksums that the workers signed, each times the factors in `clips`.
Integer sums and checksums are modulo 2**64, so that also holds for shifted pushes that overflow.
"""

import math
import statistics
from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.arrays import FixedVector, FloatVector
from gradmesh.buffers import allocate_array
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import (
    FIXED_POINT_SCALE,
    add_scaled_share,
    add_share,
    convert_balance,
    encode_share,
)
from gradmesh.kernels.sketches import compute_checksum, compute_sketch
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.protocol.reduce.calibration import is_calibration_due
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip
from gradmesh.protocol.reduce.medians import WorkerMedians
from gradmesh.protocol.reduce.sparsity import intersect_masks
from gradmesh.protocol.reduce.blocks import compute_dither, compute_padded_size, compute_sum_bits
from gradmesh.protocol.exchange.totals import (
    CLIP_DENOMINATOR,
    MAX_ENCODED_BITS,
    MAX_PUSH_SHIFT,
    Clip,
    Push,
    RootInput,
)
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.wire.settings import ProtocolSettings

_INVERSE_DENOMINATOR = pow(CLIP_DENOMINATOR, -1, MASK_64 + 1)

# The numerator of each push that a parent clips, by the index of its sender.
Numerators = Mapping[int, int]


class ShareSum(NamedTuple):
    """`bit_length` is that of the largest value. `rounding_checksum` includes the inputs'."""

    values: FixedVector
    bit_length: int
    rounding_checksum: int


def compute_numerators(
    pushes: Sequence[Push], version: Version, roster: Roster, settings: ProtocolSettings
) -> tuple[Numerators, WorkerMedians | None]:
    """Also return the value of `Push.medians` for the sum of `pushes`."""
    is_calibrating = roster.is_defended and is_calibration_due(settings, version)
    # A sum without a calibration total stays in later rounds, so it must keep its gradients.
    is_calibrating = is_calibrating and any(push.has_calibration() for push in pushes)
    inputs, numerators = {}, {}
    for push in (push for push in pushes if push.share):
        if is_calibrating and not push.has_calibration():
            # A late worker's gradient would distort the zero-label mean.
            numerators[push.entries[0].index] = 0
        else:
            inputs[push.entries[0].index] = create_clip_input(push)
    factors, medians = compute_clip(list(inputs.values()), version, roster, settings)
    pairs = zip(inputs, factors, strict=True)
    numerators |= {sender: int(factor * CLIP_DENOMINATOR) for sender, factor in pairs if factor < 1}
    return numerators, medians


def create_clip_input(push: Push) -> ClipInput:
    assert push.share is not None
    weights = {entry.index: entry.total.weight for entry in push.entries if entry.total}
    totals = (entry.total for entry in push.entries if entry.total)
    losses = [total.loss for total in totals if total.weight and total.loss > 0]
    loss = statistics.median_low(losses or [0.0])
    return ClipInput(push.share, push.shift, weights, loss, push.medians)


def compute_cumulative_factors(summed: Push | RootInput) -> dict[int, float]:
    """Return the factor that each total has in the sum, by worker index."""
    factors = np.ones(len(summed.entries))
    for clip in summed.clips:
        factors[clip.start : clip.stop] *= clip.numerator / CLIP_DENOMINATOR
    pairs = zip(summed.entries, factors.tolist(), strict=True)
    return {entry.index: factor for entry, factor in pairs}


def encode_clip_factors(root_input: RootInput, row_count: int) -> bytes:
    """Return the value of `Delta.clip_factors`."""
    if not root_input.clips:
        return b""
    factors = compute_cumulative_factors(root_input)
    rows: NDArray[np.float32] = np.ones(row_count, "<f4")
    rows[list(factors)] = list(factors.values())
    return rows.tobytes()


def list_clips(pushes: Sequence[Push], numerators: Numerators) -> tuple[Clip, ...]:
    """Return the clips of the sum of `pushes`, which has their entries in this order."""
    clips = []
    for push, stop in zip(pushes, accumulate(len(push.entries) for push in pushes), strict=True):
        start = stop - len(push.entries)
        clips += [Clip(start + old.start, start + old.stop, old.numerator) for old in push.clips]
        if (sender := push.entries[0].index) in numerators:
            clips.append(Clip(start, stop, numerators[sender]))
    return tuple(clips)


def sum_shares(pushes: Sequence[Push], numerators: Numerators, parameter_count: int) -> ShareSum:
    values = allocate_array(compute_padded_size(parameter_count), np.dtype(np.int64))
    values.fill(0)
    bit_length = rounding_checksum = 0
    for push in pushes:
        share, checksum = push.share, push.rounding_checksum
        numerator = numerators.get(push.entries[0].index)
        if share and numerator is not None:
            fraction = numerator, CLIP_DENOMINATOR
            bit_length, error_checksum = add_scaled_share(values, share, push.shift, *fraction)
            checksum = (numerator * checksum + error_checksum) * _INVERSE_DENOMINATOR
        elif share:
            bit_length = add_share(values, share, 1 << push.shift)
        rounding_checksum += checksum
    return ShareSum(values, bit_length, rounding_checksum & MASK_64)


def sum_shifted_shares(
    pushes: Sequence[Push], numerators: Numerators, parameter_count: int
) -> NDArray[np.float64] | None:
    """Return the sum in gradient units if a push has a shift, because `sum_shares` can overflow."""
    shifted = [p for p in pushes if p.share and p.shift and numerators.get(p.entries[0].index) != 0]
    if not shifted:
        return None
    others = [push for push in pushes if not push.shift]
    values = sum_shares(others, numerators, parameter_count).values / FIXED_POINT_SCALE
    for push in shifted:
        factor = numerators.get(push.entries[0].index, CLIP_DENOMINATOR) / CLIP_DENOMINATOR
        unshifted = sum_shares([replace(push, shift=0)], {}, parameter_count).values
        values += unshifted * (factor * 2**push.shift / FIXED_POINT_SCALE)
    return values


def merge_pushes(
    pushes: Sequence[Push], numerators: Numerators, parameter_count: int, bits: int, dither: float
) -> Push:
    """Return one push with the entries of all. A single unclipped vector is passed on unchanged."""
    entries = tuple(entry for push in pushes for entry in push.entries)
    clips = list_clips(pushes, numerators)
    first, *others = [push for push in pushes if push.share] or pushes[:1]
    if not others and not numerators:
        checksum = sum(push.rounding_checksum for push in pushes)
        return Push(entries, first.share, first.shift, checksum & MASK_64, clips)
    tracker, bit_length, checksum = sum_shares(pushes, numerators, parameter_count)
    if (values := sum_shifted_shares(pushes, numerators, parameter_count)) is None:
        shift = max(0, bit_length - MAX_ENCODED_BITS)
        zeros = np.zeros(len(tracker), np.float32)
        share = encode_share(zeros, bits, tracker, 2.0**-shift, dither=dither)
    else:
        bit_length = int(compute_magnitude(values) * FIXED_POINT_SCALE).bit_length()
        shift = min(max(0, bit_length - MAX_ENCODED_BITS), MAX_PUSH_SHIFT)
        share = encode_share(values, bits, scale=2.0**-shift, dither=dither)
    add_share(tracker, share, -(1 << shift))
    return Push(entries, share, shift, (checksum + compute_checksum(tracker)) & MASK_64, clips)


def compute_sum(
    pushes: Sequence[Push], version: Version, roster: Roster, settings: ProtocolSettings
) -> Push:
    """Return the push of the aggregator that has these inputs, with equal bits on every machine."""
    own, bits = pushes[0].entries[0], compute_sum_bits(settings.tracking.share_bits)
    numerators, medians = compute_numerators(pushes, version, roster, settings)
    dither = compute_dither(own.index, own.version.number)
    push = merge_pushes(pushes, numerators, len(version.state.model), bits, dither)
    unused_blocks = find_unused_blocks(pushes)
    return replace(push, clip_version=version.id, medians=medians, unused_blocks=unused_blocks)


def find_unused_blocks(pushes: Sequence[Push]) -> bytes:
    return intersect_masks([push.unused_blocks for push in pushes if push.share])


def compute_mean_gradient(
    pushes: Sequence[Push], parent: Version, roster: Roster, settings: ProtocolSettings
) -> tuple[FloatVector, RootInput, WorkerMedians | None]:
    """The divisor includes what was withheld, so that a clip raises no other worker's weight."""
    entries = tuple({entry.index: entry for push in pushes for entry in push.entries}.values())
    numerators, medians = compute_numerators(pushes, parent, roster, settings)
    tracker, _, rounding_checksum = sum_shares(pushes, numerators, len(parent.state.model))
    sketch, clips = compute_sketch(tracker), list_clips(pushes, numerators)
    gradient = convert_balance(tracker, parent.state.model)
    if (values := sum_shifted_shares(pushes, numerators, len(gradient))) is not None:
        gradient[:] = values[: len(gradient)]
    gradient /= math.fsum(entry.total.weight for entry in entries if entry.total)
    verified = pushes if roster.is_defended else ()
    checksums = tuple((sum_signed_checksums(p) - p.rounding_checksum) & MASK_64 for p in verified)
    root_input = RootInput(parent.id, entries, sketch, rounding_checksum, clips, checksums)
    return gradient, root_input, medians


def is_conserved(summed: Push | RootInput, checksum: int) -> bool:
    """Return whether a vector with `checksum` satisfies this module's invariant."""
    return (checksum + summed.rounding_checksum) & MASK_64 == sum_signed_checksums(summed)


def sum_signed_checksums(summed: Push | RootInput) -> int:
    signed = [entry.total.checksum if entry.total else 0 for entry in summed.entries]
    expected = np.array(signed, np.uint64)
    for clip in summed.clips:
        expected[clip.start : clip.stop] *= np.uint64(
            clip.numerator * _INVERSE_DENOMINATOR & MASK_64
        )
    return int(expected.sum())
