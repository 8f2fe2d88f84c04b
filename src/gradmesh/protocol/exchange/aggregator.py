"""The inner nodes of the push tree. A leaf is an aggregator with only its own push."""

import dataclasses
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from gradmesh.protocol.actions import Compute
from gradmesh.protocol.exchange.exclusions import Exclusions
from gradmesh.protocol.exchange.pacing import Pacer
from gradmesh.protocol.exchange.schedule import has_rolled_back
from gradmesh.protocol.exchange.summing import compute_sum
from gradmesh.protocol.exchange.totals import Entry, Push, Total
from gradmesh.protocol.exchange.versions import NO_VERSION_ID, Version, VersionId
from gradmesh.protocol.membership.roster import Roster, create_mask, list_indexes
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import Signer, sign_struct

# A push stays in the sum for this many rounds after its own, unless a newer one replaces it.
# So the leader need not wait for a distant site in every round.
HOLD_ROUNDS = 8
_FIRST_GRACE_FACTOR = 3


def is_recent_version(version_id: VersionId, current: Version) -> bool:
    """Return whether a push for `version_id` may count in the round of `current`."""
    return version_id.number >= current.header.model_number - HOLD_ROUNDS


@dataclass(frozen=True, slots=True)
class _HeldPush:
    """`masks` has the workers of `push`, by the version that their entries name.

    `fallback` is the push that a calibration has replaced. It counts again when that expires, or a
    child that is always late would miss the round after each calibration.
    """

    push: Push
    mask: int
    masks: dict[VersionId, int]
    newest_id: VersionId
    fallback: "_HeldPush | None"

    def get_version_id(self, index: int) -> VersionId:
        """Return the version that the entry of worker `index` names."""
        ids = (version_id for version_id, mask in self.masks.items() if mask >> index & 1)
        return next(ids, NO_VERSION_ID)


class Inbox:
    """The latest push of each child in one term, and the worker's own.

    Attributes:
        newest_id: The newest version that any push has named.
        change_count: Rises whenever a push arrives or a child leaves.
        refused_mask: The workers in a push that does not count, because its sender failed a check.
        needs_validation: Whether the totals of this round must have a validation loss of `version`.
    """

    def __init__(self, index: int, version: Version, pacer: Pacer) -> None:
        self.index = index
        self.version = version
        self.newest_id = version.id
        self.change_count = self.refused_mask = 0
        self.needs_validation = False
        self.pacer = pacer
        self.exclusions = Exclusions()
        self._held: dict[int, _HeldPush] = {}
        self._rollback_number = 0

    @property
    def started_at(self) -> float:
        """When this worker got `version`."""
        return self.pacer.started_at

    def expect_all_workers(self) -> None:
        """A term's first round has no earlier pushes to use, so it waits longer."""
        self.pacer.grace_seconds *= _FIRST_GRACE_FACTOR

    def start_round(self, version: Version) -> None:
        if has_rolled_back(self.version.header.progress, version.header.progress):
            self._rollback_number = version.header.model_number
        self.version = version
        previous, self._held = self._held, {}
        for sender, held in previous.items():
            self._hold_push(sender, held)
        self._release_owners()

    def _release_owners(self) -> None:
        """A sender that no longer has a worker must not keep it out of the other sums."""
        owners = {
            index: owner
            for index, owner in self.exclusions.owners.items()
            if owner in self._held
            and is_recent_version(self._held[owner].get_version_id(index), self.version)
        }
        self.exclusions = self.exclusions._replace(owners=owners)

    def exclude_workers(self, mask: int) -> None:
        """Leave out the pushes with a worker in `mask`, which the parent has announced."""
        if mask != self.exclusions.inherited_mask:
            self.exclusions = self.exclusions._replace(inherited_mask=mask)
            self.change_count += 1

    def keep_children(self, children: Collection[int]) -> None:
        for child in [i for i in self._held if i != self.index and i not in children]:
            self.remove_child(child)

    def remove_child(self, child: int) -> None:
        self._held.pop(child, None)
        self._release_owners()
        self.pacer.forget_sender(child)
        self.change_count += 1

    def refuse_push(self, push: Push) -> None:
        self.refused_mask |= create_mask(entry.index for entry in push.entries)

    def add_push(self, push: Push, now: float) -> None:
        masks: dict[VersionId, int] = {}
        mask = 0
        for entry in push.entries:
            masks[entry.version] = masks.get(entry.version, 0) | 1 << entry.index
            mask |= 1 << entry.index
        sender, newest_id = push.entries[0].index, max(masks)
        self.refused_mask &= ~mask
        previous = self._held.pop(sender, None)
        if previous is None or newest_id != previous.newest_id:
            self.pacer.record_delay(newest_id, now)
        self.pacer.record_arrival(push, masks.get(self.version.id, 0).bit_count(), now)
        fallback = (previous.fallback or previous) if previous and push.has_calibration() else None
        held = _HeldPush(push, mask, masks, newest_id, fallback)
        self._assign_duplicates(sender, held)
        self._hold_push(sender, held)
        if self.exclusions.owners:
            self._release_owners()
        self.newest_id = max(self.newest_id, newest_id)
        self.change_count += 1

    def select_pushes(self) -> tuple[list[Push], int]:
        """Return pushes that count no worker twice, and who in them has reported for this round.

        The own push is the first, and without it there is none. Of two pushes with the same
        worker, the one with more reports counts, or else the newer, or else the later one.
        """
        pushes: list[Push] = []
        mask, reported_mask = self.exclusions.inherited_mask, 0
        if own := self._held.get(self.index):
            for held in (own, *sorted(self._held.values(), key=self._rank_push)[::-1]):
                if not pushes or not held.mask & mask:
                    pushes.append(held.push)
                    mask |= held.mask
                    reported_mask |= held.masks.get(self.version.id, 0)
        return pushes, reported_mask

    def _rank_push(self, held: _HeldPush) -> tuple[int, VersionId]:
        return held.masks.get(self.version.id, 0).bit_count(), held.newest_id

    def _assign_duplicates(self, sender: int, held: _HeldPush) -> None:
        """An owner stays while it has the worker, so a duplicate causes only one repeated sum."""
        owners = dict(self.exclusions.owners)
        for other_sender, other in self._held.items():
            for index in list_indexes(held.mask & other.mask):
                has_moved = held.get_version_id(index) >= other.get_version_id(index)
                owners.setdefault(
                    index, sender if has_moved and index != self.index else other_sender
                )
        self.exclusions = self.exclusions._replace(owners=owners)

    def _hold_push(self, sender: int, held: _HeldPush) -> None:
        """Drop a push that is too old, or has a total that the round cannot use."""
        version, entries = self.version, held.push.entries
        if is_recent_version(held.newest_id, version) and all(
            self._is_reusable(entry, entry.total)
            for entry in entries
            if entry.total and entry.version < version.id
        ):
            self._held[sender] = held
        elif held.fallback:
            self._hold_push(sender, held.fallback)
        elif sender == self.index:
            vote = Push((replace(entries[0], total=None),), None)
            self._held[sender] = dataclasses.replace(held, push=vote)

    def _is_reusable(self, entry: Entry, total: Total) -> bool:
        """A total must not be superseded, be an earlier calibration, or lack a due validation."""
        header = self.version.header
        if total.weight and total.version_number < self._rollback_number:
            return False
        if self.needs_validation and total.weight and not header.has_model_of(total.version_number):
            return False
        is_outdated = total.is_calibration and not header.has_model_of(entry.version.number)
        return total.is_adjacent_to(self.version.get_step_index(entry.index)) and not is_outdated


