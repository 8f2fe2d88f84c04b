"""When a started process has caught up. Any start may be on an old or empty disk."""

from gradmesh.protocol.actions import Log
from gradmesh.protocol.exchange.versions import Version

# Set in the nonce of a process whose log was empty or corrupt, until a version lists that nonce.
INCOMPLETE_LOG_FLAG = 1 << 63


class Admission:
    """A version that lists the process's nonce was made after its start.

    The next version of that term shows that a quorum was still in the term after that start. So
    the process now has everything that a quorum had accepted from its earlier lives.

    Attributes:
        nonce: The value for the process's entries, which is 0 once it has caught up.
        committed_round: The highest one that it has seen since then.
    """

    def __init__(
        self, nonce: int, index: int, recovered_round: int, *, is_incomplete: bool
    ) -> None:
        self._index = index
        self._recovered_round: int | None = recovered_round
        self.nonce = nonce | INCOMPLETE_LOG_FLAG * is_incomplete
        self.committed_round: int | None = None
        self._listing_term: int | None = None

    @property
    def is_incomplete(self) -> bool:
        return bool(self.nonce & INCOMPLETE_LOG_FLAG)

    def handle_version(self, version: Version) -> Log | None:
        header = version.header
        if header.term == self._listing_term:
            self.nonce = 0
        elif self.nonce in header.nonces:
            self._listing_term = header.term
            self.nonce &= ~INCOMPLETE_LOG_FLAG
        if not self.nonce:
            self.committed_round = max(self.committed_round or 0, header.progress.committed_round)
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
