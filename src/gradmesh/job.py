"""The job file. docs/configuration.md describes each key."""

from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from gradmesh.config_file import convert_document, read_toml
from gradmesh.data.config import DataConfig
from gradmesh.errors import InputError
from gradmesh.optimizers.schedule import get_peak_learning_rate, sample_schedule_factors
from gradmesh.protocol import (
    MAX_ROUNDS,
    InfluenceConfig,
    NetworkConfig,
    Overrides,
    ProtocolSettings,
    TrackingConfig,
    override_table,
)
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.defaults import resolve_training_defaults

# Keys of releases up to 0.3.0.
REMOVED_KEYS = {
    "training": ("refinement_rounds",),
    "network": ("neighbor_count", "cross_site_mbit_per_second"),
    "tracking": ("push_fraction", "mixing_weight", "large_model_parameters", "consensus_tolerance"),
    "generations": ("absence_rounds", "reset_interval_rounds", "audit_rounds", "settling_rounds"),
    "influence": ("quarantine_rounds",),
}


class SiteConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One [[sites]] table.

    Attributes:
        workers: The number of workers. Sites take workers in index order.
        dials: The sites that its workers may dial. None selects all.
        addresses: "host:port" for each worker that accepts connections. Only `provision` uses it.
    """

    name: Annotated[str, Meta(min_length=1)]
    workers: Annotated[int, Meta(ge=1)]
    dials: tuple[str, ...] | None = None
    addresses: tuple[str, ...] = ()


class Job(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The tables of a job file."""

    data: DataConfig
    model: ModelConfig = field(default_factory=ModelConfig)
    training: TrainingConfig = field(default_factory=TrainingConfig)
    network: NetworkConfig = field(default_factory=NetworkConfig)
    tracking: TrackingConfig = field(default_factory=TrackingConfig)
    influence: InfluenceConfig = field(default_factory=InfluenceConfig)
    sites: tuple[SiteConfig, ...] = ()

    def apply_overrides(self, overrides: Overrides) -> "Job":
        names = {key.partition(".")[0] for key in overrides}
        return replace(self, **{n: override_table(getattr(self, n), n, overrides) for n in names})

    def create_protocol_settings(self) -> ProtocolSettings:
        has_custom_loss = self.model.factory is not None or self.model.kind == "external"
        return ProtocolSettings(
            rounds=self.training.rounds,
            is_continuous=self.training.is_continuous,
            decay_rounds=self.training.decay_rounds,
            window=self.data.window,
            learning_rate=get_peak_learning_rate(self.training),
            local_steps=self.training.min_local_steps,
            batch_size=self.training.batch_size,
            validation_rounds=self.training.validation_rounds,
            validation_warmup_rounds=self.training.validation_warmup_rounds,
            has_unbounded_gradients=has_custom_loss or not self.data.standardize,
            has_own_loader=self.model.kind == "external",
            rate_factors=() if has_custom_loss else sample_schedule_factors(self.training),
            max_repair_ratio=self.training.max_repair_ratio,
            seed=self.training.seed,
            network=self.network,
            tracking=self.tracking,
            influence=self.influence,
        )


def load_job(path: Path) -> Job:
    """Read and validate a job file. It opens no shard."""
    return parse_job(path, read_toml(path))


def parse_job(path: Path, document: dict[str, Any]) -> Job:
    """Validate `document`, the content of the job file `path`."""
    _refuse_removed_keys(path, document)
    model_table = document.get("model")
    is_external = isinstance(model_table, dict) and model_table.get("kind") == "external"
    defaults: dict[str, Any] = {"data": {"shards": []}} if is_external else {}
    job = convert_document(path, defaults | document, Job)
    job = resolve_defaults(job, document)
    for message, is_violated in _list_mode_rules(job, document.get("training", {})).items():
        if is_violated:
            raise InputError(f"{path}: {message}")
    check_consistency(path, job, document)
    return job


def check_consistency(path: Path, job: Job, document: dict[str, Any]) -> None:
    """`document` has the keys of `job` that the user has named."""
    for message, is_violated in _list_contradictions(job, document).items():
        if is_violated:
            raise InputError(f"{path}: {message}")


def _list_mode_rules(job: Job, given_keys: Collection[str]) -> dict[str, bool]:
    if not job.training.is_continuous:
        return {}
    return {
        "a continuous job has no last round; remove training.rounds, and end the job with "
        "`gradmesh finish`": "rounds" in given_keys,
        "a continuous job ends only with `gradmesh finish`; remove training.early_stopping": (
            job.training.early_stopping
        ),
    }


def _refuse_removed_keys(path: Path, document: dict[str, Any]) -> None:
    tables = {name: table for name, table in document.items() if isinstance(table, dict)}
    keys = [
        f"{name}.{key}"
        for name in tables
        for key in REMOVED_KEYS.get(name, ())
        if key in tables[name]
    ]
    if keys:
        raise InputError(
            f"{path}: remove {', '.join(keys)}; since release 0.4.0 every round mixes all workers, "
            "so nothing replaces them. CHANGELOG.md has the other upgrade steps"
        )


