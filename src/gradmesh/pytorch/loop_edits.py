"""Decides which of a loop's changes to its optimizers are edits of the current round.

The job's record holds for the rounds that a loop has skipped. The loop may catch up with those
edits itself, so it first runs one iteration with its outdated values. If that changes an item, it
runs the round again with the job's values. Two runs with equal inputs must make equal edits.

A restarted loop whose own counter or state starts again replays the job's edits from the first.
So an edit after a restart is refused if it can be such a replay, unless a rerun shows that it
follows the round.
"""

import logging
import math
from array import array
from collections.abc import Mapping
from typing import Any, NoReturn

from gradmesh.errors import GradmeshError, InputError
from gradmesh.pytorch.loop_schedule import (
    ADDITION,
    GRADIENT_FLAG,
    RECORD_START,
    UNKNOWN,
    LoopSchedule,
    Origin,
    encode_value,
)
from gradmesh.training.pytorch.optimizer_copies import ItemKey

# The part of the body after `step` may depend on the previous round, so the first run cannot count.
_VERIFICATION_RUN_COUNT = 2
# The rounding error of a few dozen multiplications.
_PRODUCT_TOLERANCE = 1e-13
# It is below the tolerance of `math.isclose`, and changes the result of any multiplication.
_PERTURBATION = 1e-10


