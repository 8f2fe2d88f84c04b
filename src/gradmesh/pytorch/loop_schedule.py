"""The user's optimizers as a function of the round, with the edits that their loop has made.

An edit belongs to a round, so it is undone and redone when rounds repeat. A restarted or slow loop
makes an edit later than the job did. The job's record then moves it to its true round.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from itertools import zip_longest
from typing import Any, NamedTuple

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.errors import InputError
from gradmesh.training.pytorch.optimizer_copies import (
    Group,
    copy_group,
    copy_groups,
    find_group_changes,
)
from gradmesh.training.pytorch.schedule import ClockSchedule

# The index of the optimizer and of the group, and the item's name.
ItemKey = tuple[int, int, str]
# The name of the pseudo-item whose origin is the round in which the group was added.
ADDITION = ""
# One loop may have divided its rate by 10 before another has, or be further in its warm-up.
MAX_RATE_RATIO = 16
MAX_PEAK_RATIO = 2
GRADIENT_FLAG = "requires_grad"
# The edits of one rate that a loop retains. They reach further back than its checkpoints.
_MAX_EDIT_COUNT = 2560


class Origin(NamedTuple):
    """The round in which a loop set an item. `value` is None unless it is a number.

    Attributes:
        earlier: The rounds and values of the job's earlier edits.
        truncated_round: That of the first edit, if `earlier` has lost its oldest entries.
        factor: By which the edit changed a rate that the loop had also set in the previous round.
    """

    round: int
    value: float | None
    earlier: tuple[tuple[int, float | None], ...] = ()
    truncated_round: int | None = None
    factor: float | None = None

    def select_values(self, start: int, stop: int) -> dict[int, float | None]:
        """Return the edits from round `start` to before `stop`, by round."""
        edits = (*self.earlier, (self.round, self.value))
        return {edit_round: value for edit_round, value in edits if start <= edit_round < stop}

    def select_rounds(self, start: int, stop: int) -> "Origin | None":
        """Return the latest edit from round `start` to before `stop`."""
        values = self.select_values(start, stop)
        return Origin(max(values), values[max(values)]) if values else None


class _GradientFlags(Optimizer):
    """Has a group for each tensor's `requires_grad`, so that a change of it is an edit too."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        super().__init__([{"params": []} for _ in tensors], {})
        self._tensors = tensors
        self.read_flags()

    def read_flags(self) -> None:
        for group, tensor in zip(self.param_groups, self._tensors, strict=True):
            group[GRADIENT_FLAG] = tensor.requires_grad

    def write_flags(self) -> None:
        for group, tensor in zip(self.param_groups, self._tensors, strict=True):
            tensor.requires_grad_(group[GRADIENT_FLAG])


