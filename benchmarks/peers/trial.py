"""The description of one run, and what the systems' worker processes share."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec import Struct

from benchmarks.peers.workloads import SITE_COUNT, Dataset
from gradmesh.arrays import FloatVector, view_bytes
from gradmesh.chunks import Chunks, list_buffers
from gradmesh.optimizers.config import OptimizerName, ScheduleName
from gradmesh.packing import pack_payload, unpack_payload

SLOW_SPEED = 1 / 3
_POLL_SECONDS = 0.002


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The tuned values of one system. All have a warm-up and `schedule`.

    Attributes:
        steps: The length of the schedule, in steps of one worker. For hivemind, whose workers have
            no common step count, in milliseconds.
        period: The steps between two exchanges. For hivemind, between two epochs.
        threads: PyTorch's thread count.
        optimizer, share_bits: For gradmesh only. The other systems use Adam.
        table_rate_factor: Multiplies the learning rate of the large model's table.
    """

    learning_rate: float
    epsilon: float
    batch_size: int
    steps: int
    period: int = 1
    threads: int = 1
    optimizer: OptimizerName = "soap"
    share_bits: int = 8
    momentum: float = 0.9
    beta2: float = 0.999
    warmup_fraction: float = 0.02
    table_rate_factor: float = 1.0
    schedule: ScheduleName = "quadratic"

    @property
    def round_count(self) -> int:
        return max(1, round(self.steps / self.period))


@dataclass(frozen=True)
class Trial:
    """One run of one system.

    Attributes:
        hosts: The IP address of each worker.
        directory: On a disk, for state and checkpoints.
        snapshot_directory: In memory, so that measuring does not compete for the disk.
    """

    system: str
    scenario: str
    settings: Settings
    dataset: Dataset
    hosts: list[str]
    directory: Path
    snapshot_directory: Path
    base_port: int = 7400

    @property
    def worker_count(self) -> int:
        return self.dataset.workload.worker_count

    @property
    def has_faults(self) -> bool:
        return self.scenario == "faults"

    @property
    def start_path(self) -> Path:
        """Holds the Unix time at which training starts."""
        return self.snapshot_directory / "start"

    def get_ready_path(self, index: int) -> Path:
        return self.snapshot_directory / f"ready-{index}"

    def get_site(self, index: int) -> int:
        return index * SITE_COUNT // self.worker_count

    def list_snapshots(self, index: int) -> list[tuple[float, Path]]:
        paths = self.snapshot_directory.glob(f"model-{index}-*.bin")
        return sorted((float(path.stem.rpartition("-")[2]), path) for path in paths)


class Worker:
    """One start of one worker process. `attempt` is the number of earlier starts."""

    def __init__(self, trial: Trial, index: int, attempt: int = 0) -> None:
        self.trial, self.index, self.attempt = trial, index, attempt
        self._is_slow = trial.has_faults and index % 10 == 3
        self._start_time: float | None = None
        self._next_snapshot_seconds = 0.0
        self._sleep_debt_seconds = 0.0

    @property
    def elapsed_seconds(self) -> float:
        return 0.0 if self._start_time is None else time.time() - self._start_time

    @property
    def is_snapshot_due(self) -> bool:
        return self._start_time is not None and self.elapsed_seconds >= self._next_snapshot_seconds

    def wait_for_start(self) -> None:
        """Call this once the data is loaded and the peers are connected. It blocks only once."""
        if self._start_time is not None:
            return
        self.trial.get_ready_path(self.index).touch()
        while not self.trial.start_path.exists():
            time.sleep(_POLL_SECONDS)
        self._start_time = float(self.trial.start_path.read_text())
        time.sleep(max(0.0, -self.elapsed_seconds))
        self._next_snapshot_seconds = self.trial.dataset.workload.first_snapshot_seconds

    def apply_slowdown(self, cpu_seconds: float) -> None:
        """Stretch a computation that took `cpu_seconds`, if this worker is a slow one."""
        if self._is_slow:
            self._sleep_debt_seconds += cpu_seconds * (1 / SLOW_SPEED - 1)
            sleep_start = time.monotonic()
            time.sleep(max(0.0, self._sleep_debt_seconds))
            self._sleep_debt_seconds -= time.monotonic() - sleep_start

    def save_snapshot(self, parameters: FloatVector) -> None:
        """Record the model for scoring after the run. The intervals grow geometrically."""
        seconds, directory = self.elapsed_seconds, self.trial.snapshot_directory
        self._next_snapshot_seconds = seconds * (1 + self.trial.dataset.workload.snapshot_spacing)
        partial_path = directory / f"partial-{self.index}.bin"
        # Eight dense copies of the large model would take fresh pages for most of an interval.
        values = view_bytes(parameters.astype(np.float32, copy=False))
        with partial_path.open("wb") as file:
            file.writelines(list_buffers(pack_payload(Chunks([values]))))
        os.replace(partial_path, directory / f"model-{self.index}-{seconds:.4f}.bin")


def read_snapshot(path: Path) -> FloatVector:
    return np.frombuffer(unpack_payload(path.read_bytes()), np.float32).copy()
