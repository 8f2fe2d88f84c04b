"""Runs the workers of one machine, applies the timed faults, and collects the measurements."""

import os
import time
from collections.abc import Callable, Sequence
from resource import struct_rusage

# Otherwise each fork imports it for its first optimizer, in seconds.
import torch._dynamo  # noqa: F401
from xxhash import xxh3_64

from benchmarks.peers.faults import KILL_INTERVAL, select_killed_workers
from benchmarks.peers.models import compute_holdout_loss
from benchmarks.peers.processes import kill_process, start_process
from benchmarks.peers.systems import load_system
from benchmarks.peers.trial import Worker, WorkerRecord
from gradmesh.worker.job_worker import limit_threads

_POLL_SECONDS = 0.05


def supervise_workers(
    workers: Sequence[Worker],
    enter_site: Callable[[int], None],
    handle_progress: Callable[[float], None],
) -> list[WorkerRecord]:
    """Return once all workers have exited, one has failed, or the trial's timeout has passed.

    `handle_progress` periodically receives the time since the first gradient, as a fraction of
    `fault_seconds`, or 0 without faults.
    """
    trial = workers[0].trial
    system = load_system(trial.system)

    def start_function(function: Callable[[Worker], None], worker: Worker) -> int:
        worker.directory.mkdir(parents=True, exist_ok=True)
        return start_process(_call_in_site, function, worker, enter_site)

    services = [start_function(system.run_service, item) for item in workers if item.index == 0]
    running = {worker: start_function(_run_worker, worker) for worker in workers}
    killed_indexes = select_killed_workers(trial.task) if trial.fault_seconds else []
    killed_usages: dict[Worker, struct_rusage] = {}
    restart_times: dict[Worker, float] = {}
    start_time, has_failed = None, False
    deadline = time.time() + trial.timeout_seconds
    try:
        while (running or len(restart_times) < len(killed_usages)) and not has_failed:
            time.sleep(_POLL_SECONDS)
            if (now := time.time()) > deadline:
                break
            if start_time is None and any(item.gradients_path.exists() for item in workers):
                start_time = now
            progress = (now - (start_time or now)) / (trial.fault_seconds or float("inf"))
            handle_progress(progress)
            for worker, process_id in list(running.items()):
                is_due = worker.index in killed_indexes and progress >= KILL_INTERVAL[0]
                exited_id, status = os.waitpid(process_id, os.WNOHANG)
                if exited_id:
                    del running[worker]
                    has_failed |= status != 0
                elif is_due and worker not in killed_usages:
                    killed_usages[worker] = kill_process(running.pop(worker))
            if progress >= KILL_INTERVAL[1]:
                for worker in killed_usages.keys() - restart_times.keys():
                    restart_times[worker] = now
                    running[worker] = start_function(_run_worker, worker)
    finally:
        for process_id in (*services, *running.values()):
            kill_process(process_id)
    records = {worker: worker.load_record() for worker in workers}
    for worker, usage in killed_usages.items():
        records[worker].add_usage(usage)
        records[worker].restart_time = restart_times.get(worker)
    return list(records.values())


def _call_in_site(
    function: Callable[[Worker], None], worker: Worker, enter_site: Callable[[int], None]
) -> None:
    with worker.output_path.open("a") as output:
        for descriptor in (1, 2):
            os.dup2(output.fileno(), descriptor)
    enter_site(worker.trial.task.get_site(worker.index))
    limit_threads(worker.trial.thread_count)
    function(worker)


def _run_worker(worker: Worker) -> None:
    model, digest = load_system(worker.trial.system).train_model(worker), xxh3_64()
    for parameter in model.parameters():
        digest.update(parameter.detach().numpy())
    worker.record.model_digest = digest.hexdigest()
    if worker.index == 0:
        worker.record.loss = compute_holdout_loss(
            model, worker.trial.task, worker.trial.attacker_indexes
        )
    worker.save_record()
