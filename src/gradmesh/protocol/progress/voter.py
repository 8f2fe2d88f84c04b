"""Casts a worker's votes once they are durable, and knows when its process can be trusted.

A start may be on an old or empty disk. An entry that lists the process's incarnation was created
after that start, and its commitment shows that a quorum was still in its term afterwards. The log
then has everything that earlier processes of the worker have voted for.
"""

from typing import NamedTuple

from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.weights import list_member_statuses
from gradmesh.protocol.reduce.inbox import Inbox
from gradmesh.protocol.wire.entries import CheckpointId, EntryId
from gradmesh.protocol.wire.pushes import Contribution, Vote
from gradmesh.protocol.wire.records import LogCondition
from gradmesh.protocol.wire.vectors import Vector

_MAX_FINDING_COUNT = 4


class _PendingVote(NamedTuple):
    synced_count: int
    vote: Vote
    vector: Vector | None


class Voter:
    """`loss` is that of the latest total, and `pushed_head` the entry for which it was pushed."""

    def __init__(
        self,
        job_log: JobLog,
        condition: LogCondition,
        incarnation: int,
        start_version: int,
        loss: float,
    ) -> None:
        self._job_log = job_log
        self._committer = committer = job_log.committer
        self._incarnation = incarnation
        self.start_version = start_version
        if condition != "intact":
            committer.update_state(is_trusted=False, is_new=condition == "new")
        self._was_trusted = committer.hard_state.is_trusted
        self._recovered_round = job_log.state.plan.round
        self._max_voted_round = max(self._recovered_round, committer.hard_state.min_round)
        self._listing: EntryId | None = None
        self._vote: Vote | None = None
        self._pending: list[_PendingVote] = []
        self._logged: Contribution | None = None
        self.is_starting = True
        self.pushed_head: EntryId | None = None
        self.loss = loss

    @property
    def is_trusted(self) -> bool:
        committer = self._committer
        is_durable = committer.synced_count > 0 and committer.durable_state.is_trusted
        return committer.hard_state.is_trusted and (self._was_trusted or is_durable)

    def handle_head(self, membership: Membership) -> str | None:
        """Return a finding if the new head shows that the disk had lost commits."""
        state, committer = self._job_log.state, self._committer
        if not (header := state.header):
            return None
        if self.is_starting and self._has_foreign_vote():
            self._was_trusted = False
            committer.update_state(is_trusted=False, is_new=False)
        if self._vote and self._vote.head == header.parent:
            self.is_starting &= not state.voter_mask >> self._job_log.owner.index & 1
        if committer.hard_state.is_trusted:
            return None
        if self._listing and header.term == self._listing.term:
            if header.committed_index >= self._listing.index:
                committer.update_state(is_trusted=True)
                committer.request_sync()
        elif self._incarnation in header.incarnations:
            is_first, self._listing = self._listing is None, state.entry
            return self._find_lost_commits(header.parent.index, membership) if is_first else None
        return None

    def cast_vote(
        self,
        term: int,
        head: EntryId,
        contribution: Contribution | None,
        reports: tuple[CheckpointId, ...],
    ) -> None:
        committer, state = self._committer, self._committer.hard_state
        total, vector = (contribution.total, contribution.vector) if contribution else (None, None)
        incarnation = 0 if state.is_trusted else self._incarnation
        vote = Vote(
            term,
            head,
            0,
            total,
            incarnation,
            state.is_new,
            reports,
            self.is_starting,
            start_version=self.start_version,
        )
        # A report alone is not worth a second transfer of the vector.
        previous = self._vote
        is_same_round = previous and (previous.term, previous.head) == (term, head)
        if vote == previous or (previous and is_same_round and total and previous.total is total):
            return
        if contribution and contribution is not self._logged:
            self._logged, self.loss = contribution, contribution.total.loss
            committer.write_contribution(contribution)
        self._max_voted_round = max(self._max_voted_round, self._job_log.state.plan.round)
        self._vote, synced_count = vote, committer.request_sync()
        self._pending = [item for item in self._pending if item.synced_count < synced_count]
        self._pending.append(_PendingVote(synced_count, vote, vector))

    def release_votes(self, inbox: Inbox, now: float) -> None:
        """A vote enters the inbox, and so can be sent, only once it is durable."""
        while self._pending and self._pending[0].synced_count <= self._committer.synced_count:
            _, vote, vector = self._pending.pop(0)
            inbox.add_own_vote(vote, vector, now)
            if vote.total:
                self.pushed_head = vote.head

    def _has_foreign_vote(self) -> bool:
        """Return whether the log has a vote from another copy of the disk, as after a move."""
        rounds, index = self._job_log.state.ledger.workers["voted_round"], self._job_log.owner.index
        return bool(index < len(rounds) and rounds[index] > self._max_voted_round)

    def _find_lost_commits(self, index: int, membership: Membership) -> str | None:
        """Entry `index` precedes the first one that has a vote of this process."""
        state, committer = self._job_log.states.get(index), self._committer
        for member in list_member_statuses(state.ledger, membership) if state else ():
            if member.index == self._job_log.owner.index and member.round > self._recovered_round:
                message = (
                    f"it pushed in round {member.round}, but its log ended in round "
                    f"{self._recovered_round}"
                )
                findings = (*committer.hard_state.findings, message)
                committer.update_state(findings=findings[-_MAX_FINDING_COUNT:])
                return message
        return None
