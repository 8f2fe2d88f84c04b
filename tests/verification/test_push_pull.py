"""A run is `X' = R (X - a Y)`, `Y' = C Y + G' - G`.

`X`, `Y` and `G` are measured from what the workers applied, logged, sent and received. `R` and
`C` are built only from who pulled from and pushed to whom. A round is two iterations: the pushes,
with `R = I` and `a = 0`, then the step, the pulls and the new gradients, with `C = I`. Between
two rounds, a restore may replace `X` by the value that it had at an earlier position.
All parts of a vector take one route, so each has the same `R` and `C`. With overlap, `G` has the
gradients at the previous models.
"""

import dataclasses
import math
from collections import defaultdict
from functools import partial
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.vector_layout import convert_layout
from gradmesh.protocol import Gradient, Node, TableRows, TensorProfile
from gradmesh.protocol.progress import replica
from gradmesh.protocol.reduce import aggregator
from gradmesh.simulation.faults import FaultPlan, Kill, MessageFaults, Slow
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.verification.history import formats
from gradmesh.verification.history.conservation import split_votes
from gradmesh.verification.history.fingerprints import decode_tables, decode_values
from gradmesh.verification.history.recorder import decode_votes
from gradmesh.worker.observer import Observer
from tests.protocol.cluster import create_settings, get_final_state

WORKER_COUNT = 15
ROUNDS = 60
LEARNING_RATE = 0.1
IDENTITY = np.eye(WORKER_COUNT)
TENSORS = TensorSpec("weights", (5,)), TensorSpec("table", (5, 2))


def decode_vector(vector):
    values = decode_values(vector, WORKER_COUNT).copy() if vector else np.zeros(WORKER_COUNT)
    for indexes, rows in decode_tables(vector) if vector else ():
        values[5:].reshape(5, 2)[indexes] = rows
    return values


class ExactLearner(Optimizer):
    """The weight test with plain SGD, in double precision."""

    def __init__(self, sparse_names, index):
        config = TrainingConfig(optimizer="sgd", learning_rate=LEARNING_RATE, schedule="constant")
        layout = ParameterLayout(TENSORS, sparse_names)
        super().__init__(layout, config, np.zeros(WORKER_COUNT), sparse_names)
        self.center, self.vector_layout = IDENTITY[index], convert_layout(layout)

    def compute_gradient(self, task):
        dense, tables = self.vector_layout.split_values(self.get_parameters() - self.center)
        return Gradient(dense, 0.0, task.step_index + task.step_count, tables=tables)


class Recording:
    """Everything that the workers of one run applied."""

    def __init__(self):
        self.totals, self.sent, self.received, self.headers, self.votes = {}, {}, {}, {}, {}
        self.pull_parents, self.models = defaultdict(dict), defaultdict(dict)
        self.entries_by_model, self.weight_factors = defaultdict(set), {}

    def create_node(self, *arguments):
        node, learner = Node(*arguments), arguments[4]

        def record_model(now):
            self.entries_by_model[node.state.plan.model_number].add(node.state.entry)
            self.weight_factors[node.state.entry] = node.state.plan.weight_factors
            if node.replica.started_at == math.inf:
                self.models[node.replica.entry][node.index] = learner.get_parameters().copy()
            return Node.poll(node, now)

        node.poll = record_model
        return node

    def list_steps(self, entry_id):
        """Return each step's entry and votes, and the step count of the model before it."""
        lineage, steps, step_counts = [self.headers[entry_id]], [], [0]
        while header := self.headers.get(lineage[0].parent):
            lineage.insert(0, header)
        for header, child in pairwise(lineage):
            if is_step := child.plan.round > header.plan.round:
                steps.append((child.parent, self.votes[child.parent], step_counts[-1]))
            index = child.plan.restored_index
            step_counts.append(step_counts[-1 if index is None else index] + is_step)
        return steps

    def measure_gradients(self, votes):
        """An expired total counts as zero."""
        gradients = np.zeros_like(IDENTITY)
        for index, vote in votes:
            gradients[index] = self.totals[index, vote.total] if vote.total else 0
        return gradients

    def measure_balances(self, votes):
        """Return the totals that each worker holds from its children, less the one that it sent."""
        balances, parent = np.zeros_like(IDENTITY), votes[0][0]
        for child in split_votes(votes):
            balances += self.measure_balances(child)
            balances[parent] += self.received[parent, child]
            balances[child[0][0]] -= self.sent[child]
        return balances


