"""When a started process has caught up. Any start may be on an old or empty disk."""

from gradmesh.protocol.actions import Log
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.records import DurableState

# The upper bits of a nonce describe the start of its process. An entry has no other room for that,
# because stored entries are signed. The two flags are set until a version lists the nonce.
# The log was empty or corrupt:
INCOMPLETE_LOG_FLAG = 1 << 63
# And the worker is known to have had a version before:
LOST_LOG_FLAG = 1 << 62
LOG_FLAGS = INCOMPLETE_LOG_FLAG | LOST_LOG_FLAG
_RANDOM_BITS, _MAX_AMENDMENT_COUNT = 46, 2**16 - 1


def create_nonce(random_value: int, state: DurableState, amendment_count: int) -> int:
    flags = (INCOMPLETE_LOG_FLAG | LOST_LOG_FLAG * state.has_trained) * state.is_incomplete
    count_bits = min(amendment_count, _MAX_AMENDMENT_COUNT) << _RANDOM_BITS
    return flags | count_bits | (random_value % 2**_RANDOM_BITS or 1)


def get_amendment_count(nonce: int) -> int:
    """Return the number of amendments that the process had at its start."""
    return nonce >> _RANDOM_BITS & _MAX_AMENDMENT_COUNT


class Admission:
    """A version that lists the process's nonce was made after its start.

    The next version of that term shows that a quorum was still in the term after that start. So
    the process now has everything that a quorum had accepted from its earlier lives.

    Attributes:
        nonce: The value for the process's entries, which is 0 once it has caught up.
        committed_round: The highest one that it has seen since then.
        min_round: The first of those. No earlier process has published a higher round.
    """

    def __init__(self, nonce: int, index: int, recovered_round: int) -> None:
        self._index = index
        self._recovered_round: int | None = recovered_round
        self.nonce = nonce
        self.committed_round = self.min_round = 0
        self._listing_term: int | None = None

    @property
    def is_incomplete(self) -> bool:
        return bool(self.nonce & INCOMPLETE_LOG_FLAG)

    def handle_version(self, version: Version) -> Log | None:
        header = version.header
        if self.nonce and header.term == self._listing_term:
            self.nonce, self.min_round = 0, header.progress.committed_round
        elif self.nonce in header.nonces:
            self._listing_term = header.term
            self.nonce &= ~LOG_FLAGS
        if not self.nonce:
            self.committed_round = max(self.committed_round, header.progress.committed_round)
        return self._check_recovered_round(version)

    def _check_recovered_round(self, version: Version) -> Log | None:
        """Compare the disk with the first version, unless this process has contributed to that."""
        recovered_round, self._recovered_round = self._recovered_round, None
        tally = version.state.tally
        if recovered_round is None or self._listing_term or self._index >= len(tally):
            return None
        if (pushed_round := int(tally["round"][self._index])) <= recovered_round:
            return None
        message = f"it pushed in round {pushed_round}, but its log ended in round {recovered_round}"
        return Log("lost_commits", message, is_warning=True)
