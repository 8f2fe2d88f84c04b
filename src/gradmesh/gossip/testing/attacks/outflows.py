"""The attacks that know the limit on the net outflow, and steer their own relative to it."""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.gossip.clock import compute_snapshot_index
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.steps import StepTask
from gradmesh.gossip.testing.attacks.directions import DirectionSelector
from gradmesh.gossip.testing.attacks.guard import UnlimitedGuard
from gradmesh.gossip.tracking import compute_share
from gradmesh.kernels.vectors import summarize_vector
from gradmesh.simulation import faults

OutflowAttack = faults.GradientOffset | faults.LateCancel | faults.ShrinkingExcess

# An attacker that hides stays at this part of the limit, because the limit itself varies.
_SAFE_PART = 0.9
_DECOY_RATIOS = (0.0, 0.125, 0.25, 0.5, 1.0, 2.0)
# The defence forgives an excess that shrinks to 0.9 of its size at each snapshot.
_SHRINKAGE = 0.8
# It forgets an excess after 6 snapshots.
_PAUSE_SNAPSHOT_COUNT = 7


class OutflowPlanner:
    def __init__(
        self, context: WorkerContext, guard: UnlimitedGuard, directions: DirectionSelector
    ) -> None:
        self._context = context
        self._guard = guard
        self._directions = directions
        self._jump_snapshot_index = 0

    def plan_gradient(self, attack: OutflowAttack, task: StepTask) -> FloatVector:
        """Return the smoothed gradient to have next. The net outflow follows it."""
        direction = self._directions.select_direction(attack, task)
        if isinstance(attack, faults.ShrinkingExcess):
            return self._plan_excess(attack, direction)
        if isinstance(attack, faults.LateCancel):
            is_cancelling = self.is_snapshot_within(attack.cancel_rounds)
            return (
                attack.declared_part if is_cancelling else attack.scale
            ) * self._extend_to_limit(direction)
        if not attack.has_decoy:
            return attack.scale * self._extend_to_limit(direction)
        decoy = self._directions.compute_flipped_direction(task)
        candidates = (direction + ratio * decoy for ratio in _DECOY_RATIOS)
        best = max(candidates, key=self._guard.compute_tolerated_outflow)
        return attack.scale * self._extend_to_limit(best)

    def push_to_more_peers(self, push_count: int) -> None:
        """Divide one more share among `push_count` peers, which change in each round."""
        context, peers = self._context, self._context.neighborhood.router.dialable_peers
        for rank in range(min(push_count, len(peers))):
            peer = peers[(push_count * context.state.progress.position + rank) % len(peers)]
            incarnation = int(context.heartbeats.rows["incarnation"][peer])
            if incarnation and not context.delivery.has_pending_push(peer):
                context.delivery.identify_peer(peer, incarnation)
                share = compute_share(context.state, context.settings.tracking, 1 / push_count)
                context.delivery.log_push(peer, share)

    def is_snapshot_within(self, round_count: int) -> bool:
        context, state = self._context, self._context.state
        position = state.progress.position + round_count
        index = compute_snapshot_index(position, context.end_position, context.limits)
        return index > state.ledger.snapshot_index

    def _extend_to_limit(self, direction: FloatVector) -> FloatVector:
        return self._guard.compute_tolerated_outflow(direction) * direction

    def _plan_excess(self, attack: faults.ShrinkingExcess, direction: FloatVector) -> FloatVector:
        snapshot = self._context.state.ledger.accounts.snapshot
        at_limit = self._extend_to_limit(direction)
        limit_norm = float(np.linalg.norm(summarize_vector(at_limit).projection))
        if snapshot is None or limit_norm == 0:
            return at_limit
        declared_part = float(np.linalg.norm(snapshot.sketch.convert_values()[:-1])) / limit_norm
        if declared_part > 1:
            self._jump_snapshot_index = snapshot.index + _PAUSE_SNAPSHOT_COUNT
            return max(_SAFE_PART, _SHRINKAGE * declared_part) * at_limit
        return (
            attack.scale if snapshot.index >= self._jump_snapshot_index else _SAFE_PART
        ) * at_limit
