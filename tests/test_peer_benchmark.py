"""The peer benchmark's generator, systems and results, at a small scale."""

import json
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

pytest.importorskip("torch")

from benchmarks.peers.central import train_centrally
from benchmarks.peers.comparison import format_table, search_round_count
from benchmarks.peers.models import compute_holdout_loss
from benchmarks.peers.results import Result, interpolate_target
from benchmarks.peers.task import Distribution, Task
from benchmarks.peers.trial import Trial
from benchmarks.peers.workloads import Settings, load_workloads

REPOSITORY = Path(__file__).parents[1]
TASK = Task(scale=0.001, worker_count=4, site_count=2, min_shard_row_count=30_000, seed=1)
WORKLOAD = replace(load_workloads()["reduced"], task=TASK)
TASK_OPTIONS = "--scale 0.001 --worker-count 4 --site-count 2 --min-shard-row-count 30000"
BENCHMARK = f"{sys.executable} -m benchmarks.peers"


@pytest.fixture(autouse=True)
def limit_threads():
    with threadpool_limits(1):
        yield


@pytest.fixture(scope="module")
def run_script():
    """Return a function that runs a script in a new network namespace, and parses its output."""
    if subprocess.run("unshare --net ip tuntap add mode tun", shell=True).returncode:
        pytest.skip("the benchmark needs iproute2, and root for network namespaces")

    def run_script(script):
        arguments = ["unshare", "--net", "bash", "-ec", f"ip link set lo up\n{script}"]
        process = subprocess.run(arguments, cwd=REPOSITORY, capture_output=True, text=True)
        assert process.returncode == 0, process.stdout + process.stderr
        return json.loads(process.stdout)

    return run_script


def generate_first_block(task, worker_index):
    return next(Distribution(task).generate_shard(worker_index))


def test_full_size_models_have_40_million_parameters():
    sparse, dense = (load_workloads()[name].create_model() for name in ("reference", "dense"))
    assert sparse.table.weight.numel() == 38_400_000
    assert sum(p.numel() for p in sparse.layers.parameters()) == pytest.approx(1.5e6, rel=0.02)
    assert sum(p.numel() for p in dense.parameters()) == pytest.approx(40e6, rel=0.01)


def test_shard_depends_only_on_the_task_and_the_worker():
    distribution = Distribution(TASK)
    block_counts = [len(list(distribution.generate_shard(index))) for index in range(4)]
    assert max(block_counts) == 4 * min(block_counts)
    block = next(distribution.generate_shard(2))
    np.testing.assert_equal(tuple(block), tuple(generate_first_block(TASK, 2)))
    assert not np.array_equal(block.inputs, generate_first_block(replace(TASK, seed=2), 2).inputs)


def test_task_has_private_keys_and_busy_keys():
    task = load_workloads()["reference"].task
    first, second = (generate_first_block(task, index).inputs for index in (0, 1))
    assert np.isin(first[:, 0], second[:, 0]).mean() < 0.2
    assert np.unique_counts(first[:, 3]).counts.max() > 0.02 * len(first)
    assert 0 <= first[:, :10].min() <= first[:, :10].max() < task.table_row_count


@pytest.mark.parametrize(
    ("system", "overrides"),
    [
        ("gloo", {"hop_count": 1, "has_overlap": "true"}),
        ("gloo", {"lookahead_count": 2}),
        ("diloco", {"hop_count": 2, "table_rate": 0.05, "outer_table_rate": 1.5}),
        ("ddp", {"batch_count": 2}),
        ("gradmesh-loop", {}),
    ],
)
def test_system_has_the_loss_of_one_process(run_script, tmp_path, system, overrides):
    overrides = overrides | {"round_count": 6}
    options = " ".join(f"{name}={value}" for name, value in overrides.items())
    result = run_script(
        f"{BENCHMARK} run reduced {system} {TASK_OPTIONS} --work-directory {tmp_path} "
        f"--set {options}"
    )
    expected = train_centrally(WORKLOAD, WORKLOAD.get_settings(system, overrides))
    assert result["loss"] == pytest.approx(expected, rel=1e-3)
    assert result["round_seconds"] > 0.025
    assert result["mean_site_megabytes"] > 0.01


def test_gradmesh_trains_from_a_factory(run_script, tmp_path):
    result = run_script(
        f"{BENCHMARK} run reduced gradmesh {TASK_OPTIONS} --work-directory {tmp_path} "
        "--set round_count=20 --round-trip-ms 2"
    )
    assert result["loss"] < 0.9 * compute_holdout_loss(WORKLOAD.create_model(), TASK)


def test_one_command_for_each_host_trains_one_model(run_script, tmp_path):
    plan, work = tmp_path / "plan", f"--work-directory {tmp_path}"
    result = run_script(f"""
        {BENCHMARK} prepare reduced gloo {plan} {TASK_OPTIONS} {work} --hosts 127.0.0.{{1..4}} \
            --set round_count=6 hop_count=2 stripes_per_worker=2
        for i in 0 1 2 3; do {BENCHMARK} host {plan} --index $i {work} > {tmp_path}/$i.json & done
        wait
        {BENCHMARK} merge {plan} {tmp_path}/*.json
    """)
    expected = train_centrally(WORKLOAD, WORKLOAD.get_settings("gloo", {"round_count": 6}))
    assert result["loss"] == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("first_round_count", [60, 150])
def test_search_interpolates_the_time_at_the_target(first_round_count):
    def run_trial(trial):
        count = trial.settings.round_count
        loss = 0.5 - 0.1 * np.log(count / 100)
        return Result("reduced", "gloo", TASK, trial.settings, None, 0.5, [], loss, 2.0 * count)

    trial = Trial("reduced", WORKLOAD, "gloo", Settings(first_round_count), [], 0, 1, 1.0)
    results = list(search_round_count(trial, run_trial, None))
    assert interpolate_target(results) == pytest.approx((200, 100))
    assert interpolate_target(results[:-1]) is None
    failed_results = [replace(result, errors=["the audit failed"]) for result in results]
    assert f"| none | {len(results)} |" in format_table(failed_results)