@dataclasses.dataclass
class RecordingObserver(Observer):
    recording: Recording
    index: int

    def observe_write(self, location, record):
        record, recording = formats.decode_record(record), self.recording
        for contribution in record.contributions:
            recording.totals[self.index, contribution.total] = decode_vector(contribution.vector)
        for entry_id, header in (entry.signed.decode_header() for entry in record.entries):
            if entry_id not in recording.headers and header.round_sum:
                round_input = formats.decode_round_input(record.round_input)
                recording.votes[entry_id] = decode_votes(round_input.envelopes)
            recording.headers[entry_id] = header

    def observe_send(self, peer, payload):
        for message in formats.iterate_messages(payload):
            if push := getattr(message, "push", None):
                self.recording.sent[decode_votes(push.envelopes)] = decode_vector(push.vector)

    def observe_receive(self, peer, payload):
        recording = self.recording
        for message in formats.iterate_messages(payload):
            if push := getattr(message, "push", None):
                votes = decode_votes(push.envelopes)
                recording.received[self.index, votes] = decode_vector(push.vector)
            for entry in getattr(message, "entries", ()):
                recording.pull_parents[entry.signed.decode_header()[0]].setdefault(self.index, peer)


def record_run(is_large=False):
    """Three sites in a chain of one-way links, with message faults, a straggler and two kills."""
    recording, settings = Recording(), create_settings(ROUNDS, share_bits=64, reroute_rounds=7)
    if is_large:
        settings = replace(
            settings,
            tensors=(TensorProfile(5, 1), TensorProfile(5, 2, is_sparse=True)),
            tracking=replace(settings.tracking, overlap=True),
            min_large_parameter_count=0,
        )
    scenario = Scenario(
        settings,
        *create_topology([5, 5, 5], {0: [0], 1: [0, 1], 2: [1, 2]}),
        np.zeros(WORKER_COUNT),
        partial(ExactLearner, ["table"] * is_large),
        faults=FaultPlan(
            messages=MessageFaults(loss_rate=0.02, duplicate_rate=0.01),
            faults=(Slow(workers=(7,)),),
        ),
        create_observer=lambda index: RecordingObserver(recording, index),
        node_type=recording.create_node,
    )
    simulator = Simulator(scenario)
    while simulator.progress < 0.15:
        simulator.step()
    kill = Kill(workers=(simulator.workers[0].get_status().term.leader,))
    simulator.inject_fault(kill)
    simulator.queue.schedule(0.2, lambda: simulator.remove_fault(kill))
    # That leader can return before the next step, so a second kill lasts for several steps.
    while simulator.progress < 0.5:
        simulator.step()
    simulator.inject_fault(second_kill := Kill(workers=(12,)))
    while simulator.progress < 0.6:
        simulator.step()
    simulator.remove_fault(second_kill)
    simulator.run_until_finished()
    return recording, recording.list_steps(get_final_state(simulator).entry)


def multiply_hops(neighbors):
    """Return the limit of the row-stochastic matrix in which each worker averages `neighbors`."""
    hop = IDENTITY.copy()
    for index, indexes in neighbors.items():
        hop[index] = IDENTITY[indexes].mean(axis=0)
    return np.linalg.matrix_power(hop, 2**12)


def build_push_matrix(votes, previous_votes):
    """A worker that has left the tree settles its totals over the links that it had."""
    neighbors = defaultdict(list)
    for index, vote in previous_votes:
        neighbors[index].append(vote.parent)
        neighbors[vote.parent].append(index)
    return multiply_hops(neighbors | {index: [vote.parent] for index, vote in votes}).T


def build_pull_matrix(parents, root, updated_indexes):
    """A worker that has only relayed the entry keeps its model."""
    matrix = multiply_hops({index: [parent] for index, parent in parents.items() if index != root})
    return np.array(
        [(matrix if i in updated_indexes else IDENTITY)[i] for i in range(WORKER_COUNT)]
    )


