"""`--faults` for real processes. The launcher keeps the schedule and sends the signals."""

import random
import signal
import statistics
import time
from collections.abc import Collection, Sequence
from pathlib import Path

import msgspec
import xxhash

from gradmesh.client.process_table import compute_local_timeout
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.stop import send_signal
from gradmesh.data.shards import find_shards
from gradmesh.errors import GradmeshError, InputError, prefix_errors
from gradmesh.job import Job, load_job
from gradmesh.launcher.launcher import FaultInjector, LaunchListener
from gradmesh.launcher.process_disks import copy_log, corrupt_log, erase_directory
from gradmesh.launcher.process_worker import FaultyDriver, FollowedSchedule
from gradmesh.launcher.processes import WorkerProcesses
from gradmesh.protocol import Member
from gradmesh.provisioning.kit import read_manifest
from gradmesh.provisioning.topology import create_topology
from gradmesh.simulation.fault_file import load_fault_plan
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import (
    SIMULATOR_ONLY_FAULTS,
    DiskCorruption,
    DiskFault,
    DiskRollback,
    FaultPlan,
    Kill,
    Partition,
    Pause,
)
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver

_POLL_SECONDS = 0.005
# If no worker advances for this many liveness timeouts, the next fault boundary is due.
_STALL_TIMEOUTS = 4
_ABORT_TIMEOUTS = 60


def create_fault_injector(
    faults_path: Path | None, job_path: Path, run: RunDirectory
) -> FaultInjector:
    if faults_path is None:
        return FaultInjector()
    if run.is_set_up:
        manifest = read_manifest(run.kits_directory)
        job, members = manifest.job, manifest.members
    else:
        job = load_job(job_path)
        with prefix_errors(job_path):
            _, members = create_topology(job, len(find_shards(job.data, job_path.parent)))
    plan = load_fault_plan(faults_path, job, members)
    for index, fault in enumerate(plan.faults):
        if isinstance(fault, SIMULATOR_ONLY_FAULTS):
            raise InputError(
                f"{faults_path}: faults[{index}].kind: {fault.kind} needs a simulated machine; "
                "remove it, or use `gradmesh simulate`"
            )
    return ProcessFaultInjector(plan, job, members, run)


