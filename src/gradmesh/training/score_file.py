"""The output of `predict`, in the format that its suffix names."""

import itertools
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from gradmesh.arrays import FloatVector
from gradmesh.data.columns import Column
from gradmesh.data.config import normalize_name
from gradmesh.data.csv_files import CODECS
from gradmesh.errors import InputError
from gradmesh.training.output_file import open_output_file

_SCORE_FIELD = pa.field("score", pa.float64())
_PARQUET_SUFFIXES = ("", ".parquet", ".parq", ".pq")
_MAX_BUFFERED_CHUNKS = 256
_DELIMITERS = {".csv": ",", ".tsv": "\t"}


def write_scores(
    path: Path, column_names: Sequence[str], chunks: Iterator[tuple[list[Column], FloatVector]]
) -> int:
    """Write each chunk's copied columns, as `column_names`, and scores. Return the row count."""
    delimiter, codec = _parse_suffixes(path)
    if len({*map(normalize_name, column_names), _SCORE_FIELD.name}) <= len(column_names):
        raise InputError(f"{path}: copy each column at most once, and none named 'score'")
    row_count = 0
    with ExitStack() as stack:
        stream = stack.enter_context(open_output_file(path, is_compressed=codec is not None))
        if codec:
            stream = stack.enter_context(pa.CompressedOutputStream(stream, codec))
        types = [pa.string()] * len(column_names)
        first_chunks: list[tuple[list[Column], FloatVector]] = []
        # The older files of a table lack an added column, which then has the type null.
        untyped = set(() if delimiter else range(len(types)))
        while (
            untyped and len(first_chunks) < _MAX_BUFFERED_CHUNKS and (chunk := next(chunks, None))
        ):
            first_chunks.append(chunk)
            for index in [i for i in untyped if not pa.types.is_null(chunk[0][i].values.type)]:
                types[index] = _select_type(chunk[0][index].values.type)
                untyped.remove(index)
        schema = pa.schema([*zip(column_names, types, strict=True), _SCORE_FIELD])
        if delimiter:
            options = arrow_csv.WriteOptions(delimiter=delimiter)
            writer = stack.enter_context(arrow_csv.CSVWriter(stream, schema, write_options=options))
        else:
            # Scores and identifiers are nearly all distinct, so a dictionary would only cost time.
            writer = stack.enter_context(pq.ParquetWriter(stream, schema, use_dictionary=False))
        for columns, scores in itertools.chain(first_chunks, chunks):
            writer.write_table(
                pa.table([*map(_cast_exactly, columns, types), scores], schema=schema)
            )
            row_count += len(scores)
    return row_count


def _parse_suffixes(path: Path) -> tuple[str | None, str | None]:
    """Return the delimiter, which is None for Parquet, and the compression codec."""
    if path.suffix.lower() in _PARQUET_SUFFIXES:
        return None, None
    codec = CODECS.get(path.suffix.lower())
    if delimiter := _DELIMITERS.get((Path(path.stem) if codec else path).suffix.lower()):
        return delimiter, codec
    raise InputError(
        f"{path}: the suffix names no supported format. Use .parquet, or .csv or .tsv with an "
        f"optional {', '.join(CODECS)}."
    )


def _select_type(data_type: pa.DataType) -> pa.DataType:
    if pa.types.is_dictionary(data_type):
        return _select_type(data_type.value_type)
    return pa.string() if pa.types.is_null(data_type) else data_type


def _cast_exactly(column: Column, data_type: pa.DataType) -> pa.Array:
    """Files may differ in a column's type. A join needs the values unchanged, as "007" is not 7."""
    values = column.values
    if pa.types.is_dictionary(values.type):
        values = values.dictionary_decode()
    if values.type == data_type:
        return values
    with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError):
        result = values.cast(data_type)
        if (
            data_type == pa.string()
            or pa.types.is_null(values.type)
            or result.cast(values.type) == values
        ):
            return result
    raise column.build_error(
        f"its {values.type} values cannot be copied unchanged to the output's type {data_type}; "
        "use one type in all files, and a .parquet output for binary or nested values"
    )
