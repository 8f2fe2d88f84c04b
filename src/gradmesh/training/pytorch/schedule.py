"""PyTorch schedulers as a function of the round."""

import copy
import warnings
from array import array
from collections import deque
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from gradmesh.errors import InputError

# The schedule goes back when its last part is repeated, and a replay from round 0 takes seconds.
_CHECKPOINT_INTERVAL_ROUNDS = 256
_CHECKPOINT_COUNT = 8


class _Checkpoint(NamedTuple):
    round: int
    states: list[dict[str, Any]]
    groups: list[dict[str, Any]]


class ClockSchedule:
    """Gives their optimizers the hyperparameters of new `schedulers`, stepped once an `interval`.

    They depend on the round alone, so restarted, slow and late workers use the same values.
    """

    def __init__(self, schedulers: Sequence[LRScheduler], interval: int = 1) -> None:
        if any(isinstance(scheduler, ReduceLROnPlateau) for scheduler in schedulers):
            raise InputError(
                "ReduceLROnPlateau depends on each worker's own loss, so workers would use "
                "different learning rates; use a scheduler that depends only on the step count"
            )
        self.round = 0
        self._schedulers = schedulers
        self._interval = interval
        self._initial_checkpoint = self._create_checkpoint()
        self._checkpoints: deque[_Checkpoint] = deque(maxlen=_CHECKPOINT_COUNT)
        self._peak_rate = self._sum_rates()
        self._rates = array("d", [self._peak_rate])
        self._step_counts = self._get_step_counts()

    def set_round(self, schedule_round: int) -> None:
        if self._get_step_counts() != self._step_counts:
            raise InputError(
                "the loop called scheduler.step(), but MeshOptimizer steps that scheduler once a "
                "round; remove the call"
            )
        if schedule_round < self.round:
            self._restore_checkpoint(schedule_round)
        with warnings.catch_warnings():
            # A worker advances the scheduler even if its own optimizer has taken no step.
            warnings.filterwarnings("ignore", ".*`optimizer.step", UserWarning)
            while self.round < schedule_round:
                self._advance_round()
        self._step_counts = self._get_step_counts()

    def get_rate_factor(self, position: int) -> float:
        """Return the learning rate of round `position`, as a fraction of the highest one so far."""
        if position >= len(self._rates):
            self.set_round(position)
        factor = self._rates[position] / self._peak_rate if self._peak_rate else 1.0
        # All roots need the same tally, and the last bits of a scheduler's cosine can differ.
        return float(np.float32(factor))

    def _advance_round(self) -> None:
        self.round += 1
        if self.round % self._interval == 0:
            for scheduler in self._schedulers:
                scheduler.step()
        if self.round == len(self._rates):
            self._rates.append(self._sum_rates())
            self._peak_rate = max(self._peak_rate, self._rates[-1])
        if self.round % _CHECKPOINT_INTERVAL_ROUNDS == 0:
            self._checkpoints.append(self._create_checkpoint())

    def _list_groups(self) -> list[dict[str, Any]]:
        optimizers = (scheduler.optimizer for scheduler in self._schedulers)
        return [group for optimizer in optimizers for group in optimizer.param_groups]

    def _sum_rates(self) -> float:
        return float(sum(group["lr"] for group in self._list_groups()))

    def _get_step_counts(self) -> list[int]:
        return [getattr(scheduler, "last_epoch", 0) for scheduler in self._schedulers]

    def _create_checkpoint(self) -> _Checkpoint:
        states = [scheduler.state_dict() for scheduler in self._schedulers]
        groups = [
            {key: value for key, value in group.items() if key != "params"}
            for group in self._list_groups()
        ]
        return copy.deepcopy(_Checkpoint(self.round, states, groups))

    def _restore_checkpoint(self, max_round: int) -> None:
        while self._checkpoints and self._checkpoints[-1].round > max_round:
            self._checkpoints.pop()
        latest = self._checkpoints[-1] if self._checkpoints else self._initial_checkpoint
        self.round, states, groups = copy.deepcopy(latest)
        for scheduler, state in zip(self._schedulers, states, strict=True):
            scheduler.load_state_dict(state)
        # A group that was added after the checkpoint keeps its values.
        for group, saved_group in zip(self._list_groups(), groups, strict=False):
            group.update(saved_group)
