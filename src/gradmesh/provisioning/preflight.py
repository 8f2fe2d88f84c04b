"""Checks a job against its data, and derives the manifest. Nothing here writes a run or a kit."""

import dataclasses
import logging
import secrets
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.config_file import read_toml
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.encoding_inheritance import inherit_encoding
from gradmesh.data.key_owners import find_owned_buckets
from gradmesh.data.merged_statistics import (
    compute_common_mean_weight,
    compute_row_weight,
    detect_row_identity,
    merge_frequencies,
    merge_statistics,
)
from gradmesh.data.reader import encode_file, iterate_batches
from gradmesh.data.shard_fingerprint import compute_shard_fingerprint, find_digests
from gradmesh.data.shards import find_shards, list_data_files
from gradmesh.data.statistics import (
    ShardStatistics,
    compute_statistics,
    compute_statistics_in_children,
)
from gradmesh.errors import InputError, prefix_errors
from gradmesh.job import Job, check_key_effects, load_job, parse_job
from gradmesh.layout import ParameterLayout
from gradmesh.objects import find_object
from gradmesh.protocol import (
    MEMBERS_PER_ATTACKER,
    Member,
    Roster,
    Site,
    compute_digest,
    list_capped_workers,
)
from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.profiles import add_profiles
from gradmesh.provisioning.shard_identity import compute_row_digest, describe_duplicate_shards
from gradmesh.provisioning.statistics_file import find_statistics_files, read_statistics
from gradmesh.provisioning.topology import (
    assign_addresses,
    check_connectivity,
    create_fixed_membership,
    create_topology,
)
from gradmesh.provisioning.traffic import find_busiest_link, list_transfers
from gradmesh.provisioning.tree_layout import TreeLayout, analyze_layout, list_typical_terms
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import (
    resolve_local_steps,
    resolve_lookahead_steps,
    resolve_validation_fraction,
)
from gradmesh.training.factory import EXTERNAL_MODEL_MESSAGE, create_example_batch, create_trainer
from gradmesh.training.model_file import load_model
from gradmesh.training.probe import record_probe
from gradmesh.training.regularization import resolve_l2
from gradmesh.training.trainer import TRAINER_VERSION, Trainer
from gradmesh.training.trainer_checks import (
    check_trainer,
    check_use_of_weights,
    compute_checked_gradient,
)
from gradmesh.training.validation_limits import measure_loss_scale
from gradmesh.training.warm_start import inherit_architecture, transfer_parameters

_logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class JobPlan:
    """A job that has passed the preflight check.

    Attributes:
        shards: The statistics of each worker's shard, with its path.
        initial_parameters: Those from `model.initial`, in the layout of this job.
        shard_paths: Empty if the statistics come from files.
    """

    manifest: Manifest
    shards: list[ShardStatistics]
    parameter_count: int
    initial_parameters: FloatVector | None = None
    shard_paths: Sequence[Path] = ()


def check_job(
    job_path: Path,
    statistics_directory: Path | None = None,
    *,
    needs_addresses: bool = False,
    may_fork: bool = False,
    allows_duplicates: bool = False,
) -> JobPlan:
    """Validate the topology, the model and every row, or raise InputError.

    Args:
        statistics_directory: Holds one file from `write_statistics` for each worker. With it, no
            shard and no holdout is read.
        needs_addresses: Whether the workers run on the machines that `sites.addresses` names.
        may_fork: Read local shards in child processes, on all cores. A child would lack the threads
            of the S3 client, which the listing has started.
        allows_duplicates: The caller reports shards with equal rows itself, and trains nothing.
    """
    job = parse_job(job_path, document := read_toml(job_path))
    allow_factory_import(job.model.factory, job_path.parent)
    with prefix_errors(job_path):
        if (is_external := job.model.kind == "external") and not needs_addresses:
            raise InputError(f"{EXTERNAL_MODEL_MESSAGE}; it needs sites.addresses")
        if statistics_directory is not None:
            paths = find_statistics_files(statistics_directory)
        elif is_external and "data" not in document:
            paths = []
        else:
            paths = find_shards(job.data, job_path.parent)
        worker_count = len(paths) or max(sum(site.workers for site in job.sites), 1)
        check_key_effects(job, document, worker_count)
        sites, members = create_topology(job, worker_count)
        check_connectivity(create_fixed_membership(sites, members))
        members = assign_addresses(job, members) if needs_addresses else members
        if statistics_directory is not None:
            shards = [read_statistics(path, job.data) for path in paths]
        elif may_fork and not any(map(find_object, paths)):
            shards = compute_statistics_in_children(paths, job.data)
        else:
            shards = [compute_statistics(path, job.data) for path in paths]
        manifest = _create_manifest(job, sites, members, shards)
        if not allows_duplicates and (message := next(describe_duplicate_shards(shards), None)):
            raise InputError(message)
        if is_external:
            # Only the clip uses its encoding. Workers compare their layouts in their handshakes.
            manifest = add_profiles(manifest, shards, ParameterLayout(())) if shards else manifest
            return JobPlan(manifest, shards, 0)
        plan = _plan_model(manifest, shards, document, job_path.parent)
        if statistics_directory is None and job.data.holdout is not None:
            with prefix_errors("data.holdout"):
                _check_holdout(job_path.parent / job.data.holdout, plan.manifest, paths)
    _warn_of_equal_rows(plan.manifest, shards)
    return plan if statistics_directory else dataclasses.replace(plan, shard_paths=paths)


