"""What workers report about the members and the result."""

import numpy as np
import pytest

from gradmesh.protocol import create_state, import_model, select_typical_state
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, run_to_position, run_until
from tests.protocol.test_imports import FINISHED, create_imported_simulator
from tests.protocol.test_recovery import NETWORK, amend_job, start_job


def test_a_member_that_was_added_after_the_end_is_missing():
    simulator = start_job(3, rounds=30)
    simulator.run_until_finished()

    amend_job(simulator, "add", 3)

    audit = simulator.workers[0].get_status().audit
    assert (audit.verdict, audit.missing_workers) == ("incomplete", (3,))


@pytest.mark.parametrize("dials", [{0: [0], 1: [0], 2: [1]}, {0: [1], 1: [1], 2: [1]}])
def test_workers_behind_a_revoked_relay_wait(dials):
    topology = create_topology([3, 1, 2], dials)
    simulator = create_simulator(topology, 10_000, network=NETWORK, amendments=[])
    run_to_position(simulator, 10)

    amend_job(simulator, "revoke", 3)

    run_until(simulator, lambda: simulator.workers[5].get_status().term.wait_reason == "quorum")
    assert len(simulator.read_states()[5].amendments) == 1


def test_a_finished_import_has_no_weights_and_no_error():
    simulator = create_imported_simulator("flat", dict.fromkeys(range(6), FINISHED))
    simulator.run_until_finished()

    status = simulator.workers[0].get_status()

    assert {status.audit.relative_error, *(m.applied_weight for m in status.members)} == {None}


def test_the_typical_import_has_the_missing_workers_of_the_majority():
    def create_import(index):
        state = create_state("job", index, model := np.ones(3, np.float32))
        return import_model(state, model, {index, 1, 2}, number=9, position=9, is_final=True)

    assert select_typical_state(list(map(create_import, range(3)))).owner.index == 1
