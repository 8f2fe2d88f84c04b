"""One worker of 20 lies in its control data, and the others still finish with the right result."""

import pytest

from gradmesh.protocol.clock import compute_limits
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.testing import liars
from gradmesh.testing.faults import Kill
from gradmesh.testing.liar_trials import TIMEOUT_SECONDS, run_trial
from gradmesh.testing.quadratic import create_topology
from gradmesh.testing.scenario import Timing
from gradmesh.testing.signer import KeyedHashSigner
from tests.protocol.cluster import (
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
