"""PyTorch schedulers as a function of the round."""

import copy
import warnings
from array import array
from collections import deque
from collections.abc import Sequence
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from gradmesh.errors import InputError

# The schedule goes back when its last part is repeated, and a replay from round 0 takes seconds.
_CHECKPOINT_INTERVAL_ROUNDS = 256
_CHECKPOINT_COUNT = 8
_MAX_INDEX_LENGTH = 64


class _Checkpoint(NamedTuple):
    round: int
    states: list[dict[str, Any]]
    groups: list[list[dict[str, Any]]]


class ClockSchedule:
    """Gives their optimizers the hyperparameters of new `schedulers`, stepped once an `interval`.

    They depend on the round alone, so restarted, slow and late workers use the same values.
    Going back restores the groups of `optimizers`, which default to those of `schedulers`.
    """

    def __init__(
        self,
        schedulers: Sequence[LRScheduler],
        interval: int = 1,
        optimizers: Sequence[Optimizer] = (),
    ) -> None:
        if any(isinstance(scheduler, ReduceLROnPlateau) for scheduler in schedulers):
            raise InputError(
                "ReduceLROnPlateau depends on each worker's own loss, so workers would use "
                "different learning rates; use a scheduler that depends only on the step count"
            )
        self.round = 0
        self._schedulers = schedulers
        self._optimizers = optimizers or [scheduler.optimizer for scheduler in schedulers]
        self._interval = interval
        self._initial_checkpoint = self._create_checkpoint()
        self._checkpoints: deque[_Checkpoint] = deque(maxlen=_CHECKPOINT_COUNT)
        # Checkpoints of the whole schedule, so that a new leader's first step replays little.
        # They would not have later edits of `optimizers`.
        self._indexed_checkpoints = [] if optimizers else [self._initial_checkpoint]
        self._index_interval = _CHECKPOINT_INTERVAL_ROUNDS
        self._peak_rate = self._sum_rates()
        self._rates = array("d", [self._peak_rate])
        self._optimizer_rates = {
            scheduler.optimizer: array("d", [_sum_group_rates(scheduler.optimizer)])
            for scheduler in schedulers
        }
        self._step_counts = self._get_step_counts()

    def set_round(self, schedule_round: int) -> None:
        if self._get_step_counts() != self._step_counts:
            raise InputError(
                "the loop called scheduler.step(), but MeshOptimizer steps that scheduler once a "
                "round; remove the call, and any scheduler.load_state_dict() after its constructor"
            )
        if schedule_round < self.round or self._find_checkpoint(schedule_round).round > self.round:
            self._restore_checkpoint(schedule_round)
        with warnings.catch_warnings():
            # A worker advances the scheduler even if its own optimizer has taken no step.
            warnings.filterwarnings("ignore", ".*`optimizer.step", UserWarning)
            while self.round < schedule_round:
                self._advance_round()
        self._step_counts = self._get_step_counts()

    def get_rate_factor(self, position: int) -> float:
        """Return the learning rate of round `position`, as a fraction of the highest one so far."""
        if not self._schedulers:
            return 1.0
        if position >= len(self._rates):
            self.set_round(position)
        factor = self._rates[position] / self._peak_rate if self._peak_rate else 1.0
        # All roots need the same tally, and the last bits of a scheduler's cosine can differ.
        return float(np.float32(factor))

    def get_rate_ratio(self, optimizer: Optimizer, start_round: int, end_round: int) -> float:
        """Return the factor by which the rate changes between two rounds, or 1 if it is unknown."""
        rates = self._optimizer_rates.get(optimizer, array("d"))
        is_known = 0 <= start_round < len(rates) and end_round < len(rates) and rates[start_round]
        return rates[end_round] / rates[start_round] if is_known else 1.0

    def _advance_round(self) -> None:
        self.round += 1
        if self.round % self._interval == 0:
            self._step_schedulers()
        if self.round == len(self._rates):
            self._rates.append(self._sum_rates())
            self._peak_rate = max(self._peak_rate, self._rates[-1])
            for optimizer, rates in self._optimizer_rates.items():
                rates.append(_sum_group_rates(optimizer))
        if self.round % _CHECKPOINT_INTERVAL_ROUNDS == 0:
            self._checkpoints.append(self._create_checkpoint())
        if (
            self._indexed_checkpoints
            and self.round == self._indexed_checkpoints[-1].round + self._index_interval
        ):
            self._indexed_checkpoints.append(self._checkpoints[-1])
            if len(self._indexed_checkpoints) > _MAX_INDEX_LENGTH:
                self._indexed_checkpoints, self._index_interval = (
                    self._indexed_checkpoints[::2],
                    2 * self._index_interval,
                )

    def _find_checkpoint(self, max_round: int) -> _Checkpoint:
        checkpoints = (self._initial_checkpoint, *self._indexed_checkpoints, *self._checkpoints)
        return max((item for item in checkpoints if item.round <= max_round), key=itemgetter(0))

    def _step_schedulers(self) -> None:
        for scheduler in self._schedulers:
            scheduler.step()

    def _sum_rates(self) -> float:
        return sum(_sum_group_rates(scheduler.optimizer) for scheduler in self._schedulers)

    def _get_step_counts(self) -> list[int]:
        return [getattr(scheduler, "last_epoch", 0) for scheduler in self._schedulers]

    def _create_checkpoint(self) -> _Checkpoint:
        states = [scheduler.state_dict() for scheduler in self._schedulers]
        groups = [
            [{key: group[key] for key in group if key != "params"} for group in item.param_groups]
            for item in self._optimizers
        ]
        return self._copy_checkpoint(_Checkpoint(self.round, states, groups))

    def _copy_checkpoint(self, checkpoint: _Checkpoint) -> _Checkpoint:
        """A state may hold an inner scheduler, whose copy must drive the same optimizer."""
        memo = {
            id(item): item
            for optimizer in self._optimizers
            for item in (optimizer, optimizer.param_groups, *optimizer.param_groups)
        }
        return copy.deepcopy(checkpoint, memo | {id(item): item for item in self._schedulers})

    def _restore_checkpoint(self, max_round: int) -> None:
        while self._checkpoints and self._checkpoints[-1].round > max_round:
            self._checkpoints.pop()
        self.round, states, groups = self._copy_checkpoint(self._find_checkpoint(max_round))
        for scheduler, state in zip(self._schedulers, states, strict=True):
            group_count = len(groups[self._optimizers.index(scheduler.optimizer)])
            added_indexes = range(group_count, len(scheduler.optimizer.param_groups))
            _extend_group_lists(state, scheduler.state_dict(), added_indexes)
            scheduler.load_state_dict(state)
        # A group that was added after the checkpoint keeps its values.
        for optimizer, saved_groups in zip(self._optimizers, groups, strict=True):
            for group, saved_group in zip(optimizer.param_groups, saved_groups, strict=False):
                group.update(saved_group)


def _sum_group_rates(optimizer: Optimizer) -> float:
    return float(sum(group["lr"] for group in optimizer.param_groups))


def _extend_group_lists(saved: Any, current: Any, added_indexes: range) -> None:
    """Keep what a loop has appended for its added groups to lists such as `base_lrs`."""
    if isinstance(saved, dict) and isinstance(current, dict):
        for key in saved.keys() & current.keys():
            _extend_group_lists(saved[key], current[key], added_indexes)
    elif isinstance(saved, list) and isinstance(current, list):
        for saved_item, current_item in zip(saved, current, strict=False):
            _extend_group_lists(saved_item, current_item, added_indexes)
        if (len(saved), len(current)) == (added_indexes.start, added_indexes.stop):
            saved += current[len(saved) :]
    elif (
        isinstance(saved, LRScheduler) and isinstance(current, LRScheduler) and saved is not current
    ):
        _extend_group_lists(vars(saved), vars(current), added_indexes)
