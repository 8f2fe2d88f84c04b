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
from gradmesh.protocol import (
    InfluenceConfig,
    NetworkConfig,
    Node,
    ProtocolSettings,
    Send,
    Vector,
)
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.wire.messages import Submission
from gradmesh.simulation.faults import FaultPlan, MessageFaults
from gradmesh.simulation.scenario import Scenario, Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from gradmesh.training.config import TrainingConfig

# Only early losses cause a drift, so a small job needs as many in a round as a large one.
LOST_PUSHES_PER_ROUND = 2.7
# Below a hundredth of the drift of plain pushes on 900 workers, which is 2.6e-3.
MAX_ERROR = 2e-5
SAMPLE_ROUNDS = 5
SITE_COUNT = 6
ZERO_VECTOR = encode_vector(np.zeros(BLOCK_SIZE, np.float32), 16, 0.5)
TRAINING = TrainingConfig(optimizer="sgd", learning_rate=0.15, schedule="constant")
TIMING = Timing(round_seconds=0.25, sync_seconds=0.02, restart_seconds=1.0)
NETWORK = NetworkConfig(liveness_timeout_seconds=20, start_timeout_seconds=200)


class CountingNode(Node):
    """Counts the messages that carry a push."""

    push_counts = Counter()  # noqa: RUF012

    def poll(self, now):
        actions = super().poll(now)
        self.push_counts["sent"] += sum(len(list_pushes(p)) for p in list_packets(actions))
        return actions

    def handle_packet(self, peer, is_dialed, packet, now):
        self.push_counts["received"] += len(list_pushes(packet))
        super().handle_packet(peer, is_dialed, packet, now)


class PlainNode(CountingNode):
    """Textbook tracking: a worker sends its whole tracker once, and adds whatever arrives.

    The tracker is the worker's gradient plus `_balance`. The engine sees only the gradient.
    """

    leader_balances = {}  # noqa: RUF012

    def __init__(self, settings, membership, state, store, learner, *arguments):
        self._balance = np.zeros(BLOCK_SIZE, np.int64)
        learner.apply_step = partial(self._apply_step, learner.apply_step)
        super().__init__(settings, membership, state, store, learner, *arguments)

    def poll(self, now):
        actions = super().poll(now)
        for packet in list_packets(actions):
            convert_pushes(packet, self._send_tracker)
        return actions

    def handle_packet(self, peer, is_dialed, packet, now):
        convert_pushes(packet, self._receive_tracker)
        super().handle_packet(peer, is_dialed, packet, now)

    def _send_tracker(self, push):
        tracker = self._balance + (
            decode_share(push.vector.share, BLOCK_SIZE) if push.vector else 0
        )
        self._balance -= tracker
        return replace(push, vector=Vector(tracker.tobytes()))

    def _receive_tracker(self, push):
        self._balance += np.frombuffer(push.vector.share, np.int64)
        return replace(push, vector=ZERO_VECTOR if push.weights else None)

    def _apply_step(self, apply_step, step):
        """The leader applies a step first, and the others take its balance, as from a pull."""
        mean_balance = self._balance / FIXED_POINT_SCALE / len(self.membership.members)
        step.gradient[:] += self.leader_balances.setdefault(step.position, mean_balance)
        apply_step(step)


def convert_pushes(packet, convert):
    packet.messages = tuple(
        replace(message, push=convert(message.push)) if type(message) is Submission else message
        for message in packet.messages
    )


# The core, the pushes lost in a round and whether the defense is on. It would refuse every plain
# push, whose checksum is not that of its entries.
VARIANTS = {
    "gradmesh, with losses": (CountingNode, LOST_PUSHES_PER_ROUND, True),
    "plain, with losses": (PlainNode, LOST_PUSHES_PER_ROUND, False),
    "plain, no losses": (PlainNode, 0.0, False),
    "gradmesh, no losses": (CountingNode, 0.0, True),
    "undefended, with losses": (CountingNode, LOST_PUSHES_PER_ROUND, False),
}


def list_packets(actions):
    return [action.packet for action in actions if isinstance(action, Send)]


def list_pushes(packet):
    return [message.push for message in packet.messages if type(message) is Submission]


def run_variant(worker_count, round_count, name):
    """Return the error curve, the pushes lost in a second and whether the audit passed."""
    node_type, expected_loss_count, is_defended = VARIANTS[name]
    loss_rate = expected_loss_count / worker_count
    node_type.push_counts.clear()
    PlainNode.leader_balances.clear()
    centers = np.random.default_rng(0).normal(1, 1, (worker_count, BLOCK_SIZE))
    optimum = centers.mean(axis=0)
    # The job is longer than the measurement, which therefore excludes the synchronous last part.
    influence = InfluenceConfig(enabled=is_defended)
    simulator = Simulator(
        Scenario(
            ProtocolSettings(rounds=2 * round_count, network=NETWORK, influence=influence),
            *create_topology([len(site) for site in np.array_split(centers, SITE_COUNT)]),
            np.zeros(BLOCK_SIZE, np.float32),
            lambda i: QuadraticLearner(TRAINING, BLOCK_SIZE, centers[i].astype(np.float32)),
            faults=FaultPlan(messages=MessageFaults(loss_rate=loss_rate)),
            timing=TIMING,
            node_type=node_type,
        )
    )
    errors, worker = [], simulator.workers[0]
    for position in range(SAMPLE_ROUNDS, round_count + 1, SAMPLE_ROUNDS):
        while (worker.get_position() or 0) < position:
            simulator.step()
        model = worker.learner.get_parameters()
        errors.append(np.linalg.norm(model - optimum) / np.linalg.norm(optimum))
    lost_count = node_type.push_counts["sent"] - node_type.push_counts["received"]
    # The job is unfinished, so a worker may still owe a step.
    audit = simulator.audit()
    is_exact = not (audit.violations or audit.altered_sums or audit.relative_error)
    is_complete = set(audit.missing_workers) <= set(audit.underweighted_workers)
    return errors, lost_count / simulator.queue.now, is_exact and is_complete


def save_plot(path, worker_count, results):
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for (name, (errors, *_)), style in zip(results.items(), "--::-", strict=True):
        axes.semilogy(SAMPLE_ROUNDS * np.arange(1, len(errors) + 1), errors, style, label=name)
    axes.set(
        title=f"{worker_count} simulated workers, "
        f"{LOST_PUSHES_PER_ROUND / worker_count:.1%} of messages lost",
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
    has_passed = all(results[name][2] for name in VARIANTS if VARIANTS[name][0] is CountingNode)
    if not has_passed or error > 1.5 * control_error:
        sys.exit("expected an exact audit, and at most 1.5 times the error of a run without losses")
    if error > MAX_ERROR:
        sys.exit(f"expected an error of at most {MAX_ERROR:g} with lost pushes")
    if plain_error < 100 * max(undefended_error, plain_control_error):
        sys.exit("expected a 100 times larger error for lost plain pushes")


if __name__ == "__main__":
    main()
