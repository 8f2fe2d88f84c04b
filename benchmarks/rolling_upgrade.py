"""Upgrades the workers of a running job one at a time, from a git revision to the working tree.

python benchmarks/rolling_upgrade.py 4d14013

The revision is installed into a temporary environment, and provisions the job. Exits with 1 if a
worker fails, a durable round falls, the audit fails, a worker is accused or its message rejected,
or a final held-out loss differs from that of central training by more than 1%.
"""

import argparse
import json
import socket
import subprocess
import sys
import tempfile
import time
import venv
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from gradmesh.client.report import create_report
from gradmesh.client.states import read_progress
from gradmesh.data.reader import read_all
from gradmesh.data.synthetic import generate_dataset
from gradmesh.provisioning.kit import read_manifest
from gradmesh.training.central import train_centrally
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.scoring import evaluate_parameters
from gradmesh.worker.event_log import LOG_FILE_NAME
from gradmesh.worker.job_worker import create_sampler, limit_threads

REPOSITORY = Path(__file__).parents[1]
OUTBOUND_ONLY_COUNT = 2
# The fractions of the job's rounds at which the first and the last upgrade are due.
FIRST_UPGRADE, LAST_UPGRADE = 0.1, 0.7
MAX_LOSS_GAP = 0.01
TIMEOUT_SECONDS = 600
FAILURE_EVENTS = (
    *("accusation", "quarantine", "liar", "strict_gossip", "invalid_message", "invalid_query"),
    *("audit_alarm", "durability_alarm", "lost_disk", "error"),
)
# The step time keeps the job running until the last upgrade, whatever the number of cores.
PACED_TRAINER = """
import time

from gradmesh.training.logistic import LogisticTrainer


class PacedTrainer(LogisticTrainer):
    def compute_gradient(self, parameters, batch):
        time.sleep(0.015)
        return super().compute_gradient(parameters, batch)
"""


def install_revision(revision, directory):
    """Return the command that runs the gradmesh of `revision`."""
    archive, environment = directory / "source.tar.gz", directory / "environment"
    subprocess.run(["git", "archive", "-o", archive, revision], cwd=REPOSITORY, check=True)
    venv.create(environment, with_pip=True)
    # Isolated mode ignores PYTHONPATH, which may name the working tree.
    python = [environment / "bin/python", "-I"]
    subprocess.run([*python, "-m", "pip", "install", "-qq", archive], check=True)
    return [*python, "-m", "gradmesh"]


def reserve_address(resources):
    """A worker can bind the address, but the kernel gives it to no other socket."""
    reserved = resources.enter_context(socket.socket())
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reserved.getsockname()[1]}"


def write_job(directory, arguments, resources):
    count = arguments.workers
    addresses = [reserve_address(resources) for _ in range(count - OUTBOUND_ONLY_COUNT)]
    job_path = generate_dataset(directory, worker_count=count, seed=arguments.seed)
    job_path.write_text(
        f'{job_path.read_text()}\n[model]\nfactory = "paced_trainer:PacedTrainer"\n'
        f"[training]\nrounds = {arguments.rounds}\n"
        f"[network]\noutbound_only = {list(range(len(addresses), count))}\n"
        f'[[sites]]\nname = "local"\nworkers = {count}\naddresses = {json.dumps(addresses)}\n'
    )
    (directory / "paced_trainer.py").write_text(PACED_TRAINER)


def exit_with_result(failures):
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "passed")
    sys.exit(bool(failures))


