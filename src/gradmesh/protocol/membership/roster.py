"""The members between two amendments: their quorums, and the leader of each of their terms.

A term is `membership version * TERMS_PER_VERSION + count`, so an amendment starts a higher term.
A set of workers is a bit mask of their indexes.
"""

import random
from collections.abc import Iterable

from gradmesh.protocol.membership.members import Membership

TERMS_PER_VERSION = 2**32
_MEMBERS_PER_ATTACKER = 20


def create_mask(indexes: Iterable[int]) -> int:
    mask = 0
    for index in indexes:
        mask |= 1 << index
    return mask


def list_indexes(mask: int) -> list[int]:
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes(-(-mask.bit_length() // 8))


def decode_mask(data: bytes) -> int:
    return int.from_bytes(data)


def format_term(term: int) -> str:
    return "{}.{}".format(*divmod(term, TERMS_PER_VERSION))


def list_term_members(membership: Membership, term: int) -> list[int]:
    """A model of term 0 was imported, after all amendments that its worker had."""
    version = term // TERMS_PER_VERSION if term else membership.version
    return sorted(membership.copy_version(version).members)


def is_quorum_of(mask: int, member_mask: int) -> bool:
    """Any two quorums share more members than there are tolerated attackers."""
    doubled_count, threshold = 2 * (mask & member_mask).bit_count(), _compute_threshold(member_mask)
    lacks_lowest_index = member_mask & -member_mask & ~mask
    is_half = doubled_count == threshold == member_mask.bit_count()
    return doubled_count > threshold or (is_half and not lacks_lowest_index)


def _compute_threshold(member_mask: int) -> int:
    member_count = member_mask.bit_count()
    return member_count + member_count // _MEMBERS_PER_ATTACKER


class Roster:
    """Every worker derives the same roster from the seed and the membership.

    Attributes:
        mask: All members.
        site_orders: The members of each site, in a seeded order.
        cycle_length: A number of consecutive terms in which every candidate leads.
        complaint_count: The complaints that end a term. Unlike a quorum, either half suffices, so
            that the half with the lowest index cannot exclude a larger group that overlaps it.
    """

    def __init__(self, membership: Membership, seed: int) -> None:
        self.membership = membership
        self.members = membership.members
        self.mask = create_mask(self.members)
        self.complaint_count = -(-_compute_threshold(self.mask) // 2)
        # Python keeps the sequence of `random` stable across releases, unlike that of `shuffle`.
        generator = random.Random(seed)
        ranks = {index: generator.random() for index in sorted(self.members)}
        self.site_orders: dict[str, list[int]] = {}
        for index in sorted(ranks, key=ranks.__getitem__):
            self.site_orders.setdefault(self.members[index].site, []).append(index)
        candidates = membership.find_candidates()
        groups = ([i for i in order if i in candidates] for order in self.site_orders.values())
        self._candidate_groups = [group for group in groups if group]
        self.cycle_length = len(self._candidate_groups) * max(map(len, self._candidate_groups))

    def get_leader(self, term: int) -> int:
        """Consecutive leaders are in different sites, so the loss of a site costs one term."""
        rank, group_index = divmod(term, len(self._candidate_groups))
        group = self._candidate_groups[group_index]
        return group[rank % len(group)]

    def is_quorum(self, mask: int) -> bool:
        return is_quorum_of(mask, self.mask)


class Rosters:
    """The roster of each version of a membership."""

    def __init__(self, membership: Membership, seed: int) -> None:
        self.membership = membership
        self._seed = seed
        self._rosters: dict[int, Roster] = {}

    def has_roster(self, term: int) -> bool:
        return term // TERMS_PER_VERSION <= self.membership.version

    def get_roster(self, term: int) -> Roster:
        """Raise ValueError if `term` follows an amendment that this worker does not have."""
        version = term // TERMS_PER_VERSION
        if version not in self._rosters:
            if not self.has_roster(term):
                raise ValueError(f"term {format_term(term)} follows an unknown amendment")
            self._rosters[version] = Roster(self.membership.copy_version(version), self._seed)
        return self._rosters[version]

    def get_leader(self, term: int) -> int:
        return self.get_roster(term).get_leader(term)
