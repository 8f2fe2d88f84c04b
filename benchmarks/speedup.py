"""Measure the speedup from more workers, on the real core in the simulator.

Usage: python benchmarks/speedup.py nodes [--topologies NAME ...] [--workers N ...] [--jobs N]
       python benchmarks/speedup.py loss [--plot PATH] [--workers N ...] [--jobs N]

`nodes` prints the effective node count: planned, from the traces, and from the model's noise.
`loss` plots the excess loss of logistic regression on fresh data, beside a rotating-hub schedule.
Settings are the defaults, and a tenth of the workers run at a third of the speed.
"""

import argparse
import dataclasses
import itertools
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding, NumericFeature
from gradmesh.protocol import InfluenceConfig, ProtocolSettings
from gradmesh.protocol.membership.routes import Router
from gradmesh.provisioning.topology import create_topology
from gradmesh.simulation.faults import FaultPlan, Slow
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.objective import compute_probabilities

SITE_COUNT = 6
SITES = range(SITE_COUNT)
# Name: the dial rules, and whether every second worker is outbound-only.
TOPOLOGIES = {
    "open": (None, False),
    "ring": ({site: [site, (site + 1) % SITE_COUNT] for site in SITES}, True),
    "star": ({site: [site, 0] for site in SITES}, True),
    "chain": ({site: [site, max(site - 1, 0)] for site in SITES}, True),
}
NOISE_DIMENSION = 4096
NOISE_STEP_SIZE = 0.05
# Workers start up to one tick apart, and the push-sum weights take a few dozen rounds to settle.
FIRST_MEASURED_ROUND = 80
NOISE_DECAY_ROUNDS = 120
FEATURE_COUNT = 127
BATCH_SIZE = 8
LEARNING_RATES = (0.1, 0.2, 0.3, 0.45, 0.7)
HUB_COUNT = 6
# 3% of a run of the default length, as in the standard fault mix.
HUB_ROUNDS = 12


