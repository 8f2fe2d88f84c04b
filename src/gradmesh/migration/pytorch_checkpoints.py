"""Optimizer and scheduler checkpoints that a program saved under an earlier release.

A converted state has no schedule, so the learner takes the program's values for those of round 0.
Release 0.5.0 added those values to each `state_dict`, and earlier releases added nothing.
"""

from collections.abc import Sequence
from typing import Any

_INITIAL_VALUES = "gradmesh_initial_values"
UNIDENTIFIED_CHECKPOINT_MESSAGE = (
    "the job's state is from an earlier release and lacks the hyperparameters of round 0, but the "
    "program has loaded a checkpoint into its optimizer or advanced its scheduler; remove that if "
    "the checkpoint is of this job. If the job began with it, set "
    f"optimizer.param_groups[0][{_INITIAL_VALUES!r}] = None after the load"
)


def restore_initial_values(
    optimizers: Sequence[Any], schedulers: Sequence[Any], job_id: str
) -> bool:
    """Undo a checkpoint of this job, and return whether the values are known to be of round 0."""
    is_known = True
    for scheduler in schedulers:
        saved_id, state = vars(scheduler).pop(_INITIAL_VALUES, (None, None))
        if saved_id == job_id:
            scheduler.load_state_dict(state)
        is_known &= saved_id is not None or getattr(scheduler, "last_epoch", 0) <= 0
    is_declared = False
    for optimizer in optimizers:
        for group in optimizer.param_groups:
            is_declared |= group.get(_INITIAL_VALUES, ()) is None
            saved_id, items = group.pop(_INITIAL_VALUES, None) or (None, None)
            if saved_id == job_id and items:
                group.update({name: initial_value for name, initial_value, _ in items})
            elif saved_id in (None, job_id):
                is_known &= not _is_loaded(group, getattr(optimizer, "defaults", {}))
    return is_known or is_declared


def _is_loaded(group: dict[str, Any], defaults: dict[str, Any]) -> bool:
    """The constructor adds the defaults after "params", and `state_dict` moves that to the end."""
    return bool(defaults) and defaults.keys() <= set(list(group)[: list(group).index("params")])
