"""Which objects under an S3 prefix hold rows. Logs and commit markers are recognized, not read."""

import re
from functools import cache
from pathlib import PurePosixPath

from gradmesh.data.tables.plain_directories import find_underscore_partitions, is_data_name
from gradmesh.data.tables.snapshot import detect_format
from gradmesh.errors import InputError
from gradmesh.objects import ObjectPath
from gradmesh.paths import is_regular_file

_MARKER = re.compile(
    r"(^|/)((_delta_log|\.hoodie|_spark_metadata|_temporary)/|_(started|committed)_[0-9]+$)"
    r"|\.metadata\.json$"
)


def list_object_names(shard: ObjectPath) -> list[str]:
    """Return names relative to `shard`, or one empty name if it is an object."""
    names = [""] if is_regular_file(shard) else shard.list_names(is_recursive=True)
    marker = next((shard / name for name in names if _MARKER.search(name)), None)
    if marker := marker or _find_enclosing_table(shard):
        raise InputError(
            f"{shard}: {marker} belongs to a table or an unfinished write, whose log gradmesh "
            "reads only from a file system; export the rows to Parquet, or mount the bucket"
        )
    parts = {part for name in names for part in PurePosixPath(name).parts}
    data_parts = set(filter(is_data_name, parts))
    data_parts.update(find_underscore_partitions(data_parts, parts - data_parts))
    # Hadoop marks each directory with an empty object.
    names = [name for name in names if not name.endswith("_$folder$")]
    return [name for name in names if data_parts.issuperset(PurePosixPath(name).parts)]


@cache
def _find_enclosing_table(shard: ObjectPath) -> ObjectPath | None:
    return next((path for path in shard.parents if path.key and detect_format(path)), None)
