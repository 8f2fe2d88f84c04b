"""A simulated cluster with its attackers, and what its disks hold."""

from dataclasses import replace

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport
from gradmesh.audit.replay import audit_durable_states
from gradmesh.protocol import StoredState
from gradmesh.simulation.attacks import AttackerCore, Coalition
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.network import ConnectedCluster
from gradmesh.simulation.scenario import Scenario


class Simulator(ConnectedCluster):
    def __init__(self, scenario: Scenario) -> None:
        attackers = FaultSchedule(scenario.faults, scenario.members).attacker_indexes
        node_types = dict.fromkeys(
            attackers, lambda *inputs: AttackerCore(self._coalition, *inputs)
        )
        super().__init__(replace(scenario, node_types={**node_types, **scenario.node_types}))
        self._coalition: Coalition = Coalition(
            lambda: self.schedule,
            scenario.create_attack_source or (lambda i, _: scenario.create_learner(i or 0)),
        )

    def read_states(self) -> dict[int, StoredState]:
        """Return what the members' disks hold at this instant."""
        states = {index: self.workers[index].read_state() for index in self.membership.members}
        return {index: state for index, state in states.items() if state}

    def audit(self) -> AuditReport:
        return audit_durable_states(self.read_states(), self.membership)

    def get_final_models(self) -> dict[int, FloatVector]:
        models = {index: self.workers[index].final_model for index in self.membership.members}
        return {index: model for index, model in models.items() if model is not None}
