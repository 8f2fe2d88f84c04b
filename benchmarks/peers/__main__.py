"""Time gradmesh and its peers until they reach a target loss. README.md has the method."""

import argparse
import resource
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from benchmarks.peers.comparison import format_table, search_round_count
from benchmarks.peers.network import Link, get_site_address
from benchmarks.peers.results import Result, merge_records
from benchmarks.peers.runner import create_directories, prepare_trial, run_locally, run_on_host
from benchmarks.peers.systems import FAULT_TOLERANT_SYSTEMS, SYSTEM_MODULES
from benchmarks.peers.task import TUNING_SEED
from benchmarks.peers.trial import Trial, Worker, WorkerRecord
from benchmarks.peers.workloads import load_workloads

_TASK_OPTIONS = {"scale": float, "worker_count": int, "site_count": int, "min_shard_row_count": int}
_TRIAL_FILE_NAME = "trial.json"


def create_trial(arguments: argparse.Namespace, system: str, seed: int) -> Trial:
    workload, options = load_workloads()[arguments.workload], vars(arguments)
    changes = {name: options[name] for name in _TASK_OPTIONS if options[name] is not None}
    task = replace(workload.task, seed=seed, **changes)
    # Another size, or the tuning seed, has another distribution.
    target_loss = None if changes or seed == TUNING_SEED else workload.target_loss
    workload = replace(workload, task=task, target_loss=arguments.target_loss or target_loss)
    settings = workload.get_settings(system, dict(item.split("=") for item in arguments.set))
    sites = map(task.get_site, range(task.worker_count))
    hosts = options.get("hosts") or [get_site_address(site) for site in sites]
    if len(hosts) != task.worker_count:
        raise ValueError(f"--hosts has {len(hosts)} names, but worker_count={task.worker_count}")
    if options.get("fault_seconds") and system not in FAULT_TOLERANT_SYSTEMS:
        raise ValueError(f"--fault-seconds needs one of {FAULT_TOLERANT_SYSTEMS}, not {system}")
    limits = arguments.threads, arguments.timeout_seconds, options.get("fault_seconds")
    return Trial(arguments.workload, workload, system, settings, hosts, arguments.port, *limits)


def measure_trial(arguments: argparse.Namespace, trial: Trial) -> Result:
    link = Link(arguments.round_trip_ms / 2000, arguments.link_mbit * 1e6)
    result = merge_records(trial, run_locally(trial, link, arguments.work_directory))
    print_json(result)
    return result


def run_once(arguments: argparse.Namespace) -> bool:
    trial = create_trial(arguments, arguments.system, arguments.seed)
    return bool(measure_trial(arguments, trial).errors)


def compare_systems(arguments: argparse.Namespace) -> None:
    run_trial = partial(measure_trial, arguments)
    for seed in arguments.seeds:
        for system in arguments.systems:
            trial = create_trial(arguments, system, seed)
            if trial.workload.target_loss is None:
                raise ValueError(f"{trial.task} has no target: pass --target-loss")
            *_, result = search_round_count(trial, run_trial, None)
            if system in FAULT_TOLERANT_SYSTEMS and not (result.errors or arguments.no_faults):
                list(search_round_count(trial, run_trial, result.round_seconds))


def write_plan(arguments: argparse.Namespace) -> None:
    trial = create_trial(arguments, arguments.system, arguments.seed)
    arguments.plan_directory.mkdir(parents=True)
    with create_directories(arguments.work_directory, arguments.plan_directory) as directories:
        prepare_trial(trial, directories)
    (arguments.plan_directory / _TRIAL_FILE_NAME).write_bytes(msgspec.json.encode(trial))


def run_host(arguments: argparse.Namespace) -> bool:
    trial = load_trial(arguments.plan_directory)
    if arguments.index not in range(len(trial.hosts)):
        raise ValueError(f"--index {arguments.index} must be from 0 to {len(trial.hosts) - 1}")
    with create_directories(arguments.work_directory, arguments.plan_directory) as directories:
        record = run_on_host(Worker(trial, directories, arguments.index), arguments.start_time)
    print_json(record)
    return bool(record.errors)


def merge_files(arguments: argparse.Namespace) -> bool:
    decoder = msgspec.json.Decoder(WorkerRecord)
    records = [decoder.decode(path.read_bytes()) for path in arguments.files]
    result = merge_records(load_trial(arguments.plan_directory), records)
    print_json(result)
    return bool(result.errors)


def summarize_files(arguments: argparse.Namespace) -> None:
    lines = b"\n".join(path.read_bytes() for path in arguments.files)
    print(format_table(msgspec.json.Decoder(Result).decode_lines(lines)))


def load_trial(plan_directory: Path) -> Trial:
    return msgspec.json.decode((plan_directory / _TRIAL_FILE_NAME).read_bytes(), type=Trial)


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode(), flush=True)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, function: object, description: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=description, description=description)
        command.set_defaults(function=function)
        return command

    run = add_command("run", run_once, "Run one schedule on emulated sites")
    compare = add_command("compare", compare_systems, "Run schedules around the target")
    prepare = add_command("prepare", write_plan, "Write the plan of a run on many machines")
    host = add_command("host", run_host, "Run one worker of a plan, and print its record")
    merge = add_command("merge", merge_files, "Print the result of all workers' records")
    summarize = add_command("summarize", summarize_files, "Print a table of results")
    for command in (run, compare, prepare):
        command.add_argument("workload", choices=load_workloads())
        command.add_argument("--set", nargs="+", default=[], metavar="SETTING=VALUE")
        command.add_argument("--target-loss", type=float)
        command.add_argument("--threads", type=int, default=1, help="for each worker")
        command.add_argument("--port", type=int, default=7400, help="the first TCP port")
        command.add_argument("--timeout-seconds", type=float, default=3600)
        for name, value_type in _TASK_OPTIONS.items():
            command.add_argument(f"--{name.replace('_', '-')}", type=value_type)
    for command in (run, prepare):
        command.add_argument("system", choices=SYSTEM_MODULES)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--fault-seconds", type=float, help="the duration without faults")
    for command in (run, compare):
        command.add_argument("--round-trip-ms", type=float, default=50)
        command.add_argument("--link-mbit", type=float, default=1000)
    for command in (run, compare, prepare, host):
        command.add_argument("--work-directory", type=Path, required=True)
    for command in (prepare, host, merge):
        command.add_argument("plan_directory", type=Path)
    for command in (merge, summarize):
        command.add_argument("files", type=Path, nargs="+")
    compare.add_argument("--systems", nargs="+", choices=SYSTEM_MODULES, default=SYSTEM_MODULES)
    compare.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    compare.add_argument("--no-faults", action="store_true")
    prepare.add_argument("--hosts", nargs="+", required=True, help="in the workers' order")
    host.add_argument("--index", type=int, required=True)
    host.add_argument("--start-time", type=float, default=0.0, help="a Unix time")
    return parser


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args()
    threadpool_limits(1)
    # The peers' central store has many connections for each worker.
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    try:
        has_failed = arguments.function(arguments)
    except (ValueError, OSError) as error:
        parser.error(str(error))
    parser.exit(1 if has_failed else 0)


if __name__ == "__main__":
    main()
