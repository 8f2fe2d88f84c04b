"""The rules for the votes in a push, and for the pushes that can share a sum."""

from collections.abc import Sequence
from typing import NamedTuple

from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.summaries import verify_summaries
from gradmesh.protocol.reduce.summing import check_push
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.pushes import Push, Total, Vote
from gradmesh.protocol.wire.signatures import Signer, verify_envelopes


class Selection(NamedTuple):
    """Pushes that count no worker twice.

    If they lack a worker's best vote, `duplicate_mask` has those that pushed through two parents.
    """

    pushes: list[Push]
    duplicate_mask: int


def is_usable_total(context: RoundContext, index: int, total: Total) -> bool:
    is_member = index in context.roster.members
    is_current = context.needs_totals and context.plan.accepts_total(index, total)
    return is_member and is_current


def is_usable_push(context: RoundContext, push: Push) -> bool:
    """A single worker's push for an earlier round stands in for its next one."""
    if push.head == context.head:
        return True
    total = push.votes[push.sender].total if len(push.envelopes) == 1 else None
    return total is not None and is_usable_total(context, push.sender, total)


def list_current_votes(context: RoundContext, pushes: Sequence[Push]) -> dict[int, Vote]:
    """Return the best one of a worker that has pushed through two parents."""
    votes: dict[int, Vote] = {}
    for index, vote in (item for push in pushes for item in push.listed_votes):
        if vote.head == context.head and vote.term == context.term:
            votes[index] = max(vote, votes[index], key=_rank_vote) if index in votes else vote
    return votes


def verify_push(push: Push, parent: int, context: RoundContext, signer: Signer) -> None:
    """Raise ValueError unless the push of a child of `parent` may count in the round.

    A vote of term 0 is none. It lets an aggregator forward a sum while its own disk is busy.
    """
    membership, parents = context.roster.membership, {parent}
    is_conflict = len(push.votes) < len(push.envelopes)
    for envelope, (index, vote) in zip(push.envelopes, push.listed_votes, strict=True):
        if index not in membership.members and index not in membership.former_members:
            raise ValueError(f"a push has a vote of worker {index}, which is no member")
        if vote.term != context.term and (vote.term or vote.total):
            raise ValueError(f"the vote of worker {index} is for another term")
        if vote.head.is_newer_than(context.head):
            raise ValueError(f"the vote of worker {index} is for a later entry than its push")
        if vote.total and not is_usable_total(context, index, vote.total):
            raise ValueError(f"the total of worker {index} is not valid in this round")
        if vote.parent not in parents:
            raise ValueError(f"worker {index} did not push to any worker before it in the push")
        parents.discard(parent if envelope is push.envelopes[0] else -1)
        parents.add(index)
    if context.roster.is_defended:
        verify_envelopes(signer, push.envelopes, Vote)
    if is_conflict and not _find_duplicates([push]):
        raise ValueError("a push has one vote twice")
    if not is_conflict:
        check_push(push, context)
        verify_summaries(push, signer)


def select_pushes(pushes: Sequence[Push]) -> Selection:
    """The first push is the caller's own. Larger ones have precedence."""
    selected, omitted, mask = [], [], 0
    for push in [pushes[0], *sorted(pushes[1:], key=lambda x: (-len(x.envelopes), x.sender))]:
        if push.mask & mask or len(push.votes) < len(push.envelopes):
            omitted += push.listed_votes
        else:
            selected.append(push)
            mask |= push.mask
    votes = dict(item for push in selected for item in push.listed_votes) if omitted else {}
    is_complete = all(i in votes and _rank_vote(votes[i]) >= _rank_vote(x) for i, x in omitted)
    return Selection(selected, 0 if is_complete else _find_duplicates(pushes))


def _rank_vote(vote: Vote) -> tuple[int, EntryId, bool, int]:
    """The leader may be waiting for any of these."""
    return vote.term, vote.head, vote.total is not None, len(vote.checkpoints)


def _find_duplicates(pushes: Sequence[Push]) -> int:
    parents: dict[int, int] = {}
    mask = 0
    for index, vote in (item for push in pushes for item in push.listed_votes):
        mask |= (parents.setdefault(index, vote.parent) != vote.parent) << index
    return mask
