"""Simulated jobs with the default `l2`, whose workers have private keys and their own holdouts."""

import json
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from gradmesh.client.report import JobReport, evaluate_holdout
from gradmesh.simulation import job_simulation

KEY_COUNT, ROW_COUNT = 40, 4000


class JobResult(NamedTuple):
    losses: np.ndarray
    report: JobReport


def write_shards(directory, worker_count, seed=0):
    generator = np.random.default_rng(seed)
    for index in range(worker_count):
        key_effects = generator.normal(0, 1.5, KEY_COUNT)
        for name in ("shard", "holdout"):
            keys, values = (
                generator.integers(KEY_COUNT, size=ROW_COUNT),
                generator.normal(size=ROW_COUNT),
            )
            labels = key_effects[keys] + values - 1.5 > generator.logistic(size=ROW_COUNT)
            names = np.char.add(f"site{index}-", keys.astype(str))
            table = pa.table({"merchant": names, "amount": values, "label": labels})
            pq.write_table(table, directory / f"{name}-{index:02}.parquet")


def format_table(values):
    return "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in values.items()) + "}"


def run_job(directory, training, faults=(), **scenario_options):
    """`training` is the job's table of that name. Return each worker's held-out loss."""
    data = {"shards": "shard-*", "holdout": "holdout-00.parquet"}
    job_path, faults_path, losses = directory / "job.toml", directory / "faults.toml", []
    job_path.write_text(f"data = {format_table(data)}\ntraining = {format_table(training)}")
    faults_path.write_text(f"faults = [{', '.join(map(format_table, faults))}]")

    def evaluate_holdouts(manifest, model, _):
        paths = sorted(directory.glob("holdout-*"))
        losses.extend(evaluate_holdout(manifest, model, path).log_loss for path in paths)

    scenario = partial(job_simulation.Scenario, **scenario_options)
    with patch.multiple(job_simulation, evaluate_holdout=evaluate_holdouts, Scenario=scenario):
        report = job_simulation.simulate_job(job_path, faults_path)
    return JobResult(np.array(losses), report)
