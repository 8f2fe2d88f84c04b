"""A PyTorch scheduler as a function of the cluster clock."""

import copy
import warnings

from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from gradmesh.errors import InputError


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
        self._initial_state = copy.deepcopy(scheduler.state_dict())
        self._initial_groups = [
            {key: copy.deepcopy(value) for key, value in group.items() if key != "params"}
            for group in scheduler.optimizer.param_groups
        ]

    def set_round(self, schedule_round: int) -> None:
        # The clock falls on the side of a partition that ran ahead.
        if schedule_round < self._round:
            self._round = 0
            self._scheduler.load_state_dict(copy.deepcopy(self._initial_state))
            groups = self._scheduler.optimizer.param_groups
            for group, initial_group in zip(groups, self._initial_groups, strict=True):
                group.update(copy.deepcopy(initial_group))
        with warnings.catch_warnings():
            # A restarted worker advances the scheduler before its first optimizer step.
            warnings.filterwarnings("ignore", "Detected call of `lr_scheduler.step", UserWarning)
            for _ in range(self._round, schedule_round):
                self._scheduler.step()
        self._round = schedule_round
