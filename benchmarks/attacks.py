"""Measure the defence on simulated clusters: python benchmarks/attacks.py DIRECTORY.

DIRECTORY keeps the data and every result, so the same command resumes. The tables cover all results
in it. The whole matrix takes thousands of CPU-hours; the options select a part of it.
"""

import argparse
import itertools
import re
from collections import defaultdict
from pathlib import Path

from attacks_suite import ATTACKS, HONEST_CASES, SCALING_AND_LAG
from attacks_trials import PLACEMENTS, SITE_COUNTS, Trial, read_results, run_trials
from msgspec.structs import replace

from gradmesh.cli.output import print_table

MODELS = ("logistic", "mlp")


def list_trials(arguments):
    attacks = [attack for attack in ATTACKS if re.search(arguments.attacks, attack)]
    for count, model, seed in itertools.product(
        arguments.workers, arguments.models, arguments.seeds
    ):
        cluster = Trial(worker_count=count, model=model, schedule=arguments.schedule, seed=seed)
        for case in HONEST_CASES if "honest" in arguments.parts else ():
            yield replace(cluster, **case)
            yield replace(cluster, **case).create_central_trial()
        cells = itertools.product(attacks, arguments.data, arguments.placements, (True, False))
        for attack, data, placement, is_defended in cells if "attacks" in arguments.parts else ():
            yield replace(
                cluster,
                attack=attack,
                data=data,
                placement=placement,
                is_half_outbound=placement == "dialable" or arguments.half_outbound,
                is_defended=is_defended,
            )


def format_worst(values):
    return f"{max(values, key=abs):+.1%}" if values else None


def group_results(results, get_key):
    groups = defaultdict(list)
    for trial, result in results.items():
        if trial.create_baseline() in results and (key := get_key(trial)):
            groups[key].append(result)
    return sorted(groups.items())


def print_attacks(results):
    """Each figure is the worst over honest workers, seeds, placements and data sets."""
    rows = [["workers", "attack", "runs", "on:", *MODELS, "off:", *MODELS, "verdict"]]
    for (count, attack, schedule), group in group_results(
        results, lambda t: t.attack in ATTACKS and (t.worker_count, t.attack, t.schedule)
    ):
        defended = [result for result in group if result.trial.is_defended]
        row = [
            count,
            f"{attack}, constant rate" if schedule == "constant" else attack,
            len(defended),
        ]
        for is_defended in (True, False):
            row.append("")
            for model in MODELS:
                excesses = [
                    result.compute_excess(results)
                    for result in group
                    if (result.trial.is_defended, result.trial.model) == (is_defended, model)
                ]
                row.append(f"{max(excesses):+.1%}" if excesses else None)
        bound = 0.02 if attack in SCALING_AND_LAG else 0.05
        problems = {
            f"above {bound:.0%}": any(r.compute_excess(results) > bound for r in defended),
            "honest worker quarantined": any(r.quarantined_honest_count for r in defended),
            "job failed": any(r.error for r in defended),
        }
        verdict = ", ".join(name for name, is_present in problems.items() if is_present)
        rows.append([*row, verdict or ("ok" if defended else None)])
    print_table(rows)


def describe_honest_case(trial):
    if trial.is_defended and trial.attack not in ATTACKS:
        outbound = "half outbound-only" if trial.is_half_outbound else ""
        allowance = f"allowance={trial.allowance:g}" if trial.allowance else ""
        parts = (trial.data, outbound, trial.attack, allowance)
        return trial.worker_count, ", ".join(filter(None, parts))
    return None


def print_honest_cases(results):
    rows = [["workers", "no attacker", "runs", "loss", "rate", "quarantined", "alarms", "weight"]]
    for (count, case), group in group_results(results, describe_honest_case):
        rate_errors = [
            result.predicted_rate / central.predicted_rate - 1
            for result in group
            if (central := results.get(result.trial.create_central_trial()))
        ]
        rows.append(
            [
                count,
                case,
                len(group),
                format_worst([result.compute_excess(results) for result in group]),
                format_worst(rate_errors),
                max(result.quarantined_honest_count for result in group),
                max(result.limited_honest_count for result in group),
                f"{min(result.min_honest_weight for result in group):.2f}",
            ]
        )
    print_table(rows)
    print(
        "The loss is compared with the defence off, and the predicted rate with central training."
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--parts", nargs="*", choices=("attacks", "honest"), default=("attacks", "honest")
    )
    parser.add_argument("--attacks", default="", help="a regular expression")
    parser.add_argument("--workers", nargs="+", type=int, choices=SITE_COUNTS, default=SITE_COUNTS)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=MODELS)
    parser.add_argument(
        "--data", nargs="+", choices=("tenfold", "hotspots"), default=("tenfold", "hotspots")
    )
    parser.add_argument("--placements", nargs="+", choices=PLACEMENTS, default=PLACEMENTS)
    parser.add_argument(
        "--half-outbound", action="store_true", help='implied by the placement "dialable"'
    )
    parser.add_argument("--schedule", choices=("quadratic", "constant"), default="quadratic")
    parser.add_argument("--seeds", nargs="+", type=int, default=(11, 12, 13))
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    run_trials(arguments.directory, list(list_trials(arguments)), arguments.processes)
    results = read_results(arguments.directory)
    print_attacks(results)
    print()
    print_honest_cases(results)
    print(f"commits: {', '.join(sorted({result.commit for result in results.values()}))}")


if __name__ == "__main__":
    main()
