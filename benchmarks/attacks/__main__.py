"""Simulate jobs with 5% attackers, and print each case's worst figures over the seeds.

Usage: python -m benchmarks.attacks DIRECTORY [options]

It resumes from the results that DIRECTORY has for the current commit. Loss and predicted rate
are relative to the fault-free job without the defence, and the time to the one with it.
"honest" is the rise of the honest workers' mean loss, and "worst" that of the worst of them, both
as fractions of the loss of a constant prediction. Exits with 1 if any job has an error.
"""

import argparse
import itertools
import os
import statistics
import sys
from pathlib import Path

from benchmarks.attacks.data import FRAUD_RATES, LONG_TASK, MODEL_KEYS, SMALL_TASKS
from benchmarks.attacks.placement import PLACEMENTS
from benchmarks.attacks.suite import GROUPS, list_cases
from benchmarks.attacks.trials import WEIGHT_TEST, Trial, run_trials
from benchmarks.attacks.unusual_shards import UNUSUAL_TASKS

DATA_NAMES = (LONG_TASK, *SMALL_TASKS, WEIGHT_TEST, *FRAUD_RATES, *UNUSUAL_TASKS)
DEFAULT_PLACEMENTS = dict.fromkeys(UNUSUAL_TASKS, "last") | {
    "hotspots": "hotspots",
    "amounts": "heaviest",
}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--attacks", nargs="+", default=[], help='as in "alie scale=3"')
    parser.add_argument("--roles", nargs="+", default=[], help='for --attacks, as in "leader:3"')
    parser.add_argument("--workers", nargs="+", type=int, default=[20])
    parser.add_argument("--data", nargs="+", choices=DATA_NAMES, default=[LONG_TASK])
    parser.add_argument("--placements", nargs="+", choices=PLACEMENTS)
    parser.add_argument("--models", nargs="+", choices=MODEL_KEYS, default=["logistic", "mlp"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[21, 22, 23])
    parser.add_argument("--undefended", action="store_true")
    parser.add_argument("--fast", action="store_true", help="as for a large model")
    parser.add_argument("--overlap", action="store_true")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    return parser.parse_args()


def iterate_rows(arguments):
    """Yield the trials of each row of the table, one for each seed."""
    cases = list_cases(arguments.attacks, *arguments.roles)
    cases = cases or [case for name in arguments.groups for case in GROUPS[name]]
    for count, data in itertools.product(arguments.workers, arguments.data):
        placements = arguments.placements or [DEFAULT_PLACEMENTS.get(data, "random")]
        models = ["mean"] if data == WEIGHT_TEST else arguments.models
        for placement, case, model in itertools.product(placements, cases, models):
            fields = {"worker_count": count, "data": data, "placement": placement, "model": model}
            fields |= {"is_defended": not arguments.undefended, **case}
            fields |= {"is_fast": arguments.fast, "has_overlap": arguments.overlap}
            yield [Trial(seed=seed, **fields) for seed in arguments.seeds]


def format_row(trials, results):
    def list_ratios(name, baseline_index=0):
        pairs = ((results[t], results[t.list_baselines()[baseline_index]]) for t in trials)
        return [getattr(result, name) / getattr(baseline, name) for result, baseline in pairs]

    def list_increases(trial):
        result, baseline = results[trial], results[trial.create_baseline()].worker_losses
        losses = result.worker_losses.items()
        return [(loss - baseline[index]) / result.constant_loss for index, loss in losses]

    increases = list(map(list_increases, trials))
    trial, runs = trials[0], [results[trial] for trial in trials]
    name = trial.attack or ("wrong labels" if trial.has_wrong_labels else "no attack")
    time_ratio = f"{max(list_ratios('seconds', 1)):.2f}" if trial.role else ""
    return (
        f"{trial.worker_count:3} {trial.data:11} {trial.placement:8} {trial.model:8} "
        f"{max(list_ratios('loss')) - 1:+7.1%} "
        f"{max(map(statistics.fmean, increases)):+7.1%} {max(map(max, increases)):+7.1%} "
        f"{max((ratio - 1 for ratio in list_ratios('predicted_rate')), key=abs):+6.1%} "
        f"{time_ratio:>5} "
        f"{min(run.min_weight for run in runs):6.3f} "
        f"{max(run.named_count for run in runs):5} "
        f"{name}{' on one worker' * trial.has_victim} {trial.role} {max(run.error for run in runs)}"
    )


def run_benchmark():
    rows = list(iterate_rows(arguments := parse_arguments()))
    results = run_trials(arguments.directory, itertools.chain(*rows), arguments.processes)
    print(
        "  n data        attacker model       loss  honest   worst   rate  time weight named attack"
    )
    for trials in rows:
        print(format_row(trials, results).rstrip())
    return int(any(results[trial].error for trials in rows for trial in trials))


if __name__ == "__main__":
    sys.exit(run_benchmark())