class ProcessFaultInjector(FaultInjector):
    """A launcher that resumes a run with the same plan repeats no fault that has passed."""

    def __init__(
        self, plan: FaultPlan, job: Job, members: Sequence[Member], run: RunDirectory
    ) -> None:
        self.digest = xxhash.xxh3_64_intdigest(msgspec.json.encode(plan))
        self.attacker_indexes = FaultSchedule(plan, members).attacker_indexes
        self._plan = plan
        self._members = members
        self._run = run
        self._total_rounds = job.training.horizon_rounds
        self._liveness_seconds = compute_local_timeout(job.network, len(members))
        self._directory = run.path / f"faults-{self.digest:016x}"
        self._rng = random.Random(job.training.seed)
        self._paused_pids: set[int] = set()
        self._unimpaired_indexes: list[int] = []
        self._positions: list[int] = []
        self._advanced_at = time.monotonic()

    def create_driver(self, components: WorkerComponents) -> WorkerDriver:
        schedule = self._follow_schedule()
        if components.index in self.attacker_indexes:
            from gradmesh.launcher.process_attacks import install_attacker_core

            components = install_attacker_core(components, schedule, self._run)
        return FaultyDriver(components, schedule)

    def attach(self, processes: WorkerProcesses, listener: LaunchListener) -> None:
        self._processes, self._listener = processes, listener
        self._directory.mkdir(exist_ok=True)
        self._followed = self._follow_schedule()
        self._schedule = self._followed.get_current()
        self._advanced_at = time.monotonic()
        self._update_pauses()

    def run_for(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        self._update_pauses()
        while time.monotonic() < deadline:
            progress = self._measure_progress()
            while (boundary := self._schedule.next_boundary) is not None and boundary <= progress:
                self._pass_boundary(boundary)
            time.sleep(_POLL_SECONDS)

    def is_held_down(self, index: int) -> bool:
        return self._schedule.is_held_down(index)

    def is_complete(self, finished: Collection[int], unfinished: Collection[int]) -> bool:
        is_blocked = self._schedule.is_blocked
        sources = [index for index in finished if not self._is_inactive(index)]
        return self._schedule.next_boundary is None and not any(
            not is_blocked(index, source) and not is_blocked(source, index)
            for index in unfinished
            if not self._is_inactive(index)
            for source in sources
        )

    def _follow_schedule(self) -> FollowedSchedule:
        schedule = FaultSchedule(self._plan, self._members)
        return FollowedSchedule(schedule, self._directory / "clock")

    def _is_inactive(self, index: int) -> bool:
        return self.is_held_down(index) or self._schedule.find_active(Pause, index) is not None

    def _measure_progress(self) -> float:
        """Return the fraction of the rounds that the typical worker has passed."""
        rows = self._run.process_table.rows[self._unimpaired_indexes]
        rows = rows[rows["is_active"]]
        positions: list[int] = rows["position"].tolist()
        progress = statistics.median_low(positions or [-1]) / self._total_rounds
        all_positions = self._run.process_table.rows["position"][: len(self._members)].tolist()
        if all_positions != self._positions:
            self._positions, self._advanced_at = all_positions, time.monotonic()
        stalled_timeouts = (time.monotonic() - self._advanced_at) / self._liveness_seconds
        boundary = self._schedule.next_boundary
        if boundary is not None and self._schedule.progress >= 0:
            return max(progress, boundary) if stalled_timeouts > _STALL_TIMEOUTS else progress
        if stalled_timeouts > _ABORT_TIMEOUTS and self._has_permanent_outage():
            raise GradmeshError(
                "the job cannot finish, because faults without an `end` leave no connected "
                "majority of the workers; give them an `end`, or resume without --faults"
            )
        return progress

    def _has_permanent_outage(self) -> bool:
        outages = (Kill, Pause, Partition)
        return any(isinstance(fault, outages) and fault.end is None for fault in self._plan.faults)

    def _pass_boundary(self, boundary: float) -> None:
        self._followed.pass_boundary()
        for rollback, index in self._schedule.iterate_targets(DiskRollback):
            if min(rollback.backup, rollback.start) == boundary:
                copy_log(self._run.get_state_directory(index), self._get_backup(rollback, index))
        kills = [*self._schedule.iterate_targets(Kill), *self._schedule.iterate_targets(DiskFault)]
        affected = [(fault, index) for fault, index in kills if fault.start == boundary]
        self._processes.kill_workers([index for _, index in affected])
        for fault, index in affected:
            if isinstance(fault, DiskFault):
                self._damage_disk(fault, index)
        self._followed.shared_count[0] += 1
        self._advanced_at = time.monotonic()
        self._update_pauses()
        for fault in self._plan.faults:
            if boundary in (fault.start, fault.end):
                verb = "begins" if fault.start == boundary else "ends"
                targets = ", ".join(map(str, (*fault.workers, *fault.sites)))
                self._listener.show_event(
                    f"fault {verb} at {boundary:.0%}: {fault.kind} ({targets})"
                )

    def _damage_disk(self, fault: DiskFault, index: int) -> None:
        directory = self._run.get_state_directory(index)
        self._run.process_table.rows["is_finished"][index] = False
        if isinstance(fault, DiskCorruption):
            corrupt_log(directory, self._rng)
        elif isinstance(fault, DiskRollback):
            copy_log(self._get_backup(fault, index), directory)
        else:
            erase_directory(directory)

    def _get_backup(self, fault: DiskRollback, index: int) -> Path:
        return self._directory / f"backup-{self._plan.faults.index(fault)}-{index}"

    def _update_pauses(self) -> None:
        indexes = [member.index for member in self._members]
        paused_indexes = [index for index in indexes if self._schedule.find_active(Pause, index)]
        pids = {pid for pid in map(self._processes.find_pid, paused_indexes) if pid}
        for pid in pids ^ self._paused_pids:
            send_signal(pid, signal.SIGSTOP if pid in pids else signal.SIGCONT)
        self._paused_pids = pids
        self._unimpaired_indexes = [index for index in indexes if not self._is_inactive(index)]