def assert_iteration(state, next_state, pull_matrix, push_matrix, step_size):
    (models, trackers, gradients), (next_models, next_trackers, next_gradients) = state, next_state
    assert pull_matrix.min() >= 0 and push_matrix.min() >= 0
    np.testing.assert_allclose([pull_matrix.sum(axis=1), push_matrix.sum(axis=0)], 1)
    expected_models = pull_matrix @ (models - step_size * trackers)
    np.testing.assert_allclose(next_models, expected_models, rtol=0, atol=1e-10, err_msg="models")
    expected_trackers = push_matrix @ trackers + next_gradients - gradients
    np.testing.assert_allclose(
        next_trackers, expected_trackers, rtol=0, atol=1e-10, err_msg="trackers"
    )


def assert_push_pull(recording, steps, has_overlap=False):
    gradients, previous_votes = recording.measure_gradients(steps[0][1]), ()
    state = np.zeros_like(IDENTITY), gradients, gradients
    root_models, total_counts = [state[0][0]], []
    for (entry_id, votes, step_count), (_, next_votes, _) in pairwise([*steps, steps[-1]]):
        if step_count < len(total_counts):
            # With overlap, it returns to the step without overlap before the incomplete one.
            first_counts = total_counts[step_count:] if has_overlap else [total_counts[step_count]]
            assert min(first_counts) < WORKER_COUNT, "a restore discards a complete step"
            assert not (has_overlap and step_count % 32)
            del root_models[step_count + 1 :], total_counts[step_count:]
            state = np.tile(root_models[-1], (WORKER_COUNT, 1)), *state[1:]
        (models, _, gradients), balances = state, recording.measure_balances(votes)
        pushed = models, gradients + balances, gradients
        assert_iteration(state, pushed, IDENTITY, build_push_matrix(votes, previous_votes), 0)
        applied, root = recording.models[entry_id], votes[0][0]
        models = np.array([applied.get(index, model) for index, model in enumerate(models)])
        gradients, previous_votes = recording.measure_gradients(next_votes), votes
        state = models, gradients + balances, gradients
        total_counts.append(sum(vote.total is not None for _, vote in votes))
        pull_matrix = build_pull_matrix(recording.pull_parents[entry_id], root, applied)
        factors = recording.headers[entry_id].round_sum.weight_factors.values()
        weight = total_counts[-1] + sum(factor - 1 for factor in factors)
        assert_iteration(pushed, state, pull_matrix, IDENTITY, LEARNING_RATE / weight)
        root_models.append(models[min(applied)])


@pytest.mark.parametrize("is_large", [False, True])
def test_run_is_push_pull_gradient_tracking(is_large):
    recording, steps = record_run(is_large)
    assert_push_pull(recording, steps, has_overlap=is_large)
    assert len(steps) >= ROUNDS and len({votes[0][0] for _, votes, _ in steps}) == 5
    assert any(len(votes) < WORKER_COUNT for _, votes, _ in steps)
    for (index, total), gradient in recording.totals.items():
        entry_ids = recording.entries_by_model[total.model_number]
        expected = [
            (model - IDENTITY[index]) * recording.weight_factors[entry_id].get(index, 1)
            for entry_id in entry_ids
            for model in recording.models[entry_id].values()
        ]
        assert np.abs(expected - gradient).max(axis=1).min() < 1e-10


def test_step_from_another_vector_is_not_push_pull(monkeypatch):
    decode_mean = replica.decode_mean
    monkeypatch.setattr(replica, "decode_mean", lambda *arguments: 1.0001 * decode_mean(*arguments))
    with pytest.raises(AssertionError, match="models"):
        assert_push_pull(*record_run())


def test_step_that_lacks_a_table_row_is_not_push_pull(monkeypatch):
    def drop_first_row(*arguments):
        return [TableRows(t.indexes[1:], t.values[1:]) for t in decode_rows(*arguments)]

    decode_rows = replica.decode_rows
    monkeypatch.setattr(replica, "decode_rows", drop_first_row)
    with pytest.raises(AssertionError, match="models"):
        assert_push_pull(*record_run(is_large=True))


def test_aggregator_that_scales_its_sum_is_not_push_pull(monkeypatch):
    def scale_sum(pushes, context):
        result = compute_sum(pushes, context)
        vector = result.push.vector and replace(result.push.vector, shift=1)
        return result._replace(push=replace(result.push, vector=vector))

    compute_sum = aggregator.compute_sum
    monkeypatch.setattr(aggregator, "compute_sum", scale_sum)
    with pytest.raises(AssertionError, match="trackers"):
        assert_push_pull(*record_run())
