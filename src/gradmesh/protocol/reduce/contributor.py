"""The role of every worker: it computes gradients at the model that the log produces.

Its cursor is the one in the plan. So rows whose total no entry has are read again, and no restart
or failover skips rows or counts them twice.

With overlap, it pushes a total of the previous model, and computes the next one meanwhile.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable, Hashable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.gradients import compute_contribution
from gradmesh.protocol.reduce.validity import is_usable_total
from gradmesh.protocol.wire.actions import Compute
from gradmesh.protocol.wire.learning import GradientTask, Learner, Lookahead, ReferenceModel
from gradmesh.protocol.wire.pushes import Contribution, Total
from gradmesh.protocol.wire.settings import ProtocolSettings

# A worker may compute for this much of a typical round longer than most workers do.
_SLACK_ROUNDS = 0.1
_DURATION_SAMPLE_COUNT = 3
# A shorter gradient would be cut by the pauses of a healthy process, and save no time.
_MIN_TIME_LIMIT_SECONDS = 0.1


class Pace(NamedTuple):
    """The time in which most workers compute a gradient, and that of a typical round.

    Attributes:
        typical_delay_seconds: The time after an entry within which most workers start a gradient.
        delay_seconds: This worker's time since its latest entry.
    """

    compute_seconds: float
    round_seconds: float
    typical_delay_seconds: float = 0.0
    delay_seconds: float = 0.0


class Contributor:
    """A slow worker uses fewer minibatches. If one is too slow, it repeats its latest total.

    Attributes:
        started_at: The start of the gradient in progress, or infinity.
        expected_seconds: Its expected duration, or None if that is unknown.
    """

    def __init__(
        self,
        settings: ProtocolSettings,
        index: int,
        learner: Learner,
        find_reference: Callable[[int], ReferenceModel | None],
    ) -> None:
        self._settings = settings
        self._index = index
        self._learner = learner
        self._find_reference = find_reference
        self._contributions: deque[Contribution] = deque(maxlen=2)
        self._selection: tuple[RoundContext, Contribution | None] | None = None
        self._step_durations: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self._task_key: Hashable = None
        self._task_model_number = 0
        self._retry_at = math.inf
        self._is_slow = self._is_past_cursor = False
        # The latest long pause by its position, at which a loop may pause again in a repair.
        self._pause_seconds: dict[int, float] = {}
        self._lookahead: Lookahead | None = None
        self.started_at, self.finished_at = math.inf, -math.inf
        self.expected_seconds: float | None = None

    @property
    def is_computing(self) -> bool:
        return self.started_at < math.inf

    @property
    def has_usual_duration(self) -> bool:
        """A single duration may be that of a gradient that has hung."""
        return len(self._step_durations) > 1

    def discard_contributions(self) -> None:
        """For when the defence starts or ends, and when the log loses the entries of models."""
        self._contributions.clear()
        self._task_key = self._selection = None

    def select_contribution(self, context: RoundContext) -> Contribution | None:
        """Return the newest that the round can use."""
        # Each poll asks several times.
        if not (self._selection and self._selection[0] is context):
            items = reversed(self._contributions)
            usable = (c for c in items if is_usable_total(context, self._index, c.total))
            self._selection = context, next(usable, None)
        return self._selection[1]

    def is_ready(self, context: RoundContext) -> bool:
        """Return whether to vote now, because no better total is expected within the round."""
        if not context.needs_totals or self._index not in context.roster.members:
            return True
        if context.plan.has_overlap:
            is_fresh = self._task_model_number >= context.plan.fresh_model_number
            is_late = self.is_computing and not is_fresh
            return self._is_slow or is_late or self._find_unapplied_total(context) is not None
        is_current = self._task_key == _create_task_key(context)
        is_late = is_current and self._is_past_cursor
        return self._is_slow or is_late or is_current != self.is_computing

    def start_gradient(
        self, context: RoundContext, pace: Pace, now: float
    ) -> Compute[tuple[Contribution, Lookahead | None]] | None:
        """Call it only while the learner is idle, and has the model of `context`."""
        if not context.needs_totals or self._index not in context.roster.members:
            return None
        key, usable, plan = (
            _create_task_key(context),
            self.select_contribution(context),
            context.plan,
        )
        self._settings = context.settings
        unapplied = self._find_unapplied_total(context) if plan.has_overlap else None
        if unapplied and unapplied.weight:
            key = key, unapplied.next_step_index
        if key == self._task_key and usable and now < self._retry_at:
            return None
        reference = None
        if plan.needs_validation and plan.reference_index is not None:
            reference = self._find_reference(plan.reference_index)
        # A contributor that was slow or still computing at the entry has voted with a total.
        was_computing = self.finished_at > now - pace.delay_seconds
        has_voted = self._is_slow or (was_computing and context.contributor_mask >> self._index & 1)
        is_late = usable and usable.total.weight and usable.total.model_number < plan.model_number
        step_count, step_index = self._plan_step_count(pace), plan.get_cursor(self._index)
        if (self._is_slow or (has_voted and is_late) or unapplied) and usable:
            # This round will have that total before the new one is complete.
            step_index = usable.total.next_step_index
        self._is_past_cursor = step_index != plan.get_cursor(self._index)
        task = GradientTask(
            step_index,
            step_count,
            plan.position,
            plan.needs_validation,
            reference,
            is_ahead=bool(unapplied),
            max_seconds=_compute_time_limit(context, pace),
            overrides=plan.overrides,
        )
        self._task_model_number = plan.model_number
        self._task_key, self.started_at, self.expected_seconds = key, now, None
        if self._step_durations and not plan.needs_validation:
            seconds = statistics.median_low(self._step_durations) * step_count
            self.expected_seconds = self._pause_seconds.get(plan.position, seconds)
        run = partial(compute_contribution, self._learner, task, self._index, context)
        return Compute("learner", run, partial(self._finish_gradient, task, pace), step_count)

    def start_lookahead(self, pace: Pace) -> Compute[bool] | None:
        """Call it only while the learner is idle.

        The next step waits for this call, which must end within the slack after that is due.
        """
        lookahead, self._lookahead = self._lookahead, None
        if not lookahead:
            return None
        seconds = lookahead.part_size * statistics.median_low(self._step_durations or [0.0])
        idle_seconds = max(0.0, pace.round_seconds - pace.delay_seconds)
        if pace.compute_seconds and seconds > idle_seconds + _SLACK_ROUNDS * pace.round_seconds:
            return None

        def finish_part(has_more: bool, _: float) -> None:
            self._lookahead = lookahead if has_more else None

        return Compute("learner", lookahead.compute_part, finish_part, 1)

    def _find_unapplied_total(self, context: RoundContext) -> Total | None:
        """Return the round's total, unless an earlier entry has that one."""
        contribution, plan = self.select_contribution(context), context.plan
        if contribution is None:
            return None
        total = contribution.total
        is_new = total.step_index == plan.get_cursor(self._index)
        return (
            total if (is_new if total.weight else total.model_number == plan.model_number) else None
        )

    def _plan_step_count(self, pace: Pace) -> int:
        local_steps = self._settings.local_steps
        step_seconds = min(self._step_durations, default=0.0)
        if not (step_seconds and pace.compute_seconds):
            return local_steps
        allowed_seconds = pace.compute_seconds + _SLACK_ROUNDS * max(pace[:2])
        self._is_slow = step_seconds > allowed_seconds
        step_count = allowed_seconds / step_seconds
        # Noise must not change a job, but a worker that is clearly slow must delay no round.
        return local_steps if round(step_count) >= local_steps else max(1, int(step_count))

    def _finish_gradient(
        self,
        task: GradientTask,
        pace: Pace,
        output: tuple[Contribution, Lookahead | None],
        now: float,
    ) -> None:
        result, self._lookahead = output
        # After the last step, a user's loop computes no new gradient.
        is_unused = self._settings.has_own_loader and task.position >= self._settings.rounds
        if not (task.needs_validation or is_unused):
            start = task.step_index + (self._lookahead.used_count if self._lookahead else 0)
            step_count = min(task.step_count, result.total.next_step_index - start)
            self._step_durations.append((now - self.started_at) / max(1, step_count))
        seconds, timeout = now - self.started_at, self._settings.network.liveness_timeout_seconds
        if self.expected_seconds and seconds > self.expected_seconds + timeout:
            self._pause_seconds = {task.position: seconds}
        self.started_at = self._retry_at = math.inf
        self.finished_at = now
        if result.total.weight:
            step_seconds = statistics.median_low(self._step_durations or [0.0])
            total = replace(
                result.total,
                seconds=step_seconds * self._settings.local_steps,
                delay_seconds=pace.delay_seconds,
            )
            result = replace(result, total=total)
        else:
            # If all shards are empty, the round stays open until one has rows again.
            self._retry_at = now + self._settings.network.liveness_timeout_seconds
        is_repeated = not result.total.weight and result in self._contributions
        if self._task_key is not None and not is_repeated:
            latest = self._contributions[-1].total if self._contributions else None
            is_ahead = task.is_ahead or self._is_past_cursor
            if is_ahead and latest and latest.step_index == task.step_index:
                # The round has missed the total before those two, which must remain.
                self._contributions.pop()
            self._contributions.append(result)
            self._selection = None


def _compute_time_limit(context: RoundContext, pace: Pace) -> float:
    """A worker that starts late ends with the others. A job that waits for all is reproducible."""
    if not (context.roster.attacker_count and pace.compute_seconds):
        return math.inf
    lateness = max(0.0, pace.delay_seconds - pace.typical_delay_seconds)
    return max(pace.compute_seconds - lateness, _MIN_TIME_LIMIT_SECONDS)


def _create_task_key(context: RoundContext) -> Hashable:
    plan = context.plan
    validation = plan.needs_validation, plan.reference_index
    return plan.model_number, plan.position, validation
