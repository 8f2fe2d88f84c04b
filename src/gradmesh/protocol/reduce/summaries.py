"""The digests by which the log commits each parent to its sum and to its averages."""

from collections.abc import Mapping, Sequence

from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.wire.pushes import Average, Push, SumSummary
from gradmesh.protocol.wire.signatures import compute_digest
from gradmesh.protocol.wire.vectors import Vector, compute_stripe_digests

# Every header has two digests for each aggregator.
_DIGEST_BYTES = 20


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
    parent = push.votes[push.sender].parent
    return SumSummary(push.sender, parent, len(push.envelopes), digest, averages_digest)


def check_summaries(push: Push) -> None:
    """Raise ValueError unless a signature or a summary covers each part of `push`."""
    own, *others = push.votes.values()
    if sorted(item.aggregator for item in push.summaries) != sorted({v.parent for v in others}):
        raise ValueError("a push must have one summary for each of its aggregators")
    if any(item.parent != push.votes[item.aggregator].parent for item in push.summaries):
        raise ValueError("a summary has another parent than its aggregator's vote")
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
    own, *others = (
        replace(push, average=averages.get(push.sender), average_digests={}) for push in pushes
    )
    digests = {sender: average.digest for sender, average in averages.items()}
    return [replace(own, average_digests=digests), *others]


def check_averages(pushes: Sequence[Push], context: RoundContext) -> None:
    """Raise ValueError unless `pushes` have the averages after their parent's latest logged sum."""
    parent, digests = pushes[0].sender, pushes[0].average_digests
    expected = context.clip_state.get_averages_digest(context.term, parent)
    if compute_short_digest(digests) != expected or any(
        (push.average and push.average.digest) != digests.get(push.sender) for push in pushes
    ):
        raise ValueError(f"worker {parent} has not continued the averages of its previous sum")
