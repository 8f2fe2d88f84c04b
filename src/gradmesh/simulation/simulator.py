"""A simulated cluster with its attackers, and what its disks hold."""

from dataclasses import replace

from gradmesh.arrays import FloatVector
from gradmesh.audit.offline import AuditReport
from gradmesh.audit.replay import audit_durable_states
from gradmesh.protocol import DurableState, recover_state
from gradmesh.simulation.attacks import AttackerCore, Coalition
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.network import ConnectedCluster
from gradmesh.simulation.scenario import Scenario


class Simulator(ConnectedCluster):
    def __init__(self, scenario: Scenario) -> None:
        attackers = FaultSchedule(scenario.faults, scenario.members).attacker_indexes
        core_types = dict.fromkeys(
            attackers, lambda *inputs: AttackerCore(self._coalition, *inputs)
        )
        super().__init__(replace(scenario, core_types={**core_types, **scenario.core_types}))
        self._coalition: Coalition = Coalition(
            lambda: self.schedule,
            scenario.create_attack_source or (lambda i, _: scenario.create_learner(i or 0)[0]),
        )

    def read_states(self) -> dict[int, DurableState]:
        """Return what the members' disks hold at this instant."""
        logs = {index: self.workers[index].read_records() for index in self.membership.members}
        return {index: recover_state(records) for index, records in logs.items() if records}

    def audit(self) -> AuditReport:
        return audit_durable_states(self.read_states(), self.membership.members)

    def get_final_models(self) -> dict[int, FloatVector]:
        states = self.read_states().items()
        return {index: state.version.state.model for index, state in states if state.final}
