"""The workers that must have reported before a term may continue from a version.

Any quorum of any membership since that version may have published later rounds. So the reports
must be a quorum of each of those memberships, also without the disks that may have lost commits.
"""

from collections.abc import Callable, Iterable, Sequence

from gradmesh.protocol.exchange.totals import Entry
from gradmesh.protocol.exchange.versions import NO_VERSION_ID, Version
from gradmesh.protocol.membership.admission import (
    INCOMPLETE_LOG_FLAG,
    LOST_LOG_FLAG,
    get_amendment_count,
)
from gradmesh.protocol.membership.reports import StateReport
from gradmesh.protocol.membership.roster import (
    Rosters,
    count_attackers,
    create_mask,
    is_quorum_of,
    list_indexes,
)
from gradmesh.protocol.signatures import Signer, has_valid_signature

Report = Entry | StateReport


class Votes:
    """Counts the entries and the reports of one term. `get_reports` returns verified ones."""

    def __init__(
        self,
        term: int,
        rosters: Rosters,
        signer: Signer,
        get_reports: Callable[[], Iterable[StateReport]],
    ) -> None:
        self.term = term
        self.roster = rosters.get_roster(term)
        self._rosters = rosters
        self._signer = signer
        self._get_reports = get_reports
        self._verified_entries: dict[int, Entry] = {}

    def list_votes(self, version: Version, entries: dict[int, Entry]) -> list[Entry]:
        """Return the entries that name `version`."""
        votes = [entry for entry in entries.values() if entry.version == version.id]
        return self._select_authentic(version, votes)

    def list_reports(self, version: Version, entries: dict[int, Entry]) -> list[Report]:
        """Return the statements of the workers that have synced nothing newer than `version`."""
        named = [entry for entry in entries.values() if entry.version != NO_VERSION_ID]
        reports: list[Report] = [*self._get_reports(), *self._select_authentic(version, named)]
        return list({r.index: r for r in reports if not r.version.supersedes(version.id)}.values())

    def is_amended(self, version: Version) -> bool:
        return version.header.membership_version < self.roster.membership.version

    def find_required_workers(
        self, version: Version, reports: Sequence[Report], distrust: Callable[[int], int]
    ) -> int:
        """Return the absent workers that may have published rounds which `version` lacks.

        Args:
            distrust: Maps the members of a membership to the reporters whose logs may be old.
        """
        first_version = version.header.membership_version
        reported_mask, required_mask = create_mask(report.index for report in reports), 0
        waived_mask = self._find_waived_workers(first_version, reports)
        lost_mask = create_mask(report.index for report in reports if report.nonce & LOST_LOG_FLAG)
        member_masks = self._rosters.list_member_masks(first_version, self.term)
        # The empty log of an added worker, or of any before the first version, shows no loss.
        trained_mask = member_masks[0] if version.id.number else 0
        for member_mask in member_masks:
            absent_mask = member_mask & ~reported_mask & ~waived_mask
            distrusted_mask = distrust(member_mask)
            if not absent_mask & self.roster.mask:
                # Nobody expects a removed worker, so the rule after the start timeout applies.
                restarted = [r for r in reports if (distrusted_mask & trained_mask) >> r.index & 1]
                damaged_mask = select_damaged_workers(version, restarted, member_mask)
                distrusted_mask = lost_mask | damaged_mask
            if not is_quorum_of(reported_mask & ~distrusted_mask, member_mask):
                required_mask |= absent_mask
        return required_mask

    def _find_waived_workers(self, first_version: int, reports: Sequence[Report]) -> int:
        """A member's waiver is void if a reporter started with it, also after a later removal.

        That reporter may have lost the versions that followed, and the member may have returned.
        """
        roster, list_waived_workers = self.roster, self.roster.membership.list_waived_workers
        # The operator restarts a removed worker for the sake of its intact log.
        reports = [r for r in reports if r.index in roster.members or r.nonce & INCOMPLETE_LOG_FLAG]
        counts = sorted(get_amendment_count(report.nonce) for report in reports)
        honest_counts = counts[: len(counts) - roster.attacker_count * roster.is_defended]
        reporters = {report.index for report in reports}
        waived_mask = create_mask(
            list_waived_workers(max([first_version, *honest_counts]), reporters)
        )
        member_masks = self._rosters.list_member_masks(first_version, self.term)
        for version, member_mask in enumerate(member_masks[1:], first_version):
            waived_mask |= create_mask(list_waived_workers(version)) & ~member_mask & ~roster.mask
        return waived_mask

    def _select_authentic(self, version: Version, entries: list[Entry]) -> list[Entry]:
        """Verify them all in a term's first round: forged ones could hide a final version."""
        if self.term == version.header.term or not self.roster.is_defended:
            return entries
        return list(filter(self._is_authentic, entries))

    def _is_authentic(self, entry: Entry) -> bool:
        if self._verified_entries.get(entry.index) is not entry:
            is_leader = entry.index == self.roster.get_leader(self.term)
            if not (is_leader or has_valid_signature(self._signer, entry.index, entry)):
                return False
            self._verified_entries[entry.index] = entry
        return True


def select_damaged_workers(version: Version, restarted: Sequence[Report], member_mask: int) -> int:
    """Return the worst choice of damaged disks that a job tolerates among restarted processes.

    An empty or corrupt log is evident. Before the first version, only a kit can show that it is not
    new. A restored one is not evident, so `f` of the others count as restored, and at least one.
    The lowest index can break a tie.
    """
    flag = INCOMPLETE_LOG_FLAG if version.id.number else LOST_LOG_FLAG
    incomplete_mask = create_mask(report.index for report in restarted if report.nonce & flag)
    other_mask = create_mask(report.index for report in restarted) & member_mask & ~incomplete_mask
    restored_count = max(1, count_attackers(member_mask.bit_count()))
    return incomplete_mask | create_mask(list_indexes(other_mask)[:restored_count])
