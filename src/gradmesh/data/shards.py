"""Discovery of shards and of the files that they consist of."""

import glob
import re
from pathlib import Path

from gradmesh.data.config import DataConfig
from gradmesh.errors import InputError

# Names of metadata, checksum and lock files from Spark, Hadoop, operating systems and Excel.
_METADATA_PREFIXES = (".", "_", "~$")
# Names under which programs write a file before they rename it.
_TEMPORARY_SUFFIXES = (".tmp", ".part", ".partial", ".crdownload", ".filepart", "._COPYING_")


def find_shards(config: DataConfig, base_directory: Path) -> list[Path]:
    """Return one path for each worker: patterns in their order, matches in natural order."""
    patterns = [config.shards] if isinstance(config.shards, str) else config.shards
    if not patterns:
        raise InputError('data.shards is empty; set it to a pattern such as "shards/*"')
    shards = [path for pattern in patterns for path in _expand_pattern(pattern, base_directory)]
    holdout = None if config.holdout is None else base_directory / config.holdout
    _check_disjoint(shards, holdout)
    return shards


def list_files(shard: Path) -> list[Path]:
    """Return the data files of `shard`, which is a file or a directory tree, in natural order."""
    if shard.is_file():
        return [shard]
    if not shard.is_dir():
        raise InputError(f"{shard}: no such file or directory; correct the path")
    try:
        children = sort_data_paths(list(shard.iterdir()))
    except OSError as error:
        raise InputError(f"{shard}: {error.strerror}; check the directory's permissions") from None
    return [file for child in children for file in list_files(child)]


def _expand_pattern(pattern: str, base_directory: Path) -> list[Path]:
    if (base_directory / pattern).exists():
        return [base_directory / pattern]
    names = glob.glob(pattern, root_dir=base_directory, recursive=True)
    matches = sort_data_paths([base_directory / name for name in names])
    if not matches:
        raise InputError(
            f"data.shards: {pattern!r} matches no file in {base_directory}; "
            "correct the pattern, which is relative to the job file"
        )
    return matches


def sort_data_paths(paths: list[Path]) -> list[Path]:
    def compute_sort_key(path: Path) -> tuple[list[str | int], Path]:
        parts = re.split(r"([0-9]+)", str(path))
        return [int(part) if index % 2 else part for index, part in enumerate(parts)], path

    data_paths = (
        path
        for path in paths
        if not path.name.startswith(_METADATA_PREFIXES)
        and not path.name.endswith(_TEMPORARY_SUFFIXES)
    )
    return sorted(data_paths, key=compute_sort_key)


def _check_disjoint(shards: list[Path], holdout: Path | None) -> None:
    """Reject rows that would be trained on twice, or both trained and evaluated on."""
    paths = [path.resolve() for path in shards + ([holdout] if holdout else [])]
    first_indices = {path: index for index, path in reversed(list(enumerate(paths)))}
    for index, path in enumerate(paths):
        if first_indices[path] != index or any(parent in first_indices for parent in path.parents):
            raise InputError(
                f"{path} is selected more than once by data.shards and data.holdout; "
                "change them so that each file belongs to one worker or to the holdout"
            )
