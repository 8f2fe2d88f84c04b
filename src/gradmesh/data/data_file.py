"""A file of a shard, with everything outside the file that determines its rows."""

import os
import re
from pathlib import Path
from urllib.parse import unquote

from msgspec import Struct

from gradmesh.data.config import normalize_name
from gradmesh.data.tables.snapshot import TableEntry

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_ZERO_PADDING = re.compile(r"^0+(?=[0-9]+$)")


class DataFile(Struct, frozen=True, gc=False):
    """The file `name` under the directory `shard`, or `shard` itself if `name` is empty.

    Attributes:
        byte_count: The size at which the file was listed. CSV rows after it are not read.
        modified_ns: The modification time at which it was listed.
        is_overwritten: Whether only the previous sampler has the rows of this version.
    """

    shard: Path
    name: str = ""
    table_entry: TableEntry | None = None
    byte_count: int | None = None
    is_overwritten: bool = False
    modified_ns: int | None = None

    def __str__(self) -> str:
        return str(self.path)

    @property
    def path(self) -> Path:
        return self.shard / self.name

    @property
    def table_prefix(self) -> str:
        """The start of the names of its table's files. It is empty if `shard` is in that table."""
        return self.name[: -len(self.table_entry.name)] if self.table_entry else ""

    def compute_table_digest(self) -> str:
        """Return an empty string for a file outside any table."""
        return self.table_entry.compute_digest() if self.table_entry else ""


def parse_partition_values(path: str, *, keeps_zeros: bool = False) -> dict[str, str | None]:
    """Return the values of the `key=value` directories in the file `path`, by normalized key.

    `month=01` is the integer 1, as in Spark and PyArrow, unless `keeps_zeros`.
    """

    def parse_value(text: str) -> str:
        return unquote(text) if keeps_zeros else _ZERO_PADDING.sub("", unquote(text))

    parts = (part.partition("=") for part in os.path.dirname(path).split("/"))
    return {
        normalize_name(unquote(key)): (
            None if value in ("", _NULL_PARTITION) else parse_value(value)
        )
        for key, separator, value in parts
        if key and separator
    }
