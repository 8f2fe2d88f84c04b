"""The rule by which a parent scales its children's pushes."""

import itertools
import statistics
from dataclasses import replace

import numpy as np
import pytest

from gradmesh.protocol import (
    Amendment,
    Gradient,
    InfluenceConfig,
    Member,
    Membership,
    ProtocolSettings,
    Site,
    TensorProfile,
)
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.reduce.calibration import create_calibration
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip
from tests.protocol.parents import create_context

SIZE = 1024
LOSS = 300.0
LIMIT = InfluenceConfig().limit
AMENDMENT = Amendment(1, "allow", Member(0, "a"), 4.0)


def draw_vectors(count):
    return np.random.default_rng(0).normal(size=(count, SIZE))


def compute_factors(
    vectors, counts=(), zero_label=None, member=(), amendments=(), position=0, **settings
):
    """`counts` has the workers in each of the first pushes, and `member` fields of worker 0."""
    stops = np.cumsum([*counts, *[1] * (len(vectors) - len(counts))]).tolist()
    first, indexes = Member(0, "a", **dict(member)), range(1, stops[-1] + 20)
    deviation = -first.label_deviation / len(indexes)
    members = [first, *(Member(index, "a", label_deviation=deviation) for index in indexes)]
    membership = Membership([Site("a", ("a",))], members, lambda _: AMENDMENT)
    membership.apply_amendments(amendments)
    inputs = [
        ClipInput(encode_vector(vector, 16), dict.fromkeys(range(start, stop), 1.0), LOSS)
        for vector, start, stop in zip(vectors, [0, *stops], stops, strict=False)
    ]
    job = membership.copy_version(membership.version), ProtocolSettings(rounds=1, **settings), SIZE
    context = create_context(*job)
    if zero_label is not None:
        calibration = create_calibration(Gradient(zero_label, 0.0, 1), np.ones(SIZE), context, 0)
        context = create_context(*job, calibration=calibration)
    context = replace(context, plan=replace(context.plan, position=position))
    return compute_clip(inputs, context).factors


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, LIMIT),
        ({"influence": InfluenceConfig(allowances={0: 2.0})}, 2 * LIMIT),
        ({"amendments": [b"signed"]}, 4 * LIMIT),
        ({"member": {"gradient_scale": 3.0}}, 3 * LIMIT),
        ({"influence": InfluenceConfig(enabled=False)}, 100),
    ],
)
def test_a_long_push_is_scaled_to_its_radius(options, expected):
    vectors = draw_vectors(12)
    vectors[0] *= 100
    factor, *others = compute_factors(vectors, **options)
    assert 100 * factor == pytest.approx(expected, rel=0.1) and set(others) == {1}


def test_a_push_of_usual_length_is_clipped_in_a_direction_that_others_hardly_use():
    matrices = draw_vectors(12).reshape(12, 32, 32)
    matrices[1:, :, 0] *= 100
    matrices[0] *= np.linalg.norm(matrices[1]) / np.linalg.norm(matrices[0])
    factor, *others = compute_factors(matrices.reshape(12, -1), tensors=(TensorProfile(32, 32),))
    assert factor < 0.6 and set(others) == {1} == set(compute_factors(matrices.reshape(12, -1)))


def test_a_push_of_usual_length_is_clipped_in_a_tensor_that_others_hardly_use():
    vectors = draw_vectors(12)
    vectors[1:, :256] *= 100
    vectors[0] *= np.linalg.norm(vectors[1]) / np.linalg.norm(vectors[0])
    factor, *others = compute_factors(vectors, tensors=(TensorProfile(16, 16),) * 4)
    assert factor < 0.6 and set(others) == {1} == set(compute_factors(vectors))


def test_a_rare_key_counts_more_than_a_frequent_one():
    table = TensorProfile(SIZE, 1, True, 1e-4, ((0, 1.0),))
    factors = compute_factors(np.eye(SIZE)[[1, 0, 0, 0]], tensors=(table,))
    assert factors == pytest.approx([LIMIT / 100, 1, 1, 1])


def test_a_tensor_that_one_worker_uses_is_not_clipped():
    vectors = draw_vectors(12)
    vectors[1:, :256] = 0
    assert set(compute_factors(vectors, tensors=(TensorProfile(16, 16),) * 4)) == {1}


