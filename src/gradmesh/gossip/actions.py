"""What the core asks its driver to do."""

from msgspec import Struct

from gradmesh.chunks import Chunks
from gradmesh.gossip.messages import Message
from gradmesh.protocol import Log


class Send(Struct, frozen=True):
    """Send a message, best effort. A `Request` may dial `peer`; a `Reply` must never dial."""

    peer: int
    message: Message


class Persist(Struct, frozen=True):
    """Make `record` durable, then call `WorkerCore.handle_commit`. At most one is outstanding.

    A checkpoint replaces all earlier records. If the write or the sync fails, the driver must
    discard the core and recover a new one from the disk. `commit_index` and `round` are those of
    the record's `Progress`.
    """

    record: bytes | Chunks
    is_checkpoint: bool
    commit_index: int
    round: int


Action = Send | Persist | Log
