"""The consensus phase at the end of a job.

Workers keep pulling and mixing, without local steps, until every live worker reports that its pulls
are within the tolerance and further pulls confirm it. Only a majority finishes this way. Any other
worker finishes when it gets a final model, which it adopts unchanged.

Pulls count in sweeps over all neighbors, so that fast local links cannot hide a slow remote one.
A sweep pulls from each neighbor once, so a worker that waits for a remote one does no idle rounds.
After a timeout, the phase stops waiting for up to `tolerated_count` workers, which may be lying.
"""

import math

import numpy as np

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.generations import is_large_part_of_job, is_long_absence
from gradmesh.gossip.heartbeats import Phase, get_warmup_pushes
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.links import LINK_RETRY_TIMEOUTS
from gradmesh.gossip.settlement import find_unsettled_workers

# Neighbors must be this much closer than the tolerance, because distances add up along a path.
_PATH_LENGTH_ALLOWANCE = 20
# Ends the phase if failures have split the pull graph so that the models cannot agree.
_MAX_SWEEP_COUNT = 1000
_REQUIRED_SWEEP_COUNT = 2
# Finished workers stay this long after the last one, so that it learns that they have finished.
_EXIT_DELAY_TICKS = 4
# Workers that may be lying are awaited for this many liveness timeouts.
_GRACE_TIMEOUTS = 3
# After a partition, a worker may pull only from its own side until it retries its failed links.
_RECONNECTION_TIMEOUTS = LINK_RETRY_TIMEOUTS + 1


