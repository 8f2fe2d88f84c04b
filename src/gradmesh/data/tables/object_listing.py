"""Tables in S3 are recognized and refused, because their logs are read only from a file system."""

from functools import cache

from gradmesh.data.tables.snapshot import ICEBERG_METADATA_SUFFIX, detect_format
from gradmesh.errors import InputError
from gradmesh.objects import ObjectPath


def check_outside_tables(path: ObjectPath) -> None:
    is_table = path.name.endswith(ICEBERG_METADATA_SUFFIX) or detect_format(path)
    if table := path if is_table else _find_enclosing_table(path.parent):
        raise InputError(
            f"{path}: {table} belongs to a table, whose log gradmesh reads only from a file "
            "system; export the rows to Parquet, or mount the bucket"
        )


@cache
def _find_enclosing_table(prefix: ObjectPath) -> ObjectPath | None:
    if not prefix.key:
        return None
    return prefix if detect_format(prefix) else _find_enclosing_table(prefix.parent)
