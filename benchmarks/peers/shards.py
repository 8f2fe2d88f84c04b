"""Shards as Parquet files, and the peers' batches."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.peers.task import BLOCK_ROW_COUNT, INPUT_NAMES, Distribution, Rows, Task
from benchmarks.peers.workloads import BATCH_SIZE

_SCHEMA = pa.schema([*((name, pa.float32()) for name in INPUT_NAMES), ("label", pa.int8())])


def write_shard(task: Task, worker_index: int, path: Path) -> None:
    """Write one row group for each block, unless `path` exists."""
    if path.exists():
        return
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(".tmp")
    with pq.ParquetWriter(temporary_path, _SCHEMA, use_dictionary=False) as writer:
        for inputs, labels in Distribution(task).generate_shard(worker_index):
            writer.write_table(pa.table([*inputs.T, labels.astype(np.int8)], schema=_SCHEMA))
    temporary_path.replace(path)


def split_blocks(blocks: Iterable[Rows]) -> Iterator[Rows]:
    for inputs, labels in blocks:
        for start in range(0, BLOCK_ROW_COUNT, BATCH_SIZE):
            yield Rows(inputs[start : start + BATCH_SIZE], labels[start : start + BATCH_SIZE])


class ShardBatches:
    """A shard's batches by index, in a cycle. The rows are independent, so none is shuffled."""

    def __init__(self, path: Path) -> None:
        self._file = pq.ParquetFile(path)
        self._block_index = -1
        self._batches: list[Rows] = []

    def __len__(self) -> int:
        return self._file.metadata.num_rows // BATCH_SIZE

    def __getitem__(self, index: int) -> Rows:
        block_index, offset = divmod(index % len(self), BLOCK_ROW_COUNT // BATCH_SIZE)
        if block_index != self._block_index:
            *inputs, labels = self._file.read_row_group(block_index, use_threads=False).columns
            block = Rows(np.column_stack(inputs), np.float32(labels))
            self._block_index, self._batches = block_index, list(split_blocks([block]))
        return self._batches[offset]
