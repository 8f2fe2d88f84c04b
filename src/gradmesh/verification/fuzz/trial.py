"""Runs one case to its end, as an operator who heals a lasting fault only when that is needed."""

import dataclasses
import random
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from gradmesh.protocol import ROUNDS_KEY, TERMS_PER_VERSION, Amendment, Overrides
from gradmesh.simulation.cluster import SimulationError
from gradmesh.simulation.faults import ClockSkew
from gradmesh.simulation.simulator import Simulator
from gradmesh.verification.fuzz.cases import FuzzCase
from gradmesh.verification.fuzz.injection import FaultInjector
from gradmesh.verification.fuzz.large_models import shrink_limits
from gradmesh.verification.fuzz.reachability import (
    can_spread_final_model,
    find_connected_workers,
    find_contributors,
    has_connected_quorum,
    is_quorum,
)
from gradmesh.verification.fuzz.replay import ArchivingRecorder, LogArchive
from gradmesh.verification.history import Finding, History, events
from gradmesh.verification.history.formats import EntryId, Header, decode_indexes
from gradmesh.worker.observer import Observer

_AUDIT_PROBABILITY = 0.02
_BACKUP_PROBABILITY = 0.1
# In liveness timeouts.
_MAX_STALL_WITH_QUORUM = 20
_STALL_WITHOUT_QUORUM = 5
_ASSISTANCE_START_TIMEOUTS = 3
# Once this many entries have counted its votes, an unverified start excuses no stall.
_MAX_UNVERIFIED_VOTES = 6
_MAX_ENTRIES_PER_ROUND = 100
_MAX_EVENT_COUNT = 2_000_000
# On links of limited bandwidth a round can take seconds, in which the workers' timers keep firing.
_BANDWIDTH_EVENT_FACTOR = 6


class LoggedEntry(NamedTuple):
    """`unavailable` has the workers that the faults kept from contributing to `leader`."""

    time: float
    leader: int
    header: Header
    unavailable: set[int]


