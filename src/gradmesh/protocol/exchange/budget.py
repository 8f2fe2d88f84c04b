"""The time that late workers may cost, in waits and in repeated rounds.

They share one budget, and each has a reserve that no other can spend. All tolerated attackers
together can use less than 1.5 times the shared budget, which is the job's regular time, and all
workers twice the shared budget. Long rollbacks can add the job's regular time once. Each amendment
renews all but the reserves, because it can require a rollback of the whole job. A rollback at the
last round has a separate limit.
journal/applied-weights.md compares the alternatives.
"""

import numpy as np
from numpy.typing import NDArray

from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.tally import (
    WEIGHT_TOLERANCE,
    Presence,
    find_missing_workers,
    resize_tally,
)
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.roster import Roster, create_mask, list_indexes
from gradmesh.protocol.settings import ProtocolSettings

_SHARED_FRACTION = 2 / 3
_MIN_SHARED_START_TIMEOUTS = 3
# Repeats and long waits leave this part of a reserve for the short waits of the last rounds.
_KEPT_RESERVE_FRACTION = 0.25
# At the last round, a worker whose presence has recovered needs no budget for a rollback, if all
# repeated rounds then stay within this multiple of the job's.
_MAX_REPEAT_FACTOR = 2
_MAX_REPEAT_START_TIMEOUTS = 30
# Each reuse of a total repeats its sampling noise, and the tally counts it as a contribution. This
# age suffices at a third of the typical speed. The leader waits for a slower worker.
_MAX_AGE_ROUNDS = 4


