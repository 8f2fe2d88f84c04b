"""Accusations, and the quarantine that follows from them.

A worker accuses another only on evidence that it has checked itself, and stops dealing with it at
once. The cluster follows when there are more accusers than there can be liars.

Most evidence reaches every worker at the same time. Workers therefore publish in batches of
doubling size, and omit an accusation that `tolerated_count + 1` honest workers have published.
"""

import heapq
from collections import defaultdict

import msgspec
from msgspec import Struct

from gradmesh.decoding import create_checked_decoder
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.bulletins import BulletinBoard
from gradmesh.gossip.messages import Bulletin, BulletinKind, Counter
from gradmesh.protocol import THROTTLE_REASON, AccusationReason

_MAX_STRIKE_COUNT = 6
_MAX_POSITION = 2**31 - 1
# A strike is forgotten when its quarantine has been over for this multiple of its length.
_STRIKE_MEMORY = 4
_MIN_BATCH_SIZE = 64
# There are at most three delayed batches, so all of them publish within one audit period.
_BATCHES_PER_AUDIT_PERIOD = 4


class Accusation(Struct, frozen=True, array_like=True, gc=False):
    reason: AccusationReason
    end_position: Counter
    strike_count: Counter


_decode_accusations = create_checked_decoder(msgspec.msgpack.Decoder(dict[Counter, Accusation]))


