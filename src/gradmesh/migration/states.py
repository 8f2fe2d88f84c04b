"""Turns the content of an old log into the state from which a worker resumes."""

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from gradmesh.arrays import append_flag_block
from gradmesh.job import Job
from gradmesh.migration.logs import GossipState
from gradmesh.protocol import DurableState, create_state, import_model

# Gossip recorded no weights. The model forgets wrong ones within this much of the schedule.
_MIN_REMAINING_FRACTION = 1 / 3
_MIN_REMAINING_ROUNDS = 300


def convert_state(stored: GossipState, job: Job, member_indexes: Collection[int]) -> DurableState:
    progress, rounds = stored.progress, job.training.rounds
    model = append_flag_block(stored.model) if job.model.kind == "external" else stored.model
    state = create_state(stored.job_id, stored.index, model, progress.step_index, progress.round)
    state = replace(state, amendments=stored.signed_amendments)
    is_trained = progress.model_round or progress.step_index or progress.is_finished
    if not (is_trained and np.isfinite(model).all()):
        return state
    if progress.is_finished:
        present = set(member_indexes).difference(progress.missing_workers)
        return import_model(state, model, present, number=rounds, position=rounds, is_final=True)
    number = max(1, progress.model_round * job.training.scheduler_rounds)
    remaining_rounds = max(_MIN_REMAINING_ROUNDS, int(_MIN_REMAINING_FRACTION * rounds))
    position = min(number, max(0, rounds - remaining_rounds))
    return import_model(
        state, model, member_indexes, number=number, position=position, is_final=False
    )
