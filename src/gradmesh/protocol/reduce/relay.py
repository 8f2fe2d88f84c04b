"""Carries proposals down the tree to a co-signer whose dial is blocked, and its endorsements up."""

from collections.abc import Hashable

from gradmesh.protocol.overlay.links import Link, LinkTable
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.wire.messages import Endorsement, Proposal, ProposalInput


class ProposalRelay:
    """Holds the latest messages of each co-signer of one term."""

    def __init__(self, cosigners: list[int], router: Router, links: LinkTable) -> None:
        self._cosigners = cosigners
        self._router = router
        self._links = links
        self._messages: dict[Hashable, tuple[int, Proposal | ProposalInput | Endorsement]] = {}

    def receive_message(self, link: Link, message: Proposal | ProposalInput | Endorsement) -> None:
        source, target = self._router.parent, self._router.find_child(message.cosigner)
        if isinstance(message, Endorsement):
            source, target = target, source
        if link is source and target and message.cosigner in self._cosigners:
            slot = type(message), message.cosigner, getattr(message, "ordinal", 0)
            self._messages[slot] = self._links.create_key(), message
            self._links.mark_due([target])

    def offer_messages(self, link: Link) -> None:
        router = self._router
        for slot, (key, message) in self._messages.items():
            is_upward = isinstance(message, Endorsement)
            if link is (router.parent if is_upward else router.find_child(message.cosigner)):
                link.offer_message(slot, key, message)
