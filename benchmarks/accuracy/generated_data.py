"""Compare 2,000 rounds of decentralized training against central training.

Usage: python -m benchmarks.accuracy.generated_data [--simulate] [--jobs N] [DATA_SET ...]

Exits with 1 if a worker's held-out loss differs from that of central training by more than 1%, or
if its logistic objective exceeds scikit-learn's optimum by more than 0.1%.
"""

import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import scipy.sparse
from sklearn.linear_model import LogisticRegression
from threadpoolctl import threadpool_limits

from gradmesh.arrays import FloatVector
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_durable_state
from gradmesh.data.batch import Batch
from gradmesh.data.reader import read_all
from gradmesh.data.synthetic import generate_dataset
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.preflight import JobPlan, check_job
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.training.central import train_centrally
from gradmesh.training.scoring import evaluate_parameters
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler, create_worker_learner

HELD_OUT_TOLERANCE = 0.01
OBJECTIVE_TOLERANCE = 0.001
SIZE_RATIO = 100
# Name: worker count, row count, positive rate, count of shards without positives.
DATA_SETS = {
    "8-rare": (8, 400_000, 0.003, 2),
    "12-common": (12, 200_000, 0.1, 2),
    "20-medium": (20, 300_000, 0.03, 4),
    "50-rare": (50, 1_000_000, 0.005, 10),
    "100-medium": (100, 1_000_000, 0.02, 15),
}


@dataclass(frozen=True)
class Comparison:
    """Each gap is relative, and is that of the worker with the largest one."""

    central_loss: float
    held_out_gap: float
    objective_gap: float | None

    @property
    def has_passed(self) -> bool:
        is_optimal = self.objective_gap is None or self.objective_gap <= OBJECTIVE_TOLERANCE
        return is_optimal and abs(self.held_out_gap) <= HELD_OUT_TOLERANCE


def train_processes(job_path: Path, plan: JobPlan) -> list[FloatVector]:
    """Return each worker's model after `gradmesh train`."""
    run = RunDirectory(job_path.parent / "run")
    command = ["gradmesh", "train", str(job_path), "--output-directory", str(run.path)]
    result = subprocess.run([sys.executable, "-m", *command], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
    return [
        read_durable_state(run.get_state_directory(i)).version.state.model
        for i in range(len(plan.shards))
    ]


def train_simulated(plan: JobPlan) -> list[FloatVector]:
    """Return each worker's model after a simulation of the job."""
    manifest, trainer = plan.manifest, create_checked_trainer(plan.manifest)
    learners = [
        create_worker_learner(manifest, trainer, sampler, sampler.row_count)
        for sampler in create_samplers(plan)
    ]
    settings = manifest.create_protocol_settings()
    model = trainer.create_parameters(settings.seed)
    simulator = Simulator(
        Scenario(settings, manifest.sites, manifest.members, model, learners.__getitem__)
    )
    simulator.run_until_finished()
    models = simulator.get_final_models()
    return [models[index] for index in range(len(learners))]


def create_samplers(plan: JobPlan) -> list:
    return [create_sampler(plan.manifest, i, Path(s.path)) for i, s in enumerate(plan.shards)]


def measure_objective_gap(
    manifest: Manifest, shards: list[Batch], models: list[FloatVector]
) -> float:
    """Evaluate logistic models on an objective that shares no code with the trainer."""
    encoding = manifest.encoding
    l2 = manifest.job.model.compute_l2(encoding.positive_rate)
    one_hot = scipy.sparse.eye_array(encoding.bucket_count, format="csr")
    features = scipy.sparse.vstack(
        [
            scipy.sparse.hstack([shard.numeric, sum(one_hot[keys] for keys in shard.categorical.T)])
            for shard in shards
        ],
        format="csr",
    )
    labels = np.concatenate([shard.labels for shard in shards])
    row_counts = np.array([len(shard.labels) for shard in shards])
    weights = np.repeat(1 / (len(shards) * row_counts), row_counts)

    def compute_objective(model: FloatVector) -> float:
        logits = features @ model[:-1] + model[-1]
        losses = np.logaddexp(0, logits) - labels * logits
        return weights @ losses + 0.5 * l2 * model[:-1] @ model[:-1]

    estimator = LogisticRegression(C=1 / l2, solver="newton-cg", tol=1e-9)
    estimator.fit(features, labels, weights)
    optimum = compute_objective(np.append(estimator.coef_, estimator.intercept_))
    return max(map(compute_objective, models)) / optimum - 1


def compare_training(case: tuple[str, str], seed: int, is_simulated: bool) -> Comparison:
    name, kind = case
    worker_count, row_count, positive_rate, negative_only_count = DATA_SETS[name]
    with tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        job_path = generate_dataset(
            Path(directory),
            worker_count=worker_count,
            row_count=row_count,
            positive_rate=positive_rate,
            size_ratio=SIZE_RATIO,
            negative_only_count=negative_only_count,
            seed=seed + worker_count,
        )
        job_path.write_text(
            f'{job_path.read_text()}\n[model]\nkind = "{kind}"\n[training]\nrounds = 2000\n'
        )
        plan = check_job(job_path)
        manifest, trainer = plan.manifest, create_checked_trainer(plan.manifest)
        models = train_simulated(plan) if is_simulated else train_processes(job_path, plan)
        central = train_centrally(trainer, create_samplers(plan), manifest.job.training)
        holdout = [read_all(job_path.parent / manifest.job.data.holdout, manifest.encoding)]
        central_loss, *losses = (
            evaluate_parameters(trainer, model, holdout).log_loss for model in (central, *models)
        )
        shards = [read_all(Path(shard.path), manifest.encoding) for shard in plan.shards]
        return Comparison(
            central_loss,
            max((loss / central_loss - 1 for loss in losses), key=abs),
            measure_objective_gap(manifest, shards, models) if kind == "logistic" else None,
        )


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="DATA_SET", help=", ".join(DATA_SETS))
    parser.add_argument("--simulate", action="store_true", help="do not start worker processes")
    parser.add_argument("--jobs", type=int, default=1, help="comparisons to run in parallel")
    parser.add_argument("--seed", type=int, default=1000, help="selects the generated rows")
    arguments = parser.parse_args()
    cases = [(name, kind) for name in arguments.names or DATA_SETS for kind in ("logistic", "mlp")]
    compare = partial(compare_training, seed=arguments.seed, is_simulated=arguments.simulate)
    print("| Data set | Model | Central held-out loss | Held-out gap | Objective gap | Result |")
    print("|---" * 6 + "|", flush=True)
    failure_count = 0
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for (name, kind), result in zip(cases, executor.map(compare, cases), strict=True):
            objective_gap = "" if result.objective_gap is None else f"{result.objective_gap:+.3%}"
            print(
                f"| {name} | {kind} | {result.central_loss:.5f} | {result.held_out_gap:+.2%} "
                f"| {objective_gap} | {'pass' if result.has_passed else 'FAIL'} |",
                flush=True,
            )
            failure_count += not result.has_passed
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(run_benchmark())
