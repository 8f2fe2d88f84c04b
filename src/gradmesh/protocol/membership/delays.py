"""Distinguishes a slow worker from a hung one, so that the leader waits only for the former.

The evidence travels up the push tree, and the leader's reason for a long round travels down.
"""

import math

from gradmesh.protocol.exchange.aggregator import is_recent_version
from gradmesh.protocol.exchange.tally import Presence, get_listed_mask, get_presence_mask
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.exchange.waiting import get_awaited_mask
from gradmesh.protocol.membership.backoff import BackoffTable
from gradmesh.protocol.membership.links import UNKNOWN_STATE, Link, LinkTable
from gradmesh.protocol.membership.roster import create_mask, decode_mask, list_indexes
from gradmesh.protocol.membership.routes import Router
from gradmesh.protocol.membership.throughput import ThroughputMeter
from gradmesh.protocol.messages import Message

# An observation outlasts a new connection's handshake, but not the leader's wait for a hung worker.
_OBSERVATION_LINK_TIMEOUTS = 4
# Each disconnection restarts a transfer. After more of them in one round, it may never complete.
_MAX_DISCONNECTION_COUNT = 1


class DelayMonitor:
    """One worker's view of the delays in its subtree, and at the leader.

    Attributes:
        lagging_mask: Workers that are presumably running, but are late or changing their parent.
        reconnecting_mask: Those that may still be dialing their parents, in a term's first round.
        computing_mask: Those in the subtree that have an overdue gradient.
        is_subtree_busy: Whether a transfer or a slow gradient is in progress in the subtree.
        busy_at: The latest time at which one was.
        busy_mask: The workers that have such a gradient, or a transfer from or to their parent.
        awaited_busy_at: The latest time at which it had one that an idle version awaited.
        transferring_mask: The subtrees of those whose transfers have the minimum rate.
        is_tree_busy: The leader's `is_subtree_busy`.
        is_leader_waiting: Whether the leader keeps the round open for a late worker.
        overdue_mask: The workers for which that wait is about to time out.
        has_slow_gradient: This worker's `Contributor.has_slow_gradient`.
        has_overdue_gradient: Whether it still computes for a round that lacks most gradients.
    """

    def __init__(
        self,
        index: int,
        links: LinkTable,
        router: Router,
        backoffs: BackoffTable,
        throughput: ThroughputMeter,
    ) -> None:
        self._index = index
        self._links = links
        self._router = router
        self._observation_times: dict[int, float] = {}
        self._backoffs = backoffs
        self._throughput = throughput
        self._child_masks: dict[Link, int] = {}
        self.lagging_mask = self.reconnecting_mask = self._failed_mask = 0
        self.computing_mask = self.overdue_mask = self._timed_out_mask = 0
        self.busy_mask = self.transferring_mask = self._awaited_mask = 0
        self.busy_at = self.awaited_busy_at = -math.inf
        self._wait_started_at, self._wait_seconds = math.inf, 0.0
        self._had_transfer = False
        self.is_subtree_busy = self.is_tree_busy = False
        self.is_leader_waiting = self.has_slow_gradient = self.has_overdue_gradient = False

    @property
    def has_transfer(self) -> bool:
        """Whether the round is known to be delayed by a transfer, here or elsewhere."""
        return self.is_tree_busy or self.is_subtree_busy

    def start_term(self, failed_mask: int) -> None:
        """`failed_mask` has the workers whose failure may have ended the previous term."""
        self._failed_mask |= failed_mask
        self._child_masks, self.reconnecting_mask = {}, ~self._failed_mask

    def observe_request(self, message: Message, version: Version, now: float) -> bool:
        """Return whether `message` shows that further workers lag behind `version`."""
        mask, push, tally = 0, message.push, version.state.tally
        if push:
            self._backoffs.handle_push(push, now)
        is_outdated = message.state.term < version.id.term
        if is_outdated and message.state.subtree:
            # A term can be shorter than their round-trip time, so that they never get to push.
            mask = decode_mask(message.state.subtree) & ~get_presence_mask(
                tally, Presence.CONNECTED
            )
        if push and (is_outdated or not is_recent_version(push.entries[0].version, version)):
            mask |= create_mask(entry.index for entry in push.entries if entry.total)
        if message.state.transferring and not is_recent_version(message.version_id, version):
            # The rounds during their snapshot's transfer would be discarded by a rollback.
            mask |= decode_mask(message.state.transferring)
        if mask := mask and mask & ~get_listed_mask(tally) & ~self._backoffs.mask:
            self._observe_workers(mask, now)
        return bool(mask & ~self.lagging_mask)

    def handle_version(self, version: Version, now: float) -> None:
        """Observations expire only between rounds, so that none ends the leader's wait."""
        self.reconnecting_mask = self._failed_mask = 0
        self._awaited_mask = get_awaited_mask(version)
        if not version.header.progress.idle_count:
            self._links.reset_disconnection_counts()
        self._backoffs.handle_version(version, now)
        if mask := self._timed_out_mask:
            mask &= ~get_listed_mask(version.state.tally)
            self._backoffs.add_failed_wait(
                mask, self._wait_seconds, now, has_transfer=self._had_transfer
            )
        self._timed_out_mask, self._wait_started_at = 0, math.inf
        min_time = now - _OBSERVATION_LINK_TIMEOUTS * self._links.timeout_seconds
        self._observation_times = {
            index: time
            for index, time in self._observation_times.items()
            if time > min_time and not self._backoffs.mask >> index & 1
        }

    def update_delays(self, listed_mask: int, now: float, *, is_leading: bool) -> None:
        links, parent = self._links, self._router.push.parent
        self._backoffs.update_masks(now)
        transfer_mask = self._backoffs.mask & self._backoffs.leader_mask
        links.has_transfer_backoff = bool(transfer_mask >> self._index & 1)
        children = [
            k for k in links.recent_links if not k.is_dialed and k.peer in self._router.children
        ]
        for link in self._child_masks.keys() - children:
            # Only a child whose link has failed may be dead. The others look for a new parent.
            failed_mask = (link not in links.recent_links) << link.peer
            self._observe_workers(self._child_masks[link] & listed_mask & ~failed_mask, now)
        self._child_masks = {link: decode_mask(link.state.subtree) for link in children}
        self.lagging_mask = create_mask(self._observation_times)
        self.lagging_mask |= self.has_slow_gradient << self._index & ~listed_mask
        self.computing_mask = self.has_overdue_gradient << self._index
        self.is_subtree_busy = self.has_slow_gradient or any(
            link in self._router.parents or self._is_awaited(link) for link in links.receiving_links
        )
        for link in children:
            self.lagging_mask |= decode_mask(link.state.lagging)
            self.computing_mask |= decode_mask(link.state.computing)
            self.is_subtree_busy |= link.state.is_busy and self._is_awaited(link)
        if self.is_subtree_busy:
            self.busy_at = now
        self._update_transfer_masks(children, now)
        if is_leading:
            self.is_tree_busy = self.is_subtree_busy
        else:
            state = parent.state if parent else UNKNOWN_STATE
            # The parent's current state may be queued behind a long message.
            is_outdated = parent in links.receiving_links and state.is_waiting
            self.is_tree_busy = state.is_busy or is_outdated
            self.is_leader_waiting = state.is_waiting and not is_outdated
            self.overdue_mask = decode_mask(state.overdue)
        self._measure_wait(now)

    def observe_late_transfers(self, late_mask: int, now: float) -> None:
        """A congested link can be silent for a link timeout, which must not end the wait for it."""
        for index in list_indexes(late_mask & self.transferring_mask & ~self._backoffs.mask):
            self._observation_times[index] = now

    def _update_transfer_masks(self, children: list[Link], now: float) -> None:
        self.busy_mask, self.transferring_mask = self.has_slow_gradient << self._index, 0
        for link in self._links.receiving_links:
            is_download = link in self._router.parents
            self.busy_mask |= 1 << (self._index if is_download else link.peer)
            if self._throughput.has_min_rate(link, now):
                self.transferring_mask |= (
                    self._router.subtree_mask if is_download else decode_mask(link.state.subtree)
                )
        for link in children:
            self.busy_mask |= decode_mask(link.state.busy)
            self.transferring_mask |= decode_mask(link.state.transferring)
            if link.disconnection_count > _MAX_DISCONNECTION_COUNT:
                self.transferring_mask &= ~decode_mask(link.state.subtree)
        if self.busy_mask & self._awaited_mask & ~self._backoffs.mask:
            self.awaited_busy_at = now

    def _measure_wait(self, now: float) -> None:
        """The leader withdraws its announcement before the version arrives."""
        if not self.is_leader_waiting:
            self._wait_started_at = math.inf
            return
        self._wait_started_at = min(self._wait_started_at, now)
        if self.overdue_mask:
            self._timed_out_mask, self._had_transfer = self.overdue_mask, self.is_tree_busy
            self._wait_seconds = now - self._wait_started_at

    def _is_awaited(self, link: Link) -> bool:
        return not self._backoffs.mask >> link.peer & 1

    def _observe_workers(self, mask: int, now: float) -> None:
        for index in list_indexes(mask & ~self._backoffs.mask):
            self._observation_times.setdefault(index, now)
