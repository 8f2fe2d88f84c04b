"""Failures of messages, processes, disks and clocks. docs/faults.md describes each kind."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Rate = Annotated[float, Meta(ge=0, le=1)]
Operation = Literal["gradients", "optimizer", "sync"]
WorkerIndexes = tuple[Annotated[int, Meta(ge=0)], ...]


class Window(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A part of the run, in fractions of its rounds. Without `end` it never ends."""

    start: Rate = 0.0
    end: Rate | None = None

    def __post_init__(self) -> None:
        if self.end is not None and self.end < self.start:
            raise ValueError(f"end = {self.end} is less than start = {self.start}")

    def is_active(self, progress: float) -> bool:
        return self.start <= progress and (self.end is None or progress < self.end)


class MessageFaults(Window, frozen=True, kw_only=True):
    """The probabilities for each message. `cut_rate` closes the connection in mid-message."""

    loss_rate: Rate = 0.0
    duplicate_rate: Rate = 0.0
    reorder_rate: Rate = 0.0
    cut_rate: Rate = 0.0


class WorkerFault(Window, frozen=True, kw_only=True, tag_field="kind"):
    """A fault that affects `workers` and all workers of `sites`."""

    workers: WorkerIndexes = ()
    sites: tuple[str, ...] = ()

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)


class Slow(WorkerFault, frozen=True, kw_only=True, tag="slow"):
    speed: Annotated[float, Meta(gt=0, le=1)] = 0.33


class Pause(WorkerFault, frozen=True, kw_only=True, tag="pause"):
    """The process is frozen from `start` to `end`."""


class Stall(WorkerFault, frozen=True, kw_only=True, tag="stall"):
    """No `operation` completes, while the rest of the process runs. Simulator only."""

    operation: Operation = "gradients"


class LinkFault(WorkerFault, frozen=True, kw_only=True):
    """A fault between the affected workers and `peers`, by default all other workers.

    `direction` is as the affected workers see it.
    """

    direction: Literal["both", "inbound", "outbound"] = "both"
    peers: WorkerIndexes | None = None


class Partition(LinkFault, frozen=True, kw_only=True, tag="partition"):
    """Drops the messages in `direction`, on every connection."""


class BlockedDial(LinkFault, frozen=True, kw_only=True, tag="blocked_dial"):
    """Blocks the connections that are dialed in `direction`, as a firewall does. Simulator only.

    With `resets`, the dialer's connection fails at once. Otherwise nothing answers.
    """

    resets: bool = False


class Kill(WorkerFault, frozen=True, kw_only=True, tag="kill"):
    """SIGKILL at `start`, and a restart at `end`."""


class PowerLoss(Kill, frozen=True, kw_only=True, tag="power_loss"):
    """As `Kill`, and unsynced writes are lost or torn. Simulator only."""


class DiskFault(WorkerFault, frozen=True, kw_only=True):
    """Kills the worker and damages its disk. It restarts at `end`, or at once without one."""


class DiskLoss(DiskFault, frozen=True, kw_only=True, tag="disk_loss"):
    """The state directory is emptied."""


class DiskCorruption(DiskFault, frozen=True, kw_only=True, tag="disk_corruption"):
    """One bit of the log is flipped."""


class DiskRollback(DiskFault, frozen=True, kw_only=True, tag="disk_rollback"):
    """The state directory is replaced by a copy taken at `backup`, a fraction of the run."""

    backup: Rate = 0.0


class DiskFull(WorkerFault, frozen=True, kw_only=True, tag="disk_full"):
    """Every write fails. Simulator only."""


class CrashPoints(WorkerFault, frozen=True, kw_only=True, tag="crash_points"):
    """Each write or sync is interrupted by a power loss with probability `rate`. Simulator only."""

    rate: Annotated[float, Meta(gt=0, le=0.2)] = 0.01


class ClockSkew(WorkerFault, frozen=True, kw_only=True, tag="clock_skew"):
    """The clock runs at `rate` times the true speed. Simulator only."""

    rate: Annotated[float, Meta(ge=0.1, le=10)] = 2.0
