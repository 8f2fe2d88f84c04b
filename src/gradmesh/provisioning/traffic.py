"""Predicts the vectors and the bytes that cross between sites in a round without faults."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradmesh.kernels.shares import count_share_bytes
from gradmesh.protocol import (
    Roster,
    TreePlan,
    create_mask,
    create_vector_layout,
    find_block_width,
    list_indexes,
    list_push_bits,
    select_bits,
)
from gradmesh.provisioning.manifest import Manifest

# The rows of a round are drawn from this many rounds' worth at the start of a shard.
_SAMPLED_ROUND_COUNT = 32


class Transfer(NamedTuple):
    """A vector that is the sum of the workers in `mask`."""

    source: str
    destination: str
    mask: int


class LinkTraffic(Struct, frozen=True):
    """What one site sends to another in each round of a term.

    Attributes:
        byte_count: None if only the user's program has the model.
        is_upper_bound: Whether a sparse table's rows in use may be fewer than were counted.
    """

    source: str
    destination: str
    vector_count: int
    byte_count: int | None
    is_upper_bound: bool


def list_transfers(roster: Roster, term: int, *, has_large_vectors: bool) -> list[Transfer]:
    """Return the pushes, totals and copies between sites."""
    plan, leader = TreePlan(roster, term, roster.mask, has_large_vectors), roster.get_leader(term)
    has_rows, can_dial = roster.membership.has_rows, roster.membership.can_dial
    total_mask = create_mask(index for index in roster.members if has_rows.get(index, True))
    parents, masks = dict[int, int](), defaultdict[int, int](int)
    for index in roster.members.keys() - {leader}:
        if ancestors := plan.list_ancestors(index):
            parents[index] = ancestors[0]
        for holder in (index, *ancestors[:-1]):
            masks[holder] |= total_mask & 1 << index
    masks[leader] = total_mask & 1 << leader
    cosigners, vectors = roster.list_cosigners(term), list[tuple[int, int, int]]()
    for child, parent in parents.items():
        vectors.append((child, parent, masks[child]))
        # With large vectors, a co-signer computes the total itself.
        if not (has_large_vectors and child in cosigners):
            vectors.append((parent, child, total_mask))
    senders = [leader, *(child for child, parent in parents.items() if parent == leader)]
    for sender in senders:
        for cosigner in cosigners:
            is_dialed = cosigner in senders and sender in cosigners and can_dial(cosigner, sender)
            is_direct = sender == cosigner or can_dial(sender, cosigner) or is_dialed
            source = sender if has_large_vectors and is_direct else leader
            vectors.append((source, cosigner, masks[sender]))
    sites = {index: member.site for index, member in roster.members.items()}
    transfers = (Transfer(sites[source], sites[to], mask) for source, to, mask in vectors)
    return [item for item in transfers if item.mask and item.source != item.destination]


def find_busiest_link(
    term_transfers: Iterable[list[Transfer]], manifest: Manifest, shard_paths: Sequence[Path]
) -> LinkTraffic | None:
    """Without `shard_paths`, every key of a round counts as another row of a sparse table."""
    count_bytes, is_upper_bound = _create_byte_counter(manifest, shard_paths)
    links = []
    for transfers in term_transfers:
        vector_counts, byte_counts = Counter(item[:2] for item in transfers), Counter[object]()
        for item in transfers:
            byte_counts[item[:2]] += count_bytes(item.mask)
        links += [
            LinkTraffic(*sites, count, byte_counts[sites] or None, is_upper_bound)
            for sites, count in vector_counts.items()
        ]
    return max(links, key=lambda link: link.byte_count or link.vector_count, default=None)


def _create_byte_counter(
    manifest: Manifest, shard_paths: Sequence[Path]
) -> tuple[Callable[[int], int], bool]:
    """Return the size of a sum as a function of its mask, and whether that is an upper bound."""
    size = sum(tensor.row_count * tensor.width for tensor in manifest.tensors)
    layout, training = create_vector_layout(manifest.tensors, size), manifest.job.training
    push_bits = list_push_bits(manifest.create_protocol_settings().tracking, layout)
    row_count = training.batch_size * (training.min_local_steps + (training.lookahead_steps or 0))
    paths = shard_paths if layout.tables else ()
    used_buckets = [_sample_buckets(path, manifest, row_count) for path in paths]

    def count_used_rows(mask: int) -> int:
        if not used_buckets:
            return mask.bit_count() * row_count * manifest.encoding.categorical_count
        return len(np.unique(np.concatenate([used_buckets[i] for i in list_indexes(mask)])))

    @cache
    def count_bytes(mask: int) -> int:
        is_sum, used_count = mask.bit_count() > 1, count_used_rows(mask)
        bits = max(push_bits[0], is_sum * select_bits(None, layout.dense_size))
        byte_count = count_share_bytes(layout.dense_size, bits)
        for (_, table_rows, width), bits in zip(layout.tables, push_bits[1:], strict=True):
            bits = max(bits, is_sum * select_bits(None, table_rows * width, width))
            count = min(used_count, table_rows)
            byte_count += count + count_share_bytes(count * width, bits, find_block_width(width))
        return byte_count if size else 0

    # A factory may sample its rows, and a lookahead may end early.
    is_exact = used_buckets and not (manifest.job.model.factory or training.lookahead_steps)
    return count_bytes, bool(layout.tables) and not is_exact


def _sample_buckets(path: Path, manifest: Manifest, row_count: int) -> NDArray[np.int32]:
    """Return the distinct buckets of `row_count` random rows."""
    # `status` imports this module, and needs no PyArrow.
    from gradmesh.data.reader import iterate_batches

    def iterate_keys() -> Iterator[NDArray[np.int32]]:
        yield np.empty((0, manifest.encoding.categorical_count), np.int32)
        missing_count = _SAMPLED_ROUND_COUNT * row_count
        for batch in iterate_batches(path, manifest.encoding):
            yield batch.categorical
            if (missing_count := missing_count - len(batch.labels)) <= 0:
                return

    keys = np.concatenate(list(iterate_keys()))
    return np.unique(keys[np.random.default_rng(0).permutation(len(keys))[:row_count]])
