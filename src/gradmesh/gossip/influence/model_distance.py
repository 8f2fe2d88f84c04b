"""How far this worker's model was from the cluster's at the last snapshot."""

import numpy as np

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import QUANTILE_SAMPLE_SIZE, Indexes

# Terms hold projections in float32, so smaller relative distances are not measurable.
_RELATIVE_RESOLUTION = 1e-6


class MedianDistance:
    """The median distance from the own declared model to those of the live root workers.

    All other workers follow the root workers, so only these count, even if they are a minority.

    Attributes:
        distance: 0 until most of the live root workers have declared a model.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._membership_version = -1
        self._is_root = np.zeros(0, bool)
        # The snapshot index and the number of terms that `distance` is from.
        self._source = (0, 0)
        self.distance = 0.0

    @property
    def is_current(self) -> bool:
        return self._source[0] == self._context.state.ledger.snapshot_index

    def measure_distance(self, now: float) -> bool:
        """Read the terms of this worker's latest snapshot, and return whether any were new."""
        context, table = self._context, self._context.audit_table
        snapshot = context.state.ledger.accounts.snapshot
        if snapshot is None:
            return False
        roots = self._find_live_roots(now)
        reported = roots[table.rows["snapshot_index"][roots] == snapshot.index]
        source = (snapshot.index, len(reported))
        if 2 * len(reported) <= len(roots) or source == self._source:
            return False
        own_model = np.array(snapshot.declaration.model_projection)
        models = np.nan_to_num(table.rows["model_projection"][reported])
        distances = np.sort(np.linalg.norm(models - own_model, axis=1))
        # The liars may be most of a few root workers.
        rank = max(0, min(len(reported) // 2, len(reported) - 1 - context.limits.tolerated_count))
        distance = float(max(distances[rank], _RELATIVE_RESOLUTION * np.linalg.norm(own_model)))
        if distance > self.distance and not table.verify_rows(reported, now, QUANTILE_SAMPLE_SIZE):
            return False
        self._source, self.distance = source, distance
        return True

    def _find_live_roots(self, now: float) -> Indexes:
        """Return all live workers if no root worker is live, because they form a new root."""
        context, membership = self._context, self._context.membership
        if membership.version != self._membership_version:
            self._membership_version = membership.version
            indexes = range(len(context.audit_table.rows))
            self._is_root = np.isin(indexes, list(membership.find_root_workers()))
        live_indexes = context.get_view(now).live_indexes
        roots: Indexes = live_indexes[self._is_root[live_indexes]]
        return roots if len(roots) else live_indexes
