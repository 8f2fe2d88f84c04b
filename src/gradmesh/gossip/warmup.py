"""Damps the local steps until the tracker sum has the gradient of every worker.

After a reset, a worker's gradient enters the sum only through its own pushes. It is *unmixed* until
it has made the pushes of the warm-up, and its heartbeats show how many remain. Full steps would
move the model away from the data of an unmixed worker. See journal/reset-warmup.md.
"""

import numpy as np

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.generations import compute_long_absence_rounds
from gradmesh.gossip.heartbeats import Phase, get_warmup_pushes

_MEASURABLE_PROGRESS = 0.5
# A running peer limits the own progress to this multiple of its progress.
_PEER_PROGRESS_FACTOR = 2
# The warm-up waits for peers for at most this many times the settling rounds.
_MAX_WAIT_PERIODS = 2


class LedgerWarmup:
    """Counts `Progress.warmup_pushes` down, and scales the steps."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._progress = self._peer_progress = 0.0

    @property
    def is_step_measurable(self) -> bool:
        """Whether the factor scales the steps. At first, the earlier momentum dominates them."""
        return self._progress >= _MEASURABLE_PROGRESS

    def start_round(self, now: float) -> float:
        """Return the factor of the round's `direction_scale`."""
        context, remaining_count = self._context, self._context.state.progress.warmup_pushes
        # Once the sum has a peer's gradient, it keeps it through a stall or a lost disk.
        if remaining_count or self._progress < 1:
            own_progress = max(0.0, 1 - remaining_count / context.warmup_push_count)
            self._peer_progress = self._measure_peer_progress(now)
            self._progress = min(own_progress, _PEER_PROGRESS_FACTOR * self._peer_progress)
        return self._progress**2

    def count_push(self) -> None:
        """The last push waits for the peers, because until then the tracker holds their shares."""
        progress = self._context.state.progress
        if progress.warmup_pushes > (self._peer_progress < 1):
            progress.warmup_pushes -= 1

    def _measure_peer_progress(self, now: float) -> float:
        """Return the progress of the least mixed peer, or 0 while an unmixed peer stalls."""
        context, table, limits = self._context, self._context.heartbeats, self._context.limits
        generation, start_position = context.state.ledger.accounts.history[-1]
        clock, push_count = context.get_view(now).clock, context.warmup_push_count
        # The wait costs training rounds, and an early model has time to recover without it.
        max_wait_rounds = min(start_position, _MAX_WAIT_PERIODS * context.settings.settling_rounds)
        if clock >= start_position + max_wait_rounds:
            return 1.0
        # Only the rows of the clock sample are recent in a large job.
        indexes = table.clock_sample[~table.is_excluded[table.clock_sample]]
        rows = table.get_rows(indexes[indexes != context.index])
        has_joined = rows["phase"] >= Phase.TRAINING
        is_current = has_joined & (rows["generation"] >= generation.number)
        remaining_counts = np.where(is_current, get_warmup_pushes(rows), push_count + 1)
        missed_rounds = clock - np.where(has_joined, rows["position"], start_position)
        progress = np.maximum(0, 1 - (remaining_counts - 1) / push_count)
        progress[missed_rounds > limits.lead_rounds] = 0
        # The job trains on without a worker whose absence is long.
        is_absent = missed_rounds > compute_long_absence_rounds(context.settings)
        progress = np.sort(progress[(remaining_counts > 0) & ~is_absent])
        # Liars alone can cause only a short wait.
        rank = limits.tolerated_count if clock >= start_position + limits.stale_rounds else 0
        return float(progress[rank]) if rank < len(progress) else 1.0