def check_job_as_written(
    job_path: Path,
    statistics_directory: Path | None,
    *,
    may_fork: bool = False,
    allows_duplicates: bool = False,
) -> JobPlan:
    """Check a job as a deployment if it names any address, and else as a local run."""
    has_addresses = any(site.addresses for site in load_job(job_path).sites)
    plan = check_job(
        job_path,
        statistics_directory,
        needs_addresses=has_addresses,
        may_fork=may_fork,
        allows_duplicates=allows_duplicates,
    )
    manifest, job = plan.manifest, plan.manifest.job
    if job.model.factory:
        with prefix_errors(job_path):
            trainer = create_trainer(job.model, manifest.encoding)
            batch = create_example_batch(manifest.encoding)
            batch.labels[0] = 1
            compute_checked_gradient(trainer, trainer.create_parameters(job.training.seed), batch)
    return plan


def analyze_provisioned_layout(manifest: Manifest, shard_paths: Sequence[Path] = ()) -> TreeLayout:
    """`shard_paths` has each worker's shard, for the rows in use of a sparse table."""
    membership = create_fixed_membership(manifest.sites, manifest.members)
    membership.has_rows = manifest.find_shards_with_rows()
    # The row counts of an external model are unknown, and all 0.
    row_counts = tuple(filter(None, manifest.row_counts)) or manifest.row_counts
    weights = list(map(manifest.compute_objective_weight, row_counts))
    job = manifest.job
    roster = Roster(membership, job.training.seed, is_defended=job.influence.enabled)
    size = sum(tensor.row_count * tensor.width for tensor in manifest.tensors)
    is_large = size >= job.create_protocol_settings().min_large_parameter_count
    terms = list_typical_terms(roster)
    transfers = [list_transfers(roster, term, has_large_vectors=is_large) for term in terms]
    link = find_busiest_link(transfers, manifest, shard_paths) if any(transfers) else None
    membership.objective_weights = manifest.compute_objective_weights()
    capped_workers = tuple(list_capped_workers(membership, manifest.create_protocol_settings()))
    layout = analyze_layout(roster, weights, has_large_vectors=is_large)
    return replace(layout, busiest_link=link, capped_workers=capped_workers)


def _create_manifest(
    job: Job, sites: tuple[Site, ...], members: tuple[Member, ...], shards: list[ShardStatistics]
) -> Manifest:
    """Return the fields that need no model. Only an external job can have no `shards`."""
    encoding = FeatureEncoding(label="", positive_rate=0.0)
    if shards:
        encoding = merge_statistics(shards, job.data)
    return Manifest(
        job_id=secrets.token_hex(8),
        job=job,
        sites=sites,
        members=members,
        row_counts=tuple(shard.row_count for shard in shards) or (0,) * len(members),
        shard_fingerprints=tuple(shard.fingerprint for shard in shards),
        row_digests=tuple(map(compute_row_digest, shards)),
        content_digests=tuple(shard.content_digest for shard in shards),
        encoding=encoding,
        bucket_frequencies=merge_frequencies(shards, job.data, encoding),
        model_layout="",
    )


