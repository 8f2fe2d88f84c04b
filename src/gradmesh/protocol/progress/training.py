"""Shares the learner between the replica and the contributor, and notices when it lags."""

from collections import deque

from gradmesh.protocol.overlay.links import Link
from gradmesh.protocol.overlay.replication import MAX_BATCH_COUNT
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.replica import MAX_REPLAYED_COUNT, Replica
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.contributor import Contributor, Pace
from gradmesh.protocol.reduce.deadlines import compute_max_round_seconds
from gradmesh.protocol.wire.actions import ActionSink
from gradmesh.protocol.wire.entries import EntryId


class _TransferTimer:
    """Measures the transfers in one direction, at the resolution of a tick."""

    def __init__(self) -> None:
        self._ended_at = 0.0
        self._durations = deque([0.0], maxlen=2)

    @property
    def seconds(self) -> float:
        """The duration of the transfer in progress, or of the previous one if that was longer."""
        return max(self._durations)

    def record_tick(self, ended_at: float, pending_seconds: float) -> None:
        """`ended_at` is the end of the latest complete transfer."""
        if ended_at > self._ended_at:
            self._ended_at = ended_at
            self._durations.append(0.0)
        self._durations[-1] += pending_seconds


class Training:
    """The replica has precedence, so a gradient is always computed at the head of the log.

    Attributes:
        is_stalled: Whether a call of the learner or a commit takes far longer than usual.
        is_lagging: Whether the other workers should not wait for this one.
    """

    def __init__(
        self,
        job_log: JobLog,
        replica: Replica,
        contributor: Contributor,
        timeouts: Timeouts,
        emit: ActionSink,
    ) -> None:
        self._job_log = job_log
        self._replica = replica
        self._contributor = contributor
        self._timeouts = timeouts
        self._emit = emit
        self._validity_key: tuple[int, bool] | None = None
        self._compute_seconds = self._typical_delay_seconds = self._head_at = 0.0
        self._head: EntryId | None = None
        self._uploads, self._downloads = _TransferTimer(), _TransferTimer()
        self._has_joined = self._has_slow_steps = self.is_stalled = self.is_lagging = False

    @property
    def is_idle(self) -> bool:
        """Whether the learner has the state at the head, and no call in progress."""
        return self._replica.is_current and not self._contributor.is_computing

    def can_answer_within(self, seconds: float) -> bool:
        is_able = not (self.is_stalled or self._has_slow_steps)
        return is_able and (self._contributor.expected_seconds or 0.0) < seconds

    def will_save_checkpoint(self, entry: EntryId) -> bool:
        return not self.is_stalled and self._replica.will_save_checkpoint(entry)

    def time_transfers(self, parent: Link, tick_seconds: float) -> None:
        """Call it once in each tick."""
        is_uploading = parent.count_pending_messages("push") > 0
        self._uploads.record_tick(parent.vector_delivered_at, is_uploading * tick_seconds)
        # A worker that catches up receives several entries in one transfer.
        entry_count = min(parent.head.index - self._job_log.log.head.index, MAX_BATCH_COUNT)
        seconds_per_entry = tick_seconds / entry_count if entry_count > 0 else 0.0
        self._downloads.record_tick(self._head_at, seconds_per_entry)

    def poll(
        self,
        context: RoundContext,
        router: Router,
        now: float,
        *,
        is_fetching_base: bool,
        is_catching_up: bool,
        is_rejoining: bool,
    ) -> None:
        replica, contributor, job_log = self._replica, self._contributor, self._job_log
        if self._head != context.head:
            self._head, self._head_at = context.head, now
        if self._validity_key != (key := (job_log.loss_count, context.roster.is_defended)):
            self._validity_key = key
            contributor.discard_contributions()
        if not contributor.is_computing:
            replica.poll(now)
        # A training loop takes the model of its first task for the job's current one.
        link = router.parent
        self._has_joined |= router.is_leading or bool(
            link and link.state.path is not None and not link.head.is_newer_than(job_log.log.head)
        )
        # A gradient of an outdated model would only delay the next entries.
        if self._has_joined and self.is_idle and not is_rejoining:
            self._start_gradient(context, now)
        stall_seconds = self._timeouts.compute_stall_seconds
        gradient_seconds = stall_seconds(contributor.expected_seconds)
        if not contributor.has_usual_duration:
            gradient_seconds = min(gradient_seconds, stall_seconds(None))
        self.is_lagging = self.is_stalled = now >= min(
            min(replica.started_at, job_log.committer.started_at) + stall_seconds(),
            contributor.started_at + gradient_seconds,
        )
        if link:
            transfer_seconds = max(self._uploads.seconds, self._downloads.seconds)
            self.is_lagging |= transfer_seconds > stall_seconds(None)
        if context.roster.attacker_count:
            backlog = context.head.index - replica.index
            self.is_lagging |= is_fetching_base or is_rejoining or backlog > MAX_REPLAYED_COUNT
            self._has_slow_steps = self._falls_behind_at_any_pace(context)
            self.is_lagging |= self._has_slow_steps and backlog > context.settings.max_total_age
        else:
            self.is_lagging |= is_catching_up

    def _falls_behind_at_any_pace(self, context: RoundContext) -> bool:
        """Return whether a step takes longer than a round may wait, so that no wait would help."""
        max_seconds = compute_max_round_seconds(context, self._timeouts.round_seconds)
        is_slow = min(self._replica.call_durations) > max_seconds
        return is_slow and self._timeouts.has_measured_rounds

    def _start_gradient(self, context: RoundContext, now: float) -> None:
        if (header := self._job_log.state.header) and header.round_sum:
            self._compute_seconds = header.round_sum.compute_seconds
            self._typical_delay_seconds = header.round_sum.delay_seconds
        pace = Pace(
            self._compute_seconds,
            self._timeouts.round_seconds,
            self._typical_delay_seconds,
            now - self._head_at,
        )
        contributor = self._contributor
        if action := contributor.start_gradient(context, pace, now) or contributor.start_lookahead(
            pace
        ):
            self._emit(action)
