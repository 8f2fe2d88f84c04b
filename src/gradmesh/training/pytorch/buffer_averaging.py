"""Floating-point buffers, such as BatchNorm's statistics, move by the workers' mean change.

A buffer's part of the gradient is its change in the round, relative to its magnitude. It is
therefore exactly zero for a constant buffer, and a variance of 1e10 takes no precision from the
values that share its exponent. Nor is a variance of 1e-5 lost in their rounding.
journal/pytorch-on-trees.md compares the alternatives.
"""

from collections.abc import Mapping

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.training.layout import ParameterLayout

# A parent can apply the change of a silent worker in several rounds, and it then compounds.
_MAX_RELATIVE_CHANGE = 4.0
# One minibatch can multiply the small variance of a column that is rarely nonzero.
_MAX_ENCODED_CHANGE = 32.0
# The default `eps` of BatchNorm, which hides smaller variances.
_MIN_VARIANCE = 1e-5


@np.errstate(invalid="ignore")
def encode_buffer_change(
    name: str, tensors: Mapping[str, FloatVector], after: FloatVector
) -> FloatVector:
    """Return the buffer's gradient. It is non-finite where a finite value became non-finite."""
    before = tensors[name]
    is_unchanged = (before == after) | (np.isnan(before) & np.isnan(after))
    if not (is_unchanged | np.isfinite(before)).all():
        raise InputError(
            f"buffer {name!r} starts with a non-finite value that training changes, so it cannot "
            "be averaged; start it with a finite value, or register it with persistent=False"
        )
    change = np.where(is_unchanged, 0, before - after)
    limited = _limit_change(change, before) / _compute_scale(name, tensors)
    limited = np.clip(limited, -_MAX_ENCODED_CHANGE, _MAX_ENCODED_CHANGE)
    return np.where(np.isfinite(change), limited, change)


def encode_remaining_changes(
    layout: ParameterLayout,
    changes: Mapping[str, tuple[FloatVector, FloatVector]],
    model: FloatVector,
) -> FloatVector:
    """Encode the part of each change, from before to after, that `model` has not made yet."""
    tensors, parts = layout.split_vector(model), []
    for name, (before, after) in changes.items():
        current = tensors[name]
        with np.errstate(invalid="ignore"):
            change = after - before
            remainder = np.clip(after - current, np.minimum(change, 0), np.maximum(change, 0))
        target = np.where(current == before, after, current + np.nan_to_num(remainder))
        parts.append(encode_buffer_change(name, tensors, target).ravel())
    return np.concatenate(parts, dtype=model.dtype)


def compute_buffer_step(
    name: str, tensors: Mapping[str, FloatVector], mean_change: FloatVector
) -> FloatVector:
    """Return what to subtract from `tensors[name]`, given the mean of `encode_buffer_change`."""
    values = tensors[name]
    step = _limit_change(mean_change * _compute_scale(name, tensors), values)
    # A repeated change can overshoot, and a negative variance makes every score NaN.
    return np.minimum(step, values) if name.endswith("running_var") else step


def _limit_change(change: FloatVector, values: FloatVector) -> FloatVector:
    limit = _MAX_RELATIVE_CHANGE * np.where(np.isfinite(values), 1 + np.abs(values), 1)
    return np.asarray(np.clip(change, -limit, limit))


def _compute_scale(name: str, tensors: Mapping[str, FloatVector]) -> FloatVector:
    """The statistics of a normalization matter relative to their column's deviation."""
    values = tensors[name]
    variances = tensors.get(f"{name.removesuffix('running_mean')}running_var")
    floor: FloatVector | float = 1.0
    if name.endswith("running_var"):
        floor = _MIN_VARIANCE
    elif variances is not None and variances.shape == values.shape:
        floor = np.fmin(np.sqrt(np.abs(variances) + _MIN_VARIANCE), 1)
    return np.where(np.isfinite(values), floor + np.abs(values), 1)
