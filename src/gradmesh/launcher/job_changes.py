"""Compares a job file with the job of an existing run.

Only the keys that the file sets, or did set, count. So a later change of a default stops no run.
"""

from collections.abc import Iterator
from typing import Any

import msgspec

from gradmesh.job import Job
from gradmesh.migration.jobs import get_first_tables
from gradmesh.protocol import ROUNDS_KEY
from gradmesh.provisioning.kit import Kit

# These keys say where files are. The shards themselves are compared by content.
_RELOCATABLE_KEYS = ("data.shards", "data.holdout")
_SECRET_KEY = "data.hash_key"


def describe_job_changes(
    kit: Kit, first_document: dict[str, Any], job: Job, document: dict[str, Any]
) -> Iterator[str]:
    """`first_document` is the file's content at the start of the run, and `document` gave `job`."""
    manifest, overrides = kit.manifest, kit.create_membership().overrides
    run_values, values = _flatten_tables(manifest.job), _flatten_tables(job)
    first_tables = get_first_tables(first_document, manifest.gossip_job)
    first_values, given_before = map(_flatten_tables, first_tables)
    given = _flatten_tables(document)
    keys = {"sites", *given, *given_before}
    has_set_rounds = ROUNDS_KEY in given and given[ROUNDS_KEY] == overrides.get(ROUNDS_KEY)
    if ROUNDS_KEY in given.keys() ^ given_before.keys() and not (
        manifest.gossip_job or has_set_rounds
    ):
        # Its default depends on whether the file sets `rounds`.
        keys.add("training.early_stopping")
    for key in sorted(values.keys() & keys):
        is_unchanged = key in given and given[key] == first_values.get(key)
        is_unchanged |= key in overrides and values[key] == overrides[key]
        if not (is_unchanged or values[key] == run_values.get(key) or key in _RELOCATABLE_KEYS):
            before = first_values[key] if key in given_before else run_values.get(key)
            change = f"was {_format_value(before)} and is now {_format_value(values[key])}"
            yield f"{key} {'has changed' if key == _SECRET_KEY else change}"


def _flatten_tables(tables: Job | dict[str, Any]) -> dict[str, Any]:
    values: dict[str, Any] = {}
    for name, table in msgspec.json.decode(msgspec.json.encode(tables)).items():
        values |= {name: table} if name == "sites" else {f"{name}.{k}": table[k] for k in table}
    return values


def _format_value(value: object) -> str:
    return msgspec.json.encode(value).decode()
