"""The weights are equal at the end of a job, however late the last fault is."""

import pytest
from msgspec.structs import replace

from gradmesh.gossip.actions import Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.protocol import GenerationConfig, InfluenceConfig, NetworkConfig
from gradmesh.simulation.faults import DiskCorruption, DiskLoss, Kill, Partition
from gradmesh.simulation.scenario import Timing
from tests.gossip.cluster import (
    SHORT_GENERATIONS,
    WEIGHT_TOLERANCE,
    Cluster,
    IndexedCore,
    create_scenario,
    create_settings,
    measure_weight_error,
    run_cluster,
)

ROUNDS = 400
SETTLING_ROUNDS = ROUNDS // 2
LATE_FAULTS = [DiskLoss(workers=(1,), start=0.92), Kill(workers=(1,), start=0.2, end=0.95)]


def get_extensions(cluster):
    return {state.progress.extension_rounds for state in cluster.read_states().values()}


@pytest.mark.parametrize(
    ("fault", "period_count"), list(zip(LATE_FAULTS, (1, 2), strict=True)), ids=["reset", "return"]
)
def test_late_fault_extends_the_job_until_the_weights_are_equal(fault, period_count):
    cluster = run_cluster(fault)
    (extension_rounds,) = get_extensions(cluster)
    assert abs(extension_rounds - period_count * SETTLING_ROUNDS) < 0.2 * SETTLING_ROUNDS
    assert {status.round for status in cluster.get_statuses().values()} == {ROUNDS}
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize("fault", LATE_FAULTS, ids=["reset", "return"])
def test_late_fault_leaves_unequal_weights_without_an_extension(fault):
    settings = create_settings(generations=replace(SHORT_GENERATIONS, settling_rounds=1))
    assert measure_weight_error(run_cluster(fault, settings=settings)) > WEIGHT_TOLERANCE


@pytest.mark.parametrize(
    "fault", [DiskLoss(workers=(1,), start=0.2), Kill(workers=(1,), start=0.9, end=0.95)]
)
def test_early_reset_and_late_restart_do_not_extend_the_job(fault):
    assert get_extensions(run_cluster(fault)) == {0}


def test_worker_that_misses_most_of_a_short_job_gets_its_weight():
    settings = create_settings(200, generations=GenerationConfig())
    cluster = run_cluster(
        Kill(workers=(1,), start=0.05, end=0.9), settings=settings, topology=create_topology([3])
    )
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


@pytest.mark.parametrize(("restart_seconds", "missing_workers"), [(8, ()), (30, (1,))])
def test_short_job_waits_for_a_restart_until_the_start_timeout(restart_seconds, missing_workers):
    settings = create_settings(200, network=NetworkConfig(), generations=GenerationConfig())
    cluster = run_cluster(
        Kill(workers=(1,), start=0.05, end=0.05),
        settings=settings,
        topology=create_topology([3]),
        timing=Timing(restart_seconds=restart_seconds, jitter=0.01),
    )
    assert cluster.get_statuses()[0].missing_workers == missing_workers
    assert (measure_weight_error(cluster) < WEIGHT_TOLERANCE) == (not missing_workers)


def test_wait_for_a_restart_delays_no_round():
    settings = create_settings(200, network=NetworkConfig(), generations=GenerationConfig())
    cluster = Cluster(create_scenario(Kill(workers=(1,), start=0.05), settings=settings))
    cluster.run_until(1)
    assert cluster.queue.now < 2 * 200 * cluster.scenario.timing.round_seconds


