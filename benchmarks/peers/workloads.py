"""The two problems: their data, their model, and the target that central training sets."""

import os
import shutil
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path

import msgspec
import torch
from torch import Tensor, nn

from examples.fraud_model import FraudModel
from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.reader import iterate_batches
from gradmesh.data.synthetic import generate_dataset
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.statistics_file import write_statistics
from gradmesh.pytorch import TorchTrainer, create_job_optimizer
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.mlp import MlpTrainer
from gradmesh.training.scoring import evaluate_parameters

SITE_COUNT = 4
# A job file has no key for `Settings.table_rate_factor`, which belongs to the model's code.
TABLE_RATE_VARIABLE = "PEERS_TABLE_RATE_FACTOR"


@dataclass(frozen=True)
class Workload:
    """`tolerance` is the target's relative distance above the loss of central training."""

    worker_count: int
    cores_per_worker: int
    row_count: int
    model: ModelConfig
    tolerance: float
    first_snapshot_seconds: float
    snapshot_spacing: float


WORKLOADS = {
    "small": Workload(
        worker_count=16,
        cores_per_worker=1,
        row_count=2_000_000,
        model=ModelConfig(factory=f"{__name__}:create_small_trainer", l2=1e-4),
        tolerance=0.01,
        first_snapshot_seconds=0.1,
        snapshot_spacing=0.03,
    ),
    "large": Workload(
        worker_count=8,
        cores_per_worker=2,
        row_count=2_400_000,
        model=ModelConfig(factory=f"{__name__}:create_large_trainer"),
        tolerance=0.04,
        first_snapshot_seconds=1.5,
        snapshot_spacing=0.07,
    ),
}


class SmallModel(nn.Module):
    """gradmesh's built-in MLP, with the same layout and initial values."""

    def __init__(self, config: ModelConfig, encoding: FeatureEncoding) -> None:
        super().__init__()
        reference = MlpTrainer(config, encoding)
        tensors = reference.layout.split_vector(reference.create_parameters(seed=0))
        self.tensors = nn.ParameterList(map(torch.tensor, tensors.values()))

    def forward(self, numeric: Tensor, categorical: Tensor) -> Tensor:
        table, hidden_weight, hidden_bias, output_weight, output_bias = self.tensors
        embedded = table.index_select(0, categorical.flatten()).view(len(numeric), -1)
        hidden = torch.addmm(hidden_bias, torch.cat([numeric, embedded], dim=1), hidden_weight)
        return torch.addmm(output_bias, hidden.relu(), output_weight)


def create_small_trainer(config: ModelConfig, encoding: FeatureEncoding) -> TorchTrainer:
    return TorchTrainer(config, lambda: SmallModel(config, encoding))


def create_large_trainer(config: ModelConfig, encoding: FeatureEncoding) -> TorchTrainer:
    factor = float(os.environ.get(TABLE_RATE_VARIABLE, 1))
    create_optimizer = partial(create_job_optimizer, table_rate_factor=factor)
    return TorchTrainer(config, lambda: FraudModel(encoding), create_optimizer)


@dataclass(frozen=True)
class Dataset:
    """The data of one workload and seed, in a directory under `root`."""

    root: Path
    workload_name: str
    seed: int

    @property
    def workload(self) -> Workload:
        return WORKLOADS[self.workload_name]

    @property
    def directory(self) -> Path:
        return self.root / f"{self.workload_name}-{self.seed}"

    @property
    def shards(self) -> list[Path]:
        return sorted(self.directory.glob("shards/*"))

    @cached_property
    def encoding(self) -> FeatureEncoding:
        content = (self.directory / "encoding.json").read_bytes()
        return msgspec.json.decode(content, type=FeatureEncoding)

    @cached_property
    def trainer(self) -> TorchTrainer:
        return create_trainer(self.workload.model, self.encoding)

    @cached_property
    def _holdout(self) -> list[Batch]:
        return list(iterate_batches(self.directory / "holdout.parquet", self.encoding))

    def write_files(self) -> None:
        """Generate shards whose sizes differ tenfold. An eighth of them have no positives."""
        if (self.directory / "encoding.json").exists():
            return
        shutil.rmtree(self.directory, ignore_errors=True)
        job_path = generate_dataset(
            self.directory,
            worker_count=self.workload.worker_count,
            row_count=self.workload.row_count,
            negative_only_count=self.workload.worker_count // 8,
            seed=self.seed,
        )
        statistics_directory = self.directory / "statistics"
        statistics_directory.mkdir()
        for shard in self.shards:
            write_statistics(job_path, shard, statistics_directory / f"{shard.stem}.json")
        encoding = check_job(job_path, statistics_directory).manifest.encoding
        (self.directory / "encoding.json").write_bytes(msgspec.json.encode(encoding))

    def compute_holdout_loss(self, parameters: FloatVector) -> float:
        return evaluate_parameters(self.trainer, parameters, self._holdout).log_loss
