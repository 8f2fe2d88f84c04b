"""python -m benchmarks.peers COMMAND. README.md describes the method."""

import math
import os
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Annotated

os.environ |= {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}

import msgspec
import torch._dynamo  # noqa: F401  # Every optimizer imports it, which takes seconds.
import typer

from benchmarks.peers import comparison
from benchmarks.peers.processes import call_in_processes
from benchmarks.peers.runner import Score, Supervisor, merge_scores, score_workers
from benchmarks.peers.systems import import_system
from benchmarks.peers.trial import Trial
from benchmarks.peers.workloads import Dataset

TUNING_SEED = 100
DEFAULT_SETTINGS = Path(__file__).with_name("settings.toml")

app = typer.Typer(pretty_exceptions_enable=False)
Directory = Annotated[Path, typer.Argument(help="For data and state. It must be on a disk.")]
Names = Annotated[str, typer.Option(help="Names separated by commas. By default, all.")]


@app.command("compare")
def run_comparison(
    directory: Directory,
    workloads: Names = "",
    scenarios: Names = "",
    systems: Names = "",
    seeds: str = "1,2,3",
    settings: Path = DEFAULT_SETTINGS,
) -> None:
    """Run the systems in turn on each seed, and print medians and ranges."""
    times = defaultdict(list)
    for name, plan in _select_items(comparison.load_plans(settings), workloads):
        for problem in _prepare_problems(directory, name, plan, seeds):
            for scenario, table in _select_items(plan.scenarios, scenarios):
                for system, values in _select_items(table, systems):
                    timeout = plan.timeout_seconds
                    score = comparison.run_trial(problem, scenario, system, values, timeout)
                    cell = f"{name} {scenario} {system}"
                    print(f"{cell} seed {problem.dataset.seed}: {_format_score(score)}", flush=True)
                    times[cell].append(score.seconds or math.inf)
    for cell, values in times.items():
        if len(values) > 1:
            median = statistics.median(values)
            print(f"{cell}: median {median:.2f} s, range {min(values):.2f} to {max(values):.2f}")


@app.command("tune")
def run_tuning(
    directory: Directory,
    workloads: Names = "",
    scenarios: Names = "",
    systems: Names = "",
    trial_count: int = 20,
    settings: Path = DEFAULT_SETTINGS,
) -> None:
    """Search each system's settings on the tuning seed. A star marks each improvement."""
    for name, plan in _select_items(comparison.load_plans(settings), workloads):
        (problem,) = _prepare_problems(directory, name, plan, str(TUNING_SEED))
        for scenario, table in _select_items(plan.scenarios, scenarios):
            for system, _ in _select_items(table, systems):
                trials = comparison.tune_settings(problem, scenario, system, trial_count)
                for values, score, is_best in trials:
                    fields = " ".join(map(str, msgspec.structs.astuple(values)))
                    line = f"{name} {scenario} {system} {fields}: {_format_score(score)}"
                    print(line, "*" * is_best, flush=True)


@app.command("host")
def run_host(
    directory: Directory,
    workload: str,
    system: str,
    hosts: Annotated[str, typer.Option(help="Each worker's IP address, separated by commas.")],
    trial_directory: Annotated[Path, typer.Option(help="New for each run, or a prepared copy.")],
    index: Annotated[int | None, typer.Option(help="Without it, only prepare.")] = None,
    start_time: Annotated[float, typer.Option(help="Unix time, equal on all hosts.")] = 0.0,
    seed: int = 1,
    settings: Path = DEFAULT_SETTINGS,
) -> None:
    """Run one worker with the "wan" settings on this host's real network, and print its score."""
    if system == "hivemind":
        raise typer.BadParameter("hivemind runs only on loopback; name another system")
    plan, module = comparison.load_plans(settings)[workload], import_system(system)
    (problem,) = _prepare_problems(directory, workload, plan, str(seed))
    trial_directory.mkdir(parents=True, exist_ok=True)
    with comparison.create_snapshot_directory() as snapshots:
        values, addresses = plan.scenarios["wan"][system], hosts.split(",")
        trial = Trial(system, "wan", values, problem.dataset, addresses, trial_directory, snapshots)
        if index is not None:
            supervisor = Supervisor(trial, [index], sorted(os.sched_getaffinity(0)), None)
            supervisor.run(plan.timeout_seconds, plan.fault_seconds, start_time)
            print(msgspec.json.encode(score_workers(trial, [index], problem.target)).decode())
        elif hasattr(module, "provision_trial"):
            module.provision_trial(trial)


@app.command("merge")
def print_merged_score(paths: list[Path]) -> None:
    """Combine the outputs of `host`, one file for each worker."""
    scores = [msgspec.json.decode(path.read_bytes(), type=Score) for path in paths]
    print(f"{len(scores)} workers: {_format_score(merge_scores(scores))}")


def _select_items(table: dict, names: str) -> list[tuple]:
    return [item for item in table.items() if not names or item[0] in names.split(",")]


def _prepare_problems(
    directory: Path, workload: str, plan: comparison.WorkloadPlan, seeds: str
) -> list[comparison.Problem]:
    datasets = [Dataset(directory.resolve(), workload, int(seed)) for seed in seeds.split(",")]
    return call_in_processes(lambda dataset: comparison.prepare_problem(dataset, plan), datasets)


def _format_score(score: Score) -> str:
    result = "missed" if score.seconds is None else f"{score.seconds:.2f} s"
    return f"{result} (end {score.last_seconds:.2f} s, {score.excess:+.2%})"


if __name__ == "__main__":
    app()
