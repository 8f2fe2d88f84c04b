"""With `data.weighting = "rows"`, `members update` gives a worker the weight of its new rows."""

import shutil
from itertools import permutations
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.client.cluster import open_cluster
from gradmesh.client.member_shards import UNKNOWN_SHARD, compute_updated_weights
from gradmesh.client.members import update_member
from gradmesh.client.present_shards import PresentShard
from gradmesh.client.worker_reports import collect_reports
from gradmesh.protocol import Amendment, Member, Membership, Site, TrackingConfig
from gradmesh.provisioning.kit import load_kit
from gradmesh.simulation.weight_test import create_topology
from tests.client.test_present_shards import count_rows, write_days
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
from tests.provisioning.test_deployment import create_site, start_worker, wait_for_members
from tests.worker.jobs import provision_weight_job
from tests.worker.test_kit_commands import read_final_weights
from tests.workspace import HOLD_SECONDS, TRAIN, wait_until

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
@pytest.mark.parametrize(
    "row_counts", [(2400, 1200, 1800), (6000, 600, 6000), (6000, 100, 3000, 600)], ids=str
)
def test_each_update_gives_a_shard_its_share_of_the_present_rows(workspace, order, row_counts):
    """A fourth shard is neither edited nor updated."""
    count = len(row_counts)
    workspace.create_weight_job([600] * count, data=ROWS)
    list_shards()
    for index in order:
        workspace.write_unit_shard(f"shards/{index}.csv", index, count, row_counts[index])
    expected = np.array(row_counts) / sum(row_counts)
    for index in order:
        gradmesh.update_member("run", index, data_path=f"shards/{index}.csv")
        assert get_shares("run/kits")[index] == pytest.approx(expected[index], rel=0.01)
    np.testing.assert_allclose(get_shares("run/kits"), expected, rtol=0.01)
    membership = load_kit(Path("run/kits")).create_membership()
    assert set(membership.copy_version(0).objective_weights.values()) == {1}


@pytest.mark.parametrize("has_overlap", [False, True])
def test_a_defended_job_changes_a_weight_without_an_accusation(has_overlap):
    settings = replace(create_settings(120), tracking=TrackingConfig(overlap=has_overlap))
    simulator = create_simulator(create_topology([10, 10]), settings=settings)
    run_to_position(simulator, 10)
    stop_workers(simulator, [5])
    weights = {3: 2.0, 5: 2.0, 11: 2.0}
    amendment = Amendment(1, "update", simulator.membership.members[3], objective_weights=weights)
    simulator.scenario.amendments.append((-1, amendment))
    run_to_position(simulator, 14)
    start_workers(simulator, [5])
    simulator.run_until_finished()
    expected = np.array([weights.get(index, 1) for index in range(20)])
    np.testing.assert_allclose(get_model(simulator), expected / 23, rtol=0.02)
    assert (get_final_state(simulator).ledger.workers["objective_weight"] == expected).all()
    assert simulator.audit().verdict == "passed" and not list_events(simulator, "invalid_message")


def get_shares(path):
    membership = load_kit(Path(path)).create_membership()
    weights = np.array([membership.objective_weights[index] for index in membership.members])
    return weights / weights.sum()


def test_an_update_corrects_the_weight_of_a_shard_that_was_added_after_its_edit(workspace):
    workspace.create_weight_job([600] * 3, data=ROWS, column_count=4)
    list_shards()
    workspace.write_unit_shard("shards/0.csv", 0, 4, 6000)
    workspace.write_unit_shard("added.csv", 3, 4, 1200)
    gradmesh.add_member("run", data_path="added.csv")
    gradmesh.update_member("run", 0, data_path="shards/0.csv")
    np.testing.assert_allclose(get_shares("run/kits"), np.array([10, 1, 1, 2]) / 14, rtol=0.002)


def test_a_deployed_job_trains_on_the_rows_of_several_updated_shards(workspace):
    """The command has only the workers' reports, and two of those precede their updates."""
    data = f"{ROWS}\nrescan_seconds = 0.1"
    workspace.create_weight_job([], 400, create_site(workspace, 3, [1]), data)
    for index in range(3):
        write_days(workspace, f"shards/{index}", index, range(2), 200)
    gradmesh.provision_job("job.toml", "kits")
    shutil.copytree("shards", "remote")
    shutil.rmtree("shards")
    workspace.set_step_seconds(HOLD_SECONDS)
    workers = {index: start_worker(workspace, index, f"remote/{index}") for index in range(3)}
    wait_for_members(workspace, [0, 1, 2])
    for index, file_count in enumerate([8, 4, 6]):
        write_days(workspace, f"remote/{index}", index, range(file_count), 200)
    row_counts = np.array([count_rows(f"remote/{index}") for index in range(3)])

    def has_present_reports():
        answers = (cluster := open_cluster(Path("kits"))).query_members().answers
        reports = [r for answer in answers for r in collect_reports(cluster, [answer])]
        return len(reports) == 2 * 3 and all(
            r.files and r.row_count == row_counts[r.index] for r in reports
        )

    wait_until(has_present_reports, "the reports of the new files")
    for index in (2, 0, 1):
        gradmesh.write_statistics("job.toml", f"remote/{index}", f"{index}.json")
        workspace.run("members", "update", "kits", index, "--statistics", f"{index}.json")
    weights = read_final_weights(workspace, workers)
    np.testing.assert_allclose(weights[:3], row_counts / row_counts.sum(), rtol=0.02)


def test_a_reported_row_count_raises_no_weight_of_an_updated_worker(workspace):
    provision_weight_job(workspace, 20, 10, data=ROWS)
    workspace.write_unit_shard("new.csv", 7, 20, 11)
    update_member(Path("kits"), 7, data_path=Path("new.csv"))
    others = {index: PresentShard((), 1000 if index < 8 else 10, None) for index in range(1, 20)}
    shard = replace(UNKNOWN_SHARD, row_count=400)
    assert compute_updated_weights(open_cluster(Path("kits")), 0, shard, others).keys() == {0}


def test_a_new_weight_scales_the_label_deviation_that_the_clip_allows():
    members = [Member(i, "site", label_deviation=0.1, residual_deviation=0.05) for i in range(3)]
    amendment = Amendment(1, "update", members[0], objective_weights={0: 2.0, 1: 4.0})
    membership = Membership([Site("site", ("site",))], members, lambda _: amendment)
    membership.apply_amendments([b"1"])
    deviations = [(m.label_deviation, m.residual_deviation) for m in membership.members.values()]
    assert deviations == [(0.1, 0.05), (0.4, 0.2), (0.1, 0.05)]
    assert list(membership.copy_version(0).members.values()) == members
