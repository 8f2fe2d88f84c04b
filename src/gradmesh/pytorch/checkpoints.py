"""Makes a restarted program's own checkpoint of its optimizers and schedulers harmless.

The constructor takes their values for those of round 0, and replays the schedule and the job's
edits. So each `state_dict` includes the values of round 0, and the same job restores those.
"""

import copy
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.hooks import RemovableHandle

from gradmesh.errors import InputError
from gradmesh.paths import path_exists
from gradmesh.pytorch.loop_schedule import encode_value
from gradmesh.storage.files import write_atomically
from gradmesh.training.pytorch.optimizer_copies import are_items_equal, copy_groups, copy_item

_INITIAL_VALUES = "gradmesh_initial_values"
_STEP_COUNT_FILE_NAME = "scheduler-steps.txt"
_REMEDY = (
    "a restart takes the schedule from the job, so create the optimizer and the scheduler as at "
    "the first start"
)


def restore_initial_values(
    optimizers: Sequence[Optimizer], schedulers: Sequence[LRScheduler], job_id: str
) -> None:
    """A checkpoint of another job stays in effect."""
    for scheduler in schedulers:
        saved_id, state = vars(scheduler).pop(_INITIAL_VALUES, (None, None))
        if saved_id == job_id:
            scheduler.load_state_dict(state)
    for optimizer in optimizers:
        is_scheduled = any(scheduler.optimizer is optimizer for scheduler in schedulers)
        for group in optimizer.param_groups:
            saved_id, items = group.pop(_INITIAL_VALUES, (None, None))
            if saved_id == job_id and items is None:
                raise InputError(
                    "the optimizer's checkpoint has a parameter group that the loop added, which "
                    "would count from round 0; load no checkpoint, because a restart takes the "
                    "state from the job, and add the group in the loop"
                )
            for name, initial_value, saved_value in items if saved_id == job_id else ():
                if are_items_equal(group.get(name), saved_value):
                    group[name] = copy_item(initial_value)
                elif is_scheduled and not are_items_equal(group.get(name), initial_value):
                    raise InputError(
                        f"the program changed {name!r} after it loaded a checkpoint of this job "
                        f"into its optimizer; {_REMEDY}"
                    )


def attach_scheduler_state(scheduler: LRScheduler, job_id: str) -> None:
    """The default `state_dict` has every attribute."""
    memo = {id(item): item for item in (scheduler, scheduler.optimizer)}
    vars(scheduler)[_INITIAL_VALUES] = job_id, copy.deepcopy(scheduler.state_dict(), memo)


def register_checkpoint_hooks(optimizer: Optimizer, job_id: str) -> list[RemovableHandle]:
    """Until the removal of the returned hooks, `load_state_dict` ignores this job's checkpoints."""
    # A wrapper may delegate both methods, and may not have called `Optimizer.__init__`.
    wrapped = (item for item in vars(optimizer).values() if isinstance(item, Optimizer))
    handles = [handle for item in wrapped for handle in register_checkpoint_hooks(item, job_id)]
    if not hasattr(optimizer, "_optimizer_state_dict_post_hooks"):
        return handles
    initial_groups = copy_groups(optimizer)

    def add_initial_values(_: Optimizer, checkpoint: dict[str, Any]) -> None:
        for initial, group in zip(initial_groups, checkpoint["param_groups"], strict=False):
            items = [
                copy_item((name, value, group[name]))
                for name, value in initial.items()
                if name != "params" and name in group and encode_value(value) is not None
            ]
            group[_INITIAL_VALUES] = job_id, items
        for group in checkpoint["param_groups"][len(initial_groups) :]:
            group[_INITIAL_VALUES] = job_id, None

    def replace_checkpoint(owner: Optimizer, checkpoint: dict[str, Any]) -> dict[str, Any]:
        groups = list(map(dict, checkpoint["param_groups"]))
        for current, group in zip(owner.param_groups, groups, strict=False):
            saved_id, items = group.pop(_INITIAL_VALUES, (None, None))
            if saved_id == job_id and items:
                group.update({name: current[name] for name, *_ in items if name in current})
        return checkpoint | {"param_groups": groups}

    optimizer.register_state_dict_post_hook(add_initial_values)
    return [*handles, optimizer.register_load_state_dict_pre_hook(replace_checkpoint)]


def count_scheduler_steps(schedulers: Sequence[LRScheduler]) -> int:
    return int(sum(max(getattr(scheduler, "last_epoch", 0), 0) for scheduler in schedulers))


def record_scheduler_steps(state_directory: Path, step_count: int) -> None:
    """Raise InputError if the program has advanced its schedulers since its first start."""
    if not path_exists(path := state_directory / _STEP_COUNT_FILE_NAME):
        write_atomically(path, str(step_count).encode())
    elif (recorded := path.read_bytes()).isdigit() and step_count > int(recorded):
        raise InputError(
            f"{path}: the scheduler has last_epoch = {step_count}, but had {int(recorded)} at this "
            f"worker's first start; {_REMEDY}"
        )
