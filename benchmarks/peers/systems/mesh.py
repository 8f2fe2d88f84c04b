"""gradmesh's own worker process, with TLS and its durable log."""

import dataclasses
import os
import time
from pathlib import Path

import msgspec
import torch

from benchmarks.peers.trial import Trial, Worker
from benchmarks.peers.workloads import SITE_COUNT, TABLE_RATE_VARIABLE
from gradmesh.launcher.process_worker import FaultyDriver, FollowedSchedule, SharedClock
from gradmesh.provisioning.kit import get_worker_kit_directory, load_kit
from gradmesh.provisioning.provision import provision_job
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import FaultPlan, MessageFaults
from gradmesh.worker import job_worker as runtime
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.host import WorkerHost

RESTARTS_ALL_WORKERS = False
_MESSAGE_FAULTS = FaultPlan(messages=MessageFaults(loss_rate=0.02, duplicate_rate=0.01))
_REROUTE_FRACTION = 0.03


class _TimedSolver:
    """Slows all of a slow worker's CPU time down, because the protocol takes most of a round."""

    def __init__(self, solver: LocalSolver, worker: Worker) -> None:
        self._solver, self._worker = solver, worker
        self._cpu_seconds: float | None = None

    def run_steps(self, task: StepTask) -> StepResult:
        self._worker.wait_for_start()
        start = self._cpu_seconds or time.process_time()
        result = self._solver.run_steps(task)
        self._cpu_seconds = time.process_time()
        self._worker.apply_slowdown(self._cpu_seconds - start)
        return result


class _RecordingHost(WorkerHost):
    """Records the durable model, which is the one that `gradmesh export` would write."""

    def __init__(self, worker: Worker) -> None:
        trial = worker.trial
        super().__init__((trial.hosts[worker.index], trial.base_port + worker.index))
        self._worker = worker
        self._recorded: Publication | None = None

    def report_progress(
        self, published: Publication | None, round_number: int | None, now: float
    ) -> None:
        if published is None or (self._recorded and self._recorded.progress.is_finished):
            return
        if published.progress.is_finished:
            self._worker.wait_for_start()
        if published.progress.is_finished or self._worker.is_snapshot_due:
            self._worker.save_snapshot(published.model)
            self._recorded = published


def provision_trial(trial: Trial) -> None:
    """Write the kits, unless the trial's directory already has them."""
    if (trial.directory / "kits").exists():
        return
    settings, model = trial.settings, trial.dataset.workload.model
    is_builtin = trial.system == "gradmesh" and trial.dataset.workload_name == "small"
    tables = {
        "data": {"shards": "unused"},
        "model": {"kind": "mlp"} if is_builtin else {"factory": model.factory},
        "training": {
            "rounds": settings.round_count,
            "local_steps": settings.period,
            "refinement_rounds": settings.refinement_rounds,
            "batch_size": settings.batch_size,
            "learning_rate": settings.learning_rate,
            "epsilon": settings.epsilon,
            "momentum": settings.momentum,
            "beta2": settings.beta2,
            "warmup_fraction": settings.warmup_fraction,
            "schedule": settings.schedule,
        },
        "tracking": {
            "mixing_weight": settings.mixing_weight,
            "push_fraction": settings.push_fraction,
            "smoothing": settings.smoothing,
            "share_bits": settings.share_bits,
        },
        "network": {"neighbor_count": settings.neighbor_count},
    }
    tables["model"]["l2"] = model.l2 or 0.0
    if trial.has_faults:
        reroute_rounds = max(1, round(_REROUTE_FRACTION * settings.round_count))
        tables["network"]["reroute_rounds"] = reroute_rounds
    addresses = [f"{host}:{trial.base_port + index}" for index, host in enumerate(trial.hosts)]
    size = trial.worker_count // (1 if trial.scenario == "loopback" else SITE_COUNT)
    sites = [
        {"name": f"site-{start // size}", "workers": size, "addresses": addresses[start:][:size]}
        for start in range(0, trial.worker_count, size)
    ]
    job_path = trial.directory / "job.toml"
    job_path.write_bytes(msgspec.toml.encode(tables | {"sites": sites}))
    provision_job(job_path, trial.directory / "kits", trial.dataset.directory / "statistics")


def run_worker(worker: Worker) -> None:
    trial = worker.trial
    kit = load_kit(get_worker_kit_directory(trial.directory / "kits", worker.index))
    torch.set_num_threads(trial.settings.threads)
    os.environ[TABLE_RATE_VARIABLE] = str(trial.settings.table_rate_factor)

    def create_driver(components: WorkerComponents) -> WorkerDriver:
        components = dataclasses.replace(components, solver=_TimedSolver(components.solver, worker))
        if not trial.has_faults:
            return WorkerDriver(components)
        schedule = FaultSchedule(_MESSAGE_FAULTS, kit.manifest.members)
        list(schedule.advance(0.0))
        clock = SharedClock(trial.snapshot_directory / "clock")
        return FaultyDriver(components, FollowedSchedule(schedule, clock))

    runtime.run_worker(
        kit,
        trial.dataset.shards[worker.index],
        _get_state_directory(trial, worker.index),
        host=_RecordingHost(worker),
        thread_count=trial.settings.threads,
        create_driver=create_driver,
    )


def check_trial(trial: Trial) -> None:
    """Raise AssertionError unless the offline audit of all workers' logs passes."""
    indexes = range(trial.worker_count)
    states = {index: read_state(_get_state_directory(trial, index)) for index in indexes}
    report = audit_states(states, indexes)
    assert report.passed, f"the audit did not pass: {report}"


def _get_state_directory(trial: Trial, index: int) -> Path:
    return trial.directory / f"state-{index}"
