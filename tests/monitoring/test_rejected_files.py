"""A file that a worker rejects is visible outside its log, and stops no machine."""

import shutil

from gradmesh.client.cluster import open_cluster
from gradmesh.client.rejected_files import WorkerRejections, collect_rejected_files
from gradmesh.provisioning.provision import provision_job
from tests.monitoring.fixtures import create_member, create_status
from tests.monitoring.test_live_job import scrape_metrics
from tests.provisioning.test_deployment import create_site
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN


def create_directory_job(workspace, tables=""):
    job_path = workspace.create_weight_job([], ENDLESS_ROUNDS, tables, "rescan_seconds = 0.1")
    workspace.write_unit_shard("shards/0/0.csv", 0, 1)
    workspace.set_step_seconds(HOLD_SECONDS)
    return job_path


def test_a_replacement_machine_starts_and_reports_a_rejected_file(workspace):
    job_path = create_directory_job(workspace, create_site(workspace, 1))
    provision_job(job_path, workspace.path / "kits")
    invalid_path = workspace.write_file("shards/0/1.parquet", "PAR1")
    port = int(workspace.reserve_addresses(1)[0].partition(":")[2])
    options = ("--data", "shards/0", "--state-directory", "state", "--metrics", port)
    worker = workspace.start("worker", "kits/worker-0", *options)
    wait_for_status(workspace, lambda status: status.workers[0].round)

    assert scrape_metrics(port)["gradmesh_rejected_files", None] == 1
    for command, exit_code in (("status", 1), ("audit", 3)):
        (item,) = workspace.run_json(command, "kits", exit_code=exit_code)["rejected_files"]
        assert (item["worker"], item["file_count"]) == (0, 1)
        assert "1.parquet: the file is corrupt" in workspace.start(command, "kits").communicate()[0]
    invalid_path.unlink()
    wait_for_status(workspace, lambda status: not status.rejected_files)
    worker.terminate()
    workspace.finish(worker)


def test_a_stopped_run_reports_a_rejected_file(workspace):
    create_directory_job(workspace)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(1)
    shutil.copy("job.toml", "shards/0/1.parquet")
    wait_for_status(workspace, lambda status: status.rejected_files, "run")
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)

    assert workspace.run_json("audit", "run", exit_code=3)["rejected_files"]


def test_a_version_has_the_count_of_a_worker_that_was_not_asked(workspace):
    provision_weight_job(workspace, 2, 10)
    view = create_status([create_member(index, rejected_file_count=4) for index in range(2)])
    cluster = open_cluster(workspace.path / "kits")

    assert collect_rejected_files(cluster, view, [view]) == (WorkerRejections(1, 4),)
