"""The start and the end of a worker process: its state directory, signals and metrics listener."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from pathlib import Path
from typing import TypeVar

import uvloop

from gradmesh.errors import GradmeshError, InputError, is_io_error
from gradmesh.paths import (
    path_exists,
)
from gradmesh.provisioning.kit import CERTIFICATE_FILE_NAME, MANIFEST_FILE_NAME, Kit, read_manifest
from gradmesh.provisioning.manifest import Manifest
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.transport.certificates import check_credentials
from gradmesh.worker.endpoint_driver import EndpointDriver
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.observer import Observer
from gradmesh.worker.stop_signals import list_stop_signals

ObserverFactory = Callable[[int], Observer]
Driver = TypeVar("Driver", bound=EndpointDriver)


class RestartRequiredError(GradmeshError):
    """The worker has stopped, because only a start can apply an amendment to its shard or log."""


def create_null_observer(index: int) -> Observer:
    return Observer()


def get_worker_index(kit: Kit) -> int:
    if kit.index is None:
        raise InputError("this is the operator's kit; name one of its worker-INDEX directories")
    return kit.index


@contextmanager
def open_state_directory(kit: Kit, directory: Path) -> Iterator[tuple[DirectoryDisk, EventLog]]:
    """Lock the directory, and record the error that ends the worker, if any."""
    index = get_worker_index(kit)
    check_credentials(kit.credentials)
    _check_state_directory(directory, kit.manifest)
    with (
        closing(DirectoryDisk(directory)) as disk,
        closing(EventLog(directory, index)) as event_log,
    ):
        try:
            yield disk, event_log
        except Exception as error:
            event_log.write_event("error", f"{type(error).__name__}: {error}", logging.ERROR)
            raise


def run_driver(create_driver: Callable[[], Driver]) -> Driver:
    """Run a driver on a new event loop until its core is done."""

    async def drive_core() -> Driver:
        driver = create_driver()
        for signal_number in list_stop_signals():
            asyncio.get_running_loop().add_signal_handler(signal_number, driver.request_stop)
        with _serve_metrics(driver):
            await driver.run()
        return driver

    return uvloop.run(drive_core())


def _check_state_directory(directory: Path, manifest: Manifest) -> None:
    """Refuse before anything is written. `recover_worker` checks the log itself."""
    if path_exists(directory / CERTIFICATE_FILE_NAME):
        raise InputError(f"{directory} is a kit; give the state a directory of its own")
    if not path_exists(directory / MANIFEST_FILE_NAME):
        return
    try:
        job_id = read_manifest(directory).job_id
    except InputError as error:
        if is_io_error(error):
            raise
        # A damaged copy is replaced.
        return
    if job_id != manifest.job_id:
        raise InputError(
            f"the state directory {directory} belongs to job {job_id}, but the kit is for job "
            f"{manifest.job_id}; name this job's state directory, or a new one"
        )


def _serve_metrics(driver: EndpointDriver) -> AbstractContextManager[None]:
    components = driver.components
    if (address := components.host.metrics_address) is None:
        return nullcontext()
    # A worker without a listener does not load the library.
    from gradmesh.monitoring.prometheus import MetricSource, serve_metrics

    def read_source() -> MetricSource:
        kit, status = components.kit, driver.get_status()
        reports = components.history_recorder.quality_board.list_reports()
        return MetricSource(kit.manifest, status, driver.certificate_watcher.expiry_time, reports)

    return serve_metrics(address, read_source)
