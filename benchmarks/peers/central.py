"""Training in one process, which sets the target loss and tunes the peers' optimizers.

Overlap and DiLoCo are simulated in lockstep, without the rounding of a 16-bit exchange.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import islice

import torch

from benchmarks.peers.learner import Learner, OuterOptimizer, Update, sum_rows
from benchmarks.peers.mesh_learner import MeshLearner
from benchmarks.peers.models import compute_holdout_loss
from benchmarks.peers.shards import split_blocks
from benchmarks.peers.task import Distribution, Rows
from benchmarks.peers.workloads import Settings, Workload

ComputeFunction = Callable[[list[Rows]], Update]
GradientFunction = Callable[[ComputeFunction, range, int], Update]


def train_centrally(
    workload: Workload,
    settings: Settings,
    table_fraction: float = 1.0,
    has_autocast: bool = False,
    has_mesh_optimizer: bool = False,
) -> float:
    """Return the held-out loss. Keys share the first `table_fraction` of the table's rows."""
    task = workload.task
    distribution = Distribution(task)
    shards = [_cycle_batches(distribution, index) for index in range(task.worker_count)]
    row_count = max(1, round(table_fraction * task.table_row_count))

    def create_learner() -> Learner:
        model = workload.create_model()
        model.table.register_forward_pre_hook(lambda _, inputs: inputs[0] % row_count)
        if has_mesh_optimizer:
            return MeshLearner(model, settings, task.worker_count)
        return Learner(model, settings)

    def compute_gradient(compute: ComputeFunction, workers: range, batch_count: int) -> Update:
        with torch.autocast("cpu", enabled=has_autocast, cache_enabled=False):
            return _average_updates(
                [compute(list(islice(shards[i], batch_count))) for i in workers]
            )

    if settings.local_step_count == 1:
        learner = create_learner()
        _train_synchronously(learner, range(task.worker_count), compute_gradient)
    else:
        sites = {task.get_site_workers(site): create_learner() for site in range(task.site_count)}
        _train_with_local_steps(sites, settings, compute_gradient)
        learner = sites[task.get_site_workers(0)]
    return compute_holdout_loss(learner.model, task)


def _cycle_batches(distribution: Distribution, worker_index: int) -> Iterator[Rows]:
    while True:
        yield from split_blocks(distribution.generate_shard(worker_index))


def _train_synchronously(
    learner: Learner, workers: range, compute_gradient: GradientFunction
) -> None:
    settings, lookahead = learner.settings, None
    compute_next = partial(
        compute_gradient, learner.compute_gradient, workers, settings.batch_count
    )
    pending = [compute_next()] if settings.has_overlap else []
    for round_index in range(settings.round_count):
        gradient = compute_next()
        pending.append(learner.add_lookahead(gradient, lookahead) if lookahead else gradient)
        if settings.lookahead_count and round_index + 1 < settings.round_count:
            lookahead = compute_gradient(
                learner.compute_lookahead, workers, settings.lookahead_count
            )
        learner.apply_gradient(pending.pop(0), round_index)


def _average_updates(updates: list[Update]) -> Update:
    indexes, rows, dense = zip(*updates, strict=True)
    indexes, rows = sum_rows(indexes, rows)
    return Update(indexes, rows / len(updates), sum(dense) / len(updates))


def _train_with_local_steps(
    sites: dict[range, Learner], settings: Settings, compute_gradient: GradientFunction
) -> None:
    outer_optimizers = {workers: OuterOptimizer(learner) for workers, learner in sites.items()}
    for round_index in range(settings.round_count):
        differences = []
        for workers, learner in sites.items():
            used_indexes = []
            for offset in range(settings.local_step_count):
                gradient = compute_gradient(learner.compute_gradient, workers, settings.batch_count)
                learner.apply_gradient(gradient, round_index * settings.local_step_count + offset)
                used_indexes.append(gradient.indexes)
            differences.append(outer_optimizers[workers].compute_difference(used_indexes))
        mean = _average_updates(differences)
        for optimizer in outer_optimizers.values():
            optimizer.apply_difference(mean)
