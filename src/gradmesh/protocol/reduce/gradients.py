"""Turns the learner's gradient into the worker's contribution to a round."""

import math
from contextlib import suppress
from dataclasses import replace

import msgspec
import numpy as np

from gradmesh.errors import DivergenceError, InputError
from gradmesh.kernels.matrices import sum_squares
from gradmesh.protocol.reduce.blocks import (
    compute_dither,
    encode_parts,
    list_push_bits,
    measure_parts,
    sketch_vector,
)
from gradmesh.protocol.reduce.calibration import create_calibration, needs_calibration
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.summaries import compute_vector_digest
from gradmesh.protocol.wire.layout import TableRows
from gradmesh.protocol.wire.learning import Gradient, GradientTask, Learner, Lookahead
from gradmesh.protocol.wire.pushes import Contribution, Total
from gradmesh.protocol.wire.vectors import Calibration

# Mixed-precision training overflows several times in a row while it finds its loss scale.
_MAX_ATTEMPTS = 20


def compute_contribution(
    learner: Learner, task: GradientTask, index: int, context: RoundContext
) -> tuple[Contribution, Lookahead | None]:
    layout = context.layout
    calibration = (
        _compute_calibration(learner, task, index, context) if needs_calibration(context) else None
    )
    gradient, magnitude = _compute_gradient(learner, task, index, context, _MAX_ATTEMPTS)
    weight_factor, vector = context.plan.weight_factors.get(index, 1.0), None
    scale = gradient.weight * weight_factor
    if gradient.values is not None:
        bits = list_push_bits(context.settings.tracking, layout)
        dither = compute_dither(index, task.position)
        vector = encode_parts(
            gradient.values, gradient.tables, layout, bits, dither, scale, magnitude
        )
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
        weight_factor=weight_factor,
    )
    if context.roster.is_defended and gradient.values is not None:
        parts = gradient.values, *(rows.values for rows in gradient.tables)
        length = total.effective_weight * math.sqrt(sum(map(sum_squares, parts)))
        total = msgspec.structs.replace(total, length=length, digest=compute_vector_digest(vector))
    return Contribution(total, vector), gradient.lookahead


def _compute_calibration(
    learner: Learner, task: GradientTask, index: int, context: RoundContext
) -> Calibration | None:
    task = GradientTask(
        task.step_index, 1, task.position, has_zero_labels=True, overrides=task.overrides
    )
    # A ranking loss needs both labels. Any other error recurs with the true labels.
    with suppress(Exception):
        gradient, _ = _compute_gradient(learner, task, index, context, 1)
        if gradient.values is not None:
            return create_calibration(gradient, learner.get_parameters(), context, index)
    return None


def _compute_gradient(
    learner: Learner, task: GradientTask, index: int, context: RoundContext, attempt_count: int
) -> tuple[Gradient, float]:
    """Also return its magnitude. Skipping a large but finite one would change the objective."""
    limit, weights = context.settings.max_gradient_value, context.roster.membership.updated_weights
    for _ in range(attempt_count):
        gradient = learner.compute_gradient(task)
        if index in weights:
            gradient = replace(gradient, weight=weights[index])
        if gradient.values is None:
            return gradient, 0.0
        if gradient.weight == 0:
            raise InputError(
                "this worker has rows, but was provisioned with none, so its weight "
                'under data.weighting = "rows" is 0; move those rows out and start it. To '
                "train on them, then run `gradmesh members remove` for it, and "
                "`gradmesh members add` with its shard"
            )
        values = np.ascontiguousarray(gradient.values)
        tables = [TableRows(t.indexes, np.ascontiguousarray(t.values)) for t in gradient.tables]
        magnitude = gradient.weight * (unweighted := measure_parts(values, tables))
        if magnitude < limit:
            return replace(gradient, values=values, tables=tables), unweighted
        if math.isfinite(magnitude):
            raise DivergenceError(
                f"a gradient in round {task.position} has the weighted value {magnitude:g}, above "
                f"the limit of {limit:g}; lower training.learning_rate with `gradmesh set` and "
                "restore a checkpoint; or, in a new job, standardize the features or divide the "
                "loss by a constant"
            )
        task = replace(task, step_index=gradient.next_step_index)
    raise DivergenceError(
        f"{attempt_count} gradients in a row are non-finite in round {task.position}; lower "
        "training.learning_rate with `gradmesh set` and restore a checkpoint, or standardize the "
        "features in a new job"
    )
