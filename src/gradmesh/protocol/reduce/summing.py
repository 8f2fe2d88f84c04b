"""How a parent checks, clips and sums pushes. A sum of valid pushes is valid.

For every push, and for the roots' total: the checksum of the vector, plus `rounding_checksum`,
equals the sum of the checksums that the workers signed, each times the factors in `clips`.
Integer sums and checksums are modulo 2**64, so that also holds for shifted pushes that overflow.
"""

import dataclasses
import math
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.kernels.hashing import MASK_64
from gradmesh.protocol.reduce.addition import INVERSE_DENOMINATOR, add_vectors
from gradmesh.protocol.reduce.blocks import check_vector, sketch_vector
from gradmesh.protocol.reduce.calibration import (
    check_calibration,
    limit_label_unit,
    merge_calibrations,
    needs_calibration,
    remove_sampling_error,
)
from gradmesh.protocol.reduce.clip_state import ClipSummary
from gradmesh.protocol.reduce.clipping import compute_clip, create_clip_input, prepare_clip
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.fold_layout import get_fold_layout
from gradmesh.protocol.reduce.summaries import (
    Sum,
    check_summaries,
    compute_short_digest,
    summarize_sum,
)
from gradmesh.protocol.wire.pushes import CLIP_DENOMINATOR, Clip, Push, RoundInput
from gradmesh.protocol.wire.vectors import Vector


class RoundTotal(NamedTuple):
    """An entry's vector, the fields of its `RoundSum` that depend on it, and the audit's record."""

    vector: Vector | None
    clip_factors: dict[int, float]
    clip_summary: bytes
    is_conserved: bool
    round_input: RoundInput
    result: Sum


def check_push(push: Push, context: RoundContext) -> None:
    """Raise ValueError for a push that no honest worker sends.

    Without the defence, a wrong checksum fails the audit of the round instead. With it, the vector
    of a valid push caches its fold.
    """
    vector, count, settings = push.vector, context.parameter_count, context.settings
    vote_count = len(push.envelopes)
    # Each link of the tree adds at most a clip of the child, and one of the parent's own total.
    if len(push.clips) > 2 * (vote_count - 1) or not all(
        c.start < c.stop <= vote_count for c in push.clips
    ):
        raise ValueError(f"a push has clips that do not fit its {vote_count} votes")
    if bool(vector) != bool(push.weights):
        raise ValueError("a push must have a vector exactly if one of its totals has a weight")
    if vector:
        check_vector(vector, context.layout, settings.tracking)
        if len(vector.usage) > count:
            raise ValueError(
                f"a push has {len(vector.usage)} bytes of usage for {count} parameters"
            )
        if vector.calibration:
            max_weight = math.fsum(push.weights.values())
            check_calibration(vector.calibration, max_weight, get_fold_layout(context))
    for medians in (push.medians, vector and vector.calibration and vector.calibration.medians):
        if medians and len(medians.energies) != get_fold_layout(context).band_count:
            raise ValueError(f"a push has medians for {len(medians.energies)} bands")
    checksum = sketch_vector(vector, count).checksum
    if not context.roster.is_defended:
        return
    for index, weight in push.weights.items():
        if weight != context.roster.membership.objective_weights.get(index, 1.0):
            raise ValueError(f"a push gives worker {index} the weight {weight:g}")
    if not is_conserved(push, checksum):
        raise ValueError("a push is not the sum of the totals that it lists")
    check_summaries(push, context)
    prepare_clip(push, context)


def compute_sum(pushes: Sequence[Push], context: RoundContext) -> Sum:
    """Return the sum of the sender of `pushes[0]`, with equal bits on every machine."""
    calibration = merge_calibrations(pushes, context)
    if calibration and not context.clip_state.calibration:
        context = dataclasses.replace(
            context, clip_state=replace(context.clip_state, calibration=calibration)
        )
    summed = [push for push in pushes if push.vector]
    factors, medians, next_averages = compute_clip(list(map(create_clip_input, summed)), context)
    pairs = zip(summed, factors, strict=True)
    numerators = {push.sender: int(f * CLIP_DENOMINATOR) for push, f in pairs if f < 1}
    vector, checksum = None, sum(push.rounding_checksum for push in pushes if not push.vector)
    if summed:
        vector, rounding_checksum = add_vectors(
            summed, numerators, context.parameter_count, context.plan.position
        )
        vector = replace(vector, usage=_merge_usage(summed), calibration=calibration)
        checksum += rounding_checksum
    envelopes = tuple(envelope for push in pushes for envelope in push.envelopes)
    clips = _list_clips(pushes, numerators)
    summaries = tuple(summary for push in pushes for summary in push.summaries)
    signatures = tuple(signature for push in pushes for signature in push.signatures)
    result = Push(
        context.head, envelopes, vector, checksum & MASK_64, clips, medians, summaries, signatures
    )
    averages = {push.sender: item for push, item in zip(summed, next_averages, strict=False)}
    if context.roster.is_defended and len(pushes) > 1:
        digests = pushes[0].average_digests | {i: item.digest for i, item in averages.items()}
        result = replace(
            result, summaries=(*summaries, summarize_sum(result, compute_short_digest(digests)))
        )
    return Sum(result, averages)


