"""One run of one system, and the instrumentation that is common to all systems' workers."""

import resource
import time
from dataclasses import astuple, dataclass, field
from pathlib import Path

import msgspec
import torch
from torch import Tensor, nn

from benchmarks.peers.faults import SLOWDOWN_FACTOR, select_attackers, select_slow_workers
from benchmarks.peers.task import Task
from benchmarks.peers.workloads import BATCH_SIZE, Settings, Workload

# gradmesh validates a module with such a batch before it trains.
_MAX_PROBE_ROW_COUNT = 256


@dataclass(frozen=True)
class Trial:
    """Worker `i` may listen on `hosts[i]` at `base_port + 1 + i`, and a service at `base_port`.

    `fault_seconds` is the run's duration without faults, and None turns the faults off.
    """

    workload_name: str
    workload: Workload
    system: str
    settings: Settings
    hosts: list[str]
    base_port: int
    thread_count: int
    timeout_seconds: float
    fault_seconds: float | None = None

    @property
    def task(self) -> Task:
        return self.workload.task

    @property
    def attacker_indexes(self) -> list[int]:
        return [] if self.settings.attack_factor == 1 else select_attackers(self.task)

    def get_port(self, worker_index: int) -> int:
        return self.base_port + 1 + worker_index


@dataclass(frozen=True)
class Directories:
    """`data` caches shards, `plan` is copied to every machine, and `state` belongs to one run."""

    data: Path
    plan: Path
    state: Path

    def get_shard_path(self, task: Task, worker_index: int) -> Path:
        return self.data / "-".join(map(str, astuple(task))) / f"{worker_index}.parquet"


@dataclass
class WorkerRecord:
    """Times are Unix times. A gradient is its start time, its duration and its new rows."""

    index: int
    finish_time: float | None = None
    restart_time: float | None = None
    model_digest: str | None = None
    loss: float | None = None
    written_bytes: int = 0
    peak_memory_bytes: int = 0
    cross_site_bytes: int = 0
    audit_verdict: str | None = None
    named_attacker_count: int = 0
    lookahead_row_count: int = 0
    errors: list[str] = field(default_factory=list)
    gradients: list[tuple[float, float, int]] = field(default_factory=list)

    def add_usage(self, usage: resource.struct_rusage) -> None:
        self.written_bytes += 512 * usage.ru_oublock
        self.peak_memory_bytes = max(self.peak_memory_bytes, 1024 * usage.ru_maxrss)


class Worker:
    """A worker's inputs, and the files in which its processes leave their measurements."""

    def __init__(self, trial: Trial, directories: Directories, index: int) -> None:
        self.trial, self.directories, self.index = trial, directories, index
        self.shard_path = directories.get_shard_path(trial.task, index)
        self.directory = directories.state / str(index)
        self.output_path = self.directory / "output.txt"
        self.gradients_path = self.directory / "gradients.jsonl"
        self.lookahead_path = self.directory / "lookahead.jsonl"
        self.audit_path = self.directory / "audit.txt"
        self.record = WorkerRecord(index)

    def create_model(self) -> nn.Module:
        """Return the model. It logs each pass, delays a slow worker's and scales an attacker's."""
        trial, model = self.trial, self.trial.workload.create_model()
        is_slow = trial.fault_seconds and self.index in select_slow_workers(trial.task)
        is_attacker, run_module = self.index in trial.attacker_indexes, model.forward
        start_time, row_count, has_started, has_scored_rows = 0.0, 0, False, False

        def finish_pass(new_row_count: int) -> None:
            if is_slow:
                time.sleep((SLOWDOWN_FACTOR - 1) * (time.time() - start_time))
            is_lookahead = not model.layers[0].weight.requires_grad
            with (self.lookahead_path if is_lookahead else self.gradients_path).open("a") as file:
                print([start_time, time.time() - start_time, new_row_count], file=file)

        def run_forward_pass(inputs: Tensor) -> Tensor:
            """With row sampling, a pass without autograd has the new rows, and may end early."""
            nonlocal start_time, row_count, has_started, has_scored_rows
            start_time, row_count = time.time(), len(inputs)
            if trial.settings.negative_fraction < 1:
                row_count = BATCH_SIZE
            has_started |= row_count > _MAX_PROBE_ROW_COUNT
            try:
                logits = run_module(inputs)
            finally:
                if has_started and not (torch.is_grad_enabled() or self.record.finish_time):
                    has_scored_rows = True
                    finish_pass(row_count)
            if logits.requires_grad and is_attacker:
                logits.register_hook(lambda gradient: gradient * trial.settings.attack_factor)
            return logits

        def add_backward_hook(_: nn.Module, inputs: object, output: Tensor) -> None:
            if output.requires_grad and has_started:
                output.register_hook(lambda _: finish_pass(0 if has_scored_rows else row_count))

        model.forward = run_forward_pass
        next(model.children()).register_forward_hook(add_backward_hook)
        return model

    def record_finish(self, finish_time: float) -> None:
        """Note when this worker had the final model, and its usage before the evaluation."""
        self.record.finish_time = finish_time
        for scope in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN):
            self.record.add_usage(resource.getrusage(scope))

    def save_record(self) -> None:
        (self.directory / "record.json").write_bytes(msgspec.json.encode(self.record))

    def load_record(self) -> WorkerRecord:
        record, path = WorkerRecord(self.index), self.directory / "record.json"
        if path.exists():
            record = msgspec.json.decode(path.read_bytes(), type=WorkerRecord)
        else:
            output = self.output_path.read_text(errors="replace")[-1000:]
            record.errors.append(f"worker {self.index} did not finish: {output}")
        if self.gradients_path.exists():
            record.gradients = msgspec.json.Decoder().decode_lines(self.gradients_path.read_bytes())
        if self.lookahead_path.exists():
            passes = msgspec.json.Decoder().decode_lines(self.lookahead_path.read_bytes())
            record.lookahead_row_count = sum(row_count for _, _, row_count in passes)
        if self.audit_path.exists():
            record.audit_verdict = self.audit_path.read_text().rstrip().rpartition("\n")[2]
        return record
