"""The base class of learners that change only the gradients of another one."""

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Learner, LearnerState, Step


class LearnerWrapper:
    """Forwards every call of a `Learner` but `compute_gradient`."""

    def __init__(self, learner: Learner) -> None:
        self._learner = learner

    def apply_step(self, step: Step) -> None:
        self._learner.apply_step(step)

    def get_parameters(self) -> FloatVector:
        return self._learner.get_parameters()

    def save_state(self) -> LearnerState:
        return self._learner.save_state()

    def load_state(self, state: LearnerState) -> None:
        self._learner.load_state(state)
