"""When a worker that has just started may begin to train."""

from gradmesh.protocol.clock import ClusterView
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.replacements import ReplacementGate
from gradmesh.protocol.rounds import is_model_stale, set_position
from gradmesh.protocol.tags import INCARNATION_NONCE_BITS


class JoinGate:
    """Holds a worker back until it has company and a recent model."""

    def __init__(self, context: WorkerContext, replacements: ReplacementGate, now: float) -> None:
        self._context = context
        self._replacements = replacements
        self._start_deadline = now + context.settings.network.start_timeout_seconds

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
        if not self._can_bound_lost_round(view, now):
            return False
        return not is_model_stale(context, view) or bool(
            self._replacements.find_confirmed_models(now)
        )

    def catch_up(self, now: float) -> None:
        """Move to the cluster clock, and to a round no lower than any published before."""
        context, progress = self._context, self._context.state.progress
        view = context.get_view(now)
        lowest_round = self._bound_lost_round(now)
        progress.round = min(max(progress.round, lowest_round), context.settings.rounds)
        if self._has_lost_disk and lowest_round >= context.end_position:
            # Steps with an empty ledger bias the model, and too few rounds remain to undo that.
            progress.position = context.end_position
        progress.has_joined = True
        set_position(context, max(progress.position, progress.model_round, view.clock))

    @property
    def _has_lost_disk(self) -> bool:
        state = self._context.state
        return not state.progress.has_joined and state.incarnation >> INCARNATION_NONCE_BITS > 1

    def _can_bound_lost_round(self, view: ClusterView, now: float) -> bool:
        """Return whether to trust that a live peer has kept up with the earlier starts.

        Among half of the members, one was at the clock. A disk that may be intact delays a start
        only in a minority, whose rounds do not count, and only until the start timeout.
        """
        context, is_overdue = self._context, now >= self._start_deadline
        if 2 * (len(view.live_indexes) - 1) >= len(context.membership.members):
            return True
        if self._has_lost_disk:
            is_trusted = view.has_majority and is_overdue
        else:
            is_trusted = view.has_majority or is_overdue or not context.state.progress.has_joined
        return is_trusted or self._bound_lost_round(now) >= context.end_position

    def _bound_lost_round(self, now: float) -> int:
        """Return the highest round that an earlier start may have published.

        Any disk may be an old copy, and gossip may have missed the last rounds. But no start was
        more than `lead_rounds` ahead of the clock.
        """
        context, table = self._context, self._context.heartbeats
        peers = table.member_indexes[table.member_indexes != context.index]
        if not len(peers):
            return 0
        leading_position = int(table.rows["position"][peers].max())
        leading_position = context.find_confirmed_value("position", leading_position, now)
        lead_rounds = context.limits.lead_rounds
        if self._has_lost_disk:
            return max(table.known_round, leading_position) + lead_rounds
        is_job_starting = not context.state.progress.has_joined and leading_position <= lead_rounds
        return 0 if is_job_starting else leading_position + lead_rounds
