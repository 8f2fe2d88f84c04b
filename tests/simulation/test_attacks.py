"""Each attack harms a job that lacks its rule, and does not harm a defended job."""

from functools import cache

import pytest

from benchmarks.attacks.placement import parse_faults
from gradmesh.protocol import ProtocolSettings
from gradmesh.protocol.consensus.certificates import get_certified_term
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.simulation.attacked_jobs import ROUND_COUNT, list_harms, run_attack

# Worker 0 attacks. In all but the last, the dial rules give it the role in every term.
TOPOLOGIES = {
    "worker": create_topology([4], outbound_only=[0]),
    "leader": create_topology([4], outbound_only=[1, 2, 3]),
    "parent": create_topology([1, 3, 2], {0: [1], 1: [1], 2: [0]}),
    "defended": create_topology([9, 9, 8]),
}
# The attack, its role, and the harm to a job without the defence.
UNDEFENDED_CASES = [
    ("gradient_scale scale=10", "worker", "model"),
    ("label_flip", "worker", "model"),
    ("stale_gradient start=0 lag_rounds=64", "worker", "model"),
    ("alie scale=3", "worker", "model"),
    ("ipm scale=3", "worker", "model"),
    ("mimic", "worker", "model"),
    ("gradient_bias direction=newton shape=even", "worker", "model"),
    ("gradient_offset direction=adam_ascent shape=sign", "worker", "model"),
    ("non_finite", "worker", "model"),
    ("false_weight scale=10 + label_flip scale=10", "worker", "model"),
    ("false_entry field=checksum", "worker", "audit"),
    ("false_entry field=version", "worker", "time"),
    ("forged_share direction=used", "parent", "audit"),
    ("swallowed_share concealment=rounding", "parent", "model"),
    ("invented_share scale=2 concealment=rounding", "parent", "model"),
    ("false_refund concealment=rounding", "parent", "time"),
    ("hoarded_share", "parent", "model"),
    ("false_accusation", "parent", "blame"),
    ("omitted_share", "parent", "time"),
    ("false_state field=no_path", "parent", "blame"),
    ("model_scale scale=1.05", "leader", "model"),
    ("model_offset direction=low_curvature", "leader", "model"),
    ("model_drift scale=100", "leader", "model"),
    ("stale_model start=0", "leader", "model"),
    ("dissensus scale=1000", "leader", "time"),
    ("slow_role scale=0.1", "leader", "time"),
    ("withheld_message", "leader", "time"),
]


@cache
def run_baseline(name, **options):
    return run_attack(TOPOLOGIES[name], **options)


def find_harms(name, attack, role="", attackers=(0,), **options):
    baseline = run_baseline(name, **options)
    arguments = TOPOLOGIES[name], attack, role, attackers, 3 * baseline.queue.now
    return list_harms(run_attack(*arguments, **options), baseline)


@pytest.mark.parametrize(("attack", "role", "harm"), UNDEFENDED_CASES)
def test_an_attack_harms_an_undefended_job(attack, role, harm):
    assert harm in find_harms(role, attack)


@pytest.mark.parametrize("role", ["worker", "leader", "parent"])
def test_an_attacker_that_changes_nothing_does_no_harm(role):
    assert not find_harms(role, "gradient_scale scale=1")


@pytest.mark.parametrize("attack", ["false_complaint", "false_term", "false_final"])
def test_a_forgery_ends_terms_or_the_job_unless_signatures_are_verified(attack, monkeypatch):
    assert not find_harms("worker", attack)
    monkeypatch.setattr(KeyedHashSigner, "verify", lambda *_: True)
    state = run_attack(TOPOLOGIES["worker"], attack, timeout_seconds=0.5).read_states()[1]
    assert (
        get_certified_term(state.hard_state.certificate) > 10
        or state.head.plan.round >= ROUND_COUNT
    )


def test_a_false_validation_loss_selects_an_early_model():
    assert "model" in find_harms("worker", "false_validation start=0", validation_rounds=2)


@pytest.mark.parametrize("field", ["no_successor", "successor"])
def test_a_false_decision_keeps_an_undefended_job_under_its_leader(field):
    attack, role, topology = "model_scale scale=0.5", "leader:2", create_topology([6])
    baseline = run_attack(topology)
    assert not list_harms(run_attack(topology, attack, role), baseline)
    assert list_harms(
        run_attack(topology, f"{attack} + false_decision field={field}", role), baseline
    )


@pytest.mark.parametrize(
    ("attack", "role"),
    [
        ("model_scale scale=1.05 + false_decision field=no_successor + false_final", "leader:2"),
        ("poisoned_state scale=-1 + false_entry field=round + false_term", "leader:2"),
        ("false_state field=subtree + false_signature", "aggregator:3"),
    ],
)
def test_an_attack_does_not_harm_a_defended_job(attack, role):
    assert not find_harms("defended", attack, role, is_defended=True)


@pytest.mark.parametrize(("rounds", "term"), [(41, 3), (42, 3), (43, 3), (ROUND_COUNT, 3)])
def test_the_workers_that_an_aggregator_omits_get_a_repair(rounds, term):
    """The aggregator's term has only the last steps of the shorter jobs."""
    options = {"is_defended": True, "rounds": rounds}
    simulator = run_attack(TOPOLOGIES["defended"], "omitted_share", f"aggregator:{term}", **options)
    assert list_harms(simulator, run_baseline("defended", **options)) <= {"round"}
    assert rounds < simulator.read_states()[1].published_round <= rounds + 8


def test_blind_signatures_let_too_many_attackers_take_a_false_step():
    plan = [
        *parse_faults("model_scale scale=2 start=0.3", [0]),
        *parse_faults("blind_signature start=0", [*range(1, 19)]),
    ]
    settings, topology = ProtocolSettings(rounds=10), create_topology([20], None, range(1, 20))
    simulator = Simulator(create_weight_test(settings, topology, faults=FaultPlan(faults=plan)))
    simulator.run_until_finished()
    assert (
        simulator.get_final_models()[19].sum() > 1.5
        and simulator.read_states()[19].head.entry.term == 1
    )
