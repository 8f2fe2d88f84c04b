"""The `RootOptimizer` for each value of `training.optimizer`.

All state is recomputable: a new leader starts without any. journal/root-optimizer.md
"""

import math
from collections.abc import Collection, Iterator

import numpy as np

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.optimizers.adam import (
    AdamState,
    StepSettings,
    compute_unbiased_decay,
    flush_small_values,
)
from gradmesh.optimizers.soap import SoapState, split_tiles
from gradmesh.protocol.learning import RootOptimizer
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout
from gradmesh.training.schedule import compute_learning_rate, compute_schedule_factor

# The moments, gradient and step of this many parameters fit in a core's cache.
_CHUNK_SIZE = 1 << 16
# A tensor with more rows is a table, even if `table_names` omits it.
_MAX_MATRIX_ROW_COUNT = 8192
_RESTART_WARMUP_STEPS = 4
# SOAP's momentum averages over at most this fraction of the remaining rounds.
_MOMENTUM_HORIZON_FRACTION = 0.05


def create_root_optimizer(
    layout: ParameterLayout, config: TrainingConfig, table_names: Collection[str] = ()
) -> RootOptimizer:
    """Create the optimizer that `config` names. It allocates its state in its first step.

    Args:
        table_names: The tensors whose rows are looked up by key. "soap" applies Adam to them.
    """
    if config.optimizer in ("sgd", "momentum"):
        return _SgdOptimizer(config)
    if config.optimizer == "soap":
        return _SoapOptimizer(config, layout, table_names)
    return _AdamOptimizer(config, layout)


class _ScheduledOptimizer:
    def __init__(self, config: TrainingConfig) -> None:
        self._config = config
        self.load_state(None)

    def get_rate_factor(self, position: int) -> float:
        return compute_schedule_factor(self._config, position)

    def export_state(self) -> Buffer | None:
        return None

    def load_state(self, state: Buffer | None) -> None:
        self._step_count = 0


class _SgdOptimizer(_ScheduledOptimizer):
    def load_state(self, state: Buffer | None) -> None:
        super().load_state(state)
        self._mean: FloatVector = np.zeros((), np.float32)

    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        if self._config.optimizer == "momentum":
            self._step_count += 1
            decay = compute_unbiased_decay(self._config.momentum, self._step_count)
            self._mean = gradient = decay * self._mean + (1 - decay) * gradient
            flush_small_values(self._mean, self._step_count)
        return compute_learning_rate(self._config, position) * gradient


# A view of the gradient, the type of its state, and the factor of its learning rate.
_Part = tuple[FloatVector, type[AdamState] | type[SoapState], float]


class _AdamOptimizer(_ScheduledOptimizer):
    def __init__(self, config: TrainingConfig, layout: ParameterLayout) -> None:
        super().__init__(config)
        self._layout = layout

    def load_state(self, state: Buffer | None) -> None:
        super().load_state(state)
        self._states: list[AdamState | SoapState] = []

    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        config = self._config
        self._step_count += 1
        settings = StepSettings(
            self._step_count,
            compute_unbiased_decay(self._get_momentum(position), self._step_count),
            compute_unbiased_decay(config.beta2, self._step_count),
            config.epsilon,
        )
        # Without state, a step has full size however small the gradient is.
        warmup = min(1.0, self._step_count / min(position + 1, _RESTART_WARMUP_STEPS))
        rate = warmup * compute_learning_rate(config, position)
        parts = list(self._split_parts(gradient))
        self._states = self._states or [state_type(view) for view, state_type, _ in parts]
        for state, (view, _, factor) in zip(self._states, parts, strict=True):
            view[:] = state.compute_step(view, factor * rate, settings)
        if config.optimizer == "adamw":
            decayed = np.where(self._layout.create_penalty_mask(), model, 0)
            gradient += rate * config.weight_decay * decayed
        return gradient

    def _get_momentum(self, position: int) -> float:
        return self._config.momentum

    def _split_parts(self, gradient: FloatVector) -> Iterator[_Part]:
        return _split_chunks(gradient, 1.0)


class _SoapOptimizer(_AdamOptimizer):
    def __init__(
        self, config: TrainingConfig, layout: ParameterLayout, table_names: Collection[str]
    ) -> None:
        super().__init__(config, layout)
        self._table_names = set(table_names)
        self._matrix_shapes: dict[str, tuple[int, int]] = {}
        for tensor in layout.tensors:
            sizes = [size for size in tensor.shape if size != 1]
            if sizes and sizes[0] > _MAX_MATRIX_ROW_COUNT:
                self._table_names.add(tensor.name)
            if len(sizes) > 1 and all(sizes) and tensor.name not in self._table_names:
                self._matrix_shapes[tensor.name] = sizes[0], math.prod(sizes[1:])
        width = max(map(min, self._matrix_shapes.values()), default=1)
        self._dense_factor = 1 / math.sqrt(width)

    def _get_momentum(self, position: int) -> float:
        horizon = _MOMENTUM_HORIZON_FRACTION * (self._config.rounds - position)
        return min(self._config.momentum, 1 - 1 / max(horizon, 1))

    def _split_parts(self, gradient: FloatVector) -> Iterator[_Part]:
        for name, tensor in self._layout.split_vector(gradient).items():
            if name in self._matrix_shapes:
                for tile in split_tiles(tensor.reshape(self._matrix_shapes[name])):
                    yield tile, SoapState, self._dense_factor
            else:
                factor = 1.0 if name in self._table_names else self._dense_factor
                yield from _split_chunks(tensor.reshape(-1), factor)


def _split_chunks(vector: FloatVector, factor: float) -> Iterator[_Part]:
    for start in range(0, len(vector), _CHUNK_SIZE):
        yield vector[start : start + _CHUNK_SIZE], AdamState, factor
