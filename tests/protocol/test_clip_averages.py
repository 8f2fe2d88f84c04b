"""A parent's averages bound a bias that the noise of single pushes would hide."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import InfluenceConfig, TensorProfile, TrackingConfig
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip
from gradmesh.protocol.reduce.metric import fold_shares
from tests.protocol.parents import CONTEXT, create_context

LIMIT, SMOOTHING = InfluenceConfig().limit, TrackingConfig().smoothing
# The length of the moving average of independent vectors of length 1.
AVERAGE_LENGTH = ((1 - SMOOTHING) / (1 + SMOOTHING)) ** 0.5
SMALL, FOLDED = TensorProfile(64, 16), TensorProfile(2048, 16)


def draw_vectors(generator, count, tensor):
    size = tensor.row_count * tensor.width
    return generator.standard_normal((count, size), np.float32) / size**0.5


def measure_bias(tensor, scales, direction=None, *, changes_parent=False):
    """Worker 0 pushes `direction` times each of `scales` in turn. Return the applied mean."""
    generator, averages, applied = np.random.default_rng(0), [None] * 9, []
    direction = draw_vectors(generator, 1, tensor)[0] if direction is None else direction
    settings = replace(CONTEXT.settings, tensors=(tensor,))
    context = create_context(CONTEXT.roster.membership, settings, len(direction))
    for scale in np.resize(scales, 60):
        vectors = [scale * direction, *draw_vectors(generator, 8, tensor)]
        inputs = [
            ClipInput(encode_vector(vector, 16).share, 1.0, {index: 1.0}, average=averages[index])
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
    candidates = np.zeros((2, 4, 512, 16), np.float32)
    candidates[:, 0, 0], candidates[0, 1, 0], candidates[1, 1, 0] = 1, 1, -1
    vectors = candidates.reshape(2, -1) / 32**0.5
    shares = [encode_vector(vector, 16).share for vector in vectors]
    folds, _, _ = fold_shares(shares, [1, 1], (FOLDED,), vectors.shape[1])
    (hidden,) = vectors[~folds.values.any(axis=1)]
    assert measure_bias(FOLDED, [1000], hidden) < 1.1 * LIMIT
