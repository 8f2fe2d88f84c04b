"""Lets a site catch up whose link takes longer for a large entry than a round of the others.

A round waits for more than `f` workers that are in its steps. These requests give those that have
returned the same wait. They are signed, so no attacker can claim them. journal/narrow-site.md
"""

import math
from collections import deque
from functools import reduce
from operator import or_

from gradmesh.protocol.overlay.notices import NoticeBoard
from gradmesh.protocol.wire.settings import NetworkConfig

# A worker asks once its backlog has not fallen in this many consecutive liveness timeouts.
_LOSS_COUNT = 3
# It renews its request in each liveness timeout, until it is in a step.
# One is valid for three of them.
_VALID_TICK_COUNT = 24
# Once it has caught up, it gives up after this many further entries without it.
_MAX_MISSED_COUNT = 3
# No wait helps if an entry, or the download of a base, takes this many start timeouts.
_MAX_ENTRY_TIMEOUTS, _MAX_BASE_TIMEOUTS = 0.5, 8


class WaitRequests:
    """`mask` has the workers with a valid request."""

    def __init__(self, notices: NoticeBoard) -> None:
        self._notices = notices
        self._masks = deque([0], maxlen=_VALID_TICK_COUNT)
        self._index = self._loss_count = self._missed_count = self.mask = 0
        self._sampled_backlog = math.inf
        self._sampled_at = self._advanced_at = self._signed_at = -math.inf
        self._has_fetched_base = False

    def update_state(
        self,
        index: int,
        backlog: int | None,
        network: NetworkConfig,
        now: float,
        *,
        is_fetching_base: bool,
    ) -> None:
        """Call it in each tick.

        Args:
            index: That of the newest entry that the learner has applied.
            backlog: The certified entries after it, or None if the worker needs no wait.
        """
        self._has_fetched_base |= is_fetching_base
        self._advanced_at = self._advanced_at if backlog else now
        timeouts = _MAX_BASE_TIMEOUTS if self._has_fetched_base else _MAX_ENTRY_TIMEOUTS
        is_too_slow = now >= self._advanced_at + timeouts * network.start_timeout_seconds
        is_too_slow |= self._missed_count > _MAX_MISSED_COUNT
        if is_too_slow or backlog is None or (self._loss_count < _LOSS_COUNT and backlog < 2):
            self._loss_count, self._missed_count, self._sampled_backlog = 0, 0, math.inf
        if index != self._index and backlog is not None:
            self._index, self._advanced_at, self._has_fetched_base = index, now, False
            self._missed_count += not backlog
            if now >= self._sampled_at + network.liveness_timeout_seconds:
                if self._loss_count < _LOSS_COUNT:
                    is_losing = backlog >= self._sampled_backlog
                    self._loss_count = self._loss_count + 1 if is_losing else 0
                self._sampled_at, self._sampled_backlog = now, backlog
        is_due = now >= self._signed_at + network.liveness_timeout_seconds
        if self._loss_count >= _LOSS_COUNT and is_due:
            self._signed_at = now
            self._notices.announce_wait_request()
        self._masks.append(self._notices.take_wait_requests())
        self.mask = reduce(or_, self._masks)
