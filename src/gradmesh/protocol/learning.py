"""What the protocol needs from a model: gradients at every worker, and steps at the root.

The driver calls a `GradientSource` and a `RootOptimizer` on different threads, and they may run at
the same time. Neither may modify a model that it is given.
"""

from dataclasses import dataclass, field
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.protocol.settings import ProtocolSettings

# The number and the size of the blocks that an optimizer skips without a gradient, for each tensor.
BlockShapes = tuple[tuple[int, int], ...]
# A restart without state loses 1.5 steps, which are 1.5% of a quartic schedule of this length.
_DEFAULT_REPLICATED_ROUNDS = 512
# A momentum of 0.9 damps the oscillation from a reused total by only 5% a round.
_SYNCHRONOUS_ROUNDS = 128


@dataclass(frozen=True, slots=True)
class GradientTask:
    """Asks for the mean gradient of `step_count` minibatches, all at `model`.

    Attributes:
        step_index: The data position of the first minibatch. It advances only when a version has
            applied a gradient, so the same position can be requested again.
        position: The number of steps of the schedule that `model` has taken.
        needs_validation: Whether to evaluate `model` on the validation rows too.
        has_zero_labels: Whether every row counts as having the label 0.
    """

    model: FloatVector
    step_index: int
    step_count: int
    position: int
    needs_validation: bool = False
    has_zero_labels: bool = False


@dataclass(frozen=True, slots=True)
class Gradient:
    """The result of a `GradientTask`.

    Attributes:
        values: The mean gradient, which the receiver overwrites and keeps. None without rows.
        next_step_index: The data position after the minibatches that were consumed.
        weight: The worker's weight in the objective. It is not part of `values`.
        validation_loss: The mean loss on the validation rows, without the regularizer.
        validation_revision: Changes whenever the source selects other validation rows.
        rejected_file_count: The files of the worker's shard that it does not train on.
    """

    values: FloatVector | None
    loss: float
    next_step_index: int
    weight: float = 1.0
    validation_loss: float | None = None
    validation_revision: int = field(default=0, kw_only=True)
    rejected_file_count: int = field(default=0, kw_only=True)


class GradientSource(Protocol):
    def compute_gradient(self, task: GradientTask) -> Gradient: ...


class RootOptimizer(Protocol):
    """Each worker has one. It holds state only while its worker is a root."""

    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        """Return the vector to subtract from `model`. `gradient` may be overwritten or returned.

        `gradient` is the weighted mean over the workers. `position` is below the job's rounds. It
        falls when the last part of the schedule is repeated.
        """
        ...

    def get_rate_factor(self, position: int) -> float:
        """Return the learning rate at `position` as a fraction of its peak."""
        ...

    def export_state(self) -> Buffer | None:
        """Return the state for another leader, or None. It can be called after every step."""
        ...

    def load_state(self, state: Buffer | None) -> None:
        """Continue from another worker's `export_state`, or release all state if given None."""
        ...

    def discard_momentum(self) -> None:
        """Forget at least the directions of earlier gradients, after a rollback of their steps."""
        ...

    def is_reproducible(self) -> bool:
        """Return whether its steps have the same bits on every processor."""
        ...

    def matches_state(self, state: Buffer, expected: Buffer | None = None) -> bool:
        """Return whether another root's `export_state` equals `expected`, within rounding.

        `expected` is a result of this optimizer's `export_state`, by default the current one.
        """
        ...

    def export_summary(self) -> bytes:
        """Return the few bytes of state that every version carries, and no failover loses."""
        ...

    def load_summary(self, summary: bytes) -> None:
        """Continue from a version's summary. That of the initial version is empty."""
        ...

    def restore_summary(self, summary: bytes) -> None:
        """Return to an earlier version's summary, as far as it describes discarded steps."""
        ...

    def propose_settings(self) -> bytes:
        """Return what the leader's own training loop decides about its next step. Never blocks."""
        ...

    def load_settings(self, proposal: bytes) -> None:
        """Follow the leader's `propose_settings`, within limits. Raise ValueError if malformed."""
        ...


@runtime_checkable
class ExactStepOptimizer(Protocol):
    """A `RootOptimizer` whose step is neither rounded nor limited at `exact_indexes`.

    Statistics such as BatchNorm's variances can differ by too much to share an exponent.
    """

    exact_indexes: NDArray[np.intp]


def get_exact_indexes(optimizer: RootOptimizer) -> NDArray[np.intp]:
    return getattr(optimizer, "exact_indexes", np.zeros(0, np.intp))


def get_block_shapes(optimizer: RootOptimizer) -> BlockShapes:
    return getattr(optimizer, "block_shapes", ())


def get_replicated_rounds(optimizer: RootOptimizer) -> int:
    """Return the number of final rounds in which every version has the optimizer's state.

    It is 0 only for an optimizer that soon recovers from a lost state, and from reused totals.
    """
    return getattr(optimizer, "replicated_rounds", _DEFAULT_REPLICATED_ROUNDS)


def apply_optimizer_traits(
    settings: ProtocolSettings, optimizer: RootOptimizer
) -> ProtocolSettings:
    """Apply the optional `min_share_bits` and `replicated_rounds`, which all workers share."""
    bits = max(settings.tracking.share_bits, getattr(optimizer, "min_share_bits", 0))
    replicated_rounds = get_replicated_rounds(optimizer)
    return replace(
        settings,
        tracking=replace(settings.tracking, share_bits=bits),
        replicated_rounds=replicated_rounds,
        synchronous_rounds=min(_SYNCHRONOUS_ROUNDS, replicated_rounds) * has_moments(optimizer),
    )


def has_moments(optimizer: RootOptimizer) -> bool:
    """Return whether a gradient can affect later steps too."""
    return getattr(optimizer, "has_moments", True)


def has_transferable_state(optimizer: RootOptimizer) -> bool:
    """Return whether its state is valid for an earlier model, because it copies no parameters."""
    return getattr(optimizer, "has_transferable_state", False)


def has_loop_settings(optimizer: RootOptimizer) -> bool:
    """Return whether a round's settings are known only once its worker has computed a gradient."""
    return getattr(optimizer, "has_loop_settings", False)


def has_unscheduled_rates(optimizer: RootOptimizer) -> bool:
    """Return whether its summary shows rates that `get_rate_factor` does not predict."""
    return hasattr(optimizer, "has_unscheduled_rates") and optimizer.has_unscheduled_rates()


def compute_rate_ratio(optimizer: RootOptimizer, position: int) -> float:
    """Return the factor by which its loaded summary and settings scale the scheduled rate."""
    return getattr(optimizer, "compute_rate_ratio", lambda _: 1.0)(position)


class RestartableOptimizer(Protocol):
    """A `RootOptimizer` whose job can roll back to its initial model."""

    def create_initial_model(self) -> FloatVector: ...
