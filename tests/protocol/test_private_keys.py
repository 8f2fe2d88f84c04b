"""The loss under an attack, if each shard has merchants that no other has."""

import numpy as np

from gradmesh.simulation.job_simulation import simulate_job


def write_rows(path, shard_indexes, generator):
    row_count = len(shard_indexes)
    values, keys = generator.standard_normal(row_count), generator.integers(4, size=row_count)
    labels = generator.logistic(size=row_count) < values - 2.5 + 3.5 * (keys == 0)
    merchants = np.char.add("m", (4 * shard_indexes + keys).astype(str))
    rows = np.c_[merchants, values.round(4), labels.astype(int)]
    np.savetxt(path, rows, "%s", ",", header="merchant,a,label", comments="")


def test_flipped_labels_stay_within_the_bound_on_the_honest_rows(tmp_path):
    generator = np.random.default_rng(0)
    for index in range(20):
        write_rows(tmp_path / f"shard-{index}.csv", np.full(3000, index), generator)
    write_rows(tmp_path / "holdout.csv", np.arange(1, 20).repeat(2000), generator)
    job_path, faults_path = tmp_path / "job.toml", tmp_path / "faults.toml"
    job_path.write_text(
        '[data]\nshards = "shard-*"\nholdout = "holdout.csv"\n[training]\nrounds = 100\n'
    )
    faults_path.write_text('[[faults]]\nkind = "label_flip"\nscale = 1\nworkers = [0]\n')
    expected_loss = simulate_job(job_path).metrics.log_loss
    assert simulate_job(job_path, faults_path).metrics.log_loss < 1.13 * expected_loss
