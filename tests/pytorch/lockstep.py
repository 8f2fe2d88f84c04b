"""Synchronous rounds, without its network and its encoding."""

import numpy as np

from gradmesh.protocol.learning import GradientTask
from gradmesh.training.learner import create_gradient_source, create_optimizer


def run_rounds(trainer, batch_sources, config, term_rounds=3):
    """Return the final model. The leader changes after every `term_rounds` rounds."""
    sources = [create_gradient_source(trainer, source, 1.0, config) for source in batch_sources]
    leader, follower = (create_optimizer(trainer, config) for _ in range(2))
    model, step_count = trainer.create_parameters(0), config.min_local_steps
    for position in range(config.rounds):
        original = model.tobytes()
        task = GradientTask(model, position * step_count, step_count, position)
        gradient = np.mean([source.compute_gradient(task).values for source in sources], axis=0)
        step = leader.compute_step(model, gradient.copy(), position)
        assert model.tobytes() == original
        assert np.abs(gradient).max() < 2**15 and np.isfinite(step).all()
        model = model - step
        if (position + 1) % term_rounds == 0:
            follower.load_state(leader.export_state())
            follower.load_summary(leader.export_summary())
            leader.load_state(None)
            leader, follower = follower, leader
    return model
