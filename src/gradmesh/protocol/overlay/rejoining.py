"""How far a connected worker that the steps lack is behind, and when the rounds slow for it."""

import math

from gradmesh.protocol.consensus.certificates import Verifier, get_certified_term
from gradmesh.protocol.consensus.log import ReplicatedLog
from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.overlay.replication import MAX_BATCH_COUNT
from gradmesh.protocol.wire.entries import EntryId, SignedHeader
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import TermCertificate
from gradmesh.protocol.wire.settings import NetworkConfig

# A worker that is as fast as the others has caught up by itself after this many liveness timeouts.
_DELAY_TIMEOUTS = 1.5
# A worker gains on the job if its backlog falls by this much for each new entry.
_MIN_GAIN = 0.25
# Entries arrive in batches, behind which the parent's head is reported late.
_BACKLOG_NOISE_COUNT = 2 * MAX_BATCH_COUNT
# With fewer rounds left, the job might end before the worker has its weight back.
_MIN_REMAINING_ROUNDS = 256


class NewestHeader:
    """The job's newest header, which overtakes the large entries that a subtree still lacks.

    It is certified, so no ancestor can keep a worker from its gradients with a false head.
    """

    def __init__(self, log: ReplicatedLog, verifier: Verifier) -> None:
        self._log = log
        self._verifier = verifier
        self.signed: SignedHeader | None = None

    def receive_header(self, signed: SignedHeader) -> None:
        is_newest = not self.signed or signed.id.is_newer_than(self.signed.id)
        if is_newest and _is_far_ahead(signed.id, self._log.head):
            self._verifier.verify_header(signed)
            self.signed = signed

    def offer_header(self, link: Link) -> None:
        log, signed = self._log, self.signed
        if not (signed and signed.id.is_newer_than(log.public_head)):
            index = log.public_head.index
            signed = log.get_item(index).signed if index > log.base.index else None
        if signed and _is_far_ahead(signed.id, link.head):
            link.offer_message("newest", signed.id, TermCertificate(signed))

    def is_rejoining(self, index: int, applied_index: int, term: int) -> bool:
        """Return whether the step of that entry lacks worker `index`, which has yet to apply it.

        The header counts only in its term, because a failover can replace its entry.
        """
        if not (signed := self.signed) or applied_index >= signed.id.index:
            return False
        round_sum = signed.header.round_sum
        is_absent = not (round_sum and decode_mask(round_sum.contributors) >> index & 1)
        return is_absent and get_certified_term(TermCertificate(signed)) == term


def _is_far_ahead(entry: EntryId, head: EntryId) -> bool:
    """Every worker lacks one entry for a part of each round."""
    return entry.index > head.index + 1 and entry.is_newer_than(head)


class CatchUpMonitor:
    """`job_index` is that of the job's newest entry, as far as this worker knows.

    `is_gaining` tells whether a worker that is far behind will catch up at the job's full pace.
    The first download of a checkpoint counts as a gain. Once the backlog falls too slowly, the job
    waits or slows for the worker, for the rest of the catch-up.
    """

    def __init__(self) -> None:
        self.job_index, self._observed_at = 0, -math.inf
        self.reset_state()

    def observe_parent(self, head_index: int, now: float, timeout_seconds: float) -> None:
        """A new parent's head is outdated until it answers, and a former one may have lied."""
        if head_index >= self.job_index or now >= self._observed_at + timeout_seconds:
            self.job_index, self._observed_at = head_index, now

    def reset_state(self) -> None:
        """Call it while the worker is not behind."""
        self._started_at = self._measured_from = self._max_backlog = math.inf
        self._first_index = self._previous_index = self.job_index
        self._was_fetching = self._has_base = self._is_far = self.has_failed = False
        self.is_gaining = False

    def update_state(
        self,
        own_index: int,
        remaining_rounds: int,
        now: float,
        timeout_seconds: float,
        *,
        is_fetching_base: bool,
        has_entries: bool,
    ) -> None:
        """`own_index` is that of the newest entry that the learner has applied."""
        if is_first := self._started_at == math.inf:
            self._started_at, self._first_index = now, self.job_index
        self._has_base |= self._was_fetching and not is_fetching_base
        # The parent's head waits behind the stripes, so it is outdated until entries arrive.
        awaits_entries = self._has_base and not (is_fetching_base or has_entries)
        if is_first or awaits_entries or (is_fetching_base and not self._has_base):
            self._measured_from = now + timeout_seconds
        backlog, new_count = self.job_index - own_index, self.job_index - self._previous_index
        self._previous_index, self._was_fetching = self.job_index, is_fetching_base
        if now >= self._measured_from:
            self._max_backlog = min(
                self._max_backlog - _MIN_GAIN * new_count, backlog + _BACKLOG_NOISE_COUNT
            )
            self.has_failed |= backlog > self._max_backlog
        else:
            self._is_far |= is_fetching_base or backlog > _BACKLOG_NOISE_COUNT
        has_time = remaining_rounds > max(_MIN_REMAINING_ROUNDS, self.job_index - self._first_index)
        is_long = self._is_far and now >= self._started_at + timeout_seconds
        self.is_gaining = is_long and has_time and not self.has_failed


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

    def update_state(self, now: float, *, is_absent: bool, is_able: bool, is_urgent: bool) -> None:
        """`is_able` is False while the worker knows that no wait would help.

        `is_urgent` skips the first delay, in which a backlog that is known to grow could double.
        """
        network = self.network
        if not is_absent:
            self._starts_at, self._pause_seconds = math.inf, network.start_timeout_seconds
        elif self._starts_at == math.inf:
            timeouts = 0 if is_urgent else _DELAY_TIMEOUTS
            self._starts_at = now + timeouts * network.liveness_timeout_seconds
        elif now >= self._starts_at + network.start_timeout_seconds:
            self._starts_at = now + self._pause_seconds
            self._pause_seconds *= 2
        self.is_active = is_able and now >= self._starts_at
