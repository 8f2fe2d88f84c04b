"""A divergence ends a deployed job on every worker."""

from tests.provisioning.test_deployment import start_worker, wait_for_members
from tests.worker.jobs import provision_weight_job


def test_a_worker_without_a_quorum_exits_with_the_diverged_ones(workspace):
    provision_weight_job(workspace, 3, rounds=100_000)
    workers = [start_worker(workspace, index) for index in range(3)]
    wait_for_members(workspace, [0, 1, 2])
    for index in (0, 1):
        workspace.write_file(f"diverge-{index}", "")
        assert "non-finite" in workspace.finish(workers[index], exit_code=4)
    assert "diverged at workers [0, 1]" in workspace.finish(workers[2], exit_code=4)


def test_the_others_exit_or_finish_after_a_divergence_in_the_first_round(workspace):
    provision_weight_job(
        workspace, 3, 20, "[network]\nstart_timeout_seconds = 10\nlinger_seconds = 5\n"
    )
    workspace.write_file("diverge-0", "")
    workers = [start_worker(workspace, index) for index in range(3)]
    assert "non-finite" in workspace.finish(workers[0], exit_code=4)
    try:
        workers[1].wait(timeout=90)
    finally:
        for worker in workers[1:]:
            worker.kill()
            worker.wait()
