"""The score kernels against their NumPy definitions."""

import numpy as np
import pytest

from gradmesh.kernels.scores import Metric, compute_score, fit_change, project_share
from gradmesh.kernels.shares import encode_share
from gradmesh.kernels.sketches import sketch_share

SHARE_SIZE = 64 * 33


@pytest.mark.parametrize("reference_count", [1, 2, 20, 128])
def test_score_matches_its_definition(reference_count):
    generator = np.random.default_rng(reference_count)
    references = generator.normal(size=(64, reference_count))
    vector = generator.normal(size=64)
    norm = np.linalg.norm(vector)
    components = np.abs(vector @ references) / norm
    components[0] = 0
    component = max(np.sort(components)[max(int(0.9 * reference_count) - 1, 0)], 0.01)

    score = compute_score(Metric(references, 1e9, 0.01, 2.0), vector, ignored_column=0)

    assert score == pytest.approx(norm / component / 2)
    assert compute_score(Metric(references, 1e-9, 0.01, 2.0), vector) == pytest.approx(norm * 1e9)


@pytest.mark.parametrize(
    ("total", "change", "expected"),
    [(0, 1, 1), (1, 4, 0.25), (3, 1, 0), (4, -1, 1), (3, -7, 0)],
)
def test_fraction_keeps_the_total_within_the_limit_or_reduces_it(total, change, expected):
    unit = np.eye(64)[0]
    assert fit_change(Metric(None, 1.0), total * unit, change * unit, limit=2) == expected


def test_too_many_references_are_refused():
    with pytest.raises(ValueError, match="expected"):
        compute_score(Metric(np.ones((64, 129)), 1.0), np.ones(64))


def test_private_projection_measures_a_share_in_the_public_null_space():
    values = np.zeros(SHARE_SIZE)
    values[:64] = 1
    first_block = sketch_share(encode_share(values, 64), SHARE_SIZE).convert_values()
    second_block = sketch_share(encode_share(np.roll(values, 64), 64), SHARE_SIZE).convert_values()
    values[64:128] = -first_block[0] / second_block[0]
    share = encode_share(values, 64)
    assert not sketch_share(share, SHARE_SIZE).values.any()

    norms = [np.linalg.norm(project_share(share, SHARE_SIZE, seed)) for seed in range(50)]

    assert np.allclose(norms, np.linalg.norm(values), rtol=0.3)
    assert len(set(norms)) > 1
