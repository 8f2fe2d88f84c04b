"""What a parent accepts from a child. An invalid push counts as absent.

A sum of valid pushes is valid, so no child can make a parent refuse an honest aggregator.
"""

import random
from collections.abc import Iterable, Sequence

from gradmesh.kernels.sketches import sketch_share
from gradmesh.protocol.exchange.aggregator import Inbox
from gradmesh.protocol.exchange.blocks import check_share, compute_padded_size
from gradmesh.protocol.exchange.pacing import Pacer
from gradmesh.protocol.exchange.summing import is_conserved
from gradmesh.protocol.exchange.totals import Entry, Push
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.roster import Roster
from gradmesh.protocol.signatures import Signer, has_valid_signature

# The leader verifies this many signatures in each push, beside those of new or unusual entries.
SAMPLE_SIZE = 2


def check_push(push: Push, sender: int, receiver: int, roster: Roster, version: Version) -> None:
    """Raise ValueError for a push that no honest worker `sender` sends to `receiver`."""
    own = push.entries[0]
    if (own.index, own.parent) != (sender, receiver):
        raise ValueError(f"a push begins with the entry of worker {own.index} to {own.parent}")
    if any(entry.term != own.term or entry.index not in roster.members for entry in push.entries):
        raise ValueError("a push has an entry of another term, or of no member")
    if push.share is not None:
        check_share(push.share, len(version.state.model))


def verify_push(push: Push, roster: Roster, version: Version, signer: Signer) -> None:
    """The additional checks of a defended job, which read the vector. Call `check_push` first."""
    _check_tree(push)
    totals = {e.index: e.total for e in push.entries if e.total and e.total.weight}
    for index, total in totals.items():
        if total.weight != roster.membership.objective_weights.get(index, 1.0):
            raise ValueError(f"a push gives worker {index} the weight {total.weight:g}")
    size = compute_padded_size(len(version.state.model))
    checksum = sketch_share(push.share, size).checksum << push.shift if push.share else 0
    if bool(push.share) != bool(totals) or not is_conserved(push, checksum):
        raise ValueError("a push is not the sum of the totals that it lists")
    # Only such entries can raise the published round, or make a leader wait or resign.
    round_number = version.header.progress.round
    verify_entries(
        (e for e in push.entries if e.version > version.id or e.round > round_number), signer
    )


def verify_inputs(
    pushes: Sequence[Push], index: int, term: int, roster: Roster, version: Version, signer: Signer
) -> None:
    """Raise ValueError unless worker `index` could have selected `pushes`, its own first.

    The caller verifies the signatures of the other senders.
    """
    if [entry.index for entry in pushes[0].entries] != [index]:
        raise ValueError("its own push has the entry of another worker")
    inbox = Inbox(index, version, Pacer(version, 0.0, 0.0, is_bounded=False))
    for push in pushes:
        entry = push.entries[0]
        check_push(push, entry.index, entry.parent if push is pushes[0] else index, roster, version)
        verify_push(push, roster, version, signer)
        if entry.term == term:
            inbox.add_push(push, 0.0)

    def list_totals(inputs: Iterable[Push]) -> list[tuple[int, bool]]:
        return sorted((push.entries[0].index, bool(push.entries[0].total)) for push in inputs)

    if list_totals(inbox.select_pushes()[0]) != list_totals(pushes):
        raise ValueError("its input has an outdated push, or counts a worker twice")


def create_sampler(signer: Signer, term: int) -> random.Random:
    """No other worker can compute the seed, so none can predict or grind a sample."""
    return random.Random(signer.sign("Sample", term.to_bytes(8)))


def sample_entries(
    pushes: Iterable[Push], roster: Roster, signer: Signer, sampler: random.Random
) -> None:
    """Raise ValueError if a leader's input has more forged entries than its own sample can miss."""
    entries = [entry for push in pushes for entry in push.entries[1:]]
    if _list_forgeries(sampler.sample(entries, min(len(entries), 2 * SAMPLE_SIZE)), signer):
        forged_count = len(_list_forgeries(entries, signer))
        if forged_count > 2 * roster.attacker_count:
            raise ValueError(f"{forged_count} entries of its input have no valid signature")


def _check_tree(push: Push) -> None:
    """A worker signs its parent's index, so only that parent's push can have its entry."""
    count, path = len(push.entries), [push.entries[0].index]
    if len({entry.index for entry in push.entries}) < count:
        raise ValueError("a push lists a worker twice")
    for entry in push.entries[1:]:
        if entry.parent not in path:
            raise ValueError(f"a push lists worker {entry.index} without its parent")
        path[path.index(entry.parent) + 1 :] = [entry.index]
    # Each link of the tree adds at most a clip of the child, and one of the parent's own total.
    if len(push.clips) > 2 * (count - 1) or not all(c.start < c.stop <= count for c in push.clips):
        raise ValueError("a push has clips that do not fit its entries")


def _list_forgeries(entries: Iterable[Entry], signer: Signer) -> list[int]:
    return [entry.index for entry in entries if not has_valid_signature(signer, entry.index, entry)]


def verify_entries(entries: Iterable[Entry], signer: Signer) -> None:
    if indexes := _list_forgeries(entries, signer):
        raise ValueError(f"a push has an entry that worker {indexes[0]} did not sign")
