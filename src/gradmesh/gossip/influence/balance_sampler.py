"""Copies the balance in one round of each audit period, which no other worker can predict.

Snapshots are due in known rounds, so an attacker can take its mass back before each of them.
"""

import random
from typing import NamedTuple

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.scale import Projection
from gradmesh.gossip.tags import TagKind
from gradmesh.gossip.term_vectors import ShareSum, copy_balance
from gradmesh.kernels.vectors import summarize_vector

# A pending share may or may not be in its receiver's balance yet.
_PENDING_FACTOR = 0.5


class BalanceSample(NamedTuple):
    """The balance, and public projections of the smoothed gradient and tracker."""

    balance: ShareSum
    gradient: Projection
    tracker: Projection


class BalanceSampler:
    """Reservoir sampling over the clock, because a liar can lengthen the period."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._rng = random.Random(context.tagger.create_tag(TagKind.SAMPLE, context.nonce))
        self._snapshot_index = context.state.ledger.snapshot_index
        self._position = context.state.progress.position
        self._round_count = 0
        self._candidate: BalanceSample | None = None
        self._sample: BalanceSample | None = None

    def offer_balance(self) -> None:
        state, ledger = self._context.state, self._context.state.ledger
        if not (added_count := abs(state.progress.position - self._position)):
            return
        self._end_period()
        self._position = state.progress.position
        self._round_count += added_count
        if self._rng.random() * self._round_count >= added_count:
            return
        # The memory of the previous copy is reused.
        self._candidate = None
        balance, sketch = copy_balance(ledger.balance, ledger.support), ledger.balance_sketch
        for peer, pending_sketch in ledger.pending_sketches.items():
            if push := ledger.accounts.outbound[peer].pending:
                balance = balance.add_share(push.share, _PENDING_FACTOR)
                sketch += pending_sketch
        smoothed = state.smoothed_gradient[: len(state.model)]
        gradient = summarize_vector(smoothed, support=ledger.support).projection
        self._candidate = BalanceSample(balance, gradient, gradient + sketch.convert_values()[:-1])

    def take_sample(self) -> BalanceSample | None:
        """Return the sample of the period that ended with the latest snapshot, once."""
        self._end_period()
        sample, self._sample = self._sample, None
        return sample

    def _end_period(self) -> None:
        if (index := self._context.state.ledger.snapshot_index) != self._snapshot_index:
            self._sample, self._candidate = self._candidate, None
            self._snapshot_index, self._round_count = index, 0
