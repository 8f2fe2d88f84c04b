"""Changed settings under faults, on the simulator."""

import math
import random

import numpy as np
import pytest

from gradmesh.client.report import create_report
from gradmesh.optimizers.config import TrainingConfig
from gradmesh.protocol import MAX_ROUNDS, Amendment, Member
from gradmesh.simulation.faults import Kill, Pause, PowerLoss
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from gradmesh.training.defaults import resolve_training_defaults
from tests.protocol.cluster import TOPOLOGIES as SMALL_TOPOLOGIES
from tests.protocol.cluster import (
    assert_equal_weights,
    count_rounds,
    create_simulator,
    find_leader,
    get_final_state,
    list_events,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.operations import amend_job, start_workers, stop_workers
from tests.protocol.slow_jobs import create_training, get_model

ROUNDS, RATE = "training.rounds", "training.learning_rate"
TOPOLOGIES = SMALL_TOPOLOGIES | {"twenty": create_topology([10, 10])}


def change_job(simulator, action="set", overrides=None):
    """The simulator hands the amendment to one worker."""
    version, member = simulator.membership.version + 1, Member(0, "site-0")
    amendment = Amendment(version, action, member, overrides=overrides or {})
    simulator.scenario.amendments.append((-1, amendment))
    simulator.step()


def test_a_repair_repeats_the_steps_before_a_lower_rate_at_their_own_rate(monkeypatch):
    steps, apply_step = {}, QuadraticLearner.apply_step

    def record_step(learner, step):
        steps.setdefault(step.position, set()).add(step.overrides.get(RATE))
        apply_step(learner, step)

    monkeypatch.setattr(QuadraticLearner, "apply_step", record_step)
    simulator = create_simulator("flat", 200, training=create_training(200))
    run_to_position(simulator, 60)
    stop_workers(simulator, [3])
    run_to_position(simulator, 100)
    change_job(simulator, overrides={RATE: 5e-5})
    run_to_position(simulator, 130)
    start_workers(simulator, [3])
    simulator.run_until_finished()

    rates = [rate or 1 / 200 for position in range(200) for rate in steps[position]]
    assert len(rates) == 200 and rates[99] > rates[130]
    model = get_model(simulator)
    assert model == pytest.approx((1 - math.prod(1 - x for x in rates)) / len(model), rel=1e-3)
    assert simulator.audit().verdict == "passed"


@pytest.mark.parametrize("topology", ["flat", "twenty", "chain"])
def test_every_learner_changes_its_rate_at_one_position(topology, monkeypatch):
    rates, apply_step = {}, QuadraticLearner.apply_step

    def record_step(learner, step):
        rates.setdefault(step.position, set()).add(step.overrides.get(RATE))
        apply_step(learner, step)

    monkeypatch.setattr(QuadraticLearner, "apply_step", record_step)
    training = resolve_training_defaults(TrainingConfig(mode="continuous", decay_rounds=150), [])
    simulator = create_simulator(
        TOPOLOGIES[topology],
        MAX_ROUNDS,
        messages={"loss_rate": 0.02},
        training=training,
        added_worker_count=1,
    )
    run_to_position(simulator, 20)
    stop_workers(simulator, [3])
    change_job(simulator, overrides={RATE: 0.03})
    run_to_position(simulator, 40)
    start_workers(simulator, [3])
    amend_job(simulator, "add", len(simulator.membership.members))
    run_to_position(simulator, 100)
    stop_workers(simulator, [1])
    change_job(simulator, "finish")
    start_workers(simulator, [1])
    simulator.run_until_finished()

    assert_equal_weights(simulator)
    first = min(position for position in rates if 0.03 in rates[position])
    assert 20 <= first < 40
    assert all(rates[position] == {0.03 if position >= first else None} for position in rates)
    assert 250 <= get_final_state(simulator).plan.round == max(rates) + 1 < 270
    assert not list_events(simulator, "repeat")


@pytest.mark.parametrize("topology", ["pair", "flat", "twenty"])
@pytest.mark.parametrize("has_exited", [False, True])
def test_a_finished_job_continues_with_more_rounds(topology, has_exited):
    simulator = create_simulator(TOPOLOGIES[topology], 100)
    simulator.run_until_finished()
    former_model, workers = simulator.get_final_models()[0], simulator.workers
    if has_exited:
        run_until(simulator, lambda: not list_nodes(simulator))
    change_job(simulator, overrides={ROUNDS: 200})
    if has_exited:
        stop_workers(simulator, workers)
        for worker in workers.values():
            worker.last_status = None
        start_workers(simulator, workers)
    run_to_position(simulator, 150)
    assert not any(
        node.is_finished or node.completion.finished_mask for node in list_nodes(simulator)
    )
    simulator.run_until_finished()

    assert_equal_weights(simulator)
    assert {worker.read_state().committed.plan.round for worker in workers.values()} == {200}
    assert not np.array_equal(simulator.get_final_models()[0], former_model)


def test_the_former_result_of_an_absent_worker_is_not_reported():
    simulator = create_simulator("flat", 60, network={"linger_seconds": 1e6})
    simulator.run_until_finished()
    simulator.inject_fault(Kill(workers=(0,)))
    # The simulator hands an amendment to the lowest index.
    change_job(simulator, overrides={ROUNDS: 120})
    simulator.workers[1].apply_amendments(simulator.membership.signed_amendments)
    run_to_position(simulator, 100)
    run_until(simulator, lambda: all(node.is_finished for node in list_nodes(simulator)))

    states, read_model = simulator.read_states(), simulator.get_final_models().get
    report, trained = create_report(states, simulator.membership, read_model)
    assert states[0].committed.plan.is_final and trained.position == 120
    assert report.has_consensus and not report.audit.violations and report.missing_workers == (0,)


@pytest.mark.parametrize(("timeout", "is_replaced"), [(0.5, True), (20, False)])
def test_a_changed_timeout_decides_when_a_paused_leader_is_replaced(timeout, is_replaced):
    initial = {"liveness_timeout_seconds": 10 / timeout, "reroute_rounds": 10**6}
    simulator = create_simulator("flat", 10**6, network=initial)
    run_to_position(simulator, 10)
    change_job(simulator, overrides={"network.liveness_timeout_seconds": timeout})
    run_to_position(simulator, 40)
    stop_workers(simulator, [find_leader(simulator)], Pause)
    assert (count_rounds(simulator, 3) > 5) == is_replaced


@pytest.mark.parametrize("seed", range(6))
def test_an_extension_races_with_the_end_and_with_restarts(seed):
    rng, network = random.Random(seed), {"linger_seconds": 1e6, "reroute_rounds": 8}
    topology = TOPOLOGIES[rng.choice(["pair", "flat", "outbound_only", "one_way"])]
    simulator = create_simulator(
        topology, 60, messages={"loss_rate": 0.05}, network=network, seed=seed
    )
    workers = simulator.workers
    run_to_position(simulator, 59)
    absent = rng.sample(sorted(workers), rng.randrange(len(workers)))
    simulator.queue.run_for(rng.random() * rng.choice([0.02, 0.2]))
    stop_workers(simulator, absent, rng.choice([Kill, PowerLoss, Pause]))
    simulator.queue.run_for(rng.random() * rng.choice([0.02, 0.2]))
    change_job(simulator, overrides={ROUNDS: 200})
    simulator.queue.run_for(rng.random() * 0.2)
    start_workers(simulator, absent)
    run_to_position(simulator, 100)
    run_until(simulator, lambda: not any(node.is_finished for node in list_nodes(simulator)))
    simulator.run_until_finished()

    assert_equal_weights(simulator)
    assert {worker.read_state().committed.plan.position for worker in workers.values()} == {200}
