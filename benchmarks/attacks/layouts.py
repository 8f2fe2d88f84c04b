"""Run each attack in each firewall layout, with 5% attackers, on real processes or simulated.

Usage: python -m benchmarks.attacks.layouts DIRECTORY [options]

The MLP trains for 200 rounds on the data of `gradmesh generate`, and the last workers attack. The
loss is relative to the job without an attack. Exits with 1 if it rises by more than 13%, if an
honest worker is named, or if the audit does not pass.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.attacks.placement import parse_faults
from benchmarks.attacks.processes import list_named_workers, run_job
from benchmarks.attacks.suite import DISGUISED
from benchmarks.local_runs import COMMAND

MAX_LOSS_INCREASE = 0.13
# Each site has its worker count and the sites that it dials. Those of "zone" have no rows.
LAYOUTS = {
    "flat": {"a": (20, ["a"])},
    "one_way": {"branch": (28, ["branch", "hub"]), "hub": (2, ["hub"])},
    "chain": {"a": (5, ["a"]), "b": (27, ["a", "b"]), "c": (8, ["b", "c"])},
    "neutral_zone": {
        "zone": (2, ["zone"]),
        "a": (35, ["a", "zone"]),
        "b": (18, ["b", "zone"]),
        "c": (5, ["zone"]),
    },
}
ATTACKS = [
    "gradient_scale scale=10",
    "stale_gradient",
    "label_flip",
    f"{DISGUISED} direction=used",
    f"{DISGUISED} direction=newton",
]


def write_job(directory, sites):
    empty_count = sites.get("zone", [0])[0]
    shard_count = sum(count for count, _ in sites.values()) - empty_count
    options = ["--workers", str(shard_count), "--rows", str(5000 * shard_count)]
    if not directory.exists():
        subprocess.run([*COMMAND, "generate", directory, *options], check=True, capture_output=True)
    paths = sorted(directory.glob("shards/*"))
    empty_paths = [directory / f"empty-{index}.parquet" for index in range(empty_count)]
    for path in empty_paths:
        pq.write_table(pq.read_table(paths[0]).slice(0, 0), path)
    (job_path := directory / "layout.toml").write_text(
        f"[data]\nshards = {json.dumps([str(path) for path in empty_paths + paths])}\n"
        + 'holdout = "holdout.parquet"\n[model]\nkind = "mlp"\n[training]\nrounds = 200\n'
        + "".join(
            f'[[sites]]\nname = "{name}"\nworkers = {count}\ndials = {json.dumps(dials)}\n'
            for name, (count, dials) in sites.items()
        )
    )
    return job_path


def iterate_results(arguments, layout):
    """Print a row for each job, and yield whether it passed."""
    sites = LAYOUTS[layout]
    count = sum(size for size, _ in sites.values())
    factor = (arguments.workers or count) / count
    sites = {name: (round(size * factor), dials) for name, (size, dials) in sites.items()}
    count = sum(size for size, _ in sites.values())
    job_path = write_job(arguments.directory.absolute() / f"{layout}-{count}", sites)
    attacks = ["", *arguments.attacks]

    def run_attack(attack):
        attackers = list(range(count - count // 20, count)) if attack else []
        directory = job_path.parent / f"output-{attacks.index(attack)}"
        faults = parse_faults(attack, attackers)
        return attack, attackers, *run_job(job_path, directory, faults, (), arguments.simulate)

    executor = ThreadPoolExecutor(len(attacks) if arguments.simulate else 1)
    for attack, attackers, report, seconds in executor.map(run_attack, attacks):
        loss, verdict = report["metrics"]["log_loss"], report["audit"]["verdict"]
        if not attack:
            baseline_loss = loss
        increase, named = loss / baseline_loss - 1, list_named_workers(report)
        figures = f"{loss:.5f} {increase:+6.1%} {seconds:4.0f} s {verdict} named {sorted(named)}"
        print(f"{layout:12} {count:3} {figures} {attack}", flush=True)
        yield increase <= MAX_LOSS_INCREASE and named <= {*attackers} and verdict == "passed"


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--attacks", nargs="+", default=ATTACKS, help='as in "alie scale=3"')
    parser.add_argument("--workers", type=int, help="scale each layout to about this size")
    parser.add_argument("--simulate", action="store_true")
    arguments = parser.parse_args()
    results = [r for name in arguments.layouts for r in iterate_results(arguments, name)]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(run_benchmark())
