"""What the core needs from a model and its optimizer.

Every worker has one `Learner`, and applies the same steps to it. All calls come from the queue
"learner", one at a time, and may block.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.protocol.wire.entries import Hyperparameters, Validation
from gradmesh.protocol.wire.layout import EncodedRows, TableRows
from gradmesh.protocol.wire.settings import Overrides


@dataclass(frozen=True, slots=True)
class ReferenceModel:
    """The parameters of an earlier checkpoint. Equal digests mean equal parameters.

    `read_parameters` returns None if the file is damaged or has been deleted.
    """

    digest: bytes
    read_parameters: Callable[[], FloatVector | None]


@dataclass(frozen=True, slots=True)
class GradientTask:
    """Asks for the mean gradient of `step_count` minibatches at the learner's current model.

    Attributes:
        step_index: The cursor before the first minibatch. It advances only when an entry has the
            gradient, so the same cursor can be requested again, also without a step in between.
        position: The number of steps of the schedule that the model has taken.
        needs_validation: Whether to evaluate the model, and `reference`, on the validation rows.
        has_zero_labels: Whether every row counts as having the label 0.
        is_ahead: Whether one more step will precede the one that has the gradient.
        is_lookahead: Whether only `Gradient.tables` is used. The latest other task had this model.
        max_seconds: After this time, the learner may end the gradient with fewer minibatches.
        overrides: The settings that the log has changed so far.
    """

    step_index: int
    step_count: int
    position: int
    needs_validation: bool = False
    reference: ReferenceModel | None = None
    has_zero_labels: bool = False
    is_ahead: bool = False
    is_lookahead: bool = False
    max_seconds: float = math.inf
    overrides: Overrides = field(default_factory=dict)


class Lookahead(NamedTuple):
    """Work for the next gradient, which a learner can do while the round is open.

    Attributes:
        used_count: The minibatches of this gradient that earlier work of this kind has covered.
        compute_part: Does a short part of it, and returns whether any is left.
        part_size: The minibatches in such a part.
    """

    used_count: int
    compute_part: Callable[[], bool]
    part_size: int = 1


@dataclass(frozen=True, slots=True)
class Gradient:
    """The result of a `GradientTask`.

    Attributes:
        values: The dense part of the mean gradient, as `VectorLayout` defines it. None if the shard
            has no rows.
        tables: The rest, with an item for each sparse table.
        next_step_index: The cursor after the minibatches that were consumed.
        weight: The worker's weight in the objective. It is not part of `values`.
        rate: The learning rate of the step at the task's position, in any constant unit.
        usage: Bits that mark the tensors and rows that have a gradient, or empty if all have one.
        rejected_file_count: The files of the shard that the worker cannot use.
        buffer_slices: The parts of the model that no optimizer trains, and that are no growth.
        has_expired_rows: Whether the shard has lost files since the previous cursor, so that
            earlier steps cannot be repeated.
        predicted_rate: For a task with zero labels, the label rate for which the model's scores are
            calibrated, or 0 if that is unknown.
        positive_rate: For that task, the true mean label of `counted_row_count` recent rows.
    """

    values: FloatVector | None
    loss: float
    next_step_index: int
    weight: float = 1.0
    rate: float = 1.0
    validation: Validation | None = None
    usage: bytes = b""
    hyperparameters: Hyperparameters | None = None
    rejected_file_count: int = 0
    has_expired_rows: bool = False
    buffer_slices: Sequence[slice] = ()
    tables: Sequence[TableRows] = ()
    lookahead: Lookahead | None = None
    predicted_rate: float = 0.0
    positive_rate: float = 0.0
    counted_row_count: float = 0.0


@dataclass(frozen=True, slots=True)
class Step:
    """One step of the optimizer. All but `step_index` is equal on every worker.

    Attributes:
        gradient: The dense part of the weighted mean over the contributors. The learner may
            overwrite and keep it, and `tables`, which have the rows that any contributor lists.
        position: That of the model before the step. It is below the job's rounds, and can be lower
            than the previous step's if the job was extended.
        step_index: This worker's cursor before the step.
        usage: The bitwise OR of the contributors' `Gradient.usage`.
        absent_shards: The first workers of the shards that the step lacks. A learner may suspend
            the regularizer on the table rows that only those have.
        overrides: As in `GradientTask`.
        shard_factors: The weight factor of each shard that repays a debt. It also applies to the
            regularizer on those rows.
    """

    gradient: FloatVector
    position: int
    step_index: int
    usage: bytes = b""
    hyperparameters: Hyperparameters | None = None
    absent_shards: Sequence[int] = ()
    tables: Sequence[TableRows | EncodedRows] = ()
    overrides: Overrides = field(default_factory=dict)
    shard_factors: Mapping[int, float] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class LearnerState:
    """A copy of everything that later steps depend on. Equal states must have equal bytes.

    Attributes:
        parameters: The model, which a reader without the learner's code can export.
        optimizer_parts: The rest. `load_state` gets their concatenation as one part.
        is_exact: False if the learner knows that it may differ from other workers. It then takes
            no part in certifying this checkpoint, and loads the certified one if that differs.
    """

    parameters: FloatVector
    optimizer_parts: Sequence[Buffer] = ()
    is_exact: bool = True


class Learner(Protocol):
    """A model, its optimizer and a shard. A new one has the job's initial state."""

    def compute_gradient(self, task: GradientTask) -> Gradient: ...

    def apply_step(self, step: Step) -> None:
        """Raise DivergenceError if the model would become non-finite."""
        ...

    def get_parameters(self) -> FloatVector:
        """Return the model, for reading until the next call of another method."""
        ...

    def save_state(self) -> LearnerState: ...

    def load_state(self, state: LearnerState) -> None:
        """Continue from any worker's `save_state`. The arrays of `state` are read-only."""
        ...
