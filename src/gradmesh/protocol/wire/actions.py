"""What the core asks its driver to do."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeVar

from gradmesh.protocol.wire.messages import Packet

Result = TypeVar("Result")
# Calls of the `Learner`; sums and their checks; appends to the log; all other calls of the `Store`.
QueueName = Literal["learner", "vectors", "commits", "files"]


@dataclass(frozen=True, slots=True)
class Send:
    """Send a packet, best effort. Without `is_dialed`, use only the connection from `peer`."""

    peer: int
    is_dialed: bool
    packet: Packet


@dataclass(frozen=True, slots=True)
class Compute(Generic[Result]):
    """Call `run` on any thread, then `finish` with its result and the time, as an event.

    The actions of one `queue` run one at a time, in order. `run` changes nothing in the core. If it
    raises, the process must end. `step_count` is the number of minibatches that it reads.
    A step of the learner `is_in_memory` if its entry need not be read from the log.
    """

    queue: QueueName
    run: Callable[[], Result]
    finish: Callable[[Result, float], None]
    step_count: int = 0
    is_in_memory: bool = False


@dataclass(frozen=True, slots=True)
class Log:
    """Report an event to the operator. `message` never contains training data."""

    event: str
    message: str
    is_warning: bool = False


Action = Send | Compute[Any] | Log
ActionSink = Callable[[Action], None]
