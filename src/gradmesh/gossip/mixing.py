"""Row-stochastic mixing of the own model with pulled models.

Only models of about the same `model_round` are averaged. An older model is skipped, and a much more
recent one replaces the own model, so a worker or a site that returns from an absence does not
damage the model of the majority.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.gossip.messages import Header
from gradmesh.gossip.state import WorkerState
from gradmesh.kernels.support import DENSE, Support
from gradmesh.kernels.vectors import add_difference, summarize_vector


@dataclass(frozen=True, slots=True)
class PulledModel:
    parameters: FloatVector
    model_round: int
    is_final: bool
    # The expected squared norm of the error that compression left in `parameters`.
    squared_error: float = 0.0


class Mixer:
    """Holds the latest model from each peer until the next round mixes it.

    Attributes:
        stale_rounds: The difference in `model_round` beyond which two models are not averaged.
        superseding_models: The latest model from each peer that should replace the own model.
    """

    def __init__(self, state: WorkerState) -> None:
        self._state = state
        self.mixing_weight = 0.0
        self.stale_rounds = 0
        self.pulled_models: dict[int, PulledModel] = {}
        self.superseding_models: dict[int, PulledModel] = {}

    def add_model(
        self, peer: int, header: Header, model: Buffer, squared_error: float = 0.0
    ) -> None:
        """Store a peer's model. Raise ValueError if it has the wrong size or is not finite."""
        own_model = self._state.model
        if len(model) != own_model.nbytes:
            raise ValueError(f"a model has {len(model)} bytes, expected {own_model.nbytes}")
        parameters = np.frombuffer(model, own_model.dtype)
        support = self._state.ledger.support
        if squared_error and support.flags is not None:
            # Decoding has extended the support.
            magnitude = summarize_vector(parameters, support=support).magnitude
        else:
            magnitude = support.include_vector(parameters)
        if not math.isfinite(magnitude):
            raise ValueError("a model has non-finite values")
        pulled = PulledModel(parameters, header.model_round, header.is_final, squared_error)
        if self.is_superseded_by(header):
            self.superseding_models[peer] = pulled
        elif header.model_round + self.stale_rounds >= self._model_round:
            self.pulled_models[peer] = pulled

    def is_superseded_by(self, header: Header) -> bool:
        """Return whether the sender's model should replace the own one instead of being mixed."""
        if self._state.progress.is_finished:
            return False
        return header.is_final or header.model_round > self._model_round + self.stale_rounds

    def measure_distance(self, model: FloatVector, squared_error: float = 0.0) -> float:
        """Return the relative distance of a pulled model from the own model."""
        return measure_distance(model, self._state.model, squared_error, self._state.ledger.support)

    def measure_disagreement(self) -> float | None:
        """Return the distance to one of the models that the next round mixes, if there is any."""
        pulled = next(iter(self.pulled_models.values()), None)
        return None if pulled is None else self.measure_distance(pulled.parameters)

    def compute_weights(
        self, limit_pull: Callable[[int, FloatVector], float], round_count: int = 1
    ) -> dict[int, float]:
        """Return each peer's weight in the next mix, scaled by what `limit_pull` returns for it.

        The models together have at least the weight of one pull in each of `round_count` rounds.
        """
        models = self.pulled_models
        total_weight = compound_fraction(self.mixing_weight, max(len(models), round_count))
        return {
            peer: total_weight / len(models) * limit_pull(peer, model.parameters)
            for peer, model in models.items()
        }

    def mix_models(
        self, weights: dict[int, float], mixed: FloatVector | None = None
    ) -> FloatVector:
        """Return the mixed model in a new array, or in `mixed`, the own model before rounding."""
        models, self.pulled_models = self.pulled_models, {}
        own_model, support = self._state.model, self._state.ledger.support
        for peer, weight in weights.items():
            if weight:
                # Mixing differences leaves equal models bit-identical, as frozen parameters need.
                start, target = own_model if mixed is None else mixed, models[peer].parameters
                mixed = add_difference(start, target, own_model, weight, mixed, support)
        return own_model.copy() if mixed is None else mixed

    @property
    def _model_round(self) -> int:
        return self._state.progress.model_round


def compound_fraction(fraction: float, count: int) -> float:
    """Return the total that `count` steps take, each of which takes `fraction` of the rest."""
    return 1 - (1 - fraction) ** count


def measure_distance(
    model: FloatVector, reference: FloatVector, squared_error: float = 0.0, support: Support = DENSE
) -> float:
    """Return the distance between two models, relative to the larger of 1 and the second's norm."""
    squared_distance = summarize_vector(model, reference, support).squared_norm + squared_error
    squared_norm = summarize_vector(reference, support=support).squared_norm
    return math.sqrt(squared_distance / max(1.0, squared_norm))
