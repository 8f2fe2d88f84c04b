"""Outflow that the audit terms do not show, on a weight test whose projection has a null space."""

import numpy as np
import pytest

from gradmesh.gossip.influence import hidden_outflow
from gradmesh.gossip.influence.balance_sampler import BalanceSampler
from gradmesh.gossip.testing.attacks.core import AttackerCore
from gradmesh.gossip.testing.quadratic import QuadraticSolver, create_topology
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import (
    GenerationConfig,
    InfluenceConfig,
    NetworkConfig,
    ProtocolSettings,
)
from gradmesh.simulation import faults

WORKER_COUNT = 20
PARAMETER_COUNT = 512
ATTACKER = 7
CENTERS = np.linalg.qr(np.random.default_rng(0).normal(size=(PARAMETER_COUNT, WORKER_COUNT)))[0].T
HIDDEN_BIAS = {"workers": (ATTACKER,), "start": 0.1, "scale": 40, "in_null_space": True}


def run_job(
    *fault_list,
    topology=None,
    rounds=500,
    audit_rounds=40,
    centers=CENTERS,
    end=None,
    allowances=None,
    **plan,
):
    """Return the simulator, and the mean size of the part of the model that no shard explains."""
    settings = ProtocolSettings(
        rounds=rounds,
        network=NetworkConfig(liveness_timeout_seconds=0.4),
        generations=GenerationConfig(audit_rounds=audit_rounds),
        influence=InfluenceConfig(allowances=allowances or {}),
    )
    simulator = Simulator(
        Scenario(
            settings,
            *(topology or create_topology([10, 10])),
            np.zeros(PARAMETER_COUNT),
            lambda index: QuadraticSolver(centers[index], 0.05),
            faults=faults.FaultPlan(faults=fault_list, **plan),
        )
    )
    errors = []

    def record_error():
        if (core := simulator.workers[0].core) and 0.7 < simulator.progress < 1:
            model = core.published.model
            errors.append(np.linalg.norm(model - CENTERS @ model @ CENTERS))

    if end:
        while simulator.progress < end:
            simulator.step()
        return simulator, None
    simulator.run(record_error)
    return simulator, np.mean(errors)


def list_honest_states(simulator):
    return [state for index, state in simulator.read_states().items() if index != ATTACKER]


def list_min_factors(simulator):
    return [state.progress.min_correction_factor for state in list_honest_states(simulator)]


@pytest.fixture(params=["truthful", "silent"])
def attacker_response(request, monkeypatch):
    if request.param == "silent":
        monkeypatch.setattr(AttackerCore, "_write_response", lambda *_: None)


def test_bias_in_the_null_space_is_bounded(attacker_response):
    """An outflow at the limit for an accusation moves the model by 0.18."""
    simulator, error = run_job(faults.GradientBias(**HIDDEN_BIAS))
    assert error < 0.18
    assert max(list_min_factors(simulator)) < 0.1
    assert simulator.audit().verdict == "passed"


def test_bias_in_the_null_space_passes_all_other_limits(monkeypatch):
    monkeypatch.setattr(hidden_outflow.CorrectionDamper, "_apply_factor", lambda *_: None)
    assert run_job(faults.GradientBias(**HIDDEN_BIAS))[1] > 0.8


def test_bias_that_is_cancelled_before_each_snapshot_shows_only_in_the_samples(monkeypatch):
    attack = faults.GradientBias(
        **HIDDEN_BIAS | {"start": 0.05, "scale": 25}, cancel_rounds=130, extra_pushes=19
    )
    assert max(list_min_factors(run_job(attack, audit_rounds=400)[0])) < 0.5
    monkeypatch.setattr(BalanceSampler, "take_sample", lambda _: None)
    assert np.median(list_min_factors(run_job(attack, audit_rounds=400)[0])) == 1


def test_large_bias_is_dropped_before_the_next_snapshot():
    attack = faults.GradientBias(**HIDDEN_BIAS | {"scale": 400}, extra_pushes=19)
    simulator, _ = run_job(attack, audit_rounds=400, end=0.3, allowances={ATTACKER: 10.0})
    assert np.median(list_min_factors(simulator)) == 0


def test_objective_is_exact_again_after_the_attack():
    attack = faults.GradientBias(**HIDDEN_BIAS | {"start": 0.05}, end=0.2)
    topology = create_topology([10, 10], outbound_only=range(0, WORKER_COUNT, 2))
    simulator, _ = run_job(attack, topology=topology, rounds=1100)
    assert max(list_min_factors(simulator)) < 0.5
    weights = CENTERS @ simulator.get_final_models()[0] * WORKER_COUNT
    np.testing.assert_allclose(weights, 1, atol=0.02)


def test_false_responses_damp_the_correction_but_accuse_nobody():
    simulator, error = run_job(faults.FalseResponse(workers=(ATTACKER,)))
    assert error < 0.18
    assert all(0 < factor < 1 for factor in list_min_factors(simulator))
    assert not any(state.accusations for state in list_honest_states(simulator))


def test_quarantine_restores_the_correction_at_once():
    simulator, _ = run_job(
        faults.FalseResponse(workers=(ATTACKER,)),
        faults.ForgedShare(workers=(ATTACKER,), scale=0.05, start=0.3),
        end=0.55,
    )
    assert max(list_min_factors(simulator)) < 1
    assert {state.progress.correction_factor for state in list_honest_states(simulator)} == {1}


def test_restarted_worker_keeps_its_factor():
    attack, kill = (
        faults.GradientBias(**HIDDEN_BIAS),
        faults.Kill(workers=(3,), start=0.6, end=0.61),
    )
    events = run_job(attack, kill)[0].workers[3].events
    assert [log.event for _, log in events].count("hidden_outflow") == 1


@pytest.mark.parametrize(
    "topology",
    [
        create_topology([10, 10], outbound_only=range(1, 20, 2)),
        create_topology([7, 7, 6], {0: [0, 1], 1: [1, 2], 2: [2]}),
        create_topology([2, 18], {0: [0], 1: [0, 1]}),
    ],
    ids=["outbound_only", "chain", "small_root"],
)
@pytest.mark.parametrize("offset", [0, 30], ids=["distinct_gradients", "common_gradient"])
def test_honest_faults_do_not_damp_the_correction(topology, offset):
    simulator, _ = run_job(
        faults.Partition(workers=(2, 3, 4, 5, 6), start=0.1, end=0.4),
        faults.DiskLoss(workers=(9,), start=0.5),
        faults.Slow(workers=(10, 11), speed=0.1),
        faults.Kill(workers=(12,), start=0.6),
        topology=topology,
        centers=CENTERS + offset * CENTERS[0],
        messages=faults.MessageFaults(loss_rate=0.1),
    )
    events = {log.event for worker in simulator.workers.values() for _, log in worker.events}
    assert "hidden_outflow" not in events
