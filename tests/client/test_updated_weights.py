"""With `data.weighting = "rows"`, `members update` gives a worker the weight of its new rows."""

from itertools import permutations
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.protocol import Amendment, TrackingConfig
from gradmesh.provisioning.kit import load_kit
from gradmesh.simulation.weight_test import create_topology
from tests.launcher.test_changed_runs import list_shards
from tests.protocol.cluster import (
    create_settings,
    create_simulator,
    get_final_state,
    list_events,
    run_to_position,
)
from tests.protocol.operations import start_workers, stop_workers
from tests.protocol.slow_jobs import get_model
from tests.workspace import TRAIN

ROWS = 'weighting = "rows"'


def test_a_running_job_trains_on_the_weight_of_an_updated_shard(workspace):
    workspace.create_weight_job([10, 10, 20], data=ROWS)
    workspace.set_step_seconds(0.05)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(2)
    workspace.write_unit_shard("larger.csv", 1, 3, 50)
    workspace.run("members", "update", "run", 1, "--data", "larger.csv")
    workspace.set_step_seconds(0)
    workspace.finish(launcher)
    np.testing.assert_allclose(workspace.read_weights(), np.array([10, 50, 20]) / 80, rtol=0.02)


@pytest.mark.parametrize("order", [*permutations(range(3))][::2], ids=str)
@pytest.mark.parametrize("row_counts", [(2400, 1200, 1800), (6000, 600, 6000)], ids=str)
def test_each_update_gives_a_shard_its_share_of_the_present_rows(workspace, order, row_counts):
    workspace.create_weight_job([600] * 3, data=ROWS)
    list_shards()
    for index, row_count in enumerate(row_counts):
        workspace.write_unit_shard(f"shards/{index}.csv", index, 3, row_count)
    expected = np.array(row_counts) / sum(row_counts)
    for index in 3 * order:
        gradmesh.update_member("run", index, data_path=f"shards/{index}.csv")
        membership = load_kit(Path("run/kits")).create_membership()
        weights = np.array([membership.objective_weights[index] for index in range(3)])
        assert weights[index] / weights.sum() == pytest.approx(expected[index], rel=0.01)
    np.testing.assert_allclose(weights / weights.sum(), expected, rtol=0.02)
    assert set(membership.copy_version(0).objective_weights.values()) == {1}


@pytest.mark.parametrize("has_overlap", [False, True])
def test_a_defended_job_changes_a_weight_without_an_accusation(has_overlap):
    settings = replace(create_settings(120), tracking=TrackingConfig(overlap=has_overlap))
    simulator = create_simulator(create_topology([10, 10]), settings=settings)
    run_to_position(simulator, 10)
    stop_workers(simulator, [5])
    amendment = Amendment(1, "update", simulator.membership.members[3], objective_weight=2.0)
    simulator.scenario.amendments.append((-1, amendment))
    run_to_position(simulator, 14)
    start_workers(simulator, [5])
    simulator.run_until_finished()
    expected = np.where(np.arange(20) == 3, 2, 1)
    np.testing.assert_allclose(get_model(simulator), expected / 21, rtol=0.02)
    assert (get_final_state(simulator).ledger.workers["objective_weight"] == expected).all()
    assert simulator.audit().verdict == "passed" and not list_events(simulator, "invalid_message")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an update signs only one weight")
def test_one_update_of_each_edited_shard_gives_all_the_weights_of_their_rows(workspace):
    workspace.create_weight_job([600] * 3, data=ROWS)
    list_shards()
    row_counts = np.array([2400, 1200, 1800])
    for index, row_count in enumerate(row_counts):
        workspace.write_unit_shard(f"shards/{index}.csv", index, 3, row_count)
    for index in (2, 0, 1):
        gradmesh.update_member("run", index, data_path=f"shards/{index}.csv")
    membership = load_kit(Path("run/kits")).create_membership()
    weights = np.array([membership.objective_weights[index] for index in range(3)])
    np.testing.assert_allclose(weights / weights.sum(), row_counts / row_counts.sum(), rtol=0.02)
