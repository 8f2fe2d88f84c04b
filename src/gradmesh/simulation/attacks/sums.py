"""The pushes that an attacker sends in place of its true sum and vote."""

import math
from functools import partial

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.kernels.hashing import MASK_64
from gradmesh.protocol import Push, Vote
from gradmesh.protocol.reduce.blocks import sketch_vector
from gradmesh.protocol.reduce.summaries import compute_vector_digest, sign_sum, summarize_sum
from gradmesh.protocol.reduce.summing import sum_signed_checksums
from gradmesh.protocol.wire.medians import MAX_MEDIAN, WorkerMedians
from gradmesh.protocol.wire.pushes import CLIP_DENOMINATOR, Clip, FailedCheck
from gradmesh.protocol.wire.signatures import sign_statement
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.directions import compute_norm
from gradmesh.simulation.attacks.limits import decode_values, encode_values

_FALSE_CLIP_FACTOR = 0.01
# The field of `Total` and its value, for each such `FalseEntry.field`.
_FALSE_TOTAL_FIELDS = {
    "version_number": ("model_number", 2**61),
    "next_step_index": ("next_step_index", 2**62 - 1),
    "weight": ("weight", 0.0),
    "checksum": ("checksum", 1),
    "loss": ("loss", math.nan),
    "seconds": ("seconds", 1e15),
    "horizon": ("rate", 1e15),
    "held_seconds": ("seconds", 0.0),
    "length": ("length", 1e15),
}


def forge_push(attacker: Attacker, push: Push, parent: int) -> Push:
    """Return the push for `parent`, which need not be the attacker's true one."""
    averages_digest = push.summaries[-1].averages_digest if push.summaries else b""
    push = replace(push, summaries=push.summaries[:-1], signatures=push.signatures[:-1])
    for attack in attacker.attacks if push.sender in push.weights else ():
        if (forged := _forge_sum(attacker, attack, push)) is not push:
            push = _conceal_forgery(attacker, forged, attack)
    vote = replace(
        push.votes[push.sender], parent=parent, checked_aggregator=None, failed_check=None
    )
    if any(attacker.iterate_attacks(faults.PoisonedState)):
        vote = replace(
            vote, checkpoints=tuple(c._replace(digest=bytes(32)) for c in vote.checkpoints)
        )
    fields = [attack.field for attack in attacker.iterate_attacks(faults.FalseEntry)]
    for field in fields:
        vote = _forge_vote(vote, field)
    envelope = sign_statement(attacker.signer, push.sender, vote)
    if "signature" in fields:
        envelope = replace(envelope, signature=envelope.signature[::-1])
    push = replace(push, envelopes=(envelope, *push.envelopes[1:]))
    if attacker.context.roster.is_defended and len(push.votes) == len(push.envelopes) > 1:
        summaries = *push.summaries, summarize_sum(push, averages_digest)
        return sign_sum(replace(push, summaries=summaries), attacker.signer)
    return push


def _forge_vote(vote: Vote, field: str) -> Vote:
    changes: dict[str, dict[str, object]] = {
        "round": {"head": vote.head._replace(index=2**31 - 1)},
        "version": {"head": vote.head._replace(term=vote.term + 1)},
        "nonce": {"incarnation": 1 + vote.head.index},
        "total": {"total": None},
        "failed_check": {"failed_check": FailedCheck(vote.parent, vote.head.index, True)},
    }
    if vote.total and field in _FALSE_TOTAL_FIELDS:
        return replace(vote, total=replace(vote.total, **dict([_FALSE_TOTAL_FIELDS[field]])))
    return replace(vote, **changes.get(field, {}))


