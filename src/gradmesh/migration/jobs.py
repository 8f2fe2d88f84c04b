"""The job of a manifest of formats 1 to 3.

Only the operator can sign a manifest, so the stored one never changes. Every reader converts it
after checking its signature, and the result depends on nothing else.
"""

import math
from typing import Any

import msgspec

from gradmesh.job import REMOVED_KEYS, Job, resolve_defaults

Tables = dict[str, Any]

_GOSSIP_FORMATS = (1, 2, 3)
_GOSSIP_DEFAULTS: Tables = {
    "data": {
        "label": "label",
        "numeric": [],
        "ignore": [],
        "standardize": True,
        "max_bucket_count": 4096,
        "weighting": "workers",
        "rescan_seconds": 10.0,
    },
    "model": {"kind": "logistic", "hidden_sizes": [32], "embedding_size": 4},
    "training": {
        "rounds": 2000,
        "batch_size": 512,
        "optimizer": "adam",
        "schedule": "quadratic",
        "warmup_fraction": 0.02,
        "momentum": 0.9,
        "beta2": 0.999,
        "epsilon": 1e-4,
        "weight_decay": 0.01,
        "seed": 0,
    },
    "network": {
        "reroute_rounds": 60,
        "outbound_only": [],
        "liveness_timeout_seconds": 2.0,
        "start_timeout_seconds": 20.0,
        "linger_seconds": 30.0,
    },
    "tracking": {"smoothing": 0.9, "share_bits": 8},
    "influence": {"enabled": True, "limit": 3.0, "allowances": {}},
}
# They fix the length of the job and the order of its rows, so they follow no later default.
_FIXED_TRAINING_KEYS = ("rounds", "batch_size", "seed")
_OPTIMIZER_KEYS = ("optimizer", "learning_rate", "momentum", "beta2", "epsilon")
_MIN_LONG_ROUND_STEPS = 8
_TARGET_ROUNDS = 1000
# Each worker of a large model chose its own number of steps, from 2 to 1,024. The manifest has
# neither that number nor the model's size, but only such a job was given this few rounds.
_AUTOMATIC_STEPS = 64
_MAX_AUTOMATIC_ROUNDS = 99
# With this many positive rows, a shard's sampling noise is about as long as their mean gradient.
_NOISY_POSITIVE_COUNT = 100


def convert_manifest(fields: Tables) -> Tables:
    """Return the fields of a current manifest, which has the stored tables as `gossip_job`."""
    if fields["format_version"] not in _GOSSIP_FORMATS:
        return fields
    stored = fields["job"]
    given, training = _select_given_keys(stored), stored["training"]
    # Settings that were tuned together stay together. Any other follows the present default.
    is_tuned = any(key in given["training"] for key in _OPTIMIZER_KEYS)
    kept_keys = _FIXED_TRAINING_KEYS + (_OPTIMIZER_KEYS if is_tuned else ())
    given["training"] |= {key: training[key] for key in kept_keys if training[key] is not None}
    given["training"] |= _split_rounds(training["rounds"], _count_local_steps(fields))
    document = given | {name: stored[name] for name in ("data", "model", "sites")}
    job = resolve_defaults(msgspec.convert(document, Job, str_keys=True), document)
    counts = (fields["encoding"]["positive_rate"] * count for count in fields["row_counts"])
    members = [_convert_member(*pair) for pair in zip(fields["members"], counts, strict=True)]
    return fields | {"format_version": 4, "job": job, "members": members, "gossip_job": stored}


def convert_document(document: Tables, gossip_job: Tables | None) -> Tables:
    """Return the job file of an existing run without the keys that only its release had."""
    return _drop_removed_keys(document) if gossip_job else document


def get_first_tables(document: Tables, gossip_job: Tables | None) -> tuple[Tables, Tables]:
    """Return the values with which a run began, and those of them that its job file had set.

    Args:
        document: The run's copy of that file, which a gossip release did not store.
    """
    return (gossip_job, _select_given_keys(gossip_job)) if gossip_job else (document, document)


def _convert_member(member: Tables, positive_count: float) -> Tables:
    scale = math.sqrt(1 + _NOISY_POSITIVE_COUNT / (positive_count or math.inf))
    # The clip now reads the label deviation, so the allowance for it would count twice.
    allowance = {"allowance": 1.0} if member.get("label_deviation") else {}
    return member | allowance | {"gradient_scale": scale}


def _drop_removed_keys(document: Tables) -> Tables:
    tables = {name: table for name, table in document.items() if name != "generations"}
    for name, keys in REMOVED_KEYS.items():
        if isinstance(table := tables.get(name), dict):
            tables[name] = {key: value for key, value in table.items() if key not in keys}
    return tables


def _select_given_keys(stored: Tables) -> Tables:
    """Return the values that the job file must have set, because they were not the defaults."""
    tables = _drop_removed_keys(stored)
    return {
        name: {key: value for key, value in tables[name].items() if value != defaults.get(key)}
        for name, defaults in _GOSSIP_DEFAULTS.items()
    }


def _count_local_steps(fields: Tables) -> int:
    """Return 0 for the default of a small model."""
    training, kind = fields["job"]["training"], fields["job"]["model"]["kind"]
    is_short = fields.get("refinement_rounds") or training["rounds"] <= _MAX_AUTOMATIC_ROUNDS
    return training["local_steps"] or (_AUTOMATIC_STEPS if is_short and kind != "external" else 0)


def _split_rounds(rounds: int, local_steps: int) -> dict[str, int]:
    """A round is now one step, so few, long rounds become more rounds over the same rows."""
    if local_steps < _MIN_LONG_ROUND_STEPS:
        return {}
    factor = min(local_steps, -(-_TARGET_ROUNDS // rounds))
    return {
        "rounds": rounds * factor,
        "local_steps": -(-local_steps // factor),
        "scheduler_rounds": factor,
    }
