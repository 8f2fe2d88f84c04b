"""Lose a few pushes a second in a simulated cluster: python -m benchmarks.faults.lost_pushes PLOT.

Every worker has a quadratic loss and exact gradients, so any error that remains is a wrong
objective. A plain push travels on the same trees, but carries an increment instead of a total.
"""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from msgspec.structs import replace

from gradmesh.kernels.shares import BLOCK_SIZE, FIXED_POINT_SCALE, decode_share
from gradmesh.optimizers import create_root_optimizer
from gradmesh.protocol import (
    InfluenceConfig,
    NetworkConfig,
    ProtocolSettings,
    Send,
    WorkerCore,
)
from gradmesh.simulation.faults import FaultPlan, MessageFaults
from gradmesh.simulation.scenario import Scenario, Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticSource, create_topology
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec

LOSS_RATE = 0.003
# Below a hundredth of the drift of plain pushes on 900 workers, which is 2.6e-3.
MAX_ERROR = 2e-5
SAMPLE_ROUNDS = 5
SITE_COUNT = 6
LAYOUT = ParameterLayout([TensorSpec("mean", (BLOCK_SIZE,))])
TRAINING = TrainingConfig(optimizer="sgd", learning_rate=0.15, schedule="constant")
TIMING = Timing(round_seconds=0.25, sync_seconds=0.02, restart_seconds=1.0)
NETWORK = NetworkConfig(liveness_timeout_seconds=20, start_timeout_seconds=200)


class CountingCore(WorkerCore):
    """Counts the messages that carry a push."""

    push_counts = Counter()  # noqa: RUF012

    def poll(self, now):
        actions = super().poll(now)
        self.push_counts["sent"] += len(list_push_messages(actions))
        return actions

    def handle_message(self, peer, is_dialed, message, now):
        self.push_counts["received"] += message.push is not None
        super().handle_message(peer, is_dialed, message, now)


class PlainCore(CountingCore):
    """Textbook tracking: a worker sends its whole tracker once, and adds whatever arrives.

    The tracker is the worker's gradient plus `_balance`. The engine sees only the gradient.
    """

    def __init__(self, settings, membership, state, source, optimizer, *arguments):
        self._balance = np.zeros(BLOCK_SIZE, np.int64)
        optimizer.compute_step = partial(self._compute_step, optimizer.compute_step)
        super().__init__(settings, membership, state, source, optimizer, *arguments)

    def poll(self, now):
        actions = super().poll(now)
        for message in list_push_messages(actions):
            share = message.push.share
            tracker = self._balance + (decode_share(share, BLOCK_SIZE) if share else 0)
            self._balance -= tracker
            message.push = replace(message.push, share=tracker.tobytes())
        return actions

    def handle_message(self, peer, is_dialed, message, now):
        if message.push:
            self._balance += np.frombuffer(message.push.share, np.int64)
            message.push = replace(message.push, share=None)
        super().handle_message(peer, is_dialed, message, now)

    def _compute_step(self, compute_step, model, gradient, position):
        mean_balance = self._balance / FIXED_POINT_SCALE / len(self.membership.members)
        return compute_step(model, gradient + mean_balance, position)


# The core, the loss rate and whether the defense is on. It would refuse every plain push, whose
# checksum is not that of its entries. Its moving averages also amplify the rounding of totals.
VARIANTS = {
    "gradmesh, with losses": (CountingCore, LOSS_RATE, True),
    "plain, with losses": (PlainCore, LOSS_RATE, False),
    "plain, no losses": (PlainCore, 0.0, False),
    "gradmesh, no losses": (CountingCore, 0.0, True),
    "undefended, with losses": (CountingCore, LOSS_RATE, False),
}


def list_push_messages(actions):
    return [
        action.message for action in actions if isinstance(action, Send) and action.message.push
    ]


def run_variant(worker_count, round_count, name):
    """Return the error curve, the pushes lost in a second and whether the audit passed."""
    core_type, loss_rate, is_defended = VARIANTS[name]
    core_type.push_counts.clear()
    centers = np.random.default_rng(0).normal(1, 1, (worker_count, BLOCK_SIZE))
    optimum = centers.mean(axis=0)
    # The job is longer than the measurement, which therefore excludes the synchronous last part.
    influence = InfluenceConfig(enabled=is_defended)
    simulator = Simulator(
        Scenario(
            ProtocolSettings(rounds=2 * round_count, network=NETWORK, influence=influence),
            *create_topology([len(site) for site in np.array_split(centers, SITE_COUNT)]),
            np.zeros_like(optimum),
            lambda i: (QuadraticSource(centers[i]), create_root_optimizer(LAYOUT, TRAINING)),
            faults=FaultPlan(messages=MessageFaults(loss_rate=loss_rate)),
            timing=TIMING,
            core_type=core_type,
        )
    )
    errors, worker = [], simulator.workers[0]
    for position in range(SAMPLE_ROUNDS, round_count + 1, SAMPLE_ROUNDS):
        while (worker.get_position() or 0) < position:
            simulator.step()
        model = worker.core.relay.version.state.model
        errors.append(np.linalg.norm(model - optimum) / np.linalg.norm(optimum))
    lost_count = core_type.push_counts["sent"] - core_type.push_counts["received"]
    return errors, lost_count / simulator.queue.now, simulator.audit().passed


def save_plot(path, worker_count, results):
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for (name, (errors, *_)), style in zip(results.items(), "--::-", strict=True):
        axes.semilogy(SAMPLE_ROUNDS * np.arange(1, len(errors) + 1), errors, style, label=name)
    axes.set(
        title=f"{worker_count} simulated workers, {LOSS_RATE:.1%} of messages lost",
        xlabel="round",
        ylabel="relative distance of the model\nfrom the optimum",
    )
    axes.legend()
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot_path", type=Path)
    parser.add_argument("--workers", type=int, default=900)
    parser.add_argument("--rounds", type=int, default=300)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(len(VARIANTS)) as executor:
        run = partial(run_variant, arguments.workers, arguments.rounds)
        results = dict(zip(VARIANTS, executor.map(run, VARIANTS), strict=True))
    print(f"{'pushes':24}{'lost a second':>14}{'final error':>13}")
    for name, (errors, lost_rate, _) in results.items():
        print(f"{name:24}{lost_rate:14.1f}{errors[-1]:13.1e}")
    save_plot(arguments.plot_path, arguments.workers, results)
    error, plain_error, plain_control_error, control_error, undefended_error = (
        errors[-1] for errors, *_ in results.values()
    )
    has_passed = all(results[name][2] for name in VARIANTS if VARIANTS[name][0] is CountingCore)
    if not has_passed or error > 1.5 * control_error:
        sys.exit("expected an exact audit, and at most 1.5 times the error of a run without losses")
    if error > MAX_ERROR:
        sys.exit(f"expected an error of at most {MAX_ERROR:g} with lost pushes")
    if plain_error < 100 * max(undefended_error, plain_control_error):
        sys.exit("expected a 100 times larger error for lost plain pushes")


if __name__ == "__main__":
    main()
