"""The parts of the clip that depend on a calibration follow the model as it improves."""

import dataclasses

import numpy as np
import pytest

from gradmesh.protocol.defense.calibration import encode_calibration, refresh_calibration
from gradmesh.protocol.exchange.blocks import subtract_share
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.versions import Calibration, create_initial_version
from gradmesh.simulation.job_simulation import simulate_job
from gradmesh.verification.fuzz.checks import check_seed


def write_separable_rows(path, row_count, generator):
    labels = generator.random(row_count) < 0.05
    features = generator.standard_normal((row_count, 4)) + 2 * labels[:, None]
    np.savetxt(path, np.c_[features, labels], "%.4g", ",", header="a,b,c,d,label", comments="")


def test_flipped_labels_stay_within_the_bound_if_the_model_fits_well(tmp_path):
    generator = np.random.default_rng(0)
    for index in range(20):
        write_separable_rows(tmp_path / f"shard-{index}.csv", 3000, generator)
    write_separable_rows(tmp_path / "holdout.csv", 30_000, generator)
    job_path, faults_path = tmp_path / "job.toml", tmp_path / "faults.toml"
    job_path.write_text(
        '[data]\nshards = "shard-*"\nholdout = "holdout.csv"\n[training]\nrounds = 200\n'
    )
    faults_path.write_text('[[faults]]\nkind = "label_flip"\nscale = 10\nworkers = [4]\n')
    reference, report = simulate_job(job_path), simulate_job(job_path, faults_path)
    assert report.metrics.log_loss < 1.13 * reference.metrics.log_loss
    assert (reference.audit.clipped_workers, report.audit.clipped_workers) == ((), (4,))


@pytest.mark.parametrize(("scale", "is_outdated"), [(0.2, True), (1.1, False), (2, True)])
def test_an_outdated_copy_of_the_model_is_replaced(scale, is_outdated):
    model, exact_indexes = np.array([np.inf, 1, -2], np.float32), np.array([0])
    totals = [Total(0, 0, 1, 1.0, 0, 0.0, is_calibration=True)]
    old = Calibration(encode_calibration(np.ones(3), totals, model, exact_indexes), b"")
    version = dataclasses.replace(create_initial_version(scale * model), calibration=old)
    shares = refresh_calibration(version, exact_indexes)
    assert (shares is not None) == is_outdated
    if shares:
        new = Calibration(shares, b"")
        assert new.share == old.share
        copy = -subtract_share(np.zeros(3), new.model_share)
        np.testing.assert_allclose(copy, [0, scale, -2 * scale], rtol=0.02)


def test_a_short_job_whose_model_overshoots_clips_no_honest_worker():
    report = check_seed(720627)
    assert report.passed, report
