"""gradmesh's own worker process, with TLS and its durable log."""

import os
import time
from pathlib import Path

import msgspec
import torch

from benchmarks.peers.trial import Trial, Worker
from benchmarks.peers.workloads import SITE_COUNT, TABLE_RATE_VARIABLE
from gradmesh.audit.replay import audit_durable_states
from gradmesh.client.states import read_durable_state
from gradmesh.launcher.process_worker import FaultyDriver, FollowedSchedule, SharedClock
from gradmesh.protocol.actions import Compute
from gradmesh.provisioning.kit import get_worker_kit_directory, load_kit
from gradmesh.provisioning.provision import provision_job
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import FaultPlan, MessageFaults
from gradmesh.worker import job_worker
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.host import WorkerHost

RESTARTS_ALL_WORKERS = False
_MESSAGE_FAULTS = FaultPlan(messages=MessageFaults(loss_rate=0.02, duplicate_rate=0.01))
_REROUTE_FRACTION = 0.03


def _create_timed_driver_type(base: type[WorkerDriver], worker: Worker) -> type[WorkerDriver]:
    class TimedDriver(base):
        """Stretches all of a slow worker's CPU time, and records the models that it installs."""

        _cpu_seconds = None
        _has_recorded_result = False

        def run_computation(self, action: Compute):
            if action.queue != "gradients":
                return action.run()
            worker.wait_for_start()
            start = self._cpu_seconds or time.process_time()
            result = action.run()
            self._cpu_seconds = time.process_time()
            worker.apply_slowdown(self._cpu_seconds - start)
            return result

        def _report_progress(self) -> None:
            if not self._has_recorded_result and (self.result or worker.is_snapshot_due):
                worker.save_snapshot(self.components.core.relay.version.state.model)
                self._has_recorded_result = self.result is not None

    return TimedDriver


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
            "optimizer": settings.optimizer,
            "batch_size": settings.batch_size,
            "learning_rate": settings.learning_rate,
            "epsilon": settings.epsilon,
            "momentum": settings.momentum,
            "beta2": settings.beta2,
            "warmup_fraction": settings.warmup_fraction,
            "schedule": settings.schedule,
        },
        "tracking": {
            "share_bits": settings.share_bits,
        },
        "network": {},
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
        if not trial.has_faults:
            return _create_timed_driver_type(WorkerDriver, worker)(components)
        schedule = FaultSchedule(_MESSAGE_FAULTS, kit.manifest.members)
        list(schedule.advance(0.0))
        clock = SharedClock(trial.snapshot_directory / "clock")
        return _create_timed_driver_type(FaultyDriver, worker)(
            components, FollowedSchedule(schedule, clock)
        )

    job_worker.run_worker(
        kit,
        trial.dataset.shards[worker.index],
        _get_state_directory(trial, worker.index),
        host=WorkerHost((trial.hosts[worker.index], trial.base_port + worker.index)),
        thread_count=trial.settings.threads,
        create_driver=create_driver,
    )


def check_trial(trial: Trial) -> None:
    """Raise AssertionError unless the offline audit of all workers' logs passes."""
    indexes = range(trial.worker_count)
    states = {index: read_durable_state(_get_state_directory(trial, index)) for index in indexes}
    report = audit_durable_states(states, indexes)
    assert report.passed, f"the audit did not pass: {report}"


def _get_state_directory(trial: Trial, index: int) -> Path:
    return trial.directory / f"state-{index}"
