"""A job of release 0.4.0 whose model retains every step ends with equal weights."""

import struct

import numpy as np
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh import protocol
from gradmesh.migration.ledgers import estimate_debts
from gradmesh.migration.tallies import TALLY_TYPE, add_contributions
from tests.compatibility.archives import TREE_RELEASES, extract_job
from tests.compatibility.test_debts import CONTRIBUTING
from tests.protocol.cluster import create_simulator, get_final_state
from tests.protocol.slow_jobs import create_training, get_model

WORKER_COUNT, ABSENT_INDEX = 6, 3


def run_upgraded_job(rounds, position, absent_steps):
    """The old release has taken `position` steps of SGD at the constant rate `1 / rounds`."""
    model, tally = np.zeros(WORKER_COUNT, np.float32), np.zeros(0, TALLY_TYPE)
    cursors = np.zeros(WORKER_COUNT, int)
    for step in range(position):
        is_present = (np.arange(WORKER_COUNT) != ABSENT_INDEX) | (step not in absent_steps)
        model += (is_present / is_present.sum() - model) / rounds
        cursors += 2 * is_present
        rows = (struct.pack("<BI10x", CONTRIBUTING * flag, flag) for flag in is_present.tolist())
        tally = add_contributions(tally, b"".join(rows), 0.1, b"")

    def create_node(settings, membership, state, store, *arguments):
        ledger = protocol.resume_ledger(
            settings,
            membership,
            1,
            round_number=position,
            position=position,
            cursors=dict(enumerate(cursors.tolist())),
            debts=dict(enumerate(estimate_debts(tally, position, settings))),
        )
        entry = protocol.EntryId(0, 1)
        job_state = protocol.create_resumed_state(entry, ledger)
        learner_state = protocol.LearnerState(model.copy())
        checkpoint = protocol.Checkpoint(entry, protocol.encode_job_state(job_state), learner_state)
        hard_state = replace(state.hard_state, base=protocol.write_checkpoint(store, checkpoint))
        state = protocol.create_stored_state(store, hard_state, settings, membership)
        return protocol.Node(settings, membership, state, store, *arguments)

    training = create_training(rounds)
    simulator = create_simulator("flat", rounds, training=training, node_type=create_node)
    simulator.run_until_finished()
    return simulator


OVERPAYS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the model has forgotten a part of the repaid debt"
)


@pytest.mark.parametrize(
    "absent_steps",
    [
        range(237, 240),
        pytest.param(range(90), marks=OVERPAYS),
        pytest.param(range(60, 120), marks=OVERPAYS),
    ],
    ids=str,
)
def test_an_absence_before_the_upgrade_is_repaired(absent_steps):
    simulator = run_upgraded_job(300, 240, absent_steps)
    model = get_model(simulator)
    np.testing.assert_allclose(model / model.max(), 1, atol=0.02)
    assert simulator.audit().verdict == "passed"
    assert get_final_state(simulator).ledger.extension_rounds < max(20, 3 * len(absent_steps))


@pytest.mark.parametrize("release", TREE_RELEASES)
def test_an_export_before_the_upgrade_names_an_absent_worker(workspace, release):
    extract_job("absence_run", release)
    assert gradmesh.export_model("run", "model.safetensors").missing_workers == (3,)
