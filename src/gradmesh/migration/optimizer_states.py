"""Converts the roots' state of release 0.5.0. Earlier releases stored none."""

import struct
from typing import NamedTuple

import numpy as np

from gradmesh.arrays import Buffer, FloatVector, view_bytes
from gradmesh.job import Job
from gradmesh.migration.pytorch_state import convert_optimizer_state
from gradmesh.protocol import LearnerState

# Whether there is a saved state, two unused numbers, and the sizes of that one's two parts.
_ROOT_HEADER = struct.Struct("<?23xQQ")
# The item size and the length of the smoothed gradient, which precedes the current state.
_MEAN_HEADER = struct.Struct("<QQ")
# The length of a bfloat16 array, and the bit pattern that was subtracted from its values.
_ARRAY_HEADER = struct.Struct("<IH")
_PYTORCH_PREFIX = b'{"format_version"'


class OptimizerState(NamedTuple):
    summary: bytes = b""
    state: Buffer | None = None


def split_root_state(
    root_state: Buffer | None, summary: bytes
) -> tuple[OptimizerState, OptimizerState]:
    """Return the current state and that at the savepoint, for which the current one can stand."""
    if not root_state:
        return OptimizerState(summary), OptimizerState(summary)
    has_saved, summary_size, state_size = _ROOT_HEADER.unpack_from(root_state)
    view = memoryview(root_state)[_ROOT_HEADER.size :]
    saved_summary, view = bytes(view[:summary_size]), view[summary_size:]
    current = OptimizerState(summary, _remove_mean(view[state_size:]))
    saved = OptimizerState(saved_summary, view[:state_size] or None)
    return current, saved if has_saved else current


def convert_learner_state(
    parameters: FloatVector, position: int, stored: OptimizerState, job: Job
) -> LearnerState:
    summary, state = stored
    if job.model.kind == "external" or (state and state[: len(_PYTORCH_PREFIX)] == _PYTORCH_PREFIX):
        return convert_optimizer_state(parameters, position, state, summary)
    if not state:
        return LearnerState(parameters)
    step_count, arrays, training = (
        int.from_bytes(state[:4]),
        _decode_arrays(state[4:]),
        job.training,
    )
    averager_count = 2 if training.early_stopping else 0
    if training.optimizer != "sgd":
        # The weight of the summary, from which a leader without the state started.
        del arrays[-1 - averager_count]
    if averager_count and arrays[-1] != position % training.validation_rounds:
        # The state is an ancestor's, so its window lacks the latest steps.
        arrays[-2][:] = arrays[-1][:] = 0
    return LearnerState(parameters, [step_count.to_bytes(8, "little"), *map(view_bytes, arrays)])


def _remove_mean(state: memoryview) -> Buffer | None:
    if not state:
        return None
    item_size, length = _MEAN_HEADER.unpack_from(state)
    return state[_MEAN_HEADER.size + item_size * length :] or None


def _decode_arrays(data: Buffer) -> list[FloatVector]:
    arrays: list[FloatVector] = []
    while data:
        length, least = _ARRAY_HEADER.unpack_from(data)
        halves = np.frombuffer(data, "<u2", length, _ARRAY_HEADER.size) + np.uint16(least)
        arrays.append((halves.astype(np.uint32) << 16).view(np.float32))
        data = data[_ARRAY_HEADER.size + halves.nbytes :]
    return arrays
