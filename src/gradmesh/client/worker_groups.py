"""Workers that a command queries together, and whether it still expects their answers."""

import random
import time
from collections import defaultdict
from collections.abc import Collection

from gradmesh.protocol import WorkerStatus

# A site must not seem closed because the connection to its only relay has lost a packet.
_MIN_PART_COUNT = 4


class WorkerGroup:
    """Either the reachable workers of one site, or those that the job lists as unreachable."""

    def __init__(self, indexes: list[int], *, is_reachable: bool) -> None:
        self.indexes = indexes
        self.is_reachable = is_reachable
        self.pending_indexes = set(indexes)
        self._has_connection = False
        self._progress_time = time.monotonic()

    def split_indexes(self, max_size: int) -> list[list[int]]:
        """Return the parts that one relay can ask. They are random, since a relay may be busy."""
        count = max(_MIN_PART_COUNT, -(-len(self.indexes) // max_size))
        count = count if self.is_reachable else len(self.indexes)
        indexes = random.Random().sample(self.indexes, len(self.indexes))
        return [indexes[offset::count] for offset in range(count)]

    def record_progress(self) -> None:
        self._progress_time = time.monotonic()

    def record_connection(self) -> None:
        self._has_connection = True
        self.record_progress()

    def is_awaited(self, timeout_seconds: float) -> bool:
        """One connection shows that a site's other workers are only slow, or have lost a packet."""
        is_expected = self.is_reachable and self._has_connection
        is_active = time.monotonic() < self._progress_time + timeout_seconds
        return bool(self.pending_indexes) and (is_expected or is_active)


def group_workers(indexes: Collection[int], view: WorkerStatus | None) -> list[WorkerGroup]:
    sites = {m.index: m.site for m in (view.members if view else ()) if m.state != "unreachable"}
    site_indexes = defaultdict(list)
    for index in indexes:
        site_indexes[sites.get(index)].append(index)
    return [WorkerGroup(item, is_reachable=site is not None) for site, item in site_indexes.items()]
