"""What a parent accepts from a child. An invalid push counts as absent.

A sum of valid pushes is valid, so no child can make a parent refuse an honest aggregator.
"""

import random
from collections.abc import Callable, Iterable
from functools import partial

from gradmesh.kernels.sketches import sketch_share
from gradmesh.protocol.actions import Compute, Log
from gradmesh.protocol.exchange.aggregator import Inbox
from gradmesh.protocol.exchange.blocks import check_share, compute_padded_size
from gradmesh.protocol.exchange.summing import is_conserved
from gradmesh.protocol.exchange.totals import Entry, Push
from gradmesh.protocol.exchange.transcripts import has_sender_signature
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.membership.roster import Roster
from gradmesh.protocol.signatures import Signer, has_valid_signature

# The leader verifies this many signatures in each push, beside those of new or unusual entries.
_SAMPLE_SIZE = 2


def check_push(push: Push, sender: int, receiver: int, roster: Roster, version: Version) -> None:
    """Raise ValueError for a push that no honest worker `sender` sends to `receiver`."""
    own = push.entries[0]
    if (own.index, own.parent) != (sender, receiver):
        raise ValueError(f"a push begins with the entry of worker {own.index} to {own.parent}")
    if any(entry.term != own.term or entry.index not in roster.members for entry in push.entries):
        raise ValueError("a push has an entry of another term, or of no member")
    if push.share is not None:
        check_share(push.share, len(version.state.model), (4, 8, 16, 64))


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
    _verify_entries(
        (e for e in push.entries if e.version > version.id or e.round > round_number), signer
    )


def create_sampler(signer: Signer, term: int) -> random.Random:
    """No other worker can compute the seed, so none can predict or grind a sample."""
    return random.Random(signer.sign("Sample", term.to_bytes(8)))


def sample_entries(
    pushes: Iterable[Push], roster: Roster, signer: Signer, sampler: random.Random
) -> None:
    """Raise ValueError if a leader's input has more forged entries than its own sample can miss."""
    entries = [entry for push in pushes for entry in push.entries[1:]]
    if _list_forgeries(sampler.sample(entries, min(len(entries), 2 * _SAMPLE_SIZE)), signer):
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


def _verify_entries(entries: Iterable[Entry], signer: Signer) -> None:
    if indexes := _list_forgeries(entries, signer):
        raise ValueError(f"a push has an entry that worker {indexes[0]} did not sign")


class Acceptor:
    """Verifies the pushes of one term off the event loop, and passes them to the inbox.

    An invalid push proves that its sender is faulty, so the sender's later ones are ignored.
    """

    def __init__(
        self, term: int, inbox: Inbox, roster: Roster, signer: Signer, log: Callable[[Log], None]
    ) -> None:
        self._inbox = inbox
        self._roster = roster
        self._signer = signer
        self._log = log
        self._pending: dict[int, Push] = {}
        self._faulty_senders: set[int] = set()
        self._listed_indexes: dict[int, set[int]] = {}
        self._is_verifying = False
        is_leader = inbox.index == roster.get_leader(term)
        self._sampler = create_sampler(signer, term) if is_leader else None

    def receive_push(self, push: Push, sender: int, now: float) -> None:
        check_push(push, sender, self._inbox.index, self._roster, self._inbox.version)
        if self._roster.is_defended:
            self._pending[sender] = push
        else:
            self._inbox.add_push(push, now)

    def poll(self) -> Compute[dict[int, Push | ValueError]] | None:
        if self._is_verifying or not self._pending:
            return None
        pushes = {i: push for i, push in self._pending.items() if i not in self._faulty_senders}
        self._pending, self._is_verifying = {}, True
        run = partial(self._verify_pushes, pushes, self._inbox.version)
        return Compute("vectors", run, self._finish_verification)

    def _verify_pushes(
        self, pushes: dict[int, Push], version: Version
    ) -> dict[int, Push | ValueError]:
        results: dict[int, Push | ValueError] = dict(pushes)
        for sender, push in pushes.items():
            try:
                verify_push(push, self._roster, version, self._signer)
                self._verify_signatures(push)
            except ValueError as error:
                results[sender] = error
        return results

    def _verify_signatures(self, push: Push) -> None:
        """An aggregator must verify all entries, because its parent holds it liable for each."""
        if self._sampler is None:
            _verify_entries(push.entries, self._signer)
            return
        if self._roster.signature_count > 1 and not has_sender_signature(self._signer, push):
            raise ValueError("a push to the leader has no valid signature")
        own, *others = push.entries
        listed_indexes = self._listed_indexes.get(own.index, ())
        sample = self._sampler.sample(others, min(len(others), _SAMPLE_SIZE))
        _verify_entries(sample + [e for e in others if e.index not in listed_indexes], self._signer)

    def _finish_verification(self, results: dict[int, Push | ValueError], now: float) -> None:
        self._is_verifying = False
        for sender, result in results.items():
            if isinstance(result, Push):
                self._listed_indexes[sender] = {entry.index for entry in result.entries}
                self._inbox.add_push(result, now)
            else:
                self._faulty_senders.add(sender)
                self._log(Log("invalid_message", f"worker {sender}: {result}", is_warning=True))
