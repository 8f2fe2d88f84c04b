"""A divergence ends a deployed job on every worker."""

import pytest

from tests.provisioning.test_deployment import start_worker, wait_for_members
from tests.worker.jobs import provision_weight_job
from tests.workspace import TRAIN

# Its gradient does not grow with the model, so the step overflows first.
LINEAR_TRAINER = """
from unit_trainers import MeanTrainer

class Trainer(MeanTrainer):
    def compute_gradient(self, parameters, batch):
        return 1.0, batch.numeric.mean(axis=0)
"""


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restart replays that step")
def test_a_restore_recovers_a_job_from_a_non_finite_step(workspace):
    training = 'optimizer = "adamw"\nlearning_rate = 1e6\nweight_decay = 1e6'
    job_path = workspace.create_weight_job([2] * 2, 20, training)
    job_path.write_text(job_path.read_text().replace("unit_trainers:MeanTrainer", "linear:Trainer"))
    workspace.write_file("linear.py", LINEAR_TRAINER)
    if "optimizer's step" not in (message := workspace.run(*TRAIN, exit_code=4)):
        pytest.fail(message)
    workspace.run("set", "run", "training.learning_rate=1e-7")
    workspace.run("restore", "run", "--round", 0)
    workspace.run(*TRAIN)
