"""Runs the command line as a user would, in one directory, and tracks its processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from multiprocessing.connection import wait
from pathlib import Path

import numpy as np
import safetensors.numpy

from gradmesh.client.status import get_job_status
from gradmesh.data.synthetic import generate_dataset

TRAIN = ("train", "job.toml", "--output-directory", "run")
TIMEOUT_SECONDS = 180
# At this step time, a job outlasts the timeout of any test.
HOLD_SECONDS = 0.01
ENDLESS_ROUNDS = 1_000_000
_GATED_PROGRAM = str(Path(__file__).with_name("gated_worker.py"))


def wait_until(get_value, description="the condition"):
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(0.05)
    return value


class Workspace:
    def __init__(self, path):
        self.path = path
        self._processes = []
        self._reserved_sockets = []

    def write_file(self, name, text):
        path = self.path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = self.path / ".temporary"
        temporary_path.write_text(text)
        return temporary_path.replace(path)

    def create_fraud_job(self, worker_count=4, rounds=300, tables=""):
        job_path = generate_dataset(
            self.path / "data", worker_count=worker_count, row_count=8000, holdout_row_count=4000
        )
        for path in job_path.parent.iterdir():
            path.rename(self.path / path.name)
        text = (self.path / "job.toml").read_text()
        return self.write_file("job.toml", f"{text}[training]\nrounds = {rounds}\n{tables}")

    def create_weight_job(self, row_counts, rounds=600, tables="", data="", column_count=None):
        """Write the weight test: every row of shard `i` is the unit vector `e_i`."""
        for index, row_count in enumerate(row_counts):
            name = f"shards/{index}.csv"
            self.write_unit_shard(name, index, column_count or len(row_counts), row_count)
        shutil.copy(Path(__file__).with_name("trainers.py"), self.path / "unit_trainers.py")
        self.set_step_seconds(0)
        return self.write_file(
            "job.toml",
            f'[data]\nshards = "shards/*"\nstandardize = false\n{data}\n'
            '[model]\nfactory = "unit_trainers:MeanTrainer"\n'
            f"[training]\nrounds = {rounds}\n{tables}",
        )

    def write_unit_shard(self, name, index, column_count, row_count=2):
        header = ",".join(f"x{column:02}" for column in range(column_count))
        row = ",".join(str(float(column == index)) for column in range(column_count))
        rows = "".join(f"{row},{row_index % 2}\n" for row_index in range(row_count))
        self.write_file(name, f"{header},label\n{rows}")

    def set_step_seconds(self, seconds):
        self.write_file("delay", str(seconds))

    def read_weights(self, name="run/model.safetensors"):
        return safetensors.numpy.load_file(self.path / name)["mean"].astype(np.float64)

    def read_metadata(self, name="run/model.safetensors"):
        with safetensors.safe_open(self.path / name, framework="numpy") as file:
            return file.metadata()

    def reserve_addresses(self, count):
        """Return loopback addresses that a worker can bind, but no other test is given."""
        sockets = [socket.socket() for _ in range(count)]
        for reserved in sockets:
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
        self._reserved_sockets += sockets
        return [f"127.0.0.1:{reserved.getsockname()[1]}" for reserved in sockets]

    def set_gate(self, round_number):
        """Workers that start from now on compute no gradient from that round. None opens it."""
        if round_number is None:
            (self.path / "gate").unlink()
        else:
            self.write_file("gate", str(round_number))

    def start(self, *arguments, **options):
        program = [_GATED_PROGRAM] if (self.path / "gate").exists() else ["-m", "gradmesh"]
        process = subprocess.Popen(
            [sys.executable, "-P", *program, *map(str, arguments)],
            cwd=self.path,
            text=True,
            **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options},
        )
        self._processes.append(process)
        return process

    def finish(self, process, exit_code=0):
        """Return the standard output, or the standard error if `exit_code` is 1, 2 or 4."""
        stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
        assert process.returncode == exit_code, f"{stdout}\n{stderr}"
        assert "Traceback" not in (stderr or "")
        return stderr if exit_code in (1, 2, 4) else stdout

    def run(self, *arguments, exit_code=0):
        return self.finish(self.start(*arguments), exit_code)

    def run_json(self, *arguments, exit_code=0):
        process = self.start(*arguments, "--json")
        stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
        assert process.returncode == exit_code, f"{stdout}\n{stderr}"
        return json.loads(stdout)

    def get_workers(self, name="run"):
        """Return the status of the workers, or nothing while the run is being set up."""
        if name == "run" and not (self.path / "run/kits/manifest.json").exists():
            return []
        return get_job_status(self.path / name).workers

    def wait_for_round(self, round_number, name="run"):
        def find_workers():
            workers = self.get_workers(name)
            is_ready = all(
                (w.round or 0) >= round_number and w.state == "training" for w in workers
            )
            return is_ready and workers

        return wait_until(find_workers, f"round {round_number}")

    def find_pids(self):
        """Return the processes that were started from this workspace, and their descendants."""
        pids = []
        for name in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if Path("/proc", name, "cwd").readlink() == self.path.resolve():
                    pids.append(int(name))
        return [pid for pid in pids if pid != os.getpid()]

    def kill_everything(self):
        """Return once the kernel has released the ports and the locks of every process.

        A dying process loses its working directory earlier, so `find_pids` cannot tell that.
        """
        while pids := self.find_pids():
            descriptors = []
            for pid in pids:
                with suppress(ProcessLookupError):
                    descriptors.append(os.pidfd_open(pid))
                    os.kill(pid, signal.SIGKILL)
            for descriptor in descriptors:
                assert wait([descriptor], TIMEOUT_SECONDS), "a process survived SIGKILL"
                os.close(descriptor)

    def close(self):
        # The fork server of a killed launcher exits by itself.
        deadline = time.monotonic() + 5
        while (leaked_pids := self.find_pids()) and time.monotonic() < deadline:
            time.sleep(0.05)
        self.kill_everything()
        for process in self._processes:
            with process:
                pass
        for reserved in self._reserved_sockets:
            reserved.close()
        assert not leaked_pids, "processes outlived the test"
