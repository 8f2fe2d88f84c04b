"""The positions of the other workers' models at the last snapshot, relative to the own model."""

import numpy as np

from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.influence.scale import Projection

# Terms hold projections in float32, so smaller relative distances are not measurable.
_RELATIVE_RESOLUTION = 1e-6


class DeclaredModels:
    """The differences between the model projections in the audit terms and the own one.

    Attributes:
        spread: A distance at which an honest worker's model was, in any direction.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._differences = self._root_differences = np.zeros((0, PROJECTION_SIZE))
        # The snapshot that each difference is from, or 0.
        self._snapshot_indexes = np.zeros(0, np.int64)
        self._previous_index = self._latest_index = 1
        self._membership_version = -1
        self._is_root = np.zeros(0, bool)
        self.spread = 0.0

    def read_terms(self, now: float) -> None:
        """Read the latest snapshot's terms. A worker's previous one holds until its new one."""
        context, table = self._context, self._context.audit_table
        snapshot = context.state.ledger.accounts.snapshot
        if snapshot is None:
            return
        self._adopt_membership()
        if snapshot.index != self._latest_index:
            self._previous_index, self._latest_index = self._latest_index, snapshot.index
        is_new = (table.rows["snapshot_index"] == snapshot.index) & (
            self._snapshot_indexes != snapshot.index
        )
        if not is_new.any():
            return
        own_model = np.array(snapshot.declaration.model_projection)
        models = np.nan_to_num(table.rows["model_projection"][is_new])
        self._differences[is_new] = models - own_model
        self._snapshot_indexes[is_new] = snapshot.index
        self._measure_spread(_RELATIVE_RESOLUTION * float(np.linalg.norm(own_model)), now)

    def measure_median_distance(self, direction: Projection) -> float:
        """Return how far the median root worker was along `direction`, or 0 if it was behind.

        `direction` is the projection of a unit vector. The median, unlike a higher quantile, does
        not move when attackers displace the workers that pull from them.
        """
        products = self._root_differences.dot(direction)
        if not len(products):
            return 0.0
        ignored_count = max(self._context.limits.tolerated_count, len(products) // 2)
        rank = max(0, len(products) - 1 - ignored_count)
        products.partition(rank)
        return min(max(float(products[rank]), 0.0), self.spread)

    def _measure_spread(self, min_spread: float, now: float) -> None:
        context, liar_count = self._context, self._context.limits.tolerated_count
        is_known = self._snapshot_indexes >= self._previous_index
        known = np.flatnonzero(is_known & ~context.heartbeats.is_excluded)
        live = context.get_view(now).live_indexes
        # Without a live root worker, the others form a root of their own.
        live_roots = live[self._is_root[live]] if self._is_root[live].any() else live
        roots = live_roots[is_known[live_roots]]
        if len(known) <= 2 * liar_count or 2 * len(roots) <= len(live_roots):
            return
        distances = np.linalg.norm(self._differences, axis=1)
        farthest = known[np.argsort(distances[known])[-1 - liar_count :]]
        if not context.audit_table.verify_rows(farthest, now):
            self._snapshot_indexes[:] = 0
            return
        self._root_differences = self._differences[roots]
        # If few root workers are left, they are the only distant ones, and the others must follow.
        self.spread = float(max(distances[farthest[0]], distances[roots].min(), min_spread))

    def _adopt_membership(self) -> None:
        membership, row_count = self._context.membership, len(self._context.audit_table.rows)
        if membership.version != self._membership_version:
            self._membership_version = membership.version
            self._is_root = np.isin(range(row_count), list(membership.find_root_workers()))
            self._differences = np.zeros((row_count, PROJECTION_SIZE))
            self._snapshot_indexes = np.zeros(row_count, np.int64)
