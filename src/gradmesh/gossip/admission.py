"""Which generations and audit snapshots a worker follows its peers into.

Both only grow, so one false value would be permanent. A worker follows any value that more than
`tolerated_count` heartbeats confirm. Otherwise it follows only the next generation, when
`ResetBudget` allows it, and only a snapshot that is about to be due.
"""

import math
from collections.abc import Iterable

import numpy as np
from msgspec.msgpack import encode
from msgspec.structs import replace

from gradmesh.gossip.accounts import Incident, IncidentRecorded
from gradmesh.gossip.clock import compute_snapshot_index
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import Generation, ProtocolViolationError, Push, Receipt
from gradmesh.gossip.reset_budget import ResetBudget

_SIGNATURE_DOMAIN = "generation"


class GenerationGate:
    """Starts generations, and admits those that other workers started.

    Attributes:
        unconfirmed_lost_generation: The generation of the peer that revealed this worker's lost
            disk. An empty heartbeat table cannot confirm it, but the next admitted generation does.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self.budget = ResetBudget(context)
        self.unconfirmed_lost_generation = 0
        self._joined_at = -math.inf
        self._ended_at = math.inf

    def start_generation(self, proposals: Iterable[Generation], now: float) -> None:
        """Start one of `proposals`, unless peers would not follow or its cause is forged."""
        context = self._context
        generation = next((g for g in proposals if not self.budget.is_deferred(g, now)), None)
        if generation is None:
            return
        if context.limits.tolerated_count and not self._may_propose(context.index, now):
            return
        causes = np.array([] if generation.worker is None else [generation.worker], np.intp)
        if context.heartbeats.verify_rows(causes, now) and context.verify_live_rows(now):
            signature = context.signer.sign(_SIGNATURE_DOMAIN, encode(generation))
            self._join_generation(replace(generation, signature=signature), now)
            message = f"cause: {generation.cause}, worker: {generation.worker}"
            context.log_event("reset", f"started generation {generation.number}; {message}")

    def admit_generation(self, generation: Generation, now: float) -> bool:
        """Join a peer's generation if allowed. Return whether this worker has reached it."""
        context, proposer = self._context, generation.proposer
        current_number = context.state.ledger.generation.number
        if generation.number <= current_number:
            return True
        if proposer is None or proposer >= len(context.heartbeats.rows):
            return False
        if not context.is_confirmed("generation", generation.number, now) and not (
            generation.number == current_number + 1
            and self._may_propose(proposer, now)
            and not self.budget.is_deferred(generation, now, context.limits.stale_rounds)
        ):
            return False
        data = encode(replace(generation, signature=b""))
        if not context.signer.verify(proposer, _SIGNATURE_DOMAIN, data, generation.signature):
            raise ProtocolViolationError("its generation has an invalid signature")
        self._join_generation(generation, now)
        return True

    def admit_transfer(self, peer: int, body: Push | Receipt, now: float) -> bool:
        """Return whether `body` may be applied now. Otherwise `peer` repeats it later."""
        context, index = self._context, body.snapshot_index
        if isinstance(body, Push) and (
            not self.admit_generation(body.generation, now) or peer in context.suspended_peers
        ):
            return False
        if index <= context.state.ledger.snapshot_index:
            return True
        end = context.end_position
        return (
            self._is_snapshot_due(index, context.state.progress.position)
            or context.is_confirmed("snapshot_index", index, now)
            or self._is_snapshot_due(index, context.find_confirmed_value("position", end, now))
        )

    def _is_snapshot_due(self, index: int, position: int) -> bool:
        context = self._context
        position += context.limits.stale_rounds
        return index <= compute_snapshot_index(position, context.end_position, context.limits)

    def _may_propose(self, proposer: int, now: float) -> bool:
        context = self._context
        if context.is_excluded(proposer):
            return False
        if context.state.progress.position < context.end_position:
            return True
        # A reset does not affect the model once all workers have computed their last round.
        self._ended_at = min(self._ended_at, now)
        phases = context.heartbeats.rows["phase"][context.get_view(now).live_indexes]
        if Phase.TRAINING in phases and now - self._ended_at < context.limits.liveness_seconds:
            return False
        return now - self._joined_at >= context.limits.tick_seconds / 2

    def _join_generation(self, generation: Generation, now: float) -> None:
        if lost_generation := min(self.unconfirmed_lost_generation, generation.number):
            incident = Incident("lost_disk", lost_generation, self._context.index)
            self._context.state.ledger.record_entry(IncidentRecorded(incident))
            self.unconfirmed_lost_generation = 0
        self._context.delivery.join_generation(generation, self._context.get_view(now).clock)
        self._context.start_warmup()
        self.budget.update_suspensions(now)
        self._joined_at = now
