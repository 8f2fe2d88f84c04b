"""The pushes that an attacker sends in place of its true sum and entry."""

import math
from functools import partial

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import convert_balance
from gradmesh.kernels.sketches import compute_checksum
from gradmesh.protocol import Entry, Push, sum_shares
from gradmesh.protocol.defense.medians import MAX_MEDIAN, WorkerMedians
from gradmesh.protocol.exchange.blocks import MIN_SUM_BITS, encode_vector
from gradmesh.protocol.exchange.summing import sum_signed_checksums
from gradmesh.protocol.exchange.totals import CLIP_DENOMINATOR, Clip
from gradmesh.protocol.exchange.transcripts import sign_push
from gradmesh.protocol.signatures import sign_struct
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.directions import compute_norm

_FALSE_CLIP_FACTOR = 0.01
_FALSE_TOTAL_FIELDS = {
    "version_number": 2**61,
    "next_step_index": 2**32 - 1,
    "weight": 0.0,
    "checksum": 1,
    "loss": math.nan,
    "seconds": 1e15,
    "horizon": 1e15,
}


def forge_push(attacker: Attacker, push: Push, parent: int) -> Push:
    """Return the push for `parent`, which need not be the attacker's true one."""
    own, roster = push.entries[0], attacker.core.control.election.roster
    # A parent always checks the first sum. After that, the attacker ignores a request for the
    # inputs of a forged one.
    is_checked = roster.is_defended and len(push.entries) > 1
    may_forge = not is_checked or (own.term, parent) in attacker.checked_links
    for attack in attacker.attacks if may_forge and push.share and own.total else ():
        if (forged := _forge_sum(attacker, attack, push)) is not push:
            push = _conceal_forgery(forged, attack, len(attacker.core.relay.version.state.model))
    entry = replace(push.entries[0], parent=parent)
    fields = [attack.field for attack in attacker.iterate_attacks(faults.FalseEntry)]
    for field in fields:
        entry = _forge_entry(entry, field)
    entry = sign_struct(attacker.signer, entry)
    if "signature" in fields:
        entry = replace(entry, signature=entry.signature[::-1])
    if "held_seconds" in fields:
        push = replace(push, held_seconds=1e15)
    return sign_push(attacker.signer, replace(push, entries=(entry, *push.entries[1:])))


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


def _forge_sum(attacker: Attacker, attack: faults.Attack, push: Push) -> Push:
    core, (own, *others) = attacker.core, push.entries
    assert own.total is not None
    decode_sum = partial(_decode_sum, core.relay.version.state.model)
    own_push = Push((own,), core.committer.pending.totals[-1].share)
    match attack:
        case faults.ForgedShare() if (direction := attacker.directions.get(attack)) is not None:
            scale = attack.scale * (attacker.throttle if attack.is_throttled else 1)
            vector = decode_sum(push)
            return _replace_vector(push, vector + scale * compute_norm(vector) * direction)
        case faults.SwallowedShare() if others:
            return _replace_vector(push, attack.scale * decode_sum(own_push))
        case faults.HoardedShare(push_factor=factor) if others:
            vector = factor * decode_sum(push) + (1 - factor) * decode_sum(own_push)
            return _add_clip(_replace_vector(push, vector), 1, len(push.entries), factor)
        case faults.FalseAccusation() if others:
            return _add_clip(push, 1, len(push.entries), _FALSE_CLIP_FACTOR)
        case faults.GradientAttack(hides_gradient=True):
            return _add_clip(push, 0, 1, _FALSE_CLIP_FACTOR)
        case faults.FalseMedians() if push.medians:
            return replace(push, medians=_scale_medians(push.medians, abs(attack.scale)))
        case faults.FalseRefund():
            return replace(push, entries=(own,), clips=())
        case faults.FalseWeight():
            total = replace(own.total, weight=max(0.0, own.total.weight + attack.scale))
            return replace(push, entries=(replace(own, total=total), *others))
        case faults.InventedShare():
            absent = core.control.election.roster.members.keys() - {e.index for e in push.entries}
            indexes = sorted(absent - {own.parent})[: math.ceil(attack.scale)]
            entries = (own, *others, *(replace(own, index=i, parent=own.index) for i in indexes))
            vector = decode_sum(push) * len(entries) / len(push.entries)
            return _replace_vector(replace(push, entries=entries), vector)
    return push


def _scale_medians(medians: WorkerMedians, scale: float) -> WorkerMedians:
    values = [medians.growth, medians.loss, *(scale * energy for energy in medians.energies)]
    growth, loss, *energies = (min(scale * value, MAX_MEDIAN) for value in values)
    return WorkerMedians(tuple(energies), medians.unexplained_fraction, growth, loss)


def _decode_sum(model: FloatVector, push: Push) -> FloatVector:
    return convert_balance(sum_shares([push], {}, len(model)).values, model)


def _replace_vector(push: Push, vector: FloatVector) -> Push:
    return replace(push, share=encode_vector(np.nan_to_num(vector), MIN_SUM_BITS, 0.0), shift=0)


def _add_clip(push: Push, start: int, stop: int, factor: float) -> Push:
    clip = Clip(start, stop, int(factor * (CLIP_DENOMINATOR - 1)))
    return replace(push, clips=(*push.clips, clip))


def _conceal_forgery(push: Push, attack: faults.Attack, parameter_count: int) -> Push:
    """Make the checksums of `push` add up again."""
    concealment = attack.concealment if isinstance(attack, faults.SumAttack) else "rounding"
    summed = sum_shares([push], {}, parameter_count)
    excess = compute_checksum(summed.values) + push.rounding_checksum - sum_signed_checksums(push)
    if concealment == "rounding":
        return replace(push, rounding_checksum=(push.rounding_checksum - excess) & MASK_64)
    *entries, last = push.entries
    if concealment == "one_link" and (total := last.total):
        last = replace(last, total=replace(total, checksum=(total.checksum + excess) & MASK_64))
    return replace(push, entries=(*entries, last))