class Quarantine:
    """This worker's accusations, and those that the bulletin board has from others.

    Attributes:
        reasons: The quarantined workers, with the reason that most accusers give.
        throttled_workers: Those quarantined or accused by this worker, only for `THROTTLE_REASON`.
    """

    def __init__(self, context: WorkerContext, board: BulletinBoard) -> None:
        self._context = context
        self._board = board
        stored = context.state.accusations
        self._own: dict[int, Accusation] = _decode_accusations(stored) if stored else {}
        self._by_accuser: dict[int, dict[int, Accusation]] = {context.index: {}}
        # The position at which each unpublished accusation of this worker is due.
        self._due_positions = dict.fromkeys(self._own, self._compute_due_position())
        self._next_count_position = 0
        self.reasons: dict[int, AccusationReason] = {}
        self.throttled_workers: set[int] = set()

    @property
    def throttled_members(self) -> set[int]:
        return self.throttled_workers & self._context.membership.members.keys()

    @property
    def fully_quarantined_workers(self) -> set[int]:
        """The quarantined workers that are not throttled, whose data no longer counts."""
        return self.reasons.keys() - self.throttled_workers

    def accuse_worker(self, worker: int, reason: AccusationReason) -> None:
        context, position = self._context, self._context.state.progress.position
        previous = self._own.get(worker)
        is_active = previous is not None and previous.end_position > position
        is_escalation = previous is not None and previous.reason == THROTTLE_REASON != reason
        if worker == context.index or (is_active and not is_escalation):
            return
        base_rounds, strike_count = context.settings.influence.quarantine_rounds, 0
        if previous:
            memory_rounds = _STRIKE_MEMORY * base_rounds << previous.strike_count
            if position < previous.end_position + memory_rounds:
                strike_count = min(previous.strike_count + 1, _MAX_STRIKE_COUNT)
        end_position = min(position + (base_rounds << strike_count), _MAX_POSITION)
        self._own[worker] = Accusation(reason, end_position, strike_count)
        self._due_positions[worker], self._next_count_position = self._compute_due_position(), 0
        context.log_event("accusation", f"worker {worker}: {reason}", is_warning=True)

    def has_accused(self, accuser: int, worker: int) -> bool:
        """Return whether `accuser` has accused `worker` of a lie."""
        accusation = self._by_accuser.get(accuser, {}).get(worker)
        return accusation is not None and accusation.reason != THROTTLE_REASON

    def receive_bulletin(self, bulletin: Bulletin) -> None:
        accusations = _decode_accusations(bulletin.body)
        if len(accusations) > self._batch_size:
            # An honest worker has at most `tolerated_count` recent ones.
            items = accusations.items()
            accusations = dict(heapq.nlargest(self._batch_size, items, lambda i: i[1].end_position))
        if bulletin.author == self._context.index:
            # An earlier start of this worker published them.
            self._own = accusations | self._own
            self._due_positions |= dict.fromkeys(self._by_accuser[bulletin.author], 0)
        self._by_accuser[bulletin.author], self._next_count_position = accusations, 0

    def process_accusations(self) -> set[int]:
        """Publish and count accusations, and return the workers that are newly quarantined."""
        context, position = self._context, self._context.state.progress.position
        if position < self._next_count_position:
            return set()
        if self._own and (body := msgspec.msgpack.encode(self._own)) != context.state.accusations:
            context.state.accusations, context.commits.is_checkpoint_required = body, True
        votes = self._count_votes()
        if self._publish_due_accusations(votes):
            votes = self._count_votes()
        previous, tolerated_count = self.reasons, context.limits.tolerated_count
        self.reasons = {
            worker: _select_reason(reasons, tolerated_count)
            for worker, reasons in votes.items()
            if len(reasons) > tolerated_count
        }
        own = {w: a.reason for w, a in self._own.items() if a.end_position > position}
        ends = (self._own[worker].end_position for worker in own)
        self._next_count_position = min(
            (self._next_count_position, *ends, *self._due_positions.values())
        )
        verdicts = [*own.items(), *self.reasons.items()]
        excluded = {worker for worker, _ in verdicts}
        self.throttled_workers = excluded - {w for w, r in verdicts if r != THROTTLE_REASON}
        context.set_excluded_workers(excluded - {context.index})
        return {
            worker
            for worker, reason in self.reasons.items()
            if worker not in previous or previous[worker] == THROTTLE_REASON != reason
        }

    @property
    def _batch_size(self) -> int:
        """The first batch has `2 * tolerated_count + 1` honest workers."""
        return max(_MIN_BATCH_SIZE, 3 * self._context.limits.tolerated_count + 1)

    def _compute_due_position(self) -> int:
        context, limits = self._context, self._context.limits
        rank = sum(index < context.index for index in context.membership.members)
        interval = min(limits.lead_rounds, limits.audit_rounds // _BATCHES_PER_AUDIT_PERIOD)
        delay = interval * (rank // self._batch_size).bit_length()
        return min(context.state.progress.position + delay, context.end_position) if delay else 0

    def _count_votes(self) -> dict[int, list[AccusationReason]]:
        """Return the reasons in the active published accusations against each worker."""
        position, next_expiry = self._context.state.progress.position, _MAX_POSITION
        votes: dict[int, list[AccusationReason]] = defaultdict(list)
        for accuser in sorted(self._by_accuser.keys() & self._context.membership.members.keys()):
            for worker, accusation in self._by_accuser[accuser].items():
                if accusation.end_position > position:
                    votes[worker].append(accusation.reason)
                    next_expiry = min(next_expiry, accusation.end_position)
        self._next_count_position = next_expiry
        return votes

    def _publish_due_accusations(self, votes: dict[int, list[AccusationReason]]) -> bool:
        """Return whether this worker's bulletin changed."""
        context, position = self._context, self._context.state.progress.position
        published = dict(self._by_accuser[context.index])
        for worker in [w for w, due in self._due_positions.items() if due <= position]:
            del self._due_positions[worker]
            accusation, reasons = self._own[worker], votes.get(worker, [])
            is_lie = accusation.reason != THROTTLE_REASON
            support_count = len(reasons) - is_lie * reasons.count(THROTTLE_REASON)
            if support_count <= 2 * context.limits.tolerated_count:
                published[worker] = accusation
        if published == self._by_accuser[context.index]:
            return False
        self._by_accuser[context.index] = published
        body = msgspec.msgpack.encode(published)
        self._board.publish_bulletin(context.signer, BulletinKind.ACCUSATIONS, body)
        return True


def _select_reason(reasons: list[AccusationReason], tolerated_count: int) -> AccusationReason:
    """Liars alone cannot turn a throttle into a full quarantine."""
    others = [reason for reason in reasons if reason != THROTTLE_REASON]
    if len(others) <= tolerated_count:
        return THROTTLE_REASON
    return max(sorted(set(others)), key=others.count)
