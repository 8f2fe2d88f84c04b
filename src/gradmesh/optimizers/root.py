"""The `RootOptimizer` for each value of `training.optimizer`.

A leader that has no replicated state starts with only each tensor's mean squared gradient.
Without that, Adam's step would have full size however small the gradient is.
Co-signers repeat every step, so its bits must not depend on the processor or on a library's build.
journal/root-optimizer.md has the gain of each choice.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.kernels.matrices import sum_squares
from gradmesh.layout import ParameterLayout
from gradmesh.optimizers.averaging import ModelAverager
from gradmesh.optimizers.config import TrainingConfig
from gradmesh.optimizers.handover import decode_state, encode_state
from gradmesh.optimizers.moments import (
    Adam,
    ClippedAdam,
    Momentum,
    StepSettings,
    TableAdam,
    UpdateRule,
    compute_power,
    compute_unbiased_decay,
    flush_small_values,
)
from gradmesh.optimizers.schedule import (
    compute_learning_rate,
    compute_schedule_factor,
    has_default_optimizer,
)
from gradmesh.optimizers.soap import select_soap_rule, split_tiles
from gradmesh.protocol import RootOptimizer

# The moments, gradient and step of this many parameters fit in a core's cache.
_CHUNK_SIZE = 1 << 16
_RESTART_WARMUP_STEPS = 4
# With more rounds left than this, a new leader can undo an oversized step, and soon has better
# second moments than the summary. So the summary's weight falls steeply.
_SUMMARY_HORIZON_ROUNDS = 16
# SOAP's momentum averages over at most this fraction of the remaining rounds.
_MOMENTUM_HORIZON_FRACTION = 0.05
_MIN_FLOOR_FRACTION = 1 / 64
# A table's rare keys need large steps. So it stays at the least floor, and has a longer memory.
_TABLE_HORIZON_FACTOR = 10
_VECTOR_RULES: dict[str, type[UpdateRule]] = {
    "momentum": Momentum,
    "adam": Adam,
    "adamw": Adam,
    "soap": ClippedAdam,
}


def create_root_optimizer(
    layout: ParameterLayout, config: TrainingConfig, table_names: Collection[str] = ()
) -> RootOptimizer:
    """Create the optimizer that `config` names. It allocates its state in its first step.

    Args:
        table_names: The tensors whose rows are looked up by key. "soap" applies Adam to them.
    """
    return _Optimizer(layout, config, table_names)


def compute_width_factor(config: TrainingConfig, shapes: Iterable[tuple[int, ...]]) -> float:
    """Return the factor of `config.width_scaling` for a model with tensors of `shapes`."""
    return 1 / math.sqrt(_compute_width(shapes)) if config.width_scaling else 1.0


def _compute_width(shapes: Iterable[tuple[int, ...]]) -> int:
    return max(map(min, filter(None, map(_get_matrix_shape, shapes))), default=1)


def _get_matrix_shape(shape: tuple[int, ...]) -> tuple[int, int] | None:
    sizes = [size for size in shape if size != 1]
    return (sizes[0], math.prod(sizes[1:])) if len(sizes) > 1 and all(sizes) else None


def _estimate_mean_square(values: FloatVector) -> float:
    """Round to five bits, because the roots' initial models can differ in their last bits."""
    mantissa, exponent = math.frexp(sum_squares(values) / max(1, values.size))
    # With an irrational offset, no normalized initialization lies on a rounding boundary.
    return math.ldexp(int(32 * mantissa + math.pi / 6), exponent - 5)


class _Part(NamedTuple):
    view: FloatVector
    rule_type: type[UpdateRule]
    rate_factor: float
    tensor_index: int


