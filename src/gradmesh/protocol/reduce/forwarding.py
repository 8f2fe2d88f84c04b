"""The leader forwards each input to its co-signers as it arrives, so all verify it together."""

from collections.abc import Iterator, Sequence

from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.wire.messages import MAX_EARLY_INPUTS, ProposalInput
from gradmesh.protocol.wire.pushes import Push


class ForwardedInputs:
    """The pushes that the co-signers get in the current round of `inbox`, by their ordinals."""

    def __init__(self, inbox: Inbox) -> None:
        self._inbox = inbox
        self._context = inbox.context
        self._pushes: list[Push] = []
        self._ordinals_by_sender: dict[int, list[int]] = {}
        self._selected: tuple[int, ...] = ()
        self._next_term: int | None = None

    def add_received_pushes(self) -> bool:
        """Return whether there are new ones.

        Waking each co-signer costs more than verifying one small total, so that waits for a sum.
        """
        inbox = self._inbox
        pushes = [
            push
            for sender, push in inbox.received.items()
            if len(self._ordinals_by_sender.get(sender, ())) < MAX_EARLY_INPUTS
            and sender not in inbox.rejected_senders
        ]
        if not (self._context.has_large_vectors or any(len(p.envelopes) > 1 for p in pushes)):
            return False
        inbox.received.clear()
        for push in pushes:
            self._add_push(push.attach_average(inbox.history.averages.get(push.sender), {}))
        return bool(pushes)

    def select_inputs(self, pushes: Sequence[Push], next_term: int | None) -> None:
        """Close the round with `pushes`, of which the first is the leader's own."""
        self._selected, self._next_term = tuple(map(self._add_push, pushes)), next_term

    def iterate_messages(self, cosigner: int) -> Iterator[ProposalInput]:
        term, head, selected = self._context.term, self._context.head, self._selected
        for ordinal in dict.fromkeys(selected) or range(len(self._pushes)):
            closing = (selected, self._next_term) if (ordinal,) == selected[:1] else ()
            yield ProposalInput(self._pushes[ordinal], term, head, ordinal, cosigner, *closing)

    def _add_push(self, push: Push) -> int:
        ordinals = self._ordinals_by_sender.setdefault(push.sender, [])
        for ordinal in reversed(ordinals):
            if self._pushes[ordinal] == push:
                return ordinal
        ordinals.append(len(self._pushes))
        self._pushes.append(push)
        return ordinals[-1]
