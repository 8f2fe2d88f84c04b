"""A whole cluster in one process, on simulated time. A seed reproduces a run exactly."""

import random
import statistics
from collections.abc import Callable
from functools import partial

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport, audit_states
from gradmesh.errors import GradmeshError
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.state import WorkerState, recover_state
from gradmesh.storage.segments import CorruptLogError, read_live_segment
from gradmesh.testing.event_queue import EventQueue
from gradmesh.testing.fault_schedule import FaultSchedule
from gradmesh.testing.faults import DiskCorruption, DiskFault, DiskRollback, Kill, PowerLoss
from gradmesh.testing.scenario import Scenario
from gradmesh.testing.simulated_disk import SimulatedDisk
from gradmesh.testing.simulated_worker import SimulatedWorker

# If faults hold the clock still for this many liveness timeouts, the next fault boundary is due.
_STALL_TIMEOUTS = 4
_GIVE_UP_TIMEOUTS = 200


class SimulationError(GradmeshError):
    """A worker broke a dial rule, or the job stopped making progress."""


class Simulator:
    """The network, the faults and the operator of a scenario.

    Attributes:
        progress: The fraction of the rounds that the typical worker has passed.
        sent_bytes: The size of all messages, as sent.
    """

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.queue = EventQueue()
        self.schedule = FaultSchedule(scenario.faults, scenario.members)
        self.membership = scenario.create_membership()
        self.workers: dict[int, SimulatedWorker] = {}
        self.progress = -1.0
        self.sent_bytes = 0
        self._rng = random.Random(scenario.seed)
        self._sites = {member.index: member.site for member in scenario.members}
        self._dial_rules = scenario.create_membership()
        self._arrival_times: dict[tuple[int, int, bool], float] = {}
        self._backups: dict[tuple[DiskRollback, int], SimulatedDisk] = {}
        self._advanced_at = 0.0
        for member in scenario.members:
            self._add_worker(member.index)

    @property
    def is_finished(self) -> bool:
        """Whether every member that a fault does not hold back for good has finished."""
        if self.schedule.next_boundary is not None:
            return False
        members = self.membership.members
        workers = [self.workers[index] for index in members if not self.schedule.is_attacker(index)]
        finished = [w for w in workers if w.phase == Phase.FINISHED or w.last_status]
        return bool(finished) and all(
            worker in finished or not self._can_reach_result(worker, finished) for worker in workers
        )

    @property
    def is_settled(self) -> bool:
        """Whether no push and no reset is pending among the finished workers that run."""
        cores = {
            index: worker.core
            for index, worker in self.workers.items()
            if worker.core and worker.phase == Phase.FINISHED and not worker.is_paused
        }
        if any(core.find_unsettled_workers() & cores.keys() for core in cores.values()):
            return False
        # A settlement reaches the sender's disk only with its next commit.
        states = filter(None, map(self.read_state, cores))
        links = (link for state in states for link in state.ledger.accounts.outbound.items())
        return not any(link.pending and peer in cores for peer, link in links)

    def run(self, after_step: Callable[[], None] = lambda: None) -> None:
        """Run until `train` would stop the workers: finished, and settled or timed out."""
        self.run_until_finished(after_step)
        deadline = self.queue.now + self.scenario.settings.network.linger_seconds
        while not self.is_settled and self.queue.now < deadline:
            self.queue.run_for(self.scenario.timing.round_seconds)

    def run_until_finished(self, after_step: Callable[[], None] = lambda: None) -> None:
        """Run until `is_finished`. `after_step` is called about once a round."""
        while not self.is_finished:
            self.step()
            after_step()

    def step(self) -> None:
        self.queue.run_for(self.scenario.timing.round_seconds)
        self._update_progress()
        for boundary in self.schedule.advance(self.progress):
            self._apply_faults(boundary)
        self._issue_amendments()

    def read_states(self) -> dict[int, WorkerState]:
        """Return what the members' disks hold at this instant."""
        states = {index: self.read_state(index) for index in self.membership.members}
        return {index: state for index, state in states.items() if state}

    def read_state(self, index: int) -> WorkerState | None:
        try:
            segment = read_live_segment(self.workers[index].disk)
        except CorruptLogError:
            return None
        return recover_state(segment.records) if segment and segment.records else None

    def audit(self) -> AuditReport:
        return audit_states(self.read_states(), self.membership.members)

    def get_final_models(self) -> dict[int, FloatVector]:
        states = self.read_states()
        return {index: state.model for index, state in states.items() if state.progress.is_finished}

    def _can_reach_result(self, worker: SimulatedWorker, finished: list[SimulatedWorker]) -> bool:
        index, is_blocked = worker.index, self.schedule.is_blocked
        if worker.is_paused or worker.disk.is_full or self.schedule.is_held_down(index):
            return False
        return any(
            not is_blocked(index, w.index) and not is_blocked(w.index, index) for w in finished
        )

    def _add_worker(self, index: int) -> None:
        self.workers[index] = SimulatedWorker(
            index, self.scenario, self.membership.version, self.queue, self.schedule, self._transmit
        )
        self.workers[index].schedule_start()

    def _update_progress(self) -> None:
        published = (worker.core and worker.core.published for worker in self.workers.values())
        positions = [p.progress.position for p in published if p and p.phase >= Phase.TRAINING]
        progress = (
            statistics.median_low(positions or [-1]) / self.scenario.settings.published_rounds
        )
        timeout = self.scenario.settings.network.liveness_timeout_seconds
        timeout *= 1 + len(self.workers) // 128
        stalled_timeouts = (self.queue.now - self._advanced_at) / timeout
        boundary = self.schedule.next_boundary
        if boundary is not None and self.progress >= 0 and stalled_timeouts > _STALL_TIMEOUTS:
            progress = max(progress, boundary)
        if progress > self.progress and progress >= 0:
            self.progress, self._advanced_at = progress, self.queue.now
        elif stalled_timeouts > _GIVE_UP_TIMEOUTS:
            phases = {index: worker.phase.name for index, worker in self.workers.items()}
            raise SimulationError(f"the job made no progress after {self.progress:.0%}: {phases}")

    def _apply_faults(self, boundary: float) -> None:
        for rollback, index in self.schedule.iterate_targets(DiskRollback):
            if min(rollback.backup, rollback.start) == boundary:
                self._backups[rollback, index] = self.workers[index].disk.copy()
        for kill, index in self.schedule.iterate_targets(Kill):
            if kill.start == boundary:
                self.workers[index].kill(is_power_loss=isinstance(kill, PowerLoss))
        for fault, index in self.schedule.iterate_targets(DiskFault):
            if fault.start == boundary:
                self._damage_disk(fault, self.workers[index])
        for worker in self.workers.values():
            worker.update_faults()

    def _damage_disk(self, fault: DiskFault, worker: SimulatedWorker) -> None:
        worker.kill(is_power_loss=True)
        if isinstance(fault, DiskRollback):
            worker.disk = self._backups.pop((fault, worker.index))
        elif isinstance(fault, DiskCorruption):
            worker.disk.corrupt()
        else:
            worker.disk.erase()

    def _issue_amendments(self) -> None:
        """Act as the operator, who hands every amendment to one running member until it has it."""
        amendments = self.scenario.amendments
        version = self.membership.version
        if version < len(amendments) and amendments[version][0] <= self.progress:
            self.membership = self.scenario.create_membership(version + 1)
            amendment = amendments[version][1]
            if amendment.action == "add":
                member = amendment.member
                self._dial_rules.members[member.index] = member
                self._sites[member.index] = member.site
                self._add_worker(member.index)
        if signed := self.membership.signed_amendments:
            worker = self.workers[min(self.membership.members)]
            worker.dispatch(lambda core: core.handle_amendments(signed))

    def _transmit(self, sender: int, receiver: int, is_request: bool, payload: bytes) -> None:
        dialer, target = (sender, receiver) if is_request else (receiver, sender)
        if not self._dial_rules.can_dial(dialer, target):
            raise SimulationError(f"worker {dialer} used a link to {target}, which it may not dial")
        self.sent_bytes += len(payload)
        timing, now = self.scenario.timing, self.queue.now
        is_local = self._sites[sender] == self._sites[receiver]
        latency = timing.local_latency_seconds if is_local else timing.remote_latency_seconds
        latency *= 1 + timing.jitter * self._rng.uniform(-1, 1)
        if self.schedule.sample_cut(self._rng):
            return
        # A connection delivers in order, unless a fault delays a message.
        connection = (sender, receiver, is_request)
        arrival_time = max(now + latency, self._arrival_times.get(connection, 0) + 1e-9)
        self._arrival_times[connection] = arrival_time
        for delay in self.schedule.sample_delays(sender, receiver, self._rng):
            deliver = partial(self._deliver_message, sender, receiver, is_request, payload)
            self.queue.schedule(arrival_time - now + delay, deliver)

    def _deliver_message(
        self, sender: int, receiver: int, is_request: bool, payload: bytes
    ) -> None:
        worker = self.workers[receiver]
        if worker.core:
            worker.receive(sender, payload)
        elif is_request and not self.schedule.find_active(PowerLoss, receiver):
            # The machine refuses the connection. Without power, it would not answer at all.
            self.workers[sender].fail_link(receiver)
