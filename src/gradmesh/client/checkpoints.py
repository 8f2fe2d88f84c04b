"""`gradmesh checkpoints`: the certified checkpoints from which a job can continue."""

from collections.abc import Iterable
from math import inf
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from gradmesh.client.cluster import Cluster, create_unreachable_error, open_cluster
from gradmesh.client.states import is_state_directory, read_durable_state, read_newest_state
from gradmesh.client.status import select_view
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol import (
    CheckpointStatus,
    list_checkpoint_statuses,
    list_member_statuses,
    summarize_weights,
)


class RetainedCheckpoint(Struct, frozen=True):
    """The state after `round`, in `size` bytes. `index` is that of its entry in the log.

    Unless `is_discarded`, the present model descends from it.
    """

    index: int
    round: int
    position: int
    size: int
    digest: str
    is_discarded: bool = False


class _History(NamedTuple):
    """`first_rounds` has the first round of each worker whose training is in the model."""

    checkpoints: list[RetainedCheckpoint]
    first_rounds: dict[int, int]


def list_checkpoints(path: Path) -> list[RetainedCheckpoint]:
    """Return those of a run, a state directory or a kit's running job, from the oldest on."""
    if is_state_directory(path):
        state = read_durable_state(path)
        return _describe_checkpoints(list_checkpoint_statuses(state.head.ledger) if state else ())
    return _read_history(open_cluster(path)).checkpoints


def find_checkpoint_index(path: Path, round_number: int) -> int:
    # A discarded checkpoint can have the round of another one.
    checkpoints = sorted(list_checkpoints(path), key=lambda item: not item.is_discarded)
    indexes = {checkpoint.round: checkpoint.index for checkpoint in checkpoints}
    if round_number not in indexes:
        raise InputError(
            f"the job retains no checkpoint of round {round_number}; it has those of rounds "
            f"{sorted(indexes)}"
        )
    return indexes[round_number]


def find_checkpoint_without(
    path: Path, indexes: Iterable[int], site: str | None = None
) -> RetainedCheckpoint | None:
    """Return the model's newest ancestor from before these workers trained, or None if none has."""
    cluster = open_cluster(path)
    checkpoints, first_rounds = _read_history(cluster)
    selected = cluster.select_workers(indexes, site)
    first_round = min(filter(None, map(first_rounds.get, selected)), default=0)
    ancestors = (item for item in reversed(checkpoints) if not item.is_discarded)
    return next((item for item in ancestors if item.round < first_round), None)


def _read_history(cluster: Cluster) -> _History:
    result = cluster.query_members()
    if view := select_view([answer.status for answer in result.answers], cluster):
        members, removed, statuses = list(view.members), view.removed_workers, view.checkpoints
        version = view.model_membership_version
    elif cluster.run is None:
        raise GradmeshError(
            f"{create_unreachable_error(result)}\nIf the workers cannot run, list the checkpoints "
            "of a state directory, and pass one's index to `gradmesh restore KITS --index`"
        )
    elif state := read_newest_state(cluster.run, cluster.membership.members):
        ledger = state.head.ledger
        members = list_member_statuses(ledger, cluster.membership)
        removed = dict(summarize_weights(ledger, cluster.membership).removed_workers)
        statuses, version = list_checkpoint_statuses(ledger), ledger.membership_version
    else:
        return _History([], {})
    pending = cluster.membership.amendments[version:]
    last_index = min((a.checkpoint_index for a in pending if a.action == "restore"), default=inf)
    # A status does not have the first round of a former member.
    first_rounds = dict.fromkeys(removed, 1) | {m.index: m.first_round for m in members}
    return _History(_describe_checkpoints(statuses, last_index), first_rounds)


def _describe_checkpoints(
    statuses: Iterable[CheckpointStatus], last_index: float = inf
) -> list[RetainedCheckpoint]:
    """A pending restore discards those after `last_index`."""
    return [
        RetainedCheckpoint(
            item.index,
            item.round,
            item.position,
            item.size,
            item.digest.hex(),
            item.is_discarded or item.index > last_index,
        )
        for item in statuses
    ]
