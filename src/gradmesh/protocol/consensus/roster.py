"""The members between two amendments: their quorums, and the roots of each of their terms."""

import random
from functools import cache, partial
from itertools import islice

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION
from gradmesh.protocol.wire.masks import create_mask

MEMBERS_PER_ATTACKER = 20
# A term has 3k + 1 roots, of which 2k + 1 sign a version. k is f, up to this.
_MAX_SPARE_ROOTS = 2
# With fewer candidates, each takes turns with several sets of co-signers. More sets survive more
# absent workers, and give attackers more chances to hold one. journal/co-signing.md
_MIN_ROOT_SET_COUNT = 16
_MAX_SKIPPED_TERMS = 2


def format_term(term: int) -> str:
    return "{}.{}".format(*divmod(term, TERMS_PER_VERSION))


def is_quorum_of(mask: int, member_mask: int) -> bool:
    """Any two quorums share more members than there are tolerated attackers."""
    doubled_count, threshold = 2 * (mask & member_mask).bit_count(), _compute_threshold(member_mask)
    lacks_lowest_index = member_mask & -member_mask & ~mask
    is_half = doubled_count == threshold == member_mask.bit_count()
    return doubled_count > threshold or (is_half and not lacks_lowest_index)


def count_attackers(member_count: int) -> int:
    """Return the number `f` of attackers that a job tolerates."""
    return member_count // MEMBERS_PER_ATTACKER


def _compute_threshold(member_mask: int) -> int:
    member_count = member_mask.bit_count()
    return member_count + count_attackers(member_count)


