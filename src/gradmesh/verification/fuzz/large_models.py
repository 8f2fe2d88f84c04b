"""Gives the weight test's small model the settings and the transfer times of a large one."""

import random
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from gradmesh.protocol import ProtocolSettings, TensorProfile
from gradmesh.simulation.bandwidth import BandwidthModel

# The rows, the width, and the fraction of the rows that a gradient has. They cover long gaps, odd
# widths, and rows of several blocks.
_TABLE_SHAPES = ((40, 4, 0.3), (1500, 2, 0.01), (30, 3, 0.5), (12, 96, 0.6))
# Vectors then exceed the size from which small packets overtake them.
_VECTOR_SCALE = 4000
_BYTES_PER_SECOND = 2e9
# With these, a small model takes the branches of one with tens of millions of parameters.
_SMALL_LIMITS = {
    "consensus.committer.MIN_CHUNK_BYTES": 64,
    "consensus.log._CACHE_BYTES": 0,
    "overlay.checkpoints.STRIPE_BYTES": 2048,
    "overlay.downloads.STRIPE_BYTES": 2048,
    "overlay.links.MIN_CHUNK_BYTES": 64,
    "overlay.replication.MIN_CHUNK_BYTES": 64,
    "progress.follower._MAX_UNWRITTEN_BYTES": 2048,
    "wire.vectors.VECTOR_STRIPE_BYTES": 64,
}


@contextmanager
def shrink_limits(*, is_enabled: bool) -> Iterator[None]:
    """Replace the protocol's byte limits in this process."""
    with ExitStack() as stack:
        for name, value in _SMALL_LIMITS.items() if is_enabled else ():
            stack.enter_context(patch(f"gradmesh.protocol.{name}", value))
        yield


def sample_large_model(
    settings: ProtocolSettings, weight_count: int
) -> tuple[ProtocolSettings, BandwidthModel | None]:
    """Each of tables, overlap, detached vectors and limited bandwidth is chosen independently."""
    rng = random.Random(f"large model/{settings.seed}")
    tables = [
        TensorProfile(row_count, width, is_table=True, frequency=frequency, is_sparse=True)
        for row_count, width, frequency in rng.sample(_TABLE_SHAPES, rng.choice((0, 1, 2)))
    ]
    settings = replace(
        settings,
        tensors=(TensorProfile(weight_count, 1), *tables) if tables else (),
        tracking=replace(
            settings.tracking, table_bits=rng.choice((4, 4, 8, None)), overlap=rng.random() < 0.5
        ),
        min_large_parameter_count=rng.choice((0, 0, settings.min_large_parameter_count)),
    )
    bandwidth = BandwidthModel(
        worker_rate=_BYTES_PER_SECOND,
        site_rate=_BYTES_PER_SECOND * rng.choice((0.1, 1)),
        vector_scale=_VECTOR_SCALE,
    )
    return settings, rng.choice((None, bandwidth))
