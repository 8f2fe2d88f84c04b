"""Which losses of workers leave a quorum with dial paths to the roots of some term."""

from collections import defaultdict
from collections.abc import Sequence
from fractions import Fraction
from functools import cache
from itertools import accumulate

from gradmesh.protocol import Roster, create_mask


class SiteGraph:
    """A set of workers is a bit mask of their indexes."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._sites = roster.membership.sites
        self._dialable_mask = create_mask(i for i, m in roster.members.items() if m.is_dialable)
        self.candidates = roster.membership.find_candidates()
        orders = roster.site_orders
        self.site_masks = {
            name: create_mask(orders[name]) for name in self._sites if name in orders
        }

    def has_aggregator(self, site: str) -> bool:
        return site in self._sites[site].dials and bool(self.site_masks[site] & self._dialable_mask)

    def can_train_without(self, lost_mask: int) -> bool:
        roster, find_followers = self._roster, cache(self._find_followers)
        for term in range(roster.cycle_length):
            leader = roster.members[roster.get_leader(term)]
            mask = (find_followers(leader.site, lost_mask) | 1 << leader.index) & ~lost_mask
            if roster.is_quorum(mask) and roster.can_sign(term, mask):
                return True
        return False

    def bound_tolerated_absences(self, quorum_size: int) -> int:
        """Return a lower bound. The exact count is that of a minimum hitting set of the terms.

        For each limit, it uses the terms whose leader all can reach through sites that keep a
        dialable worker after that many losses.
        """
        roster, best_count = self._roster, 0
        counts = {m: (m & self._dialable_mask).bit_count() for m in self.site_masks.values()}
        spare_count = len(roster.members) - quorum_size
        for limit in {spare_count, *(min(spare_count, count - 1) for count in counts.values())}:
            weak_mask = sum(mask for mask, count in counts.items() if count <= limit)
            sites = {
                site
                for site, mask in self.site_masks.items()
                if self._find_followers(site, weak_mask & ~mask) == roster.mask
            }
            leaders = enumerate(map(roster.get_leader, range(roster.cycle_length)))
            terms = [term for term, leader in leaders if roster.members[leader].site in sites]
            best_count = max(best_count, min(limit, self._bound_lost_roots(terms)))
        return best_count

    def _bound_lost_roots(self, terms: Sequence[int]) -> int:
        """Losses block all `terms` only if each term loses a weight of 1: its leader, or one more
        co-signer than it can spare.
        """
        roster, weights = self._roster, defaultdict[int, Fraction](Fraction)
        for term in terms:
            cosigners = roster.list_cosigners(term)
            weights[roster.get_leader(term)] += 1
            for index in cosigners:
                weights[index] += Fraction(1, len(cosigners) + 2 - roster.signature_count)
        totals = accumulate(sorted(weights.values(), reverse=True))
        return sum(total < len(terms) for total in totals)

    def _find_followers(self, leader_site: str, lost_mask: int) -> int:
        """Return the workers of the sites whose path to `leader_site` avoids `lost_mask`."""
        targets, unreached, mask = [leader_site], set(self.site_masks), 0
        for target in targets:
            if self.site_masks[target] & self._dialable_mask & ~lost_mask:
                for site in [name for name in unreached if target in self._sites[name].dials]:
                    unreached.remove(site)
                    targets.append(site)
                    mask |= self.site_masks[site]
        return mask
