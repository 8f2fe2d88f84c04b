"""Which checkpoints the workers write, and which of them they retain."""

from collections.abc import Collection, Iterable

from msgspec import Struct
from msgspec.structs import replace

from gradmesh.protocol.progress.accounts import ModelProgress
from gradmesh.protocol.progress.tables import Flags
from gradmesh.protocol.wire.entries import CheckpointId
from gradmesh.protocol.wire.vectors import STRIPE_BYTES

# The log between two periodic checkpoints has this many stripes, or a checkpoint's size.
# A restart replays it: journal/checkpoint-interval.md has the times.
_MIN_INTERVAL_STRIPES = 64
_MAX_HISTORY_COUNT = 8


class Snapshot(Struct, frozen=True, array_like=True):
    """A planned checkpoint, with the progress to which a restore of it returns.

    Unless `is_discarded`, the present model descends from it.
    """

    index: int
    round: int
    model: ModelProgress
    certified: CheckpointId | None = None
    is_discarded: bool = False


def is_checkpoint_due(
    snapshots: dict[int, Snapshot], previous_index: int, stripe_count: int
) -> bool:
    """`stripe_count` is the size of the log since the previous periodic checkpoint.

    That one is awaited, unless all workers may have skipped it by loading another checkpoint.
    """
    if stripe_count < _MIN_INTERVAL_STRIPES:
        return False
    previous = snapshots.get(previous_index)
    is_certified = any(item.certified for i, item in snapshots.items() if i >= previous_index)
    if previous and not (is_certified or previous.is_discarded):
        return False
    return count_allowed_checkpoints(snapshots, stripe_count) > 0


def count_allowed_checkpoints(snapshots: dict[int, Snapshot], stripe_count: int) -> int:
    """Return how many checkpoints fit in the size of that log."""
    size = max((item.certified.size for item in snapshots.values() if item.certified), default=1)
    return stripe_count * STRIPE_BYTES // size


def certify_snapshots(snapshots: dict[int, Snapshot], certified: Iterable[CheckpointId]) -> None:
    for checkpoint in certified:
        if (snapshot := snapshots.get(checkpoint.entry.index)) and not snapshot.certified:
            snapshots[snapshot.index] = replace(snapshot, certified=checkpoint)


def discard_branch(snapshots: dict[int, Snapshot], restored: Snapshot) -> None:
    """The only known ancestor of a discarded snapshot is the first one."""
    last_index = min(snapshots) if restored.is_discarded else restored.index
    for index, item in snapshots.items():
        is_discarded = index != restored.index and (item.is_discarded or index > last_index)
        snapshots[index] = replace(item, is_discarded=is_discarded)


def find_base_index(snapshots: Iterable[Snapshot]) -> int:
    """Return the index of the second newest certified checkpoint. No log begins after it."""
    return [0, 0, *sorted(item.index for item in snapshots if item.certified)][-2]


def list_erasing_indexes(
    snapshots: Iterable[Snapshot], model: ModelProgress, is_member: Flags
) -> list[int]:
    """Return the checkpoint whose restore erases the worker that was removed last, if any."""
    last_rounds = model.accounts["last_round"] * ~is_member
    indexes = [
        item.index
        for item in snapshots
        if item.certified
        and not (item.is_discarded or item.model.accounts["last_round"][last_rounds.argmax()])
    ]
    return sorted(indexes)[-1:] if last_rounds.any() else []


def select_snapshots(
    snapshots: Collection[Snapshot], pinned_indexes: Collection[int], round_number: int
) -> tuple[Snapshot, ...]:
    """Retain the pinned ones, the first, the two newest certified, and a history between those."""
    ordered = sorted(snapshots, key=lambda item: item.index)
    history = [item for item in ordered if item.certified]
    if not history:
        history = ordered[:1]

    def compute_relative_gap(offset: int) -> float:
        """The gaps grow with the square root of the age."""
        earlier, later = history[offset - 1].round, history[offset + 1].round
        return (later - earlier) ** 2 / (2 * round_number - earlier - later + 1)

    while len(history) > _MAX_HISTORY_COUNT + 2:
        del history[min(range(1, len(history) - 2), key=compute_relative_gap)]
    indexes = {*pinned_indexes, *(item.index for item in history)}
    return tuple(item for item in ordered if item.index in indexes)
