"""A parent's averages bound a bias that the noise of single pushes would hide."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient, InfluenceConfig, TensorProfile, TrackingConfig
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.reduce.calibration import create_calibration
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip
from gradmesh.simulation.attacks.shapes import create_fold_map
from tests.protocol.parents import CONTEXT, create_context

LIMIT, SMOOTHING = InfluenceConfig().limit, TrackingConfig().smoothing
# The length of the moving average of independent vectors of length 1.
AVERAGE_LENGTH = ((1 - SMOOTHING) / (1 + SMOOTHING)) ** 0.5
SMALL, FOLDED = TensorProfile(64, 16), TensorProfile(2048, 16)


def draw_vectors(generator, count, tensor):
    size = tensor.row_count * tensor.width
    return generator.standard_normal((count, size), np.float32) / size**0.5


def create_tensor_context(tensor):
    settings = replace(CONTEXT.settings, tensors=(tensor,))
    return create_context(CONTEXT.roster.membership, settings, tensor.row_count * tensor.width)


def measure_bias(tensor, scales, direction=None, *, changes_parent=False):
    """Worker 0 pushes `direction` times each of `scales` in turn. Return the applied mean."""
    generator, averages, applied = np.random.default_rng(0), [None] * 9, []
    direction = draw_vectors(generator, 1, tensor)[0] if direction is None else direction
    context = create_tensor_context(tensor)
    for scale in np.resize(scales, 60):
        vectors = [scale * direction, *draw_vectors(generator, 8, tensor)]
        inputs = [
            ClipInput(encode_vector(vector, 16), {index: 1.0}, average=averages[index])
            for index, vector in enumerate(vectors)
        ]
        factors, _, averages = compute_clip(inputs, context)
        averages[0] = None if changes_parent else averages[0]
        assert set(factors[1:]) == {1} and averages[1].vector.byte_count < 17_000
        applied.append(factors[0] * scale)
    return np.mean(applied)


@pytest.mark.parametrize("tensor", [SMALL, FOLDED])
@pytest.mark.parametrize("scales", [[2], [1000], [-1000, 5, 5, 5], [0] * 9 + [1000]])
def test_no_sequence_of_pushes_applies_more_than_the_radius_of_an_average(tensor, scales):
    assert abs(measure_bias(tensor, scales)) < 1.2 * LIMIT * AVERAGE_LENGTH


def test_a_bias_within_that_radius_is_not_clipped():
    assert measure_bias(SMALL, [0.5]) == 0.5


def test_a_child_without_an_average_gets_the_radius_of_the_other_averages():
    assert measure_bias(SMALL, [1000], changes_parent=True) < 1.35 * LIMIT * AVERAGE_LENGTH


def test_a_bias_that_cancels_in_the_fold_gets_the_radius_of_a_single_push():
    (vector,) = draw_vectors(np.random.default_rng(1), 1, FOLDED)
    hidden = create_fold_map(create_tensor_context(FOLDED), 0).remove_fold(vector, 1)
    bias = measure_bias(FOLDED, [1000], hidden / np.linalg.norm(hidden))
    assert 2 * LIMIT * AVERAGE_LENGTH < bias < 1.1 * LIMIT


@pytest.mark.parametrize(("batch_size", "expected"), [(512, (0.94, 1)), (0, (0, 0.85))])
def test_rare_positive_rows_keep_their_weight_if_the_batch_size_is_known(batch_size, expected):
    """A worker reads one in ten rounds, so the median average has none when a term starts."""
    generator, rate, row_count, averages = np.random.default_rng(0), 1e-4, 1024, [None] * 20
    mean_row, model = np.eye(9)[0], -9 * np.eye(9)[0]
    settings = replace(CONTEXT.settings, positive_rate=rate, batch_size=batch_size)
    job = CONTEXT.roster.membership, settings, 9
    calibration = create_calibration(
        Gradient(rate * mean_row, 0.0, 1), model, create_context(*job), 0
    )
    context, counts, applied = create_context(*job, calibration=calibration), [], []
    for _ in range(30):
        inputs = []
        for index, count in enumerate(generator.poisson(rate * row_count, 20)):
            positives = mean_row + generator.normal(size=(count, 9)) * (1 - mean_row)
            vector = encode_vector(rate * mean_row - positives.sum(axis=0) / row_count, 16)
            loss = rate + 9 * count / row_count
            inputs.append(ClipInput(vector, {index: 1.0}, loss, average=averages[index]))
            counts.append(count)
        factors, _, averages = compute_clip(inputs, context)
        applied += factors
    assert expected[0] < np.average(applied, weights=counts) <= expected[1]
