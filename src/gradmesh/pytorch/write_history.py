"""The occasional writes of a loop, which a flag of its own can prevent it from repeating."""

from dataclasses import dataclass
from typing import NamedTuple

from torch import Tensor

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.training.pytorch.replica import (
    FIRST_WRITE,
    LATER_WRITE,
    MAX_WRITE_COUNT,
    OPTIMIZER_STATE_NAME,
    Replica,
)
from gradmesh.training.pytorch.schedule import Settings, select_loop_state

# The newest writes keep a copy of their tensors.
_MAX_COPY_COUNT = 16
# Each has a copy of the model.
_MAX_EXAMPLE_COUNT = 4
# A departure in the round of a write plans its restore point before the write.
_REPORTED_ROUND_COUNT = 2


@dataclass(slots=True)
class _Write:
    """`samples` are those of all parameters before the write, and `values` are its results."""

    names: set[str]
    samples: dict[str, bytes]
    values: dict[str, Tensor]
    loop_state: Settings
    kind: int
    is_repeatable: bool


class WriteExample(NamedTuple):
    """The inputs of a body that wrote `names`. For these, only a flag prevents a repeat."""

    names: set[str]
    position: int
    step_index: int
    settings: Settings
    parameters: FloatVector


class WriteHistory:
    """A write is occasional unless two consecutive rounds have written its tensor."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._writes: dict[int, _Write] = {}
        self._continuous_names: set[str] = set()
        self._probed_names: set[str] = set()
        self._repeatable_names: set[str] = set()
        # The first two rounds that have written each tensor.
        self._positions: dict[str, list[int]] = {}
        # The latest round and what it has written.
        self._position: int | None = None
        self._names: set[str] = set()
        self._omitted_names: set[str] = set()
        self._examples: list[WriteExample] = []
        self._example_names: set[str] = set()
        # From before the latest body, the parameters whose next write gives an example.
        self._earlier_values: dict[str, Tensor] = {}

    def copy_parameters(self) -> None:
        """Call it before the first body of each run of a round."""
        names = self._positions.keys() - self._example_names - self._continuous_names
        flat_module = self._replica.flat_module
        # A copy of a table would take longer than its round.
        names -= set(flat_module.layout.sparse_names)
        parameters = flat_module.module.named_parameters() if names else ()
        self._earlier_values = {n: item.detach().clone() for n, item in parameters if n in names}

    def record_example(self, position: int, step_index: int, settings: Settings) -> None:
        """Call it after `record_round`."""
        write = self._writes.get(position)
        names = write.names & self._replica.written_samples.keys() if write else set()
        names = {name for name in names - self._example_names if len(self._positions[name]) > 1}
        self._example_names |= names
        if names and len(self._examples) < _MAX_EXAMPLE_COUNT:
            parameters = self._replica.read_model(self._earlier_values)
            self._examples.append(WriteExample(names, position, step_index, settings, parameters))

    def take_examples(self) -> list[WriteExample]:
        """Remove and return those of the tensors that have a write which the model has lost."""
        positions = self._writes.keys() - self._replica.write_kinds.keys()
        names = {name for position in positions for name in self._writes[position].names}
        examples = [example for example in self._examples if example.names & names]
        self._examples = [example for example in self._examples if not example.names & names]
        return examples

    def record_probe(self, example: WriteExample) -> None:
        self._repeatable_names |= example.names & self._replica.written_samples.keys()

    def get_kind(self, position: int) -> int:
        return self._writes[position].kind if position in self._writes else 0

    def prevents_restore(self, position: int) -> bool:
        """Return whether the rounds before `position` have a write that a repeat could lack."""
        writes = map(self._writes.get, range(position - _REPORTED_ROUND_COUNT, position))
        return any(write and not write.is_repeatable for write in writes)

    def needs_second_body(self, position: int) -> bool:
        """Return whether that could show that this round's write has no flag."""
        write = self._writes.get(position)
        if not write or write.is_repeatable or position in self._replica.write_kinds:
            return False
        if write.names <= self._probed_names:
            return False
        # After a write to a parameter, a buffer's omitted value would look like another model's.
        buffer_names = self._replica.flat_module.get_buffers().keys()
        return write.names <= buffer_names or write.names.isdisjoint(buffer_names)

    def record_second_body(self, position: int) -> None:
        write = self._writes[position]
        self._probed_names |= write.names
        if write.names <= self._replica.written_samples.keys():
            write.is_repeatable = True
            self._repeatable_names |= write.names

    def record_round(self, position: int, edits: Settings, *, has_written: bool) -> None:
        """Call it after the first body of each run of a round.

        `has_written` is whether the parameters had the round's writes before that body.
        """
        replica, previous, loop_state = self._replica, self._position, select_loop_state(edits)
        names = set(replica.written_samples)
        if previous == position - 1:
            self._continuous_names |= names & self._names
            if (write := self._writes.get(previous)) and not self._list_names(write):
                del self._writes[previous]
        self._names = names | self._names if previous == position else names
        self._position, self._omitted_names = position, set()
        if position in replica.write_kinds:
            return
        if (write := self._writes.get(position)) and write.loop_state == loop_state:
            self._omitted_names = set() if has_written else self._list_names(write) - names
            if has_written or self._omitted_names:
                return
        self._writes.pop(position, None)
        # The first round of a process includes the program's setup.
        if previous is not None and (names := names - self._continuous_names):
            self._add_write(position, names, loop_state)

    def find_omitted_values(self, position: int) -> dict[str, Tensor]:
        """Return the results of the round's earlier write that the model and the body lack.

        On another model, a write without a flag can rightly be absent, and only a tensor's single
        write is assigned. Raise InputError for any other.
        """
        replica, write = self._replica, self._writes.get(position)
        if not write or position in replica.write_kinds:
            return {}
        # Unlike a parameter, a buffer keeps only what the last body has written.
        buffer_names = self._list_names(write) & replica.flat_module.get_buffers().keys()
        names = (self._omitted_names | buffer_names) - replica.written_samples.keys()
        values = write.values
        if names and write.samples != (samples := self._read_samples()):
            recurring_names = {name for name in names if len(self._positions[name]) > 1}
            names -= recurring_names & self._repeatable_names
            write.names -= recurring_names & self._repeatable_names
            values = {name: values[name] for name in values.keys() - recurring_names}
        for name in sorted(names):
            if name not in values or write.samples.get(name) != samples.get(name):
                raise InputError(
                    f"round {position} is repeated, but the loop does not write {name!r} again; "
                    "run the program again to resume. If a flag prevents that write, keep it in "
                    "loop_state"
                )
        return {name: values[name] for name in names}

    def _read_samples(self) -> dict[str, bytes]:
        """Return those from before the last body."""
        samples, written = self._replica.read_samples(), self._replica.written_samples
        return {name: written.get(name, sample) for name, sample in samples.items()}

    def _add_write(self, position: int, names: set[str], loop_state: Settings) -> None:
        tensors = self._replica.get_written_tensors()
        is_trained = OPTIMIZER_STATE_NAME in names or any(tensors[n].requires_grad for n in names)
        is_first = all(min(self._positions.get(name, [position])) >= position for name in names)
        for name in names:
            self._positions[name] = sorted({*self._positions.get(name, ()), position})[:2]
        has_no_flag = bool(loop_state) or names <= self._repeatable_names
        self._writes[position] = _Write(
            names,
            self._read_samples(),
            {name: tensors[name].detach().clone() for name in names & tensors.keys()},
            loop_state,
            FIRST_WRITE if is_first else LATER_WRITE,
            is_repeatable=has_no_flag or (is_first and not is_trained),
        )
        for write in list(self._writes.values())[:-_MAX_COPY_COUNT]:
            write.values, write.samples = {}, {}
        if len(self._writes) > MAX_WRITE_COUNT:
            del self._writes[next(iter(self._writes))]

    def _list_names(self, write: _Write) -> set[str]:
        return write.names - self._continuous_names
