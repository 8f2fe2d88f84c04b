"""The entries of the replicated log. Everything that workers must agree on follows from them."""

from functools import cached_property
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from gradmesh.protocol.wire.masks import PER_WORKER, EncodedMask, WorkerIndex
from gradmesh.protocol.wire.settings import Count, Quantity, WeightFactor
from gradmesh.protocol.wire.signatures import Digest, Signature, compute_digest, decode_statement
from gradmesh.protocol.wire.vectors import Vector

# A term is `membership version * TERMS_PER_VERSION + count`, so an amendment starts a higher term.
TERMS_PER_VERSION = 2**32
# A restart replays the log, so a release that changes what follows from an entry raises this.
RULES_VERSION = 5
# That of an entry which names none.
FIRST_RULES_VERSION = 4
# One long push can also come from a corrupt row, without which the model lacks nothing.
MAX_CLIP_MULTIPLIER = 16.0
# Where a term can fork, this many of its entries commit the first ones. journal/forked-terms.md
FORK_COMMIT_LENGTH = 4


class EntryId(NamedTuple):
    """Nobody leads term 0. Its only entry is the start of a log, which has no header."""

    term: Count = 0
    index: Count = 0  # type: ignore[assignment]
    digest: Digest = b""

    def is_newer_than(self, other: "EntryId") -> bool:
        """Only attackers certify two entries with one term and index. The digest decides."""
        return self > other


class CheckpointId(NamedTuple):
    """The job's and the learner's state after `entry`, in `size` bytes."""

    entry: EntryId
    digest: Digest
    size: Count


class Hyperparameters(Struct, frozen=True, array_like=True):
    """What a training loop decides about a step. The core does not interpret it.

    An entry has the most common `structure` of the round's newest totals, and the lower median of
    each of `values` among the totals with that structure.
    """

    structure: Annotated[bytes, Meta(max_length=2**20)]
    values: Annotated[tuple[float, ...], Meta(max_length=2**16)] = ()


class Validation(Struct, frozen=True, array_like=True):
    """One worker's mean losses on its current validation rows, without the regularizer.

    `reference_loss` is that of the checkpoint at `RoundPlan.reference_index`.
    """

    loss: float
    reference_loss: float | None = None


class RoundSum(Struct, frozen=True, omit_defaults=True):
    """Describes the totals of a round, and the entry's vector, which is their clipped sum.

    Attributes:
        contributors: The workers whose totals are in the sum.
        empty: The workers that reported a shard without rows.
        stale: The contributors whose totals were late.
        weight_factors: `Total.weight_factor`, where it is not 1.
        weight: The sum of the totals' `effective_weight` before clipping, which divides the vector.
        step_counts: The advance of each contributor's cursor, unless it is `local_steps`. It is 0
            for a total that an earlier entry has too.
        clip_factors: The factor of each total that was clipped.
        clip_multipliers: The number of its worker's typical totals that one of those outweighs,
            where that exceeds 1.
        loss: The median training loss.
        losses: That of each contributor, in index order, as float32. Most entries of a large job
            omit it.
        validations: Those of the workers that have validated the model.
        rejected_file_counts: `Total.rejected_file_count`, where it is not 0.
        rate: The median of `Total.rate`.
        compute_seconds: The upper quartile of `Total.seconds`.
        delay_seconds: That of `Total.delay_seconds`.
        slow: With large vectors, the contributors that need much longer than `compute_seconds`.
        clip_summary: What the clip of later rounds needs from this one.
        is_conserved: Whether the sum, plus clipping and rounding, equals the signed totals.
        input_digest: That of the `RoundInput` in the leader's log.
        byte_count: The size of the vector.
        has_expired_rows: Whether any total has `Total.has_expired_rows`.
    """

    contributors: EncodedMask
    weight: Quantity
    empty: EncodedMask = b""
    stale: EncodedMask = b""
    weight_factors: dict[WorkerIndex, WeightFactor] = {}
    step_counts: dict[WorkerIndex, Count] = {}
    clip_factors: dict[WorkerIndex, float] = {}
    loss: float = 0.0
    losses: bytes = b""
    validations: dict[WorkerIndex, Validation] = {}
    rejected_file_counts: dict[WorkerIndex, Count] = {}
    rate: Quantity = 1.0
    hyperparameters: Hyperparameters | None = None
    compute_seconds: Quantity = 0.0
    clip_summary: bytes = b""
    is_conserved: bool = True
    input_digest: Digest = b""
    has_expired_rows: bool = False
    clip_multipliers: dict[WorkerIndex, Annotated[float, Meta(ge=1, le=MAX_CLIP_MULTIPLIER)]] = {}
    byte_count: Count = 0
    delay_seconds: Quantity = 0.0
    slow: EncodedMask = b""


