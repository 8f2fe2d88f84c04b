"""The learner of a `MeshOptimizer`, which decides when the program's loop runs.

A body is what the loop does between two rounds: the code after `step`, and then the code before the
next one. A checkpoint lacks the loop's own variables, apart from `loop_state`. So after a restart,
a skipped edit or a move to an earlier round, the loop first runs probes: bodies whose effects are
discarded. They let those variables catch up with `round`, and show whether the edits follow it.

Within one process, an undeclared counter and a flag that follows `round` both fail to repeat an
edit. So workers also run different numbers of probes: their counters then edit in different rounds.
journal/replicated-optimizer.md and journal/undeclared-counters.md have the alternatives.
"""

import logging
import math
from collections.abc import Callable, Generator, Iterable
from contextlib import suppress
from dataclasses import replace
from itertools import takewhile
from typing import NamedTuple, TypeVar

import numpy as np
from torch import Tensor

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.migration.pytorch_checkpoints import UNIDENTIFIED_CHECKPOINT_MESSAGE
from gradmesh.migration.pytorch_state import (
    complete_edits,
    has_incomplete_edits,
    is_converted_state,
)
from gradmesh.protocol import Gradient, GradientTask, LearnerState, Step, override_table
from gradmesh.pytorch.write_history import WriteExample, WriteHistory
from gradmesh.training.config import TrainingConfig
from gradmesh.training.pytorch.gradients import GradientSum
from gradmesh.training.pytorch.replica import Replica
from gradmesh.training.pytorch.schedule import (
    MAX_EDIT_COUNT,
    LastEdit,
    Settings,
    apply_difference,
    compute_difference,
    is_state_dict,
    select_loop_state,
)

_MISSING_WRITES_MESSAGE = (
    "the job's final model lacks the program's writes after the last step; to include those of "
    "the loop, read optimizer.is_finished directly after it"
)
# The first body lacks the code after `step`, so a new process needs two to catch up.
_CATCH_UP_COUNT = 2
_MAX_PROBE_COUNT = 10
# With three offsets, no quorum of workers has equal counters.
_OFFSET_COUNT = 3
_DIFFERENT_RUNS = "two runs of round {} make different edits"


class Body(NamedTuple):
    """One with a `step_count` of 0 has only the code after the job's last `step`."""

    position: int
    step_index: int
    step_count: int


class BodyResult(NamedTuple):
    """What the loop has done so far.

    Attributes:
        reads_round: Whether it has read `round`.
        loops_until_finished: Whether it has read `is_finished`, and so has spare iterations.
            After the last `step`, whether that read or a `break` has ended the body.
        checks_each_step: Whether such a read has preceded every `step`, and so ends an iteration.
    """

    loss: float
    next_step_index: int
    is_loader_empty: bool = False
    reads_round: bool = True
    loops_until_finished: bool = True
    zero_label_loss: Callable[[], Tensor] | None = None
    checks_each_step: bool = False


class _Outcome(NamedTuple):
    result: BodyResult
    edits: Settings
    has_written: bool


_Result = TypeVar("_Result")
# Yields each body that the loop must run.
LoopCall = Generator[Body, BodyResult, _Result]


