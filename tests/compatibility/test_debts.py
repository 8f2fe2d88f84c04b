"""The debts that follow from a tally of release 0.4.0, and their repair in a simulated job."""

import struct

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh import protocol
from gradmesh.migration.ledgers import estimate_debts
from gradmesh.migration.tallies import TALLY_TYPE, add_contributions
from tests.protocol.cluster import assert_equal_weights, create_simulator, get_final_state

ROUNDS = 400
ABSENT, EMPTY, CONTRIBUTING = 0, 2, 3
FACTORS = 1 - np.arange(ROUNDS) / ROUNDS


def compute_debts(presence, is_new=True):
    """Return the exact and the estimated debts. `presence` has a row for each step."""
    tally, factors = np.zeros(0, TALLY_TYPE), FACTORS[: len(presence)]
    for factor, *columns in zip(factors, presence, (presence > 0) & is_new, strict=True):
        rows = [struct.pack("<BI10x", *map(int, row)) for row in zip(*columns, strict=True)]
        tally = add_contributions(tally, b"".join(rows), factor / 10, b"")
    estimated = estimate_debts(tally, len(presence), protocol.ProtocolSettings(rounds=ROUNDS))
    return factors @ (presence != CONTRIBUTING) / factors.sum(), estimated


@pytest.mark.parametrize("position", [60, 240, 380])
def test_the_estimate_bounds_every_absence_and_is_exact_for_the_last(position):
    starts, lengths = np.random.default_rng(position).integers(0, position, (2, 200))
    steps, lengths[0] = np.arange(position)[:, None], 0

    exact, estimated = compute_debts(
        CONTRIBUTING * ((steps < starts) | (steps >= starts + lengths))
    )

    assert (estimated >= exact - 1e-9).all()
    assert (estimated <= lengths / FACTORS[:position].sum() + 1e-9).all()
    is_last = starts + lengths >= position
    np.testing.assert_allclose(estimated[is_last], exact[is_last])


def test_a_worker_that_has_lost_its_rows_has_a_debt():
    presence = np.full((150, 3), CONTRIBUTING)
    presence[50:, 1] = EMPTY

    assert (compute_debts(presence)[1] > 0.5).tolist() == [False, True, False]


def test_the_reused_totals_of_a_slow_worker_are_no_absence():
    is_new = np.ones((200, 3), bool)
    is_new[::2, 0] = False

    assert not compute_debts(np.full(is_new.shape, CONTRIBUTING), is_new)[1].any()


@pytest.mark.parametrize(
    ("start", "stop", "max_extension_rounds"), [(0, 100, 240), (216, 240, 48), (236, 240, 0)]
)
def test_a_repair_is_as_long_as_the_debt_needs(start, stop, max_extension_rounds):
    presence = np.full((240, 6), CONTRIBUTING)
    presence[start:stop, 3] = ABSENT
    options = {
        "round_number": 240,
        "position": 240,
        "cursors": dict.fromkeys(range(6), 240),
        "debts": dict(enumerate(compute_debts(presence)[1])),
        "applied_weights": {3: 0.9 ** (stop - start)} if stop == 240 else {},
    }

    def create_node(settings, membership, state, store, *arguments):
        entry, ledger = (
            protocol.EntryId(0, 1),
            protocol.resume_ledger(settings, membership, 1, **options),
        )
        job_state = protocol.create_resumed_state(entry, ledger)
        learner_state = protocol.LearnerState(np.zeros(6, np.float32))
        checkpoint = protocol.Checkpoint(entry, protocol.encode_job_state(job_state), learner_state)
        hard_state = replace(state.hard_state, base=protocol.write_checkpoint(store, checkpoint))
        state = protocol.create_stored_state(store, hard_state, settings, membership)
        return protocol.Node(settings, membership, state, store, *arguments)

    simulator = create_simulator("flat", ROUNDS, node_type=create_node)
    simulator.run_until_finished()

    assert_equal_weights(simulator)
    extension_rounds = get_final_state(simulator).ledger.extension_rounds
    assert min(1, max_extension_rounds) <= extension_rounds <= max_extension_rounds
