"""Plot the held-out loss of real processes under the standard fault mix, with 5% attackers.

    python -m benchmarks.faults.main_job DIRECTORY PLOT.png

The job is that of `time_to_target`, with the defence on and off. The data is written unless
DIRECTORY exists. Exits with 1 unless the defended job passes its audit and ends within 5% of
central training.
"""

import argparse
import shutil
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from threadpoolctl import threadpool_limits

import gradmesh
from benchmarks.accuracy import runs
from benchmarks.accuracy.long_task_data import write_long_task
from benchmarks.faults.time_to_target import ROW_COUNT, write_faults, write_job
from benchmarks.local_runs import start_training
from gradmesh.training.central import train_centrally
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler

ROUNDS = 512
MAX_LOSS_RATIO = 1.05
FAULT_LABELS = {"kill": "5% killed", "partition": "one site cut off"}


def write_faults_with_attackers(path, worker_count):
    indexes = list(range(1, worker_count - 18, 20))
    attack = f'{{kind = "label_flip", scale = 10, workers = {indexes}}}'
    text = write_faults(path, worker_count).read_text()
    path.write_text(text.replace("faults = [", f"faults = [{attack},"))
    return path


def record_versions(job_path, faults_path):
    """Return the versions on the disks, by the time at which they were read, and the audit."""
    versions = {}

    def record_model():
        with suppress(gradmesh.GradmeshError):
            trained = gradmesh.export_model(run.path, job_path.with_name("current.safetensors"))
            versions[time.monotonic()] = trained
            return trained.is_finished
        return False

    shutil.rmtree(job_path.parent / "run", ignore_errors=True)
    with start_training(job_path, "--faults", faults_path) as (run, wait_until):
        wait_until(record_model)
    return versions, gradmesh.audit_job(run.path)


def save_plot(path, title, curves, faults):
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    for name, (rounds, ratios) in curves.items():
        axes.plot(rounds, ratios - 1, label=name)
    for fault in (fault for fault in faults if fault["kind"] in FAULT_LABELS):
        start, end = fault["start"] * ROUNDS, fault["end"] * ROUNDS
        axes.axvspan(start, end, color="0.92")
        label, transform = FAULT_LABELS[fault["kind"]], axes.get_xaxis_transform()
        axes.text((start + end) / 2, 0.05, label, transform=transform, ha="center")
    axes.set_yscale("symlog", linthresh=0.01, linscale=0.3)
    axes.axhline(0, color="black", linestyle=":")
    axes.set(title=title, xlabel="round", ylabel="held-out loss above central training")
    axes.yaxis.set_major_formatter("{x:.0%}")
    axes.legend(loc="center right")
    figure.savefig(path, dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("plot_path", type=Path)
    parser.add_argument("--workers", type=int, default=24)
    arguments = parser.parse_args()
    directory, worker_count = arguments.directory, arguments.workers
    threadpool_limits(1)
    if not directory.exists():
        write_long_task(directory, worker_count, ROW_COUNT, seed=1)
    faults_path = write_faults_with_attackers(directory / "faults.toml", worker_count)
    keys = f"training.rounds={ROUNDS};data.holdout='holdout.parquet'"
    manifest, _, holdout = runs.load_task(write_job(directory, keys, worker_count))
    trainer, expected = create_checked_trainer(manifest), np.load(directory / "probabilities.npy")

    def compute_loss(model):
        return runs.compute_log_loss(trainer.predict(model, holdout), expected)

    paths = [directory / f"shards/{index}.parquet" for index in range(worker_count)]
    samplers = [create_sampler(manifest, index, path) for index, path in enumerate(paths)]
    central_loss = compute_loss(train_centrally(trainer, samplers, manifest.job.training))
    curves, audits = {}, {}
    for name, key in (("gradmesh", ""), ("without its defence", ";influence.enabled=false")):
        job_path = write_job(directory, keys + key, worker_count)
        versions, audits[name] = record_versions(job_path, faults_path)
        models = {v.round: v.model for v in versions.values()}
        ratios = np.array(list(map(compute_loss, models.values()))) / central_loss
        curves[name] = list(models), ratios
        print(
            f"{name}: {ratios[-1] - 1:+.2%} from central training's {central_loss:.5f}, after "
            f"{max(versions) - min(versions):.1f} s; audit {audits[name].verdict}, "
            f"underweighted workers {list(audits[name].underweighted_workers)}"
        )
    title = f"{worker_count} processes in 6 sites: lost messages, slow workers and an attack"
    faults = tomllib.loads(faults_path.read_text())["faults"]
    save_plot(arguments.plot_path, title, curves, faults)
    is_accurate = curves["gradmesh"][1][-1] <= MAX_LOSS_RATIO
    sys.exit(not (audits["gradmesh"].passed and is_accurate))


if __name__ == "__main__":
    main()