def resolve_defaults(job: Job, document: dict[str, Any]) -> Job:
    """The manifest stores the result, so a later change of a default alters no stored job."""
    given_keys = document.get("training", {})
    training = resolve_training_defaults(job.training, given_keys, job.tracking.overlap)
    if job.model.kind == "external":
        # The user's own loop has the rows, and decides when to stop.
        training = replace(training, early_stopping=False, validation_fraction=0.0)
    return replace(job, training=training)


def check_key_effects(job: Job, document: dict[str, Any], worker_count: int) -> None:
    """Refuse a new job with an ignored key. Earlier releases started such runs, which resume."""
    optimizer, is_defended = job.training.optimizer, job.influence.enabled
    with_adam = optimizer not in ("sgd", "momentum"), 'set training.optimizer = "adam"'
    with_momentum = optimizer != "sgd", 'set training.optimizer = "momentum"'
    with_defense = is_defended, "set influence.enabled = true"
    conditions = {
        "training.momentum": with_momentum,
        "training.width_scaling": with_momentum,
        "training.beta2": with_adam,
        "training.epsilon": with_adam,
        "training.gradient_floor": (optimizer == "soap", 'set training.optimizer = "soap"'),
        "training.max_rotated_values": (optimizer == "soap", 'set training.optimizer = "soap"'),
        "training.warmup_fraction": (
            job.training.schedule != "constant",
            'set training.schedule = "linear"',
        ),
        "training.sampling_variance": (job.model.factory is not None, "set model.factory"),
        "training.scheduler_rounds": (
            job.model.factory is not None or job.model.kind == "external",
            "use your own PyTorch scheduler",
        ),
        "tracking.smoothing": with_defense,
        "influence.limit": with_defense,
        "influence.allowances": with_defense,
    }
    for name, (has_effect, remedy) in conditions.items():
        table, key = name.split(".")
        if key in document.get(table, {}) and not has_effect:
            raise InputError(f"{name} has no effect; remove it, or {remedy}")
    if (index := max(job.influence.allowances, default=-1)) >= worker_count:
        raise InputError(
            f"influence.allowances names worker {index}, but the last worker is "
            f"{worker_count - 1}; correct it, or use `gradmesh members allow` for an added worker"
        )


def _list_contradictions(job: Job, document: dict[str, Any]) -> dict[str, bool]:
    """Map the message of each rule to whether `job` violates it. An ignored key is a violation."""
    model_keys, network = document.get("model", {}), job.network
    rules = {
        "model.kind and model.factory are both set; remove one of them": (
            "kind" in model_keys and "factory" in model_keys
        ),
        'training.weight_decay has no effect; remove it, or set training.optimizer = "adamw"': (
            "weight_decay" in document.get("training", {}) and job.training.optimizer != "adamw"
        ),
        "training.early_stopping needs validation rows; raise training.validation_fraction "
        "above 0, or set training.early_stopping = false": (
            job.training.early_stopping is True and job.training.validation_fraction == 0
        ),
        f"training.rounds = {job.training.rounds} is above {MAX_ROUNDS}; lower it": (
            job.training.rounds > MAX_ROUNDS
        ),
    }
    rules["training.lookahead_steps has no effect with tracking.overlap; remove one of them"] = (
        bool(job.training.lookahead_steps and job.tracking.overlap)
    )
    is_logistic = job.model.kind == "logistic" and job.model.factory is None
    for key in ("hidden_sizes", "embedding_size"):
        message = f'model.{key} has no effect; remove it, or set model.kind = "mlp"'
        rules[message] = is_logistic and key in model_keys
    if job.model.kind == "external":
        message = 'tracking.overlap is not available with model.kind = "external"; remove it'
        rules[message] = job.tracking.overlap
        training_keys = {
            "mode",
            "rounds",
            "decay_rounds",
            "max_repair_ratio",
            "local_steps",
            "scheduler_rounds",
            "seed",
        }
        data_keys = set(DataConfig.__struct_fields__) - {
            "holdout",
            "rescan_seconds",
            "weight_column",
        }
        used_keys = {"data": data_keys, "model": ("kind",), "training": training_keys}
        for table, keys in used_keys.items():
            for key in document.get(table, {}):
                message = f'{table}.{key} has no effect with model.kind = "external"; remove it'
                rules[message] = key not in keys
    for key in ("start_timeout_seconds", "linger_seconds"):
        message = (
            f"network.{key} = {getattr(network, key):g} would expire before a worker is known to "
            f"be absent; raise it to network.liveness_timeout_seconds = "
            f"{network.liveness_timeout_seconds:g} or more"
        )
        rules[message] = getattr(network, key) < network.liveness_timeout_seconds
    return rules
