"""Weight tests that do not converge, so that their models show every missed step."""

import numpy as np

from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import run_simulator

SLOW_OPTIMIZERS = {
    "sgd": ("constant", 1.0),
    "momentum": ("cosine", 2.0),
    "adam": ("quadratic", 0.3),
    "soap": ("linear", 0.2),
    "adamw": ("quartic", 0.5),
}


def create_training(rounds, optimizer="sgd"):
    schedule, rate_sum = SLOW_OPTIMIZERS[optimizer]
    rate = rate_sum / rounds
    return TrainingConfig(rounds=rounds, optimizer=optimizer, schedule=schedule, learning_rate=rate)


def create_kill(index, start, end=None):
    return {"kind": "kill", "workers": [index], "start": start} | ({"end": end} if end else {})


def run_job(faults=(), rounds=300, optimizer="sgd", topology="flat", **options):
    training = create_training(rounds, optimizer)
    return run_simulator(topology, rounds, faults, training=training, **options)


def get_model(simulator):
    return simulator.get_final_models()[0]


def compute_expected_model(intervals, rounds):
    """Return that of "sgd" if each worker trains from the first to the last round of its pair."""
    model = np.zeros(len(intervals))
    for round_number in range(1, rounds + 1):
        is_present = np.array([first <= round_number <= last for first, last in intervals])
        model += (is_present / is_present.sum() - model) / rounds
    return model


def create_restart(worker_count, start):
    return {"kind": "power_loss", "workers": [*range(worker_count)], "start": start, "end": start}
