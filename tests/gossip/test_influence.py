"""The defence, on the weight test: the final model shows each worker's influence directly."""

import dataclasses

import numpy as np
import pytest

from gradmesh.gossip.influence import guard, headroom, quarantine
from gradmesh.gossip.influence.scale import InfluenceScale
from gradmesh.gossip.testing.quadratic import QuadraticSolver, create_topology, create_weight_test
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import Amendment, InfluenceConfig, Log, NetworkConfig, ProtocolSettings
from gradmesh.simulation import faults

WORKER_COUNT = 20
ATTACKER = 7
HONEST = [index for index in range(WORKER_COUNT) if index != ATTACKER]
ATTACK = {"workers": (ATTACKER,), "start": 0.1}


def create_scenario(*fault_list, topology=None, rounds=400, **influence):
    settings = ProtocolSettings(
        rounds=rounds,
        network=NetworkConfig(liveness_timeout_seconds=0.4),
        influence=InfluenceConfig(**influence),
    )
    return create_weight_test(
        settings,
        topology or create_topology([10, 10]),
        faults=faults.FaultPlan(faults=fault_list),
    )


def run_scenario(scenario):
    simulator = Simulator(scenario)
    simulator.run()
    return simulator


def get_weights(simulator):
    return simulator.get_final_models()[0] * WORKER_COUNT


def list_events(simulator, name):
    workers = (simulator.workers[index] for index in HONEST)
    return [log.message for worker in workers for _, log in worker.events if log.event == name]


def get_quarantine_reasons(simulator):
    members = simulator.workers[0].get_status().members
    return {
        member.index: member.quarantine_reason for member in members if member.quarantine_reason
    }


def create_hotspot_scenario(**influence):
    centers = np.eye(WORKER_COUNT)
    centers[ATTACKER] *= 10
    return dataclasses.replace(
        create_scenario(**influence), create_solver=lambda i: QuadraticSolver(centers[i], 0.05)
    )


@pytest.mark.parametrize(
    "topology",
    [
        create_topology([10, 10], outbound_only=range(1, 20, 2)),
        create_topology([7, 7, 7], {0: [0, 1], 1: [1, 2], 2: [2]}),
        create_topology([2, 18], {0: [0], 1: [0, 1]}),
    ],
    ids=["outbound_only", "chain", "small_root"],
)
def test_honest_workers_keep_equal_weights_and_are_not_accused(topology):
    simulator = run_scenario(create_scenario(topology=topology, rounds=800))
    model = simulator.get_final_models()[0]
    assert np.abs(model * len(model) - 1).max() < 0.02
    assert list_events(simulator, "accusation") == list_events(simulator, "reset") == []


@pytest.mark.parametrize(
    ("attack", "reason"),
    [
        (faults.ForgedShare(scale=0.05, **ATTACK), "false_statement"),
        (faults.ForgedShare(scale=0.05, concealment="all_links", **ATTACK), "false_statement"),
        (faults.ForgedShare(scale=0.05, concealment="silence", **ATTACK), "withheld_statement"),
        (faults.ForgedShare(scale=0.05, concealment="unknown_link", **ATTACK), "false_statement"),
        (faults.FalseWeight(**ATTACK), "false_statement"),
    ],
    ids=[
        "forged",
        "forged_blames_links",
        "forged_silent",
        "forged_unknown_link",
        "false_weight",
    ],
)
def test_attacker_is_quarantined_and_its_influence_removed(attack, reason):
    simulator = run_scenario(create_scenario(attack, rounds=600))
    assert get_quarantine_reasons(simulator) == {ATTACKER: reason}
    assert {message.split(":")[0] for message in list_events(simulator, "accusation")} == {
        f"worker {ATTACKER}"
    }
    expected = np.where(np.arange(WORKER_COUNT) == ATTACKER, 0, WORKER_COUNT / len(HONEST))
    assert np.abs(get_weights(simulator) - expected).max() < 0.02
    assert simulator.audit().passed


def test_scaled_gradient_is_throttled_to_an_honest_weight():
    simulator = run_scenario(create_scenario(faults.GradientScale(scale=10, **ATTACK), rounds=600))
    assert get_quarantine_reasons(simulator) == {ATTACKER: "excessive_outflow"}
    assert set(list_events(simulator, "accusation")) == {f"worker {ATTACKER}: excessive_outflow"}
    weights = get_weights(simulator)
    assert weights[ATTACKER] == pytest.approx(1, abs=0.2)
    assert np.ptp(weights[HONEST]) < 0.02 and 0.98 < weights[HONEST].mean() < 1.06
    assert len(simulator.workers[0].get_status().generations) == 2
    assert simulator.audit().passed
    assert {worker.get_status().audit.verdict for worker in simulator.workers.values()} == {
        "passed"
    }