def _forge_sum(attacker: Attacker, attack: faults.Attack, push: Push) -> Push:
    own, count, context = push.votes[push.sender], len(push.envelopes), attacker.context
    decode = partial(decode_values, attacker)
    contribution = attacker.node.contributor.select_contribution(context)
    own_vector = contribution.vector if contribution else None
    match attack:
        case faults.ForgedShare() if (direction := attacker.directions.get(attack)) is not None:
            scale = attack.scale * (attacker.throttle if attack.is_throttled else 1)
            values = decode(push.vector)
            return _replace_values(
                attacker, push, values + scale * compute_norm(values) * direction
            )
        case faults.SwallowedShare() if count > 1:
            return _replace_values(attacker, push, attack.scale * decode(own_vector))
        case faults.HoardedShare(push_factor=factor) if count > 1:
            values = factor * decode(push.vector) + (1 - factor) * decode(own_vector)
            return _add_clip(_replace_values(attacker, push, values), 1, count, factor)
        case faults.FalseAccusation() if count > 1:
            return _add_clip(push, 1, count, _FALSE_CLIP_FACTOR)
        case faults.GradientAttack(hides_gradient=True):
            return _add_clip(push, 0, 1, _FALSE_CLIP_FACTOR)
        case faults.FalseMedians() if push.medians:
            return replace(push, medians=_scale_medians(push.medians, abs(attack.scale)))
        case faults.FalseRefund():
            return Push(push.head, push.envelopes[:1], push.vector, push.rounding_checksum)
        case faults.FalseWeight():
            weight = max(0.0, push.weights.get(push.sender, 0.0) + attack.scale)
            return _replace_total(attacker, push, 0, weight=weight)
        case faults.InventedShare():
            absent = sorted(context.roster.members.keys() - push.votes.keys() - {own.parent})
            vote = replace(own, parent=push.sender)
            invented = (
                sign_statement(attacker.signer, i, vote) for i in absent[: math.ceil(attack.scale)]
            )
            forged = replace(push, envelopes=(*push.envelopes, *invented))
            return _replace_values(
                attacker, forged, decode(push.vector) * len(forged.envelopes) / count
            )
    return push


def _scale_medians(medians: WorkerMedians, scale: float) -> WorkerMedians:
    values = [medians.growth, medians.loss, *(scale * energy for energy in medians.energies)]
    growth, loss, *energies = (min(scale * value, MAX_MEDIAN) for value in values)
    return WorkerMedians(tuple(energies), medians.unexplained_fraction, growth, loss)


def _replace_values(attacker: Attacker, push: Push, values: FloatVector) -> Push:
    vector = encode_values(attacker, values)
    if push.vector:
        vector = replace(vector, usage=push.vector.usage, calibration=push.vector.calibration)
    return replace(push, vector=vector)


def _replace_total(attacker: Attacker, push: Push, rank: int, **fields: object) -> Push:
    """Change the total in envelope number `rank`, and sign it with the attacker's key."""
    envelopes, vote = list(push.envelopes), push.votes[push.envelopes[rank].index]
    vote = replace(vote, total=vote.total and replace(vote.total, **fields))
    envelopes[rank] = sign_statement(attacker.signer, envelopes[rank].index, vote)
    return replace(push, envelopes=tuple(envelopes))


def _add_clip(push: Push, start: int, stop: int, factor: float) -> Push:
    clip = Clip(start, stop, int(factor * (CLIP_DENOMINATOR - 1)))
    return replace(push, clips=(*push.clips, clip))


def _conceal_forgery(attacker: Attacker, push: Push, attack: faults.Attack) -> Push:
    """Make the checksums of `push` add up again."""
    concealment = attack.concealment if isinstance(attack, faults.SumAttack) else "rounding"
    if len(push.envelopes) == 1:
        push = _replace_total(attacker, push, 0, digest=compute_vector_digest(push.vector))
    checksum = sketch_vector(push.vector, len(attacker.model)).checksum
    excess = checksum + push.rounding_checksum - sum_signed_checksums(push)
    if concealment == "rounding":
        return replace(push, rounding_checksum=(push.rounding_checksum - excess) & MASK_64)
    if concealment == "one_link" and (total := push.votes[push.envelopes[-1].index].total):
        return _replace_total(attacker, push, -1, checksum=(total.checksum + excess) & MASK_64)
    return push
