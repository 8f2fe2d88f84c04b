"""Each root's computation: from the pushes of a closed round to the next entry."""

import math
import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from gradmesh.protocol.reduce.clip_losses import compute_clip_multipliers
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.summing import RoundTotal, compute_total
from gradmesh.protocol.reduce.validity import list_current_votes, select_pushes
from gradmesh.protocol.wire.entries import (
    RULES_VERSION,
    CheckpointId,
    Entry,
    Header,
    Hyperparameters,
    RoundSum,
    SignedHeader,
)
from gradmesh.protocol.wire.masks import create_mask, encode_mask
from gradmesh.protocol.wire.pushes import Push, Total, Vote
from gradmesh.protocol.wire.vectors import compute_stripe_digests

# At most the slowest quarter of the workers counts as slow, so most of a sum is always fresh.
_COMPUTE_TIME_QUANTILE = 0.75
# A worker that needs this multiple of their time gets a role only if no other can take it.
_SLOW_FACTOR = 1.5
# An entry has the losses of this many workers on average.
_LOSSES_PER_ENTRY = 32


class ProposedEntry(NamedTuple):
    """`entry` has no signature yet."""

    entry: Entry
    total: RoundTotal | None


class CheckpointVerdicts(NamedTuple):
    certified: tuple[CheckpointId, ...]
    disputed_index: int | None


def create_entry(
    pushes: Sequence[Push], context: RoundContext, next_term: int | None
) -> ProposedEntry:
    """The first push is the leader's. The result has the same bits on every machine."""
    selected, duplicate_mask = select_pushes(pushes)
    votes = list_current_votes(context, pushes)
    totals = {i: vote.total for push in selected for i, vote in push.votes.items() if vote.total}
    round_sum = vector = result = None
    if not duplicate_mask and has_enough_totals(context, totals):
        result = compute_total(selected, context)
        round_sum = _describe_sum(dict(sorted(totals.items())), result, context)
        vector = result.vector
    verdicts = judge_checkpoints(votes, context)
    header = Header(
        term=context.term,
        parent=context.head,
        voters=encode_mask(create_mask(votes)),
        incarnations=tuple(sorted(vote.incarnation for vote in votes.values() if vote.incarnation)),
        round_sum=round_sum,
        stripe_digests=compute_stripe_digests(vector),
        certified=verdicts.certified,
        checkpoint=next(reversed(context.plan.list_certified_checkpoints()), None),
        duplicates=encode_mask(duplicate_mask),
        next_term=next_term,
        plan=context.plan.create_summary(context.head.index),
        disputed_index=verdicts.disputed_index,
        rules_version=RULES_VERSION,
        term_length=context.term_length + 1 if context.roster.can_fork else 0,
    )
    return ProposedEntry(Entry(SignedHeader(msgspec.msgpack.encode(header), {}), vector), result)


def has_enough_totals(context: RoundContext, totals: Mapping[int, Total]) -> bool:
    has_rows = any(total.weight for total in totals.values())
    return has_rows and context.roster.is_quorum(create_mask(totals))


def judge_checkpoints(votes: Mapping[int, Vote], context: RoundContext) -> CheckpointVerdicts:
    """Once a quorum has reported, certify the most common digest, if an honest worker has it."""
    roster, certified, disputed_index = context.roster, [], None
    attacker_count = roster.attacker_count * roster.is_defended
    for index in (item.index for item in context.plan.checkpoints if not item.certified):
        reports = {
            worker: report
            for worker, vote in sorted(votes.items())
            for report in vote.checkpoints
            if report.entry.index == index and worker in roster.members
        }
        counts = Counter(report for report in reports.values() if report.digest)
        if not (counts and roster.is_quorum(create_mask(reports))):
            continue
        [(checkpoint, count)] = counts.most_common(1)
        if count > attacker_count:
            certified.append(checkpoint)
        elif not context.present_mask & roster.mask & ~create_mask(reports):
            disputed_index = index
    return CheckpointVerdicts(tuple(certified), disputed_index)


def _describe_sum(totals: dict[int, Total], result: RoundTotal, context: RoundContext) -> RoundSum:
    plan, used = context.plan, {index: total for index, total in totals.items() if total.weight}
    step_counts = {i: total.next_step_index - plan.get_cursor(i) for i, total in used.items()}
    losses = [total.loss if abs(total.loss) < 1e38 else 0.0 for total in used.values()]
    has_losses = context.head.index % -(-len(context.roster.members) // _LOSSES_PER_ENTRY) == 0
    rank = math.ceil(_COMPUTE_TIME_QUANTILE * len(used)) - 1
    newest_number = max(total.model_number for total in used.values())
    newest = [total for total in used.values() if total.model_number == newest_number]
    compute_seconds = sorted(total.seconds for total in used.values())[rank]
    slow_mask = create_mask(i for i in used if used[i].seconds > _SLOW_FACTOR * compute_seconds)
    return RoundSum(
        contributors=encode_mask(create_mask(used)),
        weight=math.fsum(total.effective_weight for total in used.values()),
        weight_factors={i: factor for i in used if (factor := used[i].weight_factor) != 1},
        empty=encode_mask(create_mask(totals.keys() - used.keys())),
        stale=encode_mask(
            create_mask(i for i in used if used[i].model_number < plan.fresh_model_number)
        ),
        step_counts={i: n for i, n in step_counts.items() if n != context.settings.local_steps},
        clip_factors=dict(result.clip_factors),
        clip_multipliers=compute_clip_multipliers(used, result.clip_factors, context),
        loss=statistics.median_low(losses),
        losses=np.array(losses, "<f4").tobytes() if has_losses else b"",
        validations={i: total.validation for i, total in used.items() if total.validation},
        rejected_file_counts={i: n for i in totals if (n := totals[i].rejected_file_count)},
        rate=statistics.median_low(total.rate for total in newest),
        hyperparameters=_merge_hyperparameters(newest),
        compute_seconds=compute_seconds,
        slow=encode_mask(slow_mask * context.has_large_vectors),
        delay_seconds=sorted(total.delay_seconds for total in used.values())[rank],
        clip_summary=result.clip_summary,
        is_conserved=result.is_conserved,
        has_expired_rows=any(total.has_expired_rows for total in totals.values()),
        byte_count=result.vector.byte_count if result.vector else 0,
        input_digest=result.round_input.compute_digest(),
    )


def _merge_hyperparameters(totals: Sequence[Total]) -> Hyperparameters | None:
    groups: dict[tuple[bytes, int] | None, list[tuple[float, ...]]] = {}
    for item in (total.hyperparameters for total in totals):
        key = (item.structure, len(item.values)) if item else None
        groups.setdefault(key, []).append(item.values if item else ())
    key, rows = max(groups.items(), key=lambda pair: len(pair[1]))
    # NumPy sorts a NaN last.
    medians = np.sort(np.array(rows, float), axis=0, kind="stable")[(len(rows) - 1) // 2]
    return Hyperparameters(key[0], tuple(medians.tolist())) if key else None
