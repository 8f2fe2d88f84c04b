"""The `LocalSolver` of a `TorchTrainer`."""

from collections.abc import Callable

from torch import Tensor

from gradmesh.gossip.steps import StepResult, StepTask
from gradmesh.pytorch.flat_module import FlatModule
from gradmesh.pytorch.gossip.local_steps import LocalSteps


class ModuleSolver:
    def __init__(
        self,
        flat_module: FlatModule,
        steps: LocalSteps,
        run_backward: Callable[[int, float], Tensor | float],
        seed: int,
    ) -> None:
        self._flat_module = flat_module
        self._steps = steps
        self._run_backward = run_backward
        self._seed = seed

    def run_steps(self, task: StepTask) -> StepResult:
        self._flat_module.seed_generators(self._seed, task.step_index)
        self._steps.start_round(task)
        losses: list[Tensor | float] = []
        while not self._steps.is_round_complete:
            losses.append(self._run_backward(task.step_index + len(losses), task.label_shift))
            self._steps.apply_step()
        return self._steps.finish_round(task, float(sum(losses)) / len(losses))

    def restore_state(self, solver_state: bytes) -> None:
        self._steps.restore_state(solver_state)
