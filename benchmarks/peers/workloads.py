"""The workloads and each system's tuned settings, which workloads.toml defines."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import msgspec
import torch

from benchmarks.peers.models import DenseModel, SparseModel
from benchmarks.peers.task import Task

BATCH_SIZE = 4096


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The system `gradmesh` uses only the first seven.

    Attributes:
        batch_count: The batches of BATCH_SIZE rows in a worker's gradient.
        minibatch_size: The rows of one backward pass of `gradmesh`.
        sampling_variance: As in gradmesh's [training] table. None is that default for `gradmesh`,
            and 0 for a peer, which otherwise uses gradmesh's code for it.
        lookahead_count: The batches that the table's gradient adds at the previous model, during
            the exchange. None is the default for `gradmesh`, and 0 for a peer.
        attack_factor: 5% of the workers multiply their gradient by this.
        negative_fraction: A peer without `sampling_variance` keeps this part of the negative rows.
        muon_rate: If positive, Muon replaces Adam for the MLP's matrices.
        table_decay_fraction: If positive, Adagrad has no warm-up, and this `decay_fraction`.
        has_overlap: Whether a gradient is computed while the previous one is exchanged.
        local_step_count: Above 1, a round is that many steps inside each site, and an outer step.
        stripes_per_worker: The parts of an update that each worker reduces concurrently.
        hop_count: The hops between sites. With 1, every site computes every total.
        timeout_seconds: After this time, torchft abandons an exchange.
        heartbeat_timeout_seconds: After this silence, torchft forms quorums without a worker.
        waits_for_all: Whether torchft's quorum is all workers, instead of a majority.
    """

    round_count: int
    batch_count: int = 1
    minibatch_size: int = 1024
    has_overlap: bool = False
    sampling_variance: float | None = None
    lookahead_count: int | None = None
    attack_factor: float = 1.0
    negative_fraction: float = 1.0
    dense_rate: float = 0.003
    muon_rate: float = 0.0
    momentum: float = 0.9
    beta2: float = 0.99
    table_optimizer: Literal["adagrad", "adam"] = "adagrad"
    table_rate: float = 0.1
    table_epsilon: float = 1e-6
    warmup_fraction: float = 0.05
    decay_fraction: float = 0.7
    table_decay_fraction: float = 0.0
    local_step_count: int = 1
    outer_rate: float = 1.0
    outer_table_rate: float = 1.0
    outer_momentum: float = 0.0
    stripes_per_worker: int = 1
    hop_count: Literal[1, 2] = 2
    timeout_seconds: float = 10.0
    heartbeat_timeout_seconds: float = 2.0
    waits_for_all: bool = False


@dataclass(frozen=True)
class Workload:
    """`gradient_seconds` selects the dense model. `settings` has "common" and system names."""

    task: Task
    target_loss: float | None = None
    gradient_seconds: float | None = None
    settings: dict[str, dict[str, Any]] = field(default_factory=dict)

    def get_settings(self, system: str, overrides: dict[str, Any]) -> Settings:
        values = self.settings["common"] | self.settings.get(system, {}) | overrides
        return msgspec.convert(values, Settings, strict=False)

    def create_model(self) -> torch.nn.Module:
        torch.manual_seed(self.task.seed)
        if self.gradient_seconds is None:
            return SparseModel(self.task)
        return DenseModel(self.task, self.gradient_seconds)


def load_workloads() -> dict[str, Workload]:
    content = Path(__file__).with_suffix(".toml").read_bytes()
    return msgspec.toml.decode(content, type=dict[str, Workload])
