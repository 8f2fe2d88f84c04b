"""What the log up to one entry prescribes for the next. `progress.ledger` derives it."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.wire.entries import CheckpointId, PlanSummary
from gradmesh.protocol.wire.pushes import Total
from gradmesh.protocol.wire.settings import Overrides


class PlannedCheckpoint(NamedTuple):
    """Every worker retains the state after entry `index`. `certified` is None until the log has it.

    `round` and `position` are those of the plan after that entry.
    """

    index: int  # type: ignore[assignment]
    round: int
    position: int
    certified: CheckpointId | None = None


@dataclass(frozen=True, slots=True, eq=False, kw_only=True)
class RoundPlan:
    """All workers with the same log have equal plans.

    Attributes:
        round: The number that workers publish once the entry is committed. It never falls.
        position: The steps of the schedule that the model has taken. A repair sets it back.
        model_number: Rises with every step, restore and extension, and with no other entry.
        min_model_number: The oldest model whose totals the round may use.
        has_overlap: Whether a total of the previous model is as good as one of this model.
        cursors: Each worker's number of consumed minibatches, by index. Later indexes have 0.
        needs_gradients: False once the model is final. Only no-ops follow then.
        needs_validation: Whether the workers evaluate the model on their validation rows.
        reference_index: The checkpoint whose model they evaluate too.
        awaited_mask: The workers for whose totals a round stays open until its deadline.
        required_mask: Those for which it stays open for the start timeout, connected or not.
        weight_factors: The `Total.weight_factor` of each worker for which it is not 1.
        checkpoints: Those to retain, by ascending index. A new one has the index of this entry or
            of its parent. The log before the second newest certified one may be discarded.
        is_final: Whether the last checkpoint is the result, and certified. Only an amendment that
            adds rounds makes it False again.
        restored_indexes: The checkpoint that each restore in the retained log has loaded.
        overrides: The settings that the log has changed so far.
    """

    round: int
    position: int
    model_number: int
    min_model_number: int
    cursors: NDArray[np.int64]
    checkpoints: tuple[PlannedCheckpoint, ...]
    has_overlap: bool = False
    needs_gradients: bool = True
    needs_validation: bool = False
    reference_index: int | None = None
    awaited_mask: int = 0
    required_mask: int = 0
    weight_factors: Mapping[int, float] = field(default_factory=dict)
    is_final: bool = False
    restored_indexes: Mapping[int, int] = field(default_factory=dict)
    overrides: Overrides = field(default_factory=dict)

    @property
    def fresh_model_number(self) -> int:
        """The oldest model whose totals are not late."""
        return max(self.min_model_number, self.model_number - self.has_overlap)

    def create_summary(self, entry_index: int) -> PlanSummary:
        restored_index, has_result = (
            self.restored_indexes.get(entry_index),
            not self.needs_gradients,
        )
        return PlanSummary(self.round, self.position, restored_index, has_result, self.is_final)

    def get_cursor(self, index: int) -> int:
        return int(self.cursors[index]) if index < len(self.cursors) else 0

    def accepts_total(self, index: int, total: Total) -> bool:
        """A total must be recent, and the next one at its worker's cursor or the last applied."""
        is_recent = self.min_model_number <= total.model_number <= self.model_number
        # Overlap makes a total one step old, but only a round that accepts late ones repeats it.
        may_repeat = self.min_model_number < self.fresh_model_number or not self.has_overlap
        cursor = self.get_cursor(index)
        is_adjacent = cursor == total.step_index or (may_repeat and cursor == total.next_step_index)
        is_forward = total.step_index <= total.next_step_index
        return self.needs_gradients and is_recent and is_adjacent and is_forward

    def list_certified_checkpoints(self) -> list[CheckpointId]:
        return [item.certified for item in self.checkpoints if item.certified]
