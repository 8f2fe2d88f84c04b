"""What live quality and `gradmesh status` cost a job.

One job on real processes alternates between quiet periods and periods in which `status` is asked
once a second. With --large, its model has 40M parameters. The other figures are those of one
worker's work for 900 members.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
import timeit
from pathlib import Path

import msgspec

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.monitoring.quality import Quality, QualityBoard, WorkerReport, summarize_sites
from gradmesh.protocol import Member, Membership, MemberStatus, Site, sign_statement
from gradmesh.simulation.scenario import decode_amendment
from gradmesh.transport.certificates import create_authority, get_public_key, issue_certificate
from gradmesh.worker.signer import CertificateSigner, decode_envelopes

MEMBER_COUNT = 900
LARGE_MODEL = '[model]\nfactory = "examples.fraud_model:create_trainer"\n'


def time_reports():
    quality = Quality(3277, 0.0123, 0.912, 0.345, 0.0012, 0.0021, 0.0022)
    reports = [WorkerReport(index, 10**6, 1.7e9, quality) for index in range(MEMBER_COUNT)]
    members = [MemberStatus(i, f"site-{i % 6}", 1, "training", 0.1) for i in range(MEMBER_COUNT)]
    credentials = issue_certificate(create_authority(), 0)
    keys = [Member(i, "a", public_key=get_public_key(credentials)) for i in range(MEMBER_COUNT)]
    membership = Membership([Site("a", ("a",))], keys, decode_amendment)
    signer = CertificateSigner("job", credentials, membership)
    payload = msgspec.msgpack.encode([sign_statement(signer, r.index, r) for r in reports])

    def receive_reports(board):
        verifier = CertificateSigner("job", credentials, membership)
        board.merge_reports(decode_envelopes(payload), verifier)

    receive_reports(full_board := QualityBoard())
    print(f"one message: {len(payload):,} bytes")
    for name, function in {
        "receiving it if all reports are new": lambda: receive_reports(QualityBoard()),
        "receiving it if none is new": lambda: receive_reports(full_board),
        "summarizing the sites": lambda: summarize_sites(reports, members),
    }.items():
        print(f"{name}: {1e3 * min(timeit.repeat(function, number=1, repeat=20)):.2f} ms")


def read_thread_seconds(pid):
    """Return the processor time of each thread, by its id."""
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return {int(path.parent.name): int(path.read_text().split()[0]) / 1e9 for path in paths}


def measure_period(run, pid, seconds, asks_status):
    """Return the rounds a second, and one worker's processor seconds for each round."""
    row = RunDirectory(run).process_table.rows[0]
    start = time.monotonic(), int(row["round"]), sum(read_thread_seconds(pid).values())
    for _ in range(seconds):
        if asks_status:
            gradmesh.get_job_status(run)
        time.sleep(1)
    round_count = int(row["round"]) - start[1]
    used_seconds = sum(read_thread_seconds(pid).values()) - start[2]
    return round_count / (time.monotonic() - start[0]), used_seconds / round_count


def measure_job(directory, arguments, validation_fraction):
    run = directory / f"run-{validation_fraction}"
    (job_path := directory / "live.toml").write_text(
        (directory / "job.toml").read_text()
        + (LARGE_MODEL if arguments.large else '[model]\nkind = "mlp"\n')
        + f'[training]\nmode = "continuous"\nvalidation_fraction = {validation_fraction}\n'
    )
    command = sys.executable, "-m", "gradmesh", "train", job_path, "--output-directory", run
    launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while (
            not RunDirectory(run).is_set_up
            or (gradmesh.get_job_status(run).workers[0].round or 0) < 20
        ):
            assert launcher.poll() is None
            time.sleep(1)
        pid, results = gradmesh.get_job_status(run).workers[0].pid, {False: [], True: []}
        for asks_status in [False, True] * arguments.repeat_count:
            results[asks_status].append(measure_period(run, pid, arguments.seconds, asks_status))
    finally:
        gradmesh.stop_job(run)
        launcher.wait()
    for asks_status, periods in results.items():
        rates, costs = zip(*periods, strict=True)
        print(
            f"validation_fraction {validation_fraction}, status {asks_status}: "
            f"{statistics.median(rates):.2f} rounds/s ({min(rates):.2f} to {max(rates):.2f}), "
            f"{1e3 * statistics.median(costs):.2f} ms of a processor for each round",
            flush=True,
        )


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--large", action="store_true")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=5, help="of one period")
    parser.add_argument("--repeat-count", type=int, default=5)
    arguments = parser.parse_args()
    time_reports()
    with tempfile.TemporaryDirectory() as name:
        count = arguments.workers
        gradmesh.generate_dataset(Path(name), worker_count=count, row_count=200_000 * count)
        for validation_fraction in (0.05, 0.0):
            measure_job(Path(name), arguments, validation_fraction)


if __name__ == "__main__":
    run_benchmark()
