"""Lose a few pushes a second in a simulated cluster: python benchmarks/lost_pushes.py PLOT.png.

Every worker has a quadratic loss and exact gradients, so any error that remains is a wrong
objective. Plain pushes are sent once and applied whenever they arrive.
"""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from gradmesh.gossip.accounts import PushReceived
from gradmesh.gossip.actions import Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.delivery import Delivery
from gradmesh.gossip.messages import Receipt, Request
from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.protocol import InfluenceConfig, NetworkConfig, ProtocolSettings
from gradmesh.simulation.scenario import Timing
from gradmesh.testing.faults import FaultPlan, MessageFaults
from gradmesh.testing.quadratic import QuadraticSolver, create_topology
from gradmesh.testing.scenario import Scenario
from gradmesh.testing.simulator import Simulator

LOSS_RATE = 0.003
LEARNING_RATE = 0.15
SAMPLE_ROUNDS = 5
TIMING = Timing(round_seconds=1.0, sync_seconds=0.05, restart_seconds=1.0)
NETWORK = NetworkConfig(liveness_timeout_seconds=20, start_timeout_seconds=200)


class CountingCore(WorkerCore):
    """Counts the messages that carry a push."""

    push_counts = Counter()  # noqa: RUF012

    def poll(self, now):
        actions = super().poll(now)
        self.push_counts["sent"] += sum(
            isinstance(action, Send) and has_push(action.message) for action in actions
        )
        return actions

    def handle_message(self, peer, message, now):
        self.push_counts["received"] += has_push(message)
        super().handle_message(peer, message, now)


class PlainDelivery(Delivery):
    """Neither deduplicates nor retransmits."""

    def receive_push(self, peer, push, select_fraction):
        self._ledger.record_entry(PushReceived(peer, push, WHOLE_FRACTION))

    def receive_receipt(self, peer, receipt):
        """The push was settled when it was sent."""

    def join_snapshot(self, snapshot_index):
        """The audit and the influence limits need real receipts, so plain pushes have neither."""

    def settle_sent_pushes(self):
        for peer, push in list(self.durable.pushes.items()):
            super().receive_receipt(peer, Receipt(push.sequence, push.checksum, WHOLE_FRACTION))


class PlainCore(CountingCore):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._context.delivery = PlainDelivery(self._context.state, self._context.tagger)

    def handle_commit(self, now):
        super().handle_commit(now)
        self._context.delivery.settle_sent_pushes()


VARIANTS = {
    "gradmesh, with losses": (CountingCore, LOSS_RATE),
    "plain, with losses": (PlainCore, LOSS_RATE),
    "plain, no losses": (PlainCore, 0.0),
}


def has_push(message):
    return isinstance(message, Request) and message.push is not None


def run_variant(worker_count, round_count, name):
    """Return the error curve, the pushes lost in a second and whether the audit passed."""
    core_type, loss_rate = VARIANTS[name]
    core_type.push_counts.clear()
    centers = np.random.default_rng(0).normal(1, 1, (worker_count, 8))
    optimum = centers.mean(axis=0)
    # The job is longer than the measurement, which therefore excludes the consensus phase.
    influence = InfluenceConfig(enabled=core_type is not PlainCore)
    settings = ProtocolSettings(rounds=2 * round_count, network=NETWORK, influence=influence)
    simulator = Simulator(
        Scenario(
            settings,
            *create_topology([worker_count]),
            np.zeros_like(optimum),
            lambda index: QuadraticSolver(centers[index], LEARNING_RATE),
            FaultPlan(messages=MessageFaults(loss_rate=loss_rate)),
            timing=TIMING,
            core_type=core_type,
        )
    )
    while simulator.progress < 0:
        simulator.step()
    errors = []
    for _ in range(round_count // SAMPLE_ROUNDS):
        for _ in range(SAMPLE_ROUNDS):
            simulator.step()
        models = [worker.core.published.model for worker in simulator.workers.values()]
        errors.append(np.linalg.norm(np.mean(models, axis=0) - optimum) / np.linalg.norm(optimum))
    lost_count = core_type.push_counts["sent"] - core_type.push_counts["received"]
    return errors, lost_count / (round_count * TIMING.round_seconds), simulator.audit().passed


def save_plot(path, worker_count, results):
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for (name, (errors, *_)), style in zip(results.items(), ("-", "-", ":"), strict=True):
        axes.semilogy(SAMPLE_ROUNDS * np.arange(1, len(errors) + 1), errors, style, label=name)
    axes.set(
        title=f"{worker_count} simulated workers, {LOSS_RATE:.1%} of messages lost",
        xlabel="round (one second each)",
        ylabel="relative distance of the mean model\nfrom the optimum",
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
    (errors, _, has_passed_audit), (plain_errors, *_), (control_errors, *_) = results.values()
    if not has_passed_audit or plain_errors[-1] < 100 * max(errors[-1], control_errors[-1]):
        sys.exit("expected an exact audit, and a 100 times larger error for lost plain pushes")


if __name__ == "__main__":
    main()
