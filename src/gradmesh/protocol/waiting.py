"""Why a job waits, and which workers slow it. The leader decides, and the tree passes that down."""

from msgspec.structs import replace

from gradmesh.protocol.overlay.discovery import Discovery
from gradmesh.protocol.reduce.deadlines import Subtree
from gradmesh.protocol.roles import TermRoles
from gradmesh.protocol.wire.masks import create_mask, decode_mask, encode_mask, list_indexes
from gradmesh.protocol.wire.messages import PeerState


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
        self.state = PeerState(0)
        self.is_waiting = False

    @property
    def slow_mask(self) -> int:
        """A new leader needs some rounds to name a worker again, so this has recent ones too."""
        return create_mask(self._slow_times)

    def update_state(
        self, roles: TermRoles, subtree: Subtree, finished_mask: int, now: float
    ) -> None:
        """Announcing each change of `finished_mask` at once would take n packets on each link."""
        leader, parent = roles.leader, roles.router.parent
        if leader:
            has_quorum = roles.inbox.context.roster.is_quorum(subtree.connected_mask)
            reason = leader.wait_reason if has_quorum else "quorum"
            # The other reasons extend the time that the workers give the leader.
            is_announced = self.is_waiting or reason not in ("quorum", "gradients", "stragglers")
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
            self.state = PeerState(0, wait_reason="quorum" if self.is_waiting else None)
        recovering = encode_mask(self._discovery.recovering_mask)
        self.state = replace(
            self.state,
            recovering=recovering,
            reachable=self._discovery.reachable_masks,
            finished=encode_mask(finished_mask),
        )
        times = self._slow_times | dict.fromkeys(list_indexes(decode_mask(self.state.slow)), now)
        self._slow_times = {
            i: time for i, time in times.items() if now < time + self.timeout_seconds
        }