@pytest.mark.parametrize(
    ("multiple", "is_clipped"), [(-10, False), (0, False), (10, True), (-30, True)]
)
def test_a_hotspot_gets_its_radius_only_in_the_direction_of_its_labels(multiple, is_clipped):
    zero_label, *vectors = draw_vectors(13)
    vectors[0] += multiple * zero_label
    options = {"member": {"label_deviation": 0.1}, "positive_rate": 0.01}
    assert (compute_factors(vectors, zero_label=zero_label, **options)[0] < 0.6) == is_clipped


@pytest.mark.parametrize(
    ("length", "position", "is_clipped"),
    [(6.5, 0, False), (6.5, 28, False), (11, 0, False), (11, 28, True)],
)
def test_a_hotspot_has_a_longer_orthogonal_radius_in_the_first_rounds(length, position, is_clipped):
    zero_label, *vectors = draw_vectors(13)
    vectors[0] = length * vectors[0] - 8 * zero_label
    options = {"member": {"label_deviation": 0.1, "gradient_scale": 1.5}, "positive_rate": 0.01}
    factors = compute_factors(vectors, zero_label=zero_label, position=position, **options)
    assert (factors[0] < 1) == is_clipped


@pytest.mark.parametrize(("multiple", "is_clipped"), [(0.55, False), (1.0, True)])
def test_a_shard_with_the_usual_label_rate_may_be_overpredicted(multiple, is_clipped):
    zero_label, *vectors = draw_vectors(13)
    zero_label -= zero_label.mean()
    vectors[0] += multiple * 10 * zero_label
    factor, *others = compute_factors(vectors, zero_label=10 * zero_label, positive_rate=0.01)
    assert (factor < 1) == is_clipped and set(others) == {1}


@pytest.mark.parametrize(("value", "is_clipped"), [(-1, True), (1, False)])
def test_a_push_of_usual_length_is_clipped_if_it_only_enlarges_the_model(value, is_clipped):
    zero_label, *vectors = draw_vectors(13)
    vectors[0] = np.full(SIZE, float(value))
    factor, *others = compute_factors(vectors, zero_label=zero_label)
    assert (0.3 < factor < 0.4 if is_clipped else factor == 1) and set(others) == {1}


def test_a_sum_is_bounded_by_the_other_sums_and_not_by_its_worker_count():
    vectors = draw_vectors(20)
    vectors[:5] *= 10
    vectors[0] *= 10
    factor, *others = compute_factors(vectors, [100] * 5)
    assert 10 * factor == pytest.approx(LIMIT, rel=0.1) and set(others) == {1}


def test_a_sum_of_most_workers_does_not_set_its_own_radius():
    """The job tolerates 6 attackers."""
    vectors = draw_vectors(14)
    vectors[0] *= 10_000
    assert 100 * compute_factors(vectors, [100])[0] == pytest.approx(LIMIT, rel=0.1)


@pytest.mark.parametrize("scale", [0, 1000])
def test_colluders_at_one_parent_do_not_set_the_radius_of_single_workers(scale):
    vectors = draw_vectors(50)
    vectors[:5] *= 10
    vectors[10:] *= scale
    factors = compute_factors(vectors, [100] * 5)
    assert set(factors[:10]) == {1} and scale * max(factors[10:]) < 1.25 * LIMIT


def test_a_sum_that_cancels_does_not_shrink_the_radius_of_the_only_other_push():
    vector = draw_vectors(1)[0]
    assert compute_factors([-vector, vector], [100]) == [1, 1]


def test_zero_vectors_are_not_clipped():
    options = {"zero_label": np.zeros(SIZE), "tensors": (TensorProfile(32, 32),)}
    assert compute_factors(np.zeros((3, SIZE)), **options) == [1, 1, 1]


def test_the_factors_do_not_depend_on_how_python_rounds_a_weighted_mean(monkeypatch):
    """From Python 3.12 on, `statistics.fmean` does not round each product with a weight."""
    vectors, fmean = draw_vectors(12), statistics.fmean
    vectors[0] *= 100
    options = {"counts": [3], "member": {"gradient_scale": 1.7}}
    expected = compute_factors(vectors, **options)
    calls = itertools.count(1)
    monkeypatch.setattr(statistics, "fmean", lambda *x: fmean(*x) * (1 + 2**-50 / next(calls)))
    assert compute_factors(vectors, **options) == expected and expected[0] < 1
