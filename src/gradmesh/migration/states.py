"""Turns the content of an old log into the state from which a worker resumes."""

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np

from gradmesh.arrays import append_flag_block
from gradmesh.job import Job
from gradmesh.migration.logs import GossipState, read_backup_state
from gradmesh.protocol import DurableState, Membership, create_state, import_model

# Gossip recorded no weights. The model forgets wrong ones within this much of the schedule.
_MIN_REMAINING_FRACTION = 1 / 3
_MIN_REMAINING_ROUNDS = 300
# `Owner.first_loss` of a PyTorch loop that had rows, but passed no `loss` to `step`.
_UNREPORTED_LOSS = float(np.finfo(np.float32).smallest_normal)


def convert_state(stored: GossipState, job: Job, membership: Membership) -> DurableState:
    progress, rounds = stored.progress, job.training.rounds
    model = append_flag_block(stored.model) if job.model.kind == "external" else stored.model
    state = create_state(
        stored.job_id,
        stored.index,
        model,
        progress.step_index,
        progress.round,
        _get_first_loss(stored, job),
    )
    state = replace(state, amendments=stored.signed_amendments)
    is_trained = progress.model_round or progress.step_index or progress.is_finished
    if not (is_trained and np.isfinite(model).all()):
        return state
    if progress.is_finished:
        present = set(membership.members).difference(progress.missing_workers)
        return import_model(state, model, present, number=rounds, position=rounds, is_final=True)
    number = max(1, progress.model_round * job.training.scheduler_rounds)
    # No amendment has a round. As in a new job, the model may include every removed worker and
    # lack every added one, in all of its steps, so the job trains again from the initial model.
    indexes = (membership.copy_version(0).members | membership.former_members).keys()
    remaining_rounds = max(_MIN_REMAINING_ROUNDS, int(_MIN_REMAINING_FRACTION * rounds))
    max_position = rounds - (remaining_rounds if indexes == membership.members.keys() else 1)
    position = min(number, max(0, max_position))
    return import_model(state, model, indexes, number=number, position=position, is_final=False)


def restore_first_loss(state: DurableState, job: Job, state_directory: Path) -> DurableState:
    """Release 0.4.0 converted a log without `Owner.first_loss`, but it kept a copy of that log."""
    owner = state.owner
    if owner.first_loss or not owner.first_step_index:
        return state
    stored = read_backup_state(state_directory)
    if stored is None or (stored.job_id, stored.index) != (owner.job_id, owner.index):
        return state
    return replace(
        state, owner=msgspec.structs.replace(owner, first_loss=_get_first_loss(stored, job))
    )


def _get_first_loss(stored: GossipState, job: Job) -> float:
    # With another `model.kind`, `model.l2` can give a gradient to a worker without rows.
    has_rows = job.model.kind == "external" and stored.may_have_gradient
    return stored.progress.loss or _UNREPORTED_LOSS * has_rows
