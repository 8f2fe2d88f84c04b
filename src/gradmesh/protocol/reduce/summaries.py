"""The digests by which the log commits each parent to its sum and to its averages."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import astuple, replace

from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.wire.entries import EntryId
from gradmesh.protocol.wire.pushes import Average, Push, SumSummary, Vote
from gradmesh.protocol.wire.signatures import Signer, compute_digest, decode_statement
from gradmesh.protocol.wire.vectors import Vector, compute_stripe_digests

# Every header has two digests for each aggregator.
_DIGEST_BYTES = 20


class Sum(NamedTuple):
    """`averages` has those that the sum changes, by sender."""

    push: Push
    averages: dict[int, Average]


def compute_short_digest(value: object) -> bytes:
    """Return no bytes for None and for an empty collection."""
    return compute_digest(msgpack.encode(value))[:_DIGEST_BYTES] if value else b""


def compute_vector_digest(vector: Vector | None) -> bytes:
    return compute_short_digest(compute_stripe_digests(vector))


def summarize_sum(push: Push, averages_digest: bytes) -> SumSummary:
    """`push.summaries` must have only those of the aggregators below its sender."""
    content = push.head, push.envelopes, push.rounding_checksum, push.clips, push.medians
    digest = compute_short_digest(
        (content, push.summaries, compute_vector_digest(push.vector), averages_digest)
    )
    # `push.votes` would decode the votes of a whole site.
    parent = decode_statement(push.envelopes[0].content, Vote).parent
    return SumSummary(
        push.head.index + 1, push.sender, parent, len(push.envelopes), digest, averages_digest
    )


def sign_sum(push: Push, signer: Signer) -> Push:
    """Add the signature on the last summary, so that no ancestor can replace the sum."""
    own = (
        signer.sign(SumSummary.__name__, msgpack.encode(summary)) for summary in push.summaries[-1:]
    )
    return replace(push, signatures=(*push.signatures, *own))


def verify_summaries(push: Push, signer: Signer) -> None:
    for summary, signature in zip(push.summaries, push.signatures, strict=True):
        if not signer.verify(
            summary.aggregator, SumSummary.__name__, msgpack.encode(summary), signature
        ):
            raise ValueError(f"a sum lacks a valid signature of worker {summary.aggregator}")


def check_summaries(push: Push, context: RoundContext) -> None:
    """Raise ValueError unless a signature or a summary covers each part of `push`."""
    (_, own), *others = push.votes.items()
    counts = dict.fromkeys(push.votes, 1)
    for index, vote in reversed(others):
        counts[vote.parent] += counts[index]
    entry_index = context.head.index + 1
    expected = [
        (entry_index, i, push.votes[i].parent, count) for i, count in counts.items() if count > 1
    ]
    if sorted(astuple(item)[:4] for item in push.summaries) != sorted(expected):
        raise ValueError("a push must have one summary for each of its aggregators")
    if others:
        *lower, last = push.summaries
        if last != summarize_sum(replace(push, summaries=tuple(lower)), last.averages_digest):
            raise ValueError("a sum does not match its summary")
    elif push.medians or compute_vector_digest(push.vector) != (
        own.total.digest if own.total else b""
    ):
        raise ValueError(f"a push is not the total that worker {push.sender} has signed")


def attach_averages(pushes: Sequence[Push], averages: Mapping[int, Average]) -> list[Push]:
    """Return the inputs of a sum, each with the parent's average of its sender."""
    digests = {sender: average.digest for sender, average in averages.items()}
    return [
        push.attach_average(averages.get(push.sender), {} if ordinal else digests)
        for ordinal, push in enumerate(pushes)
    ]


def has_logged_averages(pushes: Sequence[Push], context: RoundContext) -> bool:
    """Return whether `pushes` have the averages after their parent's latest sum in the log."""
    digests = pushes[0].average_digests
    summary = context.clip_state.get_summary(context.term, pushes[0].sender)
    return compute_short_digest(digests) == (summary.averages_digest if summary else b"") and all(
        (push.average and push.average.digest) == digests.get(push.sender) for push in pushes
    )


class SumHistory:
    """A parent's state in one term. Of its sums in a round, only the one in the log changes it.

    Attributes:
        inputs: Those of its sum in entry `head`.
    """

    def __init__(self, index: int) -> None:
        self._index = index
        self._candidates: dict[SumSummary | None, tuple[Sequence[Push], Mapping[int, Average]]] = {}
        self.averages: dict[int, Average] = {}
        self.head = EntryId()
        self.inputs: Sequence[Push] = ()

    def add_sum(self, inputs: Sequence[Push], result: Sum) -> None:
        for summary in result.push.summaries[-1:]:
            self._candidates[summary] = inputs, result.averages

    def start_round(self, context: RoundContext) -> None:
        summary = context.clip_state.get_summary(context.term, self._index)
        self.inputs, averages = self._candidates.get(summary, ((), {}))
        self.head, self.averages, self._candidates = context.head, {**self.averages, **averages}, {}
