"""The operator's part of a gradmesh job. Like the workers, it uses only documented interfaces."""

import json
import shutil
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

import gradmesh
from benchmarks.peers.faults import REROUTE_FRACTION
from benchmarks.peers.trial import Directories, Trial, Worker

_AUDIT_INTERVAL_SECONDS = 5.0
_AUDIT_RETRY_SECONDS = 0.2


def write_job_file(path: Path, tables: dict[str, Any]) -> None:
    """A list in `tables` is an array of tables. The JSON form of each value is valid TOML."""
    lines = []
    for name, value in tables.items():
        header, items = (f"[{name}]", value) if isinstance(value, list) else (name, [value])
        for table in items:
            lines += [f"[{header}]", *(f"{key} = {json.dumps(table[key])}" for key in table)]
    path.write_text("\n".join(lines))


def provision_job(
    trial: Trial,
    directories: Directories,
    tables: dict[str, Any],
    statistics_directory: Path | None = None,
) -> None:
    task, round_count = trial.task, trial.settings.round_count
    tables["training"] |= {"rounds": round_count, "seed": task.seed}
    if trial.fault_seconds:
        tables["network"] = {"reroute_rounds": max(1, round(REROUTE_FRACTION * round_count))}
    addresses = [f"{host}:{trial.get_port(index)}" for index, host in enumerate(trial.hosts)]
    tables["sites"] = [
        {
            "name": f"site{site}",
            "workers": task.site_size,
            "addresses": [addresses[index] for index in task.get_site_workers(site)],
        }
        for site in range(task.site_count)
    ]
    job_path = directories.plan / "job.toml"
    write_job_file(job_path, tables)
    gradmesh.provision_job(job_path, directories.plan / "kits", statistics_directory)


def copy_kit(worker: Worker) -> Path:
    """A worker writes to its kit, so a copy keeps the plan usable for another run."""
    path = worker.directory / "kit"
    if not path.exists():
        shutil.copytree(worker.directories.plan / "kits" / f"worker-{worker.index}", path)
    return path


def get_state_directory(worker: Worker) -> Path:
    return worker.directory / "state"


def find_events(worker: Worker, name: str) -> list[dict[str, Any]]:
    paths = sorted(get_state_directory(worker).glob("events.jsonl*"), reverse=True)
    events = [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]
    return [event for event in events if event["event"] == name]


def record_errors(worker: Worker, named_workers: set[int]) -> None:
    """`named_workers` are those that the model lists as missing or clipped."""
    worker.record.errors += [event["message"] for event in find_events(worker, "audit_alarm")]
    honest_workers = sorted(named_workers.difference(worker.trial.attacker_indexes))
    worker.record.named_attacker_count = len(named_workers) - len(honest_workers)
    if honest_workers:
        worker.record.errors.append(f"the model lacks the weight of workers {honest_workers}")


def run_service(worker: Worker) -> None:
    """Log the online audit's verdicts. Nobody answers before the start and after the end."""
    kit = worker.directory / "operator-kit"
    ignore_workers = shutil.ignore_patterns("worker-*")
    shutil.copytree(worker.directories.plan / "kits", kit, ignore=ignore_workers)
    with worker.audit_path.open("w", buffering=1) as file:
        while True:
            time.sleep(_AUDIT_RETRY_SECONDS)
            if worker.gradients_path.exists():
                with suppress(gradmesh.GradmeshError):
                    report = msgspec.to_builtins(gradmesh.audit_job(kit))
                    # Workers that have finished and exited count as missing.
                    if find_events(worker, "finished") and report["verdict"] == "incomplete":
                        continue
                    print(report["verdict"], file=file)
                    time.sleep(_AUDIT_INTERVAL_SECONDS)
