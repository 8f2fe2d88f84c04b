"""Partitions, their merge, and workers that stop responding."""

import numpy as np
import pytest

from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.protocol import ProtocolSettings
from gradmesh.simulation.faults import Kill, Partition, Pause, Slow
from tests.gossip.cluster import (
    WEIGHT_TOLERANCE,
    Cluster,
    IndexedCore,
    create_scenario,
    create_settings,
    measure_weight_error,
    run_cluster,
)

MAJORITY, MINORITY = (0, 1, 2, 3), (4, 5)
TWO_SITES = create_topology([len(MAJORITY), len(MINORITY)])


def get_positions(cluster, indexes):
    return [cluster.workers[index].core.published.progress.position for index in indexes]


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound"])
def test_long_partition_heals_with_equal_weights(direction):
    partition = Partition(workers=MINORITY, direction=direction, start=0.1, end=0.45)
    cluster = run_cluster(partition, topology=TWO_SITES, settings=create_settings(600))
    assert {cause for cause, _ in cluster.get_resets()} == {"absent"}
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize("slow_side", [MAJORITY, MINORITY], ids=["ahead", "behind"])
def test_minority_merges_without_damaging_the_majority_model(slow_side):
    window = {"start": 0.1, "end": 0.5}
    faults = Partition(workers=MINORITY, **window), Slow(workers=slow_side, speed=0.6, **window)
    cluster = Cluster(create_scenario(*faults, topology=TWO_SITES, settings=create_settings(600)))
    cluster.run_until(0.49)
    lead_rounds = min(get_positions(cluster, MINORITY)) - max(get_positions(cluster, MAJORITY))
    assert lead_rounds > 50 if slow_side == MAJORITY else lead_rounds < -50

    def measure_distance_to_optimum():
        models = np.array([cluster.workers[index].core.published.model for index in MAJORITY])
        return np.linalg.norm(models - 1 / len(cluster.workers), axis=1).max()

    initial_distance = measure_distance_to_optimum()
    initial_position = max(get_positions(cluster, MAJORITY))
    for _ in range(100):
        cluster.step()
        assert measure_distance_to_optimum() < 1.1 * initial_distance
    assert max(get_positions(cluster, MAJORITY)) - initial_position < 110
    assert np.ptp(get_positions(cluster, cluster.workers)) < 15
    cluster.run()
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


def test_minority_does_not_finish_alone_and_gets_the_result_when_it_returns():
    class LateReturnCore(IndexedCore):
        is_partitioned = False

        def handle_message(self, peer, message, now):
            if not self.is_partitioned or (peer in MINORITY) == (self.index in MINORITY):
                super().handle_message(peer, message, now)

    cluster = Cluster(create_scenario(topology=TWO_SITES, core_type=LateReturnCore))
    cluster.run_until(0.2)
    LateReturnCore.is_partitioned = True
    cluster.queue.run_for(15)
    results = cluster.get_final_models()
    assert tuple(results) == MAJORITY
    assert cluster.get_statuses()[0].missing_workers == MINORITY
    assert all(cluster.workers[index].phase < Phase.FINISHED for index in MINORITY)
    LateReturnCore.is_partitioned = False
    cluster.run()
    for index, model in cluster.get_final_models().items():
        tolerance = (
            0 if index in MAJORITY else cluster.scenario.settings.tracking.consensus_tolerance
        )
        assert np.linalg.norm(model - results.get(index, results[0])) <= tolerance


def test_worker_without_a_neighbor_waits():
    cluster = Cluster(create_scenario(Partition(workers=(0,), start=0.2)))
    cluster.run_until(0.2)
    round_count = cluster.workers[0].round_count
    cluster.run()
    assert cluster.workers[0].round_count - round_count <= 5
    assert 0 not in cluster.get_final_models()


@pytest.mark.parametrize("fault_type", [Kill, Pause, Partition])
def test_job_ends_and_names_the_workers_that_never_return(fault_type):
    cluster = run_cluster(fault_type(workers=(1, 3), start=0.2))
    survivors, statuses = (0, 2, 4), cluster.get_statuses()
    for index in survivors:
        assert (statuses[index].state, statuses[index].missing_workers) == ("finished", (1, 3))
    assert measure_weight_error(cluster, survivors) < WEIGHT_TOLERANCE
    cluster.assert_promises(expect_delivery=False)


@pytest.mark.parametrize("fault_type", [Kill, Pause])
def test_one_stopped_worker_stalls_no_other_for_more_than_one_round(fault_type):
    start_times = {index: [] for index in range(6)}

    class TimedCore(IndexedCore):
        def start_round(self, now):
            if task := super().start_round(now):
                start_times[self.index].append(now)
            return task

    scenario = create_scenario(
        fault_type(workers=(0,), start=0.1, end=0.7),
        settings=ProtocolSettings(rounds=700),
        topology=create_topology([3, 3], outbound_only=[5]),
        core_type=TimedCore,
    )
    Cluster(scenario).run()
    del start_times[0]
    for times in start_times.values():
        assert np.diff(times).max() < 2 * scenario.timing.round_seconds


@pytest.mark.parametrize(
    ("site_sizes", "faults"),
    [
        ([4], [Partition(workers=(3,), start=0.8, end=1.1)]),
        (
            [4],
            [Partition(workers=(3,), start=0.85, end=1.02), Pause(workers=(3,), start=1, end=1.1)],
        ),
        ([4, 2], [Partition(workers=MINORITY, start=0.8, end=1.1)]),
        ([4, 2], [Partition(workers=(index, index + 1), start=0.8, end=1.1) for index in (0, 2)]),
    ],
    ids=["one_worker", "paused", "minority", "no_majority"],
)
def test_workers_that_are_cut_off_in_the_last_rounds_end_with_the_same_model(site_sizes, faults):
    # The job ends before the models agree, and before any of them is stale.
    topology = create_topology(site_sizes)
    cluster = run_cluster(*faults, settings=create_settings(40), topology=topology)
    models = np.array(list(cluster.get_final_models().values()))
    assert len(models) == len(cluster.workers)
    assert np.ptp(models, axis=0).max() < cluster.scenario.settings.tracking.consensus_tolerance
