"""The user's optimizers as a function of the round, with the edits that their loop has made.

An edit belongs to a round, so it is undone and redone when rounds repeat.
"""

from collections.abc import Collection, Mapping, Sequence
from itertools import chain, repeat, zip_longest
from numbers import Real
from typing import Any, NamedTuple

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.pytorch.mutable_items import MutableItems
from gradmesh.training.pytorch.optimizer_copies import (
    Group,
    ItemKey,
    copy_group,
    copy_groups,
    find_group_changes,
)
from gradmesh.training.pytorch.schedule import ClockSchedule

# The name of the pseudo-item whose origin is the round in which the group was added.
ADDITION = ""
# Its origin is the first round that the job has a record of. Release 0.4.0 kept none.
RECORD_START = (-1, -1, ADDITION)
# One loop may have divided its rate by 10 before another has, or be further in its warm-up.
MAX_RATE_RATIO = 16
MAX_PEAK_RATIO = 2
GRADIENT_FLAG = "requires_grad"
# The edits of one item that a loop retains. They reach further back than its checkpoints.
_MAX_EDIT_COUNT = 2560
_MAX_SEQUENCE_LENGTH = 4
UNKNOWN = object()
EncodedValue = float | tuple[float, ...] | None


class Origin(NamedTuple):
    """The round in which a loop set an item. `value` is None unless it consists of numbers.

    Attributes:
        earlier: The rounds and values of the job's earlier edits.
        truncated_round: That of the first edit, if `earlier` has lost its oldest entries.
        factor: By which the edit changed a number.
    """

    round: int
    value: EncodedValue
    earlier: tuple[tuple[int, EncodedValue], ...] = ()
    truncated_round: int | None = None
    factor: float | None = None

    def select_values(self, start: int, stop: int, record_start: int) -> dict[int, Any]:
        """Return the edits from round `start` to before `stop`, by round."""
        edits: list[tuple[int, Any]] = [*self.earlier, (self.round, self.value)]
        unknown_round = 0 if edits[0][0] <= record_start < stop else self.truncated_round
        if unknown_round is not None and max(start, unknown_round) < edits[0][0]:
            edits.append((max(start, unknown_round), None))
        return {
            edit_round: UNKNOWN if value is None else value
            for edit_round, value in edits
            if start <= edit_round < stop
        }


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
    """The groups have the values from before the current round's edits."""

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
        # Each item's edits by round. `UNKNOWN` holds until the next one.
        self.edits: dict[ItemKey, dict[int, Any]] = {}
        # Whether this run has edited a tensor or list that did not have the round's value.
        self.has_outdated_edit = False
        self._additions: dict[tuple[int, int], tuple[int, Group]] = {}
        self._known_groups = list(map(copy_groups, optimizers))
        self._mutable_items = {item: MutableItems(item.param_groups) for item in optimizers[:-1]}
        self._initial_values = self.copy_values()
        self._incomplete_keys: set[ItemKey] = set()
        # The first round whose edits the checkpoints may lack.
        self._first_changed_round: int | None = None

    def copy_values(self) -> dict[ItemKey, Any]:
        return {
            (index, group_index, name): value
            for index, optimizer in enumerate(self._optimizers)
            for group_index, group in enumerate(optimizer.param_groups)
            for name, value in copy_group(group).items()
            if name != "params"
        }

    def prepare_groups(self, overrides: Mapping[ItemKey, Any]) -> dict[ItemKey, Any]:
        """Set and return the values with which the loop's body starts."""
        for key, value in self.get_round_values().items():
            # Unlike other edits, these must precede the backward pass.
            if key[2] == GRADIENT_FLAG:
                self._set_value(key, value)
        for key, value in overrides.items():
            # `read_changes` needs a float object that the program does not have.
            self._set_value(key, value + 0.0 if isinstance(value, float) else value)
        for key in self._incomplete_keys:
            if key[2] == "lr" and self.is_unknown(key, self.round):
                # An assignment then shows as an edit, also if the rate happens to have that value.
                self._set_value(key, self._get_group(key).get("lr", 0.0) * (1 + 2**-20) + 1e-30)
        self._flags.write_flags()
        self.has_outdated_edit = False
        for optimizer, mutable_items in self._mutable_items.items():
            mutable_items.attach_values(optimizer.param_groups)
        self._known_groups = list(map(copy_groups, self._optimizers))
        return self.copy_values()

    def read_changes(
        self, job_origins: Mapping[ItemKey, Origin], overridden_keys: Collection[ItemKey]
    ) -> tuple[dict[ItemKey, Any], dict[ItemKey, int]]:
        """Return the changed items, and the first round of each added group.

        An overridden float counts also if the loop has assigned an equal one.
        """
        self._flags.read_flags()
        for optimizer, mutable_items in self._mutable_items.items():
            self.has_outdated_edit |= mutable_items.read_values(optimizer.param_groups)
        previous, self._known_groups = self._known_groups, list(map(copy_groups, self._optimizers))
        changes: dict[ItemKey, Any] = {}
        added_rounds = {}
        for index, groups in enumerate(self._known_groups):
            pairs = zip_longest(previous[index], groups, fillvalue=Group())
            for group_index, (known, group) in enumerate(pairs):
                items = find_group_changes(known, group) | {
                    name: value
                    for name, value in group.items()
                    if (index, group_index, name) in overridden_keys
                    and isinstance(value, float)
                    and value is not known.get(name)
                }
                changes |= {(index, group_index, name): value for name, value in items.items()}
                if not known:
                    origin = job_origins.get(key := (index, group_index, ADDITION))
                    added_round = min(max(origin.round, 0), self.round) if origin else self.round
                    del items["params"]
                    self._additions[index, group_index] = added_round, items
                    added_rounds[key] = added_round
                    self._invalidate_checkpoints(added_round)
        return changes, added_rounds

    def add_edits(self, key: ItemKey, values: Mapping[int, Any]) -> None:
        """Edits of earlier rounds take effect in `replay_rounds`. The oldest become unknown."""
        edits = self.edits.setdefault(key, {})
        edits.update(values)
        self._invalidate_checkpoints(min(values))
        if any(value is UNKNOWN for value in values.values()):
            self._incomplete_keys.add(key)
        if len(edits) > 2 * _MAX_EDIT_COUNT:
            rounds = sorted(edits.keys() - {self.round})
            for edit_round in rounds[:-_MAX_EDIT_COUNT]:
                del edits[edit_round]
            if key[2] == "lr":
                self.add_edits(key, {rounds[0]: UNKNOWN})

    def replay_rounds(self) -> None:
        """Undo the changes of the current round, and apply all edits of earlier ones."""
        position, first_round = self.round, self._first_changed_round
        # This refuses a scheduler that the loop has stepped.
        self.set_round(position)
        self._restore_checkpoint(position if first_round is None else min(position, first_round))
        self._step_counts, self._first_changed_round = self._get_step_counts(), None
        self.set_round(position)

    def get_round_values(self) -> dict[ItemKey, Any]:
        values = {key: edits.get(self.round, UNKNOWN) for key, edits in self.edits.items()}
        return {key: value for key, value in values.items() if value is not UNKNOWN}

    def apply_edits(self) -> None:
        """This follows the loop's body, which may repeat an edit such as `lr *= 0.1` itself."""
        for key, value in self.get_round_values().items():
            self._set_value(key, value)

    def list_edit_rounds(self, key: ItemKey, max_round: int) -> list[int]:
        return sorted(item for item in self.edits.get(key, ()) if item <= max_round)

    def match_earlier_edit(self, key: ItemKey, value: Any) -> bool:
        """Return whether round 0 or the latest edit set `value`. One without numbers gets it."""
        if not (rounds := self.list_edit_rounds(key, self.round - 1)):
            return False
        edits, encoded = self.edits[key], encode_value(value)
        if encoded is not None:
            return encoded in map(encode_value, (edits.get(0), edits[rounds[-1]]))
        if is_unknown := edits[rounds[-1]] is UNKNOWN:
            self.add_edits(key, {rounds[-1]: value})
        return is_unknown

    def is_first_reset(self, key: ItemKey, value: Any) -> bool:
        """Return whether `value` is that of round 0, and later edits have set only other ones."""
        initial_value, *later_values = self.list_values(key)
        return bool(later_values) and encode_value(value) == initial_value not in later_values

    def list_values(self, key: ItemKey) -> list[EncodedValue]:
        """Return the value of round 0, and that of each later edit before the current round."""
        edits, rounds = self.edits.get(key, {}), self.list_edit_rounds(key, self.round - 1)
        values = [edits.get(0, self._initial_values.get(key)), *(edits[i] for i in rounds if i)]
        return list(map(encode_value, values))

    def is_group_active(self, optimizer_index: int, group_index: int) -> bool:
        """Return False in a repeat of rounds before the group was added."""
        addition = self._additions.get((optimizer_index, group_index))
        return addition is None or addition[0] <= self.round

    def has_unknown_rate(self) -> bool:
        """Return True if the job has no usable value of an item for this round."""
        return any(self.is_unknown(key, self.round) for key in self._incomplete_keys)

    def is_unknown(self, key: ItemKey, position: int) -> bool:
        if key not in self._incomplete_keys or key[2] not in self._get_group(key):
            return False
        edits = self.edits[key]
        rounds = [position] if position in edits else self.list_edit_rounds(key, position)
        return bool(rounds) and edits[rounds[-1]] is UNKNOWN

    def _get_group(self, key: ItemKey) -> Group:
        """Return an empty one if the loop has removed the group, or has not added it."""
        index, group_index, _ = key
        groups = self._optimizers[index].param_groups if 0 <= index < len(self._optimizers) else []
        return groups[group_index] if 0 <= group_index < len(groups) else {}

    def _set_value(self, key: ItemKey, value: Any) -> None:
        group = self._get_group(key)
        group.update(copy_group({key[2]: decode_value(value, group.get(key[2]))}))

    def _invalidate_checkpoints(self, first_round: int) -> None:
        known = self._first_changed_round
        if first_round < (self.round if known is None else known):
            self._first_changed_round = first_round

    def _advance_round(self) -> None:
        self.apply_edits()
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
                self._get_group((*key, ADDITION)).update(copy_group(items))


def encode_value(value: Any) -> EncodedValue:
    if isinstance(value, tuple | list) and len(value) <= _MAX_SEQUENCE_LENGTH:
        return tuple(map(float, value)) if all(map(_is_number, value)) else None
    return float(value) if _is_number(value) else None


def decode_value(value: Any, current_value: Any) -> Any:
    """Give a value from the job's record the type of `current_value`."""
    if isinstance(value, float) and isinstance(current_value, Tensor):
        return current_value.new_full(current_value.shape, value)
    if isinstance(value, tuple) and type(current_value) in (list, tuple):
        return type(current_value)(map(decode_value, value, chain(current_value, repeat(None))))
    if isinstance(value, float) and isinstance(current_value, int) and value.is_integer():
        return type(current_value)(value)
    return value


def _is_number(value: Any) -> bool:
    return isinstance(value, Real) or (isinstance(value, Tensor) and value.numel() == 1)
