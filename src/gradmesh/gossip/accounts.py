"""The durable bookkeeping of a ledger, and the log entries that change it."""

from collections.abc import Collection

from msgspec import Struct

from gradmesh.gossip.messages import CommitStamp, Generation, Push, Receipt, ResetCause
from gradmesh.kernels.sketches import Sketch
from gradmesh.protocol import AccusationReason


class OutboundLink(Struct):
    """The sender's end of a link. The window is one push.

    Attributes:
        sequence: The number of settled pushes.
        checksum: The checksum of all settled shares.
        accepted_checksum: The checksum of the accepted parts of those shares.
        generation: The generation of the latest push.
        pending: The logged push that has no receipt yet.
        receipt_tag: The `tag` of the last receipt.
        peer_stamp: The peer's commit that holds the last receipt.
    """

    sequence: int = 0
    checksum: int = 0
    accepted_checksum: int = 0
    generation: int = 0
    pending: Push | None = None
    receipt_tag: int = 0
    peer_stamp: CommitStamp = CommitStamp()


class InboundLink(Struct):
    """The receiver's end of a link.

    Attributes:
        generation: The generation of the latest accepted mass.
        peer_stamp: The peer's commit that holds the last push.
    """

    receipt: Receipt = Receipt()
    accepted_checksum: int = 0
    generation: int = 0
    peer_stamp: CommitStamp = CommitStamp()


class Incident(Struct, frozen=True):
    """Evidence that generations up to `generation` may not sum to zero.

    Attributes:
        reason: Why `worker` was quarantined, if that is the cause.
    """

    cause: ResetCause
    generation: int
    worker: int | None = None
    reason: AccusationReason | None = None


def find_responsible_workers(incidents: Collection[Incident], generation: int) -> tuple[int, ...]:
    """Return the workers whose lost disk, removal or quarantine explains a remainder."""
    workers = {
        incident.worker
        for incident in incidents
        if incident.generation >= generation and incident.cause != "excess"
    }
    return tuple(sorted(worker for worker in workers if worker is not None))


def find_unexplained_alarms(incidents: Collection[Incident]) -> list[int]:
    """Return the generations whose online audit failed with no worker known to be responsible."""
    alarms = {incident.generation for incident in incidents if incident.cause == "audit"}
    return sorted(number for number in alarms if not find_responsible_workers(incidents, number))


class Declaration(Struct, frozen=True, array_like=True):
    """What a worker states about its own training in a snapshot.

    Attributes:
        gradient_projection: The projection of the smoothed gradient, as if it were not limited.
        effective_weight: Below 1 if the worker limits its own gradient.
        model_projection: The projection of the model.
    """

    gradient_projection: tuple[float, ...]
    effective_weight: float
    model_projection: tuple[float, ...]


class Snapshot(Struct):
    """One worker's term in a consistent snapshot of a generation.

    Attributes:
        sketch: The balance, plus the shares and refunds that were in flight.
        link_digest: The digests of the pushes received minus those of the pushes delivered. It
            sums to zero over a set of workers only if the set exchanged no mass with others.
        link_flows: By peer incarnation, the fold of the part of `sketch` that came from it.
        awaited_peers: The receivers whose receipts will tell what was in flight.
    """

    index: int
    generation: int
    position: int
    declaration: Declaration
    sketch: Sketch
    link_digest: int
    link_flows: dict[int, int]
    awaited_peers: list[int]


class Accounts(Struct):
    """Everything in a ledger except the balance vector.

    Attributes:
        history: Each generation that this worker has been in, with the position that it began at.
        retired: The sketch of the retired balance of each earlier generation.
        incarnations: The highest known incarnation of each peer. Links belong to it.
        closed_link_checksum: The checksum of the net inflow over links that no longer exist.
        link_digest: The running value of `Snapshot.link_digest` for the current generation.
        link_flows: The running value of `Snapshot.link_flows` for the current generation.
        past_snapshots: The latest snapshots before `snapshot`, oldest first.
    """

    history: list[tuple[Generation, int]]
    retired: dict[int, Sketch] = {}
    incarnations: dict[int, int] = {}
    outbound: dict[int, OutboundLink] = {}
    inbound: dict[int, InboundLink] = {}
    closed_link_checksum: int = 0
    link_digest: int = 0
    snapshot: Snapshot | None = None
    incidents: list[Incident] = []
    link_flows: dict[int, int] = {}
    past_snapshots: list[Snapshot] = []

    def list_snapshots(self) -> list[Snapshot]:
        return [*self.past_snapshots, self.snapshot] if self.snapshot else []


class PushSent(Struct, frozen=True, array_like=True, tag=0):
    peer: int
    push: Push


class PushReceived(Struct, frozen=True, array_like=True, tag=1):
    peer: int
    push: Push
    fraction: int
    receipt_tag: int = 0
    receipt_stamp: CommitStamp = CommitStamp()


class PushSettled(Struct, frozen=True, array_like=True, tag=2):
    peer: int
    receipt: Receipt


class PeerIdentified(Struct, frozen=True, array_like=True, tag=3):
    """A peer has a new incarnation. `cause` says what ended the links to the previous one."""

    peer: int
    incarnation: int
    cause: ResetCause


class GenerationStarted(Struct, frozen=True, array_like=True, tag=4):
    generation: Generation
    position: int


class SnapshotTaken(Struct, frozen=True, array_like=True, tag=5):
    index: int
    position: int
    declaration: Declaration


class IncidentRecorded(Struct, frozen=True, array_like=True, tag=6):
    incident: Incident


Entry = (
    PushSent
    | PushReceived
    | PushSettled
    | PeerIdentified
    | GenerationStarted
    | SnapshotTaken
    | IncidentRecorded
)