def create_scenario(topology, worker_count, rounds, dimension, create_worker_solver):
    dials, has_outbound_only = TOPOLOGIES[topology]
    sizes = [len(part) for part in np.array_split(range(worker_count), SITE_COUNT)]
    outbound_only = range(1, worker_count, 2) if has_outbound_only else ()
    slow = np.random.default_rng(0).choice(worker_count, worker_count // 10, replace=False)
    return Scenario(
        ProtocolSettings(rounds=rounds),
        *create_topology(sizes, dials, outbound_only),
        np.zeros(dimension, np.float32),
        create_worker_solver,
        faults=FaultPlan(faults=(Slow(workers=tuple(slow.tolist())),)),
    )


class NoisySolver:
    """Gradient descent on `|x|**2 / 2`, with unit noise in one half of the coordinates.

    That is the first half in `noisy_rounds`, and else the second, so that the gradient's norm stays
    the same and the influence limits see no sudden change. Coordinate 0 has the constant 1 in place
    of its noise.
    """

    def __init__(self, noisy_rounds, index):
        self._noisy_rounds, self._rng = noisy_rounds, np.random.default_rng(index)

    def run_steps(self, task):
        noise = self._rng.standard_normal(NOISE_DIMENSION, np.float32)
        noise[0] = 1
        noise.reshape(2, -1)[int(task.schedule_round in self._noisy_rounds)] = 0
        return QuadraticSolver(noise, NOISE_STEP_SIZE).run_steps(task)


def measure_node_counts(topology, worker_count, rounds):
    """Return the planned, the traced and the noise-based effective node count.

    The noise stops early, so that the sum of the mean models has most of its effect. The response
    to the constant coordinate shows how much, which is less where the core is damped.
    """
    noisy_rounds = range(FIRST_MEASURED_ROUND, rounds - NOISE_DECAY_ROUNDS)
    create_worker_solver = partial(NoisySolver, noisy_rounds)
    scenario = create_scenario(
        topology, worker_count, 2 * rounds, NOISE_DIMENSION, create_worker_solver
    )
    simulator, means = Simulator(scenario), []
    workers = simulator.workers.values()
    while (position := 2 * rounds * simulator.progress) < rounds:
        simulator.step()
        if position >= FIRST_MEASURED_ROUND:
            means.append(np.mean([worker.core.published.model for worker in workers], axis=0))
    signal, *responses = np.mean(means, axis=0)[: NOISE_DIMENSION // 2]
    traces = {worker.index: worker.core.get_trace() for worker in workers}
    traced = measure_applied_weights(traces, scenario.settings.tracking, FIRST_MEASURED_ROUND)
    if traced is None:
        raise SystemExit(f"{topology}, {worker_count} workers: too few traced rounds in {rounds}")
    return (
        analyze_schedule(scenario.settings, simulator.membership).effective_node_count,
        traced.effective_node_count,
        signal**2 / (len(noisy_rounds) * np.mean(np.square(responses))),
    )


class FreshRows:
    """New rows in every step. Sites have different feature means and the same true model."""

    true_weights = np.random.default_rng(1).normal(0, FEATURE_COUNT**-0.5, FEATURE_COUNT)
    site_means = np.random.default_rng(2).normal(0, 0.1, (SITE_COUNT, FEATURE_COUNT))

    def __init__(self, site, seed):
        self._mean, self._rng = self.site_means[site], np.random.default_rng([3, seed])

    def sample_features(self, row_count):
        features = self._rng.standard_normal((row_count, FEATURE_COUNT), np.float32)
        features += self._mean
        return features

    def read_batch(self, step_index):
        features = self.sample_features(BATCH_SIZE)
        labels = self._rng.random(BATCH_SIZE) < compute_probabilities(features @ self.true_weights)
        return Batch(features, np.zeros((BATCH_SIZE, 0), np.int32), labels.astype(np.float32))


class ParallelSolver:
    """Trains one model for each learning rate, side by side in one vector."""

    def __init__(self, trainer, rows, rounds):
        configs = (
            TrainingConfig(rounds=rounds, optimizer="sgd", learning_rate=rate)
            for rate in LEARNING_RATES
        )
        self._solvers = [create_solver(trainer, rows, config) for config in configs]

    def run_steps(self, task):
        parts = (vector.reshape(len(self._solvers), -1) for vector in (task.model, task.correction))
        results = [
            solver.run_steps(dataclasses.replace(task, model=model, correction=correction))
            for solver, model, correction in zip(self._solvers, *parts, strict=True)
        ]
        model = np.concatenate([result.model for result in results])
        gradient = np.concatenate([result.gradient for result in results])
        return dataclasses.replace(results[0], model=model, gradient=gradient)


@dataclasses.dataclass
class HubTimer:
    """The network's timer, which replaces the hubs for all workers at the same instant.

    By their own rounds, workers would switch about 12 rounds apart. A hub's push-sum weight then
    grows, and shrinks its steps, before most workers pull from it, which hides most of the failure.
    """

    epoch: int = 0


class HubRouter(Router):
    """Sends every second slot to one of the hubs of the timer's epoch."""

    def __init__(self, timer, *arguments):
        super().__init__(*arguments)
        get_planned_epochs = self.get_epochs
        self.get_epochs = lambda position: tuple(
            timer.epoch if slot % 2 else epoch
            for slot, epoch in enumerate(get_planned_epochs(position))
        )

    def _iterate_candidates(self, slot, epoch):
        if slot % 2:
            rng = np.random.default_rng(epoch)
            hubs = rng.choice(len(self._membership.members), HUB_COUNT, replace=False)
            yield from {int(hubs[(self._index + slot) % HUB_COUNT])} - {self._index}
        yield from super()._iterate_candidates(slot, epoch)


def run_planned_schedule(scenario):
    simulator = Simulator(scenario)
    simulator.run()
    return simulator


def run_hub_schedule(scenario, has_limits):
    """The influence limits refuse a part of what hubs push, which weakens the hubs."""
    timer = HubTimer()
    settings = replace(scenario.settings, influence=InfluenceConfig(enabled=has_limits))

    class HubCore(WorkerCore):
        def __init__(self, settings, membership, state, *arguments):
            super().__init__(settings, membership, state, *arguments)
            router = HubRouter(timer, settings, membership, state.ledger.index)
            self._context.neighborhood.router = router

    simulator = Simulator(dataclasses.replace(scenario, settings=settings, core_type=HubCore))
    while simulator.progress < 1:
        timer.epoch = max(0, int(simulator.progress * scenario.settings.rounds)) // HUB_ROUNDS
        simulator.step()
    simulator.run()
    return simulator


SCHEDULES = {
    "gradmesh routing": run_planned_schedule,
    "rotating hubs": partial(run_hub_schedule, has_limits=False),
    "rotating hubs, influence limits": partial(run_hub_schedule, has_limits=True),
}


def measure_excess_losses(schedule, worker_count, rounds):
    """Return the final model's expected log loss above the true model's, by learning rate."""
    features = tuple(NumericFeature(name=f"x{i}") for i in range(FEATURE_COUNT))
    encoding = FeatureEncoding(label="label", numeric_features=features, positive_rate=0.5)
    trainer = LogisticTrainer(ModelConfig(l2=0.0), encoding)

    def create_worker_solver(index):
        return ParallelSolver(trainer, FreshRows(index * SITE_COUNT // worker_count, index), rounds)

    dimension = len(LEARNING_RATES) * trainer.layout.parameter_count
    scenario = create_scenario("open", worker_count, rounds, dimension, create_worker_solver)
    models = SCHEDULES[schedule](scenario).get_final_models()[0].reshape(len(LEARNING_RATES), -1)
    holdout = np.vstack([FreshRows(s, worker_count + s).sample_features(5000) for s in SITES])
    true_logits = holdout @ FreshRows.true_weights

    def compute_loss(logits):
        return np.mean(np.logaddexp(0, logits) - compute_probabilities(true_logits) * logits)

    logits = models[:, :-1].astype(np.float64) @ holdout.T + models[:, -1:]
    return [compute_loss(row) - compute_loss(true_logits) for row in logits]


def plot_losses(losses, worker_counts, rounds, path):
    figure = Figure(figsize=(10, 4), layout="constrained")
    by_workers, by_rate = figure.subplots(1, 2, sharey=True)
    for schedule, color in zip(SCHEDULES, ("C0", "C3", "C1"), strict=True):
        best = [min(losses[schedule, count]) for count in worker_counts]
        by_workers.loglog(worker_counts, best, "o-", color=color, label=schedule)
        for count, style in zip(worker_counts, itertools.cycle(("o--", "s-", "^:"))):
            label = f"{schedule}, {count} workers"
            by_rate.loglog(LEARNING_RATES, losses[schedule, count], style, color=color, label=label)
    first = min(losses["gradmesh routing", worker_counts[0]]) * worker_counts[0]
    by_workers.plot(worker_counts, first / np.array(worker_counts), "k:", label="linear speedup")
    by_workers.set(xlabel="workers, each count at its best learning rate", ylabel="excess log loss")
    by_rate.set(xlabel="peak learning rate")
    for axes, ticks in ((by_workers, worker_counts), (by_rate, LEARNING_RATES)):
        axes.set_xticks(ticks, map(str, ticks))
        axes.set_xticks([], minor=True)
        axes.legend(fontsize="x-small")
    figure.suptitle(f"Logistic regression on fresh data after {rounds} rounds (simulated network)")
    figure.savefig(path, dpi=110)


def run_cases(function, names, arguments):
    """Yield each name and worker count with its result. The largest cases start first."""
    cases = [(name, count) for count in sorted(arguments.workers, reverse=True) for name in names]
    with ProcessPoolExecutor(arguments.jobs, initializer=threadpool_limits, initargs=(1,)) as pool:
        futures = {case: pool.submit(function, *case, arguments.rounds) for case in cases}
        yield from ((case, futures[case].result()) for case in sorted(cases))


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=("nodes", "loss"))
    parser.add_argument("--workers", type=int, nargs="+", default=(100, 300, 900))
    parser.add_argument("--topologies", nargs="+", choices=TOPOLOGIES, default=list(TOPOLOGIES))
    parser.add_argument("--rounds", type=int, default=400)
    parser.add_argument("--jobs", type=int, default=2, help="simulations to run in parallel")
    parser.add_argument("--plot", type=Path, default=Path("speedup.png"))
    arguments = parser.parse_args()
    if arguments.mode == "nodes":
        print("| Topology | Workers | Planned | Traced | Noise |" + "\n" + "|---" * 5 + "|")
        for (name, count), values in run_cases(
            measure_node_counts, arguments.topologies, arguments
        ):
            cells = " | ".join(f"{value:.0f} ({value / count:.2f} n)" for value in values)
            print(f"| {name} | {count} | {cells} |", flush=True)
        return
    losses = dict(run_cases(measure_excess_losses, SCHEDULES, arguments))
    print("| Schedule | Workers |", *(f"{rate} |" for rate in LEARNING_RATES))
    for (schedule, count), values in losses.items():
        print(f"| {schedule} | {count} |", *(f"{value:.2e} |" for value in values))
    plot_losses(losses, sorted(arguments.workers), arguments.rounds, arguments.plot)


if __name__ == "__main__":
    run_benchmark()
