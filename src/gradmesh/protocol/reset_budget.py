"""Defers the resets that `tolerated_count` workers could be forcing.

Any worker can claim a cause, be absent or discard its disk, and each has its own back-off. These
resets therefore also share one back-off, and none happens too late for the tracker to mix again.
Meanwhile the worker concerned exchanges no mass, so the sum keeps its last gradient.
"""

import numpy as np

from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.extension import compute_max_end_position, compute_settling_rounds
from gradmesh.protocol.generations import count_recent_resets, is_repeated_cause
from gradmesh.protocol.messages import Generation
from gradmesh.protocol.tags import INCARNATION_NONCE_BITS

# The shared back-off begins after this many recent resets.
_FREE_RESET_COUNT = 2
_MAX_BACKOFF_EXPONENT = 30
_REPEATED_LOSSES = 3
# A throttle and the full quarantine that follows it need one reset each.
_RESETS_PER_EXCLUSION = 2


class ResetBudget:
    """A proposer and its peers apply the same rule, so that a proposer is not left alone."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._generation = 0
        # The incarnation with which each worker was first seen in the generation, or 0.
        self._incarnations = np.zeros(0, np.uint64)
        self._replaced_workers: set[int] = set()

    def is_deferred(self, generation: Generation, now: float, grace_rounds: int = 0) -> bool:
        """`grace_rounds` allows for a proposal that was just in time on a peer's clock."""
        context = self._context
        is_training = context.state.progress.position < context.end_position
        return bool(
            context.limits.tolerated_count
            and is_training
            and not self._is_affordable(generation.worker, grace_rounds)
            and not self._is_urgent(generation, now)
        )

    def suspend_replaced_workers(self, now: float) -> None:
        """Suspend the workers that have just lost a disk, or often do, while a reset would wait.

        A loss in a new generation takes large shares with it, so it must not go unrepaired.
        """
        context, ledger = self._context, self._context.state.ledger
        rows, number = context.heartbeats.rows, ledger.generation.number
        if not context.limits.tolerated_count:
            return
        if number != self._generation or len(rows) != len(self._incarnations):
            self._generation, self._incarnations = number, np.zeros(len(rows), np.uint64)
        is_first = (self._incarnations == 0) & (rows["generation"] == number)
        self._incarnations[is_first] = rows["incarnation"][is_first]
        replaced = np.flatnonzero(
            (self._incarnations > 0) & (self._incarnations < rows["incarnation"])
        )
        if not context.heartbeats.verify_rows(replaced, now):
            return
        self._replaced_workers = set(replaced.tolist()).union(
            incident.worker
            for incident in ledger.accounts.incidents
            if incident.cause == "lost_disk" and incident.generation >= number
            if incident.worker is not None
        )
        repeaters = np.flatnonzero(rows["incarnation"] >> INCARNATION_NONCE_BITS > _REPEATED_LOSSES)
        if not context.heartbeats.verify_rows(repeaters, now):
            return
        deferred = {
            worker
            for worker in self._replaced_workers.union(repeaters.tolist()) - {context.index}
            if self.is_deferred(Generation(number + 1, "lost_disk", worker), now)
        }
        if deferred != context.deferred_workers:
            context.deferred_workers = deferred
            context.update_exclusions()

    def _is_affordable(self, worker: int | None, grace_rounds: int) -> bool:
        context, settings, state = self._context, self._context.settings, self._context.state
        position, settling_rounds = state.progress.position, compute_settling_rounds(settings)
        is_extensible = not is_repeated_cause(settings, state, worker)
        end = compute_max_end_position(settings) if is_extensible else context.end_position
        if position + settling_rounds > end + grace_rounds:
            return False
        exponent = min(
            count_recent_resets(settings, state) - _FREE_RESET_COUNT, _MAX_BACKOFF_EXPONENT
        )
        if exponent <= 0:
            return True
        age_rounds = abs(position - state.ledger.accounts.history[-1][1])
        return age_rounds >= min(
            settings.generations.reset_interval_rounds << exponent, settling_rounds
        )

    def _is_urgent(self, generation: Generation, now: float) -> bool:
        """Return whether this worker has evidence of the cause that liars alone cannot repeat."""
        context, ledger = self._context, self._context.state.ledger
        cause, worker, number = generation.cause, generation.worker, ledger.generation.number
        if cause in ("audit", "excess"):
            return any(
                i.cause == cause and i.generation >= number for i in ledger.accounts.incidents
            )
        if cause in ("quarantine", "removed"):
            is_excluded = (
                worker in context.excluded_workers or worker in context.membership.former_members
            )
            count = sum((g.cause, g.worker) == (cause, worker) for g, _ in ledger.accounts.history)
            return is_excluded and count < _RESETS_PER_EXCLUSION
        table = context.heartbeats
        is_silent = table.updated_at < now - context.limits.liveness_seconds
        silent = np.flatnonzero(is_silent & (table.rows["generation"] >= number)).tolist()
        failed = self._replaced_workers.union(silent) - context.excluded_workers
        return len(failed) > context.limits.tolerated_count
