"""Shares the learner between the replica and the contributor, and notices when it lags."""

from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.replica import MAX_REPLAYED_COUNT, Replica
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.contributor import Contributor, Pace
from gradmesh.protocol.wire.actions import ActionSink
from gradmesh.protocol.wire.entries import EntryId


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
        self._has_joined = self.is_stalled = self.is_lagging = False

    @property
    def is_idle(self) -> bool:
        """Whether the learner has the state at the head, and no call in progress."""
        return self._replica.is_current and not self._contributor.is_computing

    def can_answer_within(self, seconds: float) -> bool:
        return not self.is_stalled and (self._contributor.expected_seconds or 0.0) < seconds

    def will_save_checkpoint(self, entry: EntryId) -> bool:
        return not self.is_stalled and self._replica.will_save_checkpoint(entry)

    def poll(
        self, context: RoundContext, router: Router, now: float, *, is_fetching_base: bool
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
        if self._has_joined and self.is_idle:
            self._start_gradient(context, now)
        stall_seconds = self._timeouts.compute_stall_seconds
        self.is_lagging = self.is_stalled = now >= min(
            min(replica.started_at, job_log.committer.started_at) + stall_seconds(),
            contributor.started_at + stall_seconds(contributor.expected_seconds),
        )
        if context.roster.attacker_count:
            backlog = context.head.index - (replica.entry.index if replica.entry else 0)
            self.is_lagging |= is_fetching_base or backlog > MAX_REPLAYED_COUNT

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
        if (
            action := contributor.start_gradient(context, pace, now)
            or contributor.start_lookahead()
        ):
            self._emit(action)
