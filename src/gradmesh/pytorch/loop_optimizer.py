"""Carries what the user's loop does to its optimizers over to the leader's step.

Every worker runs the same program, so each root takes the hyperparameters from its own loop. The
loops are not in lockstep, so a co-signer follows the leader's rate if that is near its own.
"""

import threading
from collections.abc import Sequence
from itertools import zip_longest

import msgspec
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.arrays import FloatVector
from gradmesh.decoding import create_checked_decoder
from gradmesh.errors import GradmeshError, InputError
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.optimizer_copies import Group, copy_groups, find_group_changes
from gradmesh.training.pytorch.root_optimizer import LoopSettings, TorchRootOptimizer
from gradmesh.training.pytorch.schedule import ClockSchedule

# The last value of the gradient of a worker whose loop edits its optimizers. It is too small to
# affect a norm.
_EDIT_FLAG = 2.0**-20
# One loop may have divided its rate by 10 before another has, or be further in its warm-up.
_MAX_RATE_RATIO = 16
_MAX_PEAK_RATIO = 2


class _Proposal(msgspec.Struct, frozen=True, array_like=True):
    """`rates` has those that the loop has set, by the index of the optimizer and of the group."""

    used_indexes: frozenset[int]
    rates: dict[tuple[int, int], float]


_decode_proposal = create_checked_decoder(msgspec.msgpack.Decoder(_Proposal))


class LoopOptimizer(TorchRootOptimizer):
    """A `RootOptimizer`. Its other methods belong to the thread of the loop.

    Attributes:
        edit_flag: The last value of this worker's gradient.
    """

    def __init__(
        self,
        flat_module: FlatModule,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        max_gradient_norm: float | None,
        scheduler_rounds: int = 1,
    ) -> None:
        super().__init__(flat_module, optimizers, schedulers, max_gradient_norm, scheduler_rounds)
        self.edit_flag = 0.0
        self._loop_optimizers = optimizers
        self._loop_schedule = ClockSchedule(schedulers, scheduler_rounds)
        self._known_groups = list(map(copy_groups, optimizers))
        self._tensors = list(flat_module.get_tensors())
        self._proposal: _Proposal | None = None
        self._peak_rates: dict[tuple[int, int], float] = {}
        self._has_settings = threading.Event()
        self._is_loader_empty = self._is_abandoned = False

    def start_round(self, position: int) -> None:
        """Move the user's schedulers, but not back if that would undo the loop's edits."""
        if any(map(any, self.settings.group_edits)):
            position = max(position, self._loop_schedule.round)
        self._loop_schedule.set_round(position)
        self._known_groups = list(map(copy_groups, self._loop_optimizers))

    def record_step(self, used_parameters: set[Tensor], is_loader_empty: bool) -> None:
        current_groups = list(map(copy_groups, self._loop_optimizers))
        edits = map(self._add_edits, self.settings.group_edits, self._known_groups, current_groups)
        for groups in (self._known_groups, current_groups):
            for key, rate in _collect_rates(groups).items():
                self._peak_rates[key] = max(rate, self._peak_rates.get(key, 0))
        self.settings = LoopSettings(list(edits), frozenset(used_parameters))
        self._known_groups, self._is_loader_empty = current_groups, is_loader_empty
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
                "the other workers' loops change param_groups, but this worker's loader is empty, "
                "so it would lead with other settings; pass a scheduler instead, or make the same "
                "changes here in a loop that calls step() until is_finished"
            )
        return super().compute_step(model, gradient, position)

    def propose_settings(self) -> bytes:
        if not self._has_settings.is_set():
            return b""
        settings = self.settings
        used = (i for i, tensor in enumerate(self._tensors) if tensor in settings.used_parameters)
        proposal = _Proposal(frozenset(used), _collect_rates(settings.group_edits))
        return msgspec.msgpack.encode(proposal)

    def load_settings(self, proposal: bytes) -> None:
        self._proposal = _decode_proposal(proposal) if proposal else None

    def _select_settings(self) -> LoopSettings:
        if (proposal := self._proposal) is None:
            return self.settings
        edits = [list(map(Group, groups)) for groups in self.settings.group_edits]
        for key, rate in _collect_rates(edits).items():
            highest = min(_MAX_RATE_RATIO * rate, _MAX_PEAK_RATIO * self._peak_rates[key])
            if rate / _MAX_RATE_RATIO <= (proposed := proposal.rates.get(key, rate)) <= highest:
                edits[key[0]][key[1]]["lr"] = proposed
        used = (tensor for i, tensor in enumerate(self._tensors) if i in proposal.used_indexes)
        return LoopSettings(edits, frozenset(tensor for tensor in used if tensor.requires_grad))

    def _add_edits(
        self, edits: Sequence[Group], known_groups: list[Group], groups: list[Group]
    ) -> list[Group]:
        """Return the current value of each item that the loop has ever set."""
        result = []
        for edited, known, group in zip_longest(edits, known_groups, groups, fillvalue=Group()):
            changes = find_group_changes(known, group)
            if "params" in changes:
                self._flat_module.check_optimizers(self._loop_optimizers)
            if changes and self._has_settings.is_set():
                self.edit_flag = _EDIT_FLAG
            result.append(
                {key: group[key] for key in edited | changes} if group else {"params": []}
            )
        return result


def _collect_rates(optimizer_groups: Sequence[Sequence[Group]]) -> dict[tuple[int, int], float]:
    return {
        (optimizer_index, group_index): float(group["lr"])
        for optimizer_index, groups in enumerate(optimizer_groups)
        for group_index, group in enumerate(groups)
        if group.get("lr") is not None
    }
