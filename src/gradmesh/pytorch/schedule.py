"""A PyTorch scheduler as a function of the cluster clock."""

import copy
import warnings
from collections import deque
from typing import Any, NamedTuple

from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from gradmesh.errors import InputError

# The schedule goes back in many rounds of an extension, and a replay from round 0 takes seconds.
_CHECKPOINT_INTERVAL_ROUNDS = 256
_CHECKPOINT_COUNT = 8


class _Checkpoint(NamedTuple):
    round: int
    state: dict[str, Any]
    groups: list[dict[str, Any]]


class ClockSchedule:
    """Gives the optimizer the hyperparameters that a new `scheduler` has after `round` steps.

    They depend on the round alone, so restarted, slow and late workers use the same values.
    """

    def __init__(self, scheduler: LRScheduler) -> None:
        if isinstance(scheduler, ReduceLROnPlateau):
            raise InputError(
                "ReduceLROnPlateau depends on each worker's own loss, so workers would use "
                "different learning rates; use a scheduler that depends only on the step count"
            )
        self._scheduler = scheduler
        self._round = 0
        self._initial_checkpoint = self._create_checkpoint()
        self._checkpoints: deque[_Checkpoint] = deque(maxlen=_CHECKPOINT_COUNT)

    def set_round(self, schedule_round: int) -> None:
        # The round falls in an extension, and on the side of a partition that ran ahead.
        if schedule_round < self._round:
            self._restore_checkpoint(schedule_round)
        with warnings.catch_warnings():
            # A restarted worker advances the scheduler before its first optimizer step.
            warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step", UserWarning)
            while self._round < schedule_round:
                self._scheduler.step()
                self._round += 1
                if self._round % _CHECKPOINT_INTERVAL_ROUNDS == 0:
                    self._checkpoints.append(self._create_checkpoint())

    def _create_checkpoint(self) -> _Checkpoint:
        groups = [
            {key: value for key, value in group.items() if key != "params"}
            for group in self._scheduler.optimizer.param_groups
        ]
        return copy.deepcopy(_Checkpoint(self._round, self._scheduler.state_dict(), groups))

    def _restore_checkpoint(self, max_round: int) -> None:
        while self._checkpoints and self._checkpoints[-1].round > max_round:
            self._checkpoints.pop()
        latest = self._checkpoints[-1] if self._checkpoints else self._initial_checkpoint
        self._round, state, groups = copy.deepcopy(latest)
        self._scheduler.load_state_dict(state)
        for group, saved_group in zip(self._scheduler.optimizer.param_groups, groups, strict=True):
            group.update(saved_group)
