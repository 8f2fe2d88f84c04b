"""Floating-point buffers, such as BatchNorm's statistics, move by the workers' mean change.

A buffer's part of the gradient is its change in the round, relative to its magnitude. It is
therefore exactly zero for a constant buffer, and a variance of 1e10 takes no precision from the
values that share its exponent. journal/pytorch-on-trees.md compares the alternatives.
"""

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError

# A slow worker's change is applied in several rounds, and compounds.
_MAX_RELATIVE_CHANGE = 4.0


@np.errstate(invalid="ignore")
def encode_buffer_change(name: str, before: FloatVector, after: FloatVector) -> FloatVector:
    """Return the buffer's gradient. It is non-finite where a finite value became non-finite."""
    is_unchanged = (before == after) | (np.isnan(before) & np.isnan(after))
    if not (is_unchanged | np.isfinite(before)).all():
        raise InputError(
            f"buffer {name!r} starts with a non-finite value that training changes, so it cannot "
            "be averaged; start it with a finite value, or register it with persistent=False"
        )
    change = np.where(is_unchanged, 0, before - after) / _compute_scale(before)
    limited = np.clip(change, -_MAX_RELATIVE_CHANGE, _MAX_RELATIVE_CHANGE)
    return np.where(np.isfinite(change), limited, change)


def compute_buffer_step(name: str, values: FloatVector, mean_change: FloatVector) -> FloatVector:
    """Return what to subtract from `values`, given the mean of `encode_buffer_change`."""
    step = mean_change * _compute_scale(values)
    # A repeated change can overshoot, and a negative variance makes every score NaN.
    return np.minimum(step, values) if name.endswith("running_var") else step


def _compute_scale(values: FloatVector) -> FloatVector:
    return np.where(np.isfinite(values), 1 + np.abs(values), 1)
