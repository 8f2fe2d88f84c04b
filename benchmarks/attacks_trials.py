"""One simulated run of the attack benchmark, and a resumable store of results."""

import math
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
import numpy as np
from attacks_data import load_dataset, write_dataset
from msgspec import Struct

from gradmesh.data.reader import read_all
from gradmesh.data.sampler import ShardSampler
from gradmesh.errors import GradmeshError
from gradmesh.protocol import InfluenceConfig, ProtocolSettings
from gradmesh.provisioning.topology import create_topology
from gradmesh.simulation.attacks.coalition import FlippedLabels
from gradmesh.simulation.faults import Fault, FaultPlan
from gradmesh.training.central import train_centrally
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.scoring import evaluate_parameters

PLACEMENTS = ("random", "one_site", "largest", "dialable")
SITE_COUNTS = {20: 2, 100: 4, 900: 6}
CURVE_INTERVAL_ROUNDS = 20
ATTACK_START = 0.1
MAX_PARAMETER = 1e6
# Extensions are rounded up to a multiple of this, so that trials share their longer baselines.
EXTENSION_STEP_ROUNDS = 300


class Trial(Struct, frozen=True, kw_only=True):
    """`attack` is a fault's kind and keys, as in "alie scale=3", or empty.

    Attributes:
        allowance: For the selected 5%, in place of the one derived from the shard statistics.
    """

    attack: str = ""
    worker_count: int = 20
    model: str = "logistic"
    data: str = "tenfold"
    placement: str = "largest"
    is_half_outbound: bool = False
    is_defended: bool = True
    allowance: float | None = None
    rounds: int = 600
    schedule: str = "quadratic"
    seed: int = 11
    is_central: bool = False

    def create_baseline(self):
        """The fault-free run has no defence, so that no cost of the defence is hidden."""
        return msgspec.structs.replace(
            self, attack="", placement="largest", is_defended=False, allowance=None
        )

    def create_central_trial(self):
        return msgspec.structs.replace(
            self.create_baseline(), is_central=True, is_half_outbound=False
        )


class Result(Struct, frozen=True, kw_only=True):
    """`loss` is the worst honest worker's, and `curve` one honest worker's during the run."""

    trial: Trial
    commit: str
    loss: float
    predicted_rate: float
    curve: list[float] = []
    quarantined_attacker_count: int = 0
    quarantined_honest_count: int = 0
    accused_honest_count: int = 0
    limited_honest_count: int = 0
    min_honest_weight: float = 1.0
    min_correction_factor: float = 1.0
    reset_count: int = 0
    extension_rounds: int = 0
    error: str = ""
    cpu_seconds: float = 0.0

    def create_baselines(self):
        """A late reset extends the job, so a fault-free job of that length is a baseline too."""
        baseline = self.trial.create_baseline()
        step_count = math.ceil(self.extension_rounds / EXTENSION_STEP_ROUNDS)
        rounds = baseline.rounds + step_count * EXTENSION_STEP_ROUNDS
        return {baseline, msgspec.structs.replace(baseline, rounds=rounds)}

    def compute_excess(self, results):
        """Return the loss relative to the best baseline in `results`, minus 1."""
        return (
            self.loss / min(results[t].loss for t in self.create_baselines() & results.keys()) - 1
        )


def rank_by_gradient(dataset):
    """Return the workers by the distance of their initial gradient from the mean, largest first."""
    trainer = create_trainer(ModelConfig(), dataset.encoding)
    model = trainer.create_parameters(0)
    batches = (read_all(path, dataset.encoding) for path in dataset.shard_paths)
    gradients = np.array([trainer.compute_gradient(model, batch)[1] for batch in batches])
    return np.argsort(-np.linalg.norm(gradients - gradients.mean(axis=0), axis=1)).tolist()


