"""The pushes and sums of a defended job, without a network."""

import dataclasses
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol import EntryId, Gradient, GradientTask, Membership, Push, Roster, Vote
from gradmesh.protocol.progress.ledger import create_ledger
from gradmesh.protocol.reduce.clip_state import ClipState
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.gradients import compute_contribution
from gradmesh.protocol.reduce.summaries import sign_sum
from gradmesh.protocol.reduce.summing import compute_sum
from gradmesh.protocol.reduce.validity import verify_push
from gradmesh.protocol.wire.signatures import sign_statement
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_settings

SIZE, TERM = 128, 1


def create_context(membership, settings, size=SIZE, **clip_fields):
    plan, roster = create_ledger(settings, membership).plan, Roster(membership, 0)
    return RoundContext(settings, size, roster, TERM, EntryId(), plan, ClipState(**clip_fields))


CONTEXT = create_context(Membership(*create_topology([40]), None), create_settings(9))


def sign_vote(index, vote, **changes):
    return sign_statement(KeyedHashSigner(index), index, replace(vote, **changes))


def create_push(index, parent, scale=1.0, context=CONTEXT):
    """With a `scale` of None, the worker has no rows."""
    values = None if scale is None else scale * np.random.default_rng(index).standard_normal(SIZE)
    learner = SimpleNamespace(
        compute_gradient=lambda _: Gradient(values, float(SIZE), 1),
        get_parameters=lambda: np.ones(SIZE),
    )
    contribution, _ = compute_contribution(learner, GradientTask(0, 1, 0), index, context)
    vote = Vote(TERM, context.head, parent, contribution.total)
    return Push(context.head, (sign_vote(index, vote),), contribution.vector)


def list_inputs(indexes, parent, scale=1.0, context=CONTEXT):
    """The first of `indexes` is the parent of the others."""
    return [
        create_push(i, parent if i == indexes[0] else indexes[0], scale, context) for i in indexes
    ]


def sum_pushes(pushes, context=CONTEXT):
    return sign_sum(compute_sum(pushes, context).push, KeyedHashSigner(pushes[0].sender))


def verify_child(push, parent, context=CONTEXT):
    verify_push(push, parent, context, KeyedHashSigner(parent))


def change_settings(context, **fields):
    return dataclasses.replace(context, settings=replace(context.settings, **fields))
