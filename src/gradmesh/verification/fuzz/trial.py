"""Runs one case to its end, as an operator who heals a lasting fault only when that is needed."""

import dataclasses
import random
from collections import Counter
from functools import partial
from typing import NamedTuple

from gradmesh.protocol import Amendment
from gradmesh.simulation.cluster import SimulationError
from gradmesh.simulation.faults import ClockSkew, DiskRollback
from gradmesh.simulation.simulator import Simulator
from gradmesh.verification.fuzz.cases import FuzzCase
from gradmesh.verification.fuzz.injection import FaultInjector
from gradmesh.verification.fuzz.reachability import (
    can_spread_final_model,
    count_tolerated_restores,
    find_connected_workers,
    has_connected_quorum,
    is_quorum,
)
from gradmesh.verification.history import Finding, History
from gradmesh.verification.history.events import CompletionSent, Event, RoundPublished, Start, Write
from gradmesh.verification.history.formats import Header, VersionId
from gradmesh.verification.history.recorder import Recorder
from gradmesh.worker.observer import Observer

_AUDIT_PROBABILITY = 0.02
_BACKUP_PROBABILITY = 0.1
# In liveness timeouts.
_MAX_STALL_WITH_QUORUM = 20
_STALL_WITHOUT_QUORUM = 5
_ASSISTANCE_START_TIMEOUTS = 3
# After this many versions, a process that still counts itself as restarted excuses no stall.
_MAX_CATCH_UP_VERSIONS = 12
_MAX_VERSIONS_PER_ROUND = 100
_MAX_EVENT_COUNT = 2_000_000


class SignedVersion(NamedTuple):
    """`unavailable` has the workers that the faults kept from contributing to `leader`."""

    time: float
    leader: int
    header: Header
    unavailable: set[int]


