"""Known issues: what files, listeners and command lines reveal."""

import json
from pathlib import Path

import pyarrow as pa
import pytest

from gradmesh.provisioning.statistics_file import write_statistics
from gradmesh.training.evaluation import evaluate_files
from tests.monitoring.test_live_job import scrape_metrics
from tests.provisioning.test_deployment import start_worker
from tests.provisioning.test_statistics_privacy import write_job, write_shard
from tests.training.test_evaluation import write_model, write_table
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.worker.test_restored_amendments import stop_workers
from tests.workspace import ENDLESS_ROUNDS

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_default_statistics_confirm_no_guessed_key(tmp_path):
    def list_digests(name, rows):
        (directory := tmp_path / name).mkdir()
        shard = write_shard(directory / "a.csv", rows)
        statistics = write_statistics(write_job(directory), shard, directory / "a.json")
        return set(statistics.columns["card"].key_sketch)

    assert list_digests("site", range(200)).isdisjoint(list_digests("guess", range(100, 120)))


def test_no_pool_of_a_histogram_file_has_only_positives(tmp_path):
    table = pa.table({"x0": range(-20, 20), "label": [value > 0 for value in range(-20, 20)]})
    paths, output_path = [write_table(tmp_path / "a.csv", table)], tmp_path / "a.json"
    evaluate_files(write_model(tmp_path / "model.safetensors"), paths, None, output_path)
    [group] = json.loads(output_path.read_text())["groups"].values()
    assert all(negative_count for negative_count, _ in group["bins"].values())


def observe_worker(workspace, options, observe):
    """Return what `observe` finds for the process of a job's only worker."""
    provision_weight_job(workspace, 1, ENDLESS_ROUNDS)
    worker = start_worker(workspace, 0, options=options)
    wait_for_status(workspace, bool)
    result = observe(worker)
    stop_workers(workspace, [worker])
    return result


def test_the_metrics_need_authentication(workspace):
    port = int(workspace.reserve_addresses(1)[0].partition(":")[2])
    assert not observe_worker(workspace, ["--metrics", port], lambda _: scrape_metrics(port))


def test_the_list_of_processes_has_no_password_of_a_proxy(workspace):
    options = ["--proxy", f"http://user:s3cr3t@{workspace.reserve_addresses(1)[0]}"]
    command = observe_worker(
        workspace, options, lambda w: Path(f"/proc/{w.pid}/cmdline").read_text()
    )
    assert "s3cr3t" not in command