def test_schedule_goes_back_by_the_extension_and_ends_at_its_last_round():
    schedule_rounds = []

    class ScheduleCore(WorkerCore):
        def start_round(self, now):
            if task := super().start_round(now):
                schedule_rounds.append(task.schedule_round)
            return task

    run_cluster(LATE_FAULTS[0], core_types={0: ScheduleCore})
    assert schedule_rounds[-1] == ROUNDS - 1
    assert schedule_rounds.count(ROUNDS - SETTLING_ROUNDS // 2) == 2


def test_liar_extends_the_job_by_at_most_twice_the_settling_rounds():
    class ExtensionLiar(WorkerCore):
        def poll(self, now):
            actions = super().poll(now)
            for action in actions:
                if isinstance(action, Send):
                    action.message.header.extension_rounds = 10**6
            return actions

    cluster = run_cluster(core_types={0: ExtensionLiar}, topology=create_topology([20]))
    assert get_extensions(cluster) == {2 * SETTLING_ROUNDS}
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def test_liar_that_claims_an_endless_warmup_is_limited_and_named():
    class WarmupLiar(IndexedCore):
        def finish_round(self, result, now):
            super().finish_round(result, now)
            self.state.progress.warmup_pushes = 10**6

    cluster = run_cluster(
        DiskLoss(workers=(1,), start=0.3),
        core_types={0: WarmupLiar},
        topology=create_topology([20]),
    )
    assert get_extensions(cluster) == {2 * SETTLING_ROUNDS}
    assert cluster.get_statuses()[2].missing_workers == (0,)
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def test_job_ends_although_a_worker_never_stops_failing():
    class FailingCore(IndexedCore):
        def poll(self, now):
            self.state.progress.warmup_pushes = self._context.warmup_push_count
            return super().poll(now)

    settings = create_settings(100)
    cluster = run_cluster(core_types={0: FailingCore}, settings=settings)
    assert get_extensions(cluster) == {16 * settings.settling_rounds}


def test_job_is_extended_if_every_log_is_corrupt():
    corruption = DiskCorruption(workers=(0, 1, 2), start=0.95)
    cluster = run_cluster(corruption, topology=create_topology([3]))
    assert cluster.get_resets() == [] and min(get_extensions(cluster)) > 0
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def create_liar_tolerant_scenario(*faults):
    """No pull limit hides a bias, and one worker is too few to be believed."""
    settings = create_settings(200, influence=InfluenceConfig(enabled=False))
    return create_scenario(*faults, settings=settings, topology=create_topology([20]))


def test_worker_whose_extension_is_refused_does_not_bias_the_result():
    cluster = Cluster(create_liar_tolerant_scenario(DiskLoss(workers=(1,), start=0.98)))
    cluster.run()
    assert cluster.count_events(1, "extension") and not cluster.count_events(0, "extension")
    assert get_extensions(cluster) == {0}
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize("released_count", [1, 3])
def test_extension_that_other_workers_ignore_is_withdrawn(released_count):
    class ReleasedCore(WorkerCore):
        """Like release 0.1.0, it knows no extension."""

        def __init__(self, *arguments):
            super().__init__(*arguments)
            self._control.extender._extend_job = lambda *_: None

    core_types = dict.fromkeys(range(released_count), ReleasedCore)
    cluster = run_cluster(DiskLoss(workers=(4,), start=0.6), core_types=core_types)
    assert cluster.queue.now < 2 * ROUNDS * cluster.scenario.timing.round_seconds
    assert cluster.count_events(4, "extension") == 2
    assert {status.missing_workers for status in cluster.get_statuses().values()} == {()}
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


@pytest.mark.parametrize("end", [0.96, 0.97, 0.98, 0.99])
def test_worker_that_returns_at_the_end_has_its_weight_or_is_named(end):
    cluster = Cluster(create_liar_tolerant_scenario(Kill(workers=(1,), start=0.2, end=end)))
    cluster.run()
    missing_workers = cluster.get_statuses()[0].missing_workers
    counted_workers = [index for index in cluster.workers if index not in missing_workers]
    assert missing_workers in ((), (1,))
    assert measure_weight_error(cluster, counted_workers) < 3 * WEIGHT_TOLERANCE


def test_worker_that_missed_the_extension_takes_part_in_the_last_snapshot():
    cluster = run_cluster(LATE_FAULTS[0], Kill(workers=(2,), start=0.9, end=3))
    cluster.queue.run_for(1)
    assert len(get_extensions(cluster)) == 1
    assert {status.audit.verdict for status in cluster.get_statuses().values()} == {"passed"}


def test_rounds_without_any_majority_are_repeated():
    faults = [Partition(sites=(f"site-{site}",), start=0.1, end=0.9) for site in range(2)]
    settings = create_settings(generations=replace(SHORT_GENERATIONS, settling_rounds=1))
    cluster = Cluster(
        create_scenario(*faults, settings=settings, topology=create_topology([3] * 3))
    )
    cluster.run()
    assert min(worker.round_count for worker in cluster.workers.values()) > 1.5 * ROUNDS
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


def test_restart_within_the_start_timeout_causes_no_reset():
    settings = create_settings(1000)
    assert (
        run_cluster(Kill(workers=(1,), start=0.3, end=0.37), settings=settings).get_resets() == []
    )
    long_outage = Kill(workers=(1,), start=0.3, end=0.45)
    assert run_cluster(long_outage, settings=settings).get_resets() == [("absent", 1)]