class Roster:
    """Every worker derives the same roster from the seed and the membership.

    Attributes:
        mask: All members.
        site_orders: The members of each site, in a seeded order.
        attacker_count: The number `f` of tolerated attackers.
        signature_count: The roots that must sign a version, including the leader.
        can_fork: Whether the roots that two such sets share can all be attackers, who could then
            certify two entries with one index.
        cycle_length: A number of consecutive terms that contains every set of roots.
        view_change_count: The requests that end a term. Unlike a quorum, either half suffices, so
            that the half with the lowest index cannot exclude a larger group that overlaps it.
    """

    def __init__(self, membership: Membership, seed: int, *, is_defended: bool = True) -> None:
        self.membership = membership
        self.members = membership.members
        self.mask = create_mask(self.members)
        self.view_change_count = -(-_compute_threshold(self.mask) // 2)
        # Python keeps the sequence of `random` stable across releases, unlike that of `shuffle`.
        generator = random.Random(seed)
        ranks = {index: generator.random() for index in sorted(self.members)}
        self.site_orders: dict[str, list[int]] = {}
        for index in sorted(ranks, key=ranks.__getitem__):
            self.site_orders.setdefault(self.members[index].site, []).append(index)
        candidates = membership.find_candidates()
        groups = ([i for i in order if i in candidates] for order in self.site_orders.values())
        self._candidate_groups = [group for group in groups if group]
        self.attacker_count = count_attackers(len(self.members))
        self.is_defended = is_defended and self.attacker_count > 0
        self._spare_count = min(self.attacker_count, _MAX_SPARE_ROOTS) if is_defended else 0
        self._set_count = -(-_MIN_ROOT_SET_COUNT // len(candidates)) if self._spare_count else 1
        turn_length = len(self._candidate_groups) * max(map(len, self._candidate_groups))
        self.cycle_length = turn_length * self._set_count
        self._dialer_orders: dict[str, list[int]] = {}
        self.signature_count = self._count_signatures() if self._spare_count else 1
        self._spare_count *= self.signature_count > 1
        shared_count = 2 * self.signature_count - (3 * self._spare_count + 1)
        self.can_fork = self.signature_count > 1 and shared_count <= self.attacker_count

    def get_leader(self, term: int) -> int:
        """Consecutive leaders are in different sites, so the loss of a site costs one term."""
        rank, group_index = divmod(term, len(self._candidate_groups))
        group = self._candidate_groups[group_index]
        return group[rank % len(group)]

    def list_cosigners(self, term: int) -> list[int]:
        """Return the other roots: a slice of the workers whose sites may dial the leader's.

        They need not be candidates, so attackers gain nothing from being the dialable workers.
        """
        leader, root_count = self.get_leader(term), 3 * self._spare_count + 1
        rank, group_index = divmod(term, len(self._candidate_groups))
        order = self._order_dialers(self.members[leader].site)
        own_slice = (order.index(leader) if leader in order else leader) // root_count
        turn = rank // len(self._candidate_groups[group_index]) % self._set_count
        # The second part shifts the slices when they have wrapped around.
        start = sum(divmod((own_slice + turn) * root_count, max(1, len(order))))
        roots = (order[start:] + order[:start])[:root_count]
        return [index for index in roots if index != leader][: root_count - 1]

    def can_sign(self, term: int, mask: int) -> bool:
        """Return whether the workers in `mask` include enough roots of `term` for a version."""
        if not mask >> self.get_leader(term) & 1:
            return False
        return self.signature_count == 1 or self._count_roots(term, mask) >= self.signature_count

    def list_successor_terms(self, term: int, inherited_mask: int) -> range:
        """Return the terms to which `term` may hand over. A free choice would favor colluders.

        Args:
            inherited_mask: The workers that the previous term listed. Its own leader could omit
                the candidates that it wants to skip.
        """
        terms = range(term + 1, term + 1 + self.cycle_length)
        available = (
            other
            for other in (terms if self.is_defended else ())
            if self.can_sign(other, inherited_mask or self.mask)
        )
        return range(term + 1, 1 + next(islice(available, _MAX_SKIPPED_TERMS, None), terms[-1]))

    def is_quorum(self, mask: int) -> bool:
        return is_quorum_of(mask, self.mask)

    def _count_roots(self, term: int, mask: int) -> int:
        return 1 + sum(mask >> index & 1 for index in self.list_cosigners(term))

    def _order_dialers(self, target: str) -> list[int]:
        """Every slice of the order has each site in proportion to its size."""
        if target not in self._dialer_orders:
            fractions = {
                index: (rank + 0.5) / len(order)
                for site, order in self.site_orders.items()
                if target in self.membership.sites[site].dials
                for rank, index in enumerate(order)
            }
            self._dialer_orders[target] = sorted(fractions, key=fractions.__getitem__)
        return self._dialer_orders[target]

    def _count_signatures(self) -> int:
        """Require no more than remain after the loss of a worker, or of a site that can be spared.

        A site can be spared if a quorum of the others still reaches one of the candidates.
        """
        first_terms = range(len(self._candidate_groups))
        cosigner_count = min(len(self.list_cosigners(term)) for term in first_terms)
        count = min(2 * self._spare_count + 1, max(1, cosigner_count))
        for site, order in self.site_orders.items():
            mask, best_count = self.mask & ~create_mask(order), 0
            followers = self.membership.find_followers(without_site=site)
            sites = {name for name in followers if self.is_quorum(create_mask(followers[name]))}
            for term in range(self.cycle_length):
                if best_count < count and self.members[self.get_leader(term)].site in sites:
                    best_count = max(best_count, self._count_roots(term, mask))
            count = min(count, best_count or count)
        return count


class Rosters:
    """The roster of each version of a membership."""

    def __init__(self, membership: Membership, seed: int, *, is_defended: bool = True) -> None:
        self.membership = membership
        self._create_roster = partial(Roster, seed=seed, is_defended=is_defended)
        self._rosters: dict[int, Roster] = {}
        self._get_mask = cache(
            lambda version: create_mask(membership.copy_version(version).members)
        )

    def has_roster(self, term: int) -> bool:
        return term // TERMS_PER_VERSION <= self.membership.version

    def get_roster(self, term: int) -> Roster:
        """Raise ValueError if `term` follows an amendment that this worker does not have."""
        version = term // TERMS_PER_VERSION
        if version not in self._rosters:
            if not self.has_roster(term):
                raise ValueError(f"term {format_term(term)} follows an unknown amendment")
            self._rosters[version] = self._create_roster(self.membership.copy_version(version))
        return self._rosters[version]

    def get_leader(self, term: int) -> int:
        return self.get_roster(term).get_leader(term)

    def list_member_masks(self, first_version: int, term: int) -> list[int]:
        """Return the members of each membership from `first_version` to that of `term`."""
        version = term // TERMS_PER_VERSION
        return list(map(self._get_mask, range(min(first_version, version), version + 1)))
