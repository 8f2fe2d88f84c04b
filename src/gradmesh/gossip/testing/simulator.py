"""A simulated cluster of the gossip engine."""

from collections.abc import Callable
from functools import partial

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport, audit_states
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.state import WorkerState, recover_state
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.gossip.testing.simulated_worker import SimulatedWorker
from gradmesh.simulation.cluster import SimulatedCluster
from gradmesh.simulation.faults import PowerLoss


class Simulator(SimulatedCluster[SimulatedWorker, Scenario]):
    worker_type = SimulatedWorker

    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self._arrival_times: dict[tuple[int, int, bool], float] = {}
        self._connections: dict[tuple[int, int], object] = {}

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

    def read_states(self) -> dict[int, WorkerState]:
        """Return what the members' disks hold at this instant."""
        states = {index: self.read_state(index) for index in self.membership.members}
        return {index: state for index, state in states.items() if state}

    def read_state(self, index: int) -> WorkerState | None:
        records = self.workers[index].read_records()
        return recover_state(records) if records else None

    def audit(self) -> AuditReport:
        return audit_states(self.read_states(), self.membership.members)

    def get_final_models(self) -> dict[int, FloatVector]:
        states = self.read_states()
        return {index: state.model for index, state in states.items() if state.progress.is_finished}

    def transmit(self, sender: int, receiver: int, is_request: bool, payload: bytes) -> None:
        link = (sender, receiver) if is_request else (receiver, sender)
        self._record_message(*link, payload)
        latency = self._sample_latency(sender, receiver)
        if self.schedule.sample_cut(self._rng):
            return
        # A connection delivers in order, unless a fault delays a message.
        direction, now = (sender, receiver, is_request), self.queue.now
        arrival_time = max(now + latency, self._arrival_times.get(direction, 0) + 1e-9)
        self._arrival_times[direction], self._connections[link] = arrival_time, None
        for delay in self.schedule.sample_delays(sender, receiver, self._rng):
            deliver = partial(self._deliver_message, sender, receiver, is_request, payload)
            self.queue.schedule(arrival_time - now + delay, deliver)

    def close_connections(self, index: int, *, is_silent: bool) -> None:
        """The kernel tells the peers of a process that has ended, unless it has lost power."""
        for dialer, target in [link for link in self._connections if index in link]:
            del self._connections[dialer, target]
            peer = target if dialer == index else dialer
            if not is_silent and not self.schedule.is_blocked(index, peer):
                last_arrival = self._arrival_times.get((index, peer, dialer == index), 0)
                delay = max(self._get_latency(index, peer), last_arrival + 1e-9 - self.queue.now)
                close = self.workers[peer].close_connection
                self.queue.schedule(delay, partial(close, index, is_dialed=dialer == peer))

    def _deliver_message(
        self, sender: int, receiver: int, is_request: bool, payload: bytes
    ) -> None:
        worker = self.workers[receiver]
        if worker.core:
            worker.receive(sender, is_request, payload)
        elif is_request and not self.schedule.find_active(PowerLoss, receiver):
            # The machine refuses the connection. Without power, it would not answer at all.
            self.workers[sender].fail_link(receiver)
