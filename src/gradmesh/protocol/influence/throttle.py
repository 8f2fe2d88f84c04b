"""Holds a worker that was quarantined for an excessive outflow at its expected outflow.

Its data then still counts. Nobody pushes to it, so its net outflow is its latest declared one plus
what its receivers have accepted since. Each of them accepts as if all the others took the same.
"""

import math
from dataclasses import dataclass, field

import numpy as np

from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.influence.allowances import AllowanceTable
from gradmesh.protocol.influence.scale import InfluenceScale, Projection

# Receivers accept for this part of `network.reroute_rounds` after each term, which bounds their
# number however long the audit period is.
_WINDOW_EPOCHS = 2 / 3
# An outflow at its limit cannot turn, so it is built from many shares to average out their noise.
_FILL_RATE = 0.1
_MAX_FILL_RATE = 0.3


@dataclass(slots=True)
class _Budget:
    """`accepted` has what this receiver took after each of its own snapshots, by their index."""

    generation: int
    start_position: int
    snapshot_index: int = 0
    declared_outflow: Projection = field(default_factory=lambda: np.zeros(PROJECTION_SIZE))
    accepted: dict[int, Projection] = field(default_factory=dict)


class OutflowThrottle:
    def __init__(self, context: WorkerContext, allowances: AllowanceTable) -> None:
        self._context = context
        self._allowances = allowances
        self._budgets: dict[int, _Budget] = {}

    def read_terms(self, workers: set[int], now: float) -> None:
        """Start a new budget for each of `workers` that has declared a new complete term."""
        context, table = self._context, self._context.audit_table
        for worker in workers & context.membership.members.keys():
            budget, term = self._get_budget(worker), table.rows[worker]
            index = int(term["snapshot_index"])
            is_new = index > budget.snapshot_index and term["generation"] == budget.generation
            if is_new and term["is_complete"] and table.verify_rows(np.array([worker]), now):
                budget.snapshot_index, budget.start_position = (
                    index,
                    context.state.progress.position,
                )
                budget.declared_outflow = -np.nan_to_num(term["sketch"][:-1]).astype(np.float64)
                budget.accepted = {i: flow for i, flow in budget.accepted.items() if i >= index}

    def limit_share(
        self, peer: int, share: Projection, scale: InfluenceScale, max_fraction: float
    ) -> float:
        """Return the fraction of `share` to accept from `peer`, and count that as accepted."""
        context, network = self._context, self._context.settings.network
        budget = self._get_budget(peer)
        age_rounds = abs(context.state.progress.position - budget.start_position)
        if age_rounds > _WINDOW_EPOCHS * network.reroute_rounds:
            return 0.0
        receiver_count = network.neighbor_count * (1 + _WINDOW_EPOCHS)
        outflow = budget.declared_outflow + receiver_count * sum(budget.accepted.values())
        limit = self._allowances.get_expected_score(peer, scale, share)
        fraction = scale.compute_fraction(outflow, receiver_count * share, limit, peer)
        # A longer audit period has fewer windows in which to reach the limit.
        rate = _FILL_RATE * context.limits.audit_rounds / context.settings.generations.audit_rounds
        part_count = math.ceil(min(rate, _MAX_FILL_RATE) * int(WHOLE_FRACTION * fraction))
        fraction = min(part_count / WHOLE_FRACTION, max_fraction)
        index = context.state.ledger.snapshot_index
        budget.accepted[index] = budget.accepted.get(index, 0.0) + fraction * share
        return fraction

    def _get_budget(self, worker: int) -> _Budget:
        generation, start_position = self._context.state.ledger.accounts.history[-1]
        if worker not in self._budgets or self._budgets[worker].generation != generation.number:
            self._budgets[worker] = _Budget(generation.number, start_position)
        return self._budgets[worker]
