"""A run is `X' = R (X - a Y)`, `Y' = C Y + G' - G`.

`X`, `Y` and `G` are measured from what the workers installed, logged, sent and received. `R` and
`C` are built only from who pulled from and pushed to whom. A round is two iterations: the pushes,
with `R = I` and `a = 0`, then the step, the pulls and the new gradients, with `C = I`. Between
two rounds, a rollback may replace `X` by the value that it had at an earlier position.
"""

import dataclasses
from collections import defaultdict
from itertools import pairwise

import numpy as np
import pytest

from gradmesh.protocol import WorkerCore
from gradmesh.protocol.exchange import summing
from gradmesh.simulation.faults import FaultPlan, Kill, MessageFaults, Slow
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.training.config import TrainingConfig
from gradmesh.verification.history.conservation import split_entries
from gradmesh.verification.history.fingerprints import split_share
from gradmesh.verification.history.formats import decode_message, decode_record
from gradmesh.worker.observer import Observer
from tests.protocol.cluster import create_settings, get_final_header

WORKER_COUNT = 15
ROUNDS = 60
LEARNING_RATE = 0.1
IDENTITY = np.eye(WORKER_COUNT)


def decode_vector(share):
    if share is None:
        return np.zeros(WORKER_COUNT)
    mantissas, units = split_share(share)
    return (mantissas * units[:, None]).ravel()[:WORKER_COUNT] / 2**36


class Recording:
    """Everything that the workers of one run applied."""

    def __init__(self):
        self.totals, self.sent, self.received, self.parents, self.root_inputs = {}, {}, {}, {}, {}
        self.pull_parents, self.models = defaultdict(dict), defaultdict(dict)
        self.positions = {}

    def create_core(self, *arguments):
        core = WorkerCore(*arguments)
        install_version = core.relay.install_version

        def record_version(version, now):
            self.models[version.id][core.index] = version.state.model
            self.positions[version.id] = version.header.progress.position
            install_version(version, now)

        core.relay.install_version = record_version
        return core

    def list_steps(self, version_id):
        lineage = []
        while version_id in self.parents:
            lineage.insert(0, version_id)
            version_id = self.parents[version_id]
        return [(i, self.root_inputs[i].entries) for i in lineage if i in self.root_inputs]

    def measure_gradients(self, entries):
        """An expired total counts as zero."""
        gradients = np.zeros_like(IDENTITY)
        for entry in entries:
            gradients[entry.index] = self.totals[entry.index, entry.total] if entry.total else 0
        return gradients

    def measure_balances(self, entries):
        """Return the totals that each worker holds from its children, less the one that it sent."""
        balances = np.zeros_like(IDENTITY)
        for child in split_entries(entries):
            balances += self.measure_balances(child)
            balances[entries[0].index] += self.received[entries[0].index, child]
            balances[child[0].index] -= self.sent[child]
        return balances


@dataclasses.dataclass
class RecordingObserver(Observer):
    recording: Recording
    index: int

    def observe_write(self, record, is_checkpoint):
        record, recording = decode_record(record), self.recording
        for encoded in record.totals:
            if not isinstance(encoded, int):
                recording.totals[self.index, encoded.total] = decode_vector(encoded.share)
        if record.version and (header := record.version.header).id not in recording.parents:
            recording.parents[header.id] = header.parent
            if record.root_input and record.root_input.parent == header.parent:
                recording.root_inputs[header.id] = record.root_input

    def observe_send(self, peer, payload):
        if push := decode_message(payload).push:
            self.recording.sent[push.entries] = decode_vector(push.share)

    def observe_receive(self, peer, payload):
        message = decode_message(payload)
        if push := message.push:
            self.recording.received[self.index, push.entries] = decode_vector(push.share)
        if message.version:
            self.recording.pull_parents[message.version.header.id].setdefault(self.index, peer)


def record_run():
    """Three sites in a chain of one-way links, with message faults, a straggler and a kill."""
    recording = Recording()
    scenario = create_weight_test(
        create_settings(ROUNDS, share_bits=64, reroute_rounds=7),
        create_topology([5, 5, 5], {0: [0], 1: [0, 1], 2: [1, 2]}),
        TrainingConfig(optimizer="sgd", learning_rate=LEARNING_RATE, schedule="constant"),
        faults=FaultPlan(
            messages=MessageFaults(loss_rate=0.02, duplicate_rate=0.01),
            faults=(Slow(workers=(7,)),),
        ),
        create_observer=lambda index: RecordingObserver(recording, index),
        core_type=recording.create_core,
    )
    simulator = Simulator(dataclasses.replace(scenario, initial_model=np.zeros(WORKER_COUNT)))
    while simulator.progress < 0.15:
        simulator.step()
    kill = Kill(workers=(simulator.workers[0].get_status().term.leader,))
    simulator.inject_fault(kill)
    simulator.queue.schedule(0.2, lambda: simulator.remove_fault(kill))
    simulator.run_until_finished()
    return recording, recording.list_steps(get_final_header(simulator).id)


