"""The inputs of a simulation."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.steps import LocalSolver
from gradmesh.simulation.scenario import BaseScenario


@dataclass(frozen=True, slots=True)
class Scenario(BaseScenario):
    """A job of the gossip engine.

    Attributes:
        create_solver: Called with the worker index at every start.
        core_type: Replaced by tests that plant bugs.
        core_types: The workers that run another core than `core_type`, by index.
        create_flipped_solver: As `create_solver`, on flipped labels. Some attacks need it.
    """

    create_solver: Callable[[int], LocalSolver]
    core_type: type[WorkerCore] = WorkerCore
    core_types: Mapping[int, type[WorkerCore]] = field(default_factory=dict)
    create_flipped_solver: Callable[[int], LocalSolver] | None = None

    def create_attack_solver(self, index: int, is_flipped: bool) -> LocalSolver:
        if not is_flipped:
            return self.create_solver(index)
        if self.create_flipped_solver is None:
            raise ValueError("an attack flips labels, but create_flipped_solver is not set")
        return self.create_flipped_solver(index)
