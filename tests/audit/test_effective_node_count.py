"""The effective node count of a planned schedule and of a running cluster."""

import dataclasses

import numpy as np
import pytest

from gradmesh.errors import InputError
from gradmesh.protocol import Membership, ProtocolSettings, TrackingConfig
from gradmesh.provisioning.topology import create_topology
from gradmesh.provisioning.tree_layout import compute_effective_node_count
from gradmesh.simulation.faults import FaultPlan, Kill, MessageFaults, Slow
from gradmesh.simulation.faults.failures import Operation
from gradmesh.simulation.scenario import decode_amendment

SETTINGS = ProtocolSettings(rounds=300)


@pytest.mark.parametrize(
    ("epsilon", "expected"), [(0.1, 1.35947), (0.05, 0.62917), (0.01, 0.03263)]
)
def test_two_workers_with_alternating_pushes_match_the_reference_values(epsilon, expected):
    mixing_weights = np.array([epsilon / 2, (1 - epsilon) / 2])
    period = [
        PlannedRound(np.array([1, 0]), mixing_weights, np.array([fraction, epsilon]))
        for fraction in (1 / 2, 1 / 4)
    ]
    assert compute_effective_node_count(period) == pytest.approx(expected, abs=5e-6)


def test_doubly_stochastic_pulls_and_static_graphs_give_the_worker_count():
    rng = np.random.default_rng(0)
    permutations = [PlannedRound(rng.permutation(30), 0.5, rng.random(30)) for _ in range(20)]
    assert compute_effective_node_count(permutations) == pytest.approx(30)
    tree = PlannedRound(np.arange(30) // 3, 0.5, 0.5)
    assert compute_effective_node_count([tree]) == pytest.approx(30)


def test_rotating_hubs_cap_the_effective_node_count():
    node_counts = []
    for worker_count in (100, 900):
        rng = np.random.default_rng(0)
        hubs = [rng.choice(worker_count, 6, replace=False) for _ in range(12)]
        period = [
            PlannedRound(rng.choice(h, worker_count), 0.5, 0.5) for h in hubs for _ in range(5)
        ]
        node_counts.append(
            compute_effective_node_count(scale_directions(period, np.ones(worker_count)))
        )
    assert max(node_counts) < 50


def test_mixing_time_of_two_workers_follows_their_second_eigenvalue():
    """The distance is 0.9 ** rounds, and stays 1 without a link."""
    assert compute_mixing_rounds([PlannedRound(np.array([1, 0]), 0.05, 0.5)], [0, 1]) == 14
    assert compute_mixing_rounds([PlannedRound(np.arange(2), 0.5, 0.5)], [0, 1]) == MAX_ROUND_COUNT


def test_a_slow_topology_is_refused_exactly_below_its_required_rounds():
    topology = create_topology([1] * 20, {site: [site, max(site - 1, 0)] for site in range(20)})
    report = analyze_schedule(SETTINGS, Membership(*topology, decode_amendment))
    check_mixing(report, report.required_rounds)
    with pytest.raises(InputError, match=f"raise training.rounds to {report.required_rounds} "):
        check_mixing(report, report.required_rounds - 1)
    simulator = Simulator(create_weight_test(SETTINGS, topology))
    simulator.run()
    assert np.abs(20 * simulator.get_final_models()[0] - 1).max() > 0.02


@pytest.mark.parametrize("worker_count", [1, 2, 900])
def test_a_short_job_in_one_site_is_accepted(worker_count):
    membership = Membership(*create_topology([worker_count]), decode_amendment)
    report = analyze_schedule(SETTINGS, membership)
    check_mixing(report, rounds=1)
    assert 0.85 < report.effective_node_count / worker_count < 1 + 1e-9


def test_trace_keeps_the_latest_events_in_order():
    trace = Trace()
    for count in range(1, 2 * TRACE_CAPACITY + 2):
        trace.add_event(Operation.SEND, 1, count)
        if count % TRACE_CAPACITY <= 1:
            numbers = [event[2] for event in EVENT_FORMAT.iter_unpack(trace.encode_events())]
            assert numbers == list(range(1, count + 1))[-TRACE_CAPACITY:]


@dataclasses.dataclass
class ImpulseSolver:
    """Gives each gradient of a worker in `rounds` its own coordinate, which integrates it."""

    index: int
    rounds: range
    step_count: int

    def run_steps(self, task):
        gradient = np.zeros_like(task.model)
        if task.schedule_round in self.rounds and not task.is_refinement:
            gradient[self.index * len(self.rounds) + self.rounds.index(task.schedule_round)] = 1
        model = task.model + task.direction_scale * (gradient + task.correction)
        return StepResult(model, gradient, 0.0, self.step_count)


def run_traced_cluster(scenario):
    simulator = Simulator(scenario)
    while simulator.progress < 0.95:
        simulator.step()
    cores = {index: worker.core for index, worker in simulator.workers.items() if worker.core}
    traces = {index: core.get_trace() for index, core in cores.items()}
    return cores, measure_applied_weights(traces, scenario.settings.tracking)


@pytest.mark.parametrize(("step_count", "refinement_rounds"), [(1, 0), (50, 5)])
def test_traced_weights_equal_the_response_of_the_real_cores_to_each_gradient(
    step_count, refinement_rounds
):
    scenario = create_weight_test(
        ProtocolSettings(
            rounds=300, refinement_rounds=refinement_rounds, tracking=TrackingConfig(share_bits=64)
        ),
        create_topology([4, 4], {0: [0], 1: [0, 1]}, outbound_only=[7]),
        faults=FaultPlan(
            messages=MessageFaults(loss_rate=0.05, duplicate_rate=0.05, reorder_rate=0.05),
            faults=(Slow(workers=(1, 5)),),
        ),
    )
    _, measured = run_traced_cluster(
        dataclasses.replace(
            scenario, create_solver=lambda index: ImpulseSolver(index, range(0), step_count)
        )
    )
    rounds = range(measured.first_round, measured.last_round + 1)
    cores, _ = run_traced_cluster(
        dataclasses.replace(
            scenario,
            initial_model=np.zeros(8 * len(rounds)),
            create_solver=lambda index: ImpulseSolver(index, rounds, step_count),
        )
    )
    weights = np.mean([core.published.model for core in cores.values()], axis=0).reshape(8, -1)
    expected = weights.sum() ** 2 / np.square(weights).sum() / len(rounds)
    assert measured.effective_node_count == pytest.approx(expected, rel=1e-3)
    worker_weights = list(measured.worker_weights.values())
    # Pulls of the initial model have no producer in a trace, which affects the first few rounds.
    np.testing.assert_allclose(worker_weights, 8 * weights.sum(axis=1) / weights.sum(), rtol=5e-3)


@pytest.mark.parametrize(("mixing_weight", "is_efficient"), [(None, True), (0.6, False)])
def test_default_settings_give_most_of_the_worker_count(mixing_weight, is_efficient):
    tracking = TrackingConfig(mixing_weight=mixing_weight) if mixing_weight else TrackingConfig()
    faults = FaultPlan(faults=(Slow(workers=(3, 14)),))
    settings = ProtocolSettings(rounds=200, tracking=tracking)
    _, measured = run_traced_cluster(
        create_weight_test(settings, create_topology([20]), faults=faults)
    )
    assert (measured.effective_node_count >= 0.6 * 20) == is_efficient


def test_measurement_survives_restarted_and_dead_workers():
    faults = FaultPlan(
        faults=(Kill(workers=(0,), start=0.8, end=0.8), Kill(workers=(1,), start=0.1))
    )
    _, measured = run_traced_cluster(
        create_weight_test(SETTINGS, create_topology([12]), faults=faults)
    )
    assert 7 < measured.effective_node_count < 10
    assert measured.worker_weights[0] == 0


def test_measurement_needs_enough_rounds():
    assert measure_applied_weights({0: b"", 1: Trace().encode_events()}, TrackingConfig()) is None
