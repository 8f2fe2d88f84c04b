"""Times the commands of a deployed continuous job, also through a proxy, and a warm start.

python -m benchmarks.performance.steering           # the default model
python -m benchmarks.performance.steering --large   # examples/fraud_model.py, 40M parameters

The workers share all usable cores but the last, on which the commands run.
"""

import argparse
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack, chdir, suppress
from pathlib import Path

import gradmesh
from benchmarks.local_runs import COMMAND, sum_field
from benchmarks.performance.large_model import EXAMPLE
from tests.transport.test_proxy import start_proxy


def provision_job(arguments):
    count = arguments.workers
    job_path = gradmesh.generate_dataset("data", worker_count=count, row_count=250_000 * count)
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        addresses = [f"127.0.0.1:{item.getsockname()[1]}" for item in sockets]
    tables = f'[[sites]]\nname = "east"\nworkers = {count}\naddresses = {json.dumps(addresses)}\n'
    tables += '[training]\nmode = "continuous"\n'
    if arguments.large:
        tables += 'local_steps = 8\n[model]\nfactory = "fraud_model:create_trainer"\nl2 = 2e-4\n'
    else:
        tables += "[model]\n"
    job_path.write_text(job_path.read_text() + tables)
    print(f"provision: {time_command('provision', job_path, '--output-directory', 'kits'):.2f} s")
    return job_path


def measure_warm_start(job_path):
    job_path.write_text(job_path.read_text() + 'initial = "../state-0/model.safetensors"\n')
    seconds = time_command("provision", job_path, "--output-directory", "next-kits")
    print(f"provision with model.initial: {seconds:.2f} s")


def start_worker(index, shard_path, cores):
    arguments = [
        f"kits/worker-{index}",
        "--data",
        shard_path,
        "--state-directory",
        f"state-{index}",
    ]
    command = ["taskset", "-c", ",".join(map(str, cores)), *COMMAND, "worker", *arguments]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


def get_round():
    with suppress(gradmesh.GradmeshError):
        return max(worker.round or 0 for worker in gradmesh.get_job_status("kits").workers)
    return 0


def time_command(*arguments):
    started_at = time.monotonic()
    subprocess.run([*COMMAND, *arguments], check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - started_at


def measure_pace(seconds, arguments):
    """Return the rounds a second while the command repeats without a pause, and its durations."""
    first_round, started_at, durations = get_round(), time.monotonic(), []
    while time.monotonic() < started_at + seconds:
        durations.append(time_command(*arguments))
    return (get_round() - first_round) / (time.monotonic() - started_at), durations


def print_resources(worker):
    disk_bytes = 0
    for path in Path("state-0").iterdir():
        with suppress(FileNotFoundError):
            disk_bytes += path.stat().st_size
    resident_bytes = 1024 * sum_field([worker.pid], "status", "VmRSS")
    print(f"round {get_round()}: disk {disk_bytes / 1e6:.1f} MB, RSS {resident_bytes / 1e6:.0f} MB")


def measure_job(workers, arguments):
    export = ("export", "kits", "--output", "model.safetensors")
    while not get_round():
        time.sleep(1)
    time_command(*export)
    # The control keeps the commands' core as busy, which can slow the workers' cores too.
    commands = {"control": ("--help",), "export": export, "status": ("status", "kits")}
    paces, durations = ({name: [] for name in commands} for _ in range(2))
    for _ in range(arguments.repeats):
        print_resources(workers[0])
        for name, command in commands.items():
            pace, seconds = measure_pace(arguments.seconds, command)
            paces[name].append(pace)
            durations[name] += seconds
    for name in commands:
        ratio = statistics.fmean(paces[name]) / statistics.fmean(paces["control"])
        print(
            f"{name}: {statistics.median(durations[name]):.2f} s each, {ratio:.3f} of the "
            f"pace; rounds a second: {', '.join(f'{pace:.2f}' for pace in paces[name])}"
        )
    with start_proxy() as proxy:
        print(f"export through a proxy: {time_command('--proxy', proxy.address, *export):.2f} s")
    for command in (
        ("set", "kits", "learning_rate=0.01", "decay_rounds=10"),
        ("members", "remove", "kits", str(len(workers) - 1)),
        ("finish", "kits"),
    ):
        print(f"{' '.join(command)}: {time_command(*command):.2f} s")
    for worker in workers:
        worker.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--large", action="store_true")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=20, help="of one measurement")
    parser.add_argument("--repeats", type=int, default=4)
    arguments = parser.parse_args()
    *worker_cores, command_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [command_core])
    os.environ["PYTHONPATH"] = str(EXAMPLE.parent)
    with tempfile.TemporaryDirectory() as directory, chdir(directory), ExitStack() as stack:
        job_path = provision_job(arguments)
        shards = enumerate(sorted(Path("data/shards").iterdir()))
        workers = [start_worker(index, path, worker_cores) for index, path in shards]
        for worker in workers:
            stack.callback(worker.kill)
        measure_job(workers, arguments)
        measure_warm_start(job_path)


if __name__ == "__main__":
    main()
