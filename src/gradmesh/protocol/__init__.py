"""The worker state machine. It imports no socket, file, clock or global random source."""

from gradmesh.protocol.consensus.certificates import Verifier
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
from gradmesh.protocol.consensus.shard_profiles import list_capped_workers
from gradmesh.protocol.node import Node
from gradmesh.protocol.overlay.trees import TreePlan
from gradmesh.protocol.progress.job_state import (
    JobState,
    create_resumed_state,
    decode_job_state,
    encode_job_state,
)
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.replica import replay_log
from gradmesh.protocol.progress.schedule import sum_remaining_factors
from gradmesh.protocol.progress.steering import ROUNDS_KEY, compute_average_span, is_job_over
from gradmesh.protocol.progress.stored_state import (
    ReplayCache,
    StoredState,
    create_stored_state,
    read_stored_state,
)
from gradmesh.protocol.progress.version4.ledger import Ledger as Version4Ledger
from gradmesh.protocol.progress.version4.ledger import resume_ledger
from gradmesh.protocol.progress.weights import (
    WeightSummary,
    list_member_statuses,
    summarize_weights,
)
from gradmesh.protocol.reduce.blocks import MIN_LARGE_SIZE, list_push_bits, select_bits
from gradmesh.protocol.reduce.clip_state import ClipState
from gradmesh.protocol.reduce.replay import is_input_conserved, replay_total
from gradmesh.protocol.reporting import (
    create_status,
    judge_state,
    list_checkpoint_statuses,
    list_first_rounds,
)
from gradmesh.protocol.ticks import TICKS_PER_TIMEOUT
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
from gradmesh.protocol.wire.layout import (
    EncodedRows,
    Table,
    TableRows,
    VectorLayout,
    create_vector_layout,
)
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
    StripeRequest,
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
    CONTINUOUS_HORIZON_ROUNDS,
    MAX_ALLOWANCE,
    MAX_ROUNDS,
    Counter,
    InfluenceConfig,
    NetworkConfig,
    Overrides,
    ProtocolSettings,
    TensorProfile,
    TrackingConfig,
    override_table,
)
from gradmesh.protocol.wire.signatures import SIGNATURE_SIZE, Envelope, Signer, compute_digest
from gradmesh.protocol.wire.status import (
    LIMITED_WEIGHT,
    AuditVerdict,
    CheckpointStatus,
    Finding,
    MemberStatus,
    TermStatus,
    Verdict,
    WaitReason,
    WorkerStateName,
    WorkerStatus,
)
from gradmesh.protocol.wire.vectors import STRIPE_BYTES, Vector, find_block_width

__all__ = [
    "CONTINUOUS_HORIZON_ROUNDS",
    "LIMITED_WEIGHT",
    "MAX_ALLOWANCE",
    "MAX_ROUNDS",
    "MAX_WORKER_COUNT",
    "MEMBERS_PER_ATTACKER",
    "MIN_LARGE_SIZE",
    "ROUNDS_KEY",
    "SIGNATURE_SIZE",
    "STRIPE_BYTES",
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
    "EncodedRows",
    "Entries",
    "Entry",
    "EntryId",
    "Envelope",
    "Finding",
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
    "Overrides",
    "Owner",
    "Packet",
    "ProtocolSettings",
    "Push",
    "QueueName",
    "Record",
    "ReferenceModel",
    "ReplayCache",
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
    "StoredState",
    "Stripe",
    "StripeRequest",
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
    "Version4Ledger",
    "Vote",
    "WaitReason",
    "WeightSummary",
    "WorkerStateName",
    "WorkerStatus",
    "compute_average_span",
    "compute_digest",
    "compute_max_packet_bytes",
    "count_attackers",
    "create_mask",
    "create_resumed_state",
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
    "find_block_width",
    "is_input_conserved",
    "is_job_over",
    "is_quorum_of",
    "judge_state",
    "list_capped_workers",
    "list_checkpoint_statuses",
    "list_first_rounds",
    "list_indexes",
    "list_member_statuses",
    "list_push_bits",
    "override_table",
    "read_checkpoint",
    "read_stored_state",
    "replay_log",
    "replay_total",
    "resume_ledger",
    "select_bits",
    "sum_remaining_factors",
    "summarize_weights",
    "write_checkpoint",
]
