"""Measure the CPU time of the defence on 20 real processes: python benchmarks/attacks_cost.py."""

import statistics
import tempfile

from instrumented_run import create_job, run_job

WORKER_COUNT = 20
ROUND_COUNT = 300
REPEAT_COUNT = 3


def measure_round_seconds(model, is_enabled):
    """Return the CPU time of one worker's round, without the first 100 rounds."""
    tables = (
        f'[model]\nkind = "{model}"\n[training]\nrounds = {ROUND_COUNT}\n'
        f"[influence]\nenabled = {str(is_enabled).lower()}"
    )
    with tempfile.TemporaryDirectory() as directory:
        job_path = create_job(directory, WORKER_COUNT, tables, row_count=200_000)
        _, samples, _ = run_job(job_path, period=20)
    cpu_seconds, round_count = (
        sum(worker[-1][key] - worker[5][key] for worker in samples if len(worker) > 5)
        for key in ("cpu_seconds", "round_count")
    )
    return cpu_seconds / round_count


def main():
    for model in ("logistic", "mlp"):
        milliseconds = {False: [], True: []}
        for is_enabled in (False, True) * REPEAT_COUNT:
            milliseconds[is_enabled].append(
                round(1000 * measure_round_seconds(model, is_enabled), 2)
            )
        off, on = milliseconds.values()
        cost = statistics.median(on) / statistics.median(off) - 1
        print(f"{model}: CPU ms a round, defence off {off}, on {on}; median cost {cost:+.1%}")


if __name__ == "__main__":
    main()
