"""Recomputes a round's total from the vectors in the workers' own logs, for the offline audit."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from operator import attrgetter
from typing import NamedTuple

from gradmesh.kernels.sketches import Sketch
from gradmesh.protocol.reduce.addition import add_vectors
from gradmesh.protocol.reduce.blocks import sketch_vector
from gradmesh.protocol.reduce.summing import is_conserved
from gradmesh.protocol.wire.pushes import Contribution, Push, RoundInput, Total
from gradmesh.protocol.wire.vectors import Vector


class ReplayedTotal(NamedTuple):
    """`altered_pushes` are the replayed inputs of the leader that differ from those it received."""

    sketch: Sketch
    altered_pushes: list[Push]


def is_input_conserved(round_input: RoundInput) -> bool:
    return is_conserved(_convert_input(round_input), round_input.sketch.checksum)


def replay_total(
    round_input: RoundInput,
    contributions: Mapping[int, Iterable[Contribution]],
    parameter_count: int,
) -> ReplayedTotal | None:
    """Sum through the tree that the votes describe. Return None if a total is no longer logged."""
    votes, envelopes = _convert_input(round_input).votes, round_input.envelopes
    pushes, children = {}, defaultdict(list)
    for envelope in envelopes:
        index, total, vector = envelope.index, votes[envelope.index].total, None
        if total and total.weight:
            vector = _find_vector(total, contributions.get(index, ()), parameter_count)
            if vector is None:
                return None
        pushes[index] = Push(round_input.parent, (envelope,), vector)
    for envelope in envelopes[1:]:
        children[votes[envelope.index].parent].append(envelope.index)
    clips = {(envelopes[c.start].index, c.stop - c.start): c.numerator for c in round_input.clips}

    def list_inputs(index: int) -> list[Push]:
        return [pushes[index], *(add_inputs(list_inputs(child)) for child in children[index])]

    def add_inputs(inputs: list[Push]) -> Push:
        keys = ((push.sender, len(push.envelopes)) for push in inputs if len(inputs) > 1)
        numerators, vector = {key[0]: clips[key] for key in keys if key in clips}, None
        if summed := [push for push in inputs if push.vector]:
            vector, _ = add_vectors(summed, numerators, parameter_count, round_input.position)
        return Push(round_input.parent, tuple(e for p in inputs for e in p.envelopes), vector)

    inputs = list_inputs(envelopes[0].index)
    altered = [
        push
        for push, checksum in zip(inputs, round_input.push_checksums, strict=False)
        if sketch_vector(push.vector, parameter_count).checksum != checksum
    ]
    return ReplayedTotal(sketch_vector(add_inputs(inputs).vector, parameter_count), altered)


def _convert_input(item: RoundInput) -> Push:
    return Push(item.parent, item.envelopes, None, item.rounding_checksum, item.clips)


def _find_vector(
    total: Total, logged: Iterable[Contribution], parameter_count: int
) -> Vector | None:
    # A restarted worker may have logged the same vector again, with another duration.
    get_key = attrgetter("model_number", "checksum", "digest")
    for item in logged:
        with suppress(ValueError):
            if get_key(item.total) == get_key(total) and item.vector:
                sketch_vector(item.vector, parameter_count)
                return item.vector
    return None
