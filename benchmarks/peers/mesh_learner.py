"""gradmesh's default optimizer behind the peers' `Learner`, for training in one process."""

from msgspec.structs import replace
from torch import nn

from benchmarks.peers.learner import Learner, Update
from benchmarks.peers.workloads import BATCH_SIZE, Settings
from gradmesh.optimizers import Optimizer
from gradmesh.protocol import Step, TableRows
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_gradient_floor, resolve_training_defaults
from gradmesh.training.pytorch.flat_module import FlatModule

_TABLE_NAMES = ["table.weight"]


class MeshLearner(Learner):
    def __init__(self, model: nn.Module, settings: Settings, worker_count: int) -> None:
        keys = {
            "rounds": settings.round_count,
            "batch_size": BATCH_SIZE,
            "local_steps": settings.batch_count,
            "lookahead_steps": settings.lookahead_count or 0,
        }
        config = resolve_training_defaults(TrainingConfig(**keys), keys, settings.has_overlap)
        config = resolve_gradient_floor(config, [1] * worker_count, "workers")
        if settings.sampling_variance is None:
            settings = replace(settings, sampling_variance=config.sampling_variance)
        super().__init__(model, settings)
        module = FlatModule(model, _TABLE_NAMES)
        self._optimizer = Optimizer(module.layout, config, module.create_vector(), _TABLE_NAMES)
        module.bind_vector(self._optimizer.get_parameters())

    def apply_gradient(self, gradient: Update, step_index: int) -> None:
        rows = TableRows(gradient.indexes.numpy(), gradient.rows.numpy())
        self._optimizer.apply_step(Step(gradient.dense.numpy(), step_index, 0, tables=[rows]))