class Trial:
    """What the checks need from a run, beside its history.

    Attributes:
        finished_workers: The workers that have had the final model, even if they lost it later.
        unsafe_versions: Those that were signed while the faults exceeded the job's tolerance.
    """

    def __init__(self, case: FuzzCase) -> None:
        self.case = case
        self.history = History()
        self._version_counts: dict[int, int] = {}
        # By worker index: the number of disk faults before its latest start and published round.
        self._started_fault_counts: Counter[int] = Counter()
        self._repaired_fault_counts: Counter[int] = Counter()
        self._amendments = list(case.scenario.amendments)
        scenario = dataclasses.replace(
            case.scenario, create_observer=self._create_observer, amendments=self._amendments
        )
        self.simulator = Simulator(scenario)
        self.simulator.queue.max_event_count = _MAX_EVENT_COUNT
        self.injector = FaultInjector(self.simulator, case.triggered_faults)
        self.unsafe_versions: set[VersionId] = set()
        self._start_timeout_count = 0
        self.findings: list[Finding] = []
        self.finished_workers: set[int] = set()
        self.versions: list[SignedVersion] = []
        self._rng = random.Random(scenario.seed)
        self._version_ids: set[VersionId] = set()
        self._changed_at = self._assisted_at = 0.0
        self._awaited_workers: set[int] = set()

    def run_until_finished(self) -> None:
        """Raise `SimulationError` or `EventLimitError` if the healed job does not finish."""
        simulator = self.simulator
        while self._has_transient_faults or not self._is_finished:
            version_count = len(self.versions)
            simulator.step()
            self.finished_workers.update(
                index for index, worker in simulator.workers.items() if worker.has_final_model()
            )
            if len(self.versions) > version_count:
                self._inspect_cluster()
            if self._has_transient_faults:
                self._changed_at = simulator.queue.now
            elif simulator.schedule.injected_faults:
                self._heal_if_stalled()
                self._assisted_at = simulator.queue.now
            else:
                self._assist_if_stalled()

    def list_log_messages(self, event: str) -> list[str]:
        workers = self.simulator.workers.values()
        return [log.message for worker in workers for _, log in worker.events if log.event == event]

    @property
    def _has_transient_faults(self) -> bool:
        schedule = self.simulator.schedule
        is_planned = schedule.progress >= 0 and schedule.next_boundary is not None
        return is_planned or self.injector.transient_count > 0

    @property
    def _is_finished(self) -> bool:
        return self.finished_workers.issuperset(self.simulator.membership.members)

    def _create_observer(self, index: int) -> Observer:
        return Recorder(index, partial(self._handle_event, index))

    def _handle_event(self, index: int, event: Event) -> None:
        self.history.events.setdefault(index, []).append(event)
        if isinstance(event, CompletionSent):
            self.finished_workers.add(index)
        elif isinstance(event, RoundPublished):
            self._repaired_fault_counts[index] = len(self.simulator.disk_faults)
        elif isinstance(event, Start):
            self._started_fault_counts[index] = len(self.simulator.disk_faults)
            self._version_counts[index] = 0
        elif isinstance(event, Write):
            self._version_counts[index] += event.version is not None
            self.injector.handle_write(event)
            if event.version and event.version.header.id not in self._version_ids:
                self._record_version(index, event.version.header)

    def _record_version(self, leader: int, header: Header) -> None:
        simulator, self._changed_at = self.simulator, self.simulator.queue.now
        connected = find_connected_workers(simulator, leader)
        working = {i for i in connected if not simulator.schedule.is_stalled(i, "gradients")}
        unavailable = simulator.workers.keys() - working
        self.versions.append(SignedVersion(simulator.queue.now, leader, header, unavailable))
        self._version_ids.add(header.id)
        timeout_count = len(self.list_log_messages("start_timeout"))
        has_timeout = timeout_count > self._start_timeout_count
        self._start_timeout_count = timeout_count
        if self._exceeds_tolerance(has_timeout=has_timeout):
            self.unsafe_versions.add(header.id)

    def _exceeds_tolerance(self, *, has_timeout: bool) -> bool:
        """A disk counts as damaged only from its worker's restart until that publishes a round.

        journal/vote-after-disk-loss.md shows why no protocol can prevent a loss in these cases.
        """
        scenario, membership = self.simulator.scenario, self.simulator.membership
        faults = [
            (fault, index)
            for count, (fault, index) in enumerate(self.simulator.disk_faults)
            if self._repaired_fault_counts[index] <= count < self._started_fault_counts[index]
        ]
        restored = {index for fault, index in faults if isinstance(fault, DiskRollback)}
        lost = {index for _, index in faults}.union(
            membership.list_waived_workers(0), membership.former_members if restored else ()
        )
        return bool(lost) and any(
            is_quorum(lost, earlier.members)
            or (has_timeout and len(restored) > count_tolerated_restores(earlier.members))
            for earlier in map(scenario.create_membership, range(membership.version + 1))
        )

    def _inspect_cluster(self) -> None:
        simulator, rng = self.simulator, self._rng
        rng.choice(list(simulator.workers.values())).get_status()
        if rng.random() < _AUDIT_PROBABILITY:
            self.findings += [Finding("audit", text) for text in simulator.audit().violations]
        if rng.random() < _BACKUP_PROBABILITY:
            self.injector.save_backups()
        if len(self.versions) > _MAX_VERSIONS_PER_ROUND * simulator.scenario.settings.rounds:
            raise SimulationError(f"the job has not ended after {len(self.versions)} versions")

    def _compute_max_wait(self) -> float:
        """A job waits for an absent worker to start, by the slowest clock."""
        faults = self.simulator.schedule.list_active_faults()
        clock_rate = min([1.0, *(fault.rate for fault in faults if isinstance(fault, ClockSkew))])
        return self.case.scenario.settings.network.start_timeout_seconds / clock_rate

    def _heal_if_stalled(self) -> None:
        simulator, network = self.simulator, self.case.scenario.settings.network
        seconds, timeout = simulator.queue.now - self._changed_at, network.liveness_timeout_seconds
        if seconds < _STALL_WITHOUT_QUORUM * timeout:
            return
        caught_up = {
            i for i, count in self._version_counts.items() if count > _MAX_CATCH_UP_VERSIONS
        }
        if self.finished_workers:
            can_progress = can_spread_final_model(simulator, self.finished_workers)
            problem = "a connected member got no final model"
        else:
            can_progress = has_connected_quorum(simulator, self.case.empty_workers, caught_up)
            problem = "a connected quorum made no version"
        if can_progress:
            if seconds < _MAX_STALL_WITH_QUORUM * timeout + self._compute_max_wait():
                return
            message = f"{problem} for {seconds:.0f} s"
            self.findings.append(
                Finding("availability", f"{message} from {self._changed_at:.2f} s")
            )
        for fault in list(simulator.schedule.injected_faults):
            simulator.remove_fault(fault)

    def _assist_if_stalled(self) -> None:
        """Start finished and required workers. Waive removed ones without a link to a member."""
        simulator, network = self.simulator, self.case.scenario.settings.network
        seconds = simulator.queue.now - max(self._changed_at, self._assisted_at)
        if seconds < _ASSISTANCE_START_TIMEOUTS * network.start_timeout_seconds:
            return
        self._assisted_at, membership = simulator.queue.now, simulator.membership
        statuses = filter(None, (worker.get_status() for worker in simulator.workers.values()))
        required = {index for status in statuses for index in status.term.required_workers}
        removed = required & self._awaited_workers & membership.former_members.keys()
        can_dial, members = membership.can_dial, membership.members
        if waived := [
            i for i in sorted(removed) if not any(can_dial(i, j) or can_dial(j, i) for j in members)
        ]:
            member, version = membership.former_members[waived[0]], membership.version + 1
            waiver = Amendment(version, "waive", member, waived_indexes=tuple(waived))
            self._amendments[membership.version :] = [(-1.0, waiver)]
        for worker in simulator.workers.values():
            if worker.last_status and (worker.index in required or worker.last_status.final_digest):
                worker.kill(is_power_loss=False)
        self._awaited_workers |= required
