"""A worker with the job's own model and shard, for `gradmesh worker` and the launcher."""

import sys
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from threadpoolctl import ThreadpoolController

from gradmesh.client.export import save_trained_model, save_worker_model
from gradmesh.client.run_directory import MODEL_FILE_NAME
from gradmesh.data.batch import BatchSource
from gradmesh.data.fast_start import Sampler, open_sampler
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.errors import InputError
from gradmesh.gossip.commits import Publication
from gradmesh.gossip.runtime.worker_loop import DriverFactory, create_default_driver, run_solver
from gradmesh.gossip.steps import LocalSolver
from gradmesh.provisioning.kit import (
    Kit,
)
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.shard_identity import check_own_shard, save_shard_record
from gradmesh.training.factory import create_trainer
from gradmesh.training.learner import create_gradient_source, create_optimizer
from gradmesh.training.scaling import create_scaler
from gradmesh.training.solver import create_solver
from gradmesh.training.trainer import Trainer
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.lifecycle import ObserverFactory, create_null_observer, get_worker_index
from gradmesh.worker.process import Learner, run_tree_worker
from gradmesh.worker.publication import TrainedModel

_CACHE_DIRECTORY_NAME = "cache"
_SEED_STRIDE = 2**16

Consumer = TypeVar("Consumer")


def run_worker(
    kit: Kit,
    data_path: Path,
    state_directory: Path,
    *,
    host: WorkerHost | None = None,
    thread_count: int = 1,
    may_fork: bool = False,
    accept_new_data: bool = False,
    create_observer: ObserverFactory = create_null_observer,
    create_driver: DriverFactory = create_default_driver,
) -> Publication | TrainedModel | None:
    """Run until the job is over, the worker is removed, or SIGTERM or SIGINT arrives.

    Args:
        thread_count: The size of the BLAS and OpenMP thread pools.
        may_fork: As for `ShardSampler`.
        accept_new_data: As for `check_own_shard`.
        create_observer: Called once, with the worker's index. `observe_write` and `observe_sync`
            may be called on another thread than the other methods.

    Returns:
        The last durable state, or None if the worker never heard from a peer. With the tree
        engine, as for `run_tree_worker`.
    """
    index, manifest = get_worker_index(kit), kit.manifest
    trainer = create_checked_trainer(manifest)
    limit_threads(thread_count)

    @contextmanager
    def open_consumer(
        create_consumer: Callable[[BatchSource], Consumer], step_index: int, event_log: EventLog
    ) -> Iterator[Consumer]:
        shard_record = check_own_shard(
            data_path,
            index,
            kit.get_shard_fingerprints(),
            state_directory,
            event_log.write_event,
            accept_new_data=accept_new_data,
        )
        create = partial(create_sampler, manifest, index, data_path, may_fork=may_fork)
        with closing(_open_shard(manifest, create, data_path, state_directory, event_log)) as shard:
            # A shard that does not fit the encoding must fail before the worker joins.
            shard.read_batch(step_index)
            save_shard_record(state_directory, shard_record)
            if isinstance(shard, GrowingShard):
                shard.start_scanning(manifest.job.data.rescan_seconds)
            yield create_consumer(shard)

    create_model = partial(trainer.create_parameters, manifest.job.training.seed)
    row_count = kit.get_row_count(index)
    if manifest.job.tracking.engine == "trees":
        create_learner = partial(
            create_worker_learner,
            manifest,
            trainer,
            row_count=row_count,
            state_directory=state_directory,
        )
        return run_tree_worker(
            kit,
            state_directory,
            create_model,
            partial(open_consumer, create_learner),
            partial(save_trained_model, state_directory / MODEL_FILE_NAME, manifest),
            host=host,
            create_observer=create_observer,
            create_driver=create_driver,
        )
    create_solver = partial(create_worker_solver, manifest, trainer, row_count=row_count)
    return run_solver(
        kit,
        state_directory,
        create_model,
        partial(open_consumer, create_solver),
        partial(_save_result, state_directory, manifest),
        host=host,
        create_observer=create_observer,
        create_driver=create_driver,
    )


def create_checked_trainer(manifest: Manifest) -> Trainer:
    trainer = create_trainer(manifest.job.model, manifest.encoding)
    if (fingerprint := trainer.layout.compute_fingerprint()) != manifest.model_layout:
        raise InputError(
            f"the model layout is {fingerprint} here and {manifest.model_layout} in the manifest; "
            "install the model code that the job was provisioned with"
        )
    return trainer


def create_sampler(
    manifest: Manifest,
    index: int,
    data_path: Path,
    cache_directory: Path | None = None,
    **options: Any,
) -> Sampler:
    training = manifest.job.training
    seed = training.seed * _SEED_STRIDE + index
    return open_sampler(
        data_path, manifest.encoding, training.batch_size, seed, cache_directory, **options
    )


def create_worker_solver(
    manifest: Manifest, trainer: Trainer, sampler: BatchSource, row_count: int
) -> LocalSolver:
    weight = manifest.compute_objective_weight(row_count)
    scaler = create_scaler(
        manifest.job.model, trainer.layout, manifest.encoding, manifest.bucket_frequencies
    )
    return create_solver(trainer, sampler, manifest.job.training, weight, scaler)


def create_worker_learner(
    manifest: Manifest,
    trainer: Trainer,
    sampler: BatchSource,
    row_count: int,
    state_directory: Path | None = None,
) -> Learner:
    weight, training = manifest.compute_objective_weight(row_count), manifest.job.training
    source = create_gradient_source(trainer, sampler, weight, training, state_directory)
    return source, create_optimizer(trainer, training)


def limit_threads(thread_count: int) -> None:
    # Setting OpenBLAS's limit starts its threads, also if the limit is unchanged.
    for pool in ThreadpoolController().lib_controllers:
        if pool.num_threads != thread_count:
            pool.set_num_threads(thread_count)
    # OpenMP's limit holds for the calling thread only. PyTorch applies its own to every new thread.
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(thread_count)


def _open_shard(
    manifest: Manifest,
    create: Callable[..., Sampler],
    path: Path,
    state_directory: Path,
    event_log: EventLog,
) -> Sampler | GrowingShard:
    cache_directory = state_directory / _CACHE_DIRECTORY_NAME
    if not path.is_dir():
        return create(cache_directory)
    return GrowingShard(
        path, manifest.encoding, create, state_directory, cache_directory, event_log.write_event
    )


def _save_result(state_directory: Path, manifest: Manifest, published: Publication) -> None:
    path = state_directory / MODEL_FILE_NAME
    save_worker_model(path, manifest, published.model, published.progress)
