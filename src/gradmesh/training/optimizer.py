"""Update rules on a flat parameter vector."""

import numpy as np
import safetensors.numpy

from gradmesh.arrays import FloatVector
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout

_FLUSH_INTERVAL_STEPS = 16


class Optimizer:
    """SGD, SGD with momentum, Adam or AdamW. Moments take the dtype of the first direction."""

    def __init__(self, config: TrainingConfig, layout: ParameterLayout) -> None:
        self._config = config
        self._step_count = 0
        self._moments: dict[str, FloatVector] = {}
        self._decay_rates = (
            config.weight_decay * layout.create_penalty_mask()
            if config.optimizer == "adamw"
            else None
        )

    def apply_step(
        self,
        model: FloatVector,
        direction: FloatVector,
        learning_rate: float,
        squared_correction: FloatVector | float = 0.0,
    ) -> None:
        """Move `model` in place against `direction`, which must have a finite squared norm.

        Adam adds `squared_correction` to each term of its second moment. A corrected direction
        tends to zero, so normalizing by it alone would increase the step size until the delayed
        tracker oscillates. The correction stays large wherever the workers' gradients differ.
        """
        self._step_count += 1
        self._update_model(model, direction, learning_rate, squared_correction)
        if self._step_count % _FLUSH_INTERVAL_STEPS == 0:
            self._flush_small_values(model)

    def serialize_state(self) -> bytes:
        """Return the moments and the step count."""
        return safetensors.numpy.save({**self._moments, "step_count": np.array([self._step_count])})

    def restore_state(self, state: bytes) -> None:
        """Load the result of `serialize_state`."""
        tensors = safetensors.numpy.load(state)
        self._step_count = int(tensors.pop("step_count")[0])
        self._moments = tensors

    def _update_model(
        self,
        model: FloatVector,
        direction: FloatVector,
        learning_rate: float,
        squared_correction: FloatVector | float,
    ) -> None:
        config = self._config
        if config.optimizer == "sgd":
            model -= learning_rate * direction
            return
        mean, mean_weight = self._update_moment("first", direction, config.momentum)
        if config.optimizer == "momentum":
            model -= (learning_rate / mean_weight) * mean
            return
        squared_terms = direction * direction
        squared_terms += squared_correction
        square, square_weight = self._update_moment("second", squared_terms, config.beta2)
        if self._decay_rates is not None:
            model -= learning_rate * self._decay_rates * model
        # The bias corrections are applied to scalars, which saves two passes over the vector.
        root_weight = square_weight**0.5
        update = np.sqrt(square, out=squared_terms)
        update += config.epsilon * root_weight
        np.divide(mean, update, out=update)
        update *= learning_rate * root_weight / mean_weight
        model -= update

    def _flush_small_values(self, model: FloatVector) -> None:
        """Zero what the penalty has decayed, before its products become slow subnormal numbers."""
        threshold = float(np.finfo(model.dtype).smallest_normal) ** (1 / 3)
        model[np.abs(model) < threshold] = 0
        for moment in self._moments.values():
            moment[np.abs(moment) < threshold**2] = 0

    def _update_moment(
        self, name: str, value: FloatVector, decay: float
    ) -> tuple[FloatVector, float]:
        """Return the updated moving average of `value` and the total weight of its terms."""
        if name not in self._moments:
            self._moments[name] = np.zeros_like(value)
        moment = self._moments[name]
        moment *= decay
        moment += (1 - decay) * value
        return moment, 1 - decay**self._step_count
