"""The optimizer for each value of `training.optimizer`.

Every worker repeats every step, so its bits must not depend on the processor or on a library's
build. root-optimizer.md and row-optimizer.md in journal/ have the gain of each choice.
"""

import math
from collections.abc import Collection, Sequence
from itertools import accumulate

import numpy as np

from gradmesh.arrays import Buffer, FloatVector, view_bytes
from gradmesh.buffers import copy_array
from gradmesh.errors import DivergenceError
from gradmesh.kernels.update_rules import RowSettings, Rule, StepSettings, subtract_values
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.layout import ParameterLayout
from gradmesh.optimizers.averaging import ModelAverager
from gradmesh.optimizers.config import TrainingConfig
from gradmesh.optimizers.moments import Moments, compute_unbiased_decay
from gradmesh.optimizers.ownership import RowOwnership
from gradmesh.optimizers.rates import compute_scales, get_matrix_shape
from gradmesh.optimizers.schedule import (
    compute_decay_factor,
    compute_learning_rate,
    compute_penalty_factor,
    compute_schedule_factor,
    get_peak_learning_rate,
)
from gradmesh.optimizers.soap import Soap, select_aspect_ratio, select_rotated_matrices
from gradmesh.optimizers.tables import RowAdagrad
from gradmesh.optimizers.vector_layout import select_dense_layout
from gradmesh.protocol import LearnerState, Overrides, Step, override_table

_STEP_COUNT_BYTES = 8
# In a model without matrices, the momentum of "soap" averages over at most this fraction of the
# remaining rounds, so that a short job converges.
_MOMENTUM_HORIZON_FRACTION = 0.05
_MIN_FLOOR_FRACTION = 1 / 64
# A table's rare keys need large steps. So it stays at the least floor, and has a longer memory.
_TABLE_HORIZON_FACTOR = 10
# Adam is stable only at a lower rate than SOAP.
_UNROTATED_RATE_FACTOR = 0.5
# A sparse table keeps its full rate until the schedule has decayed to this fraction.
_ROW_DECAY_FRACTION = 0.25
_ROW_FLOOR_FRACTION = 0.4


