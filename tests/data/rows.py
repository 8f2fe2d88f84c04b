"""Reads the values of a shard before their encoding."""

import pyarrow as pa

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.files import read_raw_chunks
from gradmesh.data.shards import list_data_files


def iterate_rows(shard, required=("label",), **options):
    selection = ColumnSelection(required, lambda name: True)
    for file in list_data_files(shard):
        for chunk in read_raw_chunks(file, selection, **options):
            yield from pa.table({name: column.values for name, column in chunk.items()}).to_pylist()


def read_column(shard, name, **options):
    return [row[name] for row in iterate_rows(shard, [name], **options)]
