"""Run a real worker on a shard of any size, which consists of hard links to one Parquet file.

It reports the times of `provision`, of the first round, of a new file and of a restart, and the
worker's peak memory and disk use. The file is in the page cache, so no time includes a disk's.
"""

import argparse
import json
import socket
import subprocess
import sys
import tempfile
import time
from datetime import date, timedelta
from pathlib import Path

import pyarrow.parquet as pq

from gradmesh.client.status import get_job_status
from gradmesh.data.synthetic import generate_dataset
from gradmesh.errors import GradmeshError

DAY_COUNT = 32
COMMAND = sys.executable, "-m", "gradmesh"


def write_source_file(directory, row_count, group_row_count):
    generate_dataset(directory / "g", worker_count=1, row_count=row_count, holdout_row_count=1000)
    table, path = pq.read_table(directory / "g/shards"), directory / "source.parquet"
    pq.write_table(table, path, row_group_size=group_row_count)
    return path


def link_file(source, shard, day, index):
    """Hard links count once in each partition."""
    directory = shard / f"day={date(2024, 1, 1) + timedelta(day)}" / f"part={index}"
    directory.mkdir(parents=True)
    (directory / "0.parquet").hardlink_to(source)


def write_job(directory, has_window):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    window = 'time_column = "day"\nwindow = "30d"' if has_window else ""
    (directory / "job.toml").write_text(
        f'[data]\nshards = "shard"\nignore = ["part", "day"]\n{window}\n'
        '[model]\nkind = "mlp"\n[training]\nmode = "continuous"\n'
        f'[[sites]]\nname = "a"\nworkers = 1\naddresses = ["127.0.0.1:{port}"]\n'
    )


def read_round(directory):
    try:
        return get_job_status(directory / "kits").workers[0].round or 0
    except GradmeshError:
        return 0


def count_changes(directory):
    lines = (directory / "state/events.jsonl").read_text().splitlines()
    return sum(json.loads(line)["event"] == "shard_changed" for line in lines)


class Worker:
    def __init__(self, directory):
        self._directory, self.peak_disk_bytes, self.peak_memory_bytes = directory, 0, 0
        arguments = "worker", "kits/worker-0", "--data", "shard", "--state-directory", "state"
        self._process = subprocess.Popen([*COMMAND, *arguments], cwd=directory)

    def time_until(self, is_done):
        started_at = time.monotonic()
        while not is_done():
            assert self._process.poll() is None
            usage = subprocess.run(["du", "-sb", self._directory / "state"], capture_output=True)
            self.peak_disk_bytes = max(self.peak_disk_bytes, int((usage.stdout or b"0").split()[0]))
            status = Path(f"/proc/{self._process.pid}/status").read_text()
            self.peak_memory_bytes = 1024 * int(status.partition("VmHWM:")[2].split()[0])
            time.sleep(0.5)
        return time.monotonic() - started_at

    def stop(self):
        self._process.terminate()
        self._process.wait()


def measure_shard(directory, arguments):
    source = write_source_file(directory, arguments.file_rows, arguments.group_rows)
    link_count = max(1, round(arguments.gigabytes * 1e9 / source.stat().st_size))
    for index in range(link_count):
        link_file(source, directory / "shard", index * DAY_COUNT // link_count, index)
    print(f"{link_count} files, {link_count * arguments.file_rows:,} rows", flush=True)
    write_job(directory, arguments.window)
    started_at = time.monotonic()
    provision = *COMMAND, "provision", "job.toml", "--output-directory", "kits"
    subprocess.run(provision, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    yield "provision, s", time.monotonic() - started_at
    worker = Worker(directory)
    try:
        yield "first round, s", worker.time_until(lambda: read_round(directory))
        end_time = time.monotonic() + arguments.seconds
        seconds = worker.time_until(lambda: time.monotonic() > end_time)
        yield "rounds a second", read_round(directory) / seconds
        link_file(source, directory / "shard", DAY_COUNT, link_count)
        yield "new file, s", worker.time_until(lambda: count_changes(directory))
        yield "peak memory, MiB", worker.peak_memory_bytes / 2**20
        yield "peak disk, MiB", worker.peak_disk_bytes / 2**20
        worker.stop()
        worker = Worker(directory)
        yield "restart, s", worker.time_until(lambda: read_round(directory))
    finally:
        worker.stop()


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=2000)
    parser.add_argument("--file-rows", type=int, default=8_000_000)
    parser.add_argument("--group-rows", type=int, default=125_000)
    parser.add_argument("--seconds", type=float, default=60, help="of training before the new file")
    parser.add_argument("--window", action="store_true", help="train on 30 of the 32 days")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        for name, value in measure_shard(Path(directory), arguments):
            print(f"{name:20}{value:10.1f}", flush=True)


if __name__ == "__main__":
    run_benchmark()
