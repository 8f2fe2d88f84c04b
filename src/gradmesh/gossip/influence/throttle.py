"""Holds the workers that were quarantined for an excessive outflow at their expected outflow.

Their data then still counts. They can push to each other, so only the sum of their outflows is
meaningful, and they share one budget. No honest worker pushes to them, so that sum is the latest
declared one plus what their receivers have accepted since. Each receiver accepts from each sender
as if all the others took the same.
"""

import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import Rows
from gradmesh.gossip.influence.allowances import AllowanceTable
from gradmesh.gossip.influence.quarantine import Quarantine
from gradmesh.gossip.influence.scale import InfluenceScale, Projection
from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.kernels.vectors import PROJECTION_SIZE

# Receivers accept for this part of `network.reroute_rounds` after each term, which bounds their
# number however long the audit period is.
_WINDOW_EPOCHS = 2 / 3
# An outflow at its limit cannot turn, so it is built from many shares to average out their noise.
_FILL_RATE = 0.1
_MAX_FILL_RATE = 0.3
# The expected outflow is 0.3 to 0.4 of the limit for an accusation. This part needs no reset.
_TOLERATED_EXCESS = 0.6


@dataclass(slots=True)
class _Budget:
    """What the throttled workers have declared and pushed in one generation.

    Attributes:
        mean_outflow: Their mean net outflow at `snapshot_index`.
        is_exceeded: Whether `mean_outflow` is over the limit for an accusation.
        accepted: By sender, what this receiver took after each of its own snapshots.
    """

    generation: int
    start_position: int
    snapshot_index: int = 0
    mean_outflow: Projection = field(default_factory=lambda: np.zeros(PROJECTION_SIZE))
    is_exceeded: bool = False
    accepted: dict[int, dict[int, Projection]] = field(default_factory=dict)


class OutflowThrottle:
    """`measure_excess` gives the ratio of a worker's net outflow to its limit."""

    def __init__(
        self,
        context: WorkerContext,
        allowances: AllowanceTable,
        quarantine: Quarantine,
        measure_excess: Callable[[int, Projection], float],
    ) -> None:
        self._context = context
        self._allowances = allowances
        self._quarantine = quarantine
        self._measure_excess = measure_excess
        self._budget = _Budget(-1, 0)

    def read_terms(self, now: float) -> None:
        """Start a new budget once all throttled workers have completed a term for one snapshot."""
        context, budget, workers = self._context, self._get_budget(), self._find_senders()
        if not workers:
            return
        terms = context.audit_table.get_rows(np.array(workers))
        index = int(terms["snapshot_index"].max())
        is_usable = terms["is_complete"] & (terms["snapshot_index"] == index)
        is_usable &= terms["generation"] == budget.generation
        is_new = index > budget.snapshot_index and is_usable.all()
        if not (is_new and context.audit_table.verify_rows(np.array(workers), now)):
            return
        outflows = _get_outflows(terms)
        budget.snapshot_index, budget.start_position = index, context.state.progress.position
        budget.mean_outflow = outflows.mean(axis=0)
        budget.accepted = {
            sender: {i: flow for i, flow in flows.items() if i >= index}
            for sender, flows in budget.accepted.items()
        }
        was_exceeded = budget.is_exceeded
        budget.is_exceeded = self._measure_mean_excess(workers, budget.mean_outflow) > 1
        # The first excess may have gone to a colluder that is accused for the same snapshot.
        if was_exceeded and budget.is_exceeded:
            for worker, outflow in zip(workers, outflows, strict=True):
                if self._measure_excess(worker, outflow) > 1:
                    self._quarantine.accuse_worker(worker, "protocol_violation")

    def is_reset_needed(self) -> bool:
        """Return whether a newly throttled worker's outflow is too much for the shared budget."""
        if not (workers := self._find_senders()):
            return False
        terms = self._context.audit_table.get_rows(np.array(workers))
        outflows = _get_outflows(terms[terms["generation"] == self._get_budget().generation])
        if len(workers) == 1:
            return len(outflows) == 1
        mean_outflow = outflows.sum(axis=0) / len(workers)
        return self._measure_mean_excess(workers, mean_outflow) > _TOLERATED_EXCESS

    def compute_label_shift(self, scale: InfluenceScale) -> float:
        """Return the shift of every other worker's label rate that restores the job's."""
        members, senders = self._context.membership.members, self._find_senders()
        quarantined = self._quarantine.reasons.keys() & members.keys()
        mean_outflow = self._get_budget().mean_outflow
        missing = sum(
            self._allowances.compute_missing_deviation(w, scale, (w in senders) * mean_outflow)
            for w in sorted(quarantined)
        )
        return missing / max(1, len(members) - len(quarantined))

    def limit_share(
        self, peer: int, share: Projection, scale: InfluenceScale, max_fraction: float
    ) -> float:
        """Return the fraction of `share` to accept from `peer`, and count that as accepted."""
        context, network = self._context, self._context.settings.network
        budget, workers = self._get_budget(), self._find_senders()
        age_rounds = abs(context.state.progress.position - budget.start_position)
        if age_rounds > _WINDOW_EPOCHS * network.reroute_rounds or peer not in workers:
            return 0.0
        receiver_count = network.neighbor_count * (1 + _WINDOW_EPOCHS)
        accepted = budget.accepted.setdefault(peer, {})
        outflow = budget.mean_outflow + receiver_count * sum(accepted.values())
        scores = [self._allowances.get_expected_score(worker, scale, share) for worker in workers]
        limit = sum(scores) / len(scores)
        fraction = scale.compute_fraction(outflow, receiver_count * share, limit, peer)
        # A longer audit period has fewer windows in which to reach the limit.
        rate = _FILL_RATE * context.limits.audit_rounds / context.settings.generations.audit_rounds
        part_count = math.ceil(min(rate, _MAX_FILL_RATE) * int(WHOLE_FRACTION * fraction))
        fraction = min(part_count / WHOLE_FRACTION, max_fraction)
        index = context.state.ledger.snapshot_index
        accepted[index] = accepted.get(index, 0.0) + fraction * share
        return fraction

    def _measure_mean_excess(self, workers: list[int], mean_outflow: Projection) -> float:
        """Return the ratio of `mean_outflow` to the mean of the workers' limits."""
        return statistics.harmonic_mean([self._measure_excess(w, mean_outflow) for w in workers])

    def _find_senders(self) -> list[int]:
        """Return the throttled workers that are known to have joined the current generation."""
        context, generations = self._context, self._context.heartbeats.rows["generation"]
        workers = self._quarantine.throttled_members
        return sorted(
            w for w in workers if generations[w] >= context.state.ledger.generation.number
        )

    def _get_budget(self) -> _Budget:
        generation, start_position = self._context.state.ledger.accounts.history[-1]
        if self._budget.generation != generation.number:
            self._budget = _Budget(generation.number, start_position)
        return self._budget


def _get_outflows(terms: Rows) -> NDArray[np.float64]:
    sketches: NDArray[np.float64] = terms["sketch"].astype(np.float64)
    return -np.nan_to_num(sketches[:, :-1], nan=1e30)