def multiply_hops(neighbors):
    """Return the limit of the row-stochastic matrix in which each worker averages `neighbors`."""
    hop = IDENTITY.copy()
    for index, indexes in neighbors.items():
        hop[index] = IDENTITY[indexes].mean(axis=0)
    return np.linalg.matrix_power(hop, 2**12)


def build_push_matrix(entries, previous_entries):
    """A worker that has left the tree settles its totals over the links that it had."""
    neighbors = defaultdict(list)
    for entry in previous_entries:
        neighbors[entry.index].append(entry.parent)
        neighbors[entry.parent].append(entry.index)
    return multiply_hops(neighbors | {entry.index: [entry.parent] for entry in entries}).T


def assert_iteration(state, next_state, pull_matrix, push_matrix, step_size):
    (models, trackers, gradients), (next_models, next_trackers, next_gradients) = state, next_state
    assert pull_matrix.min() >= 0 and push_matrix.min() >= 0
    np.testing.assert_allclose([pull_matrix.sum(axis=1), push_matrix.sum(axis=0)], 1)
    expected_models = pull_matrix @ (models - step_size * trackers)
    np.testing.assert_allclose(next_models, expected_models, rtol=0, atol=1e-10, err_msg="models")
    expected_trackers = push_matrix @ trackers + next_gradients - gradients
    np.testing.assert_allclose(next_trackers, expected_trackers, rtol=0, atol=1e-10)


def assert_push_pull(recording, steps):
    gradients, previous_entries = recording.measure_gradients(steps[0][1]), ()
    state = np.zeros_like(IDENTITY), gradients, gradients
    root_models, total_counts = [state[0][0]], [WORKER_COUNT]
    for (version_id, entries), (_, next_entries) in pairwise([*steps, steps[-1]]):
        if (position := recording.positions[version_id]) < len(root_models):
            assert total_counts[position] < WORKER_COUNT, "a rollback discards a complete step"
            del root_models[position:], total_counts[position:]
            state = np.tile(root_models[-1], (WORKER_COUNT, 1)), *state[1:]
        (models, _, gradients), balances = state, recording.measure_balances(entries)
        pushed = models, gradients + balances, gradients
        assert_iteration(state, pushed, IDENTITY, build_push_matrix(entries, previous_entries), 0)
        installed, root = recording.models[version_id], entries[0].index
        models = np.array([installed.get(index, model) for index, model in enumerate(models)])
        gradients, previous_entries = recording.measure_gradients(next_entries), entries
        state = models, gradients + balances, gradients
        pulls = {i: [recording.pull_parents[version_id][i]] for i in installed if i != root}
        step_size = LEARNING_RATE / sum(entry.total is not None for entry in entries)
        assert_iteration(pushed, state, multiply_hops(pulls), IDENTITY, step_size)
        root_models.append(models[root])
        total_counts.append(sum(entry.total is not None for entry in entries))


def test_run_is_push_pull_gradient_tracking():
    recording, steps = record_run()
    assert_push_pull(recording, steps)
    assert len(steps) >= ROUNDS and len({entries[0].index for _, entries in steps}) == 5
    assert any(len(entries) < WORKER_COUNT for _, entries in steps)
    models = defaultdict(list, {0: [np.zeros(WORKER_COUNT)]})
    for version_id, installed in recording.models.items():
        models[version_id.number] += installed.values()
    for (index, total), gradient in recording.totals.items():
        errors = np.abs(models[total.version_number] - IDENTITY[index] - gradient)
        assert errors.max(axis=1).min() < 1e-10


def test_step_from_another_vector_is_not_push_pull(monkeypatch):
    convert_balance = summing.convert_balance
    monkeypatch.setattr(summing, "convert_balance", lambda *a: 1.0001 * convert_balance(*a))
    with pytest.raises(AssertionError, match="models"):
        assert_push_pull(*record_run())
