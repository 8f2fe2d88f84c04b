"""The duration of recent rounds, from which the timeouts beyond a link's silence follow."""

from collections import deque

from gradmesh.protocol.wire.settings import NetworkConfig

# With the default terms, one slow leader cannot move the lower quartile of this many rounds.
_SAMPLE_COUNT = 128
_INITIAL_ROUND_SECONDS = 0.02
# A leader is replaced at no loss, but a worker that counts as hung is absent from steps.
_MAX_SLOWDOWN, _MAX_WORKER_SLOWDOWN = 3, 8
# A push and the next entry acknowledge each other, so a link without losses needs no probe.
_RETRY_ROUNDS, _LOSSY_RETRY_ROUNDS = 2, 0.125
_MIN_RETRY_SECONDS = 0.002


class Timeouts:
    """The state of one process.

    Attributes:
        round_seconds: The duration of a typical round.
        inherited_seconds: What a round may take, because those before this term did, or None.
    """

    def __init__(self, network: NetworkConfig) -> None:
        self.network = network
        self._durations: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._backoff_seconds = 0.0
        self._lossy_round_count = 0
        self.round_seconds = _INITIAL_ROUND_SECONDS
        self.inherited_seconds: float | None = None

    @property
    def has_measured_rounds(self) -> bool:
        return bool(self._durations)

    @property
    def leader_seconds(self) -> float:
        """How long a leader may take for an entry once it could have all pushes."""
        if not self._durations:
            return self.network.start_timeout_seconds + _MAX_SLOWDOWN * self._backoff_seconds
        seconds = _MAX_SLOWDOWN * max(self._backoff_seconds, self.round_seconds)
        return self.network.liveness_timeout_seconds + seconds

    @property
    def retry_seconds(self) -> float:
        """How long a packet may be unacknowledged before a probe asks whether it was lost."""
        rounds = _LOSSY_RETRY_ROUNDS if self._lossy_round_count else _RETRY_ROUNDS
        seconds = max(rounds * self.round_seconds, _MIN_RETRY_SECONDS)
        return min(seconds, self.network.link_timeout_seconds / 2)

    def compute_stall_seconds(self, expected_seconds: float | None = 0.0) -> float:
        """Return how long a call may take before it counts as hung. None is an unknown duration."""
        if expected_seconds is None:
            return self.network.work_timeout_seconds + _MAX_SLOWDOWN * self.round_seconds
        seconds = _MAX_WORKER_SLOWDOWN * max(expected_seconds, self.round_seconds)
        return self.network.liveness_timeout_seconds + seconds

    def record_round(self, seconds: float) -> None:
        self._durations.append(seconds)
        self.round_seconds = sorted(self._durations)[len(self._durations) // 4]
        self._backoff_seconds = min(
            self._backoff_seconds, max(seconds, 0.9 * self._backoff_seconds)
        )
        self._lossy_round_count = max(0, self._lossy_round_count - 1)

    def start_term(self) -> None:
        """If rounds have become longer for good, each term tolerates twice as much."""
        if self._durations:
            limit = 2 * max(self.round_seconds, self.inherited_seconds or 0.0)
            self.inherited_seconds = min(self._durations[-1], limit)

    def record_loss(self) -> None:
        self._lossy_round_count = 2 * _SAMPLE_COUNT

    def record_leader_timeout(self, extra_seconds: float) -> None:
        """Rounds may have become longer for good, so the next leader gets about twice the time."""
        self._backoff_seconds = 2 * (self.leader_seconds + extra_seconds) / _MAX_SLOWDOWN
