"""The workers that a parent tells its children to leave out of their sums."""

from collections.abc import Mapping
from typing import NamedTuple

from gradmesh.protocol.membership.roster import create_mask


class Exclusions(NamedTuple):
    """Two sums with the same worker cannot be added, so one of them is computed again.

    Attributes:
        inherited_mask: The workers that this one's own parent has excluded.
        owners: For each worker that was in two pushes, the sender through which it counts.
    """

    inherited_mask: int = 0
    owners: Mapping[int, int] = {}

    def compute_mask(self, child: int) -> int:
        others = (index for index, owner in self.owners.items() if owner != child)
        return self.inherited_mask | create_mask(others)
