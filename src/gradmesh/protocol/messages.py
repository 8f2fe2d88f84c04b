"""What workers send to each other.

There is one kind of message. It states what its sender has, and attaches what the receiver lacks,
so any message may be lost, duplicated or reordered.
"""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from gradmesh.arrays import Buffer
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks, encode_payload
from gradmesh.decoding import create_checked_decoder
from gradmesh.protocol.exchange.spot_checks import InputBatch, InputRequest
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import (
    Decision,
    LeaderResult,
    Receipt,
    count_vector_bytes,
)
from gradmesh.protocol.exchange.versions import INITIAL_VERSION_ID, EncodedVersion, VersionId
from gradmesh.protocol.membership.certificates import (
    Complaint,
    FinalCertificate,
    FinishNotice,
    TermCertificate,
)
from gradmesh.protocol.membership.failures import FailureNotice
from gradmesh.protocol.membership.members import MAX_WORKER_COUNT, Mask, WorkerIndex
from gradmesh.protocol.membership.reports import StateReport
from gradmesh.protocol.settings import Count, Unsigned
from gradmesh.protocol.signatures import Signature
from gradmesh.protocol.status import SignedFinding, WaitReason

# Eight float32 vectors, and the defence's previous mean.
_MAX_STATE_BYTES_PER_PARAMETER = 36
# A preconditioner can be far larger than a small model.
_SPARE_STATE_BYTES = 2**26
# The length of a frame has 32 bits.
_MAX_STATE_BYTES = 7 * 2**29
# The snapshots of a version and two pushes of 64 bits can be in one message with a state.
_MAX_VECTOR_BYTES_PER_PARAMETER = 32
_MAX_CONTROL_BYTES = 2**23
MAX_HOP_COUNT = 16

_PER_WORKER = Meta(max_length=MAX_WORKER_COUNT)
Path = Annotated[tuple[WorkerIndex, ...], _PER_WORKER] | None


class LinkState(Struct, frozen=True, array_like=True):
    """What a worker tells the other end of a link whenever it changes. That is rare in a term.

    Attributes:
        inherited: The newest version of an earlier term that the sender has held.
        complainers: The workers whose complaints about `term` it has.
        finished: The workers that it knows to have saved the final model.
        subtree: The workers that push through it. Empty unless the receiver is its push parent.
        push_path: Its ancestors in the push tree, or None if it cannot reach the leader.
        is_kept: Whether it has dialed this link, and probes it in every tick.
        is_pulling: Whether it asks for the receiver's versions.
        is_handing_over: Whether it offers an optimizer's state, or, as the leader, awaits one.
        excluded: The workers that the receiver must leave out of its sums.
        awaited: The workers for which the leader keeps an overdue round open.
        lagging: `DelayMonitor.lagging_mask`, if the receiver is the sender's push parent.
        computing: `DelayMonitor.computing_mask`, for that parent.
        is_busy: `DelayMonitor.is_subtree_busy` for that parent, and `is_tree_busy` for a dialer.
        busy: `DelayMonitor.busy_mask`, for the push parent.
        transferring: `DelayMonitor.transferring_mask`, for that parent.
        is_waiting: Whether the leader keeps the round open for a late worker.
        overdue: The workers for which that wait is about to time out.
        slow: `StragglerMonitor.announced_mask`, for a dialer.
        reachable: The result of `compute_reachable_masks`, while the sender waits.
        recovering: The result of `compute_recovering_mask`, while the sender gets no version.
        finding: The sender's latest one. The audit cannot ask a worker without an address.
        required: The absent workers without whose state the leader cannot continue.
        reports: Those of `term`, until that has a version.
    """

    term: Count
    inherited: VersionId = INITIAL_VERSION_ID
    complainers: Mask = b""
    has_final: bool = False
    finished: Mask = b""
    subtree: Mask = b""
    push_path: Path = None
    pull_path: Path = None
    wait_reason: WaitReason | None = None
    is_kept: bool = False
    is_pulling: bool = False
    is_handing_over: bool = False
    excluded: Mask = b""
    awaited: Mask = b""
    lagging: Mask = b""
    computing: Mask = b""
    is_busy: bool = False
    is_waiting: bool = False
    reachable: Annotated[tuple[Mask, ...], Meta(max_length=MAX_HOP_COUNT)] = ()
    finding: SignedFinding | None = None
    required: Mask = b""
    reports: Annotated[tuple[StateReport, ...], _PER_WORKER] = ()
    failures: Annotated[tuple[FailureNotice, ...], _PER_WORKER] = ()
    overdue: Mask = b""
    slow: Mask = b""
    recovering: Mask = b""
    busy: Mask = b""
    transferring: Mask = b""


