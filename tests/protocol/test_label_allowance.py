"""A hotspot's allowance follows the workers' labels, and not the scores that it can raise."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Gradient, Member, Membership, ProtocolSettings, Site, TensorProfile
from gradmesh.protocol.reduce.blocks import decode_mean, encode_vector
from gradmesh.protocol.reduce.calibration import (
    create_calibration,
    limit_label_unit,
    merge_calibrations,
)
from gradmesh.protocol.reduce.clipping import ClipInput, compute_clip
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.vectors import Vector
from tests.protocol.parents import create_context

SIZE, WORKER_COUNT, ROW_COUNT = 64, 20, 10**7
COMMON_RATE, PUSH_COUNT = 0.001, 30
ROW = np.ones(SIZE) / 8
VECTOR, MATRIX = TensorProfile(SIZE, 1), TensorProfile(SIZE // 2, 2)


def create_job(hotspot_rate, max_row_weight=1.0, gradient_scale=1.0, **options):
    rates = np.array([hotspot_rate, *[COMMON_RATE] * (WORKER_COUNT - 1)])
    members = [
        Member(
            index,
            "a",
            label_deviation=rate - rates.mean(),
            positive_rate=rate,
            max_row_weight=max_row_weight,
            gradient_scale=1.0 if index else gradient_scale,
        )
        for index, rate in enumerate(rates.tolist())
    ]
    settings = ProtocolSettings(rounds=1, positive_rate=float(rates.mean()), **options)
    return (Membership([Site("a", ("a",))], members, None), settings, SIZE), rates


def calibrate_job(job, score, rates, previous=None, forged=None, has_scores=True):
    """Every row has `score`. `forged` replaces the zero-label gradient of worker 0."""
    context, pushes = create_context(*job, calibration=previous), []
    for index, rate in enumerate(rates):
        gradient = Gradient(
            score * ROW if index or forged is None else forged,
            0.0,
            1,
            predicted_rate=score * has_scores,
            positive_rate=rate,
            counted_row_count=ROW_COUNT,
        )
        calibration = create_calibration(gradient, np.zeros(SIZE), context, index)
        vector = Vector(b"", calibration=calibration)
        fields = {"votes": {}, "medians": None, "average": None}
        pushes.append(SimpleNamespace(vector=vector, weights={index: 1.0}, **fields))
    return merge_calibrations(pushes, context)


def find_max_rate(job, calibration, score, rates):
    """Return the highest label rate whose gradient the clip accepts from worker 0."""
    noise = np.random.default_rng(0).normal(0, 1e-5, (WORKER_COUNT, SIZE))
    vectors = np.outer([-100, *(score - rates[1:])], ROW) + noise
    inputs = [ClipInput(encode_vector(v, 32), {i: 1.0}, 1.0) for i, v in enumerate(vectors)]
    return (
        score + 100 * compute_clip(inputs, create_context(*job, calibration=calibration)).factors[0]
    )


def find_worst_score(job, rates, has_scores):
    """Return the score at which the other workers balance the largest push of worker 0."""
    score = rates.mean()
    for _ in range(40):
        calibration = calibrate_job(job, score, rates, has_scores=has_scores)
        score = (find_max_rate(job, calibration, score, rates) + rates[1:].sum()) / WORKER_COUNT
    return score


@pytest.mark.parametrize("hotspot_rate", [0.01, 0.05, 0.2])
@pytest.mark.parametrize(("has_scores", "max_ratio"), [(True, 1.6), (False, 2.2)])
def test_a_hotspot_cannot_enlarge_its_own_allowance(hotspot_rate, has_scores, max_ratio):
    job, rates = create_job(hotspot_rate)
    assert 1 < find_worst_score(job, rates, has_scores) / rates.mean() < max_ratio


@pytest.mark.parametrize(("common_factor", "hotspot_factor"), [(5, 5), (0.1, 0.1), (0.1, 1)])
def test_an_honest_hotspot_passes_after_the_label_rates_have_changed(common_factor, hotspot_factor):
    job, rates = create_job(0.05)
    rates *= [hotspot_factor, *[common_factor] * (WORKER_COUNT - 1)]
    calibration = calibrate_job(job, rates.mean(), rates, calibrate_job(job, rates.mean(), rates))
    assert calibration.rate_factor == pytest.approx(common_factor, rel=0.01)
    assert 1 < find_max_rate(job, calibration, rates.mean(), rates) / rates[0] < 1.7


@pytest.mark.parametrize(
    ("rate", "options"),
    [
        (0.5, {}),
        (COMMON_RATE, {"batch_size": 64}),
        (COMMON_RATE, {"batch_size": 8192, "max_row_weight": 500}),
    ],
    ids=["hotspot", "rare_positives", "heavy_rows"],
)
def test_an_attacker_cannot_lengthen_the_calibration_without_end(rate, options):
    job, rates = create_job(rate, **options)
    calibration, score = calibrate_job(job, rates.mean(), rates), rates.mean()
    for _ in range(12):
        previous = decode_mean(Vector(calibration.share, calibration.shift), 1, SIZE, np.float32)
        assert np.linalg.norm(previous) < 2 * score
        calibration = calibrate_job(job, score, rates, calibration, -1000 * previous)


def create_trained_context(job, calibration, median_loss, position=60):
    context = create_context(*job, calibration=calibration)
    state = replace(context.clip_state, medians=WorkerMedians((), 0.0, 0.0, median_loss))
    plan = dataclasses.replace(context.plan, position=position)
    return dataclasses.replace(context, plan=plan, clip_state=state)


def log_calibrations(job, rates, losses, factors):
    """Return the last one. Each has a median loss, and a factor on all label rates."""
    calibration = calibrate_job(job, rates.mean(), rates)
    for loss, factor in zip(losses, factors, strict=True):
        context = create_trained_context(job, calibration, loss)
        merged = calibrate_job(job, factor * rates.mean(), factor * rates)
        calibration = limit_label_unit(merged, context.clip_state.medians, PUSH_COUNT, context)
    return calibration


def find_max_deviation(job, calibration, median_loss):
    """Return the length across the zero-label gradient that the clip accepts from worker 0."""
    vectors = np.random.default_rng(0).normal(0, 1e-5, (WORKER_COUNT, SIZE))
    vectors[0] += ROW * np.resize([100, -100], SIZE)
    inputs = [ClipInput(encode_vector(v, 32), {i: 1.0}, 1.0) for i, v in enumerate(vectors)]
    context = create_trained_context(job, calibration, median_loss)
    return 100 * compute_clip(inputs, context).factors[0]


def log_gradient_lengths(job, rates, first_position, losses, gradient_factors):
    """Return the last calibration. Each has a median loss, and a factor on all gradients."""
    calibration, score = calibrate_job(job, rates.mean(), rates), rates.mean()
    for number, (loss, factor) in enumerate(zip(losses, gradient_factors, strict=True)):
        context = create_trained_context(job, calibration, loss, first_position + 8 * number)
        vector = encode_vector(factor * score * ROW, 16)
        merged = replace(calibrate_job(job, score, rates), share=vector.share, shift=vector.shift)
        calibration = limit_label_unit(merged, context.clip_state.medians, PUSH_COUNT, context)
    return calibration


@pytest.mark.parametrize("first_position", [12, 60])
@pytest.mark.parametrize(
    ("losses", "gradient_factors", "expected_growth"),
    [
        ([0.01, 0.01, 0.01], [1, 2, 4], 1.29),
        ([0.01, 0.012, 0.012], [1, 2, 4], 1.25),
        ([0.01, 0.008, 0.006], [1, 2, 4], 4),
        ([0.04, 0.02, 0.01], [1, 0.02, 1], 1),
        ([0.01, 0.01, 0.01], [1, 0.7, 1], 1),
    ],
    ids=["constant_loss", "higher_loss", "learning", "overshoot", "sampling_error"],
)
def test_longer_gradients_lengthen_the_allowance_only_as_the_loss_falls(
    first_position, losses, gradient_factors, expected_growth
):
    job, rates = create_job(0.01)
    before, after = (
        find_max_deviation(job, calibration, 0.01)
        for calibration in (
            log_gradient_lengths(job, rates, first_position, losses[:1], [1]),
            log_gradient_lengths(job, rates, first_position, losses, gradient_factors),
        )
    )
    assert after / before == pytest.approx(expected_growth, rel=0.06)


@pytest.mark.parametrize(
    ("push_count", "rate_factor"), [(1, 1.0), (PUSH_COUNT, 0.7)], ids=["new_term", "lower_rates"]
)
def test_a_lower_loss_that_is_no_progress_hardly_raises_the_ceiling(push_count, rate_factor):
    job, rates = create_job(0.01)
    first = log_gradient_lengths(job, rates, 60, [0.01], [1])
    longer = replace(first, shift=first.shift + 2, rate_factor=rate_factor)
    context = create_trained_context(job, first, 0.007)
    last = limit_label_unit(longer, context.clip_state.medians, push_count, context)
    assert 1 < last.max_unit / first.max_unit < 1.2


def test_a_hotspots_labels_pass_if_gradients_grow_at_a_constant_loss():
    job, rates = create_job(0.05)
    score = rates.mean()
    calibration = log_gradient_lengths(job, rates, 60, [0.01, 0.01], [1, 4])
    assert find_max_rate(job, calibration, score, rates) - score > 4 * (rates[0] - score)


@pytest.mark.parametrize("loss", [0.009, 0.0105, 0.012])
def test_the_allowance_along_the_zero_label_gradient_grows_only_with_that_gradient(loss):
    job, rates = create_job(0.05)
    score = rates.mean()
    first = log_gradient_lengths(job, rates, 60, [0.01], [1])
    last = log_gradient_lengths(job, rates, 60, [0.01, loss, loss], [1, 2, 4])
    before, after = (find_max_rate(job, item, score, rates) - score for item in (first, last))
    assert after / before == pytest.approx(4, rel=0.05)


@pytest.mark.parametrize("loss", [0.012, 0.02])
@pytest.mark.parametrize("calibration_count", [1, 160])
@pytest.mark.parametrize(
    ("tensor", "gradient_scale", "expected_fraction"),
    [(MATRIX, 1, 1), (MATRIX, 3, 1), (VECTOR, 1, 1), (VECTOR, 3, 1.29)],
    ids=["network", "network_shifted", "linear", "linear_shifted"],
)
def test_a_hotspots_allowance_depends_on_neither_the_loss_nor_the_time(
    tensor, gradient_scale, expected_fraction, calibration_count, loss
):
    """Both a lasting attack and other rows can raise the loss."""
    job, rates = create_job(0.01, gradient_scale=gradient_scale, tensors=(tensor,))
    losses = [0.01, *[loss] * calibration_count]
    before = find_max_deviation(job, log_calibrations(job, rates, [0.01], [1]), 0.01)
    after = find_max_deviation(job, log_calibrations(job, rates, losses, [1] * len(losses)), loss)
    assert after == before
    assert after == pytest.approx(0.9 * expected_fraction * (rates[0] - rates.mean()), rel=0.07)


def test_a_hotspot_that_has_most_positives_keeps_its_allowance_at_any_loss():
    job, rates = create_job(0.4)
    calibration = log_calibrations(job, rates, [0.03], [1])
    usual, narrowed = (find_max_deviation(job, calibration, loss) for loss in (0.03, 1))
    assert narrowed == usual > 0.4 * (rates[0] - rates.mean())


def test_a_hotspot_passes_while_all_rates_go_on_rising():
    job, rates = create_job(0.05)
    calibration = log_calibrations(job, rates, [0.01, 0.016], [1, 1.8])
    assert find_max_rate(job, calibration, 1.8 * rates.mean(), 1.8 * rates) > 1.8**2 * rates[0]


def compute_first_clip(rates, score, vectors):
    """Return the clip of round 0, in which every row has `score`."""
    members = [
        Member(index, "a", label_deviation=rate - rates.mean(), positive_rate=rate)
        for index, rate in enumerate(rates.tolist())
    ]
    settings = ProtocolSettings(rounds=1, positive_rate=float(rates.mean()))
    job = Membership([Site("a", ("a",))], members, None), settings, SIZE
    vectors = vectors + np.random.default_rng(0).normal(0, 1e-5, vectors.shape)
    inputs = [
        ClipInput(encode_vector(vector, 32), {i: 1.0}, 1.0, lengths=[np.linalg.norm(vector)])
        for i, vector in enumerate(vectors)
    ]
    return compute_clip(inputs, create_context(*job, calibration=calibrate_job(job, score, rates)))


@pytest.mark.parametrize("score_factor", [1.2, 1.4])
def test_a_new_model_with_too_high_scores_gets_no_honest_worker_clipped(score_factor):
    rates = np.geomspace(0.005, 0.1, WORKER_COUNT)
    score = score_factor * rates.mean()
    assert min(compute_first_clip(rates, score, np.outer(score - rates, ROW)).factors) == 1


def test_a_hotspot_passes_while_a_new_models_gradients_turn():
    _, rates = create_job(0.05)
    vectors = np.outer(rates.mean() - rates, ROW)
    vectors[0] *= 1.2 * np.resize([1, -1], SIZE)
    assert compute_first_clip(rates, rates.mean(), vectors).factors[0] == 1


def test_the_long_pushes_of_many_hotspots_widen_no_limit():
    rates = np.where(np.arange(WORKER_COUNT) < 4, 0.1, COMMON_RATE)
    clip = compute_first_clip(rates, rates.mean(), np.outer(rates.mean() - rates, ROW))
    assert (min(clip.factors), clip.medians.radius_factor) == (1, 1)
