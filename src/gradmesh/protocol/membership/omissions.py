"""What the signed versions of a term say against its leader, in a defended job.

A group that the leader leaves out is too small to end the term, so the others complain for it.
"""

from gradmesh.protocol.exchange.schedule import RECOVERY_ROUNDS
from gradmesh.protocol.exchange.tally import get_listed_mask
from gradmesh.protocol.exchange.versions import Version

# A worker changes its parent after fewer omissions, so these are the leader's.
_MAX_OWN_OMISSIONS = 12
# Workers that return from a partition have complained too, and need some rounds to be listed.
_MAX_GROUP_OMISSIONS = 6
# A leader may need this many times the length of a term to reach its successor.
_MAX_TERM_LENGTHS = 2


class OmissionCounter:
    """`inherited_mask` has the workers that the previous term's last version listed, if any."""

    def __init__(self, inherited_mask: int, attacker_count: int, reroute_rounds: int) -> None:
        self.inherited_mask = inherited_mask
        self._attacker_count = attacker_count
        self._max_version_count = _MAX_TERM_LENGTHS * (reroute_rounds + RECOVERY_ROUNDS)
        self._version_count = self._own_count = self._group_count = 0

    @property
    def needs_complaint(self) -> bool:
        return (
            self._own_count >= _MAX_OWN_OMISSIONS
            or self._group_count >= _MAX_GROUP_OMISSIONS
            or self._version_count > self._max_version_count
        )

    def count_version(self, version: Version, complaint_mask: int, *, is_omitted: bool) -> None:
        """A complaint shows that its signer is running, and more than f include an honest one."""
        if mask := complaint_mask & (self.inherited_mask or ~0):
            mask &= ~get_listed_mask(version.state.tally)
        self._group_count += mask.bit_count() > self._attacker_count
        self._own_count += is_omitted
        self._version_count += 1
