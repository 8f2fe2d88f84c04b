"""Errors that a restart would repeat, such as a divergence, and the end of a job that they cause.

One such worker may only have a bad shard, so the others exit only if they cannot continue.
"""

from collections.abc import Iterable

from msgspec import Struct

from gradmesh.errors import DivergenceError, InputError
from gradmesh.protocol.exchange.tally import get_listed_mask
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.members import WorkerIndex
from gradmesh.protocol.membership.roster import Roster, create_mask, list_indexes
from gradmesh.protocol.settings import Count
from gradmesh.protocol.signatures import Signature, Signer, has_valid_signature, sign_struct

# No total is this old, so a worker that is listed this many versions after its notice runs again.
_RECOVERY_VERSION_COUNT = 128


class FailureNotice(Struct, frozen=True, array_like=True):
    """Worker `index` exits at version `number`, with a DivergenceError or else an InputError."""

    index: WorkerIndex
    number: Count
    is_divergence: bool
    signature: Signature = b""


class FailureTracker:
    """Holds the latest notice of each worker that has not contributed since, by its index."""

    def __init__(self, index: int, signer: Signer) -> None:
        self._index = index
        self._signer = signer
        self.notices: dict[int, FailureNotice] = {}

    def sign_notice(self, version: Version, *, is_divergence: bool) -> None:
        notice = FailureNotice(self._index, version.id.number, is_divergence)
        self.notices[self._index] = sign_struct(self._signer, notice)

    def receive_notices(self, notices: Iterable[FailureNotice]) -> None:
        """Skip one without a valid signature, whose signer may have been revoked since."""
        for notice in notices:
            held = self.notices.get(notice.index)
            is_new = notice.index != self._index and (held is None or notice.number > held.number)
            if is_new and has_valid_signature(self._signer, notice.index, notice):
                self.notices[notice.index] = notice

    def expire_notices(self, version: Version) -> None:
        listed_mask = get_listed_mask(version.state.tally)
        min_number = version.id.number - _RECOVERY_VERSION_COUNT
        self.notices = {
            index: notice
            for index, notice in self.notices.items()
            if notice.number > min_number or not listed_mask >> index & 1
        }

    def check_remaining_members(self, roster: Roster, running_mask: int) -> None:
        """Raise the failed workers' error if the others cannot continue without them."""
        failed_mask = create_mask(self.notices) & roster.mask & ~running_mask
        mask, indexes = roster.mask & ~failed_mask, list_indexes(failed_mask)
        terms = range(roster.cycle_length)
        if roster.is_quorum(mask) and any(roster.can_sign(term, mask) for term in terms):
            return
        if any(self.notices[index].is_divergence for index in indexes):
            raise DivergenceError(
                f"training has diverged at workers {indexes}, and the others cannot continue; "
                "lower training.learning_rate or standardize the features, and start a new job"
            )
        raise InputError(
            f"the optimizer has failed at workers {indexes}, and the others cannot continue; "
            "their logs have the cause"
        )
