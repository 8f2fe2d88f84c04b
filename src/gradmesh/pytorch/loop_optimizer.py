"""Carries what the user's loop does to its optimizers over to the leader's step.

Every worker runs the same program, so each root takes the hyperparameters from its own loop. The
loops are not in lockstep, so a co-signer follows the leader's rate if that is near its own. Every
version's summary records in which rounds the edits were made, for loops that have skipped those.
"""

import threading
from collections.abc import Callable, Sequence

import msgspec
import numpy as np
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.decoding import create_checked_decoder
from gradmesh.errors import GradmeshError, InputError
from gradmesh.pytorch.loop_calls import ZeroGradRecord
from gradmesh.pytorch.loop_edits import EditRecorder
from gradmesh.pytorch.loop_schedule import (
    ADDITION,
    GRADIENT_FLAG,
    MAX_PEAK_RATIO,
    MAX_RATE_RATIO,
    RECORD_START,
    LoopSchedule,
    Origin,
    decode_value,
)
from gradmesh.pytorch.state_guard import State, StateGuard, remove_state_guards
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.optimizer_attributes import AttributeCodec
from gradmesh.training.pytorch.optimizer_copies import (
    Group,
    ItemKey,
    copy_groups,
    find_default_items,
)
from gradmesh.training.pytorch.optimizer_state import decode_state
from gradmesh.training.pytorch.root_optimizer import LoopSettings, TorchRootOptimizer
from gradmesh.training.pytorch.step_hooks import list_hook_tables

# The last value of the gradient of a worker whose loop edits its optimizers. It is too small to
# affect a norm.
_EDIT_FLAG = 2.0**-20
# These bound the size of a summary.
_MAX_ORIGIN_COUNT, _MAX_NAME_LENGTH = 1024, 32
# The groups share the first count of earlier rates, but each keeps at least the second.
_TOTAL_EARLIER_COUNT, _MIN_EARLIER_COUNT = 1024, 64


class _Proposal(msgspec.Struct, frozen=True, array_like=True):
    """The state of the leader's loop, which is in round `position`.

    Attributes:
        rates: Those that the loop has set, by the index of the optimizer and of the group.
        inactive_groups: Those that the loop added in a later round than `position`.
        has_unknown_rate: Whether `rates` may differ from the job's rates in that round.
        zeroed_indexes: As in `LoopSettings`. None if that round has not called `zero_grad`.
    """

    position: int = 0
    used_indexes: frozenset[int] = frozenset()
    rates: dict[tuple[int, int], float] = {}
    inactive_groups: frozenset[tuple[int, int]] = frozenset()
    origins: dict[ItemKey, Origin | None] = {}
    has_unknown_rate: bool = False
    zeroed_indexes: frozenset[int] | None = None


_decode_proposal = create_checked_decoder(msgspec.msgpack.Decoder(_Proposal))
_decode_origins = create_checked_decoder(msgspec.msgpack.Decoder(dict[ItemKey, Origin]))


