"""Columns as they are read from a file, before any interpretation."""

import re
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from gradmesh.data.config import normalize_name
from gradmesh.errors import InputError

# The names under which pandas, R and Dask save a data frame's index.
_INDEX_NAME = re.compile(r"|unnamed: \d+(\.\d+)?|__index_level_\d+__|__null_dask_index__")


@dataclass(frozen=True, slots=True)
class Column:
    """Consecutive values of one column, with their origin for error messages.

    Attributes:
        row_offset: The number of data rows that were read from `file` before these.
        is_typed: Whether `file` declares column types. CSV values are always strings.
        row_indexes: The distance of each value from `row_offset`, if some rows are omitted.
    """

    file: Path
    name: str
    values: pa.Array
    row_offset: int
    is_typed: bool
    row_indexes: NDArray[np.intp] | None = None

    def take_rows(self, indexes: NDArray[np.intp]) -> "Column":
        return replace(self, values=self.values.take(indexes), row_indexes=indexes)

    def build_error(self, problem: str, row_index: int | None = None) -> InputError:
        """Return an error that locates `problem`, which must not quote a value."""
        if row_index is not None and self.row_indexes is not None:
            row_index = self.row_indexes.item(row_index)
        row = "" if row_index is None else f", data row {self.row_offset + row_index + 1}"
        return InputError(f"{self.file}: column {self.name!r}{row}: {problem}")


@dataclass(frozen=True, slots=True)
class ColumnSelection:
    """The columns to read, by normalized name.

    Attributes:
        required: Columns that every file must have. They also identify a CSV file's header.
        is_optional: Selects further columns.
        expected: Optional columns that identify a header as the required ones do.
        is_verbatim: Keep blank CSV rows between others, and leading zeros of partition values.
        has_later_file: With `is_verbatim`, keep the blank rows at the end of a CSV file too.
        is_header_only: Read no CSV rows, and check the header also if no row follows it.
        spellings: Receives each selected name as the first header spells it.
    """

    required: Collection[str]
    is_optional: Callable[[str], bool] = lambda name: False
    expected: Collection[str] = ()
    is_verbatim: bool = False
    has_later_file: bool = False
    is_header_only: bool = False
    spellings: dict[str, str] = field(default_factory=dict)

    def match_header(self, file: Path, header: Sequence[str]) -> dict[str, int]:
        """Map each selected column to its index in `header`."""
        indices: dict[str, int] = {}
        for index, name in enumerate(map(normalize_name, header)):
            if name in self.required or (
                self.is_optional(name) and not _INDEX_NAME.fullmatch(name)
            ):
                if name in indices:
                    raise InputError(
                        f"{file}: column {name!r} occurs twice (letter case is ignored); "
                        "rename or remove one of them"
                    )
                indices[name] = index
                self.spellings.setdefault(name, header[index])
        if missing := [name for name in self.required if name not in indices]:
            raise InputError(
                f"{file}: no column named {', '.join(map(repr, missing))}; "
                "add the column, or correct its name in the file or in the job's [data] table, "
                "such as data.label"
            )
        return indices
