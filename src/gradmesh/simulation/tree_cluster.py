"""A simulated cluster of the tree engine."""

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport
from gradmesh.audit.replay import audit_durable_states
from gradmesh.protocol import DurableState, recover_state
from gradmesh.simulation.network import ConnectedCluster
from gradmesh.simulation.tree_worker import SimulatedTreeWorker


class TreeSimulator(ConnectedCluster):
    worker_type = SimulatedTreeWorker

    def read_states(self) -> dict[int, DurableState]:
        """Return what the members' disks hold at this instant."""
        logs = {index: self.workers[index].read_records() for index in self.membership.members}
        return {index: recover_state(records) for index, records in logs.items() if records}

    def audit(self) -> AuditReport:
        return audit_durable_states(self.read_states(), self.membership.members)

    def get_final_models(self) -> dict[int, FloatVector]:
        states = self.read_states().items()
        return {index: state.version.state.model for index, state in states if state.final}
