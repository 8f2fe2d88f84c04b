"""`python -m gradmesh.verification.fuzz FIRST_SEED [SEED_COUNT]`"""

import logging
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from typing import Annotated

import typer

from gradmesh.verification.fuzz.cases import create_case
from gradmesh.verification.fuzz.checks import check_seed, check_trial
from gradmesh.verification.fuzz.recovery_cases import create_recovery_case
from gradmesh.verification.fuzz.steering_cases import create_steering_case
from gradmesh.verification.fuzz.trace import describe_trial
from gradmesh.verification.fuzz.trial import Trial


def check_seeds(
    first_seed: int,
    seed_count: Annotated[int, typer.Argument(min=1)] = 1,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    min_workers: Annotated[int, typer.Option(help="Skip the seeds of smaller jobs.")] = 1,
    recovery: Annotated[bool, typer.Option(help="Stress restarts and amendments.")] = False,
    steering: Annotated[bool, typer.Option(help="Add `set` and `finish`.")] = False,
    trace: Annotated[bool, typer.Option(help="Print the first seed's job and events.")] = False,
) -> None:
    """Simulate the weight test under random faults. Exit with 1 if a seed fails."""
    logging.disable(logging.WARNING)
    create = create_recovery_case if recovery else create_case
    create = create_steering_case if steering else create
    if trace:
        check_trial(trial := Trial(create(first_seed)))
        typer.echo("\n".join(describe_trial(trial)))
    seeds = [
        seed
        for seed in range(first_seed, first_seed + seed_count)
        if len(create(seed).scenario.members) >= min_workers
    ]
    if not seeds:
        raise typer.BadParameter(f"none of these seeds has a job of {min_workers} workers or more")
    counts: Counter[str] = Counter()
    failure_count = 0
    with ProcessPoolExecutor(processes if seed_count > 1 else 1) as executor:
        futures = {executor.submit(check_seed, seed, create): seed for seed in seeds}
        for future in as_completed(futures):
            seed, report = futures[future], future.result()
            counts.update(report.counts)
            counts.update({f"seeds exempt from {rule}" for rule, _ in report.exemptions})
            counts.update({f"seeds that violate {rule}" for rule, _ in report.violations})
            failure_count += not report.passed
            for rule, message in dict(reversed(report.violations)).items():
                typer.echo(f"seed {seed}: {rule}: {message}")
    for name, count in sorted(counts.items()):
        typer.echo(f"{count:>12,} {name}")
    typer.echo(f"{len(seeds) - failure_count} passed, {failure_count} failed")
    if failure_count:
        typer.echo("Replay a seed with: python -m gradmesh.verification.fuzz SEED --trace")
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(check_seeds)