class Completion:
    """Decides when this worker has the result, and when its process may exit."""

    def __init__(self, context: WorkerContext, now: float) -> None:
        self._context = context
        self._last_needed_at = now
        self._all_finished_at = math.inf
        self._unfinished_since: dict[int, float] = {}
        self._silent_peers: set[int] = set()
        self._absent_workers: set[int] = set()
        self._omitted_workers: set[int] = set()
        # The members whose gradient has never been seen in the tracker sum of this generation.
        self._unmixed_workers: set[int] = set()
        self._generation = 0
        self._ticked_at = math.inf
        self._disconnected_at = -math.inf
        self.restart_sweeps(now)

    def handle_tick(self, absent_workers: set[int], now: float) -> None:
        """Take note of `absent_workers`, and of a pause or a partition of this worker."""
        context = self._context
        was_paused = now - self._ticked_at > context.limits.liveness_seconds
        if was_paused or not context.get_view(now).has_majority:
            self._disconnected_at = now
        self._ticked_at, self._absent_workers = now, absent_workers
        if context.phase > Phase.TRAINING:
            self._omitted_workers |= absent_workers
        else:
            self._update_unmixed_workers()

    def start_averaging(self, now: float) -> None:
        """A worker that is absent or unmixed now has no weight. It is named even if it returns."""
        context, positions = self._context, self._context.heartbeats.rows["position"]
        self._omitted_workers = {
            index
            for index in self._absent_workers
            if is_long_absence(context.settings, context.end_position - int(positions[index]))
        }
        self._update_unmixed_workers()
        self._omitted_workers |= self._unmixed_workers
        self.restart_sweeps(now)

    def restart_sweeps(self, now: float) -> None:
        self._sweep_count = self._close_sweep_count = self._confirming_sweep_count = 0
        self._context.swept_peers.clear()
        self._started_at = self._last_neighbor_at = self._sweep_started_at = now
        self._few_unconverged_since = self._due_since = math.inf
        self._ignored_peers: set[int] = set()

    def run_averaging_round(self, guard: InfluenceGuard, now: float) -> None:
        context = self._context
        models = context.mixer.pulled_models
        weights = context.mixer.compute_weights(guard.limit_pull)
        # A peer whose models are refused must not keep this worker from converging.
        self._ignored_peers -= models.keys()
        self._ignored_peers |= set(filter(guard.pulls.is_ignored, models))
        distances = (
            context.mixer.measure_distance(model.parameters, model.squared_error)
            for peer, model in models.items()
            if peer not in self._ignored_peers
        )
        distance = max(distances, default=0.0)
        context.swept_peers.update(models)
        context.commits.update_model(
            context.mixer.mix_models(weights, context.commits.take_exact_model())
        )
        # A count of -1 excludes the sweep in progress.
        if distance > context.settings.tracking.consensus_tolerance / _PATH_LENGTH_ALLOWANCE:
            self._close_sweep_count = self._confirming_sweep_count = -1
        elif not self._have_others_converged(now):
            self._confirming_sweep_count = -1
        if self._is_sweep_complete(now):
            context.swept_peers.clear()
            self._sweep_started_at = now
            self._sweep_count += context.get_view(now).has_majority
            self._close_sweep_count += 1
            self._confirming_sweep_count += 1
            if guard.is_enabled:
                # One epoch's pulls may never leave a group whose models the other workers refuse.
                context.neighborhood.added_rounds += context.settings.network.neighbor_count

    def has_converged(self, now: float) -> bool:
        return self._close_sweep_count >= _REQUIRED_SWEEP_COUNT or self._cannot_pull(now)

    def is_restart_awaited(self, now: float) -> bool:
        """Return whether a member that is unmixed, or has missed much of the job, may still return.

        A job of a few seconds would otherwise end without its data. Its return extends the job.
        """
        context, table = self._context, self._context.heartbeats
        min_time = now - context.settings.network.start_timeout_seconds
        is_recent = (table.updated_at > min_time) & ~table.is_excluded
        indexes = table.member_indexes[is_recent[table.member_indexes]]
        rows = table.get_rows(indexes)
        # A worker that has lost its disk keeps its round, but not its position.
        positions = np.maximum(rows["position"], rows["round"])
        missed_rounds = context.end_position - positions
        stalled_workers = indexes[missed_rounds > context.limits.stale_rounds].tolist()
        return self._started_at > min_time and (
            is_large_part_of_job(context.settings, int(missed_rounds.max(initial=0)))
            or not self._unmixed_workers.isdisjoint(stalled_workers)
        )

    def is_pull_useful(self, now: float) -> bool:
        """Return whether the next pull brings the end closer, rather than waits for others."""
        if not self._context.get_view(now).has_majority:
            return False
        return not self.has_converged(now) or self._have_others_converged(now)

    def can_finish(self, now: float) -> bool:
        ledger = self._context.state.ledger
        if not self._context.get_view(now).has_majority:
            return False
        reconnection_seconds = _RECONNECTION_TIMEOUTS * self._context.limits.liveness_seconds
        is_reconnecting = now - self._disconnected_at < reconnection_seconds
        if is_reconnecting or ledger.find_incident(ledger.generation.number):
            return False
        is_confirmed = self._confirming_sweep_count >= _REQUIRED_SWEEP_COUNT
        if self._sweep_count >= _MAX_SWEEP_COUNT:
            return True
        is_due = (is_confirmed or self._cannot_pull(now)) and self._have_others_converged(now)
        self._due_since = min(self._due_since, now) if is_due else math.inf
        if self._ignored_peers and not self._is_grace_over(self._due_since, now):
            # The own model may be the false one, so the final model of the others is preferred.
            return False
        return is_due and self._context.verify_live_rows(now)

    def find_missing_workers(self, now: float) -> tuple[int, ...]:
        table = self._context.heartbeats
        unfinished = table.member_indexes[
            table.get_rows(table.member_indexes)["phase"] < Phase.FINISHED
        ]
        live = set(self._context.get_view(now).live_indexes.tolist())
        missing = (set(unfinished.tolist()) - live) | self._omitted_workers
        missing.discard(self._context.index)
        return tuple(i for i in table.member_indexes.tolist() if i in missing)

    def can_exit(self, now: float) -> bool:
        """Return whether no member can still need the result from this finished worker."""
        context, table = self._context, self._context.heartbeats
        is_unfinished = table.rows["phase"] < Phase.FINISHED
        is_unfinished[context.index] = False
        live_indexes = context.get_view(now).live_indexes
        since = [
            self._unfinished_since.setdefault(index, now)
            for index in live_indexes[is_unfinished[live_indexes]].tolist()
        ]
        if len(since) > context.limits.tolerated_count or (
            since and not self._is_grace_over(max(since), now)
        ):
            self._last_needed_at = now
        if is_unfinished[table.member_indexes].any() or find_unsettled_workers(context):
            return now - self._last_needed_at >= context.settings.network.linger_seconds
        if self._all_finished_at == math.inf and not context.verify_live_rows(now):
            return False
        self._all_finished_at = min(self._all_finished_at, now)
        return now - self._all_finished_at >= _EXIT_DELAY_TICKS * context.limits.tick_seconds

    def note_finish(self, now: float) -> None:
        self._last_needed_at, self._all_finished_at = now, math.inf

    def _update_unmixed_workers(self) -> None:
        context, table = self._context, self._context.heartbeats
        generation, start_position = context.state.ledger.accounts.history[-1]
        # After a later reset, the warm-up keeps the model of the previous generation.
        is_trained = start_position + context.limits.stale_rounds < context.end_position
        if generation.number > self._generation and is_trained:
            self._generation = generation.number
            self._unmixed_workers = set(context.membership.members)
        if self._unmixed_workers:
            rows = table.get_rows(table.member_indexes)
            # The last push of the warm-up only waits for the peers.
            is_unmixed = (rows["generation"] < self._generation) | (get_warmup_pushes(rows) > 1)
            self._unmixed_workers.intersection_update(table.member_indexes[is_unmixed].tolist())

    def _cannot_pull(self, now: float) -> bool:
        neighborhood = self._context.neighborhood
        if neighborhood.neighbors:
            self._last_neighbor_at = now
        timeout = 2 * self._context.limits.liveness_seconds
        return not neighborhood.links or now - self._last_neighbor_at > timeout

    def _have_others_converged(self, now: float) -> bool:
        context = self._context
        has_converged = context.heartbeats.rows["phase"] >= Phase.CONVERGED
        has_converged[[context.index, *self._absent_workers]] = True
        unconverged_count = np.count_nonzero(~has_converged[context.get_view(now).live_indexes])
        if unconverged_count > context.limits.tolerated_count:
            return False
        self._few_unconverged_since = min(self._few_unconverged_since, now)
        return unconverged_count == 0 or self._is_grace_over(self._few_unconverged_since, now)

    def _is_sweep_complete(self, now: float) -> bool:
        context = self._context
        missing_peers = set(context.neighborhood.neighbors) - context.swept_peers
        is_tolerated = len(missing_peers | self._silent_peers) <= context.limits.tolerated_count
        if is_tolerated and self._is_grace_over(self._sweep_started_at, now):
            self._silent_peers |= missing_peers
        return missing_peers <= self._silent_peers

    def _is_grace_over(self, since: float, now: float) -> bool:
        return now - since > _GRACE_TIMEOUTS * self._context.limits.liveness_seconds
