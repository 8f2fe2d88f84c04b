"""Rounds a second of real worker processes that exchange a small model and compute nothing."""

import argparse
import tempfile

from instrumented_run import create_job, describe_vector_model, run_job, sum_increase


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=5000)
    parser.add_argument("--parameters", type=int, default=10_000)
    arguments = parser.parse_args()
    tables = f"[training]\nrounds = {arguments.rounds}\n"
    with tempfile.TemporaryDirectory() as directory:
        job_path = create_job(
            directory, arguments.workers, tables + describe_vector_model(arguments.parameters)
        )
        _, samples, _ = run_job(job_path, period=arguments.rounds // 20)
    samples = [rows[1:] for rows in samples]
    round_count = sum_increase(samples, "round_count")
    # A round skips its pull if every link still has one outstanding.
    print(f"pulls: {sum_increase(samples, 'pull_count') / round_count:.2f} a round")
    print(f"CPU: {sum_increase(samples, 'cpu_seconds') / round_count * 1e6:.0f} us a round")
    print(f"{round_count / sum_increase(samples, 'time'):.0f} rounds/s for each worker")


if __name__ == "__main__":
    main()
