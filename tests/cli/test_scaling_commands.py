"""The effective node count in `check` and `speedup`."""

import re
import shutil

import pytest

from gradmesh.provisioning.preflight import check_job
from tests.workspace import TRAIN

CHAIN = "".join(
    f'[[sites]]\nname = "{site}"\nworkers = 1\ndials = ["{site}", "{max(site - 1, 0)}"]\n'
    for site in range(20)
)


@pytest.mark.parametrize(
    ("sizes", "dials"),
    [([8], ""), ([5, 5, 150], ""), ([1] * 6, 'dials = ["0"]'), ([5] * 6, 'dials = ["0", "1"]')],
)
def test_a_smoke_test_on_an_ordinary_topology_is_accepted(workspace, sizes, dials):
    sites = "".join(
        f'[[sites]]\nname = "{i}"\nworkers = {size}\n{dials}\n' for i, size in enumerate(sizes)
    )
    job_path = workspace.create_weight_job(
        [2] * sum(sizes), rounds=50, tables=sites, column_count=2
    )
    assert len(check_job(job_path, allows_duplicates=True).shards) == sum(sizes)


def test_a_chain_of_sites_has_the_full_effective_node_count(workspace):
    workspace.create_weight_job([2] * 20, rounds=300, tables=CHAIN)
    report = workspace.run("check", "job.toml")
    assert re.search(r"effective node count: (19|20)\.\d of 20", report)


def test_speedup_measures_real_workers(workspace):
    workspace.create_weight_job([2] * 4, rounds=400, tables="[network]\noutbound_only = [3]\n")
    workspace.run(*TRAIN)
    result = workspace.run_json("speedup", "run")
    assert 0 < result["effective_node_count"] <= 4
    assert sorted(result["worker_weights"]) == ["0", "1", "2", "3"]
    assert "of 4 workers" in workspace.run("speedup", "run")
    assert "is a kit" in workspace.run("speedup", "run/kits/worker-0", exit_code=2)
    shutil.rmtree(workspace.path / "run/workers")
    assert "no weights are durable" in workspace.run("speedup", "run", exit_code=1)
