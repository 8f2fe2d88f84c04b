"""False and withheld statements about links, terms, checkpoints and the end of the job."""

from typing import Any

from msgspec.structs import replace

from gradmesh.protocol import Entry, Header, RoundSum, encode_mask
from gradmesh.protocol.progress.transitions import advance_ledger
from gradmesh.protocol.wire import messages
from gradmesh.protocol.wire.entries import RULES_VERSION
from gradmesh.protocol.wire.messages import Message, PeerState
from gradmesh.protocol.wire.signatures import sign_statement
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.entries import replace_total, sign_false_header

_WITHHELD_TYPES = {
    "version": messages.Entries,
    "push": messages.Submission,
    "certificate": messages.TermCertificate,
    "complaints": messages.ViewChanges,
    "final": messages.Entries,
    "optimizer_state": messages.Stripe,
    "decision": messages.Proposal,
    "copies": messages.ProposalInput,
    "receipt": messages.Endorsement,
    "inputs": messages.CheckInput,
}


def is_withheld(attacker: Attacker, message: Message) -> bool:
    return any(
        type(message) is _WITHHELD_TYPES[attack.field]
        for attack in attacker.iterate_attacks(faults.WithheldMessage)
        if attack.field != "final" or not attacker.context.plan.needs_gradients
    )


def forge_statement(attacker: Attacker, message: Message) -> Message:
    for attack in attacker.attacks:
        if isinstance(attack, faults.FalseState) and isinstance(message, PeerState):
            message = _forge_state(attacker, attack.field, message)
        elif isinstance(attack, faults.FalseSignature) and isinstance(
            message, messages.Endorsement
        ):
            message = replace(message, signature=message.signature[::-1])
        elif isinstance(attack, faults.PoisonedState) and isinstance(message, messages.Stripe):
            message = replace(message, data=message.data and bytes(message.data)[::-1])
    return message


def invent_messages(attacker: Attacker, sequence: int) -> list[Message]:
    """Return the forgeries to append to the packet with `sequence`."""
    invented: list[Message] = []
    for attack in attacker.attacks:
        if isinstance(attack, faults.FalseComplaint):
            invented.append(_forge_view_changes(attacker, sequence))
        elif isinstance(attack, faults.FalseTerm):
            (entry,) = _forge_chain(attacker, attack, 1)
            invented += [messages.TermCertificate(entry.signed), messages.Entries((entry,))]
        elif isinstance(attack, faults.FalseFinal):
            count = attacker.node.settings.rounds - attacker.context.plan.position
            # The chain is long, so only a few packets have it.
            if count > 0 and sequence.bit_count() == 1:
                invented.append(messages.Entries(_forge_chain(attacker, attack, count)))
    return invented


def _forge_view_changes(attacker: Attacker, sequence: int) -> Message:
    """The attacker signs for every member with its own key, so only the first request is valid."""
    own_index, context = attacker.node.index, attacker.context
    request = messages.ViewChange(context.term, attacker.find_term([own_index]))
    indexes = sorted(context.roster.members, key=lambda index: index != own_index)
    envelopes = tuple(sign_statement(attacker.signer, index, request) for index in indexes)
    if sequence % 3 == 0:
        return messages.ViewChanges(envelopes)
    return messages.TermCertificate(
        None, envelopes if sequence % 3 == 1 else envelopes[:1] * len(indexes)
    )


def _forge_chain(attacker: Attacker, attack: faults.Attack, count: int) -> tuple[Entry, ...]:
    """Return entries of the attacker's next term, which has not begun."""
    term, parent, entries = attacker.find_term([attacker.node.index]), attacker.context.head, []
    mask = encode_mask(attacker.context.roster.mask)
    node = attacker.node
    ledger = node.state.ledger
    for next_term in [None] * (count - 1) + [term + 1]:
        header = Header(term, parent, mask, round_sum=RoundSum(mask, 1.0), next_term=next_term)
        plan = ledger.plan.create_summary(parent.index)
        header = replace(header, plan=plan, rules_version=RULES_VERSION)
        ledger = advance_ledger(ledger, header, node.settings, node.membership).ledger
        entry = Entry(sign_false_header(attacker, header))
        entries.append(replace_total(attacker, entry, attack.scale * attacker.model))
        parent = entries[-1].id
    return tuple(entries)


def _forge_state(attacker: Attacker, field: str, state: PeerState) -> PeerState:
    full_mask = encode_mask(attacker.context.roster.mask)
    changes: dict[str, dict[str, Any]] = {
        "term": {"term": state.term + 1000},
        "short_path": {"path": ()},
        "no_path": {"path": None},
        "subtree": {"subtree": state.subtree and full_mask},
        "complainers": {"lagging": full_mask, "slow": full_mask},
        "finished": {"finished": full_mask},
        "wait_reason": {"wait_reason": "start"},
    }
    return replace(state, **changes.get(field, {}))
