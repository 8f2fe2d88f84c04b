"""The optimizer for each value of `training.optimizer`.

Every worker repeats every step, so its bits must not depend on the processor or on a library's
build. journal/root-optimizer.md has the gain of each choice.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import FloatVector, view_bytes
from gradmesh.errors import DivergenceError
from gradmesh.kernels.matrices import sum_squares
from gradmesh.layout import ParameterLayout
from gradmesh.optimizers.averaging import ModelAverager
from gradmesh.optimizers.config import TrainingConfig
from gradmesh.optimizers.moments import (
    Adam,
    Momentum,
    StepSettings,
    TableAdam,
    UpdateRule,
    compute_unbiased_decay,
    flush_small_values,
)
from gradmesh.optimizers.ownership import RowOwnership
from gradmesh.optimizers.schedule import compute_learning_rate, compute_schedule_factor
from gradmesh.optimizers.soap import select_soap_rule, split_tiles
from gradmesh.protocol import LearnerState, Step

# The moments, gradient and step of this many parameters fit in a core's cache.
_CHUNK_SIZE = 1 << 16
_STEP_COUNT_BYTES = 8
# SOAP's momentum averages over at most this fraction of the remaining rounds.
_MOMENTUM_HORIZON_FRACTION = 0.05
_MIN_FLOOR_FRACTION = 1 / 64
# A table's rare keys need large steps. So it stays at the least floor, and has a longer memory.
_TABLE_HORIZON_FACTOR = 10


class _Part(NamedTuple):
    view: FloatVector
    rule_type: type[UpdateRule]
    tensor_name: str


class Optimizer:
    """Implements all of `Learner` but `compute_gradient`.

    Its encoded state is the step count, as a little-endian integer, and then the float32 arrays of
    the rules and of the averager. It is empty before the first step.

    Args:
        parameters: The initial model, a contiguous array. Steps and loads change it in place.
        table_names: The tensors whose rows are looked up by key. "soap" applies Adam to them.
    """

    def __init__(
        self,
        layout: ParameterLayout,
        config: TrainingConfig,
        parameters: FloatVector,
        table_names: Collection[str] = (),
        ownership: RowOwnership | None = None,
    ) -> None:
        self._layout = layout
        self._config = config
        self._parameters = parameters
        self._ownership = ownership
        tensors = layout.split_vector(parameters)
        shapes = [tensor.shape for name, tensor in tensors.items() if name not in table_names]
        self._width_factor = compute_width_factor(config, shapes)
        matrix_shapes = filter(None, map(_get_matrix_shape, shapes))
        self._matrix_rule = select_soap_rule(matrix_shapes, layout.parameter_count)
        # Large initial values, as PyTorch's tables have, must move far.
        self._table_factors = {
            name: math.sqrt(max(self._width_factor, min(1.0, _estimate_mean_square(tensor))))
            for name, tensor in tensors.items()
            if name in table_names
        }
        # A table with one value a key moves the logit by its rate times the number of key columns.
        # So its default rate decays with the square of the schedule, and it settles in time.
        self._offset_tables = {
            name for name in self._table_factors if not _get_matrix_shape(tensors[name].shape)
        }
        # One row's gradient in a network falls with the square root of the width.
        floor, width_root = config.gradient_floor or 0.0, math.sqrt(_compute_width(shapes))
        self._floor_ranges = {}
        for name in tensors:
            high = floor if name in self._offset_tables else floor / width_root
            low = _MIN_FLOOR_FRACTION * high
            self._floor_ranges[name] = low, low if name in table_names else high
        self._reset_state()

    def get_parameters(self) -> FloatVector:
        return self._parameters

    def get_rate(self, position: int) -> float:
        """Return `Gradient.rate`: the learning rate at `position` as a fraction of the peak."""
        return compute_schedule_factor(self._config, position)

    def apply_step(self, step: Step) -> None:
        self._parameters -= self.compute_update(step)

    @np.errstate(over="ignore", invalid="ignore")
    def compute_update(self, step: Step) -> FloatVector:
        """Advance the state, and return what `apply_step` subtracts from the model."""
        config, position = self._config, step.position
        update = np.ascontiguousarray(step.gradient)
        rate = compute_learning_rate(config, position)
        self._step_count += 1
        if self._ownership:
            self._ownership.suspend_penalty(update, self._parameters, step.owner_factors)
        if config.optimizer == "sgd":
            update *= rate
        else:
            self._apply_rules(update, rate, position)
        if config.optimizer == "adamw":
            is_penalized = self._layout.create_penalty_mask()
            update += rate * config.weight_decay * np.where(is_penalized, self._parameters, 0)
        if self._ownership:
            self._ownership.scale_update(update, step.owner_factors)
        if self._averager:
            self._averager.adjust_step(update, position, config.validation_rounds)
        if not np.isfinite(update).all():
            raise DivergenceError(
                f"the optimizer's step in round {position} is non-finite; "
                "lower training.learning_rate, and start a new job"
            )
        return update

    def save_state(self) -> LearnerState:
        if not self._step_count:
            return LearnerState(self._parameters.copy())
        count = self._step_count.to_bytes(_STEP_COUNT_BYTES, "little")
        values = np.concatenate([np.empty(0, np.float32), *self._list_arrays()], axis=None)
        return LearnerState(self._parameters.copy(), (count, view_bytes(values)))

    def load_state(self, state: LearnerState) -> None:
        """Raise ValueError if `state` is that of another model or optimizer."""
        parts = state.optimizer_parts
        data = memoryview(parts[0] if len(parts) == 1 else b"".join(parts))
        arrays, offset = self._list_arrays(), _STEP_COUNT_BYTES
        if len(data) not in (0, size := offset + sum(array.nbytes for array in arrays)):
            raise ValueError(f"the optimizer state has {len(data)} bytes, expected {size}")
        self._parameters[:] = state.parameters
        if not data:
            self._reset_state()
            return
        self._step_count = int.from_bytes(data[:offset], "little")
        for array in arrays:
            array[:] = np.frombuffer(data, np.float32, array.size, offset).reshape(array.shape)
            offset += array.nbytes

    def _reset_state(self) -> None:
        config = self._config
        parts = () if config.optimizer == "sgd" else self._split_parts(self._parameters)
        self._step_count = 0
        self._rules = [part.rule_type(part.view.shape) for part in parts]
        self._averager = ModelAverager(len(self._parameters)) if config.early_stopping else None

    def _list_arrays(self) -> list[FloatVector]:
        arrays = [array for rule in self._rules for array in rule.arrays]
        return arrays + (self._averager.arrays if self._averager else [])

    def _apply_rules(self, gradient: FloatVector, rate: float, position: int) -> None:
        """Replace `gradient` with the step."""
        config, count, momentum = self._config, self._step_count, self._config.momentum
        if config.optimizer == "soap":
            horizon = _MOMENTUM_HORIZON_FRACTION * (config.rounds - position)
            momentum = min(momentum, 1 - 1 / max(horizon, 1))
        first = compute_unbiased_decay(momentum, count)
        dense_decay, table_decay = (
            compute_unbiased_decay(1 - (1 - config.beta2) / factor, count)
            for factor in (1, _TABLE_HORIZON_FACTOR if config.optimizer == "soap" else 1)
        )
        pairs = zip(self._rules, self._split_parts(gradient), strict=True)
        for phase, (rule, (view, _, name)) in enumerate(pairs, count):
            factor = self._table_factors.get(name, self._width_factor)
            if config.width_scaling and name in self._offset_tables:
                factor *= self.get_rate(position)
            second = table_decay if name in self._table_factors else dense_decay
            epsilon, floors = config.epsilon, self._floor_ranges[name]
            settings = StepSettings(count, phase, factor * rate, first, second, epsilon, floors)
            view[:] = rule.compute_step(view.astype(np.float32, copy=False), settings)
            flush_small_values(rule, phase)

    def _split_parts(self, vector: FloatVector) -> Iterator[_Part]:
        optimizer = self._config.optimizer
        for name, tensor in self._layout.split_vector(vector).items():
            is_table = name in self._table_factors
            if optimizer == "soap" and not is_table and (shape := _get_matrix_shape(tensor.shape)):
                for tile in split_tiles(tensor.reshape(shape)):
                    yield _Part(tile, self._matrix_rule, name)
            else:
                rule_type: type[UpdateRule] = Momentum if optimizer == "momentum" else Adam
                if is_table and optimizer == "soap":
                    rule_type = TableAdam
                for start in range(0, tensor.size, _CHUNK_SIZE):
                    yield _Part(tensor.reshape(-1)[start : start + _CHUNK_SIZE], rule_type, name)


def compute_width_factor(config: TrainingConfig, shapes: Iterable[tuple[int, ...]]) -> float:
    """Return the factor of `config.width_scaling` for a model with tensors of `shapes`."""
    return 1 / math.sqrt(_compute_width(shapes)) if config.width_scaling else 1.0


def _compute_width(shapes: Iterable[tuple[int, ...]]) -> int:
    return max(map(min, filter(None, map(_get_matrix_shape, shapes))), default=1)


def _get_matrix_shape(shape: tuple[int, ...]) -> tuple[int, int] | None:
    sizes = [size for size in shape if size != 1]
    return (sizes[0], math.prod(sizes[1:])) if len(sizes) > 1 and all(sizes) else None


def _estimate_mean_square(values: FloatVector) -> float:
    """Round to five bits, because the workers' initial models can differ in their last bits."""
    mantissa, exponent = math.frexp(sum_squares(values) / max(1, values.size))
    # With an irrational offset, no normalized initialization lies on a rounding boundary.
    return math.ldexp(int(32 * mantissa + math.pi / 6), exponent - 5)
