"""What the core asks its driver to do."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeVar

from gradmesh.chunks import Chunks
from gradmesh.protocol.messages import Message

Result = TypeVar("Result")
QueueName = Literal["gradients", "vectors", "optimizer"]


@dataclass(frozen=True, slots=True)
class Send:
    """Send a message, best effort. Without `is_dialed`, use only the connection from `peer`."""

    peer: int
    is_dialed: bool
    message: Message


@dataclass(frozen=True, slots=True)
class Persist:
    """Make `record` durable, then call `WorkerCore.handle_commit`. At most one is outstanding.

    A checkpoint replaces all earlier records. If the write or the sync fails, the driver must
    discard the core and recover a new one from the disk.
    """

    record: bytes | Chunks
    is_checkpoint: bool
    round: int


@dataclass(frozen=True, slots=True)
class Compute(Generic[Result]):
    """Call `run` on any thread, then `finish` with its result and the time, as an event.

    The actions of one `queue` run one at a time, in order. `run` changes nothing in the core.
    """

    queue: QueueName
    run: Callable[[], Result]
    finish: Callable[[Result, float], None]


@dataclass(frozen=True, slots=True)
class Log:
    """Report an event to the operator. `message` never contains training data."""

    event: str
    message: str
    is_warning: bool = False


Action = Send | Persist | Compute[Any] | Log
