"""The inputs that all roles of a round share."""

from dataclasses import dataclass

from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.reduce.clip_state import ClipState
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.plans import RoundPlan
from gradmesh.protocol.wire.settings import ProtocolSettings


@dataclass(frozen=True, slots=True, eq=False)
class RoundContext:
    """The round that follows entry `head` in `term`. It is equal on every worker, and immutable."""

    settings: ProtocolSettings
    parameter_count: int
    roster: Roster
    term: int
    head: EntryId
    plan: RoundPlan
    clip_state: ClipState
