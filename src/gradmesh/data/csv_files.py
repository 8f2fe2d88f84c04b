"""Streaming of delimited text.

All values are read as strings: inferring types from a file's first block would let a column's
meaning depend on the row order and differ between sites.
"""

import csv
import io
import itertools
import re
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache, reduce
from typing import NamedTuple, TextIO

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv

from gradmesh.data.columns import ColumnSelection
from gradmesh.data.config import normalize_name
from gradmesh.data.csv_escapes import convert_escapes, detect_escapes
from gradmesh.data.data_file import DataFile
from gradmesh.data.values import NUMBER_PATTERN
from gradmesh.errors import InputError
from gradmesh.objects import ObjectPath
from gradmesh.paths import read_range

CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".lz4": "lz4"}
_DELIMITERS = ",;\t|"
_HEADER_SEARCH_LINE_COUNT = 50
_NUMBER = re.compile(NUMBER_PATTERN)
_BLOCK_BYTES = 1 << 20
# Each column of a chunk has a fixed cost, so a chunk of a wide file joins several blocks.
_COLUMNS_PER_BLOCK = 16
_MAX_CHUNK_BLOCK_COUNT = 16


class _Header(NamedTuple):
    line_index: int
    delimiter: str
    names: tuple[str, ...]


def read_csv(file: DataFile, selection: ColumnSelection) -> Iterator[pa.RecordBatch]:
    """Yield the selected columns of `file` in chunks, without its blank rows."""
    header = _find_header(file, selection)
    if header is None:
        return
    indices = selection.match_header(file.path, header.names)
    if selection.is_header_only:
        return
    blocks = _read_file_blocks(file, header)
    if not selection.is_verbatim:
        blocks = map(_drop_blank_rows, blocks)
    elif not selection.has_later_file:
        blocks = _drop_final_blank_rows(blocks)
    blocks = (block.select(list(indices.values())) for block in blocks)
    block_count = min(1 + len(indices) // _COLUMNS_PER_BLOCK, _MAX_CHUNK_BLOCK_COUNT)
    while group := list(itertools.islice(blocks, block_count)):
        yield pa.concat_batches(group).rename_columns(list(indices))


def get_codec(file: DataFile) -> str | None:
    return CODECS.get(file.path.suffix.lower())


def open_decompressed(file: DataFile) -> pa.NativeFile:
    # Hadoop's format begins with a big-endian block length, and a frame with a nonzero byte.
    if get_codec(file) == "lz4" and read_range(file.path, 0, 1) == b"\0":
        raise InputError(
            f"{file}: the file has no LZ4 frame; Spark and Hadoop write another format under that "
            "suffix, so export it with gzip, or as Parquet"
        )
    path, is_object = file.path, isinstance(file.path, ObjectPath)
    # PyArrow expands a leading "~" of a relative path.
    stream: pa.NativeFile = path.open() if is_object else pa.OSFile(str(path.absolute()))
    if file.byte_count is not None:
        if stream.size() < file.byte_count:
            raise InputError(f"{file}: the file was truncated after it was listed; copy it again")
        stream = stream.get_stream(0, file.byte_count)
    return pa.input_stream(stream, get_codec(file), _BLOCK_BYTES if is_object else None)


def _open_text(file: DataFile, skipped_line_count: int = 0) -> io.TextIOWrapper:
    stream = io.TextIOWrapper(open_decompressed(file), encoding="utf-8-sig", newline="")
    for _ in range(skipped_line_count):
        stream.readline(_BLOCK_BYTES)
    return stream


def _read_file_blocks(file: DataFile, header: _Header) -> Iterator[pa.RecordBatch]:
    """Both dialects give the same rows up to a backslash, so only that starts the detection."""
    row_count, are_quotes_checked = 0, False
    try:
        for block in _parse_blocks(file, header, open_decompressed(file)):
            contents = [bytes(values.buffers()[2] or b"") for values in block.columns]
            if any(map(_has_backslash, block.columns, contents)) and _has_escapes(file, header):
                break
            if not are_quotes_checked and _has_value_like_rows(block, contents, header.delimiter):
                _check_quotes_closed(file, header)
                are_quotes_checked = True
            yield block
            row_count += len(block)
        else:
            return
    except (InputError, pa.ArrowInvalid):
        if not _has_escapes(file, header):
            raise
    with _open_text(file, header.line_index + 1) as stream:
        for block in _parse_escaped_blocks(file, header, stream):
            yield block[row_count:]
            row_count = max(row_count - len(block), 0)


def _has_backslash(values: pa.Array, characters: bytes) -> bool:
    """The null marker of database exports is the same in both dialects, and does not count."""
    return b"\\" in characters and characters.count(b"\\") > pc.equal(values, "\\N").true_count


def _has_escapes(file: DataFile, header: _Header) -> bool:
    status = file.path.stat()
    return _scan_for_escapes(file, header, (status.st_ino, status.st_size, status.st_mtime_ns))


@lru_cache(maxsize=1024)
def _scan_for_escapes(file: DataFile, header: _Header, version: tuple[int, ...]) -> bool:
    """`version` is only a part of the cache key."""
    with open_decompressed(file) as raw_stream:
        block = b""
        while b'\\"' not in block:
            if not (next_block := raw_stream.read(_BLOCK_BYTES)):
                return False
            block = block[-1:] + next_block
    with _translate_encoding_errors(file), _open_text(file, header.line_index + 1) as stream:
        return detect_escapes(stream, header.delimiter, len(header.names))


def _parse_escaped_blocks(
    file: DataFile, header: _Header, stream: TextIO
) -> Iterator[pa.RecordBatch]:
    row_offset = header.line_index + 1
    with _translate_encoding_errors(file):
        for rows in convert_escapes(file.path, stream, header.delimiter):
            content = pa.BufferReader("".join(rows).encode())
            yield from _parse_blocks(file, header, content, row_offset)
            row_offset += len(rows)


def is_blank(file: DataFile) -> bool:
    """Return whether `file` has only white space, and so no header."""
    with _translate_encoding_errors(file), _open_text(file) as stream:
        return not any(block.strip() for block in iter(lambda: stream.read(_BLOCK_BYTES), ""))


def _find_header(file: DataFile, selection: ColumnSelection) -> _Header | None:
    """Return the line and delimiter that give the most required names; None if no row exists."""
    required = selection.required
    csv.field_size_limit(max(csv.field_size_limit(), 2 * _BLOCK_BYTES))
    with _translate_encoding_errors(file):
        with _open_text(file) as stream:
            lines = [stream.readline(_BLOCK_BYTES) for _ in range(_HEADER_SEARCH_LINE_COUNT)]
        candidates = [
            _Header(index, delimiter, tuple(next(csv.reader([line], delimiter=delimiter))))
            for (index, line), delimiter in itertools.product(enumerate(lines), _DELIMITERS)
        ]
    if not lines[-1] and not "".join(lines).strip():
        return None

    def count_matches(header: _Header) -> int:
        return len(set(map(normalize_name, header.names)) & {*required, *selection.expected})

    def count_names(header: _Header) -> int:
        return sum(map(bool, header.names))

    def makes_data_row(line: _Header) -> bool:
        """Return whether `line` is the header of `best`, although it can lack some names."""
        is_wide = 2 * count_names(line) > count_names(best) and line.delimiter == best.delimiter
        if count_matches(line) == count_matches(best) > 0:
            return is_wide
        may_be_data = not count_matches(best) or any(map(_NUMBER.fullmatch, best.names))
        return is_wide and may_be_data and len(line.names) >= len(best.names)

    # A title line can equal a column name, but it has fewer fields than the header. So can a value.
    best = max(candidates, key=lambda item: (count_matches(item), count_names(item)))
    header = next(filter(makes_data_row, candidates[: best.line_index * len(_DELIMITERS)]), best)
    if required and count_matches(header) == 0:
        raise InputError(
            f"{file}: no header row with column {', '.join(map(repr, required))} in the first "
            f"{_HEADER_SEARCH_LINE_COUNT} lines; add a header separated by commas, semicolons, "
            "tabs or '|', or correct the column's name in the job's [data] table, such as "
            "data.label"
        )
    has_rows = lines[-1] or any(lines[header.line_index + 1 :])
    return header if has_rows or selection.is_header_only else None


def _parse_blocks(
    file: DataFile, header: _Header, stream: pa.NativeFile, row_offset: int = 0
) -> Iterator[pa.RecordBatch]:
    """Parse RFC 4180. `stream` is the whole file, or data rows from `row_offset` of it."""
    names = [str(index) for index in range(len(header.names))]
    problems: list[str] = []

    def handle_invalid_row(row: arrow_csv.InvalidRow) -> str:
        if not row.text.strip(f' \t"{header.delimiter}'):
            return "skip"
        problems.append(
            f"row {row_offset + row.number} has {row.actual_columns} fields but the header has "
            f"{row.expected_columns}; remove notes and totals, and quote values that "
            f"contain {header.delimiter!r}"
        )
        return "error"

    try:
        with stream:
            yield from arrow_csv.open_csv(
                stream,
                arrow_csv.ReadOptions(
                    use_threads=False,
                    block_size=_BLOCK_BYTES,
                    skip_rows=0 if row_offset else header.line_index,
                    skip_rows_after_names=0 if row_offset else 1,
                    column_names=names,
                ),
                arrow_csv.ParseOptions(
                    delimiter=header.delimiter,
                    newlines_in_values=True,
                    invalid_row_handler=handle_invalid_row,
                ),
                arrow_csv.ConvertOptions(
                    column_types=dict.fromkeys(names, pa.string()),
                    null_values=[""],
                    strings_can_be_null=True,
                ),
            )
    except pa.ArrowInvalid as error:
        if problems:
            raise InputError(f"{file}: {problems[0]}") from None
        # A row with another field count reaches `handle_invalid_row` only if it is UTF-8.
        if re.search(r"invalid UTF8|Expected \d+ columns", str(error)):
            raise _build_encoding_error(file) from None
        if "straddling object" in str(error):
            raise InputError(
                f"{file}: a row is longer than {_BLOCK_BYTES >> 20} MiB, or a quote is not closed; "
                "close the quote, shorten the value, or export the file as Parquet"
            ) from None
        raise


def _has_value_like_rows(block: pa.RecordBatch, contents: list[bytes], delimiter: str) -> bool:
    """Return whether a value has a line break, and as many delimiters as a row."""
    for values, characters in zip(block.columns, contents, strict=True):
        if b"\n" in characters or b"\r" in characters:
            multiline = values.filter(pc.match_substring_regex(values, "[\r\n]"))
            if (pc.count_substring(multiline, delimiter).to_numpy() >= block.num_columns - 1).any():
                return True
    return False


def _check_quotes_closed(file: DataFile, header: _Header) -> None:
    """Arrow joins the rows from an unclosed quote to the next quote, or to the end of the file."""
    with _open_text(file, header.line_index) as stream:
        rows = csv.reader(stream, delimiter=header.delimiter, strict=True)
        while True:
            first_line = rows.line_num + 1
            try:
                if (row := next(rows, None)) is None:
                    return
                if rows.line_num > first_line + 1 and _has_only_whole_rows(row, header):
                    raise InputError(
                        f"{file}: a quote in line {header.line_index + first_line} joins "
                        f"{rows.line_num - first_line + 1} complete rows into one; export the "
                        "file with quoted values, or as Parquet"
                    )
            except csv.Error:
                if rows.line_num > first_line:
                    raise InputError(
                        f"{file}: a quote is not closed in the row that starts at line "
                        f"{header.line_index + first_line}; close or remove it"
                    ) from None


def _has_only_whole_rows(row: list[str], header: _Header) -> bool:
    """An export without quoting gives this, if one value starts with a quote and one ends in it."""
    lines = re.split(r"\r\n?|\n", header.delimiter.join(row))
    # An escaped quote shows that the writer does quote its values.
    return len(row) > 1 and all(
        '"' not in line and line.count(header.delimiter) == len(row) - 1 for line in lines
    )


def _drop_blank_rows(block: pa.RecordBatch) -> pa.RecordBatch:
    is_filled = _find_filled_rows(block)
    return block.filter(is_filled) if is_filled.false_count else block


def _drop_final_blank_rows(blocks: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """Spreadsheets append blank rows. Dropping an earlier one would shift the later scores."""
    pending: list[pa.RecordBatch] = []
    for block in blocks:
        stop = 0
        if len(indexes := pc.indices_nonzero(_find_filled_rows(block))):
            stop = indexes[-1].as_py() + 1
            yield from (*pending, block[:stop])
            pending.clear()
        pending.append(block[stop:])


def _find_filled_rows(block: pa.RecordBatch) -> pa.Array:
    masks = []
    for values in block.columns:
        masks.append(pc.not_equal(pc.ascii_trim_whitespace(values), "").fill_null(False))
        if masks[-1].false_count == 0:
            break
    return reduce(pc.or_, masks)


@contextmanager
def _translate_encoding_errors(file: DataFile) -> Iterator[None]:
    try:
        yield
    except (UnicodeDecodeError, csv.Error):
        raise _build_encoding_error(file) from None


def _build_encoding_error(file: DataFile) -> InputError:
    return InputError(
        f"{file}: the file is neither Parquet nor CSV in UTF-8; save it in one of these formats, "
        f"and give compressed CSV its suffix: {', '.join(CODECS)}"
    )
