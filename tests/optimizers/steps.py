"""Runs a built-in optimizer on given gradients."""

import numpy as np

from gradmesh.protocol import Step
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_training_defaults


def create_config(**settings):
    return resolve_training_defaults(TrainingConfig(**settings), settings)


def run_steps(optimizer, positions, compute_gradient, **step_fields):
    """Return the model after each step."""
    models = []
    for position in positions:
        gradient = compute_gradient(optimizer.get_parameters(), position)
        optimizer.apply_step(Step(gradient, position, 0, **step_fields))
        models.append(optimizer.get_parameters().copy())
    return models


def draw_gradient(model, position):
    return np.random.default_rng(position).standard_normal(len(model), np.float32)


def encode_state(optimizer):
    state = optimizer.save_state()
    return b"".join([state.parameters.tobytes(), *state.optimizer_parts])
