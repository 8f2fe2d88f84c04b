"""Jobs whose workers begin with different unsigned checkpoints, as after a migration."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh import protocol
from gradmesh.simulation.faults import DiskLoss
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    TOPOLOGIES,
    assert_equal_weights,
    create_simulator,
    isolate_workers,
    list_events,
    list_nodes,
    run_to_position,
    run_until,
)
from tests.protocol.operations import (
    NETWORK,
    amend_job,
    assert_resumes,
    start_workers,
    stop_workers,
)

ROUNDS = 260
FINISHED = ROUNDS + 1


def create_model(index, parameter_count):
    values = np.random.default_rng(index).uniform(0.8, 1.2, parameter_count)
    return (values / parameter_count).astype(np.float32)


def write_start(store, settings, membership, entry_index, model):
    position, entry = min(entry_index, settings.rounds), protocol.EntryId(0, entry_index)
    ledger = protocol.resume_ledger(
        settings,
        membership,
        entry_index,
        round_number=position,
        position=position,
        cursors={index: 30 + index for index in membership.members},
        is_finished=entry_index == FINISHED,
    )
    entry = entry._replace(digest=protocol.compute_digest(model.tobytes()))
    job_state = protocol.encode_job_state(protocol.create_resumed_state(entry, ledger))
    checkpoint = protocol.Checkpoint(entry, job_state, protocol.LearnerState(model))
    return protocol.write_checkpoint(store, checkpoint)


def create_resumed_job(topology, entry_indexes, verify_start=lambda _: None, **options):
    """A worker in `entry_indexes` has a checkpoint of that entry at its next start."""

    def create_node(settings, membership, state, store, learner, signer, condition, *arguments):
        owner = state.hard_state.owner
        if entry_index := entry_indexes.pop(owner.index, None):
            model = create_model(owner.index, owner.parameter_count)
            base = write_start(store, settings, membership, entry_index, model)
            hard_state, condition = replace(state.hard_state, base=base), "unverified"
            state = protocol.create_stored_state(store, hard_state, settings, membership)
        inputs = settings, membership, state, store, learner, signer, condition
        return protocol.Node(*inputs, *arguments, verify_start)

    return create_simulator(topology, ROUNDS, node_type=create_node, **options)


@pytest.mark.parametrize("topology", ["flat", "outbound_only", "six_sites", "chain"])
def test_a_job_continues_from_the_newest_checkpoint_at_its_cursors(topology):
    entry_indexes = {0: 10, 2: 200, 3: 190}
    simulator = create_resumed_job(topology, dict(entry_indexes))

    def check_workers():
        for node in list_nodes(simulator):
            assert node.reported_round is None or node.reported_round >= 200
            if node.state.entry.term:
                assert node.state.entry.index > 200
                assert node.state.plan.get_cursor(node.index) >= 30 + node.index

    simulator.run_until_finished(check_workers)

    assert_equal_weights(simulator)


@pytest.mark.parametrize("topology", ["flat", "outbound_only", "six_sites", "chain"])
def test_all_workers_get_the_model_of_one_that_had_finished(topology):
    worker_count = len(TOPOLOGIES[topology][1])
    simulator = create_resumed_job(
        topology, dict.fromkeys(range(worker_count), 250) | {3: FINISHED}
    )

    simulator.run_until_finished()

    models = [model.tobytes() for model in simulator.get_final_models().values()]
    assert models == [create_model(3, worker_count).tobytes()] * worker_count


@pytest.mark.parametrize("seed", range(12))
def test_workers_with_different_final_models_agree_on_one(seed):
    entry_indexes = dict.fromkeys(range(6), 100) | dict.fromkeys(range(3), FINISHED)
    timing = Timing(jitter=0.9, restart_seconds=0.005)
    simulator = create_resumed_job("flat", entry_indexes, seed=seed, timing=timing)

    run_until(simulator, lambda: all(w.has_final_model() for w in simulator.workers.values()), 10)

    assert len({model.tobytes() for model in simulator.get_final_models().values()}) == 1


@pytest.mark.parametrize("entry_index", [200, FINISHED])
def test_a_new_job_refuses_an_unsigned_checkpoint(entry_index):
    simulator = create_resumed_job("flat", {3: entry_index}, verify_start=None, network=NETWORK)

    simulator.queue.run_for(3)

    assert list_events(simulator, "invalid_message")
    assert all(node.state.plan.round < 200 for node in list_nodes(simulator) if node.index != 3)


def test_a_forged_checkpoint_leaves_no_trace_at_a_worker_that_has_lost_its_disk():
    simulator = create_resumed_job(create_topology([5]), entry_indexes := {}, network=NETWORK)
    run_to_position(simulator, 10)
    amend_job(simulator, "allow", 0)
    run_to_position(simulator, 20)
    stop_workers(simulator, [3, 4], DiskLoss)
    isolate_workers(simulator, [3, 4])
    entry_indexes[4], victim = 10**6, simulator.workers[3]
    start_workers(simulator, [3, 4])
    run_until(simulator, lambda: victim.node and victim.node.state.entry.index)
    stop_workers(simulator, [4])

    isolate_workers(simulator, [])

    assert_resumes(simulator, range(4), 19)
    assert victim.get_status().round <= simulator.workers[0].node.state.plan.round
    simulator.run_until_finished()
    assert victim.final_model.tobytes() == simulator.workers[0].final_model.tobytes()
