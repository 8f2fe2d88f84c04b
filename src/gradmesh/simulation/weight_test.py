"""The weight test: worker `i` has the loss `|x - e_i|**2 / 2`, so the model shows the weights."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.schedule import get_peak_learning_rate, sample_schedule_factors
from gradmesh.protocol import (
    Gradient,
    GradientTask,
    Member,
    ProtocolSettings,
    Site,
    TableRows,
    TensorProfile,
    Validation,
)
from gradmesh.simulation.scenario import Scenario
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_training_defaults
from gradmesh.training.layout import ParameterLayout, TensorSpec

_OVERFIT_PER_ROUND = 1e-7
_TABLE_SCALE, _TABLE_L2 = 0.01, 1e-4


class QuadraticLearner(Optimizer):
    """`center` is None without rows. The validation loss overfits after `best_position`.

    The weights are followed by `tables`, which are sparse and do not affect them.
    """

    def __init__(
        self,
        config: TrainingConfig,
        parameter_count: int,
        center: FloatVector | None,
        best_position: int = 0,
        tables: Sequence[TensorProfile] = (),
    ) -> None:
        specs = [TensorSpec(f"table-{i}", (t.row_count, t.width)) for i, t in enumerate(tables)]
        names = [spec.name for spec in specs]
        layout = ParameterLayout([TensorSpec("weights", (parameter_count,)), *specs], names)
        parameters = np.zeros(layout.parameter_count, np.float32)
        super().__init__(layout, config, parameters, names, l2=_TABLE_L2)
        self._weights, *matrices = layout.split_vector(parameters).values()
        self._tables = list(zip(tables, matrices, strict=True))
        self.center = center
        self.best_position = best_position

    def compute_gradient(self, task: GradientTask) -> Gradient:
        label, model = not task.has_zero_labels, self._weights
        values = None if self.center is None else model - label * self.center
        loss = 0.0 if values is None else float(values @ values) / 2
        overfit = _OVERFIT_PER_ROUND * max(0, task.position - self.best_position)
        return Gradient(
            values,
            loss,
            task.step_index + task.step_count,
            rate=self.get_rate(task.position, task.overrides),
            validation=Validation(loss + overfit) if task.needs_validation else None,
            tables=() if values is None or not self._tables else self._sample_rows(task),
        )

    def _sample_rows(self, task: GradientTask) -> list[TableRows]:
        """Each minibatch has its own rows, whose gradient is noise plus a pull to zero."""
        assert self.center is not None
        rng, tables = np.random.default_rng([int(self.center.argmax()), task.step_index]), []
        for profile, matrix in self._tables:
            indexes = np.flatnonzero(rng.random(profile.row_count) < profile.frequency)
            noise = rng.standard_normal((len(indexes), profile.width), np.float32)
            tables.append(TableRows(indexes, _TABLE_SCALE * (noise + np.tanh(matrix[indexes]))))
        return tables


def create_topology(
    site_sizes: Sequence[int],
    dials: Mapping[int, Sequence[int]] | None = None,
    outbound_only: Sequence[int] = (),
) -> tuple[list[Site], list[Member]]:
    """Return sites named by their index. Without `dials`, every site may dial every site."""
    numbers = range(len(site_sizes))
    sites = [
        Site(f"site-{i}", tuple(f"site-{j}" for j in (dials[i] if dials else numbers)))
        for i in numbers
    ]
    names = [site.name for site, size in zip(sites, site_sizes, strict=True) for _ in range(size)]
    return sites, [Member(i, name, i not in outbound_only) for i, name in enumerate(names)]


def create_weight_test(
    settings: ProtocolSettings,
    topology: tuple[list[Site], list[Member]],
    training: TrainingConfig | None = None,
    empty_workers: Collection[int] = (),
    added_worker_count: int = 0,
    best_position: int = 0,
    **options: Any,
) -> Scenario:
    """Without `training`, the job has the default optimizer and schedule.

    Sparse tensors in `settings` must follow one for the weights.
    """
    tables = [tensor for tensor in settings.tensors if tensor.is_sparse]
    sites, members = topology
    centers = np.eye(len(members) + added_worker_count, dtype=np.float32)
    config = training or resolve_training_defaults(
        TrainingConfig(rounds=settings.rounds), ["rounds"]
    )

    def create_learner(index: int) -> QuadraticLearner:
        center = None if index in empty_workers else centers[index]
        return QuadraticLearner(config, len(centers), center, best_position, tables)

    model = np.zeros(len(centers) + sum(t.row_count * t.width for t in tables), np.float32)
    settings = replace(
        settings,
        rate_factors=sample_schedule_factors(config),
        learning_rate=get_peak_learning_rate(config),
        is_continuous=config.is_continuous,
        decay_rounds=config.decay_rounds,
    )
    return Scenario(settings, sites, members, model, create_learner, **options)
