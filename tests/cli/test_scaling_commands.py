"""The effective node count in `check` and `speedup`."""

import re

import pytest

from gradmesh.errors import InputError
from gradmesh.launcher.train import train_job
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.provision import provision_job
from tests.workspace import TRAIN

CHAIN = "".join(
    f'[[sites]]\nname = "{site}"\nworkers = 1\ndials = ["{site}", "{max(site - 1, 0)}"]\n'
    for site in range(20)
)


@pytest.mark.parametrize("rounds", [50, 300])
@pytest.mark.parametrize("start_job", [train_job, provision_job])
def test_a_slow_topology_is_refused_before_anything_is_written(workspace, start_job, rounds):
    job_path = workspace.create_weight_job([2] * 20, rounds=rounds, tables=CHAIN)
    with pytest.raises(InputError, match=r"job\.toml: the workers mix too slowly"):
        start_job(job_path, workspace.path / "output")
    assert not (workspace.path / "output").exists()


@pytest.mark.parametrize(
    ("sizes", "dials"),
    [([8], ""), ([5, 5, 150], ""), ([1] * 6, 'dials = ["0"]'), ([5] * 6, 'dials = ["0", "1"]')],
)
def test_a_smoke_test_on_an_ordinary_topology_is_accepted(workspace, sizes, dials):
    sites = "".join(
        f'[[sites]]\nname = "{i}"\nworkers = {size}\n{dials}\n' for i, size in enumerate(sizes)
    )
    job_path = workspace.create_weight_job([2] * sum(sizes), rounds=50, tables=sites)
    assert len(check_job(job_path).shards) == sum(sizes)


def test_check_refuses_a_chain_of_sites_until_the_job_has_enough_rounds(workspace):
    workspace.create_weight_job([2] * 20, rounds=300, tables=CHAIN)
    message = workspace.run("check", "job.toml", exit_code=2)
    rounds = re.search(r"job.toml: .* too slowly .* raise training.rounds to (\d+)", message)[1]
    workspace.create_weight_job([2] * 20, rounds=rounds, tables=CHAIN)
    report = workspace.run("check", "job.toml")
    assert re.search(r"effective node count: (19|20)\.\d of 20", report)
    assert re.search(rf"mixing time: \d+ rounds; .* after {rounds} rounds", report)


def test_speedup_measures_real_workers_and_refuses_incomplete_traces(workspace):
    workspace.create_weight_job([2] * 4, rounds=400, tables="[network]\noutbound_only = [3]\n")
    workspace.run(*TRAIN)
    result = workspace.run_json("speedup", "run")
    assert 0 < result["effective_node_count"] <= 4
    assert sorted(result["worker_weights"]) == ["0", "1", "2", "3"]
    assert "of 4 workers" in workspace.run("speedup", "run")
    assert "is a kit" in workspace.run("speedup", "run/kits/worker-0", exit_code=2)
    paths = list(workspace.path.glob("run/workers/*/trace-1.bin"))
    paths[0].write_bytes(b"x")
    assert "is not a complete trace" in workspace.run("speedup", "run", exit_code=2)
    for path in paths:
        path.unlink()
    assert "too few rounds" in workspace.run("speedup", "run", exit_code=1)