class EditRecorder:
    """Call `start_round` before the loop's body, `record_changes` after it, and `finish_round`.

    Attributes:
        origins: That of the latest edit of each item, or None for a flag that every round sets.
        needs_rerun: Whether the loop must discard its gradient, and run the same task again.
    """

    def __init__(self, schedule: LoopSchedule) -> None:
        self.origins: dict[ItemKey, Origin | None] = {}
        self.needs_rerun = False
        self._schedule = schedule
        self._job_origins: Mapping[ItemKey, Origin] = {}
        # A hash of the inputs of each round's latest run, or 0 for a skipped round.
        self._input_hashes = array("q")
        self._input_hash = 0
        self._start_values: dict[ItemKey, Any] = {}
        self._changes: dict[ItemKey, Any] = {}
        self._previous_changes: dict[ItemKey, Any] = {}
        self._outdated_values: dict[ItemKey, Any] = {}
        self._catch_up_run_count = self._verification_run_count = 0
        self._run_count = self._confirmation_run_count = 0
        self._ambiguous_changes: dict[ItemKey, Any] = {}
        self._round_offset = 1
        # Rates that have returned to the value of round 0, and an earlier round with other ones.
        self._reset_rates: dict[ItemKey, Any] = {}
        self._probe_round = 0
        self._parameter_list_round = 0
        # The items whose edits by the job a restarted loop may still catch up with.
        self._inherited_keys: set[ItemKey] = set()
        self._is_restart = self._has_jumped = self._is_verified = self._has_outdated_edit = False

    @property
    def is_provisional(self) -> bool:
        """Whether the current values may differ from those that this round will have."""
        return self.needs_rerun or self._catch_up_run_count > 0

    @property
    def loop_round(self) -> int:
        """The round that the loop sees in the current run."""
        return self._probe_round if self._reset_rates else self._schedule.round

    def start_round(
        self, position: int, job_origins: Mapping[ItemKey, Origin], steps: range
    ) -> None:
        if position < self._parameter_list_round:
            raise GradmeshError(
                f"the job repeats round {position}, and cannot undo the loop's edit of a group's "
                f"'params' list in round {self._parameter_list_round}; restart this worker, and "
                "prefer add_param_group or requires_grad_"
            )
        schedule, previous_round = self._schedule, self._schedule.round
        schedule.set_round(position)
        self._round_offset = position - (previous_round if self._input_hashes else -1)
        if not self.needs_rerun:
            self._job_origins = job_origins
            self._is_restart = position > 0 and not self._input_hashes
            self._has_jumped |= self._round_offset != 1
            self._load_skipped_rounds()
        if position == previous_round and self._input_hashes:
            schedule.replay_rounds()
        if not (self.needs_rerun and self._catch_up_run_count):
            self._previous_changes, self._changes = self._changes, {}
        self.origins.setdefault(RECORD_START, Origin(position, None))
        overrides = self._outdated_values | self._changes
        if self._confirmation_run_count:
            values = schedule.copy_values()
            overrides = {key: _perturb_value(values[key]) for key in self._ambiguous_changes}
        self._start_values = schedule.prepare_groups(overrides)
        self._input_hash = hash(
            (steps, self._round_offset == 1, *map(encode_value, self._start_values.values()))
        )

    def record_changes(self, *, is_setup: bool) -> set[ItemKey]:
        """Return the items that the loop has set since the previous call of any method."""
        keys = self._outdated_values.keys() | self._inherited_keys
        keys |= self._previous_changes.keys() if self.needs_rerun else set()
        changes, added_rounds = self._schedule.read_changes(self._job_origins, keys)
        self.origins |= {key: Origin(added, None) for key, added in added_rounds.items()}
        for key, value in changes.items():
            if is_setup and key[2] == GRADIENT_FLAG:
                # It holds from round 0, whatever followed it.
                self._schedule.add_edits(key, {0: value})
            if is_setup and _is_close(value, self._outdated_values.get(key)):
                # Every start of the program assigns that, so the job's later edits hold.
                continue
            if key[2] != "params":
                self._changes[key] = value
            elif (*key[:2], ADDITION) not in added_rounds:
                self._record_parameter_list(key)
        return set(changes)

    def _record_parameter_list(self, key: ItemKey) -> None:
        edit_round, origin = self._schedule.round, self._job_origins.get(key)
        if origin and (self._is_restart or self._round_offset > edit_round - origin.round):
            edit_round = max(origin.select_values(0, edit_round + 1, -1), default=edit_round)
        self._parameter_list_round = max(self._parameter_list_round, edit_round)
        self.origins[key] = Origin(edit_round, None)

    def get_pending_values(self) -> dict[ItemKey, Any]:
        """Return this round's edits that the loop has not made in this run."""
        values = self._schedule.get_round_values()
        return {key: value for key, value in values.items() if key not in self._changes}

    def finish_round(self) -> None:
        position = self._schedule.round
        self._input_hashes.extend([0] * (position + 1 - len(self._input_hashes)))
        self._run_count += 1
        if self._confirmation_run_count:
            self._finish_confirmation_run()
        elif self._catch_up_run_count:
            self._catch_up_run_count -= 1
            self.needs_rerun = self._catch_up_run_count > 0 or self._finish_catch_up()
        elif self._verification_run_count:
            self._verification_run_count -= 1
            self.needs_rerun = self._verification_run_count > 0
            if self._reset_rates and not self.needs_rerun:
                self._finish_probe()
            elif not self.needs_rerun:
                self._compare_runs()
                self._changes = {}
                self._schedule.replay_rounds()
        else:
            self._finish_run(position)
        # Only a later regular run applies such an edit to the round's value.
        self._has_outdated_edit |= self._schedule.has_outdated_edit
        if self._has_outdated_edit and not self.needs_rerun:
            self._has_outdated_edit, self.needs_rerun = False, True

    def _finish_run(self, position: int) -> None:
        schedule, earlier_hash = self._schedule, self._input_hashes[position]
        if self._round_offset < 0 and earlier_hash:
            # The body began before the rollback, so the earlier run's edits stay in effect.
            self._changes = {
                key: value
                for key, value in self._changes.items()
                if schedule.is_unknown(key, position)
            }
            schedule.replay_rounds()
        self._input_hashes[position] = self._input_hash
        self._check_changes(is_repeat=earlier_hash == self._input_hash)
        changes = self._changes
        self._changes = {
            key: value
            for key, value in changes.items()
            if not _is_close(value, self._start_values.get(key))
        }
        self._ambiguous_changes = {
            key: value for key, value in self._changes.items() if self._may_catch_up(key, value)
        }
        is_first_edit = self._changes and self._has_jumped and not self._is_verified
        if self._ambiguous_changes or self._reset_rates or is_first_edit:
            self._verification_run_count, self._is_verified = _VERIFICATION_RUN_COUNT, True
        self.needs_rerun = self._verification_run_count > 0
        self._inherited_keys -= changes.keys()
        for key, value in changes.items():
            self._record_edit(key, value)
        schedule.apply_edits()

    def _load_skipped_rounds(self) -> None:
        schedule, start = self._schedule, len(self._input_hashes)
        if start >= schedule.round:
            return
        record_start = self._get_record_start()
        values = {
            key: selected
            for key, origin in self._job_origins.items()
            if key[2] not in (ADDITION, "params")
            and (selected := origin.select_values(start, schedule.round, record_start))
        }
        own_values = schedule.copy_values()
        self._outdated_values = {
            key: own_values[key] for key in values if key in own_values and key[2] != GRADIENT_FLAG
        }
        # The first run of a process lacks the part of the body that follows `step`.
        if values or (self._is_restart and record_start >= schedule.round):
            self._catch_up_run_count = 1 + self._is_restart
        for key, edits in values.items():
            schedule.add_edits(key, edits)
        if values:
            schedule.replay_rounds()

    def _finish_catch_up(self) -> bool:
        """Keep the changes that the job's record lacks, and return whether a rerun must follow."""
        schedule, changes = self._schedule, self._changes
        schedule.replay_rounds()
        self._start_values = schedule.copy_values()
        updated_keys = set()
        for key, value in changes.items():
            origin = self._job_origins.get(key)
            factor = _compute_factor(self._outdated_values.get(key), value)
            has_job_factor = origin is not None and _is_close(factor, origin.factor)
            has_job_value = _is_close(value, self._start_values.get(key))
            is_continuous = key in self._previous_changes
            if has_job_factor and (is_continuous or (self._is_periodic(key) and not has_job_value)):
                # The loop has applied one edit to an outdated value.
                self._record_edit(key, self._start_values[key] * factor)
            elif is_continuous or not (
                has_job_factor or has_job_value or schedule.match_earlier_edit(key, value)
            ):
                if self._is_restart and not origin and self._get_record_start() >= schedule.round:
                    schedule.add_edits(key, {0: UNKNOWN})
                self._record_edit(key, value)
            if has_job_value or not _is_close(value, schedule.list_values(key)[0]):
                updated_keys.add(key)
        if self._is_restart:
            keys = self._outdated_values.keys() - updated_keys
            # No loop catches up later with edits that it makes in every round.
            self._inherited_keys = {key for key in keys if self._compute_intervals(key)[0] != 1}
        # The condition of an edit may hold only for the job's value.
        has_unseen_value = bool(self._outdated_values.keys() - changes.keys())
        self._outdated_values = {}
        schedule.apply_edits()
        return has_unseen_value or bool(changes.keys() - self._previous_changes.keys())

    def _check_changes(self, is_repeat: bool) -> None:
        schedule = self._schedule
        expected_values = self._start_values | schedule.get_round_values() if is_repeat else {}
        for key, value in self._changes.items():
            if schedule.is_unknown(key, schedule.round - 1):
                factor = _compute_factor(self._start_values.get(key), value)
                origin = self.origins.get(key)
                if origin and origin.round != schedule.round and _is_close(factor, origin.factor):
                    raise InputError(
                        f"the learning rate of round {schedule.round} is unknown: the loop "
                        "multiplies it, and the job repeats rounds that are older than its record "
                        "of the rates; compute the rate from optimizer.round, or pass a scheduler"
                    )
            elif encode_value(expected := expected_values.get(key)) is not None:
                if key[2] != GRADIENT_FLAG and not _is_close(value, expected):
                    self._refuse_edit(key, value, f"it had {expected} in an earlier run of it")
            elif self._is_restart and key[2] == "lr" and schedule.is_first_reset(key, value):
                self._reset_rates[key] = value
                self._probe_round = schedule.list_edit_rounds(key, schedule.round - 1)[-1]

    def _finish_probe(self) -> None:
        """A rate that follows `loop_round` has had the job's other value in this run."""
        for key, value in self._reset_rates.items():
            if _is_close(self._changes.get(key), value):
                self._refuse_edit(key, value, "that is the value of round 0, after a restart")
        self._reset_rates = {}
        self._verification_run_count, self.needs_rerun = _VERIFICATION_RUN_COUNT, True

    def _compare_runs(self) -> None:
        first, second = (
            self._start_values | run for run in (self._previous_changes, self._changes)
        )
        for key in self._previous_changes.keys() | self._changes.keys():
            value, expected = second.get(key), first.get(key)
            if key[2] != GRADIENT_FLAG and encode_value(value) != encode_value(expected):
                self._refuse_edit(key, value, f"it had {expected} in an earlier run of it")
        for key in self._changes:
            self._ambiguous_changes.pop(key, None)
        if self._ambiguous_changes:
            self._start_confirmation()

    def _start_confirmation(self) -> None:
        """Repeat the round until the loop assigns the same values again, as after another epoch."""
        for key, value in self._ambiguous_changes.items():
            # An integer takes no perturbation.
            if isinstance(value, int) or self._may_reset(key, value):
                self._refuse_ambiguous_edit(key)
        # The first epoch may have had fewer steps, because `GradScaler` skips some.
        self._confirmation_run_count, self.needs_rerun = 2 * self._run_count, True
        logging.getLogger(__name__).warning(
            "round %d runs up to %d more times, to confirm the restarted loop's edit of "
            "param_groups; to avoid that, assign the value in every iteration",
            self._schedule.round,
            self._confirmation_run_count,
        )

    def _finish_confirmation_run(self) -> None:
        self._confirmation_run_count -= 1
        for key, value in list(self._ambiguous_changes.items()):
            if encode_value(self._changes.get(key)) == value:
                del self._ambiguous_changes[key]
            elif key in self._changes or not self._confirmation_run_count:
                self._refuse_ambiguous_edit(key)
        if not self._ambiguous_changes:
            self._confirmation_run_count, self.needs_rerun, self._changes = 0, False, {}
            self._schedule.replay_rounds()

    def _refuse_ambiguous_edit(self, key: ItemKey) -> NoReturn:
        reason = "the job may have made that edit before this worker's restart"
        self._refuse_edit(key, self._ambiguous_changes[key], reason)

    def _refuse_edit(self, key: ItemKey, value: Any, reason: str) -> NoReturn:
        raise InputError(
            f"the loop set {key[2]!r} of parameter group {key[1]} to {value} in round "
            f"{self._schedule.round}, but {reason}; rounds can repeat or be skipped, so compute "
            "the value from optimizer.round and not from the loop's own counter or state, or "
            "pass a scheduler"
        )

    def _may_catch_up(self, key: ItemKey, value: Any) -> bool:
        if key not in self._inherited_keys or not (origin := self._job_origins.get(key)):
            return False
        position, factor = self._schedule.round, _compute_factor(self._start_values.get(key), value)
        recorded_value = origin.select_values(position, position + 1, 0).get(position)
        if self._continues_series(key, value, origin) or _is_close(value, recorded_value):
            return False
        difference = _compute_difference(self._start_values.get(key), value)
        return (
            self._may_reset(key, value)
            or _is_product(factor, origin.factor)
            or bool(factor and difference and _is_product(abs(difference), None))
        )

    def _may_reset(self, key: ItemKey, value: Any) -> bool:
        first_values = self._schedule.list_values(key)[:2]
        # A tensor has too few digits for `_is_product`.
        if not isinstance(value, int | float) or None in first_values:
            return True
        return any(_is_close(value, first_value) for first_value in first_values)

    def _continues_series(self, key: ItemKey, value: Any, origin: Origin) -> bool:
        """Return whether the edit is due, and differs from a replay of the job's earlier ones."""
        if not self._is_periodic(key):
            return False
        factor = _compute_factor(self._start_values.get(key), value)
        if _is_close(factor, origin.factor):
            return True
        values = self._schedule.list_values(key)
        # With a scheduler, the recorded values do not show the size of each edit.
        if self._may_reset(key, value) or not _is_close(
            _compute_factor(*values[-2:]), origin.factor
        ):
            return False
        if _is_close(_compute_difference(*values[-2:]), _compute_difference(values[-1], value)):
            return True
        total_factor = _compute_factor(values[0], values[-1])
        is_first_factor = _is_close(factor, _compute_factor(*values[:2]))
        return bool(factor and total_factor and total_factor < factor < 1) and not (
            is_first_factor or _is_close(factor, total_factor)
        )

    def _is_periodic(self, key: ItemKey) -> bool:
        earlier_interval, interval = self._compute_intervals(key)
        return earlier_interval == interval

    def _compute_intervals(self, key: ItemKey) -> tuple[float, float]:
        """Return the rounds between the two previous edits, and since. NaN without those edits."""
        position = self._schedule.round
        *_, first, second = math.nan, math.nan, *self._schedule.list_edit_rounds(key, position - 1)
        return second - first, position - second

    def _get_record_start(self) -> int:
        return self._job_origins.get(RECORD_START, Origin(self._schedule.round, None)).round

    def _record_edit(self, key: ItemKey, value: Any) -> None:
        position = self._schedule.round
        self._schedule.add_edits(key, {position: value})
        factor = _compute_factor(self._start_values.get(key), value)
        is_toggled = key[2] == GRADIENT_FLAG and key in self._previous_changes
        origin = Origin(position, encode_value(value), factor=factor)
        self.origins[key] = None if is_toggled and not self.needs_rerun else origin


