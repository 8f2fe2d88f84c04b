"""A worker with the job's own model and shard, for `gradmesh worker` and the launcher."""

import ctypes
import dataclasses
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, cast

from msgspec.structs import replace
from threadpoolctl import ThreadpoolController

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import BatchSource
from gradmesh.data.config import DataConfig
from gradmesh.data.growing_shard import GrowingShard, get_latest_sampler
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.validation import CountedSource, Split
from gradmesh.data.validation_record import ValidationStore
from gradmesh.errors import InputError
from gradmesh.monitoring.quality import compute_report_interval
from gradmesh.paths import (
    is_directory,
)
from gradmesh.protocol import Learner
from gradmesh.provisioning.initial_model import read_initial_parameters
from gradmesh.provisioning.kit import Kit
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.profiles import describe_tensors
from gradmesh.provisioning.shard_identity import (
    check_own_shard,
    has_row_digest,
    matches_latest_start,
    save_shard_record,
)
from gradmesh.provisioning.validation_split import (
    create_row_roles,
    find_role_row_count,
    has_inherited_roles,
    has_original_roles,
    split_shard,
)
from gradmesh.threads import DaemonExecutor
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.factory import create_trainer
from gradmesh.training.learner import create_learner
from gradmesh.training.probe import compute_probe
from gradmesh.training.trainer import Trainer
from gradmesh.worker.driver import DriverFactory, WorkerDriver
from gradmesh.worker.event_log import EventLog
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.lifecycle import ObserverFactory, create_null_observer, get_worker_index
from gradmesh.worker.model_output import MODEL_FILE_NAME, save_trained_model
from gradmesh.worker.process import run_learner
from gradmesh.worker.publication import TrainedModel
from gradmesh.worker.scoring_learner import ScoringLearner
from gradmesh.worker.shard_learner import MAX_UNAPPLIED_ROUNDS, ShardLearner, follow_batch_size
from gradmesh.worker.shard_monitor import ShardMonitor

_CACHE_DIRECTORY_NAME = "cache"
_SEED_STRIDE = 2**16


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
    create_driver: DriverFactory = WorkerDriver,
) -> TrainedModel | None:
    """Run until the job is over, the worker is removed, or SIGTERM or SIGINT arrives.

    Args:
        thread_count: The size of the BLAS and OpenMP thread pools.
        may_fork: As for `ShardSampler`.
        accept_new_data: As for `check_own_shard`.
        create_observer: Called once, with the worker's index. `observe_write` and `observe_sync`
            may be called on another thread than the other methods.

    Returns:
        As for `run_learner`.
    """
    index, manifest = get_worker_index(kit), kit.manifest
    trainer = create_checked_trainer(manifest)
    manifest = add_missing_tensors(manifest, trainer)
    kit = dataclasses.replace(kit, manifest=manifest)
    limit_threads(thread_count)
    create_model = partial(create_initial_model, kit, trainer)
    membership = kit.create_membership()

    @contextmanager
    def open_learner(step_index: int, event_log: EventLog) -> Iterator[Learner]:
        # A read-only or restored kit can lack amendments that the log has.
        logged_kit = dataclasses.replace(kit, signed_amendments=tuple(membership.signed_amendments))
        config = manifest.job.apply_overrides(membership.overrides).data
        signed_shard = logged_kit.get_signed_shards(with_former_members=True)[index]
        shard_record = check_own_shard(
            data_path,
            index,
            logged_kit.get_signed_shards(),
            state_directory,
            event_log.write_event,
            accept_new_data=accept_new_data,
            has_update=any(
                a.action == "update" and a.member.index == index for a in membership.amendments
            ),
            has_signed_rows=partial(
                has_row_digest, manifest, config, data_path, signed_shard.row_digest
            ),
        )
        role_row_count = find_role_row_count(logged_kit, index)
        roles = create_row_roles(manifest, role_row_count)
        create = partial(
            create_sampler,
            manifest,
            index,
            data_path,
            may_fork=may_fork,
            roles=roles,
            config=config,
        )
        shard = _open_shard(manifest, create, data_path, state_directory, event_log, config, roles)
        with _close_on_thread(shard), ExitStack() as stack:
            if isinstance(shard, GrowingShard):
                settings = manifest.create_protocol_settings().apply_overrides(membership.overrides)
                shard.extend_replay(MAX_UNAPPLIED_ROUNDS * settings.local_steps)
            follow_batch_size(shard, membership.overrides)
            # A shard that does not fit the encoding must fail before the worker joins.
            shard.read_batch(step_index)
            row_count, sampler = kit.get_row_count(index), get_latest_sampler(shard)
            if row_count and not shard.row_count and sampler.window_rows.newest_time is None:
                raise InputError(
                    f"{data_path} has no rows, but worker {index} was provisioned with "
                    f"{row_count:,}; mount or restore its shard, and start it again"
                )
            has_signed_files = shard_record.accepted_digests.issuperset(signed_shard.fingerprint)
            if isinstance(shard, GrowingShard) and shard.has_history:
                has_lost_rows = shard.has_recently_removed_files()
            else:
                has_lost_rows = not (
                    has_signed_files or matches_latest_start(data_path, state_directory)
                )
            save_shard_record(state_directory, shard_record)
            store = ValidationStore(
                state_directory,
                event_log.write_event,
                partial(has_original_roles, logged_kit, index),
                partial(has_inherited_roles, logged_kit, index, data_path),
            )
            initial = create_model() if manifest.initial_digest else None
            split = split_shard(manifest, shard, role_row_count, store) if roles else None
            learner = create_worker_learner(manifest, trainer, split or shard, row_count, initial)
            if split:
                batch_size = manifest.job.training.batch_size
                interval = compute_report_interval(len(manifest.members))
                scorer = ScoringLearner(
                    learner, trainer, split, batch_size, event_log.write_event, interval
                )
                learner = stack.enter_context(closing(scorer))
            if isinstance(shard, GrowingShard):
                shard.start_scanning(manifest.job.data.rescan_seconds)
            monitor = ShardMonitor(
                logged_kit, index, membership, shard_record, event_log.write_event
            )
            stack.callback(monitor.close)
            yield ShardLearner(
                learner,
                shard,
                manifest.job.data,
                membership.overrides,
                monitor,
                has_lost_rows=has_lost_rows,
                is_built_in=not manifest.job.model.factory,
            )

    return run_learner(
        kit,
        state_directory,
        create_model,
        open_learner,
        partial(save_trained_model, state_directory / MODEL_FILE_NAME, manifest, trainer=trainer),
        membership=membership,
        host=host,
        create_observer=create_observer,
        create_driver=create_driver,
    )


