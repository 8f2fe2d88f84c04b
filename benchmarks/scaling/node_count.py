"""The effective node count of the real core in the simulator.

Usage: python -m benchmarks.scaling.node_count [--topologies NAME ...] [--workers N ...]

It compares the figure of `gradmesh speedup` with one from the noise in the final model.
"""

import numpy as np

from benchmarks.scaling.simulations import (
    LOCAL_STEPS,
    TOPOLOGIES,
    SourceLearner,
    create_parser,
    run_cases,
    train_model,
)
from gradmesh.provisioning.tree_layout import compute_effective_node_count
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec

DIMENSION = 4096
LEARNING_RATE = 0.05


class NoisySource:
    """The gradient of `|x|**2 / 2`, with unit noise in each minibatch."""

    def __init__(self, index):
        self._generator = np.random.default_rng(index)

    def compute_values(self, model, step_count):
        noise = self._generator.standard_normal(DIMENSION, np.float32) / step_count**0.5
        return model + noise


def measure_node_counts(topology, worker_count, rounds):
    config = TrainingConfig(
        rounds=rounds, optimizer="sgd", learning_rate=LEARNING_RATE, schedule="constant"
    )
    layout = ParameterLayout([TensorSpec("values", (DIMENSION,))])

    def create_learner(index):
        return SourceLearner(layout, config, NoisySource(index))

    model, plan = train_model(topology, worker_count, rounds, DIMENSION, create_learner)
    step_counts = np.array([plan.get_cursor(index) for index in range(worker_count)])
    # The stationary variance of one worker's model.
    single_variance = LEARNING_RATE / (2 - LEARNING_RATE) / LOCAL_STEPS
    return (
        compute_effective_node_count([1.0] * worker_count, step_counts / step_counts.max()),
        single_variance / np.mean(np.square(model)),
    )


def run_benchmark():
    parser = create_parser(__doc__)
    parser.add_argument("--topologies", nargs="+", choices=TOPOLOGIES, default=list(TOPOLOGIES))
    arguments = parser.parse_args()
    print("| Topology | Workers | Reported | From the noise |\n" + "|---" * 4 + "|")
    for (name, count), values in run_cases(measure_node_counts, arguments.topologies, arguments):
        cells = " | ".join(f"{value:.0f} ({value / count:.2f} n)" for value in values)
        print(f"| {name} | {count} | {cells} |", flush=True)


if __name__ == "__main__":
    run_benchmark()
