"""False statements about links, terms and the end of the job."""

from typing import Any

from msgspec.structs import replace

from gradmesh.protocol import Entry, FinalCertificate, Version
from gradmesh.protocol.exchange.versions import VersionId, encode_version
from gradmesh.protocol.membership.certificates import Complaint, TermCertificate
from gradmesh.protocol.membership.roster import encode_mask
from gradmesh.protocol.messages import Message
from gradmesh.protocol.signatures import sign_struct
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.versions import replace_model, sign_version


def forge_statements(attacker: Attacker, message: Message) -> Message:
    for attack in attacker.attacks:
        message = replace(message, **_create_fields(attacker, attack, message))
    return message


def _create_fields(attacker: Attacker, attack: faults.Attack, message: Message) -> dict[str, Any]:
    core, election = attacker.core, attacker.core.control.election
    # The attacker signs for every member with its own key, so only its first statement is valid.
    indexes = sorted(election.roster.members, key=lambda index: index != core.index)
    # An invalid attachment makes the receiver drop the push or the version beside it.
    is_idle = not (message.push or message.version)
    match attack:
        case faults.FalseState():
            return _forge_state(attacker, attack.field, message)
        case faults.WithheldMessage():
            return {attack.field: () if attack.field == "complaints" else None}
        case faults.FalseSignature() if receipt := message.receipt:
            return {"receipt": replace(receipt, signature=receipt.signature[::-1])}
        case faults.FalseComplaint() if is_idle:
            term = attacker.find_term([core.index])
            unsigned = (Complaint(i, election.term, term) for i in indexes)
            complaints = tuple(sign_struct(attacker.signer, complaint) for complaint in unsigned)
            if message.sequence % 3 == 0:
                return {"complaints": complaints}
            repeated = complaints[:1] * len(complaints)
            listed = complaints if message.sequence % 3 == 1 else repeated
            return {"certificate": TermCertificate(None, listed)}
        case faults.FalseTerm() if is_idle:
            term = attacker.find_term([core.index])
            version = _sign_false_version(attacker, attack, term=term, next_term=term + 1)
            certificate = TermCertificate(version.header)
            return {"certificate": certificate, "version": encode_version(version, None)}
        case faults.FalseFinal() if is_idle:
            term = attacker.find_term([core.index])
            version = _sign_false_version(attacker, attack, term=term, is_proposal=True)
            signers = indexes if message.sequence % 2 else indexes[:1] * len(indexes)
            votes = (Entry(index, term, version.id, 0, 0, None) for index in signers)
            entries = tuple(sign_struct(attacker.signer, vote) for vote in votes)
            final = FinalCertificate(version.header, entries)
            return {"final": final, "version": encode_version(version, None)}
    return {}


def _forge_state(attacker: Attacker, field: str, message: Message) -> dict[str, Any]:
    election = attacker.core.control.election
    full_mask = encode_mask(election.roster.mask)
    unknown_id = VersionId(max(0, election.term - 1), 2**40, 1)
    if field == "version_id":
        return {"version_id": unknown_id, "state": replace(message.state, inherited=unknown_id)}
    changes: dict[str, dict[str, Any]] = {
        "term": {"term": election.term + 1000},
        "short_path": {"push_path": (), "pull_path": ()},
        "no_path": {"push_path": None, "pull_path": None},
        "subtree": {"subtree": message.state.subtree and full_mask},
        "complainers": {"complainers": full_mask},
        "finished": {"finished": full_mask, "has_final": True},
        "wait_reason": {"wait_reason": "stragglers"},
    }
    return {"state": replace(message.state, **changes[field])}


def _sign_false_version(attacker: Attacker, attack: faults.Attack, **fields: object) -> Version:
    version = attacker.core.relay.version
    version = replace_model(version, -attack.scale * version.state.model)
    return sign_version(attacker, version, **{"next_term": None, **fields})
