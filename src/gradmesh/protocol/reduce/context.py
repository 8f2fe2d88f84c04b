"""The inputs that all roles of a round share."""

from dataclasses import dataclass

from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.reduce.clip_state import ClipState
from gradmesh.protocol.wire.entries import TERMS_PER_VERSION, EntryId
from gradmesh.protocol.wire.layout import VectorLayout, create_vector_layout
from gradmesh.protocol.wire.plans import RoundPlan
from gradmesh.protocol.wire.settings import ProtocolSettings


@dataclass(frozen=True, slots=True, eq=False)
class RoundContext:
    """The round that follows entry `head` in `term`. It is equal on every worker, and immutable.

    Attributes:
        present_mask: The voters of `head` that are not barred. Only they get roles in a new term.
        contributor_mask: The workers in the sum of `head`, also with a stale total or no rows.
        slow_mask: `RoundSum.slow` of `head`.
        term_length: `Header.term_length` of `head`, if that is of `term`.
    """

    settings: ProtocolSettings
    parameter_count: int
    roster: Roster
    term: int
    head: EntryId
    plan: RoundPlan
    clip_state: ClipState
    present_mask: int = 0
    contributor_mask: int = 0
    slow_mask: int = 0
    term_length: int = 0

    @property
    def layout(self) -> VectorLayout:
        return create_vector_layout(self.settings.tensors, self.parameter_count)

    @property
    def has_large_vectors(self) -> bool:
        return self.parameter_count >= self.settings.min_large_parameter_count

    @property
    def is_reconfiguring(self) -> bool:
        """Whether the next entry is a configuration change."""
        return self.term // TERMS_PER_VERSION != self.head.term // TERMS_PER_VERSION

    @property
    def needs_totals(self) -> bool:
        return self.plan.needs_gradients and not self.is_reconfiguring