class LoopLearner:
    """A `Learner` for the loop's thread. The methods that may need a body are generators.

    Args:
        has_loop_state: Whether the program has declared its variables, which waives most checks.
        is_first_start: Whether the program cannot have loaded a checkpoint of this job.
        has_initial_values: Whether its hyperparameters are known to be those of round 0.
        rank: The number of members with a lower index, or None for a job's only member.
    """

    def __init__(
        self,
        replica: Replica,
        weight: float,
        config: TrainingConfig,
        *,
        has_loop_state: bool,
        is_first_start: bool,
        has_initial_values: bool,
        rank: int | None,
    ) -> None:
        self._replica, self._schedule = replica, replica.schedule
        self._weight, self._config, self._local_steps = weight, config, config.min_local_steps
        self._has_loop_state, self._is_first_start = has_loop_state, is_first_start
        self._has_initial_values, self._rank = has_initial_values, rank
        self._error: Exception | None = None
        replica.retains_written_values = True
        # The positions from this process's first round to its highest one, and its latest round.
        self._positions = range(0)
        self._position = 0
        self._outcome = _Outcome(BodyResult(0.0, 0), {}, has_written=False)
        self._is_first_round = True
        # Whether a restart or a repeat has shifted the loop's counters, and whether that is new.
        self._is_shifted = self._needs_offset = False
        # Whether the loop has also run the round before `_position`, and none after it.
        self._is_consecutive = False
        # The cursor of `_outcome`, until the next step or load.
        self._step_index: int | None = None
        self._seen_settings = self._caught_up_settings = replica.program.current
        # A loop that records an edit in its own variable does not make it again.
        self._future_edits: dict[int, Settings] = {}
        self._writes, self._may_restore = WriteHistory(replica), False
        # Whether the loop waits in `step`, so that its next body begins with the code after that.
        self._is_in_step = False
        # The parameters before this loop's writes after the last step, which no step compares.
        self._unwritten_parameters: FloatVector | None = None
        # The job's state, if a program has left its loop without reading `is_finished`.
        self._detached_state: LearnerState | None = None
        # Whether that lacks a write which the module has.
        self._lacks_writes = False
        # The loop's edits that the last step has not adopted.
        self._lost_edits: Settings = {}
        # That of the job's last step.
        self._last_gradient: Gradient | None = None

    def get_parameters(self) -> FloatVector:
        state = self._detached_state
        return state.parameters if state else self._replica.get_parameters()

    def read_exported_model(self) -> FloatVector:
        state = self._detached_state
        return state.parameters if state else self._replica.read_exported_model()

    def save_state(self) -> LearnerState:
        return self._detached_state or self._replica.save_state()

    def has_late_writes(self) -> bool:
        """Return whether the program has changed its module outside a body."""
        # The module may have another type or device by now.
        with suppress(RuntimeError, TypeError):
            return self._replica.has_new_values()
        return False

    def report_changed_averages(self) -> None:
        """Call it after the loop's last code. No step follows that could take their mean."""
        with suppress(RuntimeError, TypeError):
            if names := self._replica.list_changed_averages():
                logging.getLogger(__name__).warning(
                    "the job's final model lacks the change of the buffers %s after the last step; "
                    "to keep a write that every worker makes, use a frozen parameter",
                    names,
                )

    def report_missing_writes(self) -> None:
        """Call it at the job's end, because another worker's state may have had those writes."""
        if self._detached_state and self._lacks_writes:
            logging.getLogger(__name__).warning(_MISSING_WRITES_MESSAGE)

    def compute_gradient(self, task: GradientTask) -> LoopCall[Gradient]:
        # The core ignores an error of a task with zero labels, and expects the next to repeat it.
        if self._error:
            raise self._error
        try:
            return (yield from self._compute_gradient(task))
        except Exception as error:
            self._error = error
            raise

    def _compute_gradient(self, task: GradientTask) -> LoopCall[Gradient]:
        rounds = override_table(self._config, "training", task.overrides).rounds
        if task.position >= rounds and self._positions:
            return self._create_unused_gradient(task)
        yield from self._attach_module(task)
        if (task.position, task.step_index) != (self._position, self._step_index):
            # Fewer iterations could change what such a loop does.
            has_effects = self._outcome.edits or self._replica.has_ever_written
            step_count = (
                self._local_steps if has_effects or task.has_zero_labels else task.step_count
            )
            body = Body(task.position, task.step_index, step_count)
            yield from self._run_round(body, has_writes=self._replica.has_ever_written)
        result, edits, _ = self._outcome
        if task.has_zero_labels and result.zero_label_loss:
            return self._replica.compute_extra_gradient(result.zero_label_loss, self._weight)
        self._update_rate_factor(task)
        gradient = self._replica.create_gradient(
            edits,
            result.loss,
            result.next_step_index,
            self._weight,
            is_first=self._is_first_round,
            may_edit_after_step=result.reads_round and result.loops_until_finished,
            write_kind=self._writes.get_kind(task.position),
            reports_buffers=True,
        )
        # Only a loop that reads `round` can have a flag that follows it.
        prevents_restore = result.reads_round and self._writes.prevents_restore(task.position)
        self._last_gradient = gradient if task.position + 1 == rounds else None
        return replace(gradient, has_expired_rows=prevents_restore)

    def _create_unused_gradient(self, task: GradientTask) -> Gradient:
        """A round after the last step only shows who is present. A body would repeat the writes.

        It repeats the last gradient if there is one, because the clip's medians follow it.
        """
        result = self._outcome.result
        if result.is_loader_empty or task.has_zero_labels:
            return Gradient(None, 0.0, task.step_index, self._weight)
        if (gradient := self._last_gradient) is None:
            values, tables, _ = GradientSum(self._replica.flat_module).compute_mean()
            gradient = Gradient(values, result.loss, 0, self._weight, tables=tables)
        return replace(
            gradient,
            next_step_index=task.step_index + task.step_count,
            has_expired_rows=result.reads_round and self._writes.prevents_restore(task.position),
        )

    def apply_step(self, step: Step) -> LoopCall[None]:
        yield from self._attach_module(step)
        rounds = override_table(self._config, "training", step.overrides).rounds
        is_last = step.position + 1 == rounds
        self._replica.undo_final_writes(step.position)
        # Only a loop that waits in the last `step` can make the writes after it.
        needs_step = is_last and self._replica.has_ever_written and not self._replica.has_run_body
        if needs_step or self._replica.needs_body(step):
            body = Body(step.position, step.step_index, self._local_steps)
            yield from self._run_round(body, has_writes=True)
        self._retain_edits(self._schedule.edits, step.position)
        is_checked = self._is_consecutive and self._step_index is not None
        settings = self._schedule.get_settings(step.position)
        self._update_rate_factor(step)
        has_report = self._replica.apply_step(step, (self._rank or 0) % _OFFSET_COUNT)
        lost_edits, self._lost_edits = self._lost_edits, {}
        if has_report and is_checked:
            self._compare_edits(settings, self._schedule.edits.get(step.position, {}), lost_edits)
        self._future_edits.pop(step.position, None)
        self._step_index = None
        self._may_restore = bool(step.absent_shards) and not self._config.is_continuous
        self._unwritten_parameters = None
        if is_last and self._replica.has_ever_written:
            yield from self._run_final_writes(rounds)

    def load_state(self, state: LearnerState) -> LoopCall[None]:
        if self._detached_state:
            self._lacks_writes &= np.array_equal(state.parameters, self._detached_state.parameters)
            self._detached_state = state
            return
        if is_converted_state(state) and not self._has_initial_values:
            raise InputError(UNIDENTIFIED_CHECKPOINT_MESSAGE)
        edits, initial, self._step_index = self._schedule.edits, self._schedule.initial, None
        unwritten, self._unwritten_parameters = self._unwritten_parameters, None
        # Another worker may have left its loop without reading `is_finished`.
        lacks_writes = unwritten is not None and np.array_equal(unwritten, state.parameters)
        if lacks_writes and not np.array_equal(state.parameters, self._replica.get_parameters()):
            self._detached_state, self._lacks_writes = state, True
            return
        self._replica.load_state(state, is_compared=unwritten is not None and not lacks_writes)
        if has_incomplete_edits(state):
            for _ in range(_CATCH_UP_COUNT * (not self._positions)):
                body = Body(self._schedule.position - 1, 0, self._local_steps)
                self._outcome = yield from self._run_body(body, self._seen_settings)
                self._caught_up_settings = self._seen_settings
            self._replica.load_state(complete_edits(state, initial, self._caught_up_settings))
            self._replica.is_exact = not self._outcome.result.is_loader_empty
        self._retain_edits(edits, self._schedule.position)
        if self._is_first_start and not self._replica.step_count:
            for key in compute_difference(initial, expected := self._schedule.initial):
                raise InputError(
                    f"{key} starts as {initial.get(key)} here and as {expected.get(key)} in the "
                    "job; use the same optimizer and scheduler arguments on every worker"
                )

    def finish_iteration(self) -> LoopCall[None]:
        """Call it at the job's end. The loop must not repeat the writes of a loaded final state."""
        replica, result = self._replica, self._outcome.result
        if self._is_in_step and replica.has_final_writes and not result.is_loader_empty:
            state, position = replica.save_state(), self._schedule.position
            # A loop that ends without reading `is_finished` keeps what it writes.
            replica.undo_final_writes(position - 1)
            self._is_in_step = False
            if (yield Body(position, result.next_step_index, 0)).loops_until_finished:
                replica.load_state(state)

    def _update_rate_factor(self, call: GradientTask | Step) -> None:
        """After `gradmesh finish`, the loop's rates decay linearly, on top of its own schedule."""
        config = override_table(self._config, "training", call.overrides)
        factor = min(1.0, (config.rounds - call.position) / config.decay_rounds)
        self._replica.rate_factor = factor if config.rounds < self._config.rounds else 1.0

    def _run_final_writes(self, position: int) -> LoopCall[None]:
        """No round follows the job's last step, so its checkpoint needs the writes after it."""
        result = self._outcome.result
        if result.is_loader_empty:
            self._replica.is_exact = False
        elif self._is_in_step and result.loops_until_finished:
            replica, settings = self._replica, self._schedule.get_settings(position)
            body, earlier_values = Body(position, result.next_step_index, 0), replica.copy_tensors()
            self._writes.copy_parameters()
            state = replica.save_state()
            replica.start_body(settings, position)
            self._is_in_step = False
            if not (final_result := (yield body)).loops_until_finished:
                self._detached_state, self._lacks_writes = state, self.has_late_writes()
                return
            self.report_changed_averages()
            outcome = self._finish_body(final_result, settings)
            self._writes.record_round(position, outcome.edits, has_written=False)
            self._writes.record_example(position, body.step_index, settings)
            values = self._writes.find_omitted_values(position) if result.reads_round else {}
            replica.keep_final_writes(earlier_values)
            if values:
                replica.start_body(settings, position, values)
                replica.finish_body()
                replica.keep_final_writes(earlier_values)
            self._unwritten_parameters = state.parameters if replica.is_exact else None

    def _attach_module(self, call: GradientTask | Step) -> LoopCall[None]:
        """An extension waits until the program enters a loop again."""
        if state := self._detached_state:
            yield Body(call.position, call.step_index, self._local_steps)
            self._detached_state = None
            yield from self.load_state(state)

    def _compare_edits(self, settings: Settings, job_edits: Settings, lost_edits: Settings) -> None:
        """Raise InputError if only the loop or only the job has changed an item in this round.

        An item that changes in every round takes the median, which can equal a worker's next value.
        With `loop_state`, the job may lack an edit for as long as the loop repeats it.
        """
        own_edits, previous = self._outcome.edits, self._schedule.edits.get(self._position - 1, {})
        unshared = {
            key: value
            for key, value in (own_edits | job_edits).items()
            if (key in own_edits) != (key in job_edits)
            and key not in previous
            and not _is_close(value, settings.get(key))
        }
        if self._has_loop_state:
            # A value that the job has changed before, such as a lowest loss, takes the median.
            changed = select_loop_state(compute_difference(self._schedule.initial, settings))
            keys = unshared.keys() - job_edits.keys()
            keys -= {key for key, value in changed.items() if not is_state_dict(value)}
            self._lost_edits = {key: unshared[key] for key in keys}
            if keys := lost_edits.keys() - own_edits.keys() - job_edits.keys():
                raise InputError(
                    f"the workers make different edits in round {self._position - 1} "
                    f"({_format_names(keys)}), so the job lacks this loop's; compute edits from "
                    "optimizer.round and not from a worker's own epochs, rows or loss"
                )
        elif unshared and not self._outcome.result.is_loader_empty:
            problem = f"the workers make different edits in round {self._position}"
            raise _create_counter_error(problem, unshared)

    def _retain_edits(self, edits: dict[int, Settings], position: int) -> None:
        if next(reversed(edits), -1) >= position:
            self._future_edits |= {key: item for key, item in edits.items() if key >= position}

    def _has_skipped_edit(self, position: int) -> bool:
        """A loop that edits an item in every round needs no probe for that."""
        if any(self._position < item < position for item in self._replica.write_kinds):
            return True
        skipped = takewhile(
            lambda item: item[0] > self._position, reversed(self._schedule.edits.items())
        )
        return any(edits.keys() - self._outcome.edits.keys() for _, edits in skipped)

    def _knows_all_edits(self) -> bool:
        """Otherwise the job may have merged an edit into a later one."""
        return len(self._schedule.edits) + len(self._future_edits) < MAX_EDIT_COUNT // 2

    def _run_round(self, body: Body, *, has_writes: bool) -> LoopCall[None]:
        position, schedule, self._is_first_round = (
            body.position,
            self._schedule,
            not self._positions,
        )
        self._replica.undo_final_writes(position)
        self._retain_edits(schedule.edits, position)
        has_history = schedule.edits or self._future_edits or has_writes
        is_restart = self._is_first_round and position > 0
        is_shift = is_restart or position < self._position
        is_rerun = position == self._position and self._step_index is None
        if is_shift or (is_rerun and not self._is_first_round):
            self._is_shifted, self._needs_offset = True, not self._has_loop_state
        elif self._needs_offset and position > self._position:
            self._needs_offset = False
            if self._has_witnesses() and (count := (self._rank or 0) % _OFFSET_COUNT):
                probes = self._offset_counters(body, count)
                # A first write stays, and replaces that of the round's own body.
                yield from self._discard_effects(probes) if has_writes else probes
        if position < self._position and self._outcome.result.reads_round:
            for example in self._writes.take_examples():
                yield from self._discard_effects(self._probe_write(example))
        follows_final_writes = not (self._is_in_step or self._is_first_round)
        if has_history and (is_shift or follows_final_writes or self._has_skipped_edit(position)):
            yield from self._discard_effects(self._run_probes(body))
        yield from self._leave_step_before_round_0(body)
        settings, has_written = schedule.get_settings(position), self._replica.has_written
        self._writes.copy_parameters()
        if is_restart and not has_history:
            outcome = yield from self._run_first_body(body, settings)
        else:
            outcome = yield from self._run_body(body, settings)
        self._writes.record_round(position, outcome.edits, has_written=has_written)
        self._writes.record_example(position, body.step_index, settings)
        if outcome.edits and not (self._has_loop_state or self._is_first_round):
            yield from self._check_new_edit(body, settings, outcome)
        # A further body shifts the loop's counters, so it runs only if a repair may follow.
        may_probe = self._may_restore and outcome.result.loops_until_finished and not outcome.edits
        if may_probe and outcome.result.reads_round and self._writes.needs_second_body(position):
            outcome = yield from self._run_body(body, settings)
            self._writes.record_second_body(position)
        outcome = yield from self._repeat_omitted_effects(body, settings, outcome)
        self._future_edits.pop(position, None)
        if edits := compute_difference(settings, self._seen_settings):
            self._future_edits[position] = edits
        self._outcome, self._step_index = outcome._replace(edits=edits), body.step_index
        if position != self._position or self._is_first_round:
            is_next = position == self._position + 1 == self._positions.stop
            self._is_consecutive = is_next and not self._is_first_round
        start = self._positions.start if self._positions else position
        self._positions = range(start, max(self._positions.stop, position + 1))
        self._position = position

    def _repeat_omitted_effects(
        self, body: Body, settings: Settings, outcome: _Outcome
    ) -> LoopCall[_Outcome]:
        """Run the round again with the edits and writes that a flag of the loop has suppressed."""
        position, known_edits = body.position, self._future_edits.get(body.position, {})
        omitted = {key: known_edits[key] for key in known_edits.keys() - outcome.edits.keys()}
        if select_loop_state(known_edits) != select_loop_state(outcome.edits):
            # The declared variables have other values than in the discarded run of this round.
            omitted = {}
        has_flags = outcome.result.reads_round and not outcome.result.is_loader_empty
        values = self._writes.find_omitted_values(position) if has_flags else {}
        if omitted or values:
            outcome = yield from self._run_body(body, apply_difference(settings, omitted), values)
            if outcome.edits.keys() & omitted and self._knows_all_edits():
                raise _create_counter_error(_DIFFERENT_RUNS.format(position), omitted)
        return outcome

    def _has_witnesses(self) -> bool:
        """Whether other workers run this loop with other offsets of their counters."""
        return self._rank is not None and self._outcome.result.loops_until_finished

    def _discard_effects(self, probes: LoopCall[None]) -> LoopCall[None]:
        if not self._outcome.result.is_loader_empty:
            snapshot = self._replica.save_state()
            yield from probes
            self._replica.load_state(snapshot)

    def _probe_write(self, example: WriteExample) -> LoopCall[None]:
        body = Body(example.position, example.step_index, self._local_steps)
        if not self._is_in_step:
            yield from self._run_body(body._replace(position=self._position), self._seen_settings)
        self._replica.load_state(replace(self.save_state(), parameters=example.parameters))
        yield from self._run_body(body, example.settings)
        self._writes.record_probe(example)

    def _leave_step_before_round_0(self, body: Body) -> LoopCall[None]:
        """No step precedes round 0, so a repeat of it must not begin with the code after `step`."""

        def run_remaining_code() -> LoopCall[None]:
            yield from self._run_body(body._replace(step_count=0), self._seen_settings)

        if body.position == 0 and self._is_in_step and self._outcome.result.checks_each_step:
            yield from self._discard_effects(run_remaining_code())

    def _offset_counters(self, body: Body, count: int) -> LoopCall[None]:
        for _ in range(count):
            yield from self._run_body(body._replace(position=self._position), self._seen_settings)

    def _run_body(
        self, body: Body, settings: Settings, values: dict[str, Tensor] | None = None
    ) -> LoopCall[_Outcome]:
        self._replica.start_body(settings, body.position, values)
        result = yield body
        self._is_in_step = body.step_count > 0
        return self._finish_body(result, settings)

    def _finish_body(self, result: BodyResult, settings: Settings) -> _Outcome:
        has_written = self._replica.finish_body()
        self._seen_settings = self._replica.program.current
        edits = compute_difference(settings, self._seen_settings)
        if any(key.startswith("scheduler/") and key.endswith("/last_epoch") for key in edits):
            raise InputError(
                "the loop called scheduler.step(), but MeshOptimizer steps that scheduler once a "
                "round; remove the call, and any scheduler.load_state_dict() after its constructor"
            )
        return _Outcome(result, edits, has_written)

    def _run_first_body(self, body: Body, settings: Settings) -> LoopCall[_Outcome]:
        """Restart a loop that has changed nothing so far, but may do so in this round.

        The first body may load the program's own checkpoint, and lacks the code after `step`. A
        second one would make a loop with a fixed number of iterations end before the job.
        """
        snapshot = self._replica.save_state()
        if self._replica.may_edit_after_step:
            # A flag of the loop may be due in this round, and a discarded body must not use it up.
            yield from self._run_body(body._replace(position=body.position - 1), settings)
        else:
            first = yield from self._run_body(body, settings)
            # The job does not know of a flag that the loop had under an earlier release.
            may_have_flag = first.result.reads_round and first.result.loops_until_finished
            if not first.has_written and (first.edits or (body.position > 1 and not may_have_flag)):
                return first
        self._replica.load_state(snapshot)
        return (yield from self._run_body(body, settings))

    def _run_probes(self, body: Body) -> LoopCall[None]:
        previous = body._replace(position=max(body.position - 1, 0))
        last_edit = self._schedule.last_edit
        is_checked = not self._has_loop_state
        if is_checked and self._is_first_round and last_edit and last_edit.position:
            yield from self._repeat_last_edit(body, last_edit)
        elif is_checked and body.position < self._position:
            settings = self._schedule.get_settings(body.position)
            yield from self._run_body(previous, settings)
            yield from self._repeat_body(previous, settings, 2)
        elif self._is_first_round:
            yield from self._run_body(previous, self._seen_settings)
        yield from self._run_body(previous, self._seen_settings)

    def _repeat_last_edit(self, body: Body, last_edit: LastEdit) -> LoopCall[None]:
        """A new process whose edits follow `round` makes one in the round in which the job did."""
        position, replaced = last_edit
        previous, edits = (
            body._replace(position=position - 1),
            self._schedule.edits.get(position, {}),
        )
        for _ in range(_CATCH_UP_COUNT):
            result, early_edits, _ = yield from self._run_body(previous, self._seen_settings)
        if result.is_loader_empty:
            return
        if early_edits and min(self._schedule.edits) == position:
            raise _create_counter_error(f"the restarted loop edits before round {position}", edits)
        settings = apply_difference(self._schedule.get_settings(self._schedule.position), replaced)
        # A counter would take the last probe for the round `index`, so that must have no edit.
        indexes = range(_CATCH_UP_COUNT + 2, _MAX_PROBE_COUNT - 1)
        index = min(indexes, key=self._schedule.edits.__contains__)
        previous_edits = yield from self._repeat_body(previous, settings, index - _CATCH_UP_COUNT)
        outcome = yield from self._run_body(body._replace(position=position), settings)
        has_edits = apply_difference(self._seen_settings, edits) == self._seen_settings
        if outcome.edits == previous_edits and not has_edits:
            raise _create_counter_error(
                f"the restarted loop lacks the edit of round {position}", edits
            )

    def _repeat_body(self, body: Body, settings: Settings, count: int) -> LoopCall[Settings]:
        _, expected, _ = yield from self._run_body(body, settings)
        for _ in range(count - 1):
            if (edits := (yield from self._run_body(body, settings)).edits) != expected:
                raise _create_counter_error(_DIFFERENT_RUNS.format(body.position), edits | expected)
        return expected

    def _check_new_edit(self, body: Body, settings: Settings, outcome: _Outcome) -> LoopCall[None]:
        position, schedule = body.position, self._schedule
        is_new = position in self._positions[:-1] and position not in self._future_edits
        if is_new and self._knows_all_edits():
            raise _create_counter_error(
                f"a repeat of round {position} has a new edit", outcome.edits
            )
        may_be_flag = outcome.result.reads_round and self._has_witnesses()
        if self._is_shifted and position and not (schedule.last_edit or may_be_flag):
            yield from self._leave_step_before_round_0(body._replace(position=position - 1))
            earlier = yield from self._run_body(body._replace(position=position - 1), settings)
            if earlier.edits == outcome.edits and not self._outcome.edits:
                problem = f"a repeat of round {position - 1} has a new edit"
                raise _create_counter_error(problem, outcome.edits)
            if (yield from self._run_body(body, settings)).edits != outcome.edits:
                raise _create_counter_error(_DIFFERENT_RUNS.format(position), outcome.edits)


def _is_close(first: object, second: object) -> bool:
    """The last bits of a computed value can depend on the machine."""
    return type(first) is type(second) is float and math.isclose(first, second, rel_tol=1e-9)


def _format_names(keys: Iterable[str]) -> str:
    return ", ".join(sorted({key.rpartition("/")[-1] for key in keys}))


def _create_counter_error(problem: str, edits: Settings) -> InputError:
    return InputError(
        f"{problem} ({_format_names(edits)}); compute edits from optimizer.round and not from the "
        "loop's own counter or rows, or keep that variable, or a scheduler that the loop steps, in "
        "loop_state. If you have removed the edit from the program, pass loop_state={}"
    )
