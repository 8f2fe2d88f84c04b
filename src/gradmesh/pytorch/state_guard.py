"""Refuses a loop's changes of `optimizer.state`, which the leader's copy would not follow.

A reset of each entry of an empty state looks like a read. So the first access in a round loads a
copy of the job's entries, and the end of the round compares them.
"""

import sys
import threading
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

from torch.optim import Optimizer

from gradmesh.errors import InputError
from gradmesh.training.pytorch.optimizer_copies import are_items_equal, copy_item

State = dict[Any, Any]


def _observe_method(method: Any, *, is_edit: bool = False) -> Any:
    def call_method(self: "_ObservedState", *args: Any, **kwargs: Any) -> Any:
        self.is_edited |= is_edit
        # A restart would take the job's entries in a checkpoint for those of round 0.
        if sys._getframe(1).f_code.co_name == "state_dict":
            return method(self.copy_own_entries(), *args, **kwargs)
        self.load_job_states()
        return method(self, *args, **kwargs)

    return call_method


class _ObservedState(State):
    __getitem__, __contains__, __iter__, __len__ = map(
        _observe_method, (dict.__getitem__, dict.__contains__, dict.__iter__, dict.__len__)
    )
    get, keys, values, items, update = map(
        _observe_method, (dict.get, dict.keys, dict.values, dict.items, dict.update)
    )
    __delitem__ = _observe_method(dict.__delitem__)
    __setitem__ = _observe_method(dict.__setitem__, is_edit=True)
    pop = _observe_method(dict.pop, is_edit=True)
    clear = _observe_method(dict.clear, is_edit=True)

    def __init__(self, state: State, load_job_states: Callable[[], None]) -> None:
        super().__init__(state)
        self.load_job_states = load_job_states
        self.is_edited = False
        # The items of each entry that came from the job. The loop may keep its own beside them.
        self._job_names: dict[Any, list[Any]] = {}
        self._snapshot: State = {}

    def __missing__(self, key: Any) -> Any:
        return self.setdefault(key, {})

    def __reduce__(self) -> tuple[Any, ...]:
        return defaultdict, (dict, self.copy_own_entries())

    def copy_own_entries(self) -> State:
        """Return the state as it would be without the job's items."""
        state: State = defaultdict(dict, super().items())
        for key, names in self._job_names.items():
            entry = {name: item for name, item in state.pop(key, {}).items() if name not in names}
            if entry := entry | self._replaced_items[key]:
                state[key] = entry
        return state

    def load_entries(self, state: State) -> None:
        entries = {key: entry for key, entry in state.items() if isinstance(entry, dict)}
        own_state, self._replaced_items = self.copy_own_entries(), {}
        for key in entries | self._job_names:
            own, items = own_state.get(key, {}), entries.get(key, {})
            self._replaced_items[key] = {name: own[name] for name in items if name in own}
            # The loop may have a reference to the entry.
            (entry := self.setdefault(key, {})).update(merged := own | items)
            for name in entry.keys() - merged.keys():
                del entry[name]
            if not entry:
                super().pop(key)
        self._job_names = {key: list(entry) for key, entry in entries.items()}
        self._snapshot = copy_item(entries)

    def compare_entries(self) -> None:
        snapshot, self._snapshot = self._snapshot, {}
        for key, expected in snapshot.items():
            entry = super().get(key, {})
            actual = {name: entry[name] for name in expected if name in entry}
            self.is_edited |= not are_items_equal(actual, expected)


def remove_state_guards(optimizers: Sequence[Optimizer]) -> None:
    """A job must not start from the entries of an earlier job that used the same optimizers."""
    for optimizer in optimizers:
        if isinstance(state := vars(optimizer).get("state"), _ObservedState):
            vars(optimizer)["state"] = state.copy_own_entries()


class StateGuard:
    """`read_job_states` returns the job's `state` of each optimizer, or none before a step."""

    def __init__(
        self, optimizers: Sequence[Optimizer], read_job_states: Callable[[], list[State]]
    ) -> None:
        self._optimizers: dict[int, Any] = {
            index: item for index, item in enumerate(optimizers) if "state" in vars(item)
        }
        self._read_job_states = read_job_states
        self._has_checked = False
        # The thread of the loop, until it has loaded the states in the current round.
        self._thread_id: int | None = threading.get_ident()
        for optimizer in self._optimizers.values():
            optimizer.state = _ObservedState(optimizer.state, self._load_job_states)

    def check_states(self, *, ends_round: bool) -> None:
        for optimizer in self._optimizers.values():
            # A program may load its own checkpoint before its first step.
            if not (self._has_checked or isinstance(optimizer.state, _ObservedState)):
                optimizer.state = _ObservedState(optimizer.state, self._load_job_states)
            if ends_round and not getattr(optimizer.state, "is_edited", True):
                optimizer.state.compare_entries()
            if getattr(optimizer.state, "is_edited", True):
                raise InputError(
                    "the loop edited, cleared or replaced optimizer.state, but the leader steps a "
                    "copy of the optimizer; do that in a step hook, to the state of its first "
                    "argument"
                )
        self._has_checked = True
        if ends_round:
            self._thread_id = threading.get_ident()

    def _load_job_states(self) -> None:
        if self._thread_id != threading.get_ident():
            return
        self._thread_id = None
        states = self._read_job_states()
        for index, optimizer in self._optimizers.items():
            if isinstance(optimizer.state, _ObservedState):
                optimizer.state.load_entries(states[index] if states else {})
