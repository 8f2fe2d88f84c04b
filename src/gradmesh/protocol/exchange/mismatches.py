"""Ends a job in which no leader gets a version signed, because no two roots compute the same."""

from gradmesh.errors import InputError
from gradmesh.protocol.membership.roster import Roster


class MismatchHistory:
    """The leaders whose successor of one version has differed from this co-signer's."""

    def __init__(self) -> None:
        self._key: tuple[int, int] | None = None
        self._first_term = 0
        self._leaders: set[int] = set()

    def add_mismatch(self, roster: Roster, index: int, term: int, parent_number: int) -> None:
        """Raise InputError once every set of roots has had a term, unless attackers explain it."""
        if (key := (parent_number, roster.membership.version)) != self._key:
            self._key, self._first_term, self._leaders = key, term, set()
        self._leaders.add(roster.get_leader(term))
        if term < self._first_term + roster.cycle_length:
            return
        terms = range(term, term + roster.cycle_length)
        own_leaders = {roster.get_leader(i) for i in terms if index in roster.list_cosigners(i)}
        # In a large job, a worker co-signs for fewer leaders than may be attackers.
        has_honest_majority = len(set(map(roster.get_leader, terms))) > 2 * roster.attacker_count
        if len(self._leaders) > roster.attacker_count or (
            has_honest_majority and own_leaders <= self._leaders
        ):
            raise InputError(
                f"no step after version {parent_number} is signed, and this co-signer's result "
                f"differs from that of leaders {sorted(self._leaders)}; the optimizer and its "
                "hooks must not store a measured time, draw random numbers or differ between "
                "workers. Correct them and restart the workers, or provision a new job with "
                "influence.enabled = false"
            )