def _plan_model(
    manifest: Manifest, shards: list[ShardStatistics], document: dict[str, Any], directory: Path
) -> JobPlan:
    """Add the model, and the defaults that depend on it. `document` is the job file's content."""
    job, encoding, parameters = manifest.job, manifest.encoding, None
    if job.model.initial:
        path = directory / job.model.initial
        job, encoding, parameters = _inherit_model(path, job, document["model"], encoding, shards)
        frequencies = merge_frequencies(shards, job.data, encoding)
        manifest = replace(manifest, encoding=encoding, bucket_frequencies=frequencies)
    trainer = create_trainer(job.model, encoding)
    if job.model.factory:
        check_trainer(trainer, job.model, encoding)
        if job.data.weight_column:
            check_use_of_weights(trainer, encoding)
    layout = trainer.layout
    given_keys = document.get("training", {})
    training = _resolve_training(manifest, shards, given_keys, layout)
    model, training = resolve_l2(
        job.model, training, given_keys, trainer, encoding, manifest.row_counts
    )
    manifest = replace(
        manifest,
        job=replace(job, model=model, training=training),
        shard_locations=tuple(shard.location for shard in shards),
        initial_digest=b"" if parameters is None else compute_digest(parameters.tobytes()),
        model_layout=layout.compute_fingerprint(),
        has_buffers=bool(getattr(trainer, "buffer_names", ())),
        trainer_version=TRAINER_VERSION,
        # The checks have run `trainer`, which can change a module's integer buffers.
        probe=record_probe(create_trainer(model, encoding), encoding) if model.factory else None,
        mean_weight=compute_common_mean_weight(shards, job.data),
        row_identity=detect_row_identity(shards, job.data, encoding),
    )
    if not model.factory:
        manifest = replace(manifest, owned_buckets=find_owned_buckets(shards, job.data, encoding))
    elif training.early_stopping:
        manifest = replace(manifest, loss_scale=measure_loss_scale(trainer, encoding))
    manifest = replace(manifest, fixed_keys=list_fixed_keys(trainer, training))
    manifest = add_profiles(manifest, shards, layout)
    return JobPlan(manifest, shards, layout.parameter_count, parameters)


def list_fixed_keys(trainer: Trainer, training: TrainingConfig) -> tuple[str, ...]:
    """Return `Manifest.fixed_keys`."""
    list_keys = getattr(trainer, "list_fixed_keys", None)
    return tuple(list_keys(training)) if list_keys else ()


def _resolve_training(
    manifest: Manifest,
    shards: list[ShardStatistics],
    given_keys: Collection[str],
    layout: ParameterLayout,
) -> TrainingConfig:
    job, row_counts, rate = manifest.job, manifest.row_counts, manifest.encoding.positive_rate
    # With row weights, the defaults need the fraction of rows that effectively has the rarer label.
    rate = min(min(rate, 1 - rate) / compute_row_weight(shards, rate), 0.5)
    training = resolve_local_steps(job.training, given_keys, rate, row_counts, job.data.weighting)
    # Only a round across sites of separate machines leaves cores idle. A small job is reproducible.
    has_idle_time = len(manifest.sites) > 1 and any(site.addresses for site in job.sites)
    has_idle_time &= len(manifest.members) >= MEMBERS_PER_ATTACKER and not job.tracking.overlap
    if layout.sparse_names and has_idle_time:
        training = resolve_lookahead_steps(training, given_keys, row_counts)
    return resolve_validation_fraction(training, given_keys, rate, sum(row_counts))


def _inherit_model(
    path: Path,
    job: Job,
    given_keys: Collection[str],
    fitted: FeatureEncoding,
    shards: list[ShardStatistics],
) -> tuple[Job, FeatureEncoding, FloatVector]:
    with prefix_errors("model.initial"):
        saved = load_model(path, job.model.factory, "set model.factory to that name")
        model = inherit_architecture(job.model, given_keys, saved)
        encoding = inherit_encoding(saved.encoding, fitted, shards, job.data)
        encoding, parameters = transfer_parameters(saved, model, encoding, job.training.seed)
    return replace(job, model=model), encoding, parameters


def _warn_of_equal_rows(manifest: Manifest, shards: list[ShardStatistics]) -> None:
    identity, shard = manifest.row_identity, max(shards, key=lambda s: s.sample.equal_fraction)
    is_numbered = identity is not None and identity.uses_row_numbers
    if manifest.job.training.early_stopping and is_numbered and shard.sample.has_equal_rows:
        _logger.warning(
            "%s: %.0f%% of the sampled rows equal an earlier one, and count as separate events. "
            "If they are duplicates, early stopping can miss overfitting; remove them, or set "
            "data.id_column",
            shard.path,
            100 * shard.sample.equal_fraction,
        )


def _check_holdout(path: Path, manifest: Manifest, shard_paths: list[Path]) -> None:
    if not sum(len(batch.labels) for batch in iterate_batches(path, manifest.encoding)):
        raise InputError(f"{path} has no rows; name data with labelled rows, or remove the key")
    files = {
        digest: file
        for file in list_data_files(path)
        for digest in compute_shard_fingerprint([file])
    }
    for shard_path in shard_paths:
        for digest in find_digests(list_data_files(shard_path), files):
            if any(encode_file(files[digest], manifest.encoding)):
                raise InputError(
                    f"{files[digest]} is a copy of rows of the shard {shard_path}, so its metrics "
                    "would be those of trained rows; name other rows, or remove the key"
                )
