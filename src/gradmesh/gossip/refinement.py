"""The short rounds that end a job of few, long rounds.

Many local steps reach the optimum of the worker's corrected loss, where its tracker is zero for any
correction. The corrections then change slowly, and the result is close to a mean of local optima.
Refinement rounds have few steps, so the corrections converge. See journal/long-rounds.md.
"""

import math

from gradmesh.gossip.context import WorkerContext
from gradmesh.protocol import ProtocolSettings

_ROUND_COUNT = 120
_MIN_LONG_ROUND_STEPS = 8
# Under the quadratic decay, the last `round_count / sqrt(step_count)` rounds each move the model
# less than one step at the peak rate. With this many of them, the corrections converge.
_MIN_DECAYED_ROUNDS = 40
# This keeps a smoke test short.
_MAX_ROUNDS_PER_LONG_ROUND = 6
# A peer's long round, or a pull, is awaited for this many times the worker's own previous one.
_TIMEOUT_FACTOR = 4


def count_refinement_rounds(round_count: int, step_count: int) -> int:
    """Return the default for a job of `round_count` rounds of `step_count` local steps."""
    is_converging = round_count >= _MIN_DECAYED_ROUNDS * math.sqrt(step_count)
    if is_converging or step_count < _MIN_LONG_ROUND_STEPS:
        return 0
    return min(_ROUND_COUNT, _MAX_ROUNDS_PER_LONG_ROUND * round_count)


def is_refinement_round(settings: ProtocolSettings, round_index: int) -> bool:
    return round_index >= settings.published_rounds


def compute_schedule_round(settings: ProtocolSettings, round_index: int) -> int:
    """A refinement round has the learning rate of a schedule that spans `settings.rounds`."""
    if is_refinement_round(settings, round_index):
        return round_index * settings.published_rounds // settings.rounds
    return round_index


class RefinementGate:
    """Keeps the refinement rounds from passing within one long round or one pull.

    One round overlaps a pull, and the next waits for it. Both waits have a timeout that follows the
    worker's own timing, so a lost message costs a few rounds, and no peer can stop the job.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._mixed_at = self._pull_deadline = self._long_round_deadline = -math.inf
        self._long_round_started_at: float | None = None
        self._has_round_mixed = False

    def note_round_start(self, now: float, *, is_refinement: bool) -> None:
        """Call this before the round mixes the pulled models."""
        self._long_round_started_at = None if is_refinement else now
        self._has_round_mixed = bool(self._context.mixer.pulled_models)
        if self._has_round_mixed:
            max_seconds = self._context.settings.network.start_timeout_seconds
            self._pull_deadline = now + min(_TIMEOUT_FACTOR * (now - self._mixed_at), max_seconds)
            self._mixed_at = now

    def note_round_end(self, now: float) -> None:
        if self._long_round_started_at is not None:
            self._long_round_deadline = now + _TIMEOUT_FACTOR * (now - self._long_round_started_at)

    def is_open(self, now: float) -> bool:
        if now < self._long_round_deadline and self._has_peer_in_long_round(now):
            return False
        return self._has_round_mixed or now >= self._pull_deadline or not self._is_pull_pending()

    def _has_peer_in_long_round(self, now: float) -> bool:
        context = self._context
        positions = context.heartbeats.rows["position"][context.get_view(now).live_indexes]
        return bool(positions.min() < context.end_position - context.settings.refinement_rounds)

    def _is_pull_pending(self) -> bool:
        context, neighborhood = self._context, self._context.neighborhood
        if context.mixer.pulled_models:
            return False
        # The pull is sent when the commit ends.
        return context.commits.is_in_flight or any(
            neighborhood.links[peer].pull_request_id for peer in neighborhood.neighbors
        )
