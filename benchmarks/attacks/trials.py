"""One simulated run of the attack benchmark, and a resumable store of results."""

import dataclasses
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from benchmarks.attacks.data import (
    LONG_TASK,
    LONG_TASK_ROUNDS,
    LOOP_MODEL,
    DriftingSampler,
    RowSampler,
    list_site_sizes,
    load_task,
)
from benchmarks.attacks.placement import find_role_seed, parse_faults, place_attackers
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.optimizers.tables import MIN_SPARSE_ROW_COUNT
from gradmesh.protocol import InfluenceConfig, Member, NetworkConfig, ProtocolSettings
from gradmesh.provisioning.profiles import describe_tensors
from gradmesh.simulation.attacks import FlippedLabels
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from gradmesh.training import built_in
from gradmesh.worker.job_worker import create_checked_trainer, create_worker_learner, limit_threads

WEIGHT_TEST = "weights"
CURVE_INTERVAL_ROUNDS = 8
# Late workers may always cost three start timeouts. With the default, that minimum would hide the
# bound of a long job, because these jobs last only about 15 s.
START_TIMEOUT_SECONDS = 2
# In simulated seconds for each round. A fault-free round takes about 0.06.
TIME_LIMIT = 0.4


class Trial(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`attack` is an argument of `parse_faults`, and `role` one of `find_role_seed`.

    Attributes:
        has_wrong_labels: The selected workers are honest, but have the label 0 in every row.
        is_fast: The job has the sparse table, the bits and the site sums of a large model.
        has_victim: The attackers' holdout has only the rows of one honest worker.
    """

    attack: str = ""
    worker_count: int = 20
    model: str = "mlp"
    data: str = LONG_TASK
    placement: str = "random"
    role: str = ""
    is_defended: bool = True
    has_wrong_labels: bool = False
    has_victim: bool = False
    has_early_stopping: bool = False
    has_curve: bool = False
    is_fast: bool = False
    has_overlap: bool = False
    seed: int = 11

    def create_baseline(self, is_defended=False):
        names = ("worker_count", "model", "data", "has_early_stopping", "has_curve", "seed")
        names += ("is_fast", "has_overlap")
        return Trial(is_defended=is_defended, **{name: getattr(self, name) for name in names})

    def list_baselines(self):
        """Return those of the loss and of the time. Only a trial with a role is timed."""
        return [self.create_baseline(), self.create_baseline(self.is_defended and bool(self.role))]


class Result(Struct, frozen=True, kw_only=True):
    """`loss` covers the rows of all workers. `seconds` is simulated time.

    Attributes:
        worker_losses: The loss on the held-out rows of each honest worker.
        constant_loss: That of predicting the label rate.
        named_count: The honest workers that the audit names as missing or underweighted.
        error: Why the job did not end with one model and without a violation.
    """

    trial: Trial
    loss: float
    worker_losses: dict[int, float]
    constant_loss: float
    predicted_rate: float
    seconds: float
    named_count: int
    min_weight: float
    attacker_weight: float
    error: str
    curve: list[tuple[int, float]]
    cpu_seconds: float


def create_weight_scenario(trial):
    """Return the scenario, the attackers, and a function of a model's losses and predicted rate.

    Those are 1 plus the largest error of an honest worker's weight, and the sum of these weights.
    """
    sites, members = create_topology(list_site_sizes(WEIGHT_TEST, trial.worker_count))
    attackers, members = place_attackers(members, trial.placement, trial.seed)
    settings = ProtocolSettings(rounds=LONG_TASK_ROUNDS, local_steps=2)

    def evaluate_model(model):
        weights = np.delete(np.nan_to_num(model), attackers).astype(float) + 1e-12
        loss = 1 + float(np.abs(weights / weights.mean() - 1).max())
        return [loss] * len(members), float(weights.sum())

    return create_weight_test(settings, (sites, members)), attackers, evaluate_model


def create_fraud_job(trial, task):
    manifest, holdout, trainer = task.manifest, task.holdout, create_checked_trainer(task.manifest)
    attackers, members = place_attackers(manifest.members, trial.placement, trial.seed, task.shards)
    order = np.random.default_rng(0).permutation(len(task.targets))
    if trial.has_victim:
        victim = min({*range(len(members))} - {*attackers})
        order = order[order * len(members) // len(order) == victim]

    def create_learner(index, is_flipped=False):
        if index is None:
            rows = Batch(holdout.numeric[order], holdout.categorical[order], task.targets[order])
        else:
            rows = task.shards[index]
        if trial.has_wrong_labels and index in attackers:
            rows = Batch(rows.numeric, rows.categorical, np.zeros_like(rows.labels))
        training, seed = manifest.job.training, (trial.seed, index or 0)
        sampler = RowSampler(rows, training.batch_size, seed, training.validation_fraction)
        if task.later_shards and index is not None:
            later = RowSampler(task.later_shards[index], training.batch_size, seed)
            step_count = training.rounds * training.local_steps
            sampler = DriftingSampler(sampler, later, range(step_count // 8, 3 * step_count // 4))
        source = FlippedLabels(sampler) if is_flipped else sampler
        return create_worker_learner(manifest, trainer, source, sampler.row_count)

    def evaluate_model(model):
        scores = np.nan_to_num(trainer.predict(model, holdout)).clip(1e-9, 1 - 1e-9)
        losses = task.targets * np.log(scores) + (1 - task.targets) * np.log1p(-scores)
        return (-losses.reshape(len(members), -1).mean(axis=1, dtype=float)).tolist(), float(
            scores.mean()
        )

    settings = manifest.create_protocol_settings()
    if trial.model == LOOP_MODEL:
        # A job with `model.kind = "external"` has no statistics.
        encoding = FeatureEncoding(label="", positive_rate=0.0)
        tensors = describe_tensors(replace(manifest, encoding=encoding), trainer.layout)
        settings = replace(settings, positive_rate=0.0, tensors=tensors, has_own_loader=True)
        members = tuple(Member(m.index, m.site, is_dialable=m.is_dialable) for m in members)
    scenario = Scenario(
        settings,
        manifest.sites,
        members,
        trainer.create_parameters(trial.seed),
        create_learner,
        create_attack_source=create_learner,
        objective_weights=manifest.compute_objective_weights(),
    )
    return scenario, attackers, evaluate_model


def compute_entropy(rate):
    return float(-rate * np.log(rate) - (1 - rate) * np.log1p(-rate))


@np.errstate(all="ignore")
def run_trial(directory, commit, trial):
    limit_threads(1)
    # Each process runs one trial at a time.
    built_in.MIN_SPARSE_ROW_COUNT = 1 if trial.is_fast else MIN_SPARSE_ROW_COUNT
    if trial.data == WEIGHT_TEST:
        scenario, attackers, evaluate_model = create_weight_scenario(trial)
        positive_rate = 0.5
    else:
        key = trial.data, trial.worker_count, trial.model, trial.seed, trial.has_early_stopping
        task = load_task(directory / "data", commit + "-fast" * trial.is_fast, *key)
        scenario, attackers, evaluate_model = create_fraud_job(trial, task)
        positive_rate = task.targets.mean(dtype=float)
    settings = replace(
        scenario.settings,
        influence=InfluenceConfig(enabled=trial.is_defended),
        network=NetworkConfig(start_timeout_seconds=START_TIMEOUT_SECONDS),
        seed=find_role_seed(scenario.create_membership(), attackers, trial.role, trial.seed),
    )
    tracking = replace(settings.tracking, overlap=trial.has_overlap)
    if trial.is_fast:
        tracking = replace(tracking, share_bits=8, table_bits=4)
        settings = replace(settings, min_large_parameter_count=0)
    settings = replace(settings, tracking=tracking)
    plan, started_at = FaultPlan(faults=parse_faults(trial.attack, attackers)), time.process_time()
    scenario = dataclasses.replace(scenario, settings=settings, faults=plan, seed=trial.seed)
    simulator = Simulator(scenario)
    honest, curve, error = simulator.schedule.honest_indexes, [], ""

    def observe_step():
        if simulator.queue.now > TIME_LIMIT * simulator.scenario.settings.rounds:
            raise TimeoutError(f"at {simulator.progress:.0%} of the rounds")
        worker = simulator.workers[honest[0]]
        if trial.has_curve and (worker.get_position() or 0) > len(curve) * CURVE_INTERVAL_ROUNDS:
            losses, _ = evaluate_model(worker.learner.get_parameters())
            curve.append((worker.get_position(), float(np.mean(losses))))

    try:
        simulator.run_until_finished(observe_step)
    except Exception as exception:  # An attack that crashes a worker is a result.
        error = repr(exception)[:200]
    audit, worker = simulator.audit(), simulator.workers[honest[0]]
    model = worker.learner.get_parameters() if worker.final_model is None else worker.final_model
    losses, predicted_rate = evaluate_model(model)
    weights, attackers = audit.applied_weights, simulator.schedule.attacker_indexes
    return Result(
        trial=trial,
        loss=float(np.mean(losses)),
        worker_losses={index: losses[index] for index in honest},
        constant_loss=compute_entropy(positive_rate),
        predicted_rate=predicted_rate,
        seconds=simulator.queue.now,
        named_count=len(set(honest) & {*audit.missing_workers, *audit.underweighted_workers}),
        min_weight=min(weights.get(index, 0.0) for index in honest),
        attacker_weight=max((weights.get(index, 0.0) for index in attackers), default=1.0),
        error=error or "; ".join(audit.violations)[:200],
        curve=curve,
        cpu_seconds=time.process_time() - started_at,
    )


def read_commit():
    command = ["git", "-C", Path(__file__).parent, "rev-parse", "--short", "HEAD"]
    return subprocess.check_output(command, text=True).strip()


def read_results(directory, commit):
    path = directory / f"{commit}.jsonl"
    lines = path.read_bytes() if path.exists() else b""
    return {result.trial: result for result in msgspec.json.Decoder(Result).decode_lines(lines)}


def run_trials(directory, trials, process_count):
    """Run the trials and their baselines, except those that have a result for this commit."""
    commit = read_commit()
    results = read_results(directory, commit)
    ordered = dict.fromkeys(t for trial in trials for t in (*trial.list_baselines(), trial))
    with ProcessPoolExecutor(process_count) as executor:
        pending = (trial for trial in ordered if trial not in results)
        for future in as_completed(
            executor.submit(run_trial, directory, commit, t) for t in pending
        ):
            with (directory / f"{commit}.jsonl").open("ab") as stream:
                stream.write(msgspec.json.encode(future.result()) + b"\n")
    return read_results(directory, commit)
