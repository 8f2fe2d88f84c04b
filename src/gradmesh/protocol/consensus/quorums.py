"""The votes that a new entry needs.

They must be a quorum, so that the entry's parent is on enough disks. And no other quorum may have
committed an entry that the voters lack. A worker whose disk may be an old copy cannot rule that
out, so it counts against the voters until it is *trusted*, or until nobody else is left to ask.
"""

from collections.abc import Mapping
from typing import NamedTuple

from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.consensus.roster import Rosters, count_attackers, is_quorum_of
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION
from gradmesh.protocol.wire.masks import create_mask
from gradmesh.protocol.wire.pushes import Vote


class VoteCount(NamedTuple):
    """`required_mask` has the workers without a vote that may have newer committed entries."""

    is_quorum: bool
    required_mask: int
    waived_mask: int

    @property
    def is_sufficient(self) -> bool:
        return self.is_quorum and not self.required_mask


def count_votes(
    votes: Mapping[int, Vote], term: int, log: ReplicatedLog, rosters: Rosters
) -> VoteCount:
    """`votes` are those for the head of `log` in `term`."""
    voter_mask, roster = create_mask(votes), rosters.get_roster(term)
    committed_version = log.get_membership_version(log.committed_index)
    # A copy of a kit looks like a first start, so that proves nothing of a long-standing member.
    old_roster = rosters.get_roster(committed_version * TERMS_PER_VERSION)
    old_mask = old_roster.mask if log.committed_index else 0
    untrusted = {
        index: vote.start_version
        for index, vote in votes.items()
        if vote.incarnation and (old_mask >> index & 1 or not vote.is_new)
    }
    trusted_mask = voter_mask & ~create_mask(untrusted)
    intact = [v.start_version for v in votes.values() if v.is_starting and not v.incarnation]
    start_version = max([*untrusted.values(), *intact], default=0)
    waived_mask = create_mask(
        roster.membership.list_waived_workers(committed_version, votes, start_version)
    )
    required_mask = 0
    for member_mask in rosters.list_member_masks(log.get_membership_version(log.head.index), term):
        if _may_contain_quorum(member_mask & ~trusted_mask, member_mask):
            required_mask |= member_mask & ~voter_mask & ~waived_mask
    if not log.head.index and len(roster.members) == 1 and untrusted:
        # It may have lost the amendments that added the others. A waiver delivers those too.
        addressed_mask = create_mask(i for i, member in roster.members.items() if member.address)
        required_mask |= addressed_mask & create_mask(untrusted) & ~waived_mask
    return VoteCount(roster.is_quorum(voter_mask), required_mask, waived_mask)


def is_result_confirmed(finished_mask: int, index: int, member_mask: int) -> bool:
    """Return whether no quorum can have extended the job, if worker `index` has forgotten that."""
    unfinished_mask = member_mask & ~finished_mask
    unknown_mask = (unfinished_mask | 1 << index) & member_mask
    return not (unfinished_mask and _may_contain_quorum(unknown_mask, member_mask))


def _may_contain_quorum(mask: int, member_mask: int) -> bool:
    """The attackers outside `mask` may have joined it."""
    member_count = member_mask.bit_count()
    if attacker_count := count_attackers(member_count):
        return 2 * mask.bit_count() + attacker_count > member_count
    return is_quorum_of(mask, member_mask)