def test_throttled_colluders_share_one_budget_and_few_workers_publish_accusations(monkeypatch):
    """Attackers accept each other's shares in full, so their single terms exceed the limit."""
    monkeypatch.setattr(quarantine, "_MIN_BATCH_SIZE", 1)
    attackers = (7, 8, 9)
    attack = faults.GradientScale(scale=10, workers=attackers, start=0.1)
    simulator = Simulator(create_scenario(attack, topology=create_topology([12, 48])))
    simulator.run_until_finished()
    assert get_quarantine_reasons(simulator) == dict.fromkeys(attackers, "excessive_outflow")
    weights = 60 * simulator.get_final_models()[0]
    assert 0.5 < weights[list(attackers)].mean() < 2
    published = simulator.workers[0].core._guard._quarantine._by_accuser
    assert sum(map(bool, published.values())) <= 30
    simulator.queue.run_for(0.5)
    worker = simulator.workers[0]
    assert (worker.get_status() or worker.last_status).audit.verdict == "passed"


@pytest.mark.parametrize("is_limited", [True, False])
def test_excess_between_snapshots_is_refused(monkeypatch, is_limited):
    if not is_limited:
        monkeypatch.setattr(headroom, "MIN_LIMITED_EXCESS", 1)
    steady, cancelling = (
        np.linalg.norm(get_weights(run_scenario(create_scenario(attack)))[HONEST] - 1)
        for attack in (
            faults.GradientOffset(scale=0.9, **ATTACK),
            faults.LateCancel(scale=1.5, **ATTACK),
        )
    )
    assert (cancelling < 1.2 * steady) == is_limited


@pytest.mark.parametrize("concealment", ["none", "silence"])
def test_throttled_worker_that_forges_mass_loses_all_influence(concealment):
    scaling = faults.GradientScale(scale=10, **ATTACK)
    forgery = faults.ForgedShare(
        scale=0.05, workers=(ATTACKER,), start=0.4, concealment=concealment
    )
    simulator = run_scenario(create_scenario(scaling, forgery, rounds=800))
    assert f"worker {ATTACKER}: excessive_outflow" in list_events(simulator, "quarantine")
    assert get_weights(simulator)[ATTACKER] < (0.02 if concealment == "none" else 1.1)


def test_quarantine_survives_a_restart_of_all_workers():
    restart = faults.Kill(workers=tuple(range(WORKER_COUNT)), start=0.6, end=0.6)
    attack = faults.ForgedShare(scale=0.05, end=0.5, **ATTACK)
    simulator = run_scenario(create_scenario(attack, restart, rounds=600))
    assert get_quarantine_reasons(simulator) == {ATTACKER: "false_statement"}
    assert abs(get_weights(simulator)[ATTACKER]) < 0.02


@pytest.mark.parametrize("peer_rounds", [0, 100])
def test_worker_without_a_term_is_accused_only_if_it_trains_on(monkeypatch, peer_rounds):
    simulator = Simulator(create_scenario())
    while simulator.progress < 0.6:
        simulator.step()
    core, now = simulator.workers[0].core, simulator.queue.now
    context, monitor = core._context, core._guard._declarations
    for table in (context.audit_table, context.heartbeats):
        monkeypatch.setattr(table, "verify_rows", lambda *_: True)
    context.audit_table.rows["snapshot_index"][ATTACKER] = 0
    # This worker has just restarted, and catches up with the clock between the two checks.
    context.state.progress.position -= 100
    context.heartbeats.rows["position"][ATTACKER] -= peer_rounds
    monitor.accuse_silent_workers(now)
    context.state.progress.position += 100
    context.heartbeats.rows["position"][ATTACKER] += peer_rounds
    context.heartbeats.updated_at += 1
    monitor.accuse_silent_workers(now + 1)
    events = [action.event for action in context.actions if isinstance(action, Log)]
    assert events.count("accusation") == bool(peer_rounds)


def test_scaled_gradient_takes_over_without_the_defence():
    simulator = run_scenario(
        create_scenario(faults.GradientScale(scale=10, **ATTACK), enabled=False)
    )
    assert get_weights(simulator)[ATTACKER] > 6


