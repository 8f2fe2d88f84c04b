import numpy as np
import pytest

from gradmesh.provisioning.preflight import check_job
from tests.workspace import TRAIN


@pytest.mark.parametrize(
    ("worker_count", "rounds", "tables", "expected"),
    [
        (2, 40, "", 0),
        (2, 40, "local_steps = 50", 120),
        (2, 40, "[tracking]\nlarge_model_parameters = 2", 120),
        (2, 3, "local_steps = 50", 18),
        (2, 300, "local_steps = 50", 0),
        (2, 300, "local_steps = 1000", 120),
        (1, 40, "local_steps = 50", 0),
        (2, 40, "local_steps = 50\nrefinement_rounds = 0", 0),
        (2, 300, "refinement_rounds = 7", 7),
    ],
)
def test_manifest_fixes_the_refinement_rounds(workspace, worker_count, rounds, tables, expected):
    job_path = workspace.create_fraud_job(worker_count, rounds, tables)
    manifest = check_job(job_path).manifest
    assert manifest.create_protocol_settings().rounds == rounds + expected
    assert manifest.format_version == (3 if expected else 2)


def test_job_of_long_rounds_has_equal_weights_and_keeps_its_refinement_rounds(workspace):
    tables = 'local_steps = 48\noptimizer = "sgd"\nlearning_rate = 0.1\n'
    job_path = workspace.create_weight_job([2, 2, 2], rounds=30, tables=tables)
    workspace.set_step_seconds(0.002)
    workspace.run(*TRAIN)
    np.testing.assert_allclose(workspace.read_weights(), 1 / 3, rtol=0.02)
    assert [worker.round for worker in workspace.get_workers()] == [30] * 3
    workspace.write_file("job.toml", job_path.read_text() + "refinement_rounds = 5")
    assert "refinement_rounds was unset and is now 5" in workspace.run(*TRAIN, exit_code=2)
