"""Compare simulated jobs of few, long rounds with central training on as many rows.

Usage: python -m benchmarks.long_rounds [--jobs N] [--shapes 20x10,40x100] [--models mlp]

"example" is examples/fraud_model.py at a 240th of its size.
Exits with 1 if a held-out loss is more than 2% above that of central training.
"""

import argparse
import itertools
import json
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from examples import fraud_model
from gradmesh.arrays import FloatVector
from gradmesh.client.report import evaluate_holdout
from gradmesh.data.batch import Batch, BatchSource, concatenate_batches
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.synthetic import generate_dataset
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.preflight import check_job
from gradmesh.pytorch import TorchTrainer, create_job_optimizer
from gradmesh.simulation.faults import FaultPlan, Kill, MessageFaults, Partition, PowerLoss, Slow
from gradmesh.simulation.scenario import Timing
from gradmesh.training.config import ModelConfig
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler, limit_threads

TOLERANCE = 0.02
LONG_ROUND_SECONDS = 2.0
FAULT_NAMES = ("none", "absence", "power_losses", "mix")


def create_small_example(config: ModelConfig, encoding: FeatureEncoding) -> TorchTrainer:
    fraud_model.EMBEDDING_SIZE, fraud_model.CROSS_COUNT, fraud_model.HIDDEN_SIZES = 8, 8, (64, 16)
    create_optimizer = partial(create_job_optimizer, table_rate_factor=16)
    return TorchTrainer(config, lambda: fraud_model.FraudModel(encoding, 20_011), create_optimizer)


@dataclass(frozen=True)
class MergedSource:
    """Joins one minibatch from each shard."""

    sources: list[BatchSource]

    def read_batch(self, step_index: int) -> Batch:
        return concatenate_batches([source.read_batch(step_index) for source in self.sources])


def create_faults(name: str, worker_index: int, worker_count: int) -> FaultPlan:
    """`worker_index` is the worker that suffers most of the faults."""
    workers, all_workers = (worker_index,), tuple(range(worker_count))
    others = [(index,) for index in all_workers if index != worker_index]
    losses = [(workers, start) for start in (0.2, 0.5, 0.6, 0.7, 0.8, 0.9)]
    losses += [(others[0], 0.1), (others[1], 0.35), (all_workers, 0.95)]
    plans = {
        "none": FaultPlan(),
        "absence": FaultPlan(faults=(Kill(workers=workers, start=0.3, end=0.9),)),
        "power_losses": FaultPlan(
            faults=tuple(PowerLoss(workers=w, start=start, end=start + 0.02) for w, start in losses)
        ),
        "mix": FaultPlan(
            messages=MessageFaults(loss_rate=0.02, duplicate_rate=0.01),
            faults=(
                Slow(workers=workers),
                Kill(workers=others[0], start=0.25, end=0.3),
                Partition(workers=others[1], start=0.6, end=0.7),
            ),
        ),
    }
    return plans[name]


def train_on_merged_batches(manifest: Manifest, sources: list[BatchSource]) -> FloatVector:
    """Run the job's own solver and schedule in one process."""
    trainer, training = create_checked_trainer(manifest), manifest.job.training
    solver = create_solver(trainer, MergedSource(sources), training)
    model = trainer.create_parameters(training.seed)
    for index in range(training.rounds):
        task = StepTask(model, np.zeros_like(model), index, index * training.min_local_steps)
        model = solver.run_steps(task).model
    return model


def train_simulated(
    manifest: Manifest, sources: list[BatchSource], faults: FaultPlan
) -> FloatVector:
    trainer, settings = create_checked_trainer(manifest), manifest.create_protocol_settings()

    def create_shard_solver(index: int) -> LocalSolver:
        return create_worker_solver(manifest, trainer, sources[index], manifest.row_counts[index])

    timing = Timing(
        round_seconds=0.1,
        step_seconds=LONG_ROUND_SECONDS / manifest.job.training.min_local_steps,
        sync_seconds=0.05,
        local_latency_seconds=0.05,
        restart_seconds=6.0,
    )
    topology, model = (manifest.sites, manifest.members), trainer.create_parameters(settings.seed)
    simulator = Simulator(
        Scenario(settings, *topology, model, create_shard_solver, faults=faults, timing=timing)
    )
    simulator.run()
    return simulator.get_final_models()[0]


def measure_loss(job_path: Path, fault_name: str | None) -> float:
    """Return the held-out loss of the job, or without `fault_name` that of central training."""
    limit_threads(1)
    plan = check_job(job_path)
    manifest = plan.manifest
    sources = [create_sampler(manifest, i, Path(s.path)) for i, s in enumerate(plan.shards)]
    if fault_name is None:
        model = train_on_merged_batches(manifest, sources)
    else:
        rates = [shard.positive_count / shard.row_count for shard in plan.shards]
        faults = create_faults(fault_name, int(np.argmax(rates)), len(rates))
        model = train_simulated(manifest, sources, faults)
    return evaluate_holdout(manifest, model, job_path.with_name("holdout.parquet")).log_loss


def write_job(directory: Path, model_name: str, shape: str, *, is_refined: bool) -> Path:
    job = {
        "data": {"shards": "shards/*", "holdout": "holdout.parquet"},
        "model": {"factory": "benchmarks.long_rounds:create_small_example", "l2": 2e-4},
        "training": {"batch_size": 256, "learning_rate": 0.01, "epsilon": 1e-4},
    }
    if model_name != "example":
        job |= {"model": {"kind": model_name}, "training": {}}
    job["training"]["rounds"], job["training"]["local_steps"] = map(int, shape.split("x"))
    if not is_refined:
        job["training"]["refinement_rounds"] = 0
    path = directory / f"{model_name}-{shape}.toml"
    lines = (f"{name}.{key} = {json.dumps(job[name][key])}" for name in job for key in job[name])
    path.write_text("\n".join(lines))
    return path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", default="example,mlp,logistic")
    parser.add_argument("--shapes", default="20x10,40x100,300x10,20x1000", help="rounds x steps")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--seed", type=int, default=1, help="of the data")
    parser.add_argument("--jobs", type=int, help="the number of processes")
    parser.add_argument("--no-refinement", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, ProcessPoolExecutor(arguments.jobs) as executor:
        executor.submit(
            generate_dataset,
            Path(name),
            worker_count=arguments.workers,
            row_count=arguments.rows,
            negative_only_count=arguments.workers // 8,
            seed=arguments.seed,
        ).result()
        cases = itertools.product(arguments.models.split(","), arguments.shapes.split(","))
        paths = [write_job(Path(name), *c, is_refined=not arguments.no_refinement) for c in cases]
        rows = [[executor.submit(measure_loss, p, f) for f in (None, *FAULT_NAMES)] for p in paths]
        print(f"{'job':18} central " + " ".join(f"{name:>12}" for name in FAULT_NAMES))
        largest_gap = 0.0
        for path, futures in zip(paths, rows, strict=True):
            central_loss, *losses = (future.result() for future in futures)
            gaps = [loss / central_loss - 1 for loss in losses]
            cells = " ".join(f"{gap:+12.2%}" for gap in gaps)
            print(f"{path.stem:18} {central_loss:.5f} {cells}", flush=True)
            largest_gap = max(largest_gap, *gaps)
    sys.exit(int(largest_gap > TOLERANCE))


if __name__ == "__main__":
    main()
