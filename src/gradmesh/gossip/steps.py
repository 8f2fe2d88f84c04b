"""The boundary between the protocol and local training."""

from dataclasses import dataclass
from typing import Protocol

from gradmesh.arrays import FloatVector
from gradmesh.kernels.support import DENSE, Support

_REFINEMENT_STEP_DIVISOR = 8
_MIN_REFINEMENT_STEPS, _MAX_REFINEMENT_STEPS = 4, 8


@dataclass(frozen=True, slots=True)
class StepTask:
    """The local steps of one round.

    Attributes:
        model: The mixed model. The solver owns this array and may update it in place.
        correction: The vector to add to each minibatch gradient before the optimizer uses it.
            The solver owns this array too.
        schedule_round: The position on the cluster clock that selects the learning rate.
        step_index: The number of minibatches consumed so far, which is the data position.
        include_solver_state: Whether the result must carry the solver state for a checkpoint.
        direction_scale: The factor, at most 1, of the corrected gradient.
        min_step_count: Raises the configured number of minibatches, to hide a slow exchange.
        include_sensitivity: Whether the solver should estimate `label_sensitivity`, if it can.
        label_shift: What the solver should add to its shard's label rate, if it can.
        support: `model` and `correction` are zero outside it. Their memory is reused without being
            cleared, so any value that the solver writes outside it must be part of the result.
        is_refinement: Whether this is one of the short rounds that end a job of few, long rounds.
    """

    model: FloatVector
    correction: FloatVector
    schedule_round: int
    step_index: int
    include_solver_state: bool = False
    direction_scale: float = 1.0
    min_step_count: int = 1
    include_sensitivity: bool = False
    label_shift: float = 0.0
    support: Support = DENSE
    is_refinement: bool = False

    def count_steps(self, configured_count: int) -> int:
        """Return the number of minibatches for a solver that is set to `configured_count`."""
        count = max(configured_count, self.min_step_count)
        if self.is_refinement:
            reduced_count = max(_MIN_REFINEMENT_STEPS, count // _REFINEMENT_STEP_DIVISOR)
            return min(count, reduced_count, _MAX_REFINEMENT_STEPS)
        return count


@dataclass(frozen=True, slots=True)
class StepResult:
    """The outcome of a `StepTask`. The protocol owns both arrays afterwards.

    Attributes:
        model: The model after the local steps.
        gradient: The mean minibatch gradient of the round, without the correction.
        loss: The mean minibatch loss of the round.
        step_count: The number of minibatches consumed.
        solver_state: The input of `LocalSolver.restore_state`, if the task asked for it.
        label_sensitivity: The projection of the gradient's derivative with respect to the label
            rate, if the task asked for it.
    """

    model: FloatVector
    gradient: FloatVector
    loss: float
    step_count: int
    solver_state: bytes | None = None
    label_sensitivity: FloatVector | None = None


class LocalSolver(Protocol):
    """Runs local steps on one worker's data."""

    def run_steps(self, task: StepTask) -> StepResult:
        """Run one round. A non-finite result is allowed, but must not corrupt the solver state."""
        ...

    def restore_state(self, solver_state: bytes) -> None:
        """Load the state that an earlier `StepResult` carried."""
        ...
