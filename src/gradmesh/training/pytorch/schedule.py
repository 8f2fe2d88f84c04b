"""The hyperparameters of a job, as a function of its position.

They start with the program's initial values. Each round applies the loop's edits, which its entry
has, and then the real schedulers take their step.
"""

import warnings
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from gradmesh.errors import InputError
from gradmesh.training.pytorch.optimizer_state import find_wrapped_objects
from gradmesh.training.pytorch.serialization import ValuePacker, assign_item

# Packed values with the keys "group/OPTIMIZER/GROUP/NAME", "scheduler/INDEX/NAME",
# "loop_state/NAME" and "requires_grad". In a difference, a removed item has the value `_DELETED`.
# ["original", value] is a mutable object that the program created the item with, and may refer to.
Settings = dict[str, Any]

MAX_EDIT_COUNT = 1024
_REPLAY_INTERVAL = 4096
_DELETED = ["deleted"]
_GRADIENT_FLAGS = "requires_grad"
_MUTABLE_TYPES = {list, dict, Counter, defaultdict, Tensor}


class LastEdit(NamedTuple):
    """The round of an edit, and the earlier values of its items."""

    position: int
    replaced: Settings


def compute_difference(before: Settings, after: Settings) -> Settings:
    if before == after:
        return {}
    # The values of a tensor can include NaN.
    return dict.fromkeys(before.keys() - after.keys(), _DELETED) | {
        key: value
        for key, value in after.items()
        if (previous := before.get(key, _DELETED)) != value and repr(previous) != repr(value)
    }


def apply_difference(settings: Settings, difference: Settings) -> Settings:
    if not difference:
        return settings
    return {key: value for key, value in (settings | difference).items() if value != _DELETED}


def select_loop_state(settings: Settings) -> Settings:
    return {key: value for key, value in settings.items() if key.startswith("loop_state/")}


def is_state_dict(packed: object) -> bool:
    return isinstance(packed, list) and packed[:1] == ["state_dict"]


