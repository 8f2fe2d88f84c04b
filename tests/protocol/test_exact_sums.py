"""Whether a step applies exactly the latest gradients, and each of them once."""

import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

from gradmesh.protocol import Gradient, LearnerState, decode_mask
from gradmesh.protocol.reduce.contributor import Contributor, Pace
from gradmesh.provisioning.kit import read_manifest
from gradmesh.provisioning.provision import provision_job
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import create_settings, find_newest_node, run_to_position
from tests.protocol.parents import CONTEXT, create_context
from tests.workspace import TRAIN

ROUNDS, SLOW_INDEX = 60, 7


def mark_failing(value, reason):
    return pytest.param(
        value, marks=pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)
    )


@pytest.mark.parametrize(
    "tracking", ["", mark_failing("share_bits = 16", "the default of a larger model rounds")]
)
def test_first_step_is_within_1e_6_of_the_mean_gradient(workspace, tracking):
    gradients = []
    for index, row_count in enumerate((20, 50)):
        labels = np.arange(row_count) % 2
        features = (
            np.random.default_rng(index).normal(labels[:, None], size=(row_count, 8)).round(3)
        )
        gradients.append((0.5 - labels) @ features / row_count)
        rows = (
            ",".join(map(str, [*row, label])) for row, label in zip(features, labels, strict=True)
        )
        workspace.write_file(f"shards/{index}.csv", "\n".join(["a,b,c,d,e,f,g,h,label", *rows, ""]))
    workspace.write_file(
        "job.toml",
        '[data]\nshards = "shards/*"\nstandardize = false\n[model]\nl2 = 0.0\n[training]\n'
        'optimizer = "sgd"\nrounds = 1\nschedule = "constant"\nlearning_rate = 1.0\n'
        f"[tracking]\n{tracking}",
    )
    workspace.run(*TRAIN)
    step = -load_file(workspace.path / "run/model.safetensors")["numeric.weight"].ravel()
    expected = np.mean(gradients, axis=0)
    assert np.linalg.norm(step - expected) <= 1e-6 * np.linalg.norm(expected)


def test_a_job_of_an_earlier_release_keeps_its_bits(workspace):
    site = '[[sites]]\nname = "east"\nworkers = 1\naddresses = ["127.0.0.1:1"]\n'
    provision_job(workspace.create_fraud_job(1, tables=site), workspace.path / "kits")
    manifest = read_manifest(workspace.path / "kits")
    manifests = manifest, replace(manifest, trainer_version=1)
    assert [m.create_protocol_settings().tracking.share_bits for m in manifests] == [32, None]


class StepCountingLearner:
    """Its model counts the steps that have applied each minibatch of worker `SLOW_INDEX`."""

    def __init__(self, index):
        self.index, self.model = index, np.zeros(8 * ROUNDS + 1)

    def compute_gradient(self, task):
        values, stop = np.zeros_like(self.model), task.step_index + task.step_count
        values[task.step_index : stop], values[-1] = self.index == SLOW_INDEX, 10
        return Gradient(values, 1.0, stop)

    def apply_step(self, step):
        self.model += step.gradient > 1e-4 * step.gradient[-1]

    def get_parameters(self):
        return self.model

    def save_state(self):
        return LearnerState(self.model.copy())

    def load_state(self, state):
        self.model = state.parameters.copy()


@pytest.mark.parametrize("speed", [1, mark_failing(0.1, "a late worker repeats its latest total")])
def test_no_minibatch_is_applied_in_two_steps(speed):
    faults = {"faults": [{"kind": "slow", "workers": [SLOW_INDEX], "speed": speed}]}
    settings = replace(create_settings(ROUNDS, share_bits=64), local_steps=1)
    scenario = create_weight_test(
        settings, create_topology([20]), faults=msgspec.convert(faults, FaultPlan)
    )
    model = StepCountingLearner(0).model
    simulator = Simulator(
        dataclasses.replace(scenario, initial_model=model, create_learner=StepCountingLearner)
    )
    simulator.run_until_finished()
    assert simulator.get_final_models()[0][:-1].max() == 1


def test_a_worker_whose_gradient_outlasts_its_round_continues_with_the_next_rows():
    """That gradient is the next round's late total, so at most every second one is a repetition."""
    settings = replace(create_settings(10_000), local_steps=1)
    timing = Timing(round_seconds=0.5, jitter=0.05)
    simulator = Simulator(create_weight_test(settings, create_topology([20]), timing=timing))
    run_to_position(simulator, 3)
    simulator.workers[SLOW_INDEX].timing = dataclasses.replace(timing, vector_seconds=0.12)
    late_count = repeated_count = 0
    for position in range(4, 30):
        run_to_position(simulator, position)
        round_sum = find_newest_node(simulator).state.header.round_sum
        late_count += decode_mask(round_sum.stale) >> SLOW_INDEX & 1
        repeated_count += round_sum.step_counts.get(SLOW_INDEX) == 0
    assert 0 < 2 * repeated_count <= late_count + 1


def test_a_worker_that_is_no_longer_slow_does_not_read_the_rows_of_its_vote_again():
    """With two minibatches, that total would neither start nor end at the next cursor."""
    learner, settings = StepCountingLearner(0), replace(CONTEXT.settings, local_steps=2)
    context = create_context(CONTEXT.roster.membership, settings, len(learner.model))
    contributor, pace = Contributor(settings, 0, learner, None), Pace(0.6, 0.7)
    # The cursor, and the duration of the gradient. The second one misses its round.
    for model_number, (cursor, seconds) in enumerate([(0, 2.0), (2, 0.3), (2, 0.6)]):
        plan = dataclasses.replace(
            context.plan, model_number=model_number, cursors=np.array([cursor])
        )
        context, now = dataclasses.replace(context, plan=plan), 3.0 * model_number
        voted = contributor.is_ready(context) and contributor.select_contribution(context)
        action = contributor.start_gradient(context, pace, now)
        action.finish(output := action.run(), now + seconds)
    totals = voted.total, output[0].total
    assert [(total.step_index, total.next_step_index) for total in totals] == [(2, 3), (3, 5)]
