"""When a connected worker that the steps lack asks the leader to slow the rounds for it."""

import math

from gradmesh.protocol.wire.settings import NetworkConfig

# A worker that is as fast as the others has caught up by itself after this many liveness timeouts.
_DELAY_TIMEOUTS = 1.5


class RejoinRequest:
    """A worker that is slower than short rounds would otherwise fall ever further behind.

    Each request lasts a start timeout at most. The pause after one that failed doubles, so a
    worker that cannot keep up at any pace costs a job only a few of them.
    """

    def __init__(self, network: NetworkConfig) -> None:
        self.network = network
        self._starts_at = math.inf
        self._pause_seconds = network.start_timeout_seconds
        self.is_active = False

    def update_state(self, now: float, *, is_absent: bool, is_able: bool) -> None:
        """`is_able` is False while the worker knows that no wait would help."""
        network = self.network
        if not is_absent:
            self._starts_at, self._pause_seconds = math.inf, network.start_timeout_seconds
        elif self._starts_at == math.inf:
            self._starts_at = now + _DELAY_TIMEOUTS * network.liveness_timeout_seconds
        elif now >= self._starts_at + network.start_timeout_seconds:
            self._starts_at = now + self._pause_seconds
            self._pause_seconds *= 2
        self.is_active = is_able and now >= self._starts_at
