"""`gradmesh train`: all workers of a job on this machine."""

import signal
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from msgspec.structs import replace

from gradmesh.client.model_quality import check_constant_model
from gradmesh.client.report import JobReport, create_run_report, evaluate_holdout
from gradmesh.client.run_directory import RunDirectory
from gradmesh.launcher.launcher import Launcher, LaunchListener
from gradmesh.launcher.process_faults import create_fault_injector
from gradmesh.launcher.processes import WorkerProcesses
from gradmesh.launcher.run_setup import open_run
from gradmesh.launcher.worker_main import create_worker_command
from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.kit import load_kit, read_manifest
from gradmesh.worker.job_worker import create_checked_trainer
from gradmesh.worker.lifecycle import ObserverFactory, create_null_observer
from gradmesh.worker.model_output import save_trained_model
from gradmesh.worker.stop_signals import list_stop_signals, preserve_stop_handlers


def train_job(
    job_path: Path,
    output_directory: Path,
    faults_path: Path | None = None,
    *,
    listener: LaunchListener | None = None,
    create_observer: ObserverFactory = create_null_observer,
) -> JobReport:
    """Start, resume or adopt a run, and write its model.

    This forks, so call it before starting threads that hold locks.

    Args:
        create_observer: Called in the worker's process, with its index, at every start. It may be
            a closure, but the descriptors that it inherits lead to /dev/null.

    Raises:
        RunStoppedError: After SIGINT, SIGTERM or `stop_job`.
    """
    run = RunDirectory(output_directory.absolute())
    injector = create_fault_injector(faults_path, job_path, run)
    # An observer cannot be passed to a new interpreter.
    has_observer = create_observer is not create_null_observer
    command = () if has_observer else create_worker_command(run, job_path, faults_path)
    with (
        closing(
            WorkerProcesses(run, create_observer, injector.create_driver, command)
        ) as processes,
        open_run(job_path, run, has_faults=faults_path is not None) as job,
    ):
        allow_factory_import(job.model.factory, job_path.parent)
        if job.model.factory:
            create_checked_trainer(read_manifest(run.kits_directory))
        with _stop_on_signals(run):
            Launcher(processes, injector, listener or LaunchListener()).run()
        kit = load_kit(run.kits_directory)
        report, trained = create_run_report(run, kit)
        save_trained_model(run.model_path, kit.manifest, trained)
    if job.data.holdout is None:
        check_constant_model(kit.manifest, create_checked_trainer(kit.manifest), trained.model)
        return report
    holdout_path = job_path.parent / job.data.holdout
    return replace(report, metrics=evaluate_holdout(kit.manifest, trained.model, holdout_path))


@contextmanager
def _stop_on_signals(run: RunDirectory) -> Iterator[None]:
    def request_stop(*_: object) -> None:
        run.process_table.header["is_stop_requested"] = True

    with preserve_stop_handlers():
        for number in list_stop_signals():
            signal.signal(number, request_stop)
        yield
