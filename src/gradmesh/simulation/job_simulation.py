"""`gradmesh simulate`: a job's real data and model, on simulated time, network and disks."""

from pathlib import Path
from typing import Any

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.client.report import JobReport, create_report, evaluate_holdout
from gradmesh.errors import InputError
from gradmesh.protocol import Finding, Learner
from gradmesh.provisioning.preflight import check_job
from gradmesh.simulation.fault_file import load_fault_plan
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import Scenario
from gradmesh.simulation.simulator import Simulator
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler, create_worker_learner


def simulate_job(job_path: Path, faults_path: Path | None = None, seed: int = 0) -> JobReport:
    """Equal arguments give equal results. `seed` selects the timing and the random faults."""
    plan = check_job(job_path)
    manifest = replace(plan.manifest, runs_all_rounds=faults_path is not None)
    job = manifest.job
    if job.training.is_continuous:
        raise InputError(
            f"{job_path}: a simulation of a continuous job would never end; replace training.mode "
            "with training.rounds"
        )
    faults = (
        FaultPlan() if faults_path is None else load_fault_plan(faults_path, job, manifest.members)
    )
    trainer = create_checked_trainer(manifest)
    samplers = [
        create_sampler(manifest, i, Path(shard.path)) for i, shard in enumerate(plan.shards)
    ]

    def create_model() -> FloatVector:
        initial = plan.initial_parameters
        return trainer.create_parameters(job.training.seed) if initial is None else initial.copy()

    def create_learner(index: int) -> Learner:
        return create_worker_learner(
            manifest,
            trainer,
            samplers[index],
            manifest.row_counts[index],
            plan.initial_parameters,
        )

    model = create_model()
    inputs = (manifest.create_protocol_settings(), manifest.sites, manifest.members, model)

    def create_source(*arguments: Any) -> Any:
        from gradmesh.simulation.attacks.job_sources import create_job_source

        return create_job_source(
            manifest, job_path.parent, lambda i: Path(plan.shards[i].path), *arguments
        )

    cluster = Simulator(
        Scenario(
            *inputs,
            create_learner,
            create_attack_source=create_source,
            objective_weights=manifest.compute_objective_weights(),
            has_rows=manifest.find_shards_with_rows(),
            faults=faults,
            seed=int(seed),
        )
    )
    cluster.run_until_finished()
    findings = tuple(
        Finding(index, "lost_commits", log.message)
        for index, worker in cluster.workers.items()
        for _, log in worker.events
        if log.event == "lost_commits"
    )
    read_model = cluster.get_final_models().get
    report, trained = create_report(cluster.read_states(), cluster.membership, read_model, findings)
    if job.data.holdout is None:
        return report
    holdout_path = job_path.parent / job.data.holdout
    return replace(report, metrics=evaluate_holdout(manifest, trained.model, holdout_path))