class Optimizer:
    """Implements all of `Learner` but `compute_gradient`.

    Its encoded state is the step count, as a little-endian integer, and then the float32 arrays of
    the tensors and of the averager. It is empty before the first step.

    Args:
        parameters: The initial model, a contiguous array. Steps and loads change it in place.
        table_names: The tensors whose rows are looked up by key. They include the sparse ones.
        l2: The penalty of the sparse tables, which their gradients lack.
        buffer_names: The tensors that never have a gradient. They do not count as matrices.
    """

    def __init__(
        self,
        layout: ParameterLayout,
        config: TrainingConfig,
        parameters: FloatVector,
        table_names: Collection[str] = (),
        ownership: RowOwnership | None = None,
        l2: float = 0.0,
        buffer_names: Collection[str] = (),
    ) -> None:
        self._config = self._initial_config = config
        self._parameters = parameters
        self._ownership = ownership
        self._dense_layout = select_dense_layout(layout)
        self._tensors = layout.split_vector(parameters)
        self._buffer_names = buffer_names
        self._scales = compute_scales(config, self._tensors, table_names, buffer_names)
        self._penalized_names = {tensor.name for tensor in layout.tensors if tensor.is_penalized}
        self._sparse_l2 = {
            name: l2 * (name in self._penalized_names)
            for name in self._tensors
            if name in layout.sparse_names
        }
        self._matrix_names: Collection[str] = ()
        self._rules = self._create_rules()
        row_names = self._list_row_tables()
        sizes = {name: 2 * len(self._tensors[name]) for name in row_names}
        sizes |= {name: rule.state_size for name, rule in self._rules.items()}
        ends = list(accumulate((sizes.get(name, 0) for name in self._tensors), initial=0))
        averager_size = (len(parameters) + 1) * config.early_stopping
        self._state = np.zeros(ends[-1] + averager_size, np.float32)
        *states, averager_state = np.split(self._state, ends[1:])
        self._states = dict(zip(self._tensors, states, strict=True))
        self.averager = ModelAverager(averager_state) if averager_size else None
        self._weighted_steps = (
            layout.split_vector(self.averager.weighted_steps) if self.averager else {}
        )
        self._row_rules = {
            name: RowAdagrad(
                self._tensors[name], self._states[name], self._weighted_steps.get(name)
            )
            for name in row_names
        }
        self._initialize_state()

    def get_parameters(self) -> FloatVector:
        return self._parameters

    def get_rate(self, position: int, overrides: Overrides | None = None) -> float:
        """Return `Gradient.rate`: the learning rate as a fraction of the job's first peak."""
        config = override_table(self._initial_config, "training", overrides or {})
        ratio = get_peak_learning_rate(config) / get_peak_learning_rate(self._initial_config)
        return ratio * compute_schedule_factor(config, position)

    @np.errstate(over="ignore", invalid="ignore")
    def apply_step(self, step: Step) -> None:
        self._config = override_table(self._initial_config, "training", step.overrides)
        self._step_count += 1
        updates = self._collect_gradients(step)
        for name, values in updates.items():
            self._compute_update(name, values, step)
        if not all(math.isfinite(compute_magnitude(values)) for values in updates.values()):
            raise DivergenceError(
                f"the optimizer's step in round {step.position} is non-finite; "
                "lower training.learning_rate, and start a new job"
            )
        for name, values in updates.items():
            subtract_values(self._tensors[name], values)
            if self.averager:
                self._weighted_steps[name] += self.averager.step_weight * values
        for name, rows in zip(self._sparse_l2, step.tables, strict=True):
            if rule := self._row_rules.get(name):
                if self._ownership:
                    rule.suspend_penalty(self._ownership.list_absent_rows(step), self._step_count)
                rule.apply_step(rows, self._compute_row_settings(name, step.position))
        if self.averager:
            window_rounds = self._config.validation_rounds
            self.averager.finish_step(self._parameters, step.position, window_rounds)

    def save_state(self) -> LearnerState:
        return LearnerState(copy_array(self._parameters), self.encode_state())

    def encode_state(self) -> Sequence[Buffer]:
        if not self._step_count:
            return ()
        count = self._step_count.to_bytes(_STEP_COUNT_BYTES, "little")
        return count, view_bytes(copy_array(self._state))

    def load_state(self, state: LearnerState) -> None:
        """Raise ValueError if `state` is that of another model or optimizer."""
        parts = state.optimizer_parts
        data = memoryview(parts[0] if len(parts) == 1 else b"".join(parts))
        if len(data) not in (0, size := _STEP_COUNT_BYTES + self._state.nbytes):
            raise ValueError(f"the optimizer state has {len(data)} bytes, expected {size}")
        self._parameters[:] = state.parameters
        if data:
            self._step_count = int.from_bytes(data[:_STEP_COUNT_BYTES], "little")
            view_bytes(self._state)[:] = data[_STEP_COUNT_BYTES:]
        elif self._step_count:
            self._state[:] = 0
            self._initialize_state()

    def _initialize_state(self) -> None:
        self._step_count = 0
        for name, rule in self._rules.items():
            if isinstance(rule, Soap):
                rule.initialize_state(self._states[name])

    def _list_row_tables(self) -> list[str]:
        """The other optimizers have PyTorch's results, so they step every row."""
        return list(self._sparse_l2) if self._config.optimizer == "soap" else []

    def _create_rules(self) -> dict[str, Moments | Soap]:
        optimizer, row_names = self._config.optimizer, self._list_row_tables()
        if optimizer == "sgd":
            return {}
        rules: dict[str, Moments | Soap] = {}
        shapes = {}
        for name, tensor in self._tensors.items():
            rule = Rule.MOMENTUM if optimizer == "momentum" else Rule.ADAM
            if optimizer == "soap" and self._scales[name].is_table:
                rule = Rule.TABLE_ADAM
            elif (
                optimizer == "soap"
                and name not in self._buffer_names
                and (shape := get_matrix_shape(tensor.shape))
            ):
                shapes[name] = shape
            if name not in row_names:
                rules[name] = Moments(tensor.size, rule)
        names = select_rotated_matrices(shapes, self._config.max_rotated_values)
        ratio = select_aspect_ratio((shapes[name] for name in names), len(self._parameters))
        self._matrix_names = shapes.keys()
        return rules | {name: Soap(shapes[name], ratio) for name in names}

    def _collect_gradients(self, step: Step) -> dict[str, FloatVector]:
        """Return the whole gradient of each tensor that is not stepped by rows."""
        gradients = self._dense_layout.split_vector(np.ascontiguousarray(step.gradient))
        factor = compute_penalty_factor(self._config, step.position)
        for (name, l2), rows in zip(self._sparse_l2.items(), step.tables, strict=True):
            if name not in self._row_rules:
                gradients[name] = gradient = factor * l2 * self._tensors[name]
                gradient.reshape(len(gradient), -1)[rows.indexes] += rows.values
        if self._ownership and (name := self._ownership.table_name) in gradients:
            self._ownership.suspend_penalty(gradients[name], self._tensors[name], step, factor)
        return gradients

    def _compute_update(self, name: str, values: FloatVector, step: Step) -> None:
        """Replace the gradient in `values` with what the step subtracts."""
        config = self._config
        rate = compute_learning_rate(config, step.position)
        if rule := self._rules.get(name):
            floats = values.astype(np.float32, copy=False)
            settings = self._compute_settings(name, rate, step.position)
            rule.compute_step(floats, self._states[name], settings)
            if floats is not values:
                values[...] = floats
        else:
            values *= rate
        if config.optimizer == "adamw" and name in self._penalized_names:
            values += rate * config.weight_decay * self._tensors[name]

    def _compute_settings(self, name: str, rate: float, position: int) -> StepSettings:
        config, scales, momentum = self._config, self._scales[name], self._config.momentum
        rate, second_decay = rate * scales.rate_factor, config.beta2
        is_rotated = isinstance(self._rules[name], Soap)
        if config.optimizer == "soap" and not self._matrix_names:
            horizon = _MOMENTUM_HORIZON_FRACTION * (config.rounds - position)
            momentum = min(momentum, 1 - 1 / max(horizon, 1))
        if config.optimizer == "soap" and scales.is_table:
            second_decay = 1 - (1 - second_decay) / _TABLE_HORIZON_FACTOR
        if config.width_scaling and scales.is_offset_table:
            # It moves the logit by its rate times the number of key columns, and must settle.
            rate *= compute_schedule_factor(config, position)
        if config.width_scaling and name in self._matrix_names and not is_rotated:
            rate *= _UNROTATED_RATE_FACTOR
        first_decay = compute_unbiased_decay(momentum, self._step_count)
        return StepSettings(
            rate,
            first_decay,
            compute_unbiased_decay(second_decay, self._step_count),
            config.epsilon,
            _MIN_FLOOR_FRACTION * scales.floor,
            scales.floor,
            (1 - first_decay) * is_rotated,
        )

    def _compute_row_settings(self, name: str, position: int) -> RowSettings:
        """A row has the sum of up to `1 / forgetting_rate` squares, where Adam has their mean."""
        config, scales = self._config, self._scales[name]
        forgetting_rate = (1 - config.beta2) / _TABLE_HORIZON_FACTOR
        rate = get_peak_learning_rate(config) * scales.row_rate_factor
        rate *= math.sqrt(min(self._initial_config.rounds, 1 / forgetting_rate))
        decay = compute_decay_factor(config, position)
        rate *= min(1.0, decay / _ROW_DECAY_FRACTION) * (2 * decay if scales.is_offset_table else 1)
        fraction = _ROW_FLOOR_FRACTION / (1 + config.lookahead_steps / config.min_local_steps)
        floor = max(fraction * scales.floor, config.epsilon)
        weight = self.averager.step_weight if self.averager else 0.0
        l2 = self._sparse_l2[name] * compute_penalty_factor(config, position)
        return RowSettings(self._step_count, rate, forgetting_rate, floor * floor, l2, weight)