class Deployment:
    """The worker processes of the job in `directory`. `failures` has the violated checks."""

    def __init__(self, directory, resources):
        self.directory = directory
        self.shards = sorted((directory / "shards").iterdir())
        self.state_directories = [directory / f"state-{i}" for i in range(len(self.shards))]
        self.progress = list(map(read_progress, self.state_directories))
        self.failures = []
        self._resources = resources
        self._processes = {}

    def run_command(self, command, *arguments):
        subprocess.run(
            [*command, *arguments], cwd=self.directory, stdout=subprocess.DEVNULL, check=True
        )

    def start_worker(self, command, index):
        options = ["--data", self.shards[index], "--state-directory", self.state_directories[index]]
        output = self._resources.enter_context((self.directory / f"output-{index}.txt").open("a"))
        process = subprocess.Popen(
            [*command, "worker", f"kits/worker-{index}", *options],
            cwd=self.directory,
            stdout=output,
            stderr=output,
        )
        self._processes[index] = self._resources.enter_context(process)
        self._resources.callback(process.kill)

    def restart_worker(self, command, index):
        """Return once the new process has committed a round."""
        self._processes[index].terminate()
        self.wait_until(lambda: self._processes[index].poll() is not None)
        step_index = read_progress(self.state_directories[index]).step_index
        self.start_worker(command, index)
        self.wait_until(lambda: self.progress[index].step_index > step_index)

    def wait_for_position(self, position):
        self.wait_until(lambda: max(progress.position for progress in self.progress) >= position)

    def has_ended(self):
        return all(process.poll() is not None for process in self._processes.values())

    def wait_until(self, condition):
        """Check every worker's exit code and durable round meanwhile."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            has_ended, is_met = self.has_ended(), condition()
            for index, process in self._processes.items():
                self._check_worker(index, process)
            if is_met:
                return
            if has_ended or time.monotonic() > deadline:
                exit_with_result([*self.failures, "the job ended or stalled during the upgrade"])
            time.sleep(0.25)

    def _check_worker(self, index, process):
        if process.poll():
            output = (self.directory / f"output-{index}.txt").read_text()[-2000:]
            exit_with_result([f"worker {index} exited with code {process.returncode}:\n{output}"])
        previous, progress = self.progress[index], read_progress(self.state_directories[index])
        if progress.round < previous.round:
            self.failures.append(f"worker {index}: round {progress.round} after {previous.round}")
        self.progress[index] = progress


def upgrade_workers(deployment, old_command, rounds):
    new_command, count = [sys.executable, "-m", "gradmesh"], len(deployment.shards)
    deployment.run_command(old_command, "provision", "job.toml", "--output-directory", "kits")
    for index in range(count):
        deployment.start_worker(old_command, index)
    # In descending order, the outbound-only workers have the most rounds with the other release.
    for rank, index in enumerate(reversed(range(count))):
        fraction = FIRST_UPGRADE + (LAST_UPGRADE - FIRST_UPGRADE) * rank / (count - 1)
        deployment.wait_for_position(fraction * rounds)
        deployment.restart_worker(new_command, index)
        print(f"worker {index} upgraded at round {deployment.progress[index].round}", flush=True)
        if rank == count // 2:
            for command in (old_command, new_command):
                deployment.run_command(command, "status", "kits")
    deployment.wait_until(deployment.has_ended)


def measure_loss_gap(deployment, manifest, states):
    """Return the largest relative difference from the held-out loss of central training."""
    trainer = LogisticTrainer(manifest.job.model, manifest.encoding)
    samplers = [create_sampler(manifest, *item) for item in enumerate(deployment.shards)]
    central = train_centrally(trainer, samplers, manifest.job.training)
    holdout = [read_all(deployment.directory / manifest.job.data.holdout, manifest.encoding)]
    central_loss, *losses = (
        evaluate_parameters(trainer, model, holdout).log_loss
        for model in (central, *(state.model for state in states.values()))
    )
    return max((loss / central_loss - 1 for loss in losses), key=abs)


def find_failures(deployment):
    manifest = read_manifest(deployment.directory / "kits")
    states = dict(enumerate(map(read_state, deployment.state_directories)))
    report = create_report(manifest, states, list(states))
    loss_gap = measure_loss_gap(deployment, manifest, states)
    events = [
        json.loads(line)
        for directory in deployment.state_directories
        for path in directory.glob(f"{LOG_FILE_NAME}*")
        for line in path.read_text().splitlines()
    ]
    print(f"events: {dict(Counter(event['event'] for event in events))}")
    print(f"audit: {report.audit.verdict}, relative error {report.audit.relative_error}")
    print(f"resets: {len(report.resets)}, extension: {report.extension_rounds} rounds")
    print(f"model distance: {report.model_distance:.1e}, loss against central: {loss_gap:+.3%}")
    checks = {
        f"the audit is {report.audit.verdict}": report.audit.passed,
        f"workers {report.missing_workers} are missing": not report.missing_workers,
        f"restricted workers: {report.restricted_workers}": not report.restricted_workers,
        "the final models differ": report.has_consensus,
        f"the loss differs by more than {MAX_LOSS_GAP:.0%}": abs(loss_gap) <= MAX_LOSS_GAP,
    }
    return [
        *deployment.failures,
        *(message for message, has_passed in checks.items() if not has_passed),
        *(json.dumps(event) for event in events if event["event"] in FAILURE_EVENTS),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("revision", help="the git revision of the earlier release")
    parser.add_argument("--workers", type=int, default=22, help="the defence needs 20")
    parser.add_argument("--rounds", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--directory", type=Path, help="a new directory that keeps the job's files")
    arguments = parser.parse_args()
    limit_threads(1)
    with ExitStack() as resources:
        temporary_directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        old_command = install_revision(arguments.revision, temporary_directory)
        directory = (arguments.directory or temporary_directory / "job").absolute()
        write_job(directory, arguments, resources)
        deployment = Deployment(directory, resources)
        upgrade_workers(deployment, old_command, arguments.rounds)
        exit_with_result(find_failures(deployment))


if __name__ == "__main__":
    main()
