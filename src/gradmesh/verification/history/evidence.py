"""What the checks across workers need from each worker's events."""

from collections import defaultdict
from dataclasses import dataclass, field

from gradmesh.verification.history.events import PushSent, VersionSummary
from gradmesh.verification.history.fingerprints import Fingerprint
from gradmesh.verification.history.formats import (
    Clip,
    Entry,
    FinalCertificate,
    RootInput,
    Total,
    VersionId,
)


@dataclass(slots=True)
class Evidence:
    """Log contents appear here only once they were durable.

    Attributes:
        ambiguous_pushes: The entries for which an attacker has caused several sums.
        totals: The logged vectors, by worker index and description.
        pushes: The sent pushes, by their entries and clips. A newer version can change the clips.
        versions: Every form in which a version was logged or sent.
        authors: The worker that logged a version without having received it.
        root_inputs: What the author logged as the input of a version's step.
        unsynced_versions: The workers whose entry named a version that they had not synced.
    """

    attackers: frozenset[int] = frozenset()
    unsafe_versions: frozenset[VersionId] = frozenset()
    ambiguous_pushes: set[tuple[Entry, ...]] = field(default_factory=set)
    totals: dict[tuple[int, Total], Fingerprint] = field(default_factory=dict)
    pushes: dict[tuple[Entry, ...], dict[tuple[Clip, ...], PushSent]] = field(default_factory=dict)
    versions: dict[VersionId, set[VersionSummary]] = field(default_factory=lambda: defaultdict(set))
    authors: dict[VersionId, int] = field(default_factory=dict)
    root_inputs: dict[VersionId, RootInput] = field(default_factory=dict)
    unsynced_versions: dict[VersionId, set[int]] = field(default_factory=lambda: defaultdict(set))
    finals: dict[FinalCertificate, set[int]] = field(default_factory=lambda: defaultdict(set))
