"""Time each command on a small input, the usual one, and ten times its rows, columns and workers.

    python -m benchmarks.performance.commands [--sizes small usual] [--max-processes 80]

Each line has the median wall time in seconds, then the CPU time of the command's own process, which
depends less on other load. A size with more than --max-processes workers starts none of them.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet

# Workers, rows of all shards, rows of the holdout, rounds, and copies of each feature column.
SIZES = {
    "small": (2, 2000, 1000, 100, 1),
    "usual": (8, 200_000, 1_000_000, 2000, 1),
    "10x-rows": (8, 2_000_000, 10_000_000, 2000, 1),
    "10x-columns": (8, 200_000, 1_000_000, 2000, 10),
    "30-workers": (30, 200_000, 1_000_000, 2000, 1),
    "10x-workers": (80, 200_000, 1_000_000, 2000, 1),
}
SIMULATED_ROUNDS = 100
MODEL = "data/run/model.safetensors"
# Each command, and the output that it refuses to replace.
JOB_COMMANDS = {
    "--help": ("--help", None),
    "check": ("check data/job.toml", None),
    "statistics": ("statistics data/job.toml data/shards --output statistics.json", None),
    "provision": ("provision data/deployed.toml --output-directory kits", "kits"),
    f"simulate, {SIMULATED_ROUNDS} rounds": ("simulate data/deployed.toml", None),
}
RUN_COMMANDS = {
    "status": "status data/run",
    "audit": "audit data/run",
    "speedup": "speedup data/run",
    "report": "report data/run --output report.html",
    "stop": "stop data/run",
    "export": "export data/run --output exported.safetensors",
    "export ONNX": "export data/run --output exported.onnx",
    "predict": f"predict {MODEL} data/holdout.parquet --output scores.parquet",
    "predict CSV": f"predict {MODEL} holdout.csv --output scores.csv",
    "evaluate": f"evaluate {MODEL} data/holdout.parquet",
    "evaluate --by": f"evaluate {MODEL} data/holdout.parquet --by country --histogram h.json",
    "merge-histograms": "merge-histograms h.json",
    "members renew": "members renew data/run",
}


def time_command(directory, command, output=None, repeat_count=1):
    """Return the median wall and CPU seconds."""
    times = []
    for _ in range(repeat_count):
        if output:
            shutil.rmtree(directory / output, ignore_errors=True)
        start = time.perf_counter()
        with (directory / "output.txt").open("w") as log:
            arguments = [sys.executable, "-m", "gradmesh", *command.split()]
            process = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        if process.returncode:
            raise RuntimeError(f"{command} failed: {(directory / 'output.txt').read_text()}")
        times.append((time.perf_counter() - start, usage.ru_utime + usage.ru_stime))
    return [statistics.median(column) for column in zip(*times, strict=True)]


def write_jobs(directory, worker_count, rounds):
    text = (directory / "job.toml").read_text()
    addresses = [f"127.0.0.1:{20_000 + index}" for index in range(worker_count)]
    site = f'name = "east"\nworkers = {worker_count}\naddresses = {json.dumps(addresses)}\n'
    (directory / "job.toml").write_text(f"{text}[training]\nrounds = {rounds}\n")
    deployed = f"{text}[training]\nrounds = {SIMULATED_ROUNDS}\n[[sites]]\n{site}"
    (directory / "deployed.toml").write_text(deployed)


def add_columns(path, copy_count):
    """Each copy of a column is rotated, so it has the same distribution but no signal."""
    table = pyarrow.parquet.read_table(path)
    columns = dict(zip(table.column_names, table.columns, strict=True))
    for shift in range(1, copy_count):
        rotated = pyarrow.concat_tables([table[shift:], table[:shift]]).drop_columns("label")
        columns |= {f"{name}_{shift}": rotated[name] for name in rotated.column_names}
    pyarrow.parquet.write_table(pyarrow.table(columns), path, row_group_size=100_000)


def convert_to_csv(parquet_path, csv_path):
    file = pyarrow.parquet.ParquetFile(parquet_path)
    with pyarrow.csv.CSVWriter(csv_path, file.schema_arrow) as writer:
        for batch in file.iter_batches():
            writer.write_batch(batch)


def measure_size(directory, size, max_process_count, repeat_count):
    worker_count, row_count, holdout_row_count, rounds, copy_count = size
    options = f"--workers {worker_count} --rows {row_count} --holdout-rows {holdout_row_count}"
    yield "generate", time_command(directory, f"generate data {options}")
    if copy_count > 1:
        for path in directory.glob("data/**/*.parquet"):
            add_columns(path, copy_count)
    write_jobs(directory / "data", worker_count, rounds)
    for name, (command, output) in JOB_COMMANDS.items():
        yield name, time_command(directory, command, output, repeat_count)
    if worker_count <= max_process_count:
        yield "train", time_command(directory, "train data/job.toml --output-directory data/run")
        convert_to_csv(directory / "data/holdout.parquet", directory / "holdout.csv")
        for name, command in RUN_COMMANDS.items():
            yield name, time_command(directory, command, None, repeat_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--max-processes", type=int, default=80)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for size_name in options.sizes:
        size = SIZES[size_name]
        print(
            "{}: {} workers, {} rows, {} holdout rows, {} rounds, {}x columns".format(
                size_name, *size
            )
        )
        with tempfile.TemporaryDirectory() as directory:
            results = measure_size(Path(directory), size, options.max_processes, options.repeats)
            for name, (wall_seconds, cpu_seconds) in results:
                rate = f"{size[2] / wall_seconds:12,.0f} rows/s" if "predict" in name else ""
                print(f"  {name:22}{wall_seconds:7.2f}{cpu_seconds:7.2f} CPU{rate}", flush=True)


if __name__ == "__main__":
    main()
