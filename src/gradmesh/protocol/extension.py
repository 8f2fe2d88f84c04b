"""Extra rounds after a late reset, or after the late return of an absent worker.

Both leave the workers' weights unequal until the tracker has mixed again. If fewer than the
settling rounds remain, the job is extended, and the learning rate schedule goes back by as much.
Workers adopt the largest extension that they hear of. It is capped, so liars cannot stop the job.
"""

import numpy as np

from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.generations import is_repeated_cause
from gradmesh.protocol.heartbeats import Phase
from gradmesh.protocol.settings import ProtocolSettings

# The total extension is at most this many times the settling rounds.
_MAX_SETTLING_PERIODS = 2


def compute_settling_rounds(settings: ProtocolSettings) -> int:
    return min(settings.generations.settling_rounds, settings.rounds // 2)


def compute_max_end_position(settings: ProtocolSettings) -> int:
    return settings.rounds + _MAX_SETTLING_PERIODS * compute_settling_rounds(settings)


class JobExtender:
    """Sets `Progress.extension_rounds`."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._generation = context.state.ledger.generation.number
        self._is_disturbed = False

    def note_missed_rounds(self, missed_rounds: int) -> None:
        """Take note that this worker has replaced a model that was `missed_rounds` old."""
        self._is_disturbed |= missed_rounds > self._context.settings.generations.absence_rounds

    def extend_if_disturbed(self, now: float) -> None:
        """Leave the settling rounds after a reset that has happened or is due, or a return."""
        context, ledger = self._context, self._context.state.ledger
        state, generation = context.state, ledger.generation
        is_new, self._generation = generation.number != self._generation, generation.number
        cause = ledger.find_incident(generation.number) or (generation if is_new else None)
        # A reset after the last round does not affect the model, and it is futile to wait for the
        # tracker to mix if one worker keeps causing resets.
        if cause and state.progress.position < context.end_position:
            self._is_disturbed |= not is_repeated_cause(context.settings, state, cause.worker)
        if self._is_disturbed and context.get_view(now).has_majority:
            self._is_disturbed = False
            self._extend_job(self._compute_extension(context.get_view(now).clock))

    def receive_extension(self, extension_rounds: int, now: float) -> None:
        """Adopt a peer's extension, as far as a disturbance at this time could justify it."""
        context = self._context
        if extension_rounds <= context.state.progress.extension_rounds:
            return
        view = context.get_view(now)
        phases = context.heartbeats.rows["phase"][view.live_indexes]
        training_count = np.count_nonzero(phases == Phase.TRAINING)
        if context.phase <= Phase.TRAINING or training_count > context.limits.tolerated_count:
            limit = self._compute_extension(view.clock + context.limits.stale_rounds)
            self._extend_job(min(extension_rounds, limit))

    def _compute_extension(self, disturbed_position: int) -> int:
        settings = self._context.settings
        end_position = disturbed_position + compute_settling_rounds(settings)
        return min(end_position, compute_max_end_position(settings)) - settings.rounds

    def _extend_job(self, extension_rounds: int) -> None:
        context, progress = self._context, self._context.state.progress
        finished_count = np.count_nonzero(context.heartbeats.rows["phase"] == Phase.FINISHED)
        is_over = progress.is_finished or finished_count > context.limits.tolerated_count
        if is_over or extension_rounds <= progress.extension_rounds:
            return
        if not progress.extension_rounds:
            context.log("extension", "adding rounds so that the tracker can mix before the end")
        progress.extension_rounds = extension_rounds
