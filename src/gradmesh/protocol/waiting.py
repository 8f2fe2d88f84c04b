"""Why a job waits, and which workers slow it. The leader decides, and the tree passes that down."""

from collections import deque
from functools import reduce
from operator import or_

from msgspec.structs import replace

from gradmesh.protocol.overlay.discovery import Discovery
from gradmesh.protocol.reduce.deadlines import Subtree
from gradmesh.protocol.roles import TermRoles
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.masks import create_mask, decode_mask, encode_mask, list_indexes
from gradmesh.protocol.wire.messages import PeerState

# A worker counts as connected for this many ticks, so that a change of parents does not show.
_CONNECTED_TICK_COUNT = 4
_ROUND_REASONS = ("gradients", "stragglers", "rows")


class WaitReport:
    """Is updated once in each tick.

    Attributes:
        state: Has the fields that describe the wait.
        is_waiting: Whether no entry has arrived for a liveness timeout.
    """

    def __init__(self, discovery: Discovery, timeout_seconds: float) -> None:
        self._discovery = discovery
        self.timeout_seconds = timeout_seconds
        self._slow_times: dict[int, float] = {}
        self._connected_masks: deque[int] = deque(maxlen=_CONNECTED_TICK_COUNT)
        self._sampled_head: EntryId | None = None
        self.state = PeerState(0)
        self.is_waiting = False

    @property
    def slow_mask(self) -> int:
        """A new leader needs some rounds to name a worker again, so this has recent ones too."""
        return create_mask(self._slow_times)

    def find_connected_workers(self, roles: TermRoles, is_starting: bool) -> int:
        """Return the mask of those that this process has recently known to be connected."""
        mask = reduce(
            or_, self._connected_masks, self._sample_connected_workers(roles, is_starting)
        )
        # A dead worker leaves the search's mask only slowly, and a long round needs no search.
        is_long_round = self.state.connected and self.state.wait_reason in (None, *_ROUND_REASONS)
        return mask if is_long_round else mask | self._discovery.reachable_mask

    def update_state(
        self, roles: TermRoles, subtree: Subtree, finished_mask: int, is_starting: bool, now: float
    ) -> None:
        """Announcing each change of `finished_mask` at once would take n packets on each link."""
        leader, parent = roles.leader, roles.router.parent
        if leader:
            has_quorum = roles.inbox.context.roster.is_quorum(subtree.connected_mask)
            reason = leader.wait_reason if has_quorum else "quorum"
            # The other reasons extend the time that the workers give the leader.
            is_announced = self.is_waiting or reason not in ("quorum", *_ROUND_REASONS)
            self.state = PeerState(
                0,
                lagging=encode_mask(subtree.lagging_mask),
                wait_reason=reason if is_announced else None,
                required=encode_mask(leader.required_mask),
                slow=encode_mask(leader.find_slow_workers(subtree, is_waiting=self.is_waiting)),
            )
        elif parent and parent.state.term == roles.term:
            told = parent.state
            self.state = PeerState(
                0,
                lagging=told.lagging,
                wait_reason=told.wait_reason,
                required=told.required,
                slow=told.slow,
            )
        else:
            self.state = PeerState(
                0, wait_reason="quorum" if self.is_waiting and not parent else None
            )
        mask = self._sample_connected_workers(roles, is_starting)
        self._sampled_head = roles.inbox.context.head
        # During a failover nothing is known, until the search for reachable workers begins.
        if mask or self.is_waiting:
            self._connected_masks.append(mask)
        recovering = encode_mask(self._discovery.recovering_mask)
        self.state = replace(
            self.state,
            recovering=recovering,
            reachable=self._discovery.reachable_masks,
            finished=encode_mask(finished_mask),
            connected=encode_mask(_get_leader_subtree(roles)),
        )
        times = self._slow_times | dict.fromkeys(list_indexes(decode_mask(self.state.slow)), now)
        self._slow_times = {
            i: time for i, time in times.items() if now < time + self.timeout_seconds
        }

    def _sample_connected_workers(self, roles: TermRoles, is_starting: bool) -> int:
        """The voters of an entry count only if it is new, and so none from a peer's stored log."""
        context, mask = roles.inbox.context, _get_leader_subtree(roles)
        is_new = self._sampled_head != context.head and not is_starting
        return mask | context.present_mask * is_new


def _get_leader_subtree(roles: TermRoles) -> int:
    if roles.leader:
        return roles.router.subtree_mask
    parent = roles.router.parent
    return decode_mask(parent.state.connected) if parent and parent.state.term == roles.term else 0
