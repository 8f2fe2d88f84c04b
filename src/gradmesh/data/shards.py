"""Discovery of shards and of the files that they consist of."""

import glob
import os
import re
from pathlib import Path

from gradmesh.data.config import DataConfig
from gradmesh.errors import InputError

# Names of metadata, checksum and lock files from Spark, Hadoop, operating systems and Excel.
_METADATA_PREFIXES = (".", "_", "~$")
# Names under which programs write a file before they rename it.
_TEMPORARY_SUFFIXES = (".tmp", ".part", ".partial", ".crdownload", ".filepart", "._COPYING_")
_DIGITS = re.compile(r"([0-9]+)")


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
    return [shard] if shard.is_file() else [shard / name for name in list_file_names(shard)]


def list_file_names(directory: Path) -> list[str]:
    """As `list_files`, relative to `directory`. `Path` objects would take most of the time."""
    if not directory.is_dir():
        raise InputError(f"{directory}: no such file or directory; correct the path")
    try:
        with os.scandir(directory) as entries:
            is_file = {entry.name: entry.is_file() for entry in entries}
    except OSError as error:
        raise InputError(
            f"{directory}: {error.strerror}; check the directory's permissions"
        ) from None
    names = []
    for name in sorted(filter(_is_data_name, is_file), key=_compute_sort_key):
        if is_file[name]:
            names.append(name)
        else:
            names += (f"{name}/{child}" for child in list_file_names(directory / name))
    return names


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
    data_paths = (path for path in paths if _is_data_name(path.name))
    return sorted(data_paths, key=lambda path: (_compute_sort_key(str(path))[0], path))


def _is_data_name(name: str) -> bool:
    return not name.startswith(_METADATA_PREFIXES) and not name.endswith(_TEMPORARY_SUFFIXES)


def _compute_sort_key(name: str) -> tuple[list[str | int], str]:
    parts = _DIGITS.split(name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)], name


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
