"""Keeps the workers of a local run alive until the job ends. It takes no part in the protocol."""

import math
import signal
import statistics
import tempfile
import time
from collections.abc import Collection
from dataclasses import dataclass

from gradmesh.client.process_table import NO_EXIT_CODE, is_process_suspended
from gradmesh.client.states import StateCache, read_progress
from gradmesh.client.stop import send_signal
from gradmesh.errors import DivergenceError, GradmeshError, InputError
from gradmesh.launcher.amendment_sender import AmendmentSender
from gradmesh.launcher.processes import WorkerProcesses
from gradmesh.provisioning.kit import load_kit, read_amendments
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver

# The run fails when a worker dies this many times in a row without completing a round.
MAX_CONSECUTIVE_FAILURES = 10
_FIRST_RESTART_SECONDS = 0.02
_MAX_RESTART_SECONDS = 1.0
_POLL_SECONDS = 0.02
_POLL_SECONDS_PER_WORKER = 0.0005
_MAX_OUTPUT_CHARACTERS = 2000


class RunStoppedError(GradmeshError):
    """The operator stopped the run before the job ended."""


@dataclass(frozen=True)
class RunProgress:
    """`round` is the highest published round, and `total_rounds` includes the repeated ones.

    `total_rounds` is None if only the log has it. `loss` is the mean training loss of the
    workers that train.
    """

    round: int
    total_rounds: int | None
    loss: float | None
    running_count: int
    worker_count: int


class LaunchListener:
    """Ignores the launcher's reports."""

    def show_progress(self, progress: RunProgress) -> None:
        """Called many times a second."""

    def show_event(self, message: str) -> None:
        """A worker was adopted or has died, or a fault began or ended."""


class FaultInjector:
    """The interface through which `process_faults.py` disturbs a run. This one does nothing.

    Attributes:
        digest: Identifies the faults that `create_driver` builds into a worker.
        attacker_indexes: The workers that run changed code. The job does not wait for them.
    """

    digest = 0
    attacker_indexes: frozenset[int] = frozenset()

    def create_driver(self, components: WorkerComponents) -> WorkerDriver:
        """Called in each worker process."""
        return WorkerDriver(components)

    def attach(self, processes: WorkerProcesses, listener: LaunchListener) -> None:
        """Called once, before any worker starts."""

    def run_for(self, seconds: float) -> None:
        """Inject the faults that become due within `seconds`."""
        time.sleep(seconds)

    def is_held_down(self, index: int) -> bool:
        return False

    def is_complete(self, finished: Collection[int], unfinished: Collection[int]) -> bool:
        """Return whether no fault is pending and no worker in `unfinished` can still finish."""
        return not unfinished


@dataclass
class _Restart:
    """`step_index` is the worker's at its last start, and None while it has no process."""

    step_index: int | None = None
    failure_count: int = 0
    earliest_time: float = 0.0