class Trial:
    """What the checks need from a run, beside its history.

    Attributes:
        finished_workers: The workers that have had the final model, even if they lost it later.
        unsafe_entries: Those that were signed while the faults exceeded the job's tolerance.
        extension_term: The first term in which the finished job has been extended, or 0.
    """

    def __init__(self, case: FuzzCase) -> None:
        self.case = case
        self.history = History()
        self.archive = LogArchive()
        # By worker index: the votes that remain until its log must count as verified.
        self._unverified_votes: Counter[int] = Counter()
        # By worker index: the number of disk faults before its latest start and published round.
        self._started_fault_counts: Counter[int] = Counter()
        self._repaired_fault_counts: Counter[int] = Counter()
        scenario = dataclasses.replace(case.scenario, create_observer=self._create_observer)
        self.simulator = Simulator(scenario)
        factor = _BANDWIDTH_EVENT_FACTOR if scenario.bandwidth else 1
        self.simulator.queue.max_event_count = factor * _MAX_EVENT_COUNT
        self.injector = FaultInjector(self.simulator, case.triggered_faults)
        self.unsafe_entries: set[EntryId] = set()
        self.extension_term = 0
        self.findings: list[Finding] = []
        self.finished_workers: set[int] = set()
        self.entries: list[LoggedEntry] = []
        self._rng = random.Random(scenario.seed)
        self._entry_ids: set[EntryId] = set()
        self._changed_at = self._assisted_at = 0.0
        self._awaited_workers: set[int] = set()

    def run_until_finished(self, check_first_result: Callable[[], None] = lambda: None) -> None:
        """Raise `SimulationError` or `EventLimitError` if the healed job does not finish.

        `check_first_result` runs before a finished job is extended.
        """
        with shrink_limits(is_enabled=self.case.has_small_limits):
            self._run_steps()
            if self.case.extended_rounds:
                check_first_result()
                self._extend_job()
                self._run_steps()

    def _extend_job(self) -> None:
        """Start the members that have exited, until each has resumed the finished job."""
        simulator = self.simulator
        overrides: Overrides = {ROUNDS_KEY: self.case.extended_rounds}
        for fault in list(simulator.schedule.injected_faults):
            simulator.remove_fault(fault)
        member = simulator.scenario.members[0]
        simulator.issue_amendment(Amendment(0, "set", member, overrides=overrides))
        self.extension_term = simulator.membership.version * TERMS_PER_VERSION
        waiting = [simulator.workers[index] for index in simulator.membership.members]
        while waiting:
            for worker in waiting:
                if worker.last_status:
                    worker.kill(is_power_loss=False)
                worker.apply_amendments(simulator.membership.signed_amendments)
            waiting = [w for w in waiting if not w.node or w.is_paused or w.has_final_model()]
            simulator.queue.run_for(simulator.scenario.timing.round_seconds)
        self.finished_workers.clear()
        self._changed_at = simulator.queue.now
        self.injector.arm_faults(self.case.triggered_faults)

    def _run_steps(self) -> None:
        simulator = self.simulator
        while self._has_transient_faults or not self._is_finished:
            entry_count = len(self.entries)
            simulator.step()
            self.finished_workers.update(
                index for index, worker in simulator.workers.items() if worker.has_final_model()
            )
            if len(self.entries) > entry_count:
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
        return ArchivingRecorder(index, partial(self._handle_event, index), self.archive)

    def _handle_event(self, index: int, event: events.Event) -> None:
        self.history.events.setdefault(index, []).append(event)
        match event:
            case events.CompletionSent():
                self.finished_workers.add(index)
            case events.RoundPublished():
                self._repaired_fault_counts[index] = len(self.simulator.disk_faults)
            case events.Start():
                self._started_fault_counts[index] = len(self.simulator.disk_faults)
                self.simulator.queue.schedule(0, partial(self._record_start, index))
            case events.PushSent():
                self.injector.handle_push(index, event)
            case events.Write():
                self.injector.handle_write(event)
                for entry in event.entries:
                    if entry.id not in self._entry_ids:
                        self._record_entry(index, entry)

    def _record_start(self, index: int) -> None:
        worker = self.simulator.workers[index]
        if self._unverified_votes[index] or (worker.node and worker.log_condition != "intact"):
            self._unverified_votes[index] = _MAX_UNVERIFIED_VOTES

    def _record_entry(self, leader: int, entry: events.EntrySummary) -> None:
        simulator, self._changed_at = self.simulator, self.simulator.queue.now
        available = find_contributors(simulator, find_connected_workers(simulator, leader))
        unavailable = simulator.workers.keys() - available
        self.entries.append(LoggedEntry(simulator.queue.now, leader, entry.header, unavailable))
        self._entry_ids.add(entry.id)
        if entry.header.commits_parent:
            self._unverified_votes -= Counter(decode_indexes(entry.header.voters))
        if self._exceeds_tolerance():
            self.unsafe_entries.add(entry.id)

    def _exceeds_tolerance(self) -> bool:
        """A disk counts as damaged only from its worker's restart until that publishes a round.

        journal/vote-after-disk-loss.md shows why no protocol can prevent a loss in these cases.
        """
        membership = self.simulator.membership
        lost = {
            index
            for count, (_, index) in enumerate(self.simulator.disk_faults)
            if self._repaired_fault_counts[index] <= count < self._started_fault_counts[index]
        }.union(membership.list_waived_workers(0))
        return bool(lost) and any(
            is_quorum(lost, earlier.members)
            for earlier in map(membership.copy_version, range(membership.version + 1))
        )

    def _inspect_cluster(self) -> None:
        simulator, rng = self.simulator, self._rng
        rng.choice(list(simulator.workers.values())).get_status()
        if rng.random() < _AUDIT_PROBABILITY:
            self.findings += [Finding("audit", text) for text in simulator.audit().violations]
        if rng.random() < _BACKUP_PROBABILITY:
            self.injector.save_backups()
        if len(self.entries) > _MAX_ENTRIES_PER_ROUND * simulator.scenario.settings.rounds:
            raise SimulationError(f"the job has not ended after {len(self.entries)} entries")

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
        unverified = {
            index
            for index in self._unverified_votes
            if self.entries or simulator.workers[index].log_condition != "new"
        }
        if self.finished_workers:
            can_progress = can_spread_final_model(simulator, self.finished_workers)
            problem = "a connected member got no final model"
        else:
            can_progress = has_connected_quorum(simulator, self.case.empty_workers, unverified)
            problem = "a connected quorum made no entry"
        if can_progress:
            if seconds < _MAX_STALL_WITH_QUORUM * timeout + self._compute_max_wait():
                return
            message = f"{problem} for {seconds:.0f} s"
            self.findings.append(
                Finding("availability", f"{message} from {self._changed_at:.2f} s")
            )
        elif self._waive_dead_workers():
            return
        for fault in list(simulator.schedule.injected_faults):
            simulator.remove_fault(fault)

    def _waive_dead_workers(self) -> bool:
        """Return whether only workers that are down for good were required, for the first time."""
        simulator, required = self.simulator, self.simulator.find_required_workers()
        if required <= self._awaited_workers or not all(
            map(simulator.schedule.is_held_down, required)
        ):
            return False
        simulator.waive_workers(required)
        self._awaited_workers |= required
        self._changed_at = simulator.queue.now
        return True

    def _assist_if_stalled(self) -> None:
        """Start finished and required workers. Waive removed ones without a link to a member."""
        simulator, network = self.simulator, self.case.scenario.settings.network
        seconds = simulator.queue.now - max(self._changed_at, self._assisted_at)
        if seconds < _ASSISTANCE_START_TIMEOUTS * network.start_timeout_seconds:
            return
        self._assisted_at, membership = simulator.queue.now, simulator.membership
        required = simulator.find_required_workers()
        removed = required & self._awaited_workers & membership.former_members.keys()
        can_dial, members = membership.can_dial, membership.members
        linked = {i for i in removed if any(can_dial(i, j) or can_dial(j, i) for j in members)}
        # A worker exits once a quorum has its log, so it cannot replace that quorum's lost disks.
        if waived := removed if self._exceeds_tolerance() else removed - linked:
            simulator.waive_workers(waived)
        for worker in simulator.workers.values():
            if worker.node and not worker.node.links.live_links:
                # All workers that it knows may have been replaced.
                worker.apply_amendments(membership.signed_amendments)
            if worker.last_status and (worker.index in required or worker.last_status.final_digest):
                worker.kill(is_power_loss=False)
        self._awaited_workers |= required
