"""`gradmesh set` and `gradmesh finish`: signed changes to the settings of a job."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from gradmesh.client.amendments import update_membership
from gradmesh.client.authority import (
    check_job_is_unfinished,
    open_authority,
    sign_amendment,
    store_amendments,
)
from gradmesh.client.cluster import Cluster, open_cluster
from gradmesh.client.views import read_stored_view, select_view
from gradmesh.config_file import convert_document, suggest_name
from gradmesh.errors import InputError
from gradmesh.job import Job, check_consistency
from gradmesh.protocol import ROUNDS_KEY, Overrides
from gradmesh.provisioning.factory_path import allow_factory_import
from gradmesh.provisioning.preflight import list_fixed_keys
from gradmesh.training.factory import create_trainer

# These suit any model, and a program's own loop.
_LOOP_KEYS = [
    "training.decay_rounds",
    "training.max_repair_ratio",
    "network.liveness_timeout_seconds",
    "network.start_timeout_seconds",
    "network.linger_seconds",
    "network.reroute_rounds",
]
_RATE_KEY = "training.learning_rate"
_KEYS = [
    _RATE_KEY,
    ROUNDS_KEY,
    "training.batch_size",
    "training.local_steps",
    "data.window",
    "data.label_delay",
    *_LOOP_KEYS,
]
# A worker holds the rows of a round in memory, so a mistyped size would end every worker.
_MAX_ROUND_ROW_COUNT = 2**24


class _Progress(NamedTuple):
    """`job` has all signed changes. `position` is 0 if no worker answers.

    Attributes:
        position: The highest that the job has reached.
        knows_rounds: False after a "finish" whose log entry, which sets the rounds, was not read.
        clock: The present position, which is lower while a repair repeats rounds.
    """

    job: Job
    position: int
    is_finished: bool
    knows_rounds: bool
    clock: int

    def get_value(self, key: str) -> Any:
        table, name = key.split(".")
        if key != ROUNDS_KEY:
            return getattr(getattr(self.job, table), name)
        return self.job.training.last_round if self.knows_rounds else "unknown"


def get_settings(path: Path) -> dict[str, Any]:
    """Return the value of each key that `change_settings` accepts for this job."""
    cluster = update_membership(open_cluster(path))
    progress = _read_progress(cluster)
    return {key: progress.get_value(key) for key in _KEYS if not _explain_refusal(cluster, key)}


def change_settings(path: Path, values: Mapping[str, object]) -> dict[str, tuple[Any, Any]]:
    """Change all of `values` in one round, or none. Return each key's old and new value.

    A key is that of the job file, such as "training.learning_rate", with or without its table.
    """
    with open_authority(path) as (cluster, authority):
        progress = _read_progress(cluster)
        overrides = _validate_values(path, cluster, progress.job, values)
        changes = {key: (progress.get_value(key), value) for key, value in overrides.items()}
        overrides = {key: new for key, (old, new) in changes.items() if old != new}
        if ROUNDS_KEY in overrides and int(overrides[ROUNDS_KEY]) <= progress.position:
            remedy = "" if progress.is_finished else ", or end it soon with `gradmesh finish`"
            raise InputError(
                f"{ROUNDS_KEY} = {overrides[ROUNDS_KEY]}, but the job has already taken "
                f"{progress.position} steps of its schedule; name a larger number{remedy}"
            )
        if overrides:
            if ROUNDS_KEY not in overrides:
                check_job_is_unfinished(cluster)
            kit = sign_amendment(cluster.kit, authority, "set", overrides=overrides)
            store_amendments(cluster, kit.signed_amendments)
    return changes


def finish_job(path: Path) -> int:
    """Decay the learning rate, and end the job. Repeating a call does not move the end.

    Returns:
        The most rounds that this takes without a further repair, or 0 if the job has finished.
    """
    with open_authority(path) as (cluster, authority):
        progress = _read_progress(cluster)
        if progress.is_finished:
            return 0
        if reason := _explain_factory_refusal(cluster, ROUNDS_KEY):
            raise InputError(f"cannot finish the job early: {reason}")
        actions = [
            amendment.action
            for amendment in cluster.membership.amendments
            if amendment.action == "finish" or ROUNDS_KEY in amendment.overrides
        ]
        # A restore sets the position back, so a second amendment would give an earlier end.
        if not (is_repeated := actions[-1:] == ["finish"]):
            kit = sign_amendment(cluster.kit, authority, "finish")
            store_amendments(cluster, kit.signed_amendments)
    training = progress.job.training
    last_position = training.rounds
    if not (is_repeated and progress.knows_rounds):
        last_position = min(last_position, progress.position + training.decay_rounds)
    return max(1, last_position - progress.clock)


def _read_progress(cluster: Cluster) -> _Progress:
    """The rounds after a "finish" are in the log, and in no amendment."""
    overrides: Overrides = {}
    version = position = clock = 0
    is_finished = False
    if view := select_view(cluster.query_members().statuses, cluster) or read_stored_view(cluster):
        overrides, version = view.overrides, view.model_membership_version
        position, clock, is_finished = view.max_position, view.clock, bool(view.final_digest)
    knows_rounds = True
    for amendment in cluster.membership.amendments[version:]:
        overrides = overrides | amendment.overrides
        knows_rounds |= ROUNDS_KEY in amendment.overrides
        knows_rounds &= amendment.action != "finish"
    job = cluster.kit.manifest.job.apply_overrides(overrides)
    is_finished &= job.training.rounds <= position
    return _Progress(job, position, is_finished, knows_rounds, clock)


def _validate_values(
    path: Path, cluster: Cluster, job: Job, values: Mapping[str, object]
) -> Overrides:
    """Apply the rules of a job file to the changed job."""
    if not values:
        raise InputError(f"no setting is named; use one of: {', '.join(_KEYS)}")
    document, given = msgspec.json.decode(msgspec.json.encode(job)), dict[str, dict[str, Any]]()
    for name, value in values.items():
        table, key = _resolve_key(cluster, name).split(".")
        if value is None or key in given.setdefault(table, {}):
            raise InputError(f"{table}.{key} needs exactly one value")
        document[table][key] = given[table][key] = value
    job = convert_document(path, document, Job)
    check_consistency(path, job, given)
    row_count = job.training.batch_size * job.training.min_local_steps
    if row_count > _MAX_ROUND_ROW_COUNT and {"batch_size", "local_steps"} & {
        *given.get("training", ())
    }:
        raise InputError(
            f"training.batch_size times training.local_steps is {row_count:,}, above the limit of "
            f"{_MAX_ROUND_ROW_COUNT:,} rows for each worker and round; lower one of them"
        )
    return {f"{t}.{key}": getattr(getattr(job, t), key) for t in given for key in given[t]}


def _resolve_key(cluster: Cluster, name: str) -> str:
    keys = {key.partition(".")[2]: key for key in _KEYS} | {key: key for key in _KEYS}
    if name not in keys:
        table, _, field = name.partition(".")
        is_fixed = field in getattr(getattr(cluster.job, table, None), "__struct_fields__", ())
        if is_fixed:
            raise InputError(f"{name} needs a new job; `set` changes only {', '.join(_KEYS)}")
        raise InputError(f"unknown key {name}; {suggest_name(name, _KEYS)}")
    if reason := _explain_refusal(cluster, keys[name]):
        raise InputError(f"cannot set {keys[name]}: {reason}")
    return keys[name]


def _explain_refusal(cluster: Cluster, key: str) -> str:
    """Return why a change of `key` would have no effect in this job, or ""."""
    manifest = cluster.kit.manifest
    is_loop_key = key in _LOOP_KEYS or (key == ROUNDS_KEY and manifest.job.training.is_continuous)
    if manifest.job.model.kind == "external" and not is_loop_key:
        return (
            "your PyTorch loop has its own optimizer, schedule and batches; change them in the "
            "program"
        )
    if key.startswith("data.") and manifest.job.data.time_column is None:
        return "the job has no data.time_column; start a new job with one"
    if key == "training.max_repair_ratio" and manifest.job.training.is_continuous:
        return "a continuous job repairs no absence"
    return _explain_factory_refusal(cluster, key)


def _explain_factory_refusal(cluster: Cluster, key: str) -> str:
    manifest = cluster.kit.manifest
    fixed_keys, model = manifest.fixed_keys, manifest.job.model
    if fixed_keys is None and model.factory and key in (ROUNDS_KEY, _RATE_KEY):
        directory = Path(cluster.run.read_record().job_directory) if cluster.run else Path.cwd()
        try:
            allow_factory_import(model.factory, directory)
            trainer = create_trainer(model, manifest.encoding)
            fixed_keys = list_fixed_keys(trainer, manifest.job.training)
        except InputError as error:
            return (
                "the manifest of an earlier release does not say whether the factory's optimizer "
                f"and scheduler follow that key, so this command must call the factory: {error}"
            )
    if key in (fixed_keys or ()):
        return (
            "the factory's own optimizer or scheduler does not follow that key; start a new job, "
            "with this one's export as model.initial"
        )
    return ""