class PlanSummary(Struct, frozen=True, array_like=True):
    """The fields of a `RoundPlan` with which a reader can replay the log without the ledger.

    Attributes:
        restored_index: The checkpoint that the plan's entry has loaded.
        has_result: Whether the model is final.
    """

    round: Count = 0
    position: Count = 0
    restored_index: Count | None = None
    has_result: bool = False
    is_final: bool = False


class Header(Struct, frozen=True, omit_defaults=True):
    """What the roots sign. An entry without `round_sum` is a no-op.

    An entry whose term has another membership version than its parent's is the configuration change
    that applies the amendments between them. It is a no-op otherwise.

    Attributes:
        voters: The workers whose votes for `parent` the leader had. They are a quorum.
        incarnations: Those in the votes. This entry was created after these processes started.
        stripe_digests: Those of the vector.
        certified: The checkpoints for which the votes had enough equal digests.
        checkpoint: The newest one that an earlier entry has certified.
        duplicates: The workers that had pushed through two parents, which prevented a sum.
        next_term: Set in the last entry of a term that ends on schedule.
        disputed_index: That of a checkpoint on which too few workers agree. It ends the job.
        plan: The one after `parent`.
        rules_version: That of the rules which apply this entry. It never falls within a log.
        term_length: The entries of its term up to this one, if `Roster.can_fork`, and otherwise 0.
    """

    term: Count
    parent: EntryId
    voters: EncodedMask = b""
    incarnations: Annotated[tuple[Count, ...], PER_WORKER] = ()
    round_sum: RoundSum | None = None
    stripe_digests: tuple[Digest, ...] = ()
    certified: tuple[CheckpointId, ...] = ()
    checkpoint: CheckpointId | None = None
    duplicates: EncodedMask = b""
    next_term: Count | None = None
    disputed_index: Count | None = None
    plan: PlanSummary = PlanSummary()
    rules_version: Count = FIRST_RULES_VERSION
    term_length: Count = 0

    @property
    def index(self) -> int:
        return self.parent.index + 1

    @property
    def membership_version(self) -> int:
        return self.term // TERMS_PER_VERSION

    @property
    def is_first_of_term(self) -> bool:
        return self.parent.term != self.term

    @property
    def committed_index(self) -> int:
        """That of the newest ancestor which this entry proves that no leader can lose, or 0.

        A quorum has synced the parent in its own term, so every later term continues from an entry
        that is at least as new. After a fork, that may be the parent's sibling. Only one entry with
        each index gets a quorum, so both have the same parent, unless one is a term's first entry.
        Two first entries have indexes that differ by at most 1.
        """
        if self.term_length:
            return self.parent.index - 1 if self.term_length >= FORK_COMMIT_LENGTH else 0
        return 0 if self.is_first_of_term else self.parent.index


class SignedHeader(Struct, frozen=True, array_like=True, dict=True):
    """An encoded `Header`. It is certified once enough roots of its term have signed it."""

    content: bytes
    signatures: Annotated[dict[WorkerIndex, Signature], PER_WORKER]

    @cached_property
    def header(self) -> Header:
        """Raises ValueError if `content` is malformed."""
        return decode_statement(self.content, Header)

    @cached_property
    def id(self) -> EntryId:
        return EntryId(self.header.term, self.header.index, compute_digest(self.content))


class Entry(Struct, frozen=True, array_like=True):
    signed: SignedHeader
    vector: Vector | None = None

    @property
    def header(self) -> Header:
        return self.signed.header

    @property
    def id(self) -> EntryId:
        return self.signed.id

    @property
    def byte_count(self) -> int:
        return len(self.signed.content) + (self.vector.byte_count if self.vector else 0)