class _Optimizer:
    has_transferable_state = True
    _step_count: int
    _job_step_count: int

    def __init__(
        self,
        layout: ParameterLayout,
        config: TrainingConfig,
        table_names: Collection[str],
    ) -> None:
        self._layout = layout
        self._config = config
        self.has_moments = config.optimizer != "sgd"
        # Only the default rate and schedule are tuned, and tested, for a restart from the summary.
        if has_default_optimizer(config):
            self.replicated_rounds = 0
        shapes = [tensor.shape for tensor in layout.tensors if tensor.name not in table_names]
        self._width_factor = compute_width_factor(config, shapes)
        matrix_shapes = filter(None, map(_get_matrix_shape, shapes))
        self._matrix_rule = select_soap_rule(matrix_shapes, layout.parameter_count)
        self._table_factors = dict.fromkeys(table_names, math.sqrt(self._width_factor))
        # A table with one value a key moves the logit by its rate times the number of key columns.
        # So its default rate decays with the square of the schedule, and it settles in time.
        self._offset_tables = {
            index
            for index, tensor in enumerate(layout.tensors)
            if tensor.name in table_names and not _get_matrix_shape(tensor.shape)
        }
        # One row's gradient in a network falls with the square root of the width.
        floor, width_root = config.gradient_floor or 0.0, math.sqrt(_compute_width(shapes))
        self._floor_ranges = []
        for index, tensor in enumerate(layout.tensors):
            high = floor if index in self._offset_tables else floor / width_root
            low = _MIN_FLOOR_FRACTION * high
            self._floor_ranges.append((low, low if tensor.name in table_names else high))
        self.load_state(None)
        self.load_summary(b"")

    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        config, step = self._config, np.ascontiguousarray(gradient)
        if self._job_step_count == 0:
            self._initial_squares[:] = [
                _estimate_mean_square(tensor) if name in self._table_factors else 0
                for name, tensor in self._layout.split_vector(model).items()
            ]
        if self._step_count == 0:
            self._allocate_state()
            weight = min(1, _SUMMARY_HORIZON_ROUNDS**4 / (config.rounds - position) ** 4)
            weight *= 1 - compute_power(config.beta2, self._job_step_count)
            self._summary_weight[:] = weight
        self._step_count += 1
        self._job_step_count += 1
        rate = compute_learning_rate(config, position)
        if config.optimizer == "sgd":
            step *= rate
        else:
            rate *= min(1.0, self._step_count / min(position + 1, _RESTART_WARMUP_STEPS))
            self._apply_rules(step, rate, position)
        if config.optimizer == "adamw":
            is_penalized = self._layout.create_penalty_mask()
            step += rate * config.weight_decay * np.where(is_penalized, model, 0)
        if self._averager:
            self._averager.adjust_step(step, position, config.validation_rounds)
        return step

    def get_rate_factor(self, position: int) -> float:
        return compute_schedule_factor(self._config, position)

    def export_state(self) -> Buffer | None:
        arrays = self._list_arrays()
        return encode_state(self._step_count, arrays) if arrays else None

    def load_state(self, state: Buffer | None) -> None:
        self._step_count = 0
        self._summary_weight = np.zeros(1, np.float32)
        self._rules: list[UpdateRule] = []
        self._averager: ModelAverager | None = None
        if state is not None:
            self._allocate_state()
            try:
                self._step_count = decode_state(state, self._list_arrays())
            except ValueError:
                self.load_state(None)

    def discard_momentum(self) -> None:
        """Keep the second moments, because each reset of them underweights rare positives."""
        for rule in self._rules:
            rule.arrays[0][:] = 0
        if self._averager:
            self._averager.clear_window()

    def is_reproducible(self) -> bool:
        return True

    def matches_state(self, state: Buffer, expected: Buffer | None = None) -> bool:
        return (expected or self.export_state()) == bytes(state)

    def export_summary(self) -> bytes:
        """Encode the job's step count, and the mean squares of gradients and initial tables."""
        values = [self._job_step_count, *self._mean_squares, *self._initial_squares]
        return np.array(values, "<f4").tobytes()

    def load_summary(self, summary: bytes) -> None:
        values = np.zeros(1 + 2 * len(self._layout.tensors), np.float32)
        if len(summary) == values.nbytes:
            decoded = np.frombuffer(summary, "<f4")
            np.copyto(values, decoded, where=np.isfinite(decoded) & (decoded > 0))
        self._job_step_count = int(values[0])
        self._mean_squares, self._initial_squares = np.split(values[1:], 2)

    def restore_summary(self, summary: bytes) -> None:
        self.load_summary(summary)

    def propose_settings(self) -> bytes:
        return b""

    def load_settings(self, proposal: bytes) -> None:
        """Do nothing, because the job determines all settings."""

    def _allocate_state(self) -> None:
        size = self._layout.parameter_count
        if self._config.optimizer != "sgd":
            self._rules = [
                part.rule_type(part.view.shape, self._mean_squares[part.tensor_index])
                for part in self._split_parts(np.empty(size, np.float32))
            ]
        self._averager = ModelAverager(size) if self._config.early_stopping else None

    def _list_arrays(self) -> list[FloatVector]:
        arrays = [array for rule in self._rules for array in rule.arrays]
        arrays += [self._summary_weight] if arrays else []
        return arrays + (self._averager.arrays if self._averager else [])

    def _apply_rules(self, gradient: FloatVector, rate: float, position: int) -> None:
        """Replace `gradient` with the step."""
        config, count, momentum = self._config, self._step_count, self._config.momentum
        if config.optimizer == "soap":
            horizon = _MOMENTUM_HORIZON_FRACTION * (config.rounds - position)
            momentum = min(momentum, 1 - 1 / max(horizon, 1))
        first = compute_unbiased_decay(momentum, count)
        dense_decay, table_decay = (
            compute_unbiased_decay(
                1 - (1 - config.beta2) / x, count, self._summary_weight.item() / x
            )
            for x in (1, _TABLE_HORIZON_FACTOR if config.optimizer == "soap" else 1)
        )
        pairs = zip(self._rules, self._split_parts(gradient), strict=True)
        tensors = self._layout.tensors
        mean_squares = np.zeros(len(tensors))
        for phase, (rule, (view, _, factor, index)) in enumerate(pairs, count):
            mean_squares[index] += sum_squares(view) / math.prod(tensors[index].shape)
            if config.width_scaling and index in self._offset_tables:
                factor *= self.get_rate_factor(position)
            second = table_decay if tensors[index].name in self._table_factors else dense_decay
            epsilon, floors = config.epsilon, self._floor_ranges[index]
            settings = StepSettings(count, phase, factor * rate, first, second, epsilon, floors)
            view[:] = rule.compute_step(view.astype(np.float32, copy=False), settings)
            flush_small_values(rule, phase)
        if config.rounds - position <= _SUMMARY_HORIZON_ROUNDS:
            # Each failover repeats these rounds, and their tiny gradients would dilute the summary.
            mean_squares = np.maximum(mean_squares, self._mean_squares)
        self._mean_squares += (1 - compute_unbiased_decay(config.beta2, self._job_step_count)) * (
            mean_squares - self._mean_squares
        )

    def _split_parts(self, vector: FloatVector) -> Iterator[_Part]:
        optimizer = self._config.optimizer
        for index, (name, tensor) in enumerate(self._layout.split_vector(vector).items()):
            is_table = name in self._table_factors
            factor = self._table_factors.get(name, self._width_factor)
            if is_table:
                # Large initial values, as PyTorch's tables have, must move far.
                factor = max(factor, min(1.0, math.sqrt(self._initial_squares[index])))
            if optimizer == "soap" and not is_table and (shape := _get_matrix_shape(tensor.shape)):
                for tile in split_tiles(tensor.reshape(shape)):
                    yield _Part(tile, self._matrix_rule, factor, index)
            else:
                # The rare rows of a table need their large steps.
                rule_type = (
                    TableAdam if is_table and optimizer == "soap" else _VECTOR_RULES[optimizer]
                )
                for start in range(0, tensor.size, _CHUNK_SIZE):
                    chunk = tensor.reshape(-1)[start : start + _CHUNK_SIZE]
                    yield _Part(chunk, rule_type, factor, index)
