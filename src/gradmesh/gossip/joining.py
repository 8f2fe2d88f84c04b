"""When a worker that has just started may begin to train.

Any disk may be empty or an old copy, so a worker takes the job's progress from witnesses: peers
that have joined the job and have written a heartbeat since this process started. A peer that has
not joined is no witness, because its disk may be damaged too. journal/damaged-disks.md has the
arguments.
"""

import numpy as np

from gradmesh.gossip.clock import ClusterView
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import Indexes
from gradmesh.gossip.heartbeats import WINDOW_SIZE, Phase
from gradmesh.gossip.replacements import ReplacementGate
from gradmesh.gossip.rounds import is_model_stale, set_position
from gradmesh.gossip.tags import is_first_incarnation

_MAX_JOINING_FRACTION = 0.05


class JoinGate:
    """Holds a worker back until it knows the job's progress and has a recent model."""

    def __init__(self, context: WorkerContext, replacements: ReplacementGate, now: float) -> None:
        self._context = context
        self._replacements = replacements
        self._started_at = self._min_heartbeat_time = self._joined_at = now
        progress = context.state.progress
        if context.state.is_salvaged:
            # The round is from a corrupt log. The margin makes it a bound for the peers' too.
            progress.round = min(
                progress.round + context.limits.lead_rounds, context.settings.published_rounds
            )

    def is_open(self, now: float) -> bool:
        view = self._context.get_view(now)
        if self._has_lost_disk and self._min_heartbeat_time == self._started_at:
            # A relay that has just resumed passes on its queued heartbeats as if they were new.
            self._min_heartbeat_time = now + self._context.limits.tick_seconds
        # The decision must hold for the commit that publishes it, so that commit must be the next.
        if self._context.commits.is_in_flight or not self._knows_progress(view, now):
            return False
        return not is_model_stale(self._context, view) or bool(
            self._replacements.find_confirmed_models(now)
        )

    def catch_up(self, now: float) -> None:
        """Move to the cluster clock, and to a round no lower than any published before."""
        context, progress = self._context, self._context.state.progress
        view = context.get_view(now)
        late_position = context.end_position - context.limits.lead_rounds
        lowest_round = min(self._bound_lost_round(now), context.settings.published_rounds)
        progress.round = max(progress.round, lowest_round)
        is_late = self._find_highest_value("position", now) >= late_position
        is_trained = progress.model_round + context.limits.stale_rounds >= late_position
        if self._has_lost_disk and is_late and is_trained:
            # Steps with an empty ledger bias the model, and too few rounds remain to undo that.
            progress.position = context.end_position
        progress.has_joined, self._joined_at = True, now
        set_position(context, max(progress.position, progress.model_round, view.clock))

    def is_first_round_delayed(self, now: float) -> bool:
        """Return whether the job's first round waits for others, for at most a liveness timeout.

        If heartbeats travel in windows, workers join several ticks apart, and a tenth of them would
        suffice to run the clock. Only the clock sample is recent enough to show who has joined.
        """
        context, table = self._context, self._context.heartbeats
        if len(table.member_indexes) <= WINDOW_SIZE:
            return False
        if now - self._joined_at > context.limits.liveness_seconds or context.get_view(now).clock:
            return False
        is_joining = table.rows["phase"][table.clock_sample] == Phase.JOINING
        return bool(is_joining.mean() > _MAX_JOINING_FRACTION)

    @property
    def _has_lost_disk(self) -> bool:
        state = self._context.state
        is_first_start = is_first_incarnation(state.incarnation) and state.progress.round == 0
        return not (state.progress.has_joined or is_first_start)

    def _knows_progress(self, view: ClusterView, now: float) -> bool:
        """Return whether waiting for further members is useless, or has lasted long enough."""
        context, peers = self._context, self._find_heard_peers(now)
        member_count, waited_seconds = len(context.membership.members), now - self._started_at
        if len(peers) + 1 == member_count:
            return True
        is_overdue = waited_seconds >= context.settings.network.start_timeout_seconds
        # An empty disk in a minority must not start the job again from the initial model.
        if is_overdue and len(peers) and (view.has_majority or context.state.progress.has_joined):
            return True
        if not view.has_active_worker:
            return False
        if self._bound_lost_round(now) >= context.end_position:
            return True
        if self._has_lost_disk:
            return 2 * self._count_witnesses(now) >= member_count and not self._may_have_run_ahead()
        # The witnesses of an empty disk may have started again without a member that was added.
        is_complete = context.state.progress.has_joined or not context.membership.version
        # Nothing contradicts the disk. Within a liveness timeout, every reachable worker is heard.
        return (is_complete and self._has_witness_majority(now)) or (
            view.has_majority and waited_seconds >= context.limits.liveness_seconds
        )

    def _find_heard_peers(self, now: float) -> Indexes:
        context = self._context
        live_indexes = context.get_view(now).live_indexes
        is_heard = context.heartbeats.updated_at[live_indexes] >= self._min_heartbeat_time
        return np.compress(is_heard & (live_indexes != context.index), live_indexes)

    def _count_witnesses(self, now: float) -> int:
        phases = self._context.heartbeats.rows["phase"][self._find_heard_peers(now)]
        return int(np.count_nonzero(phases >= Phase.TRAINING.value))

    def _has_witness_majority(self, now: float) -> bool:
        return 2 * (self._count_witnesses(now) + 1) > len(self._context.membership.members)

    def _may_have_run_ahead(self) -> bool:
        """Return whether an earlier start may have trained on with members that are not heard.

        That excludes the members that had already gone silent when the peers last heard it.
        """
        context, table = self._context, self._context.heartbeats
        is_awaited = (table.updated_at < self._min_heartbeat_time) & ~table.is_excluded
        is_awaited[context.index] = False
        rows = table.get_rows(table.member_indexes[is_awaited[table.member_indexes]])
        was_silent = rows["position"] + context.limits.stale_rounds < table.known_round
        return not np.all(was_silent & (rows["incarnation"] > 0))

    def _find_highest_value(self, column: str, now: float) -> int:
        """Return the highest value in the peers' heartbeats that liars alone cannot have set."""
        context, table = self._context, self._context.heartbeats
        peers = table.member_indexes[table.member_indexes != context.index]
        claim = int(table.rows[column][peers].max(initial=0))
        return context.find_confirmed_value(column, claim, now)

    def _bound_lost_round(self, now: float) -> int:
        """Return the highest round that an earlier start may have published.

        Any disk may be an old copy, and gossip may have missed the last rounds. But no start was
        more than `lead_rounds` ahead of the clock.
        """
        context, has_joined = self._context, self._context.state.progress.has_joined
        if len(context.membership.members) == 1:
            return 0
        lead_rounds = context.limits.lead_rounds
        position = max(self._find_highest_value("position", now), context.state.progress.position)
        if self._has_lost_disk:
            position = max(position, context.heartbeats.known_round)
        # A peer with a corrupt log keeps its round, but not its position. Rounds get no margin,
        # which would accumulate with every restart.
        is_routine_restart = has_joined and self._has_witness_majority(now)
        peer_round = 0 if is_routine_restart else self._find_highest_value("round", now)
        is_first_start = not (has_joined or self._has_lost_disk)
        if is_first_start and max(position, peer_round) <= lead_rounds:
            return 0
        return max(position + lead_rounds, peer_round)
