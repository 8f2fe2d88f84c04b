"""The pushes that an attacker sends in place of its true sum and entry."""

import math

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import convert_balance
from gradmesh.kernels.sketches import compute_checksum, sketch_share
from gradmesh.protocol import Entry, Push, sum_shares
from gradmesh.protocol.exchange.blocks import MIN_SUM_BITS, encode_vector
from gradmesh.protocol.signatures import sign_struct
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.directions import compute_norm

_FALSE_TOTAL_FIELDS = {
    "version_number": 2**61,
    "next_step_index": 2**32 - 1,
    "weight": 0.0,
    "checksum": 1,
    "loss": math.nan,
    "seconds": 1e15,
}


def forge_push(attacker: Attacker, push: Push, parent: int) -> Push:
    """Return the push for `parent`, which need not be the attacker's true one."""
    for attack in attacker.iterate_attacks(faults.LedgerAttack):
        if push.share is not None and push.entries[0].total:
            push = _forge_sum(attacker, attack, push)
    entry = replace(push.entries[0], parent=parent)
    fields = [attack.field for attack in attacker.iterate_attacks(faults.FalseEntry)]
    for field in fields:
        entry = _forge_entry(entry, field)
    entry = sign_struct(attacker.signer, entry)
    if "signature" in fields:
        entry = replace(entry, signature=entry.signature[::-1])
    return replace(push, entries=(entry, *push.entries[1:]))


def _forge_entry(entry: Entry, field: str) -> Entry:
    values = {
        "round": 2**31 - 1,
        "version": entry.version._replace(term=entry.term, number=2**40),
        "nonce": 1 + entry.version.number,
        "total": None,
    }
    if field in values:
        return replace(entry, **{field: values[field]})
    if entry.total and field in _FALSE_TOTAL_FIELDS:
        return replace(entry, total=replace(entry.total, **{field: _FALSE_TOTAL_FIELDS[field]}))
    return entry


def _forge_sum(attacker: Attacker, attack: faults.LedgerAttack, push: Push) -> Push:
    core, (own, *others) = attacker.core, push.entries
    assert own.total is not None
    model = core.relay.version.state.model
    vector = _decode_sum(push, model)
    match attack:
        case faults.ForgedShare() if (direction := attacker.directions.get(attack)) is not None:
            vector = vector + attack.scale * compute_norm(vector) * direction
        case faults.SwallowedShare():
            own_share = core.committer.pending.totals[-1].share
            vector = _decode_sum(replace(push, share=own_share, shift=0), model)
            vector *= 1 + (attack.scale - 1) * bool(others)
        case faults.FalseRefund():
            return _replace_entries(push, (own,), attack)
        case faults.FalseWeight():
            total = replace(own.total, weight=max(0.0, own.total.weight + attack.scale))
            return _replace_entries(push, (replace(own, total=total), *others), attack)
        case faults.InventedShare():
            absent = core.control.election.roster.members.keys() - {e.index for e in push.entries}
            indexes = sorted(absent - {own.parent})[: math.ceil(attack.scale)]
            invented = [replace(own, index=index, parent=own.index) for index in indexes]
            vector *= 1 + len(invented) / len(push.entries)
            push = _replace_entries(push, (*push.entries, *invented), attack)
    return _replace_vector(push, vector, attack)


def _decode_sum(push: Push, model: FloatVector) -> FloatVector:
    return convert_balance(sum_shares([push], len(model))[0], model)


def _replace_vector(push: Push, vector: FloatVector, attack: faults.LedgerAttack) -> Push:
    values, _ = sum_shares([push], len(vector))
    share = encode_vector(np.nan_to_num(vector), MIN_SUM_BITS, 0.0)
    excess = sketch_share(share, len(values)).checksum - compute_checksum(values)
    return _conceal_excess(replace(push, share=share, shift=0), excess, attack)


def _replace_entries(push: Push, entries: tuple[Entry, ...], attack: faults.LedgerAttack) -> Push:
    old, new = (
        sum(e.total.checksum for e in group if e.total) for group in (push.entries, entries)
    )
    return _conceal_excess(replace(push, entries=entries), old - new, attack)


def _conceal_excess(push: Push, excess: int, attack: faults.LedgerAttack) -> Push:
    """`excess` is the checksum of the vector, less the one that the rest of `push` declares."""
    if attack.concealment == "rounding":
        return replace(push, rounding_checksum=(push.rounding_checksum - excess) & MASK_64)
    entries = list(push.entries)
    if attack.concealment == "one_link" and (total := entries[-1].total):
        total = replace(total, checksum=(total.checksum + excess) & MASK_64)
        entries[-1] = replace(entries[-1], total=total)
    return replace(push, entries=tuple(entries))
