import msgspec
import numpy as np
import pytest
from sklearn import metrics as reference
from sklearn.calibration import calibration_curve

from gradmesh.training.metrics import ScoreHistogram


def create_scores(row_count, mean_logit):
    generator = np.random.default_rng(0)
    scores = 1 / (1 + np.exp(-generator.normal(mean_logit, 2, row_count)))
    return scores, (generator.random(row_count) < scores).astype(np.float32)


def create_histogram(scores, labels):
    histogram = ScoreHistogram()
    histogram.add_scores(np.asarray(scores), np.asarray(labels, dtype=np.float32))
    return histogram


@pytest.mark.parametrize(("decimal_count", "tolerance"), [(15, 1e-3), (2, 1e-12)])
@pytest.mark.parametrize("mean_logit", [-7, 0])
def test_metrics_match_scikit_learn(mean_logit, decimal_count, tolerance):
    scores, labels = create_scores(200_000, mean_logit)
    scores = scores.round(decimal_count)
    metrics = create_histogram(scores, labels).compute_metrics()
    false_positive_rate, recall, _ = reference.roc_curve(labels, scores, drop_intermediate=False)
    assert metrics.row_count == len(labels)
    assert metrics.positive_rate == pytest.approx(labels.mean())
    assert metrics.predicted_rate == pytest.approx(scores.mean())
    assert metrics.log_loss == pytest.approx(reference.log_loss(labels, scores))
    assert metrics.brier_score == pytest.approx(reference.brier_score_loss(labels, scores))
    expected = {
        "average_precision": reference.average_precision_score(labels, scores),
        "roc_auc": reference.roc_auc_score(labels, scores),
        "recall_at_0_1_percent": recall[false_positive_rate <= 0.001].max(),
        "recall_at_1_percent": recall[false_positive_rate <= 0.01].max(),
        "recall_at_5_percent": recall[false_positive_rate <= 0.05].max(),
    }
    actual = {name: getattr(metrics, name) for name in expected}
    assert actual == pytest.approx(expected, abs=tolerance)


@pytest.mark.parametrize("decimal_count", [15, 2])
def test_calibration_matches_scikit_learn(decimal_count):
    scores, labels = create_scores(50_000, -2)
    scores = (scores**0.8).round(decimal_count)
    histogram = create_histogram(scores, labels)
    bins = histogram.compute_calibration()
    counts = np.array([b.row_count for b in bins])
    rates = np.array([(b.positive_rate, b.predicted_rate) for b in bins])
    first_decile = np.average(rates[:-9], axis=0, weights=counts[:-9])
    expected = np.transpose(calibration_curve(labels, scores, n_bins=10))
    np.testing.assert_allclose([first_decile, *rates[-9:]], expected, rtol=1e-6)
    expected_error = np.average(abs(rates[:, 0] - rates[:, 1]), weights=counts)
    assert histogram.compute_metrics().calibration_error == pytest.approx(expected_error)


def test_merged_histograms_equal_one_histogram():
    scores, labels = create_scores(5000, -2)
    merged = create_histogram(scores[:100], labels[:100])
    merged.add_record(create_histogram(scores[100:], labels[100:]).create_record())
    expected = msgspec.structs.asdict(create_histogram(scores, labels).compute_metrics())
    assert msgspec.structs.asdict(merged.compute_metrics()) == pytest.approx(expected)


@pytest.mark.parametrize("label", [0, 1])
def test_ranking_metrics_are_none_for_one_label(label):
    metrics = create_histogram([0.5, 0.5], [label, label]).compute_metrics()
    assert metrics.log_loss == pytest.approx(np.log(2))
    assert metrics.roc_auc is metrics.average_precision is metrics.recall_at_1_percent is None


def test_scores_of_zero_and_one_give_finite_loss():
    metrics = create_histogram([0.0, 1.0], [1, 0]).compute_metrics()
    assert metrics.log_loss == pytest.approx(36.04, abs=0.01)
    assert metrics.roc_auc == metrics.recall_at_5_percent == 0
