"""A co-signer's copies of the leader's input."""

from collections import deque
from dataclasses import dataclass, field
from functools import partial

from gradmesh.protocol.actions import Compute
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import (
    MAX_BACKLOG_BYTES,
    MAX_BACKLOG_ROUNDS,
    MIN_BACKLOG_ROUNDS,
    Decision,
    count_vector_bytes,
    has_sender_signature,
)
from gradmesh.protocol.signatures import Signer


@dataclass(frozen=True, slots=True)
class PendingRound:
    """`pushes` has those of `decision` that have arrived with a valid signature, by sender."""

    decision: Decision
    pushes: dict[int, Push] = field(default_factory=dict)

    def offer_push(self, push: Push) -> None:
        if self.decision.push_signatures.get(sender := push.entries[0].index) == push.signature:
            self.pushes[sender] = push


class Copies:
    """Verifies pushes as they arrive, and matches them with the decisions in `rounds`.

    An invalid copy counts as missing, so a child cannot turn a co-signer against the leader.
    """

    def __init__(self, signer: Signer) -> None:
        self.rounds: deque[PendingRound] = deque()
        self._signer = signer
        self._latest: dict[int, Push] = {}
        # The keys are the peer that sent the copy, and the sender of the push.
        self._unverified: dict[tuple[int, int], Push] = {}
        self._verifying: list[Push] = []

    @property
    def is_too_far_behind(self) -> bool:
        byte_count = sum(
            count_vector_bytes([r.decision.own_push, *r.pushes.values()]) for r in self.rounds
        )
        return len(self.rounds) > (
            MIN_BACKLOG_ROUNDS if byte_count > MAX_BACKLOG_BYTES else MAX_BACKLOG_ROUNDS
        )

    def add_push(self, peer: int, push: Push) -> None:
        self._unverified[peer, push.entries[0].index] = push

    def add_decision(self, decision: Decision) -> None:
        self.rounds.append(PendingRound(decision))
        for push in self._latest.values():
            self.rounds[-1].offer_push(push)

    def list_missing_senders(self) -> list[int]:
        """Return those of the oldest round."""
        if not self.rounds:
            return []
        arrived = {push.signature for push in (*self._unverified.values(), *self._verifying)}
        signatures, pushes = self.rounds[0].decision.push_signatures, self.rounds[0].pushes
        return [i for i in signatures if i not in pushes and signatures[i] not in arrived]

    def poll(self) -> Compute[list[Push]] | None:
        if self._verifying or not self._unverified:
            return None
        self._verifying, self._unverified = list(self._unverified.values()), {}
        valid_pushes = filter(partial(has_sender_signature, self._signer), self._verifying)
        return Compute("vectors", partial(list, valid_pushes), self._finish_verification)

    def _finish_verification(self, pushes: list[Push], _: float) -> None:
        self._verifying = []
        for push in pushes:
            self._latest[push.entries[0].index] = push
            for pending in self.rounds:
                pending.offer_push(push)