class Envelope(Struct, frozen=True, array_like=True):
    """An encoded `Message` of a tunnel. `signature` covers the fields before it.

    Attributes:
        route: The co-signer, and its ancestors in the push tree. A reply travels it backward.
        is_overtaking: Whether it has overtaken a message on an earlier hop.
    """

    route: Annotated[tuple[WorkerIndex, ...], _PER_WORKER]
    is_request: bool
    payload: Buffer
    signature: Signature = b""
    is_overtaking: bool = False


class Message(Struct, array_like=True, omit_defaults=True):
    """One message on one link.

    Attributes:
        nonce: Identifies the sender's process, within which `sequence` rises.
        acknowledged: The highest `sequence` that has arrived without overtaking another.
        version_id: The newest version that the sender has received.
        push_receipt: The `sequence` of the receiver's push that the sender holds.
        is_probe: Asks for a message with `is_answer`.
        is_overtaking: Set by the driver if an earlier, large message is still being sent.
    """

    nonce: Unsigned
    sequence: Count
    acknowledged: Count
    state: LinkState
    version_id: VersionId
    push_receipt: Count = 0
    is_probe: bool = False
    is_answer: bool = False
    is_overtaking: bool = False
    push: Push | None = None
    version: EncodedVersion | None = None
    certificate: TermCertificate | None = None
    complaints: tuple[Complaint, ...] = ()
    amendments: tuple[bytes, ...] = ()
    final: FinalCertificate | None = None
    optimizer_state: Buffer | None = None
    decision: Decision | None = None
    copies: tuple[Push, ...] = ()
    leader_result: LeaderResult | None = None
    receipt: Receipt | None = None
    input_request: InputRequest | None = None
    inputs: InputBatch | None = None
    notices: tuple[FinishNotice, ...] = ()
    envelope: Envelope | None = None


decode_message = create_checked_decoder(msgspec.msgpack.Decoder(Message))


def encode_message(message: Message) -> bytes | Chunks:
    push, version = message.push, message.version
    byte_count = len((push and push.share) or b"") + len(message.optimizer_state or b"")
    byte_count += version.vector_bytes if version else 0
    byte_count += count_vector_bytes(
        message.copies + (message.inputs.pushes if message.inputs else ())
    )
    if decision := message.decision:
        byte_count += len(decision.own_push.share or b"") + len(decision.inherited_state or b"")
    if result := message.leader_result:
        byte_count += result.version.vector_bytes + len(result.optimizer_state or b"")
    byte_count += len(message.envelope.payload) if message.envelope else 0
    return encode_payload(message, is_large=byte_count >= MIN_CHUNK_BYTES)


def compute_max_state_bytes(parameter_count: int) -> int:
    """Return the size of the largest optimizer state that a leader can hand over."""
    byte_count = _MAX_STATE_BYTES_PER_PARAMETER * parameter_count + _SPARE_STATE_BYTES
    return min(byte_count, _MAX_STATE_BYTES)


def compute_max_message_bytes(parameter_count: int) -> int:
    vector_bytes = _MAX_VECTOR_BYTES_PER_PARAMETER * parameter_count
    return compute_max_state_bytes(parameter_count) + vector_bytes + _MAX_CONTROL_BYTES
