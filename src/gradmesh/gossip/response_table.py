"""Each worker's latest response to a challenge. `influence/challenges.py` writes and reads it."""

import numpy as np

from gradmesh.gossip.summarized_table import SummarizedTable
from gradmesh.gossip.verification import RowVerifier
from gradmesh.kernels.vectors import PROJECTION_SIZE

# `version` and `checksum` identify an audit term, and `term` is its projection for `seed`. The
# other fields are from a `BalanceSample`, which a worker lacks if it ran no round in the period.
_ROW_TYPE = np.dtype(
    [
        ("incarnation", "<u8"),
        ("version", "<u8"),
        ("checksum", "<u8"),
        ("seed", "<u8"),
        ("has_sample", "?"),
        ("term", "<f4", PROJECTION_SIZE),
        ("sample", "<f4", PROJECTION_SIZE),
        ("gradient", "<f4", PROJECTION_SIZE),
        ("tracker", "<f4", PROJECTION_SIZE),
    ]
)


class ResponseTable(SummarizedTable):
    def __init__(self, index: int, verifier: RowVerifier) -> None:
        super().__init__(_ROW_TYPE, index, verifier, "response")
