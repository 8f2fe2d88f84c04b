"""Starts, finds and ends the worker processes of a local run."""

import dataclasses
import importlib
import os
import signal
import sys
import time
import traceback
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

from gradmesh.client.process_table import LocalHost, ProcessTable
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.stop import send_signal, stop_processes
from gradmesh.errors import DivergenceError, GradmeshError, InputError, report_file_errors
from gradmesh.launcher.fork_server import ForkServer
from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.kit import (
    get_worker_kit_directory,
    load_kit,
    read_amendments,
    read_manifest,
)
from gradmesh.storage.lock import DirectoryLockedError
from gradmesh.transport.certificates import check_credentials
from gradmesh.worker.driver import DriverFactory
from gradmesh.worker.job_worker import limit_threads, run_worker
from gradmesh.worker.lifecycle import ObserverFactory, RestartRequiredError

_KILL_POLL_SECONDS = 0.002
# NumPy and uvloop import these at their first use, which would be in every worker.
_LAZY_MODULES = ("numpy.ma", "encodings.idna")


class WorkerProcesses:
    """Workers that an earlier launcher started are treated exactly like those of this one.

    Args:
        worker_command: With an index appended, runs the same worker in a new interpreter.
    """

    def __init__(
        self,
        run: RunDirectory,
        create_observer: ObserverFactory,
        create_driver: DriverFactory,
        worker_command: Sequence[str] = (),
    ) -> None:
        self.run = run
        self._create_observer = create_observer
        self._create_driver = create_driver
        self._worker_command = worker_command
        # The processes that have been forked but not yet seen in the process table.
        self._starting_pids: dict[int, int] = {}
        self._fork_server = ForkServer(self._preload_modules, self._run_worker)

    def start_worker(self, index: int) -> None:
        self.run.process_table.clear_row(index)
        self._starting_pids[index] = self._fork_server.start_child(index)

    def find_pid(self, index: int) -> int | None:
        pid = self.run.process_table.find_pid(index)
        starting_pid = self._starting_pids.get(index)
        if pid is None and starting_pid is not None and send_signal(starting_pid, 0):
            return starting_pid
        self._starting_pids.pop(index, None)
        return pid

    def kill_workers(self, indexes: Collection[int]) -> None:
        """Send SIGKILL to all, and return when their processes are gone."""
        while pids := [pid for pid in map(self.find_pid, indexes) if pid]:
            for pid in pids:
                send_signal(pid, signal.SIGKILL)
            time.sleep(_KILL_POLL_SECONDS)

    def stop_workers(self, indexes: Collection[int]) -> None:
        stop_processes(lambda: [pid for pid in map(self.find_pid, indexes) if pid])

    def close(self) -> None:
        self._fork_server.close()

    def _preload_modules(self) -> None:
        # A worker that fails to import the factory reports the error itself.
        with suppress(Exception):
            kit = load_kit(self.run.kits_directory)
            # OpenSSL builds its algorithm tables at their first use.
            check_credentials(kit.credentials)
            factory = kit.manifest.job.model.factory
            allow_factory_import(factory, Path(self.run.read_record().job_directory))
            if factory is not None:
                importlib.import_module(factory.partition(":")[0])
        for name in _LAZY_MODULES:
            importlib.import_module(name)
        limit_threads(1)

    def _run_worker(self, index: int) -> int:
        if self._worker_command and self._needs_new_interpreter():
            _redirect_output(self.run.get_output_path(index))
            environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
            os.execve(sys.executable, [*self._worker_command, str(index)], environment)
        return run_local_worker(self.run, index, self._create_observer, self._create_driver)

    def _needs_new_interpreter(self) -> bool:
        """CUDA fails in a fork of a process that has used it, even by `torch.cuda.is_available`."""
        if not ((cuda := sys.modules.get("torch.cuda")) and cuda._is_in_bad_fork()):
            return False
        factory = read_manifest(self.run.kits_directory).job.model.factory
        return factory is not None and not factory.startswith("__main__:")


def run_local_worker(
    run: RunDirectory, index: int, create_observer: ObserverFactory, create_driver: DriverFactory
) -> int:
    """The main function of a worker process. Return its exit code."""
    table = ProcessTable(run.path)
    if not table.register_worker(index):
        return 0
    row, exit_code, message = table.rows[index], 0, ""
    try:
        _redirect_output(run.get_output_path(index))
        kit = load_kit(get_worker_kit_directory(run.kits_directory, index))
        amendments = read_amendments(run.kits_directory)
        report_file_errors()(run_worker)(
            dataclasses.replace(kit, signed_amendments=amendments),
            run.find_shard(index),
            run.get_state_directory(index),
            host=LocalHost(table, index),
            may_fork=True,
            # `train` has assigned the provisioned shards and compared their content.
            accept_new_data=index < len(kit.manifest.members),
            create_observer=create_observer,
            create_driver=create_driver,
        )
    except RestartRequiredError as error:
        message = f"{error}; the launcher starts it\n"
    except GradmeshError as error:
        # The lock of a killed process can outlast its entry in the process table briefly.
        is_transient = isinstance(error, DirectoryLockedError)
        row["is_fatal"] = isinstance(error, InputError | DivergenceError) and not is_transient
        exit_code, message = error.exit_code, f"{error}\n"
    except Exception:
        exit_code, message = 1, traceback.format_exc()
    # The exit code comes first, because the message cannot be written to a full disk.
    row["exit_code"] = exit_code
    sys.stderr.write(message)
    return exit_code


def _redirect_output(path: Path) -> None:
    path.parent.mkdir(exist_ok=True)
    with path.open("wb") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)
