"""What travels up the tree.

A worker pushes its whole tracker, so the sum of all its pushes is its latest gradient. A push
carries that cumulative total, and replaces the one that the receiver holds. So a lost, duplicated
or reordered push cannot change a sum.
"""

from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct, msgpack
from msgspec.structs import replace

from gradmesh.kernels.sketches import Sketch
from gradmesh.protocol.wire.entries import CheckpointId, EntryId, Hyperparameters, Validation
from gradmesh.protocol.wire.masks import MAX_WORKER_COUNT, PER_WORKER, WorkerIndex, create_mask
from gradmesh.protocol.wire.medians import WorkerMedians
from gradmesh.protocol.wire.settings import Count, Counter, Quantity, Unsigned, WeightFactor
from gradmesh.protocol.wire.signatures import (
    Digest,
    Envelope,
    Signature,
    compute_digest,
    decode_statement,
)
from gradmesh.protocol.wire.vectors import Vector

# An odd number has an inverse modulo 2**64, so a checksum can be scaled exactly as its vector is.
CLIP_DENOMINATOR = 2**16 + 1
MAX_REPORTED_CHECKPOINTS = 8


class Total(Struct, frozen=True, array_like=True, omit_defaults=True):
    """Describes one worker's encoded gradient. `Gradient` documents the fields that it has too.

    Attributes:
        model_number: That of the model at which it was computed.
        step_index: The cursor before its first minibatch.
        weight: The worker's weight in the objective, by which the gradient is multiplied. It is 0
            for a shard without rows, which has no vector.
        checksum: The linear checksum of the vector.
        length: Its Euclidean norm. Like its `digest`, it is set only in a defended job.
        seconds: The time that the worker needs for `local_steps` minibatches.
        delay_seconds: The time from its model's entry to the start of the gradient.
        weight_factor: Multiplies the gradient too, as the plan says. The clip's limits do not rise
            with it, so an attacker gains nothing from an absence.
    """

    model_number: Count
    step_index: Count
    next_step_index: Count
    weight: Quantity
    checksum: Unsigned
    loss: float
    seconds: Quantity = 0.0
    rate: Quantity = 1.0
    validation: Validation | None = None
    hyperparameters: Hyperparameters | None = None
    rejected_file_count: Count = 0
    has_expired_rows: bool = False
    length: Quantity = 0.0
    digest: Digest = b""
    weight_factor: WeightFactor = 1.0
    delay_seconds: Quantity = 0.0

    @property
    def effective_weight(self) -> float:
        return self.weight * self.weight_factor


class FailedCheck(Struct, frozen=True, array_like=True):
    """`aggregator` has not shown that its sum in entry `entry_index` follows from its inputs.

    Attributes:
        is_mismatch: Whether it has sent wrong inputs. An honest worker may fail to send any.
    """

    aggregator: WorkerIndex
    entry_index: Count
    is_mismatch: bool = False


class Vote(Struct, frozen=True, array_like=True, omit_defaults=True):
    """The signer has synced `head` and `total`, and will vote in no term below `term`.

    Attributes:
        parent: The worker through which the total counts. The leader names itself.
        total: None if it has none that the round can use.
        incarnation: Identifies its process until a committed entry lists that, and is 0 afterwards.
            It is 0 from the start if the log is known to be intact.
        is_new: Whether that process is the worker's first, or continues the first one's log.
        checkpoints: Its own, at committed entries, for which the log has no digest yet. An empty
            digest is an abstention.
        is_starting: Whether no entry has counted a vote of this process yet.
        start_version: The number of amendments that the process had at its start.
        checked_aggregator: The ancestor that it asks for the inputs of its sum in `head`.
        failed_check: Its latest, until the log has it.
    """

    term: Count
    head: EntryId
    parent: WorkerIndex
    total: Total | None = None
    incarnation: Count = 0
    is_new: bool = False
    checkpoints: Annotated[tuple[CheckpointId, ...], Meta(max_length=MAX_REPORTED_CHECKPOINTS)] = ()
    is_starting: bool = False
    checked_aggregator: WorkerIndex | None = None
    failed_check: FailedCheck | None = None
    start_version: Count = 0


