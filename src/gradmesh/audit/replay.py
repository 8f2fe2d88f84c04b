"""The offline audit.

It takes the totals from the workers' own logs, sends them again through the tree that their entries
describe, and compares the result with the input that the leader logged. That covers whole vectors
for the latest step. Each version's header has the result of the checksums of all earlier ones.
"""

import statistics
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

import numpy as np

from gradmesh.audit.offline import AuditReport
from gradmesh.audit.weights import list_underweighted_workers
from gradmesh.kernels.sketches import compute_checksum, compute_sketch
from gradmesh.protocol import (
    MIN_SUM_BITS,
    DurableState,
    Entry,
    Finding,
    Push,
    RootInput,
    Verdict,
    WeightSummary,
    check_share,
    compute_dither,
    count_attackers,
    is_conserved,
    merge_pushes,
    select_typical_state,
    sum_shares,
    summarize_version,
)


def select_newest_state(states: Iterable[DurableState]) -> DurableState | None:
    """Only imported states are in memory together."""
    imported: list[DurableState] = []

    def rank_state(state: DurableState) -> tuple[bool, tuple[int, ...]]:
        if state.version.header.is_imported:
            imported.append(state)
        return bool(state.final and state.final.entries), state.version.id

    newest = max(states, key=rank_state, default=None)
    return (
        select_typical_state(imported) if newest and newest.version.header.is_imported else newest
    )


def count_final_models(states: Iterable[DurableState]) -> int:
    """Imported ones do not count: the earlier release compared them, within a tolerance."""
    return len({s.version.header.digest for s in states if s.final and s.final.entries})


def audit_durable_states(
    states: Mapping[int, DurableState],
    member_indexes: Collection[int],
    findings: tuple[Finding, ...] = (),
) -> AuditReport:
    """A missing state, a wrong final weight or a tolerated altered sum makes it incomplete."""
    missing, summary = set(member_indexes).difference(states), WeightSummary({})
    violations, relative_error = _describe_version_faults(states), None
    altered_sums: tuple[int, ...] = ()
    if (newest := select_newest_state(states.values())) and newest.version.id.number:
        summary = summarize_version(newest.version, member_indexes)
        if newest.final:
            missing.update(summary.missing_workers)
    digests = {state.version.header.progress.input_digest for state in states.values()}
    logged = (state.root_input for state in states.values() if state.root_input)
    if inputs := [root_input for root_input in logged if root_input.compute_digest() in digests]:
        root_input = max(inputs, key=lambda root_input: root_input.parent)
        relative_error, altered_pushes = _replay_input(root_input, states)
        altered_sums = tuple(push.entries[0].index for push in altered_pushes)
        # The tally lists these workers, but the vector that was applied is not theirs.
        missing.update(entry.index for push in altered_pushes for entry in push.entries[1:])
        may_be_attack = 0 < len(altered_sums) <= count_attackers(len(member_indexes))
        is_wrong = (relative_error or altered_sums) and not may_be_attack
        if is_wrong or not is_conserved(root_input, root_input.sketch.checksum):
            number = root_input.parent.number + 1
            violations.append(f"the input of version {number} is not the sum of the logged pushes")
    stored_findings = (finding for state in states.values() for finding in state.list_findings())
    is_incomplete = missing or altered_sums
    verdict: Verdict = "failed" if violations else "incomplete" if is_incomplete else "passed"
    return AuditReport(
        passed=verdict == "passed",
        verdict=verdict,
        relative_error=relative_error,
        missing_workers=tuple(sorted(missing)),
        violations=tuple(violations),
        findings=tuple(dict.fromkeys((*findings, *stored_findings))),
        altered_sums=altered_sums,
        applied_weights=summary.applied_weights,
        underweighted_workers=list_underweighted_workers(summary.applied_weights),
        clipped_workers=tuple(summary.clipped_workers),
    )


def _describe_version_faults(states: Mapping[int, DurableState]) -> list[str]:
    numbers = {state.version.header.progress.failed_number for state in states.values()}
    violations = [f"version {number} failed the online audit" for number in sorted(numbers - {0})]
    if count_final_models(states.values()) > 1:
        violations.append("the workers have different final models")
    return violations


def _replay_input(
    root_input: RootInput, states: Mapping[int, DurableState]
) -> tuple[float | None, tuple[Push, ...]]:
    """Return the relative error, and the replayed pushes that differ from the leader's input.

    The error is None if a log no longer has a total that the step used.
    """
    parameter_count = statistics.mode(state.owner.parameter_count for state in states.values())
    own_pushes = {
        entry.index: _find_push(entry, states, parameter_count) for entry in root_input.entries
    }
    pushes = {index: push for index, push in own_pushes.items() if push}
    if len(pushes) < len(own_pushes):
        return None, ()
    bits = max(MIN_SUM_BITS, statistics.mode(p.share[0] for p in pushes.values() if p.share))
    entries, children = root_input.entries, defaultdict(list)
    for entry in entries[1:]:
        children[entry.parent].append(entry)
    clips = {(entries[c.start].index, c.stop - c.start): c.numerator for c in root_input.clips}

    def collect_pushes(entry: Entry) -> tuple[list[Push], dict[int, int]]:
        inputs = [pushes[entry.index], *map(aggregate_subtree, children[entry.index])]
        keys = ((push.entries[0].index, len(push.entries)) for push in inputs)
        return inputs, {key[0]: clips[key] for key in keys if key in clips}

    def aggregate_subtree(entry: Entry) -> Push:
        if not children[entry.index]:
            return pushes[entry.index]
        dither = compute_dither(entry.index, entry.version.number)
        return merge_pushes(*collect_pushes(entry), parameter_count, bits, dither)

    def is_unaltered(push: Push, checksum: int) -> bool:
        return compute_checksum(sum_shares([push], {}, parameter_count).values) == checksum

    inputs, numerators = collect_pushes(entries[0])
    pairs = zip(inputs, root_input.push_checksums, strict=False)
    altered = tuple(push for push, c in pairs if not is_unaltered(push, c))
    replayed = compute_sketch(sum_shares(inputs, numerators, parameter_count).values)
    if replayed == root_input.sketch:
        return 0.0, altered
    difference = (replayed + -root_input.sketch).convert_values()
    norms = [float(np.linalg.norm(values)) for values in (difference, replayed.convert_values())]
    # The projections only estimate the norms, and can miss a difference that the checksum shows.
    return norms[0] / norms[1] if all(norms) else 1.0, altered


def _find_push(
    entry: Entry, states: Mapping[int, DurableState], parameter_count: int
) -> Push | None:
    if entry.total is None or entry.total.weight == 0:
        return Push((entry,), None)
    totals = states[entry.index].totals if entry.index in states else ()
    # A restarted worker may have logged the same vector again, with another duration.
    for logged in totals:
        with suppress(ValueError):
            if logged.total.checksum == entry.total.checksum and logged.share:
                check_share(logged.share, parameter_count)
                return Push((entry,), logged.share, logged.shift)
    return None
