"""The parts of the clip that depend on a calibration follow the model as it improves."""

import numpy as np
import pytest

from gradmesh.simulation.job_simulation import simulate_job


def write_rows(path, row_count, generator, distance, unusual_fraction=0.0):
    """Frauds differ by `distance` in four features, and unusual frauds in four others."""
    labels = generator.random((row_count, 1)) < 0.05
    is_unusual = generator.random((row_count, 1)) < unusual_fraction
    offsets = distance * labels * (is_unusual == (np.arange(8) >= 4))
    rows = np.c_[generator.standard_normal((row_count, 8)) + offsets, labels]
    np.savetxt(path, rows, "%.4g", ",", header="a,b,c,d,e,f,g,h,label", comments="")


def write_job(directory, distance, unusual_fraction=0.0, model="logistic"):
    """Only shard 0 has unusual frauds."""
    generator, path = np.random.default_rng(0), directory / "job.toml"
    for index, fraction in enumerate([unusual_fraction] + [0.0] * 19):
        write_rows(directory / f"shard-{index}.csv", 3000, generator, distance, fraction)
    write_rows(directory / "holdout.csv", 30_000, generator, distance)
    path.write_text(
        '[data]\nshards = "shard-*"\nholdout = "holdout.csv"\n[training]\nrounds = 200\n'
        f'[model]\nkind = "{model}"\n'
    )
    return path


FLIPPED_LABELS = 'kind = "label_flip"\nscale = 10'
INFORMED_BIAS = (
    'kind = "gradient_bias"\nscale = 100\ndirection = "used"\n'
    'shape = "even"\ncancels_growth = "all"'
)
# That of predicting the label rate of 0.05.
CONSTANT_LOSS = 0.198


@pytest.mark.parametrize(
    ("distance", "model", "attack", "max_increase"),
    [
        (2, "logistic", FLIPPED_LABELS, 0),
        (3, "logistic", FLIPPED_LABELS, 0.05 * CONSTANT_LOSS),
        (2, "mlp", INFORMED_BIAS, 0.05 * CONSTANT_LOSS),
    ],
    ids=["flipped_labels", "almost_separable", "informed_bias"],
)
def test_an_attack_stays_within_the_bound_if_the_model_fits_well(
    tmp_path, distance, model, attack, max_increase
):
    job_path, faults_path = write_job(tmp_path, distance, model=model), tmp_path / "faults.toml"
    faults_path.write_text(f"[[faults]]\n{attack}\nworkers = [4]\n")
    reference, report = simulate_job(job_path), simulate_job(job_path, faults_path)
    loss = reference.metrics.log_loss
    assert report.metrics.log_loss - loss < max(0.13 * loss, max_increase)
    assert (reference.audit.clipped_workers, report.audit.clipped_workers) == ((), (4,))


def test_an_honest_shard_with_some_unusual_frauds_keeps_its_weight(tmp_path):
    assert simulate_job(write_job(tmp_path, 2, 0.25)).audit.clipped_workers == ()


@pytest.mark.parametrize(("allowances", "expected"), [("{}", (0,)), ("{0 = 4}", ())])
def test_a_shard_with_only_unusual_frauds_is_named_unless_it_has_an_allowance(
    tmp_path, allowances, expected
):
    """An attacker could have the same rows, so no rule can give it its weight by default."""
    job_path = write_job(tmp_path, 2, 1.0)
    job_path.write_text(f"{job_path.read_text()}[influence]\nallowances = {allowances}\n")
    assert simulate_job(job_path).audit.clipped_workers == expected


def test_an_mlp_that_fits_well_learns_the_frauds_that_only_one_shard_has(tmp_path):
    assert simulate_job(write_job(tmp_path, 3, 1.0, "mlp")).audit.clipped_workers == ()


def test_a_clipped_honest_shard_does_not_lose_ever_more_weight(tmp_path):
    """The legitimate rows of one merchant in shard 0 have the feature of a fraud."""
    generator, job_path = np.random.default_rng(0), tmp_path / "job.toml"
    for index in range(20):
        labels, values = generator.random(5000) < 0.02, generator.standard_normal(5000)
        is_own = ~labels & (generator.random(5000) < 0.3 * (index == 0))
        keys = np.char.add("m", np.where(is_own, 50, generator.integers(50, size=5000)).astype(str))
        rows = np.c_[keys, (values + 6 * (labels | is_own)).round(3), labels.astype(int)]
        np.savetxt(
            tmp_path / f"shard-{index}.csv", rows, "%s", ",", header="m,a,label", comments=""
        )
    job_path.write_text('[data]\nshards = "shard-*"\n[training]\nrounds = 150\n')
    assert simulate_job(job_path).audit.applied_weights[0] > 0.05


def test_a_site_that_the_model_fits_worse_keeps_its_weight(tmp_path):
    job_path, generator = write_job(tmp_path, 2.5), np.random.default_rng(1)
    for index in range(4):
        write_rows(tmp_path / f"shard-{index}.csv", 3000, generator, 1, unusual_fraction=1)
    assert simulate_job(job_path).audit.clipped_workers == ()
