r"""CSV in which `\"` is a quote and, between quotes, `\\` is a backslash. Spark writes it.

The first row that is well-formed in only one of this dialect and RFC 4180 decides for the file.
Arrow's `escape_char` would also remove the backslashes of unquoted values such as `\N` and `C:\x`,
so the rows are converted to RFC 4180 instead. Streams must start at a row, and keep line endings.
"""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

from gradmesh.errors import InputError

_BLOCK_LENGTH = 1 << 20
_ESCAPED_QUOTE = '\\"'
_LINE_END = r"(?:\r\n?|\n)"
_STANDARD_QUOTED = r'"(?:[^"]++|"")*+"'
_ESCAPED_QUOTED = r'"(?:[^"\\]++|\\[\s\S]|"")*+"'
_ESCAPE = re.compile(r'\\["\\]')
_UNESCAPED = {'\\"': '""', "\\\\": "\\"}


def detect_escapes(stream: TextIO, delimiter: str, field_count: int) -> bool:
    """Return whether the rows of `stream` escape their quotes with backslashes."""
    separator = re.escape(delimiter)
    standard_row, escaped_row = (
        re.compile(rf"(?:{field}{separator}){{{field_count - 1}}}{field}{_LINE_END}")
        for field in (
            rf'(?:{_STANDARD_QUOTED}|[^"{separator}\r\n]*+)',
            rf'(?:{_ESCAPED_QUOTED}|(?:[^"\\{separator}\r\n]++|\\"?)*+)',
        )
    )
    # As in Arrow's parser, a quote is special only at the start of a field.
    any_row_pattern = rf'(?:[^"\r\n]++|(?<=[^{separator}\r\n])"|{_STANDARD_QUOTED})*+{_LINE_END}'
    any_row, any_rows = re.compile(any_row_pattern), re.compile(f"(?:{any_row_pattern})++")

    def skip_rows(start: int, stop: int) -> int:
        rows = any_rows.match(text, start, stop)
        return rows.end() if rows else start

    text = ""
    for block in _read_blocks(stream):
        # The new block only completes the rows of the previous one.
        start, stop, text = 0, len(text), text + block
        while (index := text.find(_ESCAPED_QUOTE, start, stop)) >= 0:
            start = skip_rows(start, index)
            is_escaped = _compare_dialects(escaped_row, standard_row, text, start)
            if is_escaped is not None:
                return is_escaped
            if (row := any_row.match(text, start)) is None:
                return False
            start = row.end()
        text = text[skip_rows(start, stop) :]
        if len(text) > 2 * _BLOCK_LENGTH:
            break
    return False


def convert_escapes(file: Path, stream: TextIO, delimiter: str) -> Iterator[list[str]]:
    """Yield the rows of `stream` in RFC 4180, in non-empty blocks."""
    separator = re.escape(delimiter)
    field = rf'{_ESCAPED_QUOTED}|[^"{separator}\r\n][^{separator}\r\n]*+'
    field_pattern = re.compile(field)
    row_pattern = re.compile(rf"(?:{field})?+(?:{separator}(?:{field})?+)*+{_LINE_END}")
    text, row_count = "", 0
    for block in _read_blocks(stream):
        text, start, rows = text + block, 0, []
        while row := row_pattern.match(text, start):
            rows.append(field_pattern.sub(_convert_field, row[0]) if "\\" in row[0] else row[0])
            start = row.end()
        text, row_count = text[start:], row_count + len(rows)
        if rows:
            yield rows
        if len(text) > _BLOCK_LENGTH:
            break
    if text:
        raise InputError(
            f"{file}: a quote is not closed in data row {row_count + 1}; the file escapes quotes "
            r"with a backslash, so write \" for a quote and \\ for a backslash between quotes"
        )


def _compare_dialects(
    escaped_row: re.Pattern[str], standard_row: re.Pattern[str], text: str, start: int
) -> bool | None:
    """Return whether only the escaped dialect fits at `start`, or None if both or neither do.

    If they end that row at different line breaks, the following rows decide.
    """
    escaped, standard = escaped_row.match(text, start), standard_row.match(text, start)
    while escaped and standard and escaped.end() != standard.end():
        if escaped.end() < standard.end():
            escaped = escaped_row.match(text, escaped.end())
        else:
            standard = standard_row.match(text, standard.end())
    return None if bool(escaped) == bool(standard) else bool(escaped)


def _read_blocks(stream: TextIO) -> Iterator[str]:
    """The last block is a line break, which ends a row that lacks one."""
    while block := stream.read(_BLOCK_LENGTH):
        yield block
    yield "\n"


def _convert_field(field: re.Match[str]) -> str:
    text = field[0]
    if text.startswith('"'):
        return _ESCAPE.sub(lambda escape: _UNESCAPED[escape[0]], text)
    if _ESCAPED_QUOTE in text:
        return '"' + text.replace(_ESCAPED_QUOTE, '"').replace('"', '""') + '"'
    return text
