"""The commands on the kits of a deployed job."""

import signal

import numpy as np

import gradmesh
from tests.monitoring.test_live_job import create_page, scrape_metrics
from tests.provisioning.test_deployment import start_worker, wait_for_members
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.workspace import ENDLESS_ROUNDS, wait_until


def read_final_weights(workspace, workers):
    """Let the job end, and check that all of `workers` have the same model."""
    workspace.set_step_seconds(0)
    for worker in workers.values():
        assert "model.safetensors" in workspace.finish(worker)
    models = [workspace.read_weights(f"state/{index}/model.safetensors") for index in workers]
    assert len({model.tobytes() for model in models}) == 1
    return models[0]


def test_a_lost_quorum_is_explained_and_removals_with_a_waiver_restore_it(workspace):
    provision_weight_job(workspace, 4, rounds=300)
    port = int(workspace.reserve_addresses(1)[0].partition(":")[2])
    workers = {index: start_worker(workspace, index) for index in range(3)}
    arguments = ("--data", "shards/3.csv", "--state-directory", "state/3", "--metrics", port)
    workers[3] = workspace.start("worker", "kits/worker-3", *arguments)
    wait_for_status(workspace, lambda status: all(worker.round for worker in status.workers))
    for index in (0, 1):
        workers.pop(index).kill()

    wait_for_status(workspace, lambda status: status.term.wait_reason == "quorum")
    wait_until(lambda: scrape_metrics(port)["gradmesh_wait_reason", "quorum"])
    assert 0 < scrape_metrics(port)["gradmesh_applied_weight", None] <= 1
    expected = "a round needs 3 of the 4 workers with a path to one leader. Absent workers: 0-1."
    assert expected in workspace.run("status", "kits")
    assert expected in create_page(workspace, "kits/worker-2").get_text(None)
    watcher = workspace.start("status", "kits", "--watch")
    assert "led by worker" in watcher.stdout.readline()
    assert "waiting for a quorum" in watcher.stdout.readline()
    watcher.send_signal(signal.SIGINT)
    workspace.finish(watcher)
    assert workspace.run_json("audit", "kits", exit_code=3)["missing_workers"] == [0, 1]

    workspace.run("members", "remove", "kits", 0, exit_code=1)
    workspace.run("members", "revoke", "kits", 1, exit_code=1)
    wait_for_status(workspace, lambda status: status.term.required_workers == (0, 1))
    workspace.run("members", "waive", "kits", 0, 1)
    np.testing.assert_allclose(read_final_weights(workspace, workers), [0, 0, 0.5, 0.5], atol=0.01)


def test_members_change_across_a_stop_of_the_job(workspace):
    provision_weight_job(workspace, 3, rounds=300, column_count=4)
    workers = {index: start_worker(workspace, index) for index in range(3)}
    wait_for_members(workspace, [0, 1, 2])
    workspace.run("members", "add", "kits", "--address", *workspace.reserve_addresses(1))
    workspace.write_unit_shard("shards/3.csv", 3, 4)
    workers[3] = start_worker(workspace, 3)
    wait_for_members(workspace, [0, 1, 2, 3])
    workspace.run("members", "remove", "kits", 0)
    assert "model" not in workspace.finish(workers.pop(0))
    assert "state directory" in workspace.run("speedup", "kits", exit_code=2)
    assert "3 of the 3 workers" in workspace.run("check", "kits")

    assert "stopped 3 running workers" in workspace.run("stop", "kits")
    for index in workers:
        workspace.finish(workers[index])
        workers[index] = start_worker(workspace, index)
    weights = read_final_weights(workspace, workers)
    np.testing.assert_allclose(weights, [0, 1 / 3, 1 / 3, 1 / 3], atol=0.006)
    assert [row[0] for row in create_page(workspace, "state/3").get_rows("workers")] == list("123")


def test_stop_returns_after_the_exit_of_the_workers(workspace):
    provision_weight_job(workspace, 2, rounds=ENDLESS_ROUNDS)
    with (workspace.path / "unit_trainers.py").open("a") as file:
        file.write(
            "import atexit\n"
            "atexit.register(lambda: (time.sleep(1), Path(f'exited-{os.getpid()}').touch()))\n"
        )
    workers = [start_worker(workspace, index) for index in range(2)]
    wait_for_members(workspace, [0, 1])

    assert gradmesh.stop_job(workspace.path / "kits") == 2

    assert all((workspace.path / f"exited-{worker.pid}").exists() for worker in workers)
    for worker in workers:
        workspace.finish(worker)
