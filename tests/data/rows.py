"""Reads all rows of a shard, before or after their encoding."""

import pyarrow as pa

from gradmesh.data.batch import concatenate_batches, slice_batch
from gradmesh.data.columns import ColumnSelection
from gradmesh.data.files import read_raw_chunks
from gradmesh.data.reader import iterate_batches
from gradmesh.data.shards import list_data_files
from gradmesh.training.factory import create_example_batch


def iterate_rows(shard, required=("label",), **options):
    selection = ColumnSelection(required, lambda name: True)
    for file in list_data_files(shard):
        for chunk in read_raw_chunks(file, selection, **options):
            yield from pa.table({name: column.values for name, column in chunk.items()}).to_pylist()


def read_column(shard, name, **options):
    return [row[name] for row in iterate_rows(shard, [name], **options)]


def read_all(path, encoding):
    """Return all encoded rows of `path` as one batch."""
    empty = slice_batch(create_example_batch(encoding), slice(0))
    return concatenate_batches([empty, *iterate_batches(path, encoding)])
