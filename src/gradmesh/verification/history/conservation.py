"""Every sum equals the totals that its workers logged, with each worker counted once.

Each node of a push tree is compared with its own logged total and the pushes that its children
sent, each times the clip factor that the node reports. Checksums must match exactly, after what the
node says that it kept by rounding. The values must match within the resolution of the node's
encoding, so a node cannot hide a worker in that.
"""

import math
from collections.abc import Sequence
from functools import reduce
from itertools import chain, pairwise, product
from operator import or_
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gradmesh.verification.history.events import EntrySummary, SumSummary, Votes
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.fingerprints import MODULUS, Fingerprint
from gradmesh.verification.history.formats import CLIP_DENOMINATOR, Clip, RoundSum, decode_indexes
from gradmesh.verification.history.report import Finding, HistoryReport

_RELATIVE_TOLERANCE = 1e-6


class _Summand(NamedTuple):
    push: SumSummary
    numerator: int


def check_conservation(evidence: Evidence, report: HistoryReport) -> None:
    for push in chain.from_iterable(evidence.pushes.values()):
        if finding := _check_sum(push, evidence):
            name = f"the sum of worker {push.votes[0][0]} at entry {push.head[:2]}"
            report.add_finding(finding.rule, f"{name} {finding.message}")
    for entry in evidence.entries.values():
        if round_sum := entry.header.round_sum:
            report.counts["sums"] += 1
            report.counts["clipped totals"] += len(round_sum.clip_factors)
            if finding := _check_entry(entry, round_sum, evidence):
                name = f"the sum in entry {entry.id[:2]}"
                report.add_finding(finding.rule, f"{name} {finding.message}")


def split_votes(votes: Votes) -> list[Votes]:
    """Return the votes of each child's push."""
    starts = [i for i in range(1, len(votes)) if i == 1 or votes[i][1].parent == votes[0][0]]
    return [votes[start:stop] for start, stop in pairwise([*starts, len(votes)])]


def _check_entry(entry: EntrySummary, round_sum: RoundSum, evidence: Evidence) -> Finding | None:
    summed = evidence.round_inputs.get(round_sum.input_digest)
    if summed is None or summed.vector.checksum != entry.vector.checksum:
        return Finding("conservation", "is not one whose input the leader has logged")
    if finding := _check_sum(replace(summed, vector=entry.vector), evidence):
        return finding
    weights = {i: vote.total.weight for i, vote in summed.votes if vote.total and vote.total.weight}
    total_weight = sum(w * round_sum.weight_factors.get(i, 1) for i, w in weights.items())
    is_weight_equal = math.isclose(round_sum.weight, total_weight)
    if not is_weight_equal or decode_indexes(round_sum.contributors) != weights.keys():
        return Finding("conservation", "has other contributors or weights than its header states")
    factors = dict.fromkeys(dict(summed.votes), 1.0)
    for clip in summed.clips:
        for index, _ in summed.votes[clip.start : clip.stop]:
            factors[index] *= clip.numerator / CLIP_DENOMINATOR
    if not all(math.isclose(factors[i], round_sum.clip_factors.get(i, 1)) for i in weights):
        return Finding("clip_factors", "has other factors than its header states")
    return None


def _check_sum(summed: SumSummary, evidence: Evidence) -> Finding | None:
    """A child may have sent several pushes with the same votes. Any of them can be the input."""
    votes, (index, own) = summed.votes, summed.votes[0]
    own_vector = evidence.totals.get((index, own.total)) if own.total else Fingerprint()
    children = split_votes(votes)
    if index in evidence.attackers or evidence.ambiguous_pushes & {votes, *children}:
        return None
    if len(dict(votes)) < len(votes):
        # Without a vector, it only reports that a worker has pushed to two parents.
        is_sum = summed.vector.block_count > 0
        return Finding("exactly_once", "lists a worker twice") if is_sum else None
    if own_vector is None or not all(child in evidence.pushes for child in children):
        return Finding("authenticity", "lists a vote that was not logged and sent")
    own_push, finding = SumSummary(summed.head, votes[:1], own_vector), None
    for pushes in product(*(evidence.pushes[child] for child in children)):
        if not (finding := _compare_inputs(summed, [own_push, *pushes])):
            break
    return finding


def _compare_inputs(summed: SumSummary, pushes: Sequence[SumSummary]) -> Finding | None:
    if not (summands := _match_clips(pushes, summed.clips)):
        return Finding("clip_factors", "has other clips than those of its inputs and its own")
    expected = sum(n * (push.vector.checksum + push.rounding_checksum) for push, n in summands)
    checksum = summed.vector.checksum + summed.rounding_checksum
    if (CLIP_DENOMINATOR * checksum - expected) % MODULUS:
        return Finding("conservation", "differs from the totals that it lists")
    return _compare_values(summed.vector, summands)


def _match_clips(pushes: Sequence[SumSummary], clips: tuple[Clip, ...]) -> list[_Summand]:
    """Return none unless `clips` has those of each push, each followed by at most one for it."""
    remaining, summands, start = list(reversed(clips)), [], 0
    for push in pushes:
        for clip in push.clips:
            moved = Clip(start + clip.start, start + clip.stop, clip.numerator)
            if not remaining or remaining.pop() != moved:
                return []
        stop, numerator = start + len(push.votes), CLIP_DENOMINATOR
        if remaining and (remaining[-1].start, remaining[-1].stop) == (start, stop):
            numerator = remaining.pop().numerator
        summands.append(_Summand(push, numerator))
        start = stop
    return [] if remaining else summands


def _compare_values(vector: Fingerprint, summands: list[_Summand]) -> Finding | None:
    if [(summand.vector, n) for summand, n in summands] == [(vector, CLIP_DENOMINATOR)]:
        return None
    row_masks = (int.from_bytes(summand.vector.row_mask) for summand, _ in summands)
    if reduce(or_, row_masks) != int.from_bytes(vector.row_mask):
        return Finding("conservation", "has other rows in use than the totals that it lists")
    scaled = [n * np.frombuffer(summand.vector.block_sum) for summand, n in summands]
    expected = np.sum(scaled, axis=0) / CLIP_DENOMINATOR
    error = np.abs(np.frombuffer(vector.block_sum) - expected).max()
    # Clipping rounds each value of a summand by less than 1.
    clip_errors = (summand.vector.block_count for summand, n in summands if n < CLIP_DENOMINATOR)
    resolution = vector.resolution + sum(clip_errors)
    if error > resolution + _RELATIVE_TOLERANCE * np.abs(expected).max():
        return Finding("conservation", f"is off by {error:g} at a resolution of {resolution:g}")
    return None
