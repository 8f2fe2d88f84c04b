"""Times the rounds of real workers with the defence off and on, alternately.

    python -m benchmarks.performance.defense_cost [--model small|large] [--workers N]

"small" is an MLP of about 10,000 parameters, and "large" is examples/fraud_model.py.
"""

import argparse
import multiprocessing
import shutil
import tempfile
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from gradmesh.client.process_table import map_array
from gradmesh.data.synthetic import generate_dataset
from gradmesh.launcher.launcher import RunStoppedError
from gradmesh.launcher.train import train_job
from gradmesh.worker.observer import Observer

EXAMPLE = Path(__file__).parents[2] / "examples" / "fraud_model.py"
# The job's tables, and the first and last round that are timed.
MODELS = {
    "small": ('kind = "mlp"\nhidden_sizes = [96, 40]\nembedding_size = 1\n[training]\n', 130, 730),
    "large": (
        'factory = "fraud_model:create_trainer"\n[training]\nlocal_steps = 16\nbatch_size = 256\n',
        5,
        15,
    ),
}
JOB_ROUNDS = 10_000


def open_times(directory):
    return map_array(directory / "times", np.dtype([("times", "f8", JOB_ROUNDS + 1)]))[0]["times"]


class RoundTimer(Observer):
    """Records when the first worker publishes each round."""

    def __init__(self, directory, _):
        self.times = open_times(directory)

    def observe_status(self, round_number):
        if round_number is not None and not self.times[round_number]:
            self.times[round_number] = time.monotonic()


def run_job(directory):
    with suppress(RunStoppedError):
        create_observer = partial(RoundTimer, directory)
        train_job(directory / "job.toml", directory / "run", create_observer=create_observer)


def time_rounds(arguments, is_defended):
    tables, first_round, last_round = MODELS[arguments.model]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with generate_dataset(directory, worker_count=arguments.workers).open("a") as job_file:
            job_file.write(f"[model]\n{tables}rounds = {JOB_ROUNDS}\n")
            job_file.write(f"[influence]\nenabled = {str(is_defended).lower()}\n")
            for site, indexes in enumerate(
                np.array_split(range(arguments.workers), arguments.sites)
            ):
                job_file.write(f'[[sites]]\nname = "site-{site}"\nworkers = {len(indexes)}\n')
        shutil.copy(EXAMPLE, directory)
        times = open_times(directory)
        launcher = multiprocessing.get_context("spawn").Process(target=run_job, args=(directory,))
        launcher.start()
        try:
            while not times[last_round]:
                assert launcher.is_alive(), "the job has ended early"
                time.sleep(0.1)
        finally:
            launcher.terminate()
            launcher.join()
        return (times[last_round] - times[first_round]) / (last_round - first_round)


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", choices=MODELS, default="small")
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    ratios = []
    for _ in range(arguments.repeats):
        off, on = (1000 * time_rounds(arguments, is_defended) for is_defended in (False, True))
        print(f"mean round: {off:.1f} ms off, {on:.1f} ms on", flush=True)
        ratios.append(on / off)
    print(f"the defence costs {np.median(ratios) - 1:.1%}")


if __name__ == "__main__":
    run_benchmark()
