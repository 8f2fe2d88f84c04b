"""Every sum equals the totals that its workers logged, with each worker counted once.

Each node of a push tree is compared with its own logged total and the pushes that its children
sent. Checksums must match exactly, after what the node says that it kept by rounding. The values
must match within the resolution of the node's encoding, so a node cannot hide a worker in that.
"""

from itertools import pairwise

import numpy as np

from gradmesh.verification.history.evidence import Evidence
from gradmesh.verification.history.fingerprints import MODULUS, Fingerprint
from gradmesh.verification.history.formats import Entry
from gradmesh.verification.history.report import HistoryReport

_RELATIVE_TOLERANCE = 1e-6


def check_conservation(evidence: Evidence, report: HistoryReport) -> None:
    for entries, push in evidence.pushes.items():
        checksum = push.vector.checksum + push.rounding_checksum
        if (inputs := _check_sum(entries, checksum, evidence, report)) not in ([], [push.vector]):
            expected = np.sum([np.frombuffer(vector.block_sum) for vector in inputs], axis=0)
            error = np.abs(np.frombuffer(push.vector.block_sum) - expected).max()
            if error > push.vector.resolution + _RELATIVE_TOLERANCE * np.abs(expected).max():
                message = f"is off by {error:g} at a resolution of {push.vector.resolution:g}"
                report.add_finding("conservation", f"{_describe_sum(entries)} {message}")
    for root_input in evidence.root_inputs.values():
        report.counts["root inputs"] += 1
        entries, checksum = root_input.entries, root_input.sketch.checksum
        inputs = _check_sum(entries, checksum + root_input.rounding_checksum, evidence, report)
        if inputs and (sum(vector.checksum for vector in inputs) - checksum) % MODULUS:
            report.add_finding("conservation", f"{_describe_sum(entries)} is not exact at the root")


def split_entries(entries: tuple[Entry, ...]) -> list[tuple[Entry, ...]]:
    """Return the entries of each child's push. `entries` lists a tree in preorder."""
    starts = [i for i in range(1, len(entries)) if i == 1 or entries[i].parent == entries[0].index]
    return [entries[start:stop] for start, stop in pairwise([*starts, len(entries)])]


def _check_sum(
    entries: tuple[Entry, ...], checksum: int, evidence: Evidence, report: HistoryReport
) -> list[Fingerprint]:
    """Return the inputs of a sum, or none after a finding. `checksum` includes all rounding."""
    own = entries[0]
    own_vector = evidence.totals.get((own.index, own.total)) if own.total else Fingerprint()
    children = split_entries(entries)
    pushes = [push for child in children if (push := evidence.pushes.get(child))]
    if len({entry.index for entry in entries}) < len(entries):
        rule, problem = "exactly_once", "lists a worker twice"
    elif own_vector is None or len(pushes) < len(children):
        rule, problem = "authenticity", "lists a total that was not logged and sent"
    else:
        checksum -= sum(push.vector.checksum + push.rounding_checksum for push in pushes)
        if checksum % MODULUS == own_vector.checksum:
            return [own_vector, *(push.vector for push in pushes)]
        rule, problem = "conservation", "differs from the totals that it lists"
    report.add_finding(rule, f"{_describe_sum(entries)} {problem}")
    return []


def _describe_sum(entries: tuple[Entry, ...]) -> str:
    return f"the sum of worker {entries[0].index} at version {entries[0].version}"
