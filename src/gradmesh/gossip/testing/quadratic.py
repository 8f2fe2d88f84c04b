"""Quadratic losses with known optima, for tests of the protocol."""

from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.gossip.steps import LocalSolver, StepResult, StepTask
from gradmesh.gossip.testing.scenario import Scenario
from gradmesh.protocol import Member, ProtocolSettings, Site
from gradmesh.simulation.weight_test import create_topology as create_topology
from gradmesh.training.config import TrainingConfig
from gradmesh.training.layout import ParameterLayout, TensorSpec
from gradmesh.training.solver import create_solver


@dataclass(frozen=True, slots=True)
class QuadraticSolver:
    """One full-gradient step a round on the loss `sum(curvature * (x - center)**2) / 2`."""

    center: FloatVector
    learning_rate: float
    curvature: FloatVector | float = 1.0

    def run_steps(self, task: StepTask) -> StepResult:
        gradient = self.curvature * (task.model - self.center)
        step_size = self.learning_rate * task.direction_scale
        model = task.model - step_size * (gradient + task.correction)
        loss = float(gradient @ (task.model - self.center)) / 2
        return StepResult(model, gradient, loss, 1, b"" if task.include_solver_state else None)

    def restore_state(self, solver_state: bytes) -> None:
        """Gradient descent has no state."""


def create_default_solver(index: int, worker_count: int, rounds: int) -> LocalSolver:
    """Return a solver with the default optimizer and schedule for the loss `|x - e_i|**2 / 2`."""
    center = np.eye(worker_count)[index]
    trainer: Any = SimpleNamespace(
        layout=ParameterLayout([TensorSpec("mean", (worker_count,))]),
        compute_gradient=lambda model, _: (1.0, model - center),
    )
    batch_source: Any = SimpleNamespace(read_batch=lambda _: SimpleNamespace(labels=[0]))
    return create_solver(trainer, batch_source, TrainingConfig(rounds=rounds))


def create_weight_test(
    settings: ProtocolSettings,
    topology: tuple[list[Site], list[Member]],
    learning_rate: float = 0.05,
    added_worker_count: int = 0,
    **options: Any,
) -> Scenario:
    """Give worker `i` the loss `|x - e_i|**2 / 2`. The model converges to the workers' weights."""
    sites, members = topology
    centers = np.eye(len(members) + added_worker_count)
    return Scenario(
        settings,
        sites,
        members,
        np.zeros(len(centers)),
        lambda index: QuadraticSolver(centers[index], learning_rate),
        **options,
    )
