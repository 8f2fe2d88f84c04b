"""The result of checking a history."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

_MAX_LISTED_FINDINGS = 20


class Finding(NamedTuple):
    rule: str
    message: str

    def __str__(self) -> str:
        return f"{self.rule}: {self.message}"


@dataclass(slots=True)
class HistoryReport:
    """What was checked, and what was found.

    Attributes:
        exemptions: What would be a violation if no disk had been damaged.
        counts: The number of checked items of each kind.
        log_loss_counts: By worker index, the starts at which its log lacked synced records.
    """

    violations: list[Finding] = field(default_factory=list)
    exemptions: list[Finding] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    log_loss_counts: Counter[int] = field(default_factory=Counter)

    @property
    def passed(self) -> bool:
        return not self.violations

    def add_finding(self, rule: str, message: str, *, is_exempt: bool = False) -> None:
        (self.exemptions if is_exempt else self.violations).append(Finding(rule, message))

    def __str__(self) -> str:
        lines = [", ".join(f"{name}: {count}" for name, count in sorted(self.counts.items()))]
        for name, findings in (("exemptions", self.exemptions), ("violations", self.violations)):
            lines.append(f"{name}: {len(findings)}")
            lines += [f"  {finding}" for finding in findings[:_MAX_LISTED_FINDINGS]]
        return "\n".join(lines)
