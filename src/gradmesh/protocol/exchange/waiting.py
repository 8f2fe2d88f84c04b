"""How long the leader waits for the last workers of a round that has a quorum."""

from typing import NamedTuple

from gradmesh.protocol.exchange.aggregator import Inbox
from gradmesh.protocol.exchange.budget import Budget
from gradmesh.protocol.exchange.pacing import GRACE_FACTOR
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.schedule import requires_all_totals
from gradmesh.protocol.exchange.tally import Presence, get_presence_mask
from gradmesh.protocol.exchange.totals import Entry
from gradmesh.protocol.exchange.versions import RoundTimes, Version
from gradmesh.protocol.membership.roster import (
    Roster,
    create_mask,
    decode_mask,
    encode_mask,
    list_indexes,
)
from gradmesh.protocol.settings import ProtocolSettings

_REPAIR_ROUNDS = 20
# A late worker counts as hung after this many times the liveness timeout and a typical gradient.
# A new connection takes five round trips, each of which may take half of that timeout.
_LATE_TIMEOUTS = 3
# A wait ends after the start timeout, plus these many liveness timeouts and times to a quorum.
_MAX_LATE_TIMEOUTS, _MAX_LATE_ROUNDS = 10, 16
# Transfers extend it by at most the time that this many pushes take at the minimum rate.
_MAX_TRANSFER_PUSHES = 32


class WaitLimits(NamedTuple):
    """The leader's `DelayMonitor` values, and its `LeaderTimer.remaining_wait_seconds`."""

    lagging_mask: int
    reconnecting_mask: int
    computing_mask: int
    transferring_mask: int
    backoff_mask: int
    busy_at: float
    awaited_busy_at: float
    remaining_seconds: float


class RoundTimer:
    """Times the round of `version`, from the moment `ready_at` at which it could close.

    Attributes:
        is_extended: Whether it stays open for a late worker that is presumably healthy.
        overdue_mask: Those workers, in the last link timeout of that wait. A parent may omit them.
        awaited_mask: The workers for which it stays open after that, at the cost of their budget.
        missing_mask: The workers for which it stays open, for any reason.
    """

    def __init__(
        self, settings: ProtocolSettings, inbox: Inbox, roster: Roster, ready_at: float
    ) -> None:
        self.version = version = inbox.version
        self._inbox = inbox
        self._member_mask, self._is_defended = roster.mask, roster.is_defended
        self._timeout_seconds = settings.network.link_timeout_seconds
        self._budget = Budget(settings, version, roster)
        self._funded_mask = self._budget.select_members(self._budget.seconds > 0)
        # These may be reconnecting, above all in a term's first round.
        self._previous_mask = get_presence_mask(version.state.tally, Presence.CONTRIBUTING)
        self._stalled_mask = get_presence_mask(version.state.tally, Presence.CONNECTED)
        # A round that is late for all workers gets a grace period too, but a bounded one.
        max_seconds = version.header.compute_seconds + settings.network.liveness_timeout_seconds
        late_end = ready_at + (GRACE_FACTOR - 1) * min(ready_at - inbox.started_at, max_seconds)
        end = max(inbox.started_at + inbox.pacer.grace_seconds, late_end)
        self._ready_at, self._grace_end = ready_at, end
        self._late_timeout_seconds = _LATE_TIMEOUTS * max_seconds
        self._push_seconds = compute_max_late_seconds(settings, ready_at - inbox.started_at)
        self._max_late_end = ready_at + settings.network.start_timeout_seconds + self._push_seconds
        self._max_transfer_end = self._max_late_end + _MAX_TRANSFER_PUSHES * self._push_seconds
        self.is_extended = False
        self.awaited_mask = self.overdue_mask = self.missing_mask = 0

    def compute_deadline(
        self, entries: dict[int, Entry], connected_mask: int, limits: WaitLimits, now: float
    ) -> float:
        """Return the time until which the round stays open. A longer wait takes idle versions."""
        version, budget = self.version, self._budget
        if version.header.is_proposal:
            return now
        latest_end = max(self._ready_at, self._inbox.pacer.compute_latest_end())
        self._grace_end = min(self._grace_end, latest_end)
        expected_mask = (connected_mask | self._previous_mask) & self._funded_mask
        totals = {index: entry.total for index, entry in entries.items() if entry.total}
        late_mask = self._find_running_workers(connected_mask, limits)
        late_mask &= ~create_mask(totals) | budget.find_stragglers(totals)
        if late_mask & limits.transferring_mask and now < self._max_late_end:
            transfer_end = min(now + self._push_seconds, self._max_transfer_end)
            self._max_late_end = max(self._max_late_end, transfer_end)
        late_end = max(self._ready_at, limits.busy_at) + self._late_timeout_seconds
        late_end = min(late_end, self._max_late_end, now + limits.remaining_seconds)
        self.is_extended = bool(late_mask) and self._grace_end <= now < late_end
        is_overdue = self.is_extended and now >= late_end - self._timeout_seconds
        self.overdue_mask = late_mask if is_overdue else 0
        if late_mask and now < late_end:
            self.missing_mask = late_mask
            return late_end if self.is_extended else self._grace_end
        restarting_mask = budget.find_restarting_workers(connected_mask) & self._funded_mask
        is_silent = now > limits.awaited_busy_at + self._late_timeout_seconds
        if version.header.progress.idle_count and is_silent:
            expected_mask &= ~budget.find_timed_out_workers()
        if awaited_mask := budget.find_stragglers(totals) & (expected_mask | restarting_mask):
            self.awaited_mask = self.missing_mask = awaited_mask
            seconds = float(budget.seconds[list_indexes(awaited_mask)].max())
            is_departed = not (awaited_mask & connected_mask or restarting_mask)
            if is_departed and entries[self._inbox.index].term == version.id.term:
                # They may be dead, and a round without them costs no more than this to repair.
                seconds = min(seconds, _REPAIR_ROUNDS * budget.round_seconds)
            return self._grace_end + min(seconds, self._timeout_seconds)
        if indexes := list_indexes(self.awaited_mask):
            # Co-signers cannot tell who was late in a complete round, so only one is charged.
            self.awaited_mask = 1 << indexes[budget.seconds[indexes].argmax()]
        reported_mask = create_mask(i for i in entries if entries[i].version == version.id)
        self.missing_mask = expected_mask & ~(reported_mask | self._stalled_mask)
        return self._grace_end if self.missing_mask else now

    def _find_running_workers(self, connected_mask: int, limits: WaitLimits) -> int:
        """Return the workers whose totals are likely to arrive.

        An idle version ends that wait, except while the workers that it awaited join a new term,
        or have a transfer. An attacker could feign that to multiply the time that its budget buys.
        """
        if self.version.header.progress.idle_count:
            mask = 0 if self._is_defended else limits.transferring_mask & ~limits.backoff_mask
            mask |= limits.reconnecting_mask & ~connected_mask
            return get_awaited_mask(self.version) & mask & self._member_mask
        mask = self._previous_mask & (connected_mask | limits.reconnecting_mask)
        return (mask | limits.lagging_mask) & ~limits.backoff_mask & self._member_mask

    def measure_times(self, now: float) -> RoundTimes:
        """A delay of the whole job counts neither as its regular time nor against any worker."""
        inbox, max_overtime = self._inbox, self._timeout_seconds if self.awaited_mask else 0.0
        overtime_seconds = min(max(0.0, now - self._grace_end), max_overtime)
        seconds = min(now - inbox.started_at, inbox.pacer.grace_seconds + overtime_seconds)
        return RoundTimes(seconds, overtime_seconds, encode_mask(self.awaited_mask))


