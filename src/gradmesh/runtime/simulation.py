"""`gradmesh simulate`: a job's real data and solver, on simulated time, network and disks."""

from pathlib import Path

from msgspec.structs import replace

from gradmesh.gossip.steps import LocalSolver
from gradmesh.runtime.preflight import check_job
from gradmesh.runtime.report import JobReport, create_report, evaluate_holdout
from gradmesh.runtime.worker import create_checked_trainer, create_sampler, create_worker_solver
from gradmesh.testing.attacks.labels import FlippedLabels
from gradmesh.testing.faults import FaultPlan
from gradmesh.testing.process_faults import load_fault_plan
from gradmesh.testing.scenario import Scenario
from gradmesh.testing.simulator import Simulator


def simulate_job(job_path: Path, faults_path: Path | None = None, seed: int = 0) -> JobReport:
    """Equal arguments give equal results. `seed` selects the timing and the random faults."""
    plan = check_job(job_path)
    manifest, job = plan.manifest, plan.manifest.job
    faults = FaultPlan() if faults_path is None else load_fault_plan(faults_path, manifest.members)
    trainer = create_checked_trainer(manifest)
    samplers = [
        create_sampler(manifest, i, Path(shard.path)) for i, shard in enumerate(plan.shards)
    ]

    def create_solver(index: int) -> LocalSolver:
        return create_worker_solver(manifest, trainer, samplers[index], manifest.row_counts[index])

    def create_flipped_solver(index: int) -> LocalSolver:
        source = FlippedLabels(samplers[index])
        return create_worker_solver(manifest, trainer, source, manifest.row_counts[index])

    simulator = Simulator(
        Scenario(
            manifest.create_protocol_settings(),
            manifest.sites,
            manifest.members,
            trainer.create_parameters(job.training.seed),
            create_solver,
            faults,
            seed,
            create_flipped_solver=create_flipped_solver,
        )
    )
    simulator.run()
    states = simulator.read_states()
    report = create_report(
        manifest, states, simulator.membership.members, simulator.schedule.attacker_indexes
    )
    if job.data.holdout is None:
        return report
    model, holdout_path = states[report.result_worker].model, job_path.parent / job.data.holdout
    return replace(report, metrics=evaluate_holdout(manifest, model, holdout_path))
