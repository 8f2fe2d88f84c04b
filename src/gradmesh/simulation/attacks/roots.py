"""Attacks on co-signing: a leader's false decisions, and a co-signer's false receipts."""

from typing import Any

from msgspec.structs import replace

from gradmesh.protocol.exchange.root import Root
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.schedule import requires_all_totals
from gradmesh.protocol.exchange.transcripts import Receipt
from gradmesh.protocol.exchange.versions import RoundTimes
from gradmesh.protocol.membership.roster import create_mask, encode_mask
from gradmesh.protocol.messages import Message
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.versions import sign_header


def intercept_decisions(attacker: Attacker, root: Root) -> None:
    """Change each closed round in place, before the leader and its co-signers compute from it."""
    add_round = root.collector.add_round

    def add_forged_round(closed: ClosedRound, *arguments: Any) -> None:
        for attack in attacker.iterate_attacks(faults.FalseDecision):
            object.__setattr__(closed, *_forge_decision(attacker, attack.field, closed))
        add_round(closed, *arguments)

    vars(root.collector)["add_round"] = add_forged_round


def _forge_decision(attacker: Attacker, field: str, closed: ClosedRound) -> tuple[str, object]:
    colluders = attacker.coalition.attacker_indexes
    settings, honest_mask = attacker.core.settings, closed.roster.mask & ~create_mask(colluders)
    seconds = settings.network.link_timeout_seconds
    is_last_part = requires_all_totals(settings, closed.parent.header.progress)
    return {
        "no_connections": ("connected_mask", 1 << attacker.core.index),
        "all_connections": ("connected_mask", closed.roster.mask),
        "no_successor": ("next_term", None),
        "successor": ("next_term", closed.next_term and attacker.find_term(colluders)),
        "times": ("times", RoundTimes(seconds, seconds * is_last_part, encode_mask(honest_mask))),
    }[field]


class BlindSigner:
    """Claims another result in every round, so that the leader sends its own, and signs that."""

    def __init__(self, attacker: Attacker) -> None:
        self._attacker = attacker
        self._receipt = Receipt(0)

    def read_message(self, message: Message) -> Message:
        """Return `message` as a probe, without what the honest co-signer would check."""
        if not (message.decision or message.leader_result):
            return message
        receipt = self.get_receipt()
        if result := message.leader_result:
            header = sign_header(self._attacker, result.version.header)
            digests = header.digest, header.state_digest
            receipt = replace(receipt, digests=digests, signature=header.signature)
        if decision := message.decision:
            receipt = Receipt(decision.term, decision.parent.number + 1, decision.parent.number + 1)
        self._receipt = receipt
        return replace(message, is_probe=True, decision=None, leader_result=None)

    def get_receipt(self) -> Receipt:
        term = self._attacker.core.control.election.term
        return self._receipt if self._receipt.term == term else Receipt(term)
