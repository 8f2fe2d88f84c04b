"""A shard's row groups on disk, so that a restart need not read every footer and label again.

The file is recomputable, so it is not synced, and one that fails its checksum is ignored.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import xxhash

from gradmesh.data.data_file import DataFile
from gradmesh.data.segments import RowGroup

_FILE_NAME = "row-groups-v2"
_CHECKSUM_BYTES = 16

# The row groups and the segment count.
Plan = tuple[list[RowGroup], int]


def load_plan(
    directory: Path, source_digest: str, files: Sequence[DataFile], compute_plan: Callable[[], Plan]
) -> Plan:
    """Return the stored plan if it is for `source_digest`, and else compute and store it."""
    path = directory / _FILE_NAME

    def compute_checksum(content: bytes) -> bytes:
        return xxhash.xxh3_128_digest(source_digest.encode() + content)

    with suppress(OSError):
        record = path.read_bytes()
        if record[:_CHECKSUM_BYTES] == compute_checksum(content := record[_CHECKSUM_BYTES:]):
            values = np.frombuffer(content, "<i8")
            rows = zip(*values[1:].reshape(-1, 4).T.tolist(), strict=True)
            groups = [RowGroup(files[rank], *fields) for rank, *fields in rows]
            return groups, values.item(0)
    groups, segment_count = compute_plan()
    if segment_count > 1:
        ranks = {file: rank for rank, file in enumerate(files)}
        fields = [
            (ranks[group.file], group.index, group.row_count, group.stripe_count)
            for group in groups
        ]
        content = np.append(segment_count, fields).astype("<i8").tobytes()
        with suppress(OSError):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.write_bytes(compute_checksum(content) + content)
    return groups, segment_count