def compute_total(pushes: Sequence[Push], context: RoundContext) -> RoundTotal:
    """Return the sum of the roots' inputs, with equal bits on every machine."""
    result = compute_sum(pushes, context)
    push, state = result.push, context.clip_state
    # The sum would decode the votes of all workers again.
    push.__dict__["listed_votes"] = [item for part in pushes for item in part.listed_votes]
    vector, sketch = push.vector, sketch_vector(push.vector, context.parameter_count)
    if vector and vector.calibration:
        weight = math.fsum(push.weights.values())
        calibration = remove_sampling_error(vector.calibration, weight, context)
        push_count = max((average.push_count for average in result.averages.values()), default=1)
        calibration = limit_label_unit(calibration, push.medians, push_count, context)
        vector = replace(vector, calibration=calibration)
    summary, checksums = b"", []
    if context.roster.is_defended:
        position = (
            context.plan.position if needs_calibration(context) else state.calibration_position
        )
        checks = {
            index: vote.failed_check for index, vote in push.votes.items() if vote.failed_check
        }
        summary = msgpack.encode(
            ClipSummary(
                push.medians, position, push.summaries, checks, bool(vector and vector.calibration)
            )
        )
        checksums = [(sum_signed_checksums(p) - p.rounding_checksum) & MASK_64 for p in pushes]
    round_input = RoundInput(
        context.head,
        push.envelopes,
        sketch,
        push.rounding_checksum,
        push.clips,
        tuple(checksums),
        context.plan.position,
    )
    return RoundTotal(
        vector,
        compute_clip_factors(push),
        summary,
        is_conserved(push, sketch.checksum),
        round_input,
        result,
    )


def compute_clip_factors(summed: Push | RoundInput) -> dict[int, float]:
    """Return the factor of each clipped total in the sum, by worker index."""
    factors: dict[int, float] = {}
    for clip in summed.clips:
        for item in summed.envelopes[clip.start : clip.stop]:
            factors[item.index] = factors.get(item.index, 1.0) * clip.numerator / CLIP_DENOMINATOR
    return factors


def is_conserved(push: Push, checksum: int) -> bool:
    """Return whether a vector with `checksum` satisfies this module's invariant."""
    return (checksum + push.rounding_checksum) & MASK_64 == sum_signed_checksums(push)


def sum_signed_checksums(push: Push) -> int:
    signed = [vote.total.checksum & MASK_64 if vote.total else 0 for vote in push.votes.values()]
    expected = np.array(signed, np.uint64)
    for clip in push.clips:
        expected[clip.start : clip.stop] *= np.uint64(
            clip.numerator * INVERSE_DENOMINATOR & MASK_64
        )
    return int(expected.sum())


def _list_clips(pushes: Sequence[Push], numerators: dict[int, int]) -> tuple[Clip, ...]:
    """Return the clips of the sum of `pushes`, which has their votes in this order."""
    clips = []
    for push, stop in zip(pushes, accumulate(len(push.envelopes) for push in pushes), strict=True):
        start = stop - len(push.envelopes)
        clips += [Clip(start + old.start, start + old.stop, old.numerator) for old in push.clips]
        if push.sender in numerators:
            clips.append(Clip(start, stop, numerators[push.sender]))
    return tuple(clips)


def _merge_usage(pushes: Sequence[Push]) -> bytes:
    """Masks of different lengths count as marking everything, as an empty one does."""
    masks = [push.vector.usage for push in pushes if push.vector]
    if not masks[0] or len(set(map(len, masks))) > 1:
        return b""
    return bytes(np.bitwise_or.reduce([np.frombuffer(mask, np.uint8) for mask in masks]))
