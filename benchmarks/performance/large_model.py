"""Bytes, memory, time and recovery of a 40M-parameter job on real processes, with TLS and syncs.

python -m benchmarks.performance.large_model             # minibatches that sleep
python -m benchmarks.performance.large_model --pytorch   # examples/fraud_model.py
"""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.performance.instrumented_run import (
    VectorTrainer,
    create_job,
    describe_vector_model,
    run_job,
    sum_increase,
)
from gradmesh.client.report import create_run_report, evaluate_holdout
from gradmesh.provisioning.kit import load_kit

EXAMPLE = Path(__file__).parents[2] / "examples" / "fraud_model.py"
WARM_UP_ROUNDS = 4
# The rounds that end within this time of a SIGKILL are reported separately.
KILL_WINDOW_SECONDS = 10


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=36)
    parser.add_argument("--parameters", type=int, default=40_000_000)
    parser.add_argument("--pytorch", action="store_true")
    parser.add_argument("--step-seconds", type=float, default=0.1, help="of a sleeping minibatch")
    parser.add_argument("--local-steps", type=int, default=16)
    parser.add_argument("--link-mbit", type=float, help="default: loopback speed")
    parser.add_argument("--kill", action="store_true", help="kill worker 0 at 3/4 of the job")
    parser.add_argument("--slow-workers", type=int, default=0, help="at a third of the speed")
    parser.add_argument("--share-bits", type=int, default=16)
    return parser.parse_args()


def write_job(directory, arguments):
    tables = f"[training]\nrounds = {arguments.rounds}\nbatch_size = 256\n"
    tables += f"local_steps = {arguments.local_steps}\n"
    tables += f"[tracking]\nshare_bits = {arguments.share_bits}\n"
    if not arguments.pytorch:
        tables += describe_vector_model(arguments.parameters)
        return create_job(directory, arguments.workers, tables)
    tables += '[model]\nfactory = "fraud_model:create_trainer"\nl2 = 2e-4'
    job_path = create_job(directory, arguments.workers, tables, 500_000 * arguments.workers)
    shutil.copy(EXAMPLE, directory)
    return job_path


def print_durations(label, samples, start=-np.inf, end=np.inf):
    """Describe the rounds that ended between the times `start` and `end`."""
    times = [np.array([row["time"] for row in rows]) for rows in samples]
    durations = np.concatenate([np.diff(t)[(t[1:] >= start) & (t[1:] <= end)] for t in times])
    median, percentile, slowest = np.percentile(durations, [50, 99, 100])
    print(
        f"{len(durations)} {label}: median {median:.2f} s, 99th percentile {percentile:.2f} s, "
        f"slowest {slowest:.2f} s"
    )


def print_rounds(samples, killed_at):
    peak_bytes = max(row["peak_bytes"] for rows in samples for row in rows)
    if killed_at:
        restart = next(row for row in samples[0] if row["pid"] != samples[0][0]["pid"])
        print(f"from SIGKILL to the next round: {restart['time'] - killed_at:.2f} s")
        samples = samples[1:]
    samples = [rows[WARM_UP_ROUNDS:] for rows in samples]
    totals = {key: sum_increase(samples, key) for key in samples[0][-1]}
    round_count = totals["round_count"]
    overhead = (totals["cpu_seconds"] - totals["gradients_cpu_seconds"]) / round_count
    print(f"sent: {totals['sent_bytes'] / round_count / 1e6:.1f} MB a round")
    print(f"written: {totals['written_bytes'] / round_count / 1e6:.1f} MB a round")
    print(f"peak resident: {peak_bytes / 2**30:.2f} GiB")
    print(f"local steps: {totals['step_count'] / round_count:.1f} a round")
    print(f"throughput: {totals['step_count'] / totals['time']:.2f} steps a second")
    print_durations("rounds", samples)
    if killed_at:
        print_durations("rounds after SIGKILL", samples, killed_at, killed_at + KILL_WINDOW_SECONDS)
    print(f"computing: {totals['gradients_seconds'] / totals['time']:.1%} of the time")
    print(
        f"between gradients: {(totals['time'] - totals['gradients_seconds']) / round_count:.3f} s"
    )
    print(f"CPU outside the gradients: {overhead:.3f} s a round")


def main():
    arguments = parse_arguments()
    VectorTrainer.step_seconds = arguments.step_seconds
    # The last workers are slow, and the figures describe the others.
    fast_count = arguments.workers - arguments.slow_workers
    with tempfile.TemporaryDirectory() as directory:
        run, samples, killed_at = run_job(
            write_job(directory, arguments),
            link_mbit=arguments.link_mbit,
            kill_round=arguments.rounds * 3 // 4 if arguments.kill else None,
            slow_indexes=range(fast_count, arguments.workers),
        )
        last_round_at = max(rows[-1]["time"] for rows in samples)
        print(f"exit: {time.monotonic() - last_round_at:.1f} s")
        print_rounds(samples[:fast_count], killed_at)
        kit = load_kit(run.kits_directory)
        report, trained = create_run_report(run, kit)
        print(f"audit: {report.audit.verdict}, repeated rounds: {report.extension_rounds}")
        if arguments.pytorch:
            metrics = evaluate_holdout(
                kit.manifest, trained.model, Path(directory, "holdout.parquet")
            )
            print(f"held-out log loss: {metrics.log_loss:.5f}")


if __name__ == "__main__":
    main()
