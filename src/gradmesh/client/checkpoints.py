"""`gradmesh checkpoints`: the certified checkpoints from which a job can continue."""

from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from gradmesh.client.cluster import Cluster, create_unreachable_error, open_cluster
from gradmesh.client.states import read_newest_state
from gradmesh.client.status import select_view
from gradmesh.protocol import list_member_statuses


class RetainedCheckpoint(Struct, frozen=True):
    """The state after `round`, in `size` bytes. `index` is that of its entry in the log."""

    index: int
    round: int
    position: int
    size: int
    digest: str


class _History(NamedTuple):
    """`first_rounds` has the first round of each member whose training is in the model."""

    checkpoints: list[RetainedCheckpoint]
    first_rounds: dict[int, int]


def list_checkpoints(path: Path) -> list[RetainedCheckpoint]:
    """Return those of a run, or of the running job of a kit, from the oldest to the newest."""
    return _read_history(open_cluster(path)).checkpoints


def find_checkpoint_without(path: Path, index: int) -> RetainedCheckpoint | None:
    """Return the newest checkpoint from before a member trained, or None if it has not."""
    checkpoints, first_rounds = _read_history(open_cluster(path))
    return next((c for c in reversed(checkpoints) if c.round < first_rounds.get(index, 0)), None)


def _read_history(cluster: Cluster) -> _History:
    result = cluster.query_members()
    statuses = [answer.status for answer in result.answers]
    if view := select_view(statuses, cluster):
        members = list(view.members)
        checkpoints = [
            RetainedCheckpoint(item.index, item.round, item.position, item.size, item.digest.hex())
            for item in view.checkpoints
        ]
    elif cluster.run is None:
        raise create_unreachable_error(result)
    elif state := read_newest_state(cluster.run, cluster.membership.members):
        members = list_member_statuses(state.head.ledger, cluster.membership)
        checkpoints = [
            RetainedCheckpoint(index, round_number, position, item.size, item.digest.hex())
            for index, round_number, position, item in state.head.plan.checkpoints
            if item
        ]
    else:
        return _History([], {})
    return _History(checkpoints, {member.index: member.first_round for member in members})