class ProgramSettings:
    """Reads and writes the objects that hold `Settings`. `current` is the last result of either."""

    def __init__(
        self,
        parameters: Mapping[int, Tensor],
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        loop_state: dict[str, Any],
    ) -> None:
        self._parameters = parameters
        self._packer = ValuePacker(parameters, copies_tensors=True)
        # A wrapper usually shares the list of its optimizer.
        wrapped = find_wrapped_objects(optimizers, Optimizer)
        self._optimizers = list({id(item.param_groups): item for item in wrapped}.values())
        self._schedulers = find_wrapped_objects(schedulers, LRScheduler)
        self._loop_state = loop_state
        # A loop that adds a group to a `LambdaLR` appends a function, which no state can hold.
        self._functions: list[list[object]] = [[] for _ in self._schedulers]
        self._originals = {prefix: dict(items) for prefix, items in self._list_owners()}
        self.read_values()

    def read_values(self) -> Settings:
        settings: Settings = {_GRADIENT_FLAGS: [p.requires_grad for p in self._parameters.values()]}
        for prefix, items in self._list_owners():
            settings |= self._packer.pack_items(items, prefix)
            for name, original in self._get_originals(prefix).items():
                is_kept = type(original) in _MUTABLE_TYPES and items.get(name) is original
                if is_kept and (key := f"{prefix}{name}") in settings:
                    settings[key] = ["original", settings[key]]
        for index, scheduler in enumerate(self._schedulers):
            if functions := getattr(scheduler, "lr_lambdas", None):
                self._functions[index][: len(functions)] = functions
                settings[f"scheduler/{index}/lr_lambdas"] = ["functions", index, len(functions)]
        for name, value in self._loop_state.items():
            if (key := f"loop_state/{name}") not in settings:
                state = value.state_dict() if hasattr(value, "state_dict") else value
                settings[key] = ["state_dict", self._packer.pack_value(state)]
        self.current = settings
        return settings

    def write_values(self, settings: Settings) -> None:
        if not (difference := compute_difference(self.current, settings)):
            return
        flags = difference.pop(_GRADIENT_FLAGS, ())
        for parameter, flag in zip(self._parameters.values(), flags, strict=False):
            parameter.requires_grad = flag
        for key, packed in difference.items():
            items, name = self._locate_item(key)
            match packed:
                case ["deleted"]:
                    items.pop(name, None)
                case ["state_dict", state]:
                    items[name].load_state_dict(self._packer.unpack_value(state))
                case ["functions", index, count]:
                    items[name] = self._functions[index][:count]
                case ["original", value]:
                    items[name] = self._get_originals(key.removesuffix(name)).get(name)
                    assign_item(items, name, self._packer.unpack_value(value))
                case _:
                    items[name] = self._packer.unpack_value(packed)
        for optimizer in self._optimizers:
            optimizer.param_groups[:] = [
                item for item in optimizer.param_groups if "params" in item
            ]
        self.read_values()

    def _list_owners(self) -> Iterator[tuple[str, dict[str, Any]]]:
        for index, optimizer in enumerate(self._optimizers):
            for group_index, group in enumerate(optimizer.param_groups):
                yield f"group/{index}/{group_index}/", group
        for index, scheduler in enumerate(self._schedulers):
            yield f"scheduler/{index}/", vars(scheduler)
        yield "loop_state/", self._loop_state

    def _get_originals(self, prefix: str) -> dict[str, Any]:
        """An added group shares the objects in its optimizer's `defaults`."""
        if prefix in self._originals:
            return self._originals[prefix]
        return getattr(self._optimizers[int(prefix.split("/")[1])], "defaults", {})

    def _locate_item(self, key: str) -> tuple[dict[str, Any], str]:
        kind, path = key.split("/", 1)
        if kind == "loop_state":
            return self._loop_state, path
        index, path = path.split("/", 1)
        if kind == "scheduler":
            return vars(self._schedulers[int(index)]), path
        group_index, name = path.split("/", 1)
        optimizer = self._optimizers[int(index)]
        while len(optimizer.param_groups) <= int(group_index):
            defaults = getattr(optimizer, "defaults", {})
            names = defaults.keys() - self._packer.pack_items(defaults, "")
            optimizer.param_groups.append({name: defaults[name] for name in names})
        return optimizer.param_groups[int(group_index)], name


