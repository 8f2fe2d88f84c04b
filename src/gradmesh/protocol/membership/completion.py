"""The end of a job: the final certificate, and who is known to have the final model."""

import math

from gradmesh.protocol.membership.certificates import FinalCertificate
from gradmesh.protocol.membership.roster import decode_mask
from gradmesh.protocol.settings import NetworkConfig

# Once all members have finished, neighbors and `status --watch` get this long to learn that.
_EXIT_DELAY_TIMEOUTS = 1.5


class Completion:
    """A finished worker stays until all members have the model, or for the linger time."""

    def __init__(self, index: int, network: NetworkConfig, finished_mask: int) -> None:
        self._index = index
        self._network = network
        self.final: FinalCertificate | None = None
        self.finished_mask = finished_mask & ~(1 << index)
        self.exit_at = math.inf

    @property
    def is_finished(self) -> bool:
        return bool(self.finished_mask >> self._index & 1)

    def add_finished_workers(self, encoded_mask: bytes) -> None:
        """The own bit is ignored: this worker may have lost its disk since others learned it."""
        self.finished_mask |= decode_mask(encoded_mask) & ~(1 << self._index)

    def finish(self, now: float) -> None:
        """The certificate and the final model are durable."""
        self.finished_mask |= 1 << self._index
        self.exit_at = min(self.exit_at, now + self._network.linger_seconds)

    def update_exit_time(self, member_mask: int, now: float) -> None:
        if not member_mask & ~self.finished_mask:
            delay = _EXIT_DELAY_TIMEOUTS * self._network.liveness_timeout_seconds
            self.exit_at = min(self.exit_at, now + delay)
