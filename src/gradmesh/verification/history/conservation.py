"""Every sum equals the totals that its workers logged, with each worker counted once.

Each node of a push tree is compared with its own logged total and the pushes that its children
sent, each times the clip factor that the node reports. Checksums must match exactly, after what the
node says that it kept by rounding. The values must match within the resolution of the node's
encoding, so a node cannot hide a worker in that.
"""

from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from gradmesh.verification.history.events import PushSent
from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.fingerprints import MODULUS, Fingerprint, fingerprint_sketch
from gradmesh.verification.history.formats import CLIP_DENOMINATOR, Clip, Entry, RootInput
from gradmesh.verification.history.report import HistoryReport

_RELATIVE_TOLERANCE = 1e-6


class _Summand(NamedTuple):
    push: PushSent
    numerator: int


def check_conservation(evidence: Evidence, report: HistoryReport) -> None:
    for push in chain.from_iterable(variants.values() for variants in evidence.pushes.values()):
        if summands := _check_sum(push, push.vector.checksum, evidence, report):
            _check_values(push.vector, push.entries, summands, report)
    for version_id, root_input in evidence.root_inputs.items():
        report.counts["root inputs"] += 1
        report.counts["clips"] += len(root_input.clips)
        name, checksum = _describe_sum(root_input.entries), root_input.sketch.checksum
        summands = _check_sum(root_input, checksum, evidence, report)
        is_exact = summands and all(numerator == CLIP_DENOMINATOR for _, numerator in summands)
        if is_exact and (sum(push.vector.checksum for push, _ in summands) - checksum) % MODULUS:
            report.add_finding("conservation", f"{name} is not exact at the root")
        elif summands:
            _check_values(
                fingerprint_sketch(root_input.sketch), root_input.entries, summands, report
            )
        published = {
            form.clip_factors for form in evidence.versions[version_id] if form.step_digest
        }
        if not all(_has_factors(root_input, factors) for factors in published):
            report.add_finding("clip_factors", f"{name} has other factors than its version states")


def split_entries(entries: tuple[Entry, ...]) -> list[tuple[Entry, ...]]:
    """Return the entries of each child's push. `entries` lists a tree in preorder."""
    starts = [i for i in range(1, len(entries)) if i == 1 or entries[i].parent == entries[0].index]
    return [entries[start:stop] for start, stop in pairwise([*starts, len(entries)])]


def _check_sum(
    summed: PushSent | RootInput, checksum: int, evidence: Evidence, report: HistoryReport
) -> list[_Summand]:
    """Return the inputs of a sum whose vector has `checksum`, or none after a finding."""
    entries, own = summed.entries, summed.entries[0]
    own_vector = evidence.totals.get((own.index, own.total)) if own.total else Fingerprint()
    children = split_entries(entries)
    if own.index in evidence.attackers or evidence.ambiguous_pushes & {entries, *children}:
        return []
    pushes = _find_child_pushes(children, summed.clips, evidence)
    if len({entry.index for entry in entries}) < len(entries):
        rule, problem = "exactly_once", "lists a worker twice"
    elif own_vector is None or len(pushes) < len(children):
        rule, problem = "authenticity", "lists a total that was not logged and sent"
    elif not (
        summands := _match_clips([PushSent(0, (own,), own_vector, 0), *pushes], summed.clips)
    ):
        rule, problem = "clip_factors", "has other clips than those of its inputs and its own"
    else:
        expected = sum(n * (push.vector.checksum + push.rounding_checksum) for push, n in summands)
        if not (CLIP_DENOMINATOR * (checksum + summed.rounding_checksum) - expected) % MODULUS:
            return summands
        rule, problem = "conservation", "differs from the totals that it lists"
    report.add_finding(rule, f"{_describe_sum(entries)} {problem}")
    return []


def _find_child_pushes(
    children: list[tuple[Entry, ...]], clips: tuple[Clip, ...], evidence: Evidence
) -> list[PushSent]:
    """Of a child's pushes with the same entries, select the one whose clips are in `clips`."""
    pushes, start = [], 1
    for child in children:
        inner_clips = tuple(
            Clip(clip.start - start, clip.stop - start, clip.numerator)
            for clip in clips
            if start <= clip.start < start + len(child) and clip.stop - clip.start < len(child)
        )
        if variants := evidence.pushes.get(child):
            pushes.append(variants.get(inner_clips) or next(iter(variants.values())))
        start += len(child)
    return pushes


def _match_clips(pushes: list[PushSent], clips: tuple[Clip, ...]) -> list[_Summand]:
    """Return none unless `clips` has those of each push, each followed by at most one for it."""
    remaining, summands, start = list(reversed(clips)), [], 0
    for push in pushes:
        for clip in push.clips:
            moved = Clip(start + clip.start, start + clip.stop, clip.numerator)
            if not remaining or remaining.pop() != moved:
                return []
        stop, numerator = start + len(push.entries), CLIP_DENOMINATOR
        if remaining and (remaining[-1].start, remaining[-1].stop) == (start, stop):
            numerator = remaining.pop().numerator
        summands.append(_Summand(push, numerator))
        start = stop
    return [] if remaining else summands


def _check_values(
    vector: Fingerprint, entries: tuple[Entry, ...], summands: list[_Summand], report: HistoryReport
) -> None:
    if [(summand.vector, n) for summand, n in summands] == [(vector, CLIP_DENOMINATOR)]:
        return
    scaled = [n * np.frombuffer(summand.vector.block_sum) for summand, n in summands]
    expected = np.sum(scaled, axis=0) / CLIP_DENOMINATOR
    differences = np.frombuffer(vector.block_sum) - expected
    # A leader's sketch of large gradients wraps around.
    error = np.abs(differences - np.round(differences / MODULUS) * MODULUS).max()
    # Clipping rounds each value of a summand by less than 1.
    clip_errors = (summand.vector.block_count for summand, n in summands if n < CLIP_DENOMINATOR)
    resolution = vector.resolution + sum(clip_errors)
    if error > resolution + _RELATIVE_TOLERANCE * np.abs(expected).max():
        message = f"is off by {error:g} at a resolution of {resolution:g}"
        report.add_finding("conservation", f"{_describe_sum(entries)} {message}")


def _has_factors(root_input: RootInput, encoded_factors: bytes) -> bool:
    if not encoded_factors:
        return not root_input.clips
    factors = np.frombuffer(encoded_factors, "<f4")
    expected = np.ones(len(factors))
    for clip in root_input.clips:
        for entry in root_input.entries[clip.start : clip.stop]:
            expected[entry.index] *= clip.numerator / CLIP_DENOMINATOR
    return np.allclose(factors, expected, rtol=_RELATIVE_TOLERANCE)


def _describe_sum(entries: tuple[Entry, ...]) -> str:
    return f"the sum of worker {entries[0].index} at version {entries[0].version}"
