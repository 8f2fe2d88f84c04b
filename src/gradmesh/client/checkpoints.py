"""`gradmesh checkpoints`: the certified checkpoints from which a job can continue."""

from collections.abc import Iterable
from contextlib import suppress
from math import inf
from pathlib import Path

from msgspec import Struct

from gradmesh.client.cluster import Cluster, create_unreachable_error, open_cluster
from gradmesh.client.queries import fetch_stripe
from gradmesh.client.states import is_state_directory, read_durable_state
from gradmesh.client.views import read_stored_view, select_view
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol import (
    CheckpointStatus,
    StripeRequest,
    compute_digest,
    list_checkpoint_statuses,
)
from gradmesh.storage.disk import DirectoryReader
from gradmesh.storage.segments import list_segment_numbers
from gradmesh.storage.store import get_checkpoint_name
from gradmesh.transport.errors import LinkError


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


def list_checkpoints(path: Path) -> list[RetainedCheckpoint]:
    """Return those of a run, a state directory or a kit's running job, from the oldest on."""
    if is_state_directory(path):
        state = read_durable_state(path)
        return _describe_checkpoints(list_checkpoint_statuses(state.head.ledger) if state else ())
    return _fetch_checkpoints(open_cluster(path))[0]


def find_checkpoint_index(path: Path, round_number: int) -> int:
    # A discarded checkpoint can have the round of another one.
    checkpoints = sorted(list_checkpoints(path), key=lambda item: not item.is_discarded)
    by_round = {checkpoint.round: checkpoint for checkpoint in checkpoints}
    if round_number not in by_round:
        raise InputError(
            f"the job retains no checkpoint of round {round_number}; it has those of rounds "
            f"{sorted(by_round)}"
        )
    _check_copies(open_cluster(path), by_round[round_number])
    return by_round[round_number].index


def _check_copies(cluster: Cluster, checkpoint: RetainedCheckpoint) -> None:
    if not any(_may_have_copy(cluster, index, checkpoint) for index in cluster.membership.members):
        raise GradmeshError(
            f"no member has an intact copy of the checkpoint of round {checkpoint.round}, so the "
            "job would stop at it; restore another round"
        )


def _may_have_copy(cluster: Cluster, index: int, checkpoint: RetainedCheckpoint) -> bool:
    """Return False only if worker `index` is known to lack an intact one."""
    digest = bytes.fromhex(checkpoint.digest)
    if cluster.run:
        disk = DirectoryReader(cluster.run.get_state_directory(index))
        # A log of an earlier release has no checkpoint files before its conversion.
        is_converted = list_segment_numbers(disk.list_names())
        data = disk.read_large(get_checkpoint_name(digest), 0, checkpoint.size)
        return compute_digest(data) == digest or not is_converted
    with suppress(KeyError, LinkError):
        address = cluster.get_addresses()[index]
        # The worker verifies the file between these two reads.
        requests = (StripeRequest(digest, offset, size=1) for offset in (0, 1))
        return all(fetch_stripe(cluster.kit, index, address, request) for request in requests)
    return True


def check_checkpoint_index(cluster: Cluster, index: int) -> None:
    """The workers of a deployment confirm or reject a restore themselves."""
    if index < 0:
        raise InputError(f"index is {index}; pass one that `gradmesh checkpoints` lists")
    if not (cluster.run or cluster.query_members().answers):
        return
    checkpoints = {item.index: item for item in _fetch_checkpoints(cluster)[0]}
    if index in checkpoints:
        _check_copies(cluster, checkpoints[index])
    elif cluster.run:
        raise InputError(
            f"the job retains no checkpoint with index {index}; it has {list(checkpoints)}"
        )


def find_checkpoint_without(
    path: Path, indexes: Iterable[int], site: str | None = None
) -> tuple[bool, RetainedCheckpoint | None]:
    """Return whether these workers have trained, and the model's newest ancestor from before."""
    cluster = open_cluster(path)
    checkpoints, first_rounds = _fetch_checkpoints(cluster)
    selected = cluster.select_workers(indexes, site)
    first_round = min(filter(None, map(first_rounds.get, selected)), default=0)
    ancestors = (item for item in reversed(checkpoints) if not item.is_discarded)
    return first_round > 0, next((item for item in ancestors if item.round < first_round), None)


def _fetch_checkpoints(cluster: Cluster) -> tuple[list[RetainedCheckpoint], dict[int, int]]:
    """Also return the first round of each worker whose training is in the model."""
    result = cluster.query_members()
    if not (result.answers or cluster.run):
        raise GradmeshError(
            f"{create_unreachable_error(result)}\nIf the workers cannot run, list the checkpoints "
            "of a state directory, and pass one's index to `gradmesh restore KITS --index`"
        )
    if not (view := select_view(result.statuses, cluster) or read_stored_view(cluster)):
        return [], {}
    pending = cluster.membership.amendments[view.model_membership_version :]
    last_index = min((a.checkpoint_index for a in pending if a.action == "restore"), default=inf)
    # The first round of a worker whose removal is pending is in neither list.
    first_rounds = dict.fromkeys(view.removed_workers, 1) | view.first_rounds
    first_rounds |= {member.index: member.first_round for member in view.members}
    return _describe_checkpoints(view.checkpoints, last_index), first_rounds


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
