"""A simulated cluster of the gossip engine."""

from collections.abc import Callable

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport, audit_states
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.state import WorkerState, recover_state
from gradmesh.simulation.cluster import SimulatedCluster
from gradmesh.testing.scenario import Scenario
from gradmesh.testing.simulated_worker import SimulatedWorker


class Simulator(SimulatedCluster[SimulatedWorker, Scenario]):
    worker_type = SimulatedWorker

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
