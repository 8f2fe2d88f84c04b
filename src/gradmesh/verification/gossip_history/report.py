"""The result of checking a history."""

from typing import Literal

from gradmesh.verification.history.report import Finding as Finding
from gradmesh.verification.history.report import HistoryReport as HistoryReport

Rule = Literal[
    "push_durability",
    "push_immutability",
    "receipt_durability",
    "exactly_once",
    "authenticity",
    "settlement",
    "recovery",
    "balance",
    "conservation",
    "delivery",
    "round_durability",
    "round_monotonicity",
    "dial_rules",
]
