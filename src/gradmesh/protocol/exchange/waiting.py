"""How long the leader waits for the last workers of a round that could already close."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from gradmesh.protocol.exchange.aggregator import Inbox
from gradmesh.protocol.exchange.pacing import GRACE_FACTOR
from gradmesh.protocol.exchange.schedule import compute_remaining_budget, lacks_worker
from gradmesh.protocol.exchange.tally import Presence, get_presence_mask
from gradmesh.protocol.exchange.totals import Entry
from gradmesh.protocol.exchange.versions import Progress, Version
from gradmesh.protocol.membership.roster import TERMS_PER_VERSION, create_mask
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.status import WaitReason


class RoundTimer:
    """The deadlines of the rounds of one term, and the times that they add to the progress."""

    def __init__(
        self,
        settings: ProtocolSettings,
        term: int,
        member_mask: int,
        inbox: Inbox,
        get_version_time: Callable[[], float],
    ) -> None:
        self._settings = settings
        self._term = term
        self._member_mask = member_mask
        self._inbox = inbox
        self._get_version_time = get_version_time
        self._ready_at = math.inf
        self._previous_mask: int | None = None

    def compute_wait(
        self, version: Version, entries: dict[int, Entry], connected_mask: int, now: float
    ) -> tuple[float, WaitReason]:
        """Return the time until which the round of `version` stays open, and the reason."""
        self._ready_at = min(self._ready_at, now)
        header, settings = version.header, self._settings
        if header.is_proposal:
            return now, "stragglers"
        reported_mask = create_mask(i for i in entries if entries[i].version == version.id)
        grace_end = self._compute_grace_end(version)
        # A new term must not restart a wait, or frequent elections would make it endless.
        waited_seconds = self._inbox.started_at - self._get_version_time()
        budget_seconds = compute_remaining_budget(settings, header.progress) - waited_seconds
        budget_end = grace_end + max(0.0, budget_seconds)
        # The workers of the previous round may be reconnecting, above all in a term's first round.
        expected_mask = connected_mask | self._get_previous_mask(version)
        required_mask = 0 if header.max_age else expected_mask & ~reported_mask
        if header.progress.repeated_rounds:
            # A repeat that left a worker out would have to be repeated.
            required_mask |= expected_mask & ~create_mask(i for i in entries if entries[i].total)
        end = grace_end if expected_mask & ~reported_mask else now
        if required_mask & connected_mask:
            end = budget_end
        elif required_mask:
            end = min(budget_end, grace_end + settings.network.link_timeout_seconds)
        if (
            now < end
            or header.progress.position < settings.rounds
            or not lacks_worker(version.state.tally, connected_mask, self._member_mask)
        ):
            return end, "stragglers"
        absent_seconds = header.progress.elapsed_seconds - header.progress.departure_seconds
        end = self._get_version_time() + settings.network.start_timeout_seconds - absent_seconds
        return min(end, budget_end), "restart"

    def close_round(self, version: Version, connected_mask: int, now: float) -> Progress:
        """Return the progress of `version`, with the times of its round."""
        progress, seconds = version.header.progress, now - self._inbox.started_at
        overtime = seconds if progress.repeated_rounds else now - self._compute_grace_end(version)
        elapsed_seconds = progress.elapsed_seconds + seconds
        # An added member gets as long to start as a killed one gets to restart.
        is_amended = version.header.term // TERMS_PER_VERSION < self._term // TERMS_PER_VERSION
        has_departure = is_amended or self._get_previous_mask(version) & ~connected_mask
        self._ready_at, self._previous_mask = math.inf, connected_mask
        return replace(
            progress,
            elapsed_seconds=elapsed_seconds,
            overtime_seconds=progress.overtime_seconds + max(0.0, overtime),
            departure_seconds=elapsed_seconds if has_departure else progress.departure_seconds,
            departure_position=progress.position if has_departure else progress.departure_position,
        )

    def _get_previous_mask(self, version: Version) -> int:
        if self._previous_mask is None:
            return get_presence_mask(version.state.tally, Presence.CONTRIBUTING) & self._member_mask
        return self._previous_mask

    def _compute_grace_end(self, version: Version) -> float:
        """A round that is late for all workers gets a grace period too, but a bounded one."""
        inbox, timeout = self._inbox, self._settings.network.liveness_timeout_seconds
        seconds = min(self._ready_at - inbox.started_at, version.header.compute_seconds + timeout)
        late_end = self._ready_at + (GRACE_FACTOR - 1) * seconds
        end = max(inbox.started_at + inbox.pacer.grace_seconds, late_end)
        return max(self._ready_at, min(end, inbox.pacer.compute_latest_end()))