class LoopSchedule(ClockSchedule):
    """Call `start_round` before the loop's body, and `record_edits` after it.

    Attributes:
        origins: That of the latest edit of each item, or None if the loop sets it in every round
            and it is no learning rate.
    """

    def __init__(
        self,
        parameters: Sequence[Tensor],
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        interval: int,
    ) -> None:
        self._flags = _GradientFlags(parameters)
        optimizers = [*optimizers, self._flags]
        super().__init__(schedulers, interval, optimizers)
        self.origins: dict[ItemKey, Origin | None] = {}
        self._edits: dict[ItemKey, dict[int, Any]] = {}
        self._additions: dict[tuple[int, int], tuple[int, Group]] = {}
        self._known_groups = list(map(copy_groups, optimizers))
        # The loop has skipped the rounds between these two.
        self._previous_round = self._started_round = -1
        # The loop has run no round from this one to before `_started_round`.
        self._first_skipped_round = 0
        # The job's edits in skipped rounds. None starts a range of rounds with an unknown rate.
        self.job_rates: dict[ItemKey, dict[int, Any]] = {}
        # The job's rates in the first round of a restarted loop, which may edit after its `step`.
        self.step_rates: dict[tuple[int, int, int], Any] = {}
        # The round from which a restarted loop's value replaces a known one of the job.
        self._override_rounds: dict[ItemKey, int] = {}
        self._factors: dict[ItemKey, float | None] = {}
        # Whether the loop's latest step was in this round or in the previous one, without a repeat.
        self._is_in_sequence = True

    def start_round(self, position: int) -> None:
        self._is_in_sequence = position in (0, self._started_round + 1)
        if position != self._started_round:
            self._previous_round = self._started_round if self._started_round < position else -1
            self._first_skipped_round = max(self._first_skipped_round, self._started_round + 1)
        self._started_round = position
        for key, override_round in list(self._override_rounds.items()):
            if position < override_round:
                # That value can be from before the loop caught up with the job's edit.
                self.job_rates[key].pop(self._override_rounds.pop(key), None)
        self.set_round(position)
        for (index, group_index, name), values in (*self.job_rates.items(), *self._edits.items()):
            # Unlike other edits, these must precede the backward pass.
            if name == GRADIENT_FLAG and values.get(position) is not None:
                self._update_group(index, group_index, {name: values[position]})
        for key in (key for key in self._list_unknown_items() if key[2] == "lr"):
            # An assignment then shows as an edit, also if the rate happens to have that value.
            rate = self._get_group(key).get("lr", 0.0)
            self._update_group(*key[:2], {"lr": rate * (1 + 2**-20) + 1e-30})
        self._flags.write_flags()
        self._known_groups = list(map(copy_groups, self._optimizers))

    def is_group_active(self, optimizer_index: int, group_index: int) -> bool:
        """Return False in a repeat of rounds before the group was added."""
        addition = self._additions.get((optimizer_index, group_index))
        return addition is None or addition[0] <= self.round

    def has_unknown_rate(self) -> bool:
        """Return True in a repeat of skipped rounds for which the job has no usable rate."""
        return bool(self._list_unknown_items())

    def _list_unknown_items(self) -> list[ItemKey]:
        keys = []
        for key, job_rates in self.job_rates.items():
            if self.round in self._edits.get(key, {}) or None not in job_rates.values():
                continue
            rates = job_rates | self._edits.get(key, {})
            rounds = [edit_round for edit_round in rates if edit_round <= self.round]
            if rounds and rates[max(rounds)] is None:
                keys.append(key)
        return keys

    def record_edits(
        self, job_origins: Mapping[ItemKey, Origin], *, is_setup: bool
    ) -> set[ItemKey]:
        """Return the items that the loop has set since the previous call of any method."""
        self._flags.read_flags()
        changes: dict[ItemKey, Any] = {}
        rates: dict[ItemKey, Any] = {}
        factors: dict[ItemKey, float] = {}
        first_round = self.round
        for index, groups in enumerate(map(copy_groups, self._optimizers)):
            pairs = zip_longest(self._known_groups[index], groups, fillvalue=Group())
            for group_index, (known, group) in enumerate(pairs):
                items = find_group_changes(known, group)
                changes |= {(index, group_index, name): value for name, value in items.items()}
                for name in (items if is_setup else group).keys() - {"params"}:
                    if group[name] is not None:
                        rates[index, group_index, name] = group[name]
                if items.get("lr") is not None and known.get("lr"):
                    factors[index, group_index, "lr"] = float(items["lr"] / known["lr"])
                if not known:
                    origin = job_origins.get(key := (index, group_index, ADDITION))
                    added_round = min(max(origin.round, 0), self.round) if origin else self.round
                    del items["params"]
                    self._additions[index, group_index] = added_round, items
                    self.origins[key] = Origin(added_round, None)
                    first_round = min(first_round, added_round)
        edits = {key: value for key, value in changes.items() if key[2] != "params"}
        # A flag that the program sets before its loop holds from round 0, whatever followed it.
        flags = (key for key in edits if is_setup and key[2] == GRADIENT_FLAG)
        job_origins = {**job_origins, **{key: Origin(0, float(edits[key])) for key in flags}}
        for key in edits.keys() & self.job_rates.keys():
            self.job_rates[key].pop(self.round, None)
            if key[2] == "lr":
                self.step_rates.pop((*key[:2], self.round), None)
        scaled = {} if is_setup else self._select_scaled_rates(factors, job_origins)
        movable = {key: value for key, value in edits.items() if key not in scaled}
        moved = self._move_edits(movable, job_origins, first_round)
        for key, value in edits.items():
            if key in moved:
                self._edits[key].pop(self.round, None)
            elif key[2] == "lr":
                is_repeated = self.round - 1 in self._edits.get(key, {}) and self._is_in_sequence
                self._factors[key] = factors.get(key) if is_repeated or key in scaled else None
                self._record_rate(key, value)
            else:
                values = self._edits.setdefault(key, {})
                is_repeated = self._previous_round in values
                values.pop(self._previous_round, None)
                values[self.round] = value
                origin = Origin(self.round, _convert_number(value))
                self.origins[key] = None if is_repeated else origin
        self.origins |= moved
        self._add_earlier_rates(rates, job_origins, edits)
        self._rescale_rates(scaled)
        self._apply_edits()
        self._known_groups = list(map(copy_groups, self._optimizers))
        self._is_in_sequence |= not is_setup
        return set(changes)

    def _record_rate(self, key: ItemKey, rate: Any) -> None:
        """The oldest edits become a range of rounds with an unknown rate."""
        own_rates, job_rates = self._edits.setdefault(key, {}), self.job_rates.get(key, {})
        own_rates[self.round] = rate
        self.origins[key] = Origin(self.round, _convert_number(rate), factor=self._factors[key])
        if len(own_rates) + len(job_rates) > 2 * _MAX_EDIT_COUNT:
            rounds = sorted(own_rates.keys() | job_rates.keys())
            for edit_round in rounds[:-_MAX_EDIT_COUNT]:
                job_rates.pop(edit_round, None)
                if edit_round != self.round:
                    own_rates.pop(edit_round, None)
            self.job_rates[key] = job_rates | {rounds[0]: None}

    def _select_scaled_rates(
        self, factors: Mapping[ItemKey, float], job_origins: Mapping[ItemKey, Origin]
    ) -> dict[ItemKey, float]:
        """Select the edits that have the factor of one step, although the round has jumped.

        Such a loop multiplies its rate in every step, so it has started from an outdated one.
        """
        selected = {}
        for key, factor in ({} if self._is_in_sequence else factors).items():
            candidates = self._factors.get(key), job_origins.get(key, Origin(0, None)).factor
            if any(math.isclose(factor, other) for other in candidates if other):
                selected[key] = factor
        return selected

    def _rescale_rates(self, factors: Mapping[ItemKey, float]) -> None:
        """Apply `factors` to the rates that the job had before this round's edit."""
        if not factors:
            return
        self.set_round(self.round - 1)
        is_unknown = factors.keys() & self._list_unknown_items()
        self.set_round(self.round + 1)
        if is_unknown:
            raise InputError(
                f"the learning rate of round {self.round} is unknown: the loop multiplies it in "
                "every step, and the job repeats rounds that are older than its record of the "
                "rates; compute the rate from optimizer.round, or pass a scheduler instead"
            )
        for key, factor in factors.items():
            self._record_rate(key, self._get_group(key)["lr"] * factor)

    def _move_edits(
        self, edits: dict[ItemKey, Any], job_origins: Mapping[ItemKey, Origin], first_round: int
    ) -> dict[ItemKey, Origin]:
        """Record those of `edits` that the job made in a skipped round, and return their origins.

        The job's value must be the loop's, or lead to it, so a leader cannot inject another one.
        """
        moved = {
            key: origin
            for key in edits.keys() & job_origins.keys()
            if (origin := job_origins[key].select_rounds(self._previous_round + 1, self.round))
            and origin.round not in self._edits.get(key, {})
        }
        first_round = min([first_round, *(origin.round for origin in moved.values())])
        current_round = self.round
        while first_round < current_round:
            derived = {key for key in moved if moved[key].value != _convert_number(edits[key])}
            for key, origin in moved.items():
                is_rate = key in derived and key[2] == "lr" and origin.value is not None
                value = origin.value if is_rate else edits[key]
                self._edits.setdefault(key, {})[origin.round] = value
            self.set_round(first_round)
            self.set_round(current_round)
            unexplained = [key for key in derived if not self._has_rate(key, edits[key])]
            if not unexplained:
                break
            for key in unexplained:
                del self._edits[key][moved.pop(key).round]
        return moved

    def _add_earlier_rates(
        self,
        rates: Mapping[ItemKey, Any],
        job_origins: Mapping[ItemKey, Origin],
        edits: Mapping[ItemKey, Any],
    ) -> None:
        """A loop that catches up makes several edits at once, and shows only the final `rates`.

        Skipped rounds get the job's values of every item. A rate far above the loop's is unknown.
        """
        start = self._first_skipped_round
        first_round = current_round = self.round
        unedited_keys: list[ItemKey] = []
        for key in rates.keys() & job_origins.keys():
            origin, own_edits = job_origins[key], self._edits.get(key, {})
            values = origin.select_values(start, current_round)
            if origin.truncated_round is not None and origin.earlier:
                unknown_round = max(start, origin.truncated_round)
                if unknown_round < min(origin.earlier[0][0], current_round):
                    values[unknown_round] = None
            rounds = values.keys() - own_edits.keys() - self.job_rates.get(key, {}).keys()
            if not rounds:
                continue
            job_rates = self.job_rates.setdefault(key, {})
            accept_value = self._bind_value_check(key, rates[key])
            job_rates |= {edit_round: accept_value(values[edit_round]) for edit_round in rounds}
            if key not in edits and not (origin.factor and start == 0):
                # The loop's edits may cancel out, so its own rate holds from the current round.
                # But a restarted loop does not catch up with edits that it makes in every step.
                job_rates[current_round] = rates[key]
                if start == 0 and job_rates[max(rounds)] is not None:
                    self._override_rounds[key] = current_round
                    if key[2] == "lr":
                        unedited_keys.append(key)
            first_round = min(first_round, *rounds)
        # The replay replaces the checkpoints.
        self.set_round(first_round)
        self.set_round(current_round)
        for key in unedited_keys:
            self.step_rates[*key[:2], current_round] = float(self._get_group(key)["lr"])

    def _bind_value_check(self, key: ItemKey, own_value: Any) -> Callable[[float | None], Any]:
        """Return a function that converts the job's value of an item, or gives None if unusable."""
        if key[2] == "lr":
            initial_rates = (group["lr"] for group in self._initial_checkpoint.groups[key[0]])
            own_rates = (
                own_value,
                self._peak_rate,
                *initial_rates,
                *self._edits.get(key, {}).values(),
            )
            max_rate = MAX_RATE_RATIO * max(map(float, own_rates))
            return lambda rate: rate if rate is not None and 0 <= rate <= max_rate else None

        def convert_value(value: float | None) -> Any:
            if value is None or not math.isfinite(value) or _convert_number(own_value) is None:
                return None
            is_integer = isinstance(own_value, int) and value.is_integer()
            return type(own_value)(value) if is_integer else value

        return convert_value

    def _has_rate(self, key: ItemKey, rate: Any) -> bool:
        actual, expected = _convert_number(self._get_group(key)[key[2]]), _convert_number(rate)
        return key[2] == "lr" and bool(actual and expected and math.isclose(actual, expected))

    def _get_group(self, key: ItemKey) -> Group:
        """Return an empty one if the loop has removed the group."""
        groups = self._optimizers[key[0]].param_groups
        return groups[key[1]] if key[1] < len(groups) else {}

    def _advance_round(self) -> None:
        self._apply_edits()
        super()._advance_round()

    def _step_schedulers(self) -> None:
        super()._step_schedulers()
        self._reset_later_groups()

    def _restore_checkpoint(self, max_round: int) -> None:
        super()._restore_checkpoint(max_round)
        self._reset_later_groups()

    def _reset_later_groups(self) -> None:
        for key, (added_round, items) in self._additions.items():
            if self.round <= added_round:
                self._update_group(*key, items)

    def _apply_edits(self) -> None:
        """This follows the loop's body, which may repeat an edit such as `lr *= 0.1` itself."""
        for (index, group_index, name), rates in self.job_rates.items():
            if (rate := rates.get(self.round)) is not None:
                self._update_group(index, group_index, {name: rate})
        for (index, group_index, name), values in self._edits.items():
            if self.round in values:
                self._update_group(index, group_index, {name: values[self.round]})

    def _update_group(self, index: int, group_index: int, items: Group) -> None:
        # The loop may have removed the group.
        for group in self._optimizers[index].param_groups[group_index : group_index + 1]:
            group.update(copy_group(items))


def _convert_number(value: Any) -> float | None:
    is_scalar_tensor = isinstance(value, Tensor) and value.numel() == 1
    return float(value) if is_scalar_tensor or isinstance(value, int | float) else None
