"""`gradmesh worker`: one worker of a provisioned job, from paths and addresses."""

import gc
from contextlib import suppress
from pathlib import Path

from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.topology import parse_address, parse_metrics_address
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.job_worker import run_worker
from gradmesh.worker.lifecycle import RestartRequiredError
from gradmesh.worker.model_output import MODEL_FILE_NAME
from gradmesh.worker.stop_signals import preserve_stop_handlers


def run_kit_worker(
    kit_directory: Path,
    data_path: Path,
    state_directory: Path,
    *,
    listen: str | None = None,
    metrics: str | int | None = None,
    thread_count: int = 1,
    accept_new_data: bool = False,
    holds_port_until_exit: bool = False,
) -> Path | None:
    """Return the path of the final model, or None if the worker ended before the job did.

    Args:
        holds_port_until_exit: Make `gradmesh stop` wait for the end of this process.
    """
    kit = load_kit(kit_directory)
    allow_factory_import(kit.manifest.job.model.factory, Path.cwd())
    host = WorkerHost(
        None if listen is None else parse_address(listen, "--listen"),
        None if metrics is None else parse_metrics_address(str(metrics)),
    )
    host.holds_port_until_exit = holds_port_until_exit
    while True:
        with suppress(RestartRequiredError), preserve_stop_handlers():
            result = run_worker(
                kit,
                data_path,
                state_directory,
                host=host,
                thread_count=thread_count,
                accept_new_data=accept_new_data,
            )
            return state_directory / MODEL_FILE_NAME if result else None
        # The previous node and its learner form reference cycles that hold the model and the rows.
        gc.collect()
        kit, accept_new_data = load_kit(kit_directory), False
