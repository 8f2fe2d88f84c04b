"""Finds each system's time to the target, and formats the comparison."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from statistics import median

import msgspec

from benchmarks.peers.results import Result, interpolate_target
from benchmarks.peers.trial import Trial

_ROUND_COUNT_RATIO = 1.25
_MAX_RUN_COUNT = 6
_COLUMNS = (
    "round_seconds",
    "overhead_seconds",
    "max_site_megabytes",
    "max_written_megabytes",
    "peak_memory_gibibytes",
)


def search_round_count(
    trial: Trial, run_trial: Callable[[Trial], Result], fault_free_round_seconds: float | None
) -> Iterator[Result]:
    """Run complete schedules until one reaches the target and another misses it.

    The runs have faults if `fault_free_round_seconds` is not None.
    """
    round_count, outcomes = trial.settings.round_count, set()
    for _ in range(_MAX_RUN_COUNT):
        settings = msgspec.structs.replace(trial.settings, round_count=round_count)
        fault_seconds = fault_free_round_seconds and fault_free_round_seconds * round_count
        result = run_trial(replace(trial, settings=settings, fault_seconds=fault_seconds))
        yield result
        outcomes.add(result.has_reached_target)
        if result.errors or len(outcomes) == 2:
            return
        exponent = -1 if result.has_reached_target else 1
        round_count = round(round_count * _ROUND_COUNT_RATIO**exponent)


def format_table(results: Sequence[Result]) -> str:
    """Return a Markdown table with each seed's time to the target, and medians of the rest."""
    groups = defaultdict(list)
    for result in results:
        groups[result.workload, "yes" if result.fault_seconds else "no", result.system] += [result]
    header = ["workload", "faults", "system", "seconds (rounds) by seed", "failed runs", *_COLUMNS]
    rows = [header, ["---"] * len(header)]
    for key, runs in sorted(groups.items()):
        seeds = sorted({run.task.seed for run in runs})
        valid_runs = [run for run in runs if not run.errors]
        times = [_format_time([r for r in valid_runs if r.task.seed == seed]) for seed in seeds]
        medians = [
            f"{median(getattr(run, name) for run in valid_runs):.2f}" if valid_runs else ""
            for name in _COLUMNS
        ]
        rows.append([*key, ", ".join(times), str(len(runs) - len(valid_runs)), *medians])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def _format_time(runs: Sequence[Result]) -> str:
    runs = [run for run in runs if run.target_loss]
    if not runs:
        return "none"
    if estimate := interpolate_target(runs):
        return "{:.1f} ({:.0f})".format(*estimate)
    points = [(run.seconds, run.settings.round_count) for run in runs if run.has_reached_target]
    if points:
        return "at most {:.1f} ({})".format(*min(points))
    return "over {:.1f} ({})".format(*max((run.seconds, run.settings.round_count) for run in runs))