class Launcher:
    """Call `run` while holding the lock of the run directory."""

    def __init__(
        self, processes: WorkerProcesses, injector: FaultInjector, listener: LaunchListener
    ) -> None:
        self._processes = processes
        self._injector = injector
        self._listener = listener
        self._run = processes.run
        self._rows = self._run.process_table.rows
        kit = load_kit(self._run.kits_directory)
        self._job = kit.manifest.job
        self._membership = kit.create_membership()
        self._sender = AmendmentSender(self._run)
        self._restarts: dict[int, _Restart] = {}
        self._finished_count = self._max_round = 0
        self._finish_deadline = math.inf

    def run(self) -> None:
        """Return when every worker that can finish has. No worker outlives this call."""
        try:
            self._adopt_workers()
            if self._rows["is_finished"][self._list_honest_workers()].all():
                return
            self._injector.attach(self._processes, self._listener)
            if not self._restarts and not self._is_job_over():
                self._start_workers_together()
            while not self._is_job_over():
                self._check_stop_request()
                self._follow_amendments()
                for index in self._membership.members:
                    self._supervise_worker(index)
                self._listener.show_progress(self._measure_progress())
                worker_count = len(self._membership.members)
                self._injector.run_for(_POLL_SECONDS + _POLL_SECONDS_PER_WORKER * worker_count)
            self._listener.show_progress(self._measure_progress())
        finally:
            self._sender.cancel_delivery()
            self._processes.stop_workers(range(self._membership.index_count))

    def _adopt_workers(self) -> None:
        table = self._run.process_table
        has_other_protocol = any(
            self._processes.find_pid(index) and not table.has_current_protocol(index)
            for index in self._membership.members
        )
        if table.header["fault_digest"] != self._injector.digest or has_other_protocol:
            self._processes.stop_workers(range(self._membership.index_count))
            table.header["fault_digest"] = self._injector.digest
        self._processes.stop_workers(self._membership.former_members)
        cache = StateCache(self._run.kits_directory)
        for index in self._membership.members:
            row = self._rows[index]
            if pid := self._processes.find_pid(index):
                # An earlier launcher may have died while a fault paused the worker.
                send_signal(pid, signal.SIGCONT)
                self._restarts[index] = _Restart(int(row["step_index"]))
            else:
                directory = self._run.get_state_directory(index)
                progress = read_progress(directory, self._membership, cache)
                self._run.process_table.clear_row(index)
                row["is_finished"], row["position"] = progress.is_finished, progress.position
                row["round"] = max(row["round"], progress.round)
        if self._restarts:
            self._listener.show_event(f"adopted {len(self._restarts)} running workers")
            if self._membership.version:
                self._sender.start_delivery()

    def _start_workers_together(self) -> None:
        """Hold the workers back until all have loaded their shards.

        Otherwise the first would use the CPU and train without the data of the last.
        """
        with self._run.process_table.hold_start_lock(is_exclusive=True):
            loading = list(self._membership.members)
            for index in loading:
                self._check_stop_request()
                self._supervise_worker(index)
            while loading := [index for index in loading if self._is_loading(index)]:
                self._check_stop_request()
                self._listener.show_progress(self._measure_progress())
                time.sleep(_POLL_SECONDS)

    def _is_loading(self, index: int) -> bool:
        """A suspended worker does not count, because it may never resume."""
        pid = None if self._rows["is_loaded"][index] else self._processes.find_pid(index)
        return pid is not None and not is_process_suspended(pid)

    def _check_stop_request(self) -> None:
        if self._run.process_table.header["is_stop_requested"]:
            self._processes.stop_workers(range(self._membership.index_count))
            progress = self._measure_progress()
            total = f" of {progress.total_rounds}" if progress.total_rounds else ""
            raise RunStoppedError(
                f"stopped at round {progress.round}{total}; the same command resumes the run"
            )

    def _follow_amendments(self) -> None:
        amendments = self._membership.apply_amendments(read_amendments(self._run.kits_directory))
        for amendment in amendments:
            message = f"membership: {amendment.action} worker {amendment.member.index}"
            if amendment.action in ("set", "finish", "restore"):
                values = (f"{key}={value}" for key, value in amendment.overrides.items())
                message = " ".join(["operator:", amendment.action, *values])
            self._listener.show_event(message)
        if amendments:
            self._sender.start_delivery()
            self._processes.stop_workers(self._membership.former_members)

    def _supervise_worker(self, index: int) -> None:
        if self._processes.find_pid(index):
            return
        restart = self._restarts.setdefault(index, _Restart())
        if restart.step_index is not None:
            self._handle_exit(index, restart)
        if time.monotonic() >= restart.earliest_time and not self._injector.is_held_down(index):
            restart.step_index = int(self._rows["step_index"][index])
            self._processes.start_worker(index)

    def _handle_exit(self, index: int, restart: _Restart) -> None:
        """A finished worker restarts too, because the others may still need its model."""
        row = self._rows[index]
        exit_code = int(row["exit_code"])
        if row["is_fatal"]:
            error_type = InputError if exit_code == InputError.exit_code else DivergenceError
            raise error_type(f"worker {index}: {self._read_output(index)}")
        has_advanced = row["step_index"] != restart.step_index or (
            row["is_active"] and row["is_finished"]
        )
        restart.failure_count = 0 if has_advanced or exit_code == 0 else restart.failure_count + 1
        cause = "was killed" if exit_code == NO_EXIT_CODE else f"exited with code {exit_code}"
        if restart.failure_count >= MAX_CONSECUTIVE_FAILURES:
            raise GradmeshError(
                f"worker {index} {cause} {restart.failure_count} times without completing a round; "
                f"remove the cause, and the same command resumes the run. Its last output:\n"
                f"{self._read_output(index)}"
            )
        if exit_code != 0 or not row["is_finished"]:
            self._listener.show_event(f"worker {index} {cause} at round {row['round']}")
        delay = min(_FIRST_RESTART_SECONDS * 2**restart.failure_count, _MAX_RESTART_SECONDS)
        restart.step_index, restart.earliest_time = None, time.monotonic() + delay
        self._run.process_table.clear_row(index)

    def _is_job_over(self) -> bool:
        """Workers still unfinished at `_finish_deadline`, such as suspended ones, are ignored."""
        is_finished = self._rows["is_finished"].tolist()
        honest_indexes = self._list_honest_workers()
        finished = [index for index in honest_indexes if is_finished[index]]
        unfinished = [index for index in honest_indexes if not is_finished[index]]
        if len(finished) != self._finished_count:
            network = self._job.apply_overrides(self._membership.overrides).network
            timeout = network.start_timeout_seconds + network.linger_seconds
            self._finished_count, self._finish_deadline = len(finished), time.monotonic() + timeout
        return bool(finished) and (
            self._injector.is_complete(finished, unfinished)
            or time.monotonic() > self._finish_deadline
        )

    def _list_honest_workers(self) -> list[int]:
        return [i for i in self._membership.members if i not in self._injector.attacker_indexes]

    def _measure_progress(self) -> RunProgress:
        rows = self._rows[list(self._membership.members)]
        losses = rows["loss"][rows["is_active"]].tolist()
        newest = rows[rows["round"].argmax()]
        round_number, position = int(newest["round"]), int(newest["position"])
        # A removed worker may have published the highest round.
        self._max_round = max(self._max_round, round_number)
        rounds = self._job.apply_overrides(self._membership.overrides).training.last_round
        if any(amendment.action == "finish" for amendment in self._membership.amendments):
            rounds = None
        return RunProgress(
            round=self._max_round,
            total_rounds=rounds and self._max_round + rounds - position,
            loss=statistics.fmean(losses) if losses else None,
            running_count=len(losses),
            worker_count=len(rows),
        )

    def _read_output(self, index: int) -> str:
        path = self._run.get_output_path(index)
        output = path.read_text(errors="replace") if path.exists() else ""
        output = output[-_MAX_OUTPUT_CHARACTERS:].strip() or "(none)"
        # On a full disk, the worker could not write its error either.
        try:
            with tempfile.TemporaryFile(dir=self._run.path, buffering=0) as file:
                file.write(bytes(_MAX_OUTPUT_CHARACTERS))
        except OSError as error:
            problem = f"cannot write to {self._run.path}: {error.strerror}"
            return f"{output}\n{problem}; check the disk and its free space"
        return output
