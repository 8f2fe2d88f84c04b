"""Collects a second projection of every balance, with signs that are chosen after the snapshot.

The projection in an audit term is public, so a sender can keep any amount of mass out of it. It
cannot do that for a seed which it learns only after its pushes have been counted. Each snapshot has
one challenger, whose response reveals the seed once most terms exist.
"""

from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.gossip import QUANTILE_SAMPLE_SIZE, Indexes, Rows
from gradmesh.gossip.influence.balance_sampler import BalanceSample, BalanceSampler
from gradmesh.gossip.tags import TagKind
from gradmesh.gossip.term_vectors import KEPT_SNAPSHOT_COUNT
from gradmesh.kernels.hashing import generate_integers
from gradmesh.kernels.vectors import PROJECTION_SIZE


class Responses(NamedTuple):
    """The responses of most live workers to one seed, and the public projections of their terms."""

    snapshot_index: int
    workers: Indexes
    rows: Rows
    public_terms: NDArray[np.float32]


@dataclass(slots=True)
class _Challenge:
    """One snapshot. The audit table may have replaced its terms when the responses arrive.

    Attributes:
        own_version: The version of this worker's term, until it has responded to it.
        collected_count: The number of responses that have been returned.
    """

    checksums: NDArray[np.uint64]
    public_terms: NDArray[np.float32]
    sample: BalanceSample | None
    own_version: int = 0
    seed: int | None = None
    collected_count: int = 0


class ChallengeExchange:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._challenges: dict[int, _Challenge] = {}
        self._term_revision = self._response_revision = 0
        self.sampler = BalanceSampler(context)

    def exchange_responses(self, ignored_workers: Collection[int], now: float) -> list[Responses]:
        """Publish this worker's responses, and return the sets of responses that have grown."""
        terms, table = self._context.audit_table, self._context.response_table
        if self._term_revision != terms.revision:
            self._copy_terms()
        elif self._response_revision == table.revision:
            return []
        collected = []
        for index, challenge in self._challenges.items():
            if challenge.own_version:
                self._publish_response(index, challenge, now)
            if responses := self._collect_responses(index, challenge, ignored_workers, now):
                collected.append(responses)
        self._term_revision, self._response_revision = terms.revision, table.revision
        return collected

    def _copy_terms(self) -> None:
        rows, own_index = self._context.audit_table.rows, self._context.index
        latest_index, row_count = int(rows["snapshot_index"][own_index]), len(rows)
        kept = {i: c for i, c in self._challenges.items() if len(c.checksums) == row_count}
        if latest_index and latest_index not in kept:
            kept[latest_index] = _Challenge(
                # No term has this checksum, whereas an empty balance has 0.
                np.ones(row_count, np.uint64),
                np.zeros((row_count, PROJECTION_SIZE), np.float32),
                self.sampler.take_sample(),
            )
        self._challenges = dict(sorted(kept.items())[-KEPT_SNAPSHOT_COUNT:])
        for index, challenge in self._challenges.items():
            is_new = (rows["snapshot_index"] == index) & (rows["checksum"] != challenge.checksums)
            if len(workers := is_new.nonzero()[0]):
                challenge.checksums[workers] = rows["checksum"][workers]
                challenge.public_terms[workers] = rows["sketch"][workers, :-1]
            if is_new[own_index]:
                challenge.own_version = int(rows["version"][own_index])

    def _publish_response(self, index: int, challenge: _Challenge, now: float) -> None:
        context, table = self._context, self._context.response_table
        seed = challenge.seed = challenge.seed or self._find_seed(index, now)
        if not seed:
            return
        key, challenge.own_version = (context.state.incarnation, challenge.own_version), 0
        checksum, row = int(challenge.checksums[context.index]), table.rows[context.index]
        term = context.state.ledger.term_vectors.get_vector(index, checksum)
        if term and key > (row["incarnation"], row["version"]):
            projections = np.zeros((4, PROJECTION_SIZE))
            projections[0] = term.compute_projection(seed)
            if sample := challenge.sample:
                projections[1:] = sample.balance.compute_projection(seed), *sample[1:]
            table.write_own_row((*key, checksum, seed, sample is not None, *projections))
        if key[1] % 2:
            # The term is complete, so no other version follows.
            context.state.ledger.term_vectors.release_term(index)
            challenge.sample = None

    def _find_seed(self, index: int, now: float) -> int | None:
        context, table = self._context, self._context.response_table
        live = context.get_view(now).live_indexes
        challenger = live[np.argsort(generate_integers(index, len(table.rows))[live])[:1]]
        if challenger.tolist() == [context.index]:
            reported = np.flatnonzero(context.audit_table.rows["snapshot_index"] >= index)
            is_due = 2 * len(reported) > len(live)
            if is_due and context.audit_table.verify_rows(reported, now, QUANTILE_SAMPLE_SIZE):
                return context.tagger.create_tag(TagKind.CHALLENGE, index)
        elif (table.rows["version"][challenger] // 2).tolist() == [index]:
            is_authentic = table.verify_rows(challenger, now)
            return table.rows["seed"][challenger].item() if is_authentic else None
        return None

    def _collect_responses(
        self, index: int, challenge: _Challenge, ignored_workers: Collection[int], now: float
    ) -> Responses | None:
        context, table = self._context, self._context.response_table
        members = context.heartbeats.member_indexes
        if challenge.collected_count >= len(members) - len(ignored_workers):
            return None
        is_valid = table.rows["version"] // 2 == index
        is_valid &= table.rows["checksum"] == challenge.checksums
        is_valid[list(ignored_workers)] = False
        workers = members[is_valid[members]]
        min_count = max(challenge.collected_count, len(context.get_view(now).live_indexes) // 2)
        if len(workers) <= min_count:
            return None
        # A value that the majority has is also the median.
        seeds = table.rows["seed"][workers]
        workers = workers[seeds == np.sort(seeds)[len(seeds) // 2]]
        if len(workers) <= min_count or not table.verify_rows(workers, now, QUANTILE_SAMPLE_SIZE):
            return None
        challenge.collected_count = len(workers)
        return Responses(index, workers, table.get_rows(workers), challenge.public_terms[workers])
