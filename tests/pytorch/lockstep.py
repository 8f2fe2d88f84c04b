"""Synchronous rounds, without the network and the encoding."""

from copy import deepcopy

import numpy as np

from gradmesh.protocol import GradientTask, Step, TableRows
from gradmesh.protocol.reduce.proposals import _merge_hyperparameters
from gradmesh.protocol.wire.pushes import Total
from gradmesh.training.learner import create_learner


def create_step(gradients, position, step_index):
    mean = np.mean([gradient.values for gradient in gradients], axis=0)
    assert np.abs(mean).max(initial=0) < 2**15
    usage = np.bitwise_or.reduce([np.frombuffer(item.usage, np.uint8) for item in gradients])
    totals = [Total(0, 0, 1, 1.0, 0, 0.0, hyperparameters=g.hyperparameters) for g in gradients]
    hyperparameters = _merge_hyperparameters(totals)
    tables = [average_rows(parts) for parts in zip(*(g.tables for g in gradients), strict=True)]
    return Step(mean, position, step_index, usage.tobytes(), hyperparameters, tables=tables)


def average_rows(parts):
    indexes = np.unique(np.concatenate([part.indexes for part in parts]))
    values = np.zeros((len(indexes), parts[0].values.shape[1]), np.float32)
    for part in parts:
        values[indexes.searchsorted(part.indexes)] += part.values
    return TableRows(indexes, values / len(parts))


def encode_state(state):
    return b"".join([state.parameters.tobytes(), *state.optimizer_parts])


def run_rounds(trainer, batch_sources, config, restart_rounds=3):
    """Return the final model. All workers restart after every `restart_rounds` rounds."""
    step_count, state = config.min_local_steps, None
    for position in range(config.rounds):
        if position % restart_rounds == 0:
            learners = [create_learner(trainer, source, 1.0, config) for source in batch_sources]
            for learner in learners if state else ():
                learner.load_state(state)
        task = GradientTask(position * step_count, step_count, position)
        gradients = [learner.compute_gradient(task) for learner in learners]
        step = create_step(gradients, position, task.step_index)
        for learner in learners:
            learner.apply_step(deepcopy(step))
        state, *others = (learner.save_state() for learner in learners)
        assert all(encode_state(other) == encode_state(state) for other in others)
    return state.parameters
