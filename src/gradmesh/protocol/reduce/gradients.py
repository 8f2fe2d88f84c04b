"""Turns the learner's gradient into the worker's contribution to a round."""

import math
from contextlib import suppress
from dataclasses import replace

import msgspec
import numpy as np

from gradmesh.errors import DivergenceError, InputError
from gradmesh.kernels.matrices import sum_squares
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.protocol.reduce.blocks import compute_dither, encode_vector, sketch_vector
from gradmesh.protocol.reduce.calibration import encode_calibration, needs_calibration
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.summaries import compute_vector_digest
from gradmesh.protocol.wire.learning import Gradient, GradientTask, Learner
from gradmesh.protocol.wire.pushes import Contribution, Total
from gradmesh.protocol.wire.vectors import Calibration

# Mixed-precision training overflows several times in a row while it finds its loss scale.
_MAX_ATTEMPTS = 20


def compute_contribution(
    learner: Learner, task: GradientTask, index: int, context: RoundContext
) -> Contribution:
    limit = context.settings.max_gradient_value
    calibration = _compute_calibration(learner, task, limit) if needs_calibration(context) else None
    gradient, vector = _compute_gradient(learner, task, limit, _MAX_ATTEMPTS), None
    if gradient.values is not None:
        bits, dither = context.settings.tracking.share_bits, compute_dither(index, task.position)
        vector = encode_vector(gradient.values, bits, dither, gradient.weight)
        vector = msgspec.structs.replace(vector, usage=gradient.usage, calibration=calibration)
    total = Total(
        context.plan.model_number,
        task.step_index,
        gradient.next_step_index,
        weight=float(gradient.weight) if vector else 0.0,
        checksum=sketch_vector(vector, context.parameter_count).checksum,
        loss=float(gradient.loss),
        rate=float(gradient.rate),
        validation=gradient.validation,
        hyperparameters=gradient.hyperparameters,
        rejected_file_count=gradient.rejected_file_count,
        has_expired_rows=gradient.has_expired_rows,
    )
    if context.roster.is_defended and gradient.values is not None:
        length = total.weight * math.sqrt(sum_squares(gradient.values))
        total = msgspec.structs.replace(total, length=length, digest=compute_vector_digest(vector))
    return Contribution(total, vector)


def _compute_calibration(learner: Learner, task: GradientTask, limit: float) -> Calibration | None:
    task = GradientTask(task.step_index, 1, task.position, has_zero_labels=True)
    # A ranking loss needs both labels. Any other error recurs with the true labels.
    with suppress(Exception):
        gradient = _compute_gradient(learner, task, limit, 1)
        if gradient.values is not None:
            model = learner.get_parameters().copy()
            for part in gradient.buffer_slices:
                model[part] = 0
            return encode_calibration(float(gradient.weight), gradient.values, model)
    return None


def _compute_gradient(
    learner: Learner, task: GradientTask, limit: float, attempt_count: int
) -> Gradient:
    """Skip non-finite gradients. Skipping large ones would change the objective."""
    for _ in range(attempt_count):
        gradient = learner.compute_gradient(task)
        if gradient.values is None:
            return gradient
        if gradient.weight == 0:
            raise InputError(
                "this worker has rows, but was provisioned with none, so its weight "
                'under data.weighting = "rows" is 0; move those rows out and start it. To '
                "train on them, then run `gradmesh members remove` for it, and "
                "`gradmesh members add` with its shard"
            )
        values = np.ascontiguousarray(gradient.values)
        magnitude = gradient.weight * compute_magnitude(values)
        if magnitude < limit:
            return replace(gradient, values=values)
        if math.isfinite(magnitude):
            raise DivergenceError(
                f"a gradient in round {task.position} has the weighted value {magnitude:g}, above "
                f"the limit of {limit:g}; lower training.learning_rate, standardize the "
                "features or divide the loss by a constant, and start a new job"
            )
        task = replace(task, step_index=gradient.next_step_index)
    raise DivergenceError(
        f"{attempt_count} gradients in a row are non-finite in round {task.position}; lower "
        "training.learning_rate or standardize the features, and start a new job"
    )