class Budget:
    """What remains at one version, and which workers the round must wait for.

    Attributes:
        tally: That of the version, with a row for each member.
        round_seconds: The mean time of a round without waits.
        renewed_seconds: The value of `overtime_seconds` after a renewal.
        overtime_seconds: `Progress.overtime_seconds`, after its renewal by an amendment.
        shared_seconds: What remains of the shared part.
        seconds: What each row of the tally may still cost.
        spare_seconds: The part of that which repeats and idle versions may use.
    """

    def __init__(self, settings: ProtocolSettings, version: Version, roster: Roster) -> None:
        self._settings = settings
        self._header = version.header
        self._member_mask = roster.mask
        progress, tally = version.header.progress, version.state.tally
        self.tally = tally = resize_tally(tally, roster.mask.bit_length())
        # The time since the latest step or rollback, as idle versions charge it.
        self._idle_seconds = float(min(version.state.tally["silent_seconds"].tolist(), default=0))
        self.round_seconds = progress.regular_seconds / max(1, version.header.number)
        step_count = int(tally["total_count"].max()) - progress.repeated_rounds
        round_count = max(step_count, settings.rounds - progress.skipped_rounds)
        self._free_rounds = max(0, round_count - progress.repeated_rounds)
        self._final_rollback_rounds = _MAX_REPEAT_FACTOR * round_count - progress.repeated_rounds
        # `repeated_rounds` cannot be reset, so the used free rounds become a credit.
        self.renewed_seconds = (self._free_rounds - round_count) * self.round_seconds
        is_amended = roster.membership.version > version.header.membership_version
        self.overtime_seconds = self.renewed_seconds if is_amended else progress.overtime_seconds
        shared_limit = max(
            _SHARED_FRACTION * self.round_seconds * round_count,
            _MIN_SHARED_START_TIMEOUTS * settings.network.start_timeout_seconds,
        )
        if roster.is_defended:
            reserve_seconds = shared_limit / (2 * roster.attacker_count - 1)
            max_silent_seconds = shared_limit / _MIN_SHARED_START_TIMEOUTS
        else:
            shared_limit = reserve_seconds = max_silent_seconds = 2 * shared_limit
        self.shared_seconds = shared_limit - self.overtime_seconds
        seconds = np.maximum(self.shared_seconds, reserve_seconds - tally["overtime_seconds"])
        seconds = seconds.clip(max=self.shared_seconds + shared_limit)
        self._max_repeat_seconds = (
            _MAX_REPEAT_START_TIMEOUTS * settings.network.start_timeout_seconds
        )
        # The job can end without a worker that the last part omits, so that timeout is longer.
        last_part_seconds = schedule.count_last_part_rounds(settings) * self.round_seconds
        self._max_hung_seconds = max(self._max_repeat_seconds, last_part_seconds)
        max_silent_seconds = min(max_silent_seconds, self._max_hung_seconds)
        is_silent = tally["presence"] == Presence.CONNECTED.value
        is_hanging = is_silent & (tally["silent_seconds"] > max_silent_seconds)
        self.seconds: NDArray[np.float64] = np.where(is_hanging, 0, seconds.clip(0))
        self.spare_seconds = self.seconds - _KEPT_RESERVE_FRACTION * reserve_seconds

    def select_members(self, is_selected: NDArray[np.bool_]) -> int:
        return create_mask(np.flatnonzero(is_selected).tolist()) & self._member_mask

    def count_affordable_rounds(self) -> NDArray[np.int64]:
        rounds = self.spare_seconds / max(self.round_seconds, 1e-9)
        return rounds.clip(0, self._settings.rounds).astype(np.int64)

    def count_rollback_rounds(self) -> NDArray[np.int64]:
        """A worker may have missed the whole job, so a rollback can exceed its budget by that."""
        counts = self.count_affordable_rounds()
        counts = np.where(counts > 0, counts + self._free_rounds, 0)
        is_last_round = self._header.progress.position == self._settings.rounds
        has_recovered = self.tally["recent_absence"] <= WEIGHT_TOLERANCE
        return counts.clip(min=self._final_rollback_rounds * (has_recovered & is_last_round))

    def count_charged_rounds(self, rollback_rounds: int, is_late: NDArray[np.bool_]) -> int:
        """If it can, a long rollback leaves its workers half of their budget for later faults."""
        max_count = int(self.count_affordable_rounds()[is_late].min())
        count = max(rollback_rounds - self._free_rounds, -(-max_count // 2))
        return min(count, rollback_rounds, max_count)

    def find_stragglers(self, totals: dict[int, Total]) -> int:
        """The last part needs a fresh total from each member.

        A repeat needs any total from each worker of the latest step or rollback.
        """
        header, progress = self._header, self._header.progress
        must_be_fresh = schedule.requires_fresh_totals(self._settings, progress.position)
        if not schedule.requires_all_totals(self._settings, progress):
            return 0
        oldest_number = header.model_number if must_be_fresh else 0
        mask = create_mask(i for i in totals if totals[i].version_number >= oldest_number)
        is_present = self.tally["absent_rounds"] == 0
        if must_be_fresh:
            is_awaited = ~(is_present & self._has_timed_out(self._max_hung_seconds))
        else:
            is_awaited = is_present & (self._idle_seconds < self._max_repeat_seconds)
        return self.select_members(is_awaited & ~self.tally["is_empty"]) & ~mask

    def find_timed_out_workers(self) -> int:
        """Return those that a repeated round awaits only while a transfer is in progress."""
        if schedule.requires_fresh_totals(self._settings, self._header.progress.position):
            return 0
        timeout_seconds = self._settings.network.start_timeout_seconds
        return self.select_members(self._has_timed_out(timeout_seconds))

    def _has_timed_out(self, timeout_seconds: float) -> NDArray[np.bool_]:
        """It grows by what a worker has cost before, so it soon covers a recurring pause."""
        earlier_seconds = (self.tally["overtime_seconds"] - self._idle_seconds).clip(0)
        has_timed_out: NDArray[np.bool_] = self._idle_seconds >= timeout_seconds + earlier_seconds
        return has_timed_out

    def find_restarting_workers(self, connected_mask: int) -> int:
        """Return those that the result would name, until they are absent for the start timeout."""
        if self._header.progress.position < self._settings.rounds:
            return 0
        is_recent = self.tally["silent_seconds"] < self._settings.network.start_timeout_seconds
        missing = find_missing_workers(self.tally, list_indexes(self._member_mask))
        return create_mask(i for i in missing if is_recent[i]) & self._member_mask & ~connected_mask

    def compute_max_age(self, position: int) -> int:
        """Return 0 in the last part, unless an old total is all that some worker can afford."""
        seconds = self.spare_seconds[self.tally["presence"] != Presence.ABSENT.value]
        is_affordable = (seconds > self._settings.network.link_timeout_seconds).all()
        if is_affordable and schedule.requires_fresh_totals(self._settings, position):
            return 0
        return _MAX_AGE_ROUNDS