class LoopOptimizer(TorchRootOptimizer):
    """A `RootOptimizer`. Its other methods belong to the thread of the loop.

    Attributes:
        edit_flag: The last value of this worker's gradient.
        get_job_state: Returns the job's latest result of `export_state`.
    """

    has_loop_settings = True

    def __init__(
        self,
        flat_module: FlatModule,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        max_gradient_norm: float | None,
        scheduler_rounds: int = 1,
    ) -> None:
        remove_state_guards(optimizers)
        super().__init__(flat_module, optimizers, schedulers, max_gradient_norm, scheduler_rounds)
        self.edit_flag = 0.0
        self.get_job_state: Callable[[], Buffer | None] = lambda: None
        self._loop_optimizers = optimizers
        parameters = list(flat_module.module.parameters())
        self._loop_schedule = LoopSchedule(parameters, optimizers, schedulers, scheduler_rounds)
        self._recorder = EditRecorder(self._loop_schedule)
        self._edited_keys: set[ItemKey] = set()
        self._group_counts = [len(optimizer.param_groups) for optimizer in optimizers]
        # Replaced as a whole, because the thread of the step reads it.
        self._loop_state: tuple[list[list[Group]], _Proposal] = [], _Proposal()
        self._summary = b""
        self._loop_default_items: frozenset[ItemKey] = frozenset()
        self._zero_grad_calls = ZeroGradRecord()
        self._state_guard = StateGuard(optimizers, self._read_job_states)
        self._hook_ids = self._list_hook_ids()
        self._tensors = list(flat_module.get_tensors())
        self._proposal: _Proposal | None = None
        self._peak_rates: dict[tuple[int, int], float] = {}
        self._update_peak_rates()
        self._has_settings = threading.Event()
        self._is_loader_empty = self._is_abandoned = False

    @property
    def needs_rerun(self) -> bool:
        """Whether the loop must discard the round's gradient, and run the same task again."""
        return self._recorder.needs_rerun

    def start_round(self, position: int, summary: bytes = b"", steps: range = range(0)) -> int:
        """Return the round that the loop sees, which is earlier than `position` in a probe.

        `summary` is that of the latest version, and `steps` has the task's data positions.
        """
        self._idle_period = None
        self._recorder.start_round(position, _decode_summary(summary), steps)
        self._update_peak_rates()
        self._zero_grad_calls = ZeroGradRecord()
        return self._recorder.loop_round

    def record_setup(self) -> None:
        """Record the edits before the loop, which a worker with an empty loader makes too."""
        if not (self._has_settings.is_set() or self.needs_rerun):
            self._record_edits(is_setup=True)

    def record_step(
        self, used_parameters: set[Tensor], is_loader_empty: bool, *, ends_round: bool = True
    ) -> None:
        self._state_guard.check_states(ends_round=ends_round)
        if self._record_edits():
            self.edit_flag = _EDIT_FLAG
        if ends_round:
            self._recorder.finish_round()
        if self._recorder.is_provisional:
            return
        self._edited_keys |= self._loop_schedule.edits.keys()
        self._update_peak_rates()
        schedule = self._loop_schedule
        edits = list(map(self._collect_edits, range(len(self._loop_optimizers))))
        keys = ((index, i) for index, groups in enumerate(edits) for i in range(len(groups)))
        proposal = _Proposal(
            schedule.round,
            frozenset(i for i, tensor in enumerate(self._tensors) if tensor in used_parameters),
            _collect_rates(edits),
            frozenset(key for key in keys if not schedule.is_group_active(*key)),
            dict(self._recorder.origins),
            schedule.has_unknown_rate(),
            self._zero_grad_calls.find_zeroed_indexes(self._tensors),
        )
        self._loop_state, self._is_loader_empty = (edits, proposal), is_loader_empty
        self._idle_period = object() if ends_round else None
        self._has_settings.set()

    def close(self) -> None:
        self._is_abandoned |= not self._has_settings.is_set()
        self._has_settings.set()

    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        # Until its first step, a restarted loop still has the learning rate of round 0.
        self._has_settings.wait()
        if self._is_abandoned:
            raise GradmeshError("the training loop ended before its first step")
        if self._is_loader_empty and gradient[-1] > _EDIT_FLAG / 2:
            raise InputError(
                "the other workers' loops change param_groups or step hooks, but this worker's "
                "loader is empty, so it would lead with other settings; pass a scheduler instead, "
                "or make the same changes here in a loop that calls step() until is_finished"
            )
        return super().compute_step(model, gradient, position)

    def propose_settings(self) -> bytes:
        return msgspec.msgpack.encode(self._loop_state[1]) if self._has_settings.is_set() else b""

    def load_summary(self, summary: bytes) -> None:
        self._summary = summary

    def has_unscheduled_rates(self) -> bool:
        """A parameter that the loop has frozen has the rate 0 from then on."""
        return any(
            name == "lr"
            or (name == GRADIENT_FLAG and 0 in origin.select_values(1, 2**31, 0).values())
            for (*_, name), origin in _decode_summary(self._summary).items()
        )

    def compute_rate_ratio(self, position: int) -> float:
        """Return the sum of the leader's rates, as a multiple of the scheduled one."""
        self._schedule.set_round(position)
        scheduled = _collect_rates([template.param_groups for template in self._templates])
        origins, proposal = _decode_summary(self._summary), self._proposal or _Proposal()
        # A restarted leader proposes nothing before the first step of its loop.
        recorded = {
            key[:2]: origin.value
            for key, origin in origins.items()
            if key[2] == "lr" and isinstance(origin.value, float)
        }
        rates = scheduled | (self._scale_rates(proposal) if self._proposal else recorded)
        total = sum(rate for key, rate in rates.items() if key not in proposal.inactive_groups)
        # All roots need the same tally, and the last bits of a scheduler's cosine can differ.
        return (
            float(np.float32(total / (sum(scheduled.values()) or 1.0)))
            if origins.keys() - {RECORD_START} or proposal.rates
            else 1.0
        )

    def export_summary(self) -> bytes:
        """Return the first round of each added group, and the latest edits of each item."""
        origins = _decode_summary(self._summary)
        rate_count = sum(name == "lr" or bool(item.earlier) for (*_, name), item in origins.items())
        max_count = max(_TOTAL_EARLIER_COUNT // max(rate_count, 1), _MIN_EARLIER_COUNT)
        for key, origin in (self._proposal or _Proposal()).origins.items():
            if origin and not self._is_plausible(key, origin):
                continue
            known = origins.pop(key, None)
            if origin and len(key[2]) <= _MAX_NAME_LENGTH:
                latest = Origin(origin.round, origin.value, factor=origin.factor)
                origins[key] = _merge_origins(key[2], known, latest, max_count)
        keys = sorted(origins, key=lambda key: (key[2] not in (ADDITION, "lr"), key))
        kept = {key: origins[key] for key in keys[:_MAX_ORIGIN_COUNT]}
        return msgspec.msgpack.encode(kept) if kept else b""

    def load_settings(self, proposal: bytes) -> None:
        self._proposal = _decode_proposal(proposal) if proposal else None

    def _is_plausible(self, key: ItemKey, origin: Origin) -> bool:
        """Other loops adopt a recorded value, so a co-signer's own must be near the leader's."""
        if key[2] == ADDITION or self._is_loader_empty or not self._has_settings.is_set():
            return True
        own_origins = self._loop_state[1].origins
        if not (own := own_origins.get(key)) or own.value == origin.value:
            return key in own_origins
        values, own_values = (np.array(item.value, float) for item in (origin, own))
        return values.shape == own_values.shape and bool(
            (
                (own_values / MAX_RATE_RATIO <= values) & (values <= own_values * MAX_RATE_RATIO)
            ).all()
        )

    def _select_settings(self) -> LoopSettings:
        own_edits, own = self._loop_state
        if own.has_unknown_rate:
            raise GradmeshError(
                f"the learning rate of round {own.position} is unknown, or another item of "
                "param_groups is: this worker's loop skipped the round of an edit, and the job's "
                "record of it is truncated, is no number, or precedes an upgrade from 0.4.0; "
                "restart this worker, and assign the item in every step or pass a scheduler"
            )
        proposal = self._proposal or own
        edits = [list(map(Group, groups)) for groups in own_edits]
        proposed_rates = self._scale_rates(proposal)
        for key, rate in self._scale_rates(own).items():
            peak_rate = max(rate, self._peak_rates[key])
            highest = min(MAX_RATE_RATIO * rate, MAX_PEAK_RATIO * peak_rate)
            proposed = proposed_rates.get(key, rate)
            is_near = rate / MAX_RATE_RATIO <= proposed <= highest
            edits[key[0]][key[1]]["lr"] = proposed if is_near else rate
        for index, group_index in proposal.inactive_groups:
            if (index, group_index, ADDITION) in own.origins:
                edits[index][group_index]["params"] = []
        used = (tensor for i, tensor in enumerate(self._tensors) if i in proposal.used_indexes)
        trainable = frozenset(tensor for tensor in used if tensor.requires_grad)
        return LoopSettings(edits, trainable, proposal.zeroed_indexes, self._loop_default_items)

    def _scale_rates(self, proposal: _Proposal) -> dict[tuple[int, int], float]:
        """A slow loop is in another round than the step, so apply the schedule's change since."""
        ratios = {
            index: self._schedule.get_rate_ratio(template, proposal.position, self._schedule.round)
            for index, template in enumerate(self._templates)
        }
        return {key: rate * ratios.get(key[0], 1) for key, rate in proposal.rates.items()}

    def _record_edits(self, *, is_setup: bool = False) -> bool:
        # Later rounds may find a copy in an added group.
        self._loop_default_items |= find_default_items(self._loop_optimizers)
        keys = self._recorder.record_changes(is_setup=is_setup)
        keys = {key for key in keys if key[2] != GRADIENT_FLAG}
        if any(name == "params" for *_, name in keys):
            self._flat_module.check_optimizers(self._loop_optimizers)
        self._edited_keys |= keys
        previous_ids, self._hook_ids = self._hook_ids, self._list_hook_ids()
        return bool(keys) or previous_ids != self._hook_ids

    def _read_job_states(self) -> list[State]:
        state = self.get_job_state()
        contents = decode_state(self._loop_optimizers, state)["states"] if state else []
        return list(map(AttributeCodec(self._tensors).unpack_state, contents))

    def _list_hook_ids(self) -> list[list[int]]:
        return [list(table) for item in self._loop_optimizers for table in list_hook_tables(item)]

    def _update_peak_rates(self) -> None:
        groups = [optimizer.param_groups for optimizer in self._loop_optimizers]
        for key, rate in _collect_rates(groups).items():
            self._peak_rates[key] = max(rate, self._peak_rates.get(key, 0))

    def _collect_edits(self, index: int) -> list[Group]:
        """Return the current value of each item that the loop has ever set."""
        edits = [
            {name: group[name] for name in group if (index, group_index, name) in self._edited_keys}
            for group_index, group in enumerate(copy_groups(self._loop_optimizers[index]))
        ]
        self._group_counts[index] = max(self._group_counts[index], len(edits))
        for (owner_index, group_index, name), value in self._recorder.get_pending_values().items():
            if owner_index == index and 0 <= group_index < len(edits):
                edits[group_index][name] = decode_value(value, edits[group_index].get(name))
        return edits + [{"params": []}] * (self._group_counts[index] - len(edits))


def _merge_origins(name: str, known: Origin | None, new: Origin, max_count: int) -> Origin:
    if known is None:
        return new
    if name == ADDITION:
        return new if new.round < known.round else known
    if new.round == known.round:
        return known
    # A repeat can show an edit that the record lacks.
    older, latest = sorted((known, new), key=lambda origin: origin.round)
    earlier = sorted(({older.round: older.value} | dict(known.earlier)).items())
    truncated_round = known.truncated_round
    if name == "lr" and truncated_round is None and len(earlier) > max_count:
        truncated_round = earlier[0][0]
    return latest._replace(earlier=tuple(earlier[-max_count:]), truncated_round=truncated_round)


def _decode_summary(summary: bytes) -> dict[ItemKey, Origin]:
    return _decode_origins(summary) if summary else {}


def _collect_rates(optimizer_groups: Sequence[Sequence[Group]]) -> dict[tuple[int, int], float]:
    return {
        (optimizer_index, group_index): float(group["lr"])
        for optimizer_index, groups in enumerate(optimizer_groups)
        for group_index, group in enumerate(groups)
        if group.get("lr") is not None
    }
