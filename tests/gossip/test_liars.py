"""One worker of 20 lies in its control data, and the others still finish with the right result."""

import pytest

from gradmesh.gossip.clock import compute_limits
from gradmesh.gossip.reset_budget import ResetBudget
from gradmesh.gossip.testing import liars
from gradmesh.gossip.testing.liar_trials import TIMEOUT_SECONDS, run_trial
from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.protocol import ProtocolSettings
from gradmesh.simulation.faults import DiskLoss, Kill
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.signer import KeyedHashSigner
from tests.gossip.cluster import (
    SHORT_GENERATIONS,
    WEIGHT_TOLERANCE,
    create_settings,
    measure_weight_error,
    run_cluster,
)

WORKER_COUNT, ROUNDS, LIAR = 20, 160, 0
# These cause a reset or a quarantine, from which the weights need more rounds to converge.
RESETTING_LIARS = (
    liars.ReplacementPoisoner,
    liars.GenerationLiar,
    liars.GenerationJumper,
    liars.AbsenceFeigner,
    liars.DiskLossFeigner,
    liars.StaleStateAccuser,
    liars.RefusalForger,
    liars.RelayFlooder,
)
LEAD_ROUNDS = compute_limits(ProtocolSettings(rounds=ROUNDS), WORKER_COUNT).lead_rounds
# The settling rounds of a 400-round job, less the lag that peers grant a proposer.
MIN_MIXING_ROUNDS = 200 - 3 * LEAD_ROUNDS


@pytest.mark.parametrize("liar_type", liars.LIAR_TYPES)
def test_liar_does_not_harm_honest_workers(liar_type):
    rounds = 400 if liar_type in RESETTING_LIARS else ROUNDS
    trial = run_trial(liar_type, WORKER_COUNT, rounds)
    assert trial.violations == []
    assert trial.accused_workers <= {LIAR}
    assert trial.seconds is not None
    assert trial.seconds < rounds * Timing().round_seconds + 8 * TIMEOUT_SECONDS
    assert trial.clock_lead <= LEAD_ROUNDS
    assert trial.model_error < 1
    assert trial.snapshot_count >= 3
    assert trial.weight_error < WEIGHT_TOLERANCE


def test_forged_response_that_escapes_the_sampled_verification_damps_nothing():
    trial = run_trial(liars.ResponseForger, WORKER_COUNT, 400, seed=11)
    assert trial.weight_error < WEIGHT_TOLERANCE


def test_liar_cannot_place_a_reset_just_before_the_end():
    trial = run_trial(liars.LateGenerationLiar, WORKER_COUNT, 400)
    assert (trial.violations, trial.accused_workers) == ([], set())
    assert trial.seconds is not None
    assert trial.reset_count > 0
    assert trial.mixing_rounds >= MIN_MIXING_ROUNDS
    assert trial.weight_error < WEIGHT_TOLERANCE


def test_liar_can_do_that_if_no_reset_is_deferred(monkeypatch):
    monkeypatch.setattr(ResetBudget, "is_deferred", lambda *_: False)
    assert run_trial(liars.LateGenerationLiar, WORKER_COUNT, 400).mixing_rounds < MIN_MIXING_ROUNDS


@pytest.mark.parametrize(
    "liar_type", [liars.UnmixedDiskLossFeigner, liars.LateViolator, liars.LateTermForger]
)
def test_reset_that_no_extension_can_follow_leaves_equal_weights(liar_type):
    trial = run_trial(liar_type, WORKER_COUNT, 400)
    assert trial.violations == []
    assert trial.accused_workers <= {LIAR}
    assert trial.seconds is not None
    assert trial.reset_count > 0
    assert trial.weight_error < WEIGHT_TOLERANCE


def test_refusal_forger_does_not_separate_the_sides_of_a_partition():
    trial = run_trial(liars.RefusalForger, WORKER_COUNT, 400, seed=11)
    assert trial.weight_error < WEIGHT_TOLERANCE


def test_deferred_reset_for_a_lost_disk_happens_later():
    losses = [DiskLoss(workers=(index,), start=0.08 * index) for index in range(1, 7)]
    cluster = run_cluster(*losses, topology=create_topology([10, 10]))
    starts = [start for _, start in cluster.read_states()[0].ledger.accounts.history]
    assert starts[-1] - starts[-2] >= 4 * SHORT_GENERATIONS.reset_interval_rounds
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


def test_forger_moves_the_clock_if_signatures_are_not_verified(monkeypatch):
    monkeypatch.setattr(KeyedHashSigner, "verify", lambda *_: True)
    assert run_trial(liars.ClockForger, WORKER_COUNT, ROUNDS).clock_lead > ROUNDS / 2


def test_site_that_cannot_pull_catches_up_from_pushed_models():
    topology = create_topology([5, 15], dials={0: [0], 1: [0, 1]})
    cluster = run_cluster(
        Kill(sites=("site-0",), start=0.05, end=0.3),
        topology=topology,
        settings=create_settings(600),
    )
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
