"""The worker state machine. It imports no socket, file, clock or global random source."""

from gradmesh.protocol.actions import Compute, Log, Persist, QueueName, Send
from gradmesh.protocol.core import WorkerCore
from gradmesh.protocol.exchange.blocks import MIN_SUM_BITS, check_share, compute_dither
from gradmesh.protocol.exchange.contributor import ComputedTotals
from gradmesh.protocol.exchange.prior_rates import add_prior_rates
from gradmesh.protocol.exchange.rebasing import BufferGradient
from gradmesh.protocol.exchange.root_state import (
    check_state_size,
    extract_optimizer_state,
    has_handovers,
)
from gradmesh.protocol.exchange.stopping import restore_best_version
from gradmesh.protocol.exchange.summing import is_conserved, merge_pushes, sum_shares
from gradmesh.protocol.exchange.tally import (
    WEIGHT_TOLERANCE,
)
from gradmesh.protocol.exchange.totals import (
    EncodedTotal,
    Entry,
    Push,
    RootInput,
)
from gradmesh.protocol.exchange.trees import TreePlan
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.exchange.weights import (
    WeightSummary,
    add_late_changes,
    clear_stale_empty_flags,
    summarize_version,
    summarize_weights,
)
from gradmesh.protocol.imports import import_model, select_typical_state
from gradmesh.protocol.learning import (
    ExactStepOptimizer,
    Gradient,
    GradientSource,
    GradientTask,
    RootOptimizer,
    get_block_shapes,
    has_moments,
)
from gradmesh.protocol.membership.certificates import FinalCertificate
from gradmesh.protocol.membership.control import TICKS_PER_TIMEOUT
from gradmesh.protocol.membership.members import (
    MAX_WORKER_COUNT,
    Amendment,
    AmendmentAction,
    AmendmentConflictError,
    Member,
    Membership,
    Site,
)
from gradmesh.protocol.membership.roster import (
    MEMBERS_PER_ATTACKER,
    TERMS_PER_VERSION,
    Roster,
    count_attackers,
    create_mask,
    is_quorum_of,
    list_term_members,
)
from gradmesh.protocol.messages import compute_max_message_bytes, decode_message, encode_message
from gradmesh.protocol.records import Committer, DurableState, create_state, recover_state
from gradmesh.protocol.reporting import create_status
from gradmesh.protocol.settings import (
    MAX_ALLOWANCE,
    Counter,
    InfluenceConfig,
    NetworkConfig,
    ProtocolSettings,
    TensorProfile,
    TrackingConfig,
)
from gradmesh.protocol.signatures import SIGNATURE_SIZE, Signer, compute_digest, has_valid_signature
from gradmesh.protocol.status import (
    LIMITED_WEIGHT,
    AuditVerdict,
    Finding,
    FindingKind,
    MemberStatus,
    SignedFinding,
    TermStatus,
    Verdict,
    WaitReason,
    WorkerStateName,
    WorkerStatus,
)
from gradmesh.protocol.stored_states import StateVerifier

__all__ = [
    "LIMITED_WEIGHT",
    "MAX_ALLOWANCE",
    "MAX_WORKER_COUNT",
    "MEMBERS_PER_ATTACKER",
    "MIN_SUM_BITS",
    "SIGNATURE_SIZE",
    "TERMS_PER_VERSION",
    "TICKS_PER_TIMEOUT",
    "WEIGHT_TOLERANCE",
    "Amendment",
    "AmendmentAction",
    "AmendmentConflictError",
    "AuditVerdict",
    "BufferGradient",
    "Committer",
    "Compute",
    "ComputedTotals",
    "Counter",
    "DurableState",
    "EncodedTotal",
    "Entry",
    "ExactStepOptimizer",
    "FinalCertificate",
    "Finding",
    "FindingKind",
    "Gradient",
    "GradientSource",
    "GradientTask",
    "InfluenceConfig",
    "Log",
    "Member",
    "MemberStatus",
    "Membership",
    "NetworkConfig",
    "Persist",
    "ProtocolSettings",
    "Push",
    "QueueName",
    "RootInput",
    "RootOptimizer",
    "Roster",
    "Send",
    "SignedFinding",
    "Signer",
    "Site",
    "StateVerifier",
    "TensorProfile",
    "TermStatus",
    "TrackingConfig",
    "TreePlan",
    "Verdict",
    "Version",
    "WaitReason",
    "WeightSummary",
    "WorkerCore",
    "WorkerStateName",
    "WorkerStatus",
    "add_late_changes",
    "add_prior_rates",
    "check_share",
    "check_state_size",
    "clear_stale_empty_flags",
    "compute_digest",
    "compute_dither",
    "compute_max_message_bytes",
    "count_attackers",
    "create_mask",
    "create_state",
    "create_status",
    "decode_message",
    "encode_message",
    "extract_optimizer_state",
    "get_block_shapes",
    "has_handovers",
    "has_moments",
    "has_valid_signature",
    "import_model",
    "is_conserved",
    "is_quorum_of",
    "list_term_members",
    "merge_pushes",
    "recover_state",
    "restore_best_version",
    "select_typical_state",
    "sum_shares",
    "summarize_version",
    "summarize_weights",
]
