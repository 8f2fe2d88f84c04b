"""The interface that a model implements."""

from typing import Protocol, runtime_checkable

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.training.layout import ParameterLayout

# A job keeps the version that it was provisioned with: see `TorchTrainer.select_version`.
TRAINER_VERSION = 2


@runtime_checkable
class Trainer(Protocol):
    """A binary classifier whose whole state is one flat parameter vector.

    No method may modify or keep its arguments.
    """

    @property
    def layout(self) -> ParameterLayout:
        """The named tensors in the parameter vector."""
        ...

    def create_parameters(self, seed: int) -> FloatVector:
        """Return the initial float32 parameters. Equal seeds give equal parameters."""
        ...

    def compute_gradient(self, parameters: FloatVector, batch: Batch) -> tuple[float, FloatVector]:
        """Return the mean loss over `batch` plus the regularizer, and the gradient of that sum.

        If `batch` has weights, each row's loss is multiplied by its weight.
        `batch` has at least one row. The gradient is a new array of the dtype of `parameters`,
        which the caller overwrites.
        """
        ...

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        """Return the probability of label 1 for each row of `batch`."""
        ...


@runtime_checkable
class LossProvider(Protocol):
    """A `Trainer` whose validation loss does not include its regularizer."""

    def compute_loss(self, parameters: FloatVector, batch: Batch) -> float: ...
