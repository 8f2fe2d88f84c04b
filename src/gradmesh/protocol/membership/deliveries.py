"""Judges a worker's parents by what they deliver, since anything that they say may be false.

The push parent must get the worker's total into the versions. The pull parent must deliver those
about as early as any other neighbor can.
"""

import math

from gradmesh.protocol.exchange.tally import Presence
from gradmesh.protocol.exchange.versions import Version, VersionId
from gradmesh.protocol.membership.roster import decode_mask
from gradmesh.protocol.membership.routes import Router

_OVERDUE_ROUNDS = 2.5


class DeliveryMonitor:
    """Schedules checks while a version is overdue. It is idle in a job without the defense.

    Attributes:
        pushed_id: The latest version for which this worker has pushed a total in this term.
        awaited_mask: The workers for which the leader is said to keep an overdue round open.
    """

    def __init__(self, index: int, router: Router, round_seconds: float) -> None:
        self._index = index
        self._router = router
        self._round_seconds = round_seconds
        self._is_defended = self._is_urgent = False
        self._started_at = self._checked_at = -math.inf
        self.pushed_id: VersionId | None = None
        self.awaited_mask = 0

    @property
    def is_overdue(self) -> bool:
        return self._checked_at > self._started_at

    @property
    def deadline(self) -> float:
        if not self._is_defended:
            return math.inf
        if not self.is_overdue:
            return self._started_at + _OVERDUE_ROUNDS * self._round_seconds
        seconds = self._round_seconds if self._is_urgent else self._checked_at - self._started_at
        return self._checked_at + seconds

    def start_term(self, now: float, *, is_defended: bool) -> None:
        self._started_at, self._is_defended, self.pushed_id = now, is_defended, None

    def handle_version(self, version: Version, round_seconds: float, now: float) -> bool:
        """Return whether `version` omits a total that this worker has pushed for it."""
        header, presences = version.header, version.state.tally["presence"]
        self._started_at, self._round_seconds = now, max(round_seconds, header.compute_seconds)
        is_listed = self._index < len(presences) and presences[self._index] >= Presence.EMPTY
        is_step = self.pushed_id == header.parent and not header.progress.idle_count
        if is_omitted := self._is_defended and is_step and not is_listed:
            self._router.push.count_omission()
        elif self._is_defended and is_listed and not header.progress.idle_count:
            self._router.push.check_ancestors(header.term, version.state.tally["parent"])
        return is_omitted

    def poll(self, version: Version, own_awaited_mask: int | None, now: float) -> bool:
        """Return whether a check was due. `own_awaited_mask` is None unless this worker leads."""
        if is_due := now >= self.deadline:
            self._checked_at = now
        push, pull_parent = self._router.push, self._router.pull.parent
        if own_awaited_mask is not None:
            self.awaited_mask = own_awaited_mask if self.is_overdue else 0
            self._is_urgent = self.awaited_mask != 0
            return is_due
        self.awaited_mask = decode_mask(pull_parent.state.awaited) if pull_parent else 0
        is_awaited = self.pushed_id == version.id and bool(self.awaited_mask >> self._index & 1)
        # The leader's mask is older than the latest push, so one check is not enough.
        if is_due and is_awaited and self._is_urgent:
            push.count_omission()
        self._is_urgent = is_awaited
        return is_due
