"""The worker state machine. It imports no socket, file, clock or global random source."""

from gradmesh.protocol.consensus.certificates import Verifier
from gradmesh.protocol.consensus.log import read_entry
from gradmesh.protocol.consensus.members import (
    Amendment,
    AmendmentAction,
    AmendmentConflictError,
    Member,
    Membership,
    Site,
)
from gradmesh.protocol.consensus.roster import (
    MEMBERS_PER_ATTACKER,
    Roster,
    Rosters,
    count_attackers,
    is_quorum_of,
)
from gradmesh.protocol.node import TICKS_PER_TIMEOUT, Node
from gradmesh.protocol.overlay.trees import TreePlan
from gradmesh.protocol.progress.job_state import (
    JobState,
    StoredEntry,
    decode_job_state,
    encode_job_state,
)
from gradmesh.protocol.progress.ledger import Ledger, resume_ledger
from gradmesh.protocol.progress.replica import replay_log
from gradmesh.protocol.progress.schedule import sum_remaining_factors
from gradmesh.protocol.progress.stored_state import (
    StoredState,
    create_stored_state,
    read_stored_state,
)
from gradmesh.protocol.progress.weights import (
    WeightSummary,
    list_member_statuses,
    summarize_weights,
)
from gradmesh.protocol.reduce.blocks import MIN_LARGE_SIZE
from gradmesh.protocol.reduce.clip_state import ClipState
from gradmesh.protocol.reduce.replay import is_input_conserved, replay_total
from gradmesh.protocol.reporting import create_status, list_checkpoint_statuses
from gradmesh.protocol.wire.actions import Compute, Log, QueueName, Send
from gradmesh.protocol.wire.checkpoints import (
    Checkpoint,
    decode_checkpoint,
    read_checkpoint,
    write_checkpoint,
)
from gradmesh.protocol.wire.entries import (
    TERMS_PER_VERSION,
    CheckpointId,
    Entry,
    EntryId,
    Header,
    Hyperparameters,
    RoundSum,
    SignedHeader,
    Validation,
)
from gradmesh.protocol.wire.layout import Table, TableRows, VectorLayout, create_vector_layout
from gradmesh.protocol.wire.learning import (
    Gradient,
    GradientTask,
    Learner,
    LearnerState,
    Lookahead,
    ReferenceModel,
    Step,
)
from gradmesh.protocol.wire.masks import (
    MAX_WORKER_COUNT,
    create_mask,
    decode_mask,
    encode_mask,
    list_indexes,
)
from gradmesh.protocol.wire.messages import (
    Entries,
    Message,
    Packet,
    Stripe,
    compute_max_packet_bytes,
    decode_packet,
    encode_packet,
)
from gradmesh.protocol.wire.plans import RoundPlan
from gradmesh.protocol.wire.pushes import Contribution, Push, RoundInput, Total, Vote
from gradmesh.protocol.wire.records import (
    HardState,
    Location,
    LogCondition,
    Owner,
    Record,
    Store,
    decode_record,
)
from gradmesh.protocol.wire.settings import (
    MAX_ALLOWANCE,
    Counter,
    InfluenceConfig,
    NetworkConfig,
    ProtocolSettings,
    TensorProfile,
    TrackingConfig,
)
from gradmesh.protocol.wire.signatures import SIGNATURE_SIZE, Signer, compute_digest
from gradmesh.protocol.wire.status import (
    LIMITED_WEIGHT,
    AuditVerdict,
    CheckpointStatus,
    Finding,
    FindingKind,
    MemberStatus,
    TermStatus,
    Verdict,
    WaitReason,
    WorkerStateName,
    WorkerStatus,
)
from gradmesh.protocol.wire.vectors import Vector

__all__ = [
    "LIMITED_WEIGHT",
    "MAX_ALLOWANCE",
    "MAX_WORKER_COUNT",
    "MEMBERS_PER_ATTACKER",
    "MIN_LARGE_SIZE",
    "SIGNATURE_SIZE",
    "TERMS_PER_VERSION",
    "TICKS_PER_TIMEOUT",
    "Amendment",
    "AmendmentAction",
    "AmendmentConflictError",
    "AuditVerdict",
    "Checkpoint",
    "CheckpointId",
    "CheckpointStatus",
    "ClipState",
    "Compute",
    "Contribution",
    "Counter",
    "Entries",
    "Entry",
    "EntryId",
    "Finding",
    "FindingKind",
    "Gradient",
    "GradientTask",
    "HardState",
    "Header",
    "Hyperparameters",
    "InfluenceConfig",
    "JobState",
    "Learner",
    "LearnerState",
    "Ledger",
    "Location",
    "Log",
    "LogCondition",
    "Lookahead",
    "Member",
    "MemberStatus",
    "Membership",
    "Message",
    "NetworkConfig",
    "Node",
    "Owner",
    "Packet",
    "ProtocolSettings",
    "Push",
    "QueueName",
    "Record",
    "ReferenceModel",
    "Roster",
    "Rosters",
    "RoundInput",
    "RoundPlan",
    "RoundSum",
    "Send",
    "SignedHeader",
    "Signer",
    "Site",
    "Step",
    "Store",
    "StoredEntry",
    "StoredState",
    "Stripe",
    "Table",
    "TableRows",
    "TensorProfile",
    "TermStatus",
    "Total",
    "TrackingConfig",
    "TreePlan",
    "Validation",
    "Vector",
    "VectorLayout",
    "Verdict",
    "Verifier",
    "Vote",
    "WaitReason",
    "WeightSummary",
    "WorkerStateName",
    "WorkerStatus",
    "compute_digest",
    "compute_max_packet_bytes",
    "count_attackers",
    "create_mask",
    "create_status",
    "create_stored_state",
    "create_vector_layout",
    "decode_checkpoint",
    "decode_job_state",
    "decode_mask",
    "decode_packet",
    "decode_record",
    "encode_job_state",
    "encode_mask",
    "encode_packet",
    "is_input_conserved",
    "is_quorum_of",
    "list_checkpoint_statuses",
    "list_indexes",
    "list_member_statuses",
    "read_checkpoint",
    "read_entry",
    "read_stored_state",
    "replay_log",
    "replay_total",
    "resume_ledger",
    "sum_remaining_factors",
    "summarize_weights",
    "write_checkpoint",
]