@pytest.mark.parametrize("is_enabled", [True, False])
def test_scaled_model_moves_the_others_only_without_the_defence(is_enabled):
    attack = faults.ModelScale(scale=1.5, end=0.9, **ATTACK)
    simulator = Simulator(create_scenario(attack, enabled=is_enabled))
    while simulator.progress < 0.85:
        simulator.step()
    error = np.abs(simulator.workers[0].core.published.model * WORKER_COUNT - 1).max()
    assert error < 0.02 if is_enabled else error > 0.1


def test_hotspot_limits_itself_and_is_named_instead_of_quarantined():
    simulator = run_scenario(create_hotspot_scenario())
    member = simulator.workers[0].get_status().members[ATTACKER]
    assert member.quarantine_reason is None
    assert 0.2 < member.effective_weight < 0.6
    assert get_weights(simulator)[ATTACKER] / 10 == pytest.approx(member.effective_weight, abs=0.1)
    assert any(log.event == "limited" for _, log in simulator.workers[ATTACKER].events)


def test_allowance_restores_the_weight_of_a_hotspot():
    simulator = run_scenario(create_hotspot_scenario(allowances={ATTACKER: 5.0}))
    assert get_weights(simulator)[ATTACKER] == pytest.approx(10, rel=0.02)


def test_allowance_in_an_amendment_restores_the_weight_without_a_reset():
    scenario = create_hotspot_scenario(rounds=800)
    amendment = Amendment(1, "allow", scenario.members[ATTACKER], allowance=5.0)
    simulator = run_scenario(dataclasses.replace(scenario, amendments=[(0.4, amendment)]))
    assert any(log.event == "limited" for _, log in simulator.workers[ATTACKER].events)
    assert get_weights(simulator)[ATTACKER] == pytest.approx(10, rel=0.02)
    assert [generation.number for generation in simulator.workers[0].get_status().generations] == [
        0
    ]


def test_liar_cannot_get_honest_workers_quarantined():
    simulator = run_scenario(create_scenario(faults.FalseAccusation(**ATTACK), rounds=600))
    assert len(simulator.workers[0].core._guard._quarantine._by_accuser[ATTACKER]) == len(HONEST)
    assert get_quarantine_reasons(simulator) == {}
    assert np.abs(get_weights(simulator) - 1).max() < 0.02


def test_direction_without_honest_variation_has_a_higher_score():
    gradients = np.zeros((40, 64))
    gradients[:, :4] = np.random.default_rng(0).normal(size=(40, 4))
    scale = InfluenceScale(np.arange(40), gradients)
    common, unusual = 2 * np.eye(64)[[0, 10]]
    assert scale.compute_score(common, owner=0) < 1
    assert scale.compute_score(unusual, owner=0) > 5


def test_reference_gradients_are_representative_if_the_indexes_have_a_period():
    gradients = np.eye(64)[np.arange(900) % 64]
    scale = InfluenceScale(np.arange(900), gradients)
    assert max(scale.compute_score(row, owner) for owner, row in enumerate(gradients)) < 2


def test_offset_model_cannot_move_or_prolong_the_consensus_phase():
    attack = faults.ModelOffset(scale=10, workers=(ATTACKER,), start=0.9)
    simulator = run_scenario(create_scenario(attack))
    assert np.abs(get_weights(simulator) - 1).max() < 0.02
    assert simulator.workers[0].core._phases.completion._sweep_count < 200


@pytest.mark.parametrize("delay_rounds", [guard._ACCUSATION_DELAY_ROUNDS, 0])
def test_workers_that_stall_during_a_quarantine_keep_their_weights(monkeypatch, delay_rounds):
    """Without the delay, worker 13 pushes to the throttled worker, and a reset must repair that."""
    monkeypatch.setattr(guard, "_ACCUSATION_DELAY_ROUNDS", delay_rounds)
    attack = faults.GradientScale(workers=(0,), scale=10, start=0.1)
    stall = faults.Pause(workers=(3, 5, 8, 11, 13, 17), start=0.15, end=0.45)
    plan = faults.FaultPlan(faults=(attack, stall))
    simulator = run_scenario(
        create_weight_test(
            ProtocolSettings(rounds=500), create_topology([20]), faults=plan, learning_rate=0.1
        )
    )
    state = simulator.read_state(1)
    np.testing.assert_allclose(state.model[1:] * WORKER_COUNT, 1, atol=0.1)
    assert state.ledger.generation.number == (1 if delay_rounds else 2)
