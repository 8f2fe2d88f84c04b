"""When a worker leaves a parent that answers its probes, and when a term ends early."""

import math
from collections import deque
from functools import reduce
from operator import and_

from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.overlay.routes import Router
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.wire.entries import FORK_COMMIT_LENGTH, EntryId, Header
from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.settings import NetworkConfig

# A worker waits longer than its parent does, because the omitting worker may be above both.
_OMISSIONS_PER_LEVEL = 3
_SPARE_ENTRY_COUNT = 32
_STRANDED_TICK_COUNT = 12
# A leader that names slow workers gets this much more time.
_STRAGGLER_FACTOR = 3
# A round is slow beyond this multiple of the expected time, plus a fraction of a link timeout.
_SLOW_ROUND_FACTOR, _SLOW_ROUND_TIMEOUTS = 1.25, 0.125


class Watchdog:
    """The state of one term. Without the defence, a leader is trusted to resign by itself."""

    def __init__(
        self,
        index: int,
        election: Election,
        router: Router,
        timeouts: Timeouts,
        network: NetworkConfig,
        now: float,
    ) -> None:
        self._index = index
        self._election = election
        self._router = router
        self._timeouts = timeouts
        self._network = network
        self._omission_count = self._entry_count = self._omitted_mask = 0
        self._has_timed_out = self._had_omitted_requesters = False
        self._stranded_masks = deque([0], maxlen=_STRANDED_TICK_COUNT)
        self._suspected_at = self._behind_at = -math.inf
        self._behind_key: object = None
        self._compute_seconds = self._lost_seconds = 0.0
        self._resign_at = now + network.liveness_timeout_seconds
        timeouts.start_term()

    def check_entry(
        self, header: Header, present_mask: int, required_mask: int, *, has_pushed: bool
    ) -> None:
        """Notice a parent that drops this worker's pushes, and a leader that omits or stays.

        A worker in `required_mask` is named if the next entry omits it too, so it leaves at once.
        """
        election, roster = self._election, self._election.roster
        if header.round_sum:
            self._compute_seconds = header.round_sum.compute_seconds
        if not roster.is_defended or header.term != election.term:
            return
        if not self._entry_count:
            # The workers have dialed, so the leader needs no further time for that.
            self._resign_at = -math.inf
        self._entry_count += 1
        voter_mask = decode_mask(header.voters)
        # A worker whose late total is in the sum has not been omitted.
        contributors = header.round_sum.contributors if header.round_sum else b""
        self._omitted_mask = ~(voter_mask | decode_mask(contributors))
        if voter_mask >> self._index & 1:
            self._omission_count = max(0, self._omission_count - 1)
        elif self._omitted_mask >> self._index & 1:
            self._omission_count += has_pushed
            if has_pushed and required_mask >> self._index & 1:
                self._router.suspect_parent(has_omitted=True)
        is_faulty = self._entry_count > 2 * self._network.reroute_rounds + _SPARE_ENTRY_COUNT
        # The leader may have closed this round before it had the requests.
        has_omitted = self._has_omitted_requesters()
        is_too_short = 0 < header.term_length < FORK_COMMIT_LENGTH
        is_faulty |= has_omitted and self._had_omitted_requesters and not is_too_short
        self._had_omitted_requesters = has_omitted
        if self._omission_count >= _OMISSIONS_PER_LEVEL * max(1, len(self._router.path or ()) - 1):
            self._omission_count = 0
            is_faulty |= not self._router.suspect_parent(has_omitted=True)
        if is_faulty:
            election.request_view_change(present_mask)

    def check_progress(self, pushed_at: float, present_mask: int, now: float) -> None:
        """`pushed_at` is when this worker did its part in the current round, or infinity."""
        parent, seconds = self._router.parent, self._timeouts.leader_seconds
        if not (parent and self._election.roster.is_defended):
            # The next parent is not responsible for the time without one.
            self._suspected_at = now
            return
        if parent.state.wait_reason in ("start", "recovery", "catch_up"):
            seconds += self._network.start_timeout_seconds
        elif parent.state.wait_reason == "restart" or parent.state.is_behind:
            seconds += self._network.work_timeout_seconds
        elif decode_mask(parent.state.slow):
            seconds *= _STRAGGLER_FACTOR
        if now >= max(pushed_at, self._suspected_at) + seconds:
            self._suspected_at = now
            if parent.state.wait_reason != "recovery":
                self._router.suspect_parent()
                self._record_timeout()
            self._election.request_view_change(present_mask)

    def check_parent(
        self, head: EntryId, base_progressed_at: float, present_mask: int, now: float
    ) -> None:
        """Notice a parent that has a newer entry than `head`, but sends it very slowly or not.

        It owes none while the worker downloads a base, or pulls along the catch-up tree.
        """
        parent = self._router.parent
        if not (parent and parent.head.is_newer_than(head)):
            return
        if self._behind_key != (parent, head) or self._router.pulled_link is not parent:
            self._behind_key, self._behind_at = (parent, head), now
        self._behind_at = max(self._behind_at, base_progressed_at)
        network = self._network
        is_silent = now >= max(self._behind_at, parent.receiving_at) + network.link_timeout_seconds
        if is_silent and self._election.roster.is_defended:
            self._router.suspect_parent()
        seconds = network.start_timeout_seconds + self._timeouts.leader_seconds
        # Only the agreement of several workers shows that the slow link is the leader's.
        if self._election.roster.view_change_count > 1 and now >= self._behind_at + seconds:
            self._record_timeout(network.start_timeout_seconds)
            self._election.request_view_change(present_mask)

    def check_stranded_workers(self, mask: int) -> bool:
        """For the leader, in each tick. Return whether one has been in `mask` too long to start."""
        self._stranded_masks.append(mask)
        return bool(reduce(and_, self._stranded_masks))

    def must_resign(self, closed_at: float, now: float, *, can_certify: bool) -> bool:
        """For the leader. `closed_at` is when its disk or its closed round began to hold it up."""
        if can_certify:
            self._resign_at = now + self._network.link_timeout_seconds / 2
        if is_stalled := now >= closed_at + self._timeouts.leader_seconds:
            self._record_timeout()
        return is_stalled or now >= self._resign_at

    def must_hand_over(self, round_seconds: float) -> bool:
        """For the leader, in each round. `round_seconds` excludes the wait for the last `f`.

        A slow worker delays a whole subtree while it has a role. In the next term it is a leaf,
        where it misses rounds, and so gets no role again. A site that returns has requested a view
        change during its outage, and a handover discards those requests without an election.
        """
        timeouts, timeout = self._timeouts, self._network.link_timeout_seconds
        if timeouts.inherited_seconds is None:
            # All known rounds may have been slow.
            expected = min(timeouts.round_seconds, 2 * self._compute_seconds)
        else:
            expected = max(timeouts.round_seconds, timeouts.inherited_seconds)
        excess = round_seconds - _SLOW_ROUND_FACTOR * expected - _SLOW_ROUND_TIMEOUTS * timeout
        self._lost_seconds = max(0.0, self._lost_seconds + excess)
        is_slow = self._lost_seconds > expected + timeout
        is_slow &= self._election.roster.attacker_count > 0
        return is_slow or self._has_omitted_requesters()

    def _has_omitted_requesters(self) -> bool:
        mask = self._election.request_mask & self._omitted_mask
        return mask.bit_count() > self._election.roster.attacker_count

    def _record_timeout(self, extra_seconds: float = 0.0) -> None:
        if not self._has_timed_out:
            self._has_timed_out = True
            self._timeouts.record_leader_timeout(extra_seconds)