def get_awaited_mask(version: Version) -> int:
    """Return the workers to which `version` charges a wait."""
    return decode_mask(version.delta.times.late) if version.delta else 0


def compute_max_late_seconds(settings: ProtocolSettings, quorum_seconds: float) -> float:
    """Return the longest wait for a late worker, without the start timeout and transfers."""
    timeout_seconds = settings.network.liveness_timeout_seconds
    return _MAX_LATE_TIMEOUTS * timeout_seconds + _MAX_LATE_ROUNDS * quorum_seconds


def has_fresh_totals(version: Version, entries: list[Entry], expected_mask: int) -> bool:
    """Half of the expected workers that contributed to `version` need one, and at least one."""
    header, totals = version.header, [entry.total for entry in entries if entry.total]
    fresh_count = sum(t.weight > 0 and header.has_model_of(t.version_number) for t in totals)
    expected_mask &= get_presence_mask(version.state.tally, Presence.CONTRIBUTING)
    return header.is_proposal or 2 * fresh_count >= max(1, expected_mask.bit_count())


def check_times(settings: ProtocolSettings, closed: ClosedRound) -> None:
    """Raise ValueError unless `measure_times` can return the times of `closed`."""
    times, late_mask = closed.times, decode_mask(closed.times.late)
    if late_mask & ~closed.member_mask:
        raise ValueError("it charges a wait to a worker that is no member")
    if late_mask.bit_count() > 1:
        absent_mask = Budget(settings, closed.parent, closed.roster).find_stragglers(closed.totals)
        if late_mask & ~absent_mask:
            raise ValueError("it charges a wait to several workers whose totals it has")
    may_wait = late_mask and requires_all_totals(settings, closed.parent.header.progress)
    max_seconds = min(times.seconds, settings.network.link_timeout_seconds) if may_wait else 0.0
    if times.overtime_seconds > max_seconds:
        raise ValueError(
            f"it claims a wait of {times.overtime_seconds:g} s, above {max_seconds:g} s"
        )
