"""Time until every worker's held-out loss stays below a target, under the standard fault mix.

    python -m benchmarks.faults.time_to_target DIRECTORY --targets LOSS --jobs 'training.rounds=256'

Real processes in six sites train the MLP on the long task, without attackers. The data is written
unless DIRECTORY exists. `benchmarks.accuracy.long_task` prints the loss of central training. A job
is a list of dotted keys, separated by semicolons. The clock starts with the first round.
"""

import argparse
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

import gradmesh
from benchmarks.accuracy.long_task_data import SITE_COUNT, write_long_task
from gradmesh.data.reader import read_all
from gradmesh.launcher.launcher import LaunchListener
from gradmesh.training.model_file import load_model

ROW_COUNT = 2048 * 128
EXPORTER_COUNT = 6
EXPORT_INTERVAL_SECONDS = 0.25


class StartListener(LaunchListener):
    started_at = None

    def show_progress(self, progress):
        if self.started_at is None and progress.round:
            self.started_at = time.monotonic()


def write_faults(path, worker_count):
    slow, killed = list(range(9, worker_count, 10)), list(range(6, worker_count, 20))
    path.write_text(
        f"""messages = {{ loss_rate = 0.02, duplicate_rate = 0.01 }}
        faults = [
            {{ kind = "slow", workers = {slow} }},
            {{ kind = "kill", workers = {killed}, start = 0.25, end = 0.3 }},
            {{ kind = "partition", sites = ["site-3"], start = 0.5, end = 0.6 }},
        ]"""
    )
    return path


def write_job(directory, keys, worker_count):
    values = dict(key.replace(" ", "").split("=") for key in keys.split(";"))
    defaults = {
        "data.shards": '"shards/*"',
        "model.kind": '"mlp"',
        "model.hidden_sizes": [64, 32],
        "network.reroute_rounds": max(1, round(0.03 * int(values["training.rounds"]))),
    }
    lines = [f"{key} = {value}" for key, value in (defaults | values).items()]
    for site, indexes in enumerate(np.array_split(range(worker_count), SITE_COUNT)):
        lines.append(f'[[sites]]\nname = "site-{site}"\nworkers = {len(indexes)}')
    (directory / "job.toml").write_text("\n".join(lines))
    return directory / "job.toml"


def export_models(trial, indexes):
    """A file's name has the time after the export, which is never before the model was durable."""
    for index in indexes:
        with suppress(gradmesh.GradmeshError):
            path = trial / f"{index}.safetensors"
            gradmesh.export_model(trial / "run", path, index)
            path.rename(trial / f"{index}-{time.monotonic():.3f}.model")


def export_repeatedly(trial, indexes, has_ended):
    while not has_ended.wait(EXPORT_INTERVAL_SECONDS):
        export_models(trial, indexes)
    export_models(trial, indexes)


def list_last_losses(directory, trial, max_loss, index):
    """Return the time and the loss of a worker's models, from the last to one above `max_loss`."""
    paths = {float(path.stem.partition("-")[2]): path for path in trial.glob(f"{index}-*.model")}
    holdout = read_all(directory / "holdout.parquet", load_model(paths[max(paths)]).encoding)
    expected, losses = np.load(directory / "probabilities.npy"), []
    for exported_at in sorted(paths, reverse=True):
        model = load_model(paths[exported_at])
        scores = model.trainer.predict(model.parameters, holdout).clip(1e-9, 1 - 1e-9)
        loss = -np.mean(expected * np.log(scores) + (1 - expected) * np.log1p(-scores))
        losses.append((exported_at, loss))
        if loss > max_loss:
            break
    return losses


def find_crossing_time(losses, target):
    last_miss = max((at for at, loss in losses if loss > target), default=0)
    return min((at for at, _ in losses if at > last_miss), default=np.inf)


def run_trial(arguments, trial, keys):
    directory, worker_count, targets = arguments.directory, arguments.workers, arguments.targets
    job_path, listener = write_job(directory, keys, worker_count), StartListener()
    faults_path = arguments.faults or write_faults(trial / "faults.toml", worker_count)
    has_ended = multiprocessing.Event()
    exporters = [
        multiprocessing.Process(target=export_repeatedly, args=(trial, part.tolist(), has_ended))
        for part in np.array_split(range(worker_count), EXPORTER_COUNT)
    ]
    for exporter in exporters:
        exporter.start()
    try:
        report = gradmesh.train_job(job_path, trial / "run", faults_path, listener=listener)
    finally:
        has_ended.set()
    total_seconds = time.monotonic() - listener.started_at
    for exporter in exporters:
        exporter.join()
    with ProcessPoolExecutor() as pool:
        list_losses = partial(list_last_losses, directory, trial, max(targets))
        workers = list(pool.map(list_losses, range(worker_count)))
    times = [max(find_crossing_time(losses, target) for losses in workers) for target in targets]
    print(
        f"{keys}: {', '.join(f'{at - listener.started_at:.1f}' for at in times)} s; "
        f"end {total_seconds:.1f} s, loss {max(losses[0][1] for losses in workers):.5f}, "
        f"+{report.extension_rounds} rounds, {report.audit.verdict}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--targets", type=float, nargs="+", required=True)
    parser.add_argument("--jobs", nargs="+", default=["training.rounds=256"])
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=Path, help="replaces the standard mix")
    arguments = parser.parse_args()
    threadpool_limits(1)
    if not (directory := arguments.directory).exists():
        write_long_task(directory, arguments.workers, ROW_COUNT, arguments.seed)
    for keys in arguments.jobs:
        with tempfile.TemporaryDirectory(dir=directory) as trial:
            run_trial(arguments, Path(trial), keys)


if __name__ == "__main__":
    main()