def sign_own_push(pushes: list[Push], parent: int, signer: Signer) -> list[Push]:
    entry = sign_struct(signer, replace(pushes[0].entries[0], parent=parent))
    return [replace(pushes[0], entries=(entry,)), *pushes[1:]]


class Aggregator:
    """Sums an inbox when the whole subtree has reported, or else at the end of a grace period.

    Attributes:
        deadline: The time at which `poll` must be called again.
    """

    def __init__(
        self,
        inbox: Inbox,
        signer: Signer,
        roster: Roster,
        settings: ProtocolSettings,
        send_push: Callable[[Push, tuple[Push, ...]], None],
    ) -> None:
        self._inbox = inbox
        self._signer = signer
        self._roster = roster
        self._settings = settings
        self._send_push = send_push
        self._sent_content: object = None
        self._sent_coverage: object = None
        self._sent_at = -math.inf
        self._sent_number = inbox.version.id.number
        self._is_summing = False
        self.deadline = math.inf

    def poll(self, parent: int | None, subtree_mask: int, now: float) -> Compute[Push] | None:
        inbox, self.deadline = self._inbox, math.inf
        content = (parent, inbox.change_count)
        if parent is None or self._is_summing or content == self._sent_content:
            return None
        pushes, reported_mask = inbox.select_pushes()
        if not pushes:
            return None
        coverage = (parent, inbox.version.id, reported_mask, pushes[0].entries[0].total)
        deadline = self._compute_grace_end()
        missing_mask = subtree_mask & ~(reported_mask | inbox.exclusions.inherited_mask)
        if now < deadline and (missing_mask or coverage == self._sent_coverage):
            self.deadline = deadline
            return None
        self._sent_content, self._sent_coverage, self._sent_at = content, coverage, now
        self._sent_number = inbox.version.id.number
        pushes = sign_own_push(pushes, parent, self._signer)
        if len(pushes) == 1:
            self._send_push(pushes[0], ())
            return None
        self._is_summing = True
        run = partial(compute_sum, pushes, inbox.version, self._roster, self._settings)
        held_seconds = max(0.0, now - inbox.pacer.find_median_arrival())
        return Compute("vectors", run, partial(self._finish_sum, tuple(pushes), held_seconds))

    def _compute_grace_end(self) -> float:
        """Each version restarts the wait, so it also ends once a round has passed without a sum."""
        pacer = self._inbox.pacer
        if self._inbox.version.id.number > self._sent_number + 1:
            return -math.inf
        end = max(pacer.started_at, self._sent_at) + pacer.grace_seconds
        latest_end = pacer.compute_latest_end()
        return min(end, latest_end) if self._sent_at < latest_end else end

    def _finish_sum(
        self, inputs: tuple[Push, ...], held_seconds: float, push: Push, _: float
    ) -> None:
        self._is_summing = False
        self._send_push(replace(push, held_seconds=held_seconds), inputs)
