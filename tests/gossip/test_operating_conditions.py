"""Conditions under which similar systems have failed. journal/user-reports.md lists them."""

import dataclasses
import gc
import types

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import NetworkConfig
from gradmesh.simulation.faults import Kill, NonFinite, Slow
from gradmesh.training.config import TrainingConfig
from gradmesh.training.solver import create_solver
from tests.gossip.cluster import (
    SHORT_GENERATIONS,
    WEIGHT_TOLERANCE,
    Cluster,
    IndexedCore,
    create_scenario,
    create_settings,
    measure_weight_error,
)
from tests.training.problems import QuadraticProblem


@pytest.mark.parametrize("seed", range(2))
def test_halves_that_start_apart_show_the_split_and_merge(seed):
    halves = (0, 1, 2), (3, 4, 5)

    class SplitCore(IndexedCore):
        is_split = True

        def handle_message(self, peer, message, now):
            if not self.is_split or (peer in halves[0]) == (self.index in halves[0]):
                super().handle_message(peer, message, now)

    scenario = create_scenario(
        topology=create_topology([3, 3]), settings=create_settings(700), core_type=SplitCore
    )
    # With this restart time, the workers start up to 0.6 s apart, in an order that `seed` selects.
    timing = dataclasses.replace(scenario.timing, restart_seconds=1.0)
    cluster = Cluster(dataclasses.replace(scenario, seed=seed, timing=timing))
    cluster.queue.run_for(3.5)
    for index, status in cluster.get_statuses().items():
        unreachable = {member.index for member in status.members if member.state == "unreachable"}
        assert unreachable == set(halves[index in halves[0]])
    SplitCore.is_split = False
    cluster.run()
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize("optimizer", ["sgd", "momentum", "adam", "adamw"])
def test_every_optimizer_stays_finite_on_shards_with_100_fold_weights(optimizer):
    config = TrainingConfig(optimizer=optimizer, rounds=1000, weight_decay=0)
    weights = np.array([0.02, 0.98, 2.0])
    rng = np.random.default_rng(0)
    problems = [
        QuadraticProblem(lambda _, row=row: row + 0.01 * rng.standard_normal(3))
        for row in np.eye(3)
    ]
    scenario = dataclasses.replace(
        create_scenario(settings=create_settings(config.rounds), topology=create_topology([3])),
        create_solver=lambda i: create_solver(problems[i], problems[i], config, weights[i]),
    )
    simulator = Simulator(scenario)
    simulator.run()
    for model in simulator.get_final_models().values():
        np.testing.assert_allclose(model, weights / 3, atol=0.005)


def test_non_finite_and_huge_values_leave_honest_state_finite_and_name_the_sender():
    attacker = 7
    scenario = create_scenario(
        NonFinite(workers=(attacker,), start=0.2), topology=create_topology([10, 10])
    )
    simulator = Simulator(scenario)
    simulator.run()
    honest = [index for index in simulator.workers if index != attacker]
    models = simulator.get_final_models()
    assert all(np.abs(models[index]).max() < 0.1 for index in honest)
    events = [log for index in honest for _, log in simulator.workers[index].events]
    named = {log.message.split(":")[0] for log in events if log.event == "invalid_message"}
    assert named == {f"worker {attacker}"}


@pytest.mark.parametrize("settling_rounds", [1, SHORT_GENERATIONS.settling_rounds])
def test_restarted_slow_and_late_workers_follow_the_cluster_schedule(settling_rounds):
    errors = {index: [] for index in range(7)}

    class ScheduleCore(IndexedCore):
        def start_round(self, now):
            if task := super().start_round(now):
                peers = [cluster.workers[i].core.published.progress for i in (3, 4, 5)]
                expected = np.median([peer.position - peer.extension_rounds for peer in peers])
                errors[self.index].append(task.schedule_round - expected)
            return task

    faults = (
        Kill(workers=(0,), start=0.3, end=0.5),
        Slow(workers=(1,), speed=0.2),
        Kill(workers=(2,), start=0.0, end=0.6),
    )
    generations = replace(SHORT_GENERATIONS, settling_rounds=settling_rounds)
    settings = create_settings(generations=generations)
    scenario = create_scenario(
        *faults, settings=settings, topology=create_topology([7]), core_type=ScheduleCore
    )
    cluster = Cluster(scenario)
    cluster.run()
    end_position = cluster.read_state(3).progress.position
    for index in range(3):
        assert 20 < len(errors[index]) < end_position - 0.1 * scenario.settings.rounds
        # An extension takes a few rounds to reach every worker.
        outlier_count = np.count_nonzero(np.abs(errors[index]) >= 0.05 * scenario.settings.rounds)
        assert outlier_count <= (0 if settling_rounds == 1 else 3)


def count_references(root):
    """Return the number of references among the objects that `root` keeps alive."""
    shared_types = (type, types.ModuleType, types.FunctionType)
    visited, pending, count = set(), [root], 0
    while pending:
        value = pending.pop()
        count += 1
        if id(value) not in visited and not isinstance(value, shared_types):
            visited.add(id(value))
            pending.extend(gc.get_referents(value))
    return count


def test_core_state_levels_off_under_rerouting_with_one_peer_down():
    network = NetworkConfig(liveness_timeout_seconds=0.3, start_timeout_seconds=1, reroute_rounds=5)
    simulator = Simulator(
        create_scenario(
            Kill(workers=(4,), start=0.01), settings=create_settings(2400, network=network)
        )
    )
    counts = []
    while simulator.progress < 0.95:
        for _ in range(50):
            simulator.step()
        counts.append(count_references(simulator.workers[0].core))
    third = len(counts) // 3
    assert max(counts[-third:]) < 1.1 * max(counts[:third])
