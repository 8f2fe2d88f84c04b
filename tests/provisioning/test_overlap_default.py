"""Overlap is the default only where it shortens the job."""

import pytest

from gradmesh.errors import InputError
from gradmesh.job import load_job
from gradmesh.provisioning.preflight import check_job

SITES = '[[sites]]\nname = "a"\nworkers = 1\n[[sites]]\nname = "b"\nworkers = 1\n'


def check_text(workspace, training="batch_size = 4096", tables=SITES, width=1024):
    for index in range(2):
        rows = (f"{row * 0.37 + index},{row % 2}" for row in range(40))
        workspace.write_file(f"shards/{index}.csv", "\n".join(["amount,label", *rows]))
    model = f'[model]\nkind = "mlp"\nhidden_sizes = [{width}, {width}]\n'
    text = f'[data]\nshards = "shards/*"\n{model}[training]\nrounds = 50\n{training}\n{tables}'
    workspace.write_file("job.toml", text)
    return check_job(workspace.path / "job.toml").manifest.job


def test_a_long_gradient_across_sites_overlaps_with_the_rate_for_that(workspace):
    automatic = check_text(workspace)
    assert automatic.tracking.overlap
    assert automatic == check_text(workspace, tables=f"{SITES}[tracking]\noverlap = true")
    disabled = check_text(workspace, tables=f"{SITES}[tracking]\noverlap = false")
    assert not disabled.tracking.overlap
    assert automatic.training.learning_rate < disabled.training.learning_rate


@pytest.mark.parametrize(
    "options",
    [
        {"tables": ""},
        {"width": 64},
        {"training": "batch_size = 64"},
        {"training": "batch_size = 4096\nlearning_rate = 0.01"},
    ],
)
def test_other_jobs_do_not_overlap(workspace, options):
    assert not check_text(workspace, **options).tracking.overlap


def test_a_training_loop_cannot_overlap(workspace):
    workspace.write_file("job.toml", 'model.kind = "external"\ntracking.overlap = true')
    with pytest.raises(InputError, match=r"tracking\.overlap"):
        load_job(workspace.path / "job.toml")
