"""Simulated clusters that run the weight test, and the checks that their tests share."""

import dataclasses
from collections import Counter

import numpy as np

from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.testing.quadratic import create_topology, create_weight_test
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import GenerationConfig, NetworkConfig, ProtocolSettings
from gradmesh.simulation.faults import DiskFault, FaultPlan, MessageFaults
from gradmesh.verification.gossip_history import History, check_history

WEIGHT_TOLERANCE = 0.02
# Short timeouts, so that a run of a few hundred rounds can contain an absence and its reset.
SHORT_NETWORK = NetworkConfig(liveness_timeout_seconds=0.3, start_timeout_seconds=1.0)
SHORT_GENERATIONS = GenerationConfig(absence_rounds=40, reset_interval_rounds=15, audit_rounds=50)
NO_MESSAGE_FAULTS = MessageFaults()


def create_settings(rounds=400, **overrides):
    tables = {"network": SHORT_NETWORK, "generations": SHORT_GENERATIONS} | overrides
    return ProtocolSettings(rounds=rounds, **tables)


def create_scenario(*faults, settings=None, topology=None, messages=NO_MESSAGE_FAULTS, **options):
    return create_weight_test(
        settings or create_settings(),
        topology or create_topology([5]),
        faults=FaultPlan(messages=messages, faults=faults),
        **{"learning_rate": 0.1} | options,
    )


class IndexedCore(WorkerCore):
    """The base of test cores that need their own index or state."""

    def __init__(self, settings, membership, state, *arguments):
        super().__init__(settings, membership, state, *arguments)
        self.state, self.index = state, state.ledger.index


class Cluster(Simulator):
    """A simulator that records its history."""

    def __init__(self, scenario):
        self.history = History()
        self.start_counts = Counter()
        super().__init__(dataclasses.replace(scenario, create_observer=self._create_observer))

    def _create_observer(self, index):
        self.start_counts[index] += 1
        return self.history.create_observer(index)

    def run_until(self, progress):
        while self.progress < progress:
            self.step()

    def get_statuses(self):
        statuses = {i: w.get_status() or w.last_status for i, w in self.workers.items()}
        return {index: status for index, status in statuses.items() if status}

    def get_resets(self):
        """Return the cause and the worker of each generation after the first."""
        statuses = self.get_statuses().values()
        generations = {g.number: g for status in statuses for g in status.generations if g.number}
        return [(g.cause, g.worker) for _, g in sorted(generations.items())]

    def count_events(self, index, name):
        return sum(log.event == name for _, log in self.workers[index].events)

    def assert_promises(self, expect_delivery=True):
        """Assert that the offline audit is exact and that the history has no violation."""
        audit = self.audit()
        assert audit.passed, audit
        assert audit.relative_error == 0
        report = check_history(
            self.history,
            damaged_disks={index for _, index in self.schedule.iterate_targets(DiskFault)},
            expect_delivery=expect_delivery,
        )
        assert report.passed, report


def run_cluster(*faults, **options):
    cluster = Cluster(create_scenario(*faults, **options))
    cluster.run()
    return cluster


def measure_weight_error(simulator, indexes=None):
    """Return the largest relative error of a weight, if only `indexes` should have weight."""
    indexes = list(simulator.membership.members if indexes is None else indexes)
    final_models = simulator.get_final_models()
    models = np.array([final_models[index] for index in indexes])
    expected = np.zeros(models.shape[1])
    expected[indexes] = 1
    return np.abs(models * len(indexes) - expected).max()
