"""Extra rounds, so that every worker has the settling rounds after a reset or its return.

During its warm-up, only a worker's own pushes count as such rounds. If too few remain, the job is
extended, and the learning rate schedule goes back by as much. Each worker asks for its own rounds,
and adopts the largest extension that it hears of. Unless more workers have stalled than can be
liars, the job ends by `ProtocolSettings.max_end_position`.
Workers that are about to finish may refuse an extension, and then the others withdraw it.
"""

import math

import numpy as np

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.generations import is_long_absence, propose_generations
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.reset_budget import ResetBudget

# An extension that others have not adopted after this many liveness timeouts is withdrawn.
_ADOPTION_TIMEOUTS = 2
# A model that was trained without a shard regains it in up to this many settling periods.
_RETURN_PERIODS = 2
# Stalls that liars alone cannot cause allow this many times the settling rounds from then on.
_GRANTED_PERIODS = 3
# The job ends after this many times the settling rounds, even if workers never stop failing.
_MAX_PERIODS = 16


class JobExtender:
    """Sets `Progress.extension_rounds`."""

    def __init__(self, context: WorkerContext, budget: ResetBudget) -> None:
        self._context = context
        self._budget = budget
        # The rounds that must follow this worker's return, until it has a majority in view.
        self._required_rounds = 0
        # The rounds that the others may have trained without this worker, until it has mixed.
        self._absent_rounds = 0
        self._withheld_since_position: int | None = None
        self._salvaged_round = context.state.progress.round if context.state.is_salvaged else 0
        self._max_end_position = context.settings.max_end_position
        self._stalled_workers: set[int] = set()
        self._waiting_since = math.inf
        self._has_withdrawn = False

    @property
    def is_waiting(self) -> bool:
        """Whether an honest worker is averaging, because it has not adopted this extension.

        This worker must then average too. Otherwise all models would converge to its own.
        """
        return self._waiting_since < math.inf

    def note_missed_rounds(self, old_round: int, new_round: int) -> None:
        """Take note that this worker has replaced a model of `old_round` by one of `new_round`."""
        context, settings = self._context, self._context.settings
        if not is_long_absence(settings, new_round - old_round):
            return
        # The sum keeps the gradient of a mixed worker, and peers wait through a short absence.
        is_unmixed = context.state.progress.warmup_pushes or old_round < context.warmup_push_count
        # The model of a damaged disk is older than the start of the absence.
        last_round = max(old_round, context.heartbeats.known_round, self._salvaged_round)
        absent_rounds = new_round - last_round
        if is_unmixed and is_long_absence(settings, absent_rounds):
            self._absent_rounds += absent_rounds
        self._required_rounds = max(self._required_rounds, self._count_recovery_rounds())

    def extend_if_disturbed(self, now: float) -> None:
        """Leave the settling rounds after a reset that has happened or is due, or a return."""
        context, progress = self._context, self._context.state.progress
        self._update_absent_rounds()
        # A reset after the last round does not affect the model.
        if progress.position < context.end_position:
            self._required_rounds = max(self._required_rounds, self._count_reset_rounds(now))
        if self._required_rounds and context.get_view(now).has_majority:
            self._extend_job(context.get_view(now).clock + self._required_rounds)
            self._required_rounds = 0

    def note_stalled_workers(self, now: float) -> None:
        """Raise the limit of the extension once more workers have stalled than can be liars."""
        context, table = self._context, self._context.heartbeats
        clock, settings = context.get_view(now).clock, context.settings
        if not context.limits.tolerated_count:
            return
        is_stalled = table.rows["position"] < clock - context.limits.stale_rounds
        is_stalled &= table.updated_at > now - settings.network.start_timeout_seconds
        indexes = table.member_indexes[(is_stalled & ~table.is_excluded)[table.member_indexes]]
        if table.verify_rows(indexes, now):
            self._stalled_workers.update(indexes.tolist())
        if len(self._stalled_workers) > context.limits.tolerated_count:
            self._stalled_workers.clear()
            self._raise_limit(clock)

    def withdraw_if_refused(self, now: float) -> None:
        """Update `is_waiting`, and end the training at the clock after a timeout."""
        context, view = self._context, self._context.get_view(now)
        waiting_since, self._waiting_since = min(self._waiting_since, now), math.inf
        if self._has_withdrawn or not context.settings.rounds <= view.clock < context.end_position:
            return
        rows = context.heartbeats.get_rows(view.live_indexes)
        has_refused = (rows["phase"] > Phase.TRAINING) & (rows["position"] < context.end_position)
        if not view.has_majority or np.count_nonzero(has_refused) <= context.limits.tolerated_count:
            return
        is_overdue = now - waiting_since > _ADOPTION_TIMEOUTS * context.limits.liveness_seconds
        if is_overdue and context.verify_live_rows(now):
            context.state.progress.extension_rounds = view.clock - context.settings.rounds
            self._has_withdrawn = True
            context.log_event("extension", "withdrawn, because other workers have not adopted it")
        else:
            self._waiting_since = waiting_since

    def adopt_final_extension(self) -> None:
        """Take the end position of the finished workers, which selects the last audit snapshot."""
        context, rows = self._context, self._context.heartbeats.rows
        positions = np.sort(rows["position"][rows["phase"] == Phase.FINISHED])
        if len(positions):
            # Liars cannot raise the position at this rank.
            rank = max(len(positions) // 2, context.limits.tolerated_count)
            end_position = int(positions[max(0, len(positions) - 1 - rank)])
            end_position = min(end_position, self._final_end_position)
            context.state.progress.extension_rounds = max(0, end_position - context.settings.rounds)

    def receive_extension(self, extension_rounds: int, now: float) -> None:
        """Adopt a peer's extension, as far as a disturbance at this time could justify it."""
        context = self._context
        if extension_rounds <= context.state.progress.extension_rounds:
            return
        view = context.get_view(now)
        if context.state.progress.position < view.clock - context.limits.stale_rounds:
            # This worker has missed the stalls for which the others may have raised the limit.
            self._raise_limit(view.clock)
        phases = context.heartbeats.rows["phase"][view.live_indexes]
        # No worker finishes while more than `tolerated_count` have not converged.
        unconverged_count = np.count_nonzero(phases < Phase.CONVERGED)
        if context.phase <= Phase.TRAINING or unconverged_count > context.limits.tolerated_count:
            max_rounds = _RETURN_PERIODS * context.settings.settling_rounds
            limit = view.clock + context.limits.stale_rounds + max_rounds
            self._extend_job(min(context.settings.rounds + extension_rounds, limit))

    @property
    def _final_end_position(self) -> int:
        settings = self._context.settings
        return settings.rounds + _MAX_PERIODS * settings.settling_rounds

    def _update_absent_rounds(self) -> None:
        """A long wait for the own reset is an absence, because the lost disk may not have mixed."""
        context, progress = self._context, self._context.state.progress
        if not progress.warmup_pushes:
            self._absent_rounds = 0
        if not context.is_awaiting_own_reset:
            self._withheld_since_position = None
        elif self._withheld_since_position is None:
            self._withheld_since_position = progress.position
        else:
            withheld_rounds = progress.position - self._withheld_since_position
            if withheld_rounds > context.limits.stale_rounds:
                self._absent_rounds = max(self._absent_rounds, withheld_rounds)

    def _count_recovery_rounds(self) -> int:
        settling_rounds = self._context.settings.settling_rounds
        return min(settling_rounds + self._absent_rounds, _RETURN_PERIODS * settling_rounds)

    def _count_reset_rounds(self, now: float) -> int:
        """Return the rounds that a due reset, or this worker's warm-up, requires from now on."""
        context = self._context
        if any(self._budget.may_extend_job(g, now) for g in propose_generations(context, {})):
            return self._count_recovery_rounds()
        remaining_count = context.state.progress.warmup_pushes
        if not remaining_count or context.is_awaiting_own_reset:
            return 0
        return self._count_recovery_rounds() - (context.warmup_push_count - remaining_count)

    def _raise_limit(self, clock: int) -> None:
        end_position = clock + _GRANTED_PERIODS * self._context.settings.settling_rounds
        self._max_end_position = max(self._max_end_position, end_position)

    def _extend_job(self, end_position: int) -> None:
        context, progress = self._context, self._context.state.progress
        if context.limits.tolerated_count:
            end_position = min(end_position, self._max_end_position)
        extension_rounds = min(end_position, self._final_end_position) - context.settings.rounds
        finished_count = np.count_nonzero(context.heartbeats.rows["phase"] == Phase.FINISHED)
        is_over = progress.is_finished or finished_count > context.limits.tolerated_count
        if is_over or self._has_withdrawn or extension_rounds <= progress.extension_rounds:
            return
        if not progress.extension_rounds:
            context.log_event(
                "extension", "adding rounds so that the tracker can mix before the end"
            )
        progress.extension_rounds = extension_rounds
