"""The rule that limits resets. A proposer and its peers apply it, so that none is left alone.

A reset waits until the generation is `reset_interval_rounds` old. That doubles, up to the settling
rounds, with each recent reset that the same worker caused. A reset is *proven* if liars alone
cannot have arranged its cause. Any other also doubles with everybody's resets, and needs room for
the settling rounds before the end. Without that room, a visible failure is repaired at once.
"""

import numpy as np

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import Indexes
from gradmesh.gossip.messages import Generation
from gradmesh.gossip.tags import INCARNATION_NONCE_BITS

# Honest workers cause up to this many resets. A throttle and a quarantine need one reset each.
_FREE_COUNT = 2
_MAX_BACKOFF_EXPONENT = 30
# Resets older than this many absence periods no longer count.
_MEMORY_PERIODS = 100


class ResetBudget:
    """Defers resets, and sets `WorkerContext.suspended_peers`."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._generation = 0
        # The incarnation with which each worker was first seen in the generation, or 0.
        self._incarnations = np.zeros(0, np.uint64)
        self._replaced_workers: set[int] = set()
        # The workers that had lost too many disks to take part in the start of the generation.
        self._first_suspended: set[int] = set()

    def is_deferred(self, generation: Generation, now: float, grace_rounds: int = 0) -> bool:
        """`grace_rounds` allows for a proposal that was just in time on a peer's clock."""
        context, settings = self._context, self._context.settings
        if context.state.progress.position >= context.end_position:
            return False
        position = max(context.state.progress.position, context.get_view(now).clock)
        is_proven = self._is_proven(generation, now)
        is_extensible = self.may_extend_job(generation, now)
        end = settings.max_end_position if is_extensible else context.end_position
        if position + settings.settling_rounds > end + grace_rounds:
            # A failure in a new generation takes large shares with it, and must not be final.
            if is_extensible and self._has_failed(generation, now):
                return False
            if not is_proven:
                return True
        current, start_position = context.state.ledger.accounts.history[-1]
        repeat_count = self._count_repeats(generation, is_proven=is_proven)
        shared_count = 0 if is_proven else self._count_recent_resets() - _FREE_COUNT
        exponent = min(max(repeat_count, shared_count), _MAX_BACKOFF_EXPONENT)
        interval = settings.generations.reset_interval_rounds
        delay = max(interval, min(interval << exponent, settings.settling_rounds))
        # The position can fall when a partition heals.
        return current.number > 0 and abs(position - start_position) < delay

    def may_extend_job(self, generation: Generation, now: float) -> bool:
        """A liar that keeps causing resets must not get the rounds that a later repair needs."""
        repeat_count = self._count_repeats(generation, is_proven=self._is_proven(generation, now))
        liar_count = self._context.limits.tolerated_count
        if repeat_count <= _FREE_COUNT or not liar_count:
            return True
        damaged_count = int(np.count_nonzero(self._count_lost_disks() > 0))
        return generation.cause == "lost_disk" and damaged_count > liar_count

    def update_suspensions(self, now: float) -> None:
        """Suspend the workers that have just lost a disk, while a reset would wait.

        Nobody exchanges mass with them, so the sum keeps their last gradients and loses no share.
        A worker that often loses its disk is also suspended while a generation's shares are large.
        """
        context = self._context
        if not context.limits.tolerated_count:
            return
        repeaters = self._find_repeaters()
        if not (self._update_replaced(now) and context.heartbeats.verify_rows(repeaters, now)):
            return
        _, start_position = context.state.ledger.accounts.history[-1]
        if context.get_view(now).clock >= start_position + context.limits.stale_rounds:
            repeaters = repeaters[:0]
        # The heartbeats of a worker that fails at once may never show it in the generation.
        self._incarnations[repeaters] = context.heartbeats.rows["incarnation"][repeaters]
        number = context.state.ledger.generation.number + 1
        waiting = [
            worker
            for worker in dict.fromkeys([*sorted(self._replaced_workers), *repeaters.tolist()])
            if worker != context.index
            and self.is_deferred(Generation(number, "lost_disk", worker), now)
        ]
        # Suspending more workers could leave no majority.
        suspended = set(waiting[: context.limits.tolerated_count])
        if suspended != context.suspended_peers:
            context.suspended_peers = suspended
            context.update_exclusions()

    def _is_proven(self, generation: Generation, now: float) -> bool:
        """Return whether this worker has evidence of the cause that liars alone cannot repeat."""
        context, ledger = self._context, self._context.state.ledger
        cause, worker, number = generation.cause, generation.worker, ledger.generation.number
        if not context.limits.tolerated_count:
            return True
        if cause in ("audit", "excess"):
            return any(
                i.cause == cause and i.generation >= number for i in ledger.accounts.incidents
            )
        if cause in ("quarantine", "removed"):
            is_excluded = (
                worker in context.excluded_workers or worker in context.membership.former_members
            )
            count = sum((g.cause, g.worker) == (cause, worker) for g, _ in ledger.accounts.history)
            return is_excluded and count < _FREE_COUNT
        failed = self._replaced_workers | self._find_silent_workers(now)
        return len(failed - context.excluded_workers) > context.limits.tolerated_count

    def _has_failed(self, generation: Generation, now: float) -> bool:
        """Return whether the blamed worker may have failed with the generation's first shares."""
        worker = generation.worker
        if generation.cause != "lost_disk":
            return generation.cause == "absent" and worker in self._find_silent_workers(now)
        # The heartbeats of a worker that failed at once may never show it in the generation.
        occasional = np.flatnonzero(np.isin(self._count_lost_disks(), range(1, _FREE_COUNT + 1)))
        return worker in self._replaced_workers.union(occasional.tolist()) - self._first_suspended

    def _count_repeats(self, generation: Generation, *, is_proven: bool) -> int:
        """Count the recent resets of the blamed worker, and without proof those of the proposer."""
        worker, proposer = generation.worker, None if is_proven else generation.proposer
        count = sum(
            (worker is not None and earlier.worker == worker)
            or (proposer is not None and earlier.proposer == proposer)
            for earlier, start in self._context.state.ledger.accounts.history[1:]
            if start > self._memory_horizon and earlier.number < generation.number
        )
        if worker != self._context.index or generation.cause != "lost_disk":
            return count
        # This worker's history was on its lost disk, but its incarnation counts the losses.
        return max(count, int(self._count_lost_disks()[worker]))

    def _count_recent_resets(self) -> int:
        """Count by generation number, which includes the resets that this worker missed."""
        history = self._context.state.ledger.accounts.history
        forgotten = (g.number for g, start in history if start <= self._memory_horizon)
        return history[-1][0].number - max(forgotten, default=0)

    @property
    def _memory_horizon(self) -> int:
        memory_rounds = _MEMORY_PERIODS * self._context.settings.generations.absence_rounds
        return self._context.state.progress.position - memory_rounds

    def _count_lost_disks(self) -> Indexes:
        incarnations = self._context.heartbeats.rows["incarnation"]
        counts: Indexes = (incarnations >> INCARNATION_NONCE_BITS).astype(np.intp)
        return counts - 1

    def _find_repeaters(self) -> Indexes:
        return np.flatnonzero(self._count_lost_disks() > _FREE_COUNT)

    def _find_silent_workers(self, now: float) -> set[int]:
        context, table = self._context, self._context.heartbeats
        is_silent = table.updated_at < now - context.limits.liveness_seconds
        is_silent &= table.rows["generation"] >= context.state.ledger.generation.number
        return set(np.flatnonzero(is_silent).tolist())

    def _update_replaced(self, now: float) -> bool:
        """Find the workers that lost a disk in this generation. Return False if a row is forged."""
        table, ledger = self._context.heartbeats, self._context.state.ledger
        rows, number = table.rows, ledger.generation.number
        if number != self._generation or len(rows) != len(self._incarnations):
            self._generation, self._incarnations = number, np.zeros(len(rows), np.uint64)
            self._replaced_workers = set()
            self._first_suspended = set(self._find_repeaters().tolist())
        is_first = (self._incarnations == 0) & (rows["generation"] == number)
        self._incarnations[is_first] = rows["incarnation"][is_first]
        replaced = np.flatnonzero(
            (self._incarnations > 0) & (self._incarnations < rows["incarnation"])
        )
        if not table.verify_rows(replaced, now):
            return False
        self._replaced_workers = set(replaced.tolist()).union(
            incident.worker
            for incident in ledger.accounts.incidents
            if incident.cause == "lost_disk" and incident.generation >= number
            if incident.worker is not None
        )
        return True
