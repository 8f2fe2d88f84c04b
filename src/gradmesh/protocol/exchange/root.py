"""The leader of one term, which decides when each round closes.

A round closes only with a quorum of entries that name this term and the current version. So the
first version of a term continues from one that is at least as new as any that a quorum has synced.
"""

import math
from collections.abc import Callable
from functools import partial

from gradmesh.arrays import Buffer
from gradmesh.protocol.actions import Action, Compute, Log
from gradmesh.protocol.exchange.aggregator import Inbox, sign_own_push
from gradmesh.protocol.exchange.collector import SignatureCollector
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.stepping import RootResult, Stepper
from gradmesh.protocol.exchange.totals import Entry
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.exchange.votes import Report, Votes, select_damaged_workers
from gradmesh.protocol.exchange.waiting import RoundTimer, WaitLimits, has_fresh_totals
from gradmesh.protocol.learning import has_loop_settings
from gradmesh.protocol.membership.admission import LOG_FLAGS
from gradmesh.protocol.membership.certificates import FinalCertificate, list_acknowledgements
from gradmesh.protocol.membership.links import LinkTable
from gradmesh.protocol.membership.roster import (
    create_mask,
    list_indexes,
)
from gradmesh.protocol.status import WaitReason


class Root:
    """After a result, it waits until that version is durable and has become the current one.

    Attributes:
        optimizer_state: What the previous leader has handed over, until the first step loads it.
        untrusted_since: When the start timeout began. It continues in this worker's next term.
        required_mask: The absent workers for which it waits beyond the start timeout.
        wait_reason: Why the current round has not closed.
        deadline: The time at which `poll` must be called again.
        needs_own_gradient: Whether each step takes its settings from this worker's training loop.
        is_source_paused: The result of `Contributor.is_paused`.
        needs_successor: Whether it must resign, because a round waits for its paused loop.
    """

    def __init__(
        self,
        votes: Votes,
        inbox: Inbox,
        stepper: Stepper,
        links: LinkTable,
        handle_result: Callable[[RootResult, float], None],
        handle_final: Callable[[FinalCertificate, float], None],
    ) -> None:
        self._term = term = votes.term
        self._votes = votes
        self._roster = votes.roster
        self._tolerated_count = self._roster.attacker_count * self._roster.is_defended
        self._inbox = inbox
        self._stepper = stepper
        self._settings = stepper.settings
        self._timer: RoundTimer | None = None
        self.collector = SignatureCollector(term, self._roster, links, stepper.signer)
        self._handle_result = handle_result
        self._handle_final = handle_final
        self._closed_version: Version | None = None
        self._closed_count = 0
        self._needs_computing_workers = False
        self._excused_nonces = {0}
        self.untrusted_since = math.inf
        self.required_mask = 0
        self.optimizer_state: Buffer | None = None
        self.wait_reason: WaitReason = "quorum"
        self.deadline = math.inf
        self.needs_own_gradient = has_loop_settings(stepper.optimizer)
        self.is_source_paused = self.needs_successor = False

    @property
    def has_stepped(self) -> bool:
        return self._closed_count > 0

    @property
    def awaited_mask(self) -> int:
        if self.wait_reason == "gradients":
            return self._inbox.refused_mask
        timer = self._timer if self.wait_reason == "stragglers" else None
        return timer.awaited_mask | timer.overdue_mask if timer else 0

    @property
    def overdue_mask(self) -> int:
        return self._timer.overdue_mask if self._timer and self.wait_reason == "stragglers" else 0

    @property
    def missing_mask(self) -> int:
        return self._timer.missing_mask if self._timer and self.wait_reason == "stragglers" else 0

    @property
    def is_round_extended(self) -> bool:
        if self.wait_reason == "gradients":
            return self._needs_computing_workers
        return bool(self._timer and self._timer.is_extended and self.wait_reason == "stragglers")

    @property
    def is_duplicate(self) -> bool:
        """Whether an earlier process of this worker has signed a version of the same term.

        An attacker could claim that of every leader, so a defended job needs the version itself.
        """
        known_id = self._inbox.version.id if self._roster.is_defended else self._inbox.newest_id
        return not self.has_stepped and known_id.term == self._term

    def poll(
        self,
        version: Version,
        connected_mask: int,
        next_term: int | None,
        limits: WaitLimits,
        now: float,
    ) -> list[Action]:
        """`next_term` is a term whose leader is ready to take over, if there is one."""
        self.deadline = math.inf
        if version is self._closed_version:
            if result := self.collector.poll(now):
                self._handle_result(result, now)
            self.deadline = self.collector.deadline
            return []
        pushes, reported_mask = self._inbox.select_pushes()
        self.wait_reason = "gradients" if self._roster.is_quorum(connected_mask) else "quorum"
        has_quorum = self._roster.is_quorum(reported_mask)
        # Any other leader would have to wait for them too.
        self._needs_computing_workers = not (
            has_quorum or self._roster.is_quorum(~limits.computing_mask)
        )
        if not has_quorum or self.is_duplicate:
            return []
        entries = {entry.index: entry for push in pushes for entry in push.entries}
        current = self._votes.list_votes(version, entries)
        # Most workers with rows may hang, while others without rows complete the quorum.
        max_seconds = (
            version.header.compute_seconds + self._settings.network.liveness_timeout_seconds
        )
        is_overdue = now > self._inbox.started_at + max_seconds
        actions: list[Action] = []
        if not (
            self._has_newest_version(version, entries)
            and self._has_trusted_quorum(version, current, entries, now, actions)
            and has_fresh_totals(version, current, 0 if is_overdue else connected_mask)
        ):
            return actions
        lacks_settings = self._lacks_loop_settings(version, entries[self._inbox.index])
        if lacks_settings and self.is_source_paused and self._has_other_candidate():
            self.needs_successor = True
            return actions
        if self._timer is None or self._timer.version is not version:
            self._timer = RoundTimer(self._settings, self._inbox, self._roster, now)
        deadline = self._timer.compute_deadline(entries, connected_mask, limits, now)
        if not self._has_passed(deadline, "stragglers", now):
            return actions
        if lacks_settings:
            self.wait_reason, self._needs_computing_workers = "gradients", True
            return actions
        pushes = sign_own_push(pushes, self._inbox.index, self._stepper.signer)
        entries[self._inbox.index] = pushes[0].entries[0]
        if version.header.is_proposal and self.has_stepped:
            self._certify_proposal(version, entries, now)
            return actions
        self._closed_count, self.wait_reason = self._closed_count + 1, "gradients"
        is_last = self._closed_count >= self._settings.network.reroute_rounds
        # A new term would disconnect an awaited worker, and restart its snapshot's transfer.
        if version.header.progress.idle_count:
            is_last &= limits.awaited_busy_at < self._inbox.started_at
        elif self._timer.awaited_mask & connected_mask:
            is_last &= limits.busy_at < self._inbox.started_at
        closed = ClosedRound(
            self._term,
            version,
            pushes,
            entries,
            connected_mask,
            self._roster,
            self._timer.measure_times(now),
            # A restarted worker needs two versions of one term to catch up.
            next_term if is_last and self._closed_count > 1 else None,
            self._stepper.optimizer.propose_settings(),
        )
        self.collector.add_round(closed, self.optimizer_state, now)
        run = partial(self._stepper.compute_result, closed, self.optimizer_state)
        self._closed_version, self.optimizer_state = version, None
        return [*actions, Compute("optimizer", run, self.collector.add_result)]

    def _lacks_loop_settings(self, version: Version, own: Entry) -> bool:
        """Return whether the step must wait until this worker's loop has run its round."""
        header = version.header
        is_fresh = own.total and header.has_model_of(own.total.version_number)
        return self.needs_own_gradient and not (header.is_proposal or is_fresh)

    def _has_other_candidate(self) -> bool:
        return self._roster.get_leader(self._term + 1) != self._inbox.index

    def _has_newest_version(self, version: Version, entries: dict[int, Entry]) -> bool:
        """The first round waits for a newer version that is on its way up the tree.

        Up to f claims may be false. After a restart, their signers get the start timeout.
        """
        if self.has_stepped:
            return True
        newer_ids = (e.version for e in entries.values() if e.version.supersedes(version.id))
        newer_count = sum(not version.header.excludes_version(i, self._roster) for i in newer_ids)
        return newer_count <= self._tolerated_count

    def _has_trusted_quorum(
        self,
        version: Version,
        votes: list[Entry],
        entries: dict[int, Entry],
        now: float,
        actions: list[Action],
    ) -> bool:
        """A process that has not caught up may have an old disk, so its vote does not count.

        If the others are no quorum, as at a job's first start, it counts once all members have
        reported. After the start timeout, it suffices that a quorum remains without the disks that
        `select_damaged_workers` names.
        """
        roster = self._roster
        trusted_mask = create_mask(entry.index for entry in votes if self._is_trusted(entry))
        if roster.is_quorum(trusted_mask) and not self._votes.is_amended(version):
            self.untrusted_since = math.inf
            return True
        if not roster.is_quorum(create_mask(entry.index for entry in votes)):
            return False
        reports = self._votes.list_reports(version, entries)
        restarted = [report for report in reports if not self._is_trusted(report)]
        restarted_mask = create_mask(report.index for report in restarted)
        find_required_workers = partial(self._votes.find_required_workers, version, reports)
        if absent_mask := find_required_workers(lambda _: restarted_mask):
            self.untrusted_since = min(self.untrusted_since, now)
            timeout = self._settings.network.start_timeout_seconds
            if restarted and not self._has_passed(self.untrusted_since + timeout, "start", now):
                return False
            distrust = partial(select_damaged_workers, version, restarted)
            if required_mask := find_required_workers(distrust):
                self.wait_reason, self.required_mask = "recovery", required_mask
                return False
            message = (
                f"workers {list_indexes(absent_mask)} did not report within {timeout:g} s; the "
                "others are enough to have every published round, and continue"
            )
            actions.append(Log("start_timeout", message, is_warning=True))
        self._excused_nonces.update(report.nonce & ~LOG_FLAGS for report in restarted)
        self.untrusted_since = math.inf
        return True

    def _is_trusted(self, report: Report) -> bool:
        return report.nonce & ~LOG_FLAGS in self._excused_nonces

    def _has_passed(self, deadline: float, reason: WaitReason, now: float) -> bool:
        if now < deadline:
            self.deadline, self.wait_reason = deadline, reason
        return now >= deadline

    def _certify_proposal(self, version: Version, entries: dict[int, Entry], now: float) -> None:
        signer = self._stepper.signer
        valid = list_acknowledgements(version.header, entries.values(), signer)
        if self._roster.is_quorum(create_mask(entry.index for entry in valid)):
            self._closed_version = version
            self._handle_final(FinalCertificate(version.header, valid), now)
