"""The root's sum: from the pushes of a closed round to the mean gradient, and its audit."""

from gradmesh.arrays import FloatVector
from gradmesh.kernels.shares import convert_balance
from gradmesh.kernels.sketches import compute_sketch
from gradmesh.protocol.exchange.totals import Push, RootInput, sum_rounding_checksums, sum_shares
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.signatures import Signer, has_valid_signature


def compute_mean_gradient(pushes: list[Push], parent: Version) -> tuple[FloatVector, RootInput]:
    entries = tuple({entry.index: entry for push in pushes for entry in push.entries}.values())
    tracker, _ = sum_shares(pushes, len(parent.state.model))
    root_input = RootInput(
        parent.id, entries, compute_sketch(tracker), sum_rounding_checksums(pushes)
    )
    gradient = convert_balance(tracker, parent.state.model)
    gradient /= sum(entry.total.weight for entry in entries if entry.total)
    return gradient, root_input


def audit_input(root_input: RootInput, signer: Signer) -> bool:
    """Check the tracker sum, and the signature of one entry, which that sum selects."""
    entries = root_input.entries
    entry = entries[(root_input.sketch.checksum + root_input.parent.number) % len(entries)]
    return root_input.is_conserved and has_valid_signature(signer, entry.index, entry)
