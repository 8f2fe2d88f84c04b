"""Adapts the rate and the floor of the divisor to each tensor of a model."""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from gradmesh.arrays import FloatVector
from gradmesh.kernels.matrices import sum_squares
from gradmesh.optimizers.config import TrainingConfig

_MIN_ROW_RATE_FACTOR = 0.2


class TensorScales(NamedTuple):
    """`floor` is about one row's gradient, which falls with the square root of a network's width.

    Attributes:
        row_rate_factor: Replaces `rate_factor` for a table that is stepped by rows.
        is_offset_table: Whether it is a table with one value a key.
    """

    rate_factor: float
    row_rate_factor: float
    floor: float
    is_table: bool
    is_offset_table: bool


def compute_scales(
    config: TrainingConfig,
    tensors: Mapping[str, FloatVector],
    table_names: Collection[str],
    buffer_names: Collection[str] = (),
) -> dict[str, TensorScales]:
    """`tensors` is the initial model."""
    shapes = [
        tensor.shape
        for name, tensor in tensors.items()
        if name not in table_names and name not in buffer_names
    ]
    width_factor, width_root = compute_width_factor(config, shapes), math.sqrt(_get_width(shapes))
    scales = {}
    for name, tensor in tensors.items():
        factor, row_factor, is_table = width_factor, 1.0, name in table_names
        if is_table:
            # Large initial values, as PyTorch's tables have, must move far.
            mean_square = min(1.0, _estimate_mean_square(tensor))
            factor = math.sqrt(max(width_factor, mean_square))
            if config.width_scaling:
                row_factor = max(_MIN_ROW_RATE_FACTOR, math.sqrt(mean_square))
        is_offset_table = is_table and not get_matrix_shape(tensor.shape)
        floor = (config.gradient_floor or 0.0) / (1 if is_offset_table else width_root)
        scales[name] = TensorScales(factor, row_factor, floor, is_table, is_offset_table)
    return scales


def compute_width_factor(config: TrainingConfig, shapes: Iterable[tuple[int, ...]]) -> float:
    """Return the factor of `config.width_scaling` for a model with tensors of `shapes`."""
    return 1 / math.sqrt(_get_width(shapes)) if config.width_scaling else 1.0


def get_matrix_shape(shape: tuple[int, ...]) -> tuple[int, int] | None:
    sizes = [size for size in shape if size != 1]
    return (sizes[0], math.prod(sizes[1:])) if len(sizes) > 1 and all(sizes) else None


def _get_width(shapes: Iterable[tuple[int, ...]]) -> int:
    return max(map(min, filter(None, map(get_matrix_shape, shapes))), default=1)


def _estimate_mean_square(values: FloatVector) -> float:
    """Round to five bits, because the workers' initial models can differ in their last bits."""
    mantissa, exponent = math.frexp(sum_squares(values) / max(1, values.size))
    # With an irrational offset, no normalized initialization lies on a rounding boundary.
    return math.ldexp(int(32 * mantissa + math.pi / 6), exponent - 5)
