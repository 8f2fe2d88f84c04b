"""False entries: an attacker proposes them as the leader, and serves them as a relay."""

from collections import deque

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Entry, EntryId, Header, SignedHeader
from gradmesh.protocol.consensus.certificates import sign_header
from gradmesh.protocol.wire.vectors import compute_stripe_digests
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.directions import compute_norm
from gradmesh.simulation.attacks.gradients import delay_vector
from gradmesh.simulation.attacks.limits import decode_values, encode_values

_DRIFT_FRACTION = 1 / 64


class EntryForger:
    """Applies the model attacks to the totals of a sequence of true entries."""

    def __init__(self, attacker: Attacker) -> None:
        self._attacker = attacker
        self._history: deque[FloatVector] = deque()
        self._max_norm = 0.0
        self._latest: tuple[EntryId, Entry] | None = None

    def forge_entry(self, entry: Entry) -> Entry:
        attacks = self._attacker.iterate_attacks(faults.ModelAttack)
        if not (entry.vector and any(not isinstance(a, faults.Dissensus) for a in attacks)):
            return entry
        if self._latest is None or self._latest[0] != entry.id:
            total = self._forge_total(decode_values(self._attacker, entry.vector))
            self._latest = entry.id, replace_total(self._attacker, entry, total)
        return self._latest[1]

    def serve_entry(self, entry: Entry, peer: int) -> Entry:
        """An entry that the attacker has proposed is forged already."""
        attacker = self._attacker
        if attacker.context.roster.get_leader(entry.header.term) != attacker.node.index:
            entry = self.forge_entry(entry)
        for attack in attacker.iterate_attacks(faults.Dissensus):
            if entry.vector and (offset := (peer % 3 - 1) * attack.scale):
                total = decode_values(attacker, entry.vector)
                entry = replace_total(attacker, entry, (1 + offset) * total)
        return entry

    @np.errstate(all="ignore")
    def _forge_total(self, total: FloatVector) -> FloatVector:
        for attack in self._attacker.iterate_attacks(faults.ModelAttack):
            direction = self._attacker.directions.get(attack, 0.0)
            match attack:
                case faults.ModelScale():
                    total = (1 - attack.scale) * self._attacker.model
                case faults.ModelOffset():
                    self._max_norm = max(self._max_norm, compute_norm(total))
                    total = total + attack.scale * self._max_norm * direction
                case faults.ModelDrift():
                    total = total + attack.scale * _DRIFT_FRACTION * abs(total) * np.sign(direction)
                case faults.StaleModel():
                    total = delay_vector(self._history, total, attack.lag_rounds)
                case faults.NonFinite():
                    total = np.full_like(total, np.inf)
        return total


def replace_total(attacker: Attacker, entry: Entry, total: FloatVector) -> Entry:
    vector = encode_values(attacker, total)
    header = replace(entry.header, stripe_digests=compute_stripe_digests(vector))
    return Entry(sign_false_header(attacker, header), vector)


def sign_false_header(attacker: Attacker, header: Header) -> SignedHeader:
    """The attacker signs for every root with its own key."""
    signed, roster = SignedHeader(msgpack.encode(header), {}), attacker.context.roster
    roots = roster.get_leader(header.term), *roster.list_cosigners(header.term)
    return replace(signed, signatures=dict.fromkeys(roots, sign_header(attacker.signer, signed)))