def _compute_factor(before: Any, after: Any) -> float | None:
    before, after = encode_value(before), encode_value(after)
    if isinstance(before, float) and isinstance(after, float) and before:
        return after / before
    return None


def _compute_difference(before: Any, after: Any) -> float | None:
    before, after = encode_value(before), encode_value(after)
    return after - before if isinstance(before, float) and isinstance(after, float) else None


def _perturb_value(value: Any) -> Any:
    return value * (1 - _PERTURBATION) if isinstance(value, float) else value


def _is_product(factor: float | None, job_factor: float | None) -> bool:
    """Return whether an edit may have multiplied the value.

    That leaves a power of the job's factor, or a number with few digits, as a program has them. So
    does a subtraction's difference.
    """
    if factor is None or not 0 < factor < math.inf:
        return False
    candidates = [float(f"{factor:.6g}"), 1 / float(f"{1 / factor:.6g}")]
    if job_factor and job_factor > 0 and job_factor != 1:
        candidates.append(job_factor ** round(math.log(factor, job_factor)))
    return any(math.isclose(factor, item, rel_tol=_PRODUCT_TOLERANCE) for item in candidates)


def _is_close(first: Any, second: Any) -> bool:
    """Return False unless both are numbers, or sequences of them."""
    first, second = encode_value(first), encode_value(second)
    if isinstance(first, float) and isinstance(second, float):
        return math.isclose(first, second)
    return first is not None and bool(first == second)
