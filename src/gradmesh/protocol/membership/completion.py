"""The end of a job: the final certificate, and who is known to have the final model."""

import math
from collections.abc import Iterable

from gradmesh.protocol.membership.certificates import FinalCertificate, FinishNotice
from gradmesh.protocol.membership.roster import decode_mask
from gradmesh.protocol.settings import NetworkConfig
from gradmesh.protocol.signatures import Signer, has_valid_signature, sign_struct

# Once all members have finished, neighbors and `status --watch` get this long to learn that.
_EXIT_DELAY_TIMEOUTS = 1.5


class Completion:
    """A finished worker stays until all members have the model, or for the linger time.

    Attributes:
        notices: The signatures that a defended job requires for the bits of `finished_mask`.
        notice_mask: Their signers.
    """

    def __init__(self, index: int, network: NetworkConfig, signer: Signer) -> None:
        self._index = index
        self._network = network
        self._signer = signer
        self.final: FinalCertificate | None = None
        self.finished_mask = 0
        self.notices: dict[int, FinishNotice] = {}
        self.notice_mask = 0
        self.exit_at = self._expires_at = math.inf

    @property
    def is_finished(self) -> bool:
        return bool(self.finished_mask >> self._index & 1)

    def add_finished_workers(self, encoded_mask: bytes) -> None:
        """The own bit is ignored: this worker may have lost its disk since others learned it."""
        self.finished_mask |= decode_mask(encoded_mask) & ~(1 << self._index)

    def receive_notices(self, notices: Iterable[FinishNotice]) -> None:
        """Raise ValueError at the first one without a valid signature."""
        for notice in notices:
            if notice.index != self._index and notice.index not in self.notices:
                if not has_valid_signature(self._signer, notice.index, notice):
                    raise ValueError(f"worker {notice.index} has not signed that it has finished")
                self._add_notice(notice)

    def finish(self, now: float, *, is_defended: bool) -> None:
        """The certificate and the final model are durable."""
        self.finished_mask |= 1 << self._index
        self.exit_at = min(self.exit_at, now + self._network.linger_seconds)
        if is_defended:
            self._add_notice(sign_struct(self._signer, FinishNotice(self._index)))

    def expire_final(self, now: float, *, has_source: bool) -> None:
        """Forget the certificate, as a restart would, while no neighbor offers its model."""
        timeout_at = min(self._expires_at, now + self._network.liveness_timeout_seconds)
        self._expires_at = math.inf if has_source else timeout_at
        if now >= self._expires_at:
            self.final, self._expires_at = None, math.inf

    def update_exit_time(self, member_mask: int, now: float) -> None:
        if not member_mask & ~self.finished_mask:
            delay = _EXIT_DELAY_TIMEOUTS * self._network.liveness_timeout_seconds
            self.exit_at = min(self.exit_at, now + delay)

    def _add_notice(self, notice: FinishNotice) -> None:
        self.notices[notice.index] = notice
        self.notice_mask |= 1 << notice.index
        self.finished_mask |= 1 << notice.index