def create_initial_model(kit: Kit, trainer: Trainer) -> FloatVector:
    if not kit.manifest.initial_digest:
        return trainer.create_parameters(kit.manifest.job.training.seed)
    assert kit.directory is not None
    return read_initial_parameters(kit.directory, kit.manifest.initial_digest)


def create_checked_trainer(manifest: Manifest) -> Trainer:
    trainer = create_trainer(manifest.job.model, manifest.encoding)
    if select_version := getattr(trainer, "select_version", None):
        select_version(manifest.trainer_version)
    if (fingerprint := trainer.layout.compute_fingerprint()) != manifest.model_layout:
        raise InputError(
            f"the model layout is {fingerprint} here and {manifest.model_layout} in the manifest; "
            "install the model code that the job was provisioned with"
        )
    if expected := manifest.probe:
        probe = compute_probe(trainer, manifest.encoding, expected.has_signed_inputs)
        if not (expected.has_equal_scores(probe) and expected.has_equal_loss(probe)):
            raise InputError(
                f"model.factory = {manifest.job.model.factory!r} computes other scores or another "
                "loss than when the job was provisioned; restore that code, or start a new job"
            )
    return trainer


def add_missing_tensors(manifest: Manifest, trainer: Trainer) -> Manifest:
    """A manifest of 0.3.0 or earlier has none. They decide which tables are sparse."""
    return replace(manifest, tensors=manifest.tensors or describe_tensors(manifest, trainer.layout))


def create_sampler(
    manifest: Manifest,
    index: int,
    data_path: Path,
    cache_directory: Path | None = None,
    **options: Any,
) -> ShardSampler:
    training = manifest.job.training
    seed = training.seed * _SEED_STRIDE + index
    options = {"config": manifest.job.data, "mean_weight": manifest.mean_weight} | options
    if "roles" not in options:
        row_count = manifest.row_counts[index] if index < len(manifest.row_counts) else 0
        options["roles"] = create_row_roles(manifest, row_count)
    return ShardSampler(
        data_path, manifest.encoding, training.batch_size, seed, cache_directory, **options
    )


def create_worker_learner(
    manifest: Manifest,
    trainer: Trainer,
    sampler: BatchSource,
    row_count: int,
    initial_parameters: FloatVector | None = None,
    *,
    has_shard: bool = True,
) -> Learner:
    weight, training = manifest.compute_objective_weight(row_count), manifest.job.training
    if training.validation_fraction and has_shard and not isinstance(sampler, Split):
        sampler = split_shard(manifest, cast(CountedSource, sampler), row_count, None)
    training = resolve_gradient_floor(training, manifest.row_counts, manifest.job.data.weighting)
    return create_learner(
        trainer,
        sampler,
        weight,
        training,
        owned_buckets=manifest.owned_buckets,
        initial_parameters=initial_parameters,
        has_sparse_tables=any(tensor.is_sparse for tensor in manifest.tensors),
    )


def limit_threads(thread_count: int) -> None:
    # Setting OpenBLAS's limit starts its threads, also if the limit is unchanged.
    for pool in ThreadpoolController().lib_controllers:
        if pool.num_threads != thread_count:
            pool.set_num_threads(thread_count)
    # OpenMP's limit holds for the calling thread only. PyTorch applies its own to every new thread.
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(thread_count)
        # On AMD processors, MKL's default partition leaves one of an odd number of threads idle.
        # It reads MKL_NUM_STRIPES only at its import. journal/idle-mkl-thread.md
        library, is_odd = ctypes.CDLL(torch._C.__file__), thread_count > 1 and thread_count % 2
        if is_odd and hasattr(library, "mkl_serv_set_num_stripes"):
            library.mkl_serv_set_num_stripes(1)


@contextmanager
def _close_on_thread(shard: ShardSampler | GrowingShard) -> Iterator[None]:
    """`shard.close` waits for reads, which never return on a hung mount."""
    try:
        yield
    finally:
        executor = DaemonExecutor("close-shard")
        executor.submit(shard.close)
        executor.close_or_abandon()


def _open_shard(
    manifest: Manifest,
    create: Callable[..., ShardSampler],
    path: Path,
    state_directory: Path,
    event_log: EventLog,
    config: DataConfig | None = None,
    roles: RowRoles | None = None,
) -> ShardSampler | GrowingShard:
    cache_directory = state_directory / _CACHE_DIRECTORY_NAME
    if not is_directory(path):
        return create(cache_directory)
    return GrowingShard(
        path,
        manifest.encoding,
        create,
        state_directory,
        cache_directory,
        event_log.write_event,
        MAX_UNAPPLIED_ROUNDS * manifest.create_protocol_settings().local_steps,
        config,
        roles,
    )
