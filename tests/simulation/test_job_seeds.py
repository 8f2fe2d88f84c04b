"""`simulate_job` takes any integer as its seed."""

import numpy as np

from gradmesh.simulation.job_simulation import simulate_job


def test_numpy_seed_gives_the_result_of_the_equal_int(tmp_path):
    (tmp_path / "shard.csv").write_text("x,label\n0.5,0\n2.5,1\n1.25,0\n")
    (job_path := tmp_path / "job.toml").write_text('data.shards = "*.csv"\ntraining.rounds = 40')
    expected = simulate_job(job_path, seed=1)
    assert simulate_job(job_path, seed=np.int64(1)).audit == expected.audit