def select_workers(trial, dataset):
    """Return the 5% that `trial.placement` selects, and the outbound-only workers."""
    count, generator = trial.worker_count, np.random.default_rng(trial.seed)
    order = generator.permutation(count).tolist()
    if trial.placement in ("largest", "dialable"):
        order = rank_by_gradient(dataset)
    elif trial.placement == "one_site":
        order = [index for index in order if index < count // SITE_COUNTS[count]]
    selected = order[: count // 20]
    if not trial.is_half_outbound:
        return selected, []
    candidates = generator.permutation(count).tolist()
    if trial.placement == "dialable":
        candidates = [index for index in candidates if index not in selected]
    return selected, candidates[: count // 2]


def parse_fault(text, workers):
    kind, *pairs = text.split()
    document = {"kind": kind, "workers": workers, "start": ATTACK_START}
    return msgspec.convert(document | dict(pair.split("=") for pair in pairs), Fault, strict=False)


def create_training(trial, dataset):
    training = TrainingConfig(rounds=trial.rounds, schedule=trial.schedule, seed=trial.seed)
    samplers = [
        ShardSampler(path, dataset.encoding, training.batch_size, 1000 * trial.seed + index)
        for index, path in enumerate(dataset.shard_paths)
    ]
    return training, samplers


def create_scenario(trial, dataset, trainer):
    selected, outbound_only = select_workers(trial, dataset)
    training, samplers = create_training(trial, dataset)
    allowances = dict.fromkeys(selected, trial.allowance) if trial.allowance else {}
    influence = InfluenceConfig(enabled=trial.is_defended, allowances=allowances)
    site_count = SITE_COUNTS[trial.worker_count]
    sites, members = create_topology(
        [trial.worker_count // site_count] * site_count, None, outbound_only
    )
    scaler = create_scaler(
        ModelConfig(kind=trial.model), trainer.layout, dataset.encoding, dataset.bucket_frequencies
    )
    return Scenario(
        ProtocolSettings(rounds=trial.rounds, seed=trial.seed, influence=influence),
        sites,
        [dataset.allowances[m.index].apply_to(m) for m in members],
        trainer.create_parameters(trial.seed),
        lambda index: create_solver(trainer, samplers[index], training, scaler=scaler),
        faults=FaultPlan(faults=(parse_fault(trial.attack, selected),) if trial.attack else ()),
        seed=trial.seed,
        create_flipped_solver=lambda i: create_solver(
            trainer, FlippedLabels(samplers[i]), training, scaler=scaler
        ),
    )


@np.errstate(all="ignore")
def run_trial(data_directory, commit, trial):
    dataset = load_dataset(data_directory, trial.data, trial.worker_count, trial.seed)
    trainer = create_trainer(ModelConfig(kind=trial.model), dataset.encoding)
    if trial.is_central:
        training, samplers = create_training(trial, dataset)
        model = train_centrally(trainer, samplers, training)
        metrics = evaluate_parameters(trainer, model, [dataset.holdout])
        return Result(
            trial=trial, commit=commit, loss=metrics.log_loss, predicted_rate=metrics.predicted_rate
        )
    return simulate_trial(trial, commit, dataset, trainer)


def simulate_trial(trial, commit, dataset, trainer):
    simulator = Simulator(create_scenario(trial, dataset, trainer))
    honest = {i: w for i, w in simulator.workers.items() if not simulator.schedule.is_attacker(i)}
    faulty = {index for fault in simulator.scenario.faults.faults for index in fault.workers}
    observed = next(worker for index, worker in honest.items() if index not in faulty)
    curve, error = [], ""

    def evaluate_model(model):
        # An undefended attack can leave values whose scores are NaN.
        finite_model = np.nan_to_num(model).clip(-MAX_PARAMETER, MAX_PARAMETER)
        return evaluate_parameters(trainer, finite_model, [dataset.holdout])

    def extend_curve():
        is_due = simulator.progress * trial.rounds >= (len(curve) + 1) * CURVE_INTERVAL_ROUNDS
        if is_due and observed.core:
            curve.append(evaluate_model(observed.core.published.model).log_loss)

    started_at = time.process_time()
    try:
        simulator.run(extend_curve)
    except GradmeshError as exception:
        error = str(exception)[:200]
    cpu_seconds = time.process_time() - started_at
    states = [
        state
        for index, state in simulator.read_states().items()
        if index in honest and not simulator.schedule.is_held_down(index)
    ]
    worst = max((evaluate_model(state.model) for state in states), key=lambda m: m.log_loss)
    quarantined = find_named_workers(honest.values(), "quarantine")
    members = (observed.get_status() or observed.last_status).members
    return Result(
        trial=trial,
        commit=commit,
        loss=worst.log_loss,
        predicted_rate=worst.predicted_rate,
        curve=curve,
        quarantined_attacker_count=len(quarantined - set(honest)),
        quarantined_honest_count=len(quarantined & set(honest)),
        accused_honest_count=len(find_named_workers(honest.values(), "accusation") & set(honest)),
        limited_honest_count=sum(
            any(log.event == "limited" for _, log in worker.events) for worker in honest.values()
        ),
        min_honest_weight=min(m.effective_weight for m in members if m.index in honest),
        min_correction_factor=min(state.progress.min_correction_factor for state in states),
        reset_count=max(state.ledger.generation.number for state in states),
        extension_rounds=max(state.progress.extension_rounds for state in states),
        error=error,
        cpu_seconds=cpu_seconds,
    )


def read_results(directory):
    """Return the latest result of each trial."""
    path = directory / "results.jsonl"
    lines = path.read_bytes() if path.exists() else b""
    return {result.trial: result for result in msgspec.json.Decoder(Result).decode_lines(lines)}


def run_trials(directory, trials, process_count):
    """Run the trials and their baselines, except those that `directory` has results for."""
    simulated = [trial for trial in trials if not trial.is_central]
    baselines = [trial.create_baseline() for trial in simulated]
    results = run_pending_trials(directory, [*baselines, *trials], process_count)
    baselines = [baseline for t in simulated for baseline in results[t].create_baselines()]
    return run_pending_trials(directory, baselines, process_count)


def run_pending_trials(directory, trials, process_count):
    results = read_results(directory)
    pending = [trial for trial in dict.fromkeys(trials) if trial not in results]
    for trial in pending:
        write_dataset(directory / "data", trial.data, trial.worker_count, trial.seed)
    command = ["git", "-C", Path(__file__).parent, "describe", "--always", "--exclude=*"]
    commit = subprocess.check_output(command, text=True).strip()
    with ProcessPoolExecutor(process_count) as executor:
        futures = [executor.submit(run_trial, directory / "data", commit, t) for t in pending]
        for future in as_completed(futures):
            with (directory / "results.jsonl").open("ab") as stream:
                stream.write(msgspec.json.encode(future.result()) + b"\n")
    return read_results(directory)
