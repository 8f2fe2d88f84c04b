"""The contents of a fault file. docs/faults.md describes each kind."""

from msgspec import Struct

from gradmesh.simulation.faults.attacks import (
    Alie,
    Attack,
    BlindSignature,
    Dissensus,
    FalseAccusation,
    FalseComplaint,
    FalseDecision,
    FalseEntry,
    FalseFinal,
    FalseMedians,
    FalseRefund,
    FalseSignature,
    FalseState,
    FalseTerm,
    FalseValidation,
    FalseWeight,
    ForgedShare,
    GradientAttack,
    GradientBias,
    GradientOffset,
    GradientScale,
    HoardedShare,
    InventedShare,
    Ipm,
    LabelFlip,
    Mimic,
    ModelAttack,
    ModelDrift,
    ModelOffset,
    ModelScale,
    NonFinite,
    OmittedShare,
    PoisonedState,
    SharedParent,
    SlowRole,
    StaleGradient,
    StaleModel,
    SumAttack,
    SwallowedShare,
    WithheldMessage,
)
from gradmesh.simulation.faults.failures import (
    BlockedDial,
    ClockSkew,
    CrashPoints,
    DiskCorruption,
    DiskFault,
    DiskFull,
    DiskLoss,
    DiskRollback,
    Kill,
    LinkFault,
    MessageFaults,
    Partition,
    Pause,
    PowerLoss,
    Slow,
    Stall,
    Window,
    WorkerFault,
)

__all__ = [
    "SIMULATOR_ONLY_FAULTS",
    "Alie",
    "Attack",
    "BlindSignature",
    "BlockedDial",
    "ClockSkew",
    "CrashPoints",
    "DiskCorruption",
    "DiskFault",
    "DiskFull",
    "DiskLoss",
    "DiskRollback",
    "Dissensus",
    "FalseAccusation",
    "FalseComplaint",
    "FalseDecision",
    "FalseEntry",
    "FalseFinal",
    "FalseMedians",
    "FalseRefund",
    "FalseSignature",
    "FalseState",
    "FalseTerm",
    "FalseValidation",
    "FalseWeight",
    "Fault",
    "FaultPlan",
    "ForgedShare",
    "GradientAttack",
    "GradientBias",
    "GradientOffset",
    "GradientScale",
    "HoardedShare",
    "InventedShare",
    "Ipm",
    "Kill",
    "LabelFlip",
    "LinkFault",
    "MessageFaults",
    "Mimic",
    "ModelAttack",
    "ModelDrift",
    "ModelOffset",
    "ModelScale",
    "NonFinite",
    "OmittedShare",
    "Partition",
    "Pause",
    "PoisonedState",
    "PowerLoss",
    "SharedParent",
    "Slow",
    "SlowRole",
    "StaleGradient",
    "StaleModel",
    "Stall",
    "SumAttack",
    "SwallowedShare",
    "Window",
    "WithheldMessage",
    "WorkerFault",
]

Fault = (
    Slow
    | Pause
    | Partition
    | BlockedDial
    | Stall
    | Kill
    | PowerLoss
    | DiskLoss
    | DiskCorruption
    | DiskRollback
    | DiskFull
    | CrashPoints
    | ClockSkew
    | GradientScale
    | LabelFlip
    | StaleGradient
    | Alie
    | Ipm
    | Mimic
    | GradientOffset
    | GradientBias
    | HoardedShare
    | FalseAccusation
    | ForgedShare
    | SwallowedShare
    | FalseRefund
    | FalseWeight
    | ModelScale
    | ModelOffset
    | ModelDrift
    | StaleModel
    | Dissensus
    | NonFinite
    | InventedShare
    | OmittedShare
    | PoisonedState
    | SlowRole
    | WithheldMessage
    | FalseEntry
    | FalseState
    | FalseValidation
    | FalseComplaint
    | FalseTerm
    | FalseFinal
    | FalseMedians
    | SharedParent
    | FalseDecision
    | BlindSignature
    | FalseSignature
)
SIMULATOR_ONLY_FAULTS = (PowerLoss, DiskFull, CrashPoints, ClockSkew, BlockedDial, Stall)


class FaultPlan(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    messages: MessageFaults = MessageFaults()
    faults: tuple[Fault, ...] = ()
