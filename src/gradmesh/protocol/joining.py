"""When a worker that has just started may begin to train."""

import math

from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.replacements import ReplacementGate
from gradmesh.protocol.rounds import is_model_stale, set_position
from gradmesh.protocol.tags import INCARNATION_NONCE_BITS

_CONFIRMING_PEER_COUNT = 3


class JoinGate:
    """Holds a worker back until it has company and a recent model."""

    def __init__(self, context: WorkerContext, replacements: ReplacementGate, now: float) -> None:
        self._context = context
        self._replacements = replacements
        self._start_deadline = now + context.settings.network.start_timeout_seconds
        self._confirmation_deadline = math.inf

    def is_open(self, now: float) -> bool:
        context = self._context
        view = context.get_view(now)
        live_count = len(view.live_indexes)
        if not (
            view.has_active_worker
            or live_count == len(context.membership.members)
            or (live_count > 1 and now >= self._start_deadline)
        ):
            return False
        if not is_model_stale(context, view):
            return True
        self._confirmation_deadline = min(
            self._confirmation_deadline, now + context.limits.liveness_seconds
        )
        required_count = min(_CONFIRMING_PEER_COUNT, len(set(context.neighborhood.neighbors)))
        if now >= self._confirmation_deadline:
            required_count = 1
        return len(self._replacements.find_confirmed_models(now)) >= max(1, required_count)

    def catch_up(self, now: float) -> None:
        """Move to the cluster clock, and to a round no lower than any published before."""
        context, progress = self._context, self._context.state.progress
        self._confirmation_deadline = math.inf
        view, table = context.get_view(now), context.heartbeats
        lowest_round = table.known_round
        if not progress.has_joined and context.state.incarnation >> INCARNATION_NONCE_BITS > 1:
            # Gossip may have missed the last rounds of the lost incarnation, but its lead was
            # bounded.
            leading_position = int(table.rows["position"][view.live_indexes].max())
            leading_position = context.find_confirmed_value("position", leading_position, now)
            lowest_round = max(lowest_round, leading_position) + context.limits.lead_rounds
        progress.round = min(max(progress.round, lowest_round), context.settings.rounds)
        progress.has_joined = True
        set_position(context, max(progress.position, progress.model_round, view.clock))
