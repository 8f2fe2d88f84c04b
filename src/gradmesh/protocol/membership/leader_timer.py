"""When a leader that answers its probes has been too slow to keep its term.

The timer runs only while the worker has no gradient to compute, so a long minibatch, a validation
or a pause of the user's loop is not charged to the leader. Nor are transfers and waits for late
workers. An attacker can feign those, so a defended job limits each to an allowance for the term.
In any job, the transfers of one round have a limit, because the leader's own link may be degraded.
"""

import math

from gradmesh.protocol.exchange.versions import Header, Version
from gradmesh.protocol.settings import NetworkConfig
from gradmesh.protocol.status import WaitReason

# The first reference round: a part of the liveness timeout, and one transfer of the model.
_INITIAL_TIMEOUTS, _ASSUMED_BYTES_PER_SECOND = 1 / 12, 2e7
# The limit on a term's delay is a number of liveness timeouts, and a number of reference rounds.
_DEFENDED_TIMEOUTS, _TRUSTED_TIMEOUTS, _DELAY_ROUNDS = 1, 5, 5
# Each late term raises the limit, so that a slow step ends in some term.
_BACKOFF_FACTOR = math.sqrt(2)
_ROUNDS_PER_VERSION = 3
_MAX_REFERENCE_GROWTH = 4
# Each round adds one liveness timeout and this many reference rounds to a term's allowances.
_ALLOWANCE_ROUNDS = 8
# One transfer may take as long as many rounds, so a term starts with the allowances of this many.
_MAX_ADVANCE_ROUNDS = 60
# A round's transfers may take this many liveness timeouts, and this multiple of earlier transfers.
_TRANSFER_TIMEOUTS, _TRANSFER_GROWTH = 18, 4


class LeaderTimer:
    """Without attackers, each version clears the delay. With them, slow rounds add up.

    Attributes:
        reference_seconds: The mean round of the latest term with a version, unless that was much
            longer than the reference before it.
        start_wait_at: When a leader began to wait for members to start, since the latest version.
    """

    def __init__(self, network: NetworkConfig, version: Version, now: float) -> None:
        self._network = network
        mean_seconds = version.header.progress.regular_seconds / max(1, version.header.number)
        seconds = _INITIAL_TIMEOUTS * network.liveness_timeout_seconds
        seconds += version.state.model.nbytes / _ASSUMED_BYTES_PER_SECOND
        self.reference_seconds = max(mean_seconds, seconds)
        self.start_wait_at = math.inf
        self._is_defended = self._is_computing = self._is_waiting = self._is_busy = False
        self._delay_seconds = self._wait_seconds = self._busy_seconds = 0.0
        self._round_busy_seconds = self._earlier_busy_seconds = 0.0
        self._start_wait_end = -math.inf
        self._late_term_count = self._version_count = 0
        self._term_started_at = self._updated_at = now

    @property
    def max_round_seconds(self) -> float:
        """The time that each version pays for, in a defended job."""
        return _ROUNDS_PER_VERSION * self.reference_seconds

    @property
    def has_expired(self) -> bool:
        return self._delay_seconds >= self._max_delay_seconds

    @property
    def is_late(self) -> bool:
        """Other workers' complaints can end a late term just before this timer expires."""
        return 2 * self._delay_seconds >= self._max_delay_seconds

    @property
    def stalled_seconds(self) -> float:
        """The current round's transfers and the term's delay, up to their limits."""
        seconds = min(self._round_busy_seconds, self._max_transfer_seconds)
        return seconds + min(self._delay_seconds, self._max_delay_seconds)

    @property
    def remaining_wait_seconds(self) -> float:
        """How much longer the leader may wait for late workers in this term."""
        return self._allowance_seconds - self._wait_seconds

    def start_term(self, now: float, *, is_defended: bool) -> None:
        self._add_delay(now)
        self._late_term_count += self.is_late
        if self._version_count:
            max_seconds = self.reference_seconds * _MAX_REFERENCE_GROWTH
            mean_seconds = (now - self._term_started_at - self._wait_seconds) / self._version_count
            self.reference_seconds = min(mean_seconds, max_seconds)
        self._is_defended, self._term_started_at = is_defended, now
        self._delay_seconds, self._version_count = 0.0, 0
        self._wait_seconds = self._busy_seconds = 0.0
        # If all links have become slow, the next leader needs more time than this one had.
        self._earlier_busy_seconds = max(self._earlier_busy_seconds, self._round_busy_seconds)
        self._round_busy_seconds = 0.0

    def set_computing(self, is_computing: bool, now: float) -> None:
        self._add_delay(now)
        self._is_computing = is_computing

    def set_delay_causes(self, now: float, *, is_waiting: bool, is_busy: bool) -> None:
        self._add_delay(now)
        self._is_waiting, self._is_busy = is_waiting, is_busy

    def handle_version(self, header: Header, round_seconds: float, now: float) -> None:
        """`header` is of the current term."""
        self._add_delay(now)
        self._version_count, self.start_wait_at = self._version_count + 1, math.inf
        self._earlier_busy_seconds = max(self._earlier_busy_seconds / 2, self._round_busy_seconds)
        self._round_busy_seconds = 0.0
        if self._is_defended:
            self.reference_seconds = max(self.reference_seconds, header.compute_seconds)
            self._delay_seconds -= self.max_round_seconds
        else:
            self.reference_seconds, self._delay_seconds = round_seconds, 0.0
        if self._delay_seconds <= 0:
            self._delay_seconds, self._late_term_count = 0.0, 0

    def poll(self, wait_reason: WaitReason | None, now: float) -> None:
        """A wait for the start is no delay. A defended job believes only a second leader's."""
        self._add_delay(now)
        self._start_wait_end = -math.inf
        if wait_reason == "start":
            self.start_wait_at = min(self.start_wait_at, now)
            if self._late_term_count or not self._is_defended:
                self._start_wait_end = self.start_wait_at + self._network.start_timeout_seconds

    @property
    def _allowance_seconds(self) -> float:
        if not self._is_defended:
            return math.inf
        advance_count = min(self._network.reroute_rounds, _MAX_ADVANCE_ROUNDS)
        seconds = self._network.liveness_timeout_seconds
        seconds += _ALLOWANCE_ROUNDS * self.reference_seconds
        return max(advance_count, self._version_count + 1) * seconds

    @property
    def _max_transfer_seconds(self) -> float:
        seconds = _TRANSFER_TIMEOUTS * self._network.liveness_timeout_seconds
        return seconds + _TRANSFER_GROWTH * max(self.reference_seconds, self._earlier_busy_seconds)

    @property
    def _max_delay_seconds(self) -> float:
        timeout_count = _DEFENDED_TIMEOUTS if self._is_defended else _TRUSTED_TIMEOUTS
        seconds = timeout_count * self._network.liveness_timeout_seconds
        seconds += _DELAY_ROUNDS * self.reference_seconds
        return seconds * _BACKOFF_FACTOR**self._late_term_count

    def _add_delay(self, now: float) -> None:
        seconds, self._updated_at = now - self._updated_at, now
        if self._is_waiting and self.remaining_wait_seconds > 0:
            self._wait_seconds += seconds
        elif self._is_computing or now < self._start_wait_end:
            return
        elif self._is_busy and self._busy_seconds < self._allowance_seconds:
            self._busy_seconds += seconds
            self._round_busy_seconds += seconds
            if self._round_busy_seconds > self._max_transfer_seconds:
                self._delay_seconds += seconds
        else:
            self._delay_seconds += seconds
