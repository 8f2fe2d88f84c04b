"""The contents of a history. Vectors appear only as fingerprints."""

from msgspec import Struct

# The sender, its incarnation, the receiver and its incarnation.
LinkKey = tuple[int, int, int, int]


class _Compact(Struct, frozen=True, array_like=True, gc=False):
    pass


class Logged(_Compact, frozen=True, tag=0):
    peer: int
    sequence: int
    generation: int
    share: int


class Applied(_Compact, frozen=True, tag=1):
    """`share` is None if the push was refused, or if no such push has arrived."""

    peer: int
    sequence: int
    generation: int
    share: int | None
    fraction: int
    accepted: int


class Settled(_Compact, frozen=True, tag=2):
    """`fraction` is None if no receipt for the push has arrived."""

    peer: int
    sequence: int
    fraction: int | None
    refund: int


class Identified(_Compact, frozen=True, tag=3):
    """The links to `peer` are closed, and new ones belong to `incarnation`."""

    peer: int
    incarnation: int


Entry = Logged | Applied | Settled | Identified


class Start(_Compact, frozen=True, tag=4):
    """`digest` identifies the recovered records. It is None if there are none."""

    digest: int | None


class Write(_Compact, frozen=True, tag=5):
    """A record is about to be written.

    Attributes:
        digest: Identifies the latest checkpoint and the commits after it, including this record.
        balances: The fingerprint of a checkpoint's balance in each generation. None in a commit.
    """

    digest: int
    incarnation: int
    generation: int
    round: int
    entries: list[Entry]
    balances: dict[int, int] | None


class Sync(_Compact, frozen=True, tag=6):
    pass


class PushSent(_Compact, frozen=True, tag=7):
    """`share` is None in a query about a stranded push."""

    link: LinkKey
    sequence: int
    generation: int
    share: int | None


class ReceiptSent(_Compact, frozen=True, tag=8):
    link: LinkKey
    sequence: int
    fraction: int


class RoundPublished(_Compact, frozen=True, tag=9):
    round: int


class PeerHeard(_Compact, frozen=True, tag=10):
    """A message has arrived. It says that this worker has published `round`."""

    round: int


class LinkUsed(_Compact, frozen=True, tag=11):
    dialer: int
    target: int


Event = Start | Write | Sync | PushSent | ReceiptSent | RoundPublished | PeerHeard | LinkUsed
