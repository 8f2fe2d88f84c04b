"""The input of the roots' computation."""

import heapq
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange.tally import (
    WEIGHT_TOLERANCE,
    Tally,
    compute_weight_errors,
    find_past_contributors,
    resize_tally,
)
from gradmesh.protocol.exchange.totals import Entry, Push, Total
from gradmesh.protocol.exchange.versions import RoundTimes, Version
from gradmesh.protocol.membership.roster import Roster, list_indexes

# The long-term weight only estimates the model's, so the job aims well inside its tolerance.
_ERROR_LIMITS: NDArray[np.float64] = np.array([[WEIGHT_TOLERANCE / 2], [WEIGHT_TOLERANCE]])


@dataclass(frozen=True, slots=True)
class ClosedRound:
    """What the leader has decided before it computes.

    Attributes:
        entries: Those of `pushes`, by worker index.
        connected_mask: The workers that have a path to the leader.
        optimizer_settings: The result of the leader's `RootOptimizer.propose_settings`.
        has_inherited_state: Whether this first round of a term has the state of `parent`.
    """

    term: int
    parent: Version
    pushes: list[Push]
    entries: dict[int, Entry]
    connected_mask: int
    roster: Roster
    times: RoundTimes
    next_term: int | None
    optimizer_settings: bytes = b""
    has_inherited_state: bool = False

    @property
    def member_mask(self) -> int:
        return self.roster.mask

    @property
    def totals(self) -> dict[int, Total]:
        return {index: entry.total for index, entry in self.entries.items() if entry.total}

    @property
    def row_count(self) -> int:
        return max(len(self.parent.state.tally), self.member_mask.bit_length())

    def find_present_rows(self) -> NDArray[np.bool_]:
        """A total without rows counts as absent if its worker should have some, or has had some.

        Such a total has a `loss` only if its worker had rows before an import.
        """
        has_rows = self.roster.membership.has_rows
        has_contributed = find_past_contributors(
            resize_tally(self.parent.state.tally, self.row_count)
        )
        is_present = np.zeros(self.row_count, bool)
        for i, total in self.totals.items():
            requires_rows = has_rows.get(i) or has_contributed[i] or total.loss
            is_present[i] = total.weight or not requires_rows
        return is_present

    def list_stale_empty_flags(self) -> list[int]:
        """Return the workers with `is_empty` whose totals show rows before an import."""
        indexes = np.flatnonzero(self.parent.state.tally["is_empty"]).tolist()
        entries = filter(None, map(self.entries.get, indexes))
        return [e.index for e in entries if e.total and e.total.loss and not e.total.weight]

    def select_added_or_empty_rows(self, tally: Tally) -> NDArray[np.bool_]:
        is_selected: NDArray[np.bool_] = tally["is_empty"].copy()
        is_selected[self.roster.membership.list_added_workers()] = True
        return is_selected

    def has_first_rows_of_new_member(self, tally: Tally) -> bool:
        """Return whether a step makes its `total_count` positive, which no rollback resets."""
        is_new = self.select_added_or_empty_rows(tally) & (tally["total_count"] == 0)
        entries = map(self.entries.get, np.flatnonzero(is_new).tolist())
        totals = (entry.total for entry in entries if entry and entry.total)
        return any(total.step_index == 0 < total.next_step_index < 2**32 for total in totals)

    def compute_excess_weight(self) -> float:
        """Return the absent members' weight in the objective, divided by that of the totals."""
        totals, membership = self.totals, self.roster.membership
        is_empty = resize_tally(self.parent.state.tally, self.row_count)["is_empty"]
        is_absent = ~(self.find_present_rows() | is_empty)
        absent_weight = math.fsum(
            membership.objective_weights.get(index, 1.0)
            for index in np.flatnonzero(is_absent).tolist()
            if index in self.roster.members
        )
        return absent_weight / (math.fsum(total.weight for total in totals.values()) or math.inf)

    def find_reached_round(self) -> int:
        """Return the highest round that an honest worker has synced."""
        liar_count = self.roster.attacker_count if self.roster.is_defended else 0
        return heapq.nlargest(liar_count + 1, (e.round for e in self.entries.values()))[-1]

    def compute_error_ratios(self, tally: Tally, *, is_final: bool = False) -> NDArray[np.float64]:
        """Return the weight errors that more rounds can reduce, as multiples of their limits.

        An absent member has none, except at the end: shortly after its departure, the model is
        between the optima with and without it.
        """
        errors = compute_weight_errors(tally, self.roster.members)
        absent = list_indexes(self.member_mask & ~self.connected_mask)
        is_present = self.find_present_rows()
        absent += [index for index in self.totals if not is_present[index]]
        has_left = is_final & (errors[1, absent] > WEIGHT_TOLERANCE)
        errors[0, absent], errors[1, absent] = 0, has_left * (1 - errors[1, absent])
        return errors / _ERROR_LIMITS
