"""Simulated jobs in six sites. A tenth of the workers run at a third of the speed."""

import argparse
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Gradient, ProtocolSettings
from gradmesh.simulation.faults import FaultPlan, Slow
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology

SITE_COUNT = 6
LOCAL_STEPS = 4
SITES = range(SITE_COUNT)
# Name: the dial rules, and whether every second worker is outbound-only.
TOPOLOGIES = {
    "open": (None, False),
    "ring": ({site: [site, (site + 1) % SITE_COUNT] for site in SITES}, True),
    "star": ({site: [site, 0] for site in SITES}, True),
    "chain": ({site: [site, max(site - 1, 0)] for site in SITES}, True),
}


class SourceLearner(Optimizer):
    """`source.compute_values` gets the model and the number of minibatches."""

    def __init__(self, layout, config, source):
        super().__init__(layout, config, np.zeros(layout.parameter_count, np.float32))
        self._source = source

    def compute_gradient(self, task):
        values = self._source.compute_values(self.get_parameters(), task.step_count)
        return Gradient(
            values, 1.0, task.step_index + task.step_count, rate=self.get_rate(task.position)
        )


def train_model(topology, worker_count, rounds, dimension, create_learner):
    """Return the final model and plan."""
    dials, has_outbound_only = TOPOLOGIES[topology]
    sizes = [len(part) for part in np.array_split(range(worker_count), SITE_COUNT)]
    outbound_only = range(1, worker_count, 2) if has_outbound_only else ()
    slow = np.random.default_rng(0).choice(worker_count, worker_count // 10, replace=False)
    scenario = Scenario(
        ProtocolSettings(rounds=rounds, local_steps=LOCAL_STEPS),
        *create_topology(sizes, dials, outbound_only),
        np.zeros(dimension, np.float32),
        create_learner,
        faults=FaultPlan(faults=(Slow(workers=tuple(slow.tolist())),)),
    )
    simulator = Simulator(scenario)
    simulator.run_until_finished()
    return simulator.get_final_models()[0], simulator.workers[0].read_state().head.plan


def run_cases(function, names, arguments):
    """Yield each name and worker count with its result. The largest cases start first."""
    cases = [(name, count) for count in sorted(arguments.workers, reverse=True) for name in names]
    with ProcessPoolExecutor(arguments.jobs, initializer=threadpool_limits, initargs=(1,)) as pool:
        futures = {case: pool.submit(function, *case, arguments.rounds) for case in cases}
        yield from ((case, futures[case].result()) for case in sorted(cases))


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--workers", type=int, nargs="+", default=(100, 300, 900))
    parser.add_argument("--rounds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=2, help="simulations to run in parallel")
    return parser