class Schedule:
    """Every worker with the same log has the same `export_content`.

    Attributes:
        position: The round that follows the last step.
        edits: What the loop changed in each round. Beyond `MAX_EDIT_COUNT`, close ones are merged.
        last_edit: The latest one that did not come from a program's first iteration.
        lacks_functions: Whether the last load needs objects that only the loop can create.
    """

    def __init__(
        self,
        program: ProgramSettings,
        schedulers: Sequence[LRScheduler],
        round_count: int,
        scheduler_rounds: int,
    ) -> None:
        if any(isinstance(scheduler, ReduceLROnPlateau) for scheduler in schedulers):
            raise InputError(
                "ReduceLROnPlateau needs a loss for its step; use a scheduler that depends only on "
                "the step count, or put it in loop_state and step it in the loop"
            )
        self._program = program
        self._schedulers = schedulers
        self._type_names = [type(scheduler).__name__ for scheduler in schedulers]
        self._round_count = round_count
        self._scheduler_rounds = scheduler_rounds
        self.position = 0
        self.edits: dict[int, Settings] = {}
        self.last_edit: LastEdit | None = None
        self.initial = self._settings = program.current
        self.lacks_functions = False
        self._rewound: dict[int, Settings] = {}
        # Earlier results of `_replay_rounds`, at each `_REPLAY_INTERVAL`, and what they came from.
        self._replayed: list[Settings] = []
        self._replay_inputs: dict[int, Settings] = {}

    def get_settings(self, position: int) -> Settings:
        """Return those before the edits of a round. What the optimizer changes is not rewound."""
        if position == self.position:
            return self._settings
        if position not in self._rewound:
            replayed = dict(self._replay_rounds({position, self.position}))
            difference = compute_difference(replayed[self.position], replayed[position])
            self._rewound = {position: apply_difference(self._settings, difference)}
        return self._rewound[position]

    def start_step(self, position: int, edits: Settings, *, is_first_iteration: bool) -> None:
        settings = self.get_settings(position)
        if position < self.position:
            self.edits = {key: item for key, item in self.edits.items() if key < position}
            if self.last_edit and self.last_edit.position >= position:
                self.last_edit = None
        if edits:
            if not is_first_iteration:
                replaced = {key: settings.get(key, _DELETED) for key in edits}
                self.last_edit = LastEdit(position, replaced)
            self.edits[position] = edits
        if len(self.edits) > MAX_EDIT_COUNT:
            self._merge_closest_edits()
        self._program.write_values(apply_difference(settings, edits))
        self.position = position

    def finish_step(self, position: int) -> None:
        self._step_schedulers(position)
        self.position, self._settings, self._rewound = position + 1, self._program.read_values(), {}

    def export_content(self) -> dict[str, Any]:
        return {
            "position": self.position,
            "scheduler_types": self._type_names,
            "initial_settings": self.initial,
            "settings": self._settings,
            "edits": list(self.edits.items()),
            "last_edit": self.last_edit,
        }

    def load_content(self, content: dict[str, Any]) -> None:
        if content["scheduler_types"] not in (None, self._type_names):
            raise InputError(
                f"the job's state has the schedulers {content['scheduler_types']}, but the program "
                f"has {self._type_names}; use the same ones on every worker and at every start"
            )
        self.position, self.edits, self._rewound = content["position"], dict(content["edits"]), {}
        self.last_edit = content["last_edit"] and LastEdit(*content["last_edit"])
        self.initial, self._settings = (
            content["initial_settings"] or self.initial,
            content["settings"],
        )
        if content["initial_settings"] is None:
            ((_, replayed),) = self._replay_rounds({self.position})
            self._program.write_values(replayed | self._settings)
            self._settings = self._program.current
        self._program.write_values(self._settings)
        self.lacks_functions = bool(compute_difference(self._program.current, self._settings))

    def _merge_closest_edits(self) -> None:
        """A merged edit counts from the round of the next one."""
        positions = list(self.edits)
        indexes = range(0, len(positions) - 2, 2)
        closest = sorted(indexes, key=lambda index: positions[index + 1] - positions[index])
        for index in closest[: len(closest) // 2]:
            earlier, later = positions[index : index + 2]
            self.edits[later] = self.edits.pop(earlier) | self.edits[later]

    def _replay_rounds(self, positions: set[int]) -> Iterator[tuple[int, Settings]]:
        program, inputs = self._program, {-1: self.initial, **self.edits}
        keys = inputs.keys() | self._replay_inputs.keys()
        changed = [key for key in keys if inputs.get(key) != self._replay_inputs.get(key)]
        last_valid = min([*changed, *positions])
        del self._replayed[last_valid // _REPLAY_INTERVAL + 1 :]
        self._replayed, self._replay_inputs = self._replayed or [self.initial], inputs
        program.write_values(self._replayed.pop())
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", ".*`optimizer.step", UserWarning)
            for position in range(len(self._replayed) * _REPLAY_INTERVAL, max(positions)):
                if position % _REPLAY_INTERVAL == 0:
                    self._replayed.append(program.read_values())
                if position in positions:
                    yield position, program.read_values()
                if edits := self.edits.get(position):
                    program.write_values(apply_difference(program.read_values(), edits))
                self._step_schedulers(position)
        yield max(positions), program.read_values()

    def _step_schedulers(self, position: int) -> None:
        if (position + 1) % self._scheduler_rounds == 0 and position + 1 < self._round_count:
            for scheduler in self._schedulers:
                scheduler.step()