class Clip(Struct, frozen=True, array_like=True):
    """A parent has scaled the totals of `votes[start:stop]` by `numerator / CLIP_DENOMINATOR`."""

    start: Counter
    stop: Counter
    numerator: Annotated[int, Meta(ge=0, lt=CLIP_DENOMINATOR)]


class Average(Struct, frozen=True, array_like=True, dict=True):
    """A parent's moving average of what it has applied of one child's pushes in the term.

    Attributes:
        weight: That of the totals in the latest of them.
        loss: The moving average of their median training loss.
        vector: With the next two fields, one row of `reduce.metric.Folds`.
    """

    push_count: Count
    weight: Quantity
    loss: float
    vector: Vector
    growth: float
    min_energies: tuple[float, ...]

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(msgpack.encode(self))


class SumSummary(Struct, frozen=True, array_like=True):
    """What the log records of one aggregator's sum, so that the workers in it can check it.

    Attributes:
        averages_digest: That of `Push.average_digests` in the aggregator's next sum.
    """

    entry_index: Count
    aggregator: WorkerIndex
    parent: WorkerIndex
    vote_count: Counter
    digest: Digest
    averages_digest: Digest


class Push(Struct, frozen=True, array_like=True, omit_defaults=True, dict=True):
    """Signed `Vote`s, of which the first is the sender's own, and the sum of their totals.

    Attributes:
        head: The entry whose round the push was made for.
        rounding_checksum: The checksum of what aggregators kept by rounding.
        clips: Those of all aggregators so far. The product of a total's is its factor in the sum.
        medians: Those of the workers in an aggregator's sum, in a defended job.
        summaries: Those of all aggregators so far, in a defended job. The sender's is the last.
        signatures: That of each summary's aggregator.
        average: Set by the parent, for those who repeat its sum.
        average_digests: Likewise, in its own push: those of all its averages, by sender.
    """

    head: EntryId
    envelopes: Annotated[tuple[Envelope, ...], Meta(min_length=1, max_length=MAX_WORKER_COUNT)]
    vector: Vector | None = None
    rounding_checksum: Unsigned = 0
    clips: Annotated[tuple[Clip, ...], Meta(max_length=2 * MAX_WORKER_COUNT)] = ()
    medians: WorkerMedians | None = None
    summaries: Annotated[tuple[SumSummary, ...], PER_WORKER] = ()
    signatures: Annotated[tuple[Signature, ...], PER_WORKER] = ()
    average: Average | None = None
    average_digests: Annotated[dict[WorkerIndex, Digest], PER_WORKER] = {}

    @cached_property
    def listed_votes(self) -> list[tuple[int, Vote]]:
        """Each with its worker's index, which repeats in a push that reports duplicates.

        Raises ValueError if one is malformed.
        """
        return [(item.index, decode_statement(item.content, Vote)) for item in self.envelopes]

    @cached_property
    def votes(self) -> dict[int, Vote]:
        return dict(self.listed_votes)

    @cached_property
    def weights(self) -> dict[int, float]:
        """The positive weights of the totals, by worker index."""
        totals = ((index, vote.total) for index, vote in self.votes.items())
        return {index: total.weight for index, total in totals if total and total.weight}

    @cached_property
    def mask(self) -> int:
        return create_mask(envelope.index for envelope in self.envelopes)

    @property
    def sender(self) -> int:
        return self.envelopes[0].index

    def attach_average(self, average: Average | None, digests: dict[int, bytes]) -> "Push":
        """Return a copy with those two fields, which need not decode the votes again."""
        push = replace(self, average=average, average_digests=digests)
        push.__dict__.update(self.__dict__)
        return push


class Contribution(Struct, frozen=True, array_like=True):
    """A worker's own total with its vector, as it logs them before it pushes."""

    total: Total
    vector: Vector | None = None


class RoundInput(Struct, frozen=True, array_like=True):
    """What a leader summed for the entry after `parent`, as it logs it for the offline audit.

    Attributes:
        push_checksums: The verified checksum of each summed vector. Empty without the defence.
        position: That of the plan, on which the rounding of the sums depends.
    """

    parent: EntryId
    envelopes: tuple[Envelope, ...]
    sketch: Sketch
    rounding_checksum: Unsigned
    clips: tuple[Clip, ...] = ()
    push_checksums: tuple[Unsigned, ...] = ()
    position: Count = 0

    def compute_digest(self) -> bytes:
        return compute_digest(msgpack.encode(self))
