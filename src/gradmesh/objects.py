"""Paths of S3 objects, which PyArrow's file system reads. It is imported only for such a path.

`Path("s3://bucket/key")` has the first part `s3:`, also after it is joined to a directory. So any
path with that part names an object, and paths need no other type on the way from the user.
"""

import errno
import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path, PosixPath
from typing import Any, NamedTuple, Self

from gradmesh.errors import InputError, find_os_error

_SCHEME = "s3:"
_TIMEOUT_SECONDS = 30


class _Status(NamedTuple):
    st_mode: int
    st_size: int
    st_mtime_ns: int
    st_ino: int = 0


# The latest listing of each prefix, so that a scan needs no request for each one.
_listed_statuses: dict[str, dict[str, _Status]] = {}


class ObjectPath(PosixPath):
    """Supports the reading methods that shards need."""

    def __str__(self) -> str:
        return f"{_SCHEME}//{self.key}"

    @property
    def key(self) -> str:
        return "/".join(self.parts[1:])

    def absolute(self) -> Self:
        return self

    def resolve(self, strict: bool = False) -> Self:
        return self

    def lstat(self) -> Any:
        return self.stat()

    def stat(self, *, follow_symlinks: bool = True) -> Any:
        for parent in self.parents:
            if status := _listed_statuses.get(parent.key, {}).get(self.key):
                return status
        with self._open_file_system() as file_system:
            return _convert_info(file_system.get_file_info(self.key))

    def open(self, *arguments: Any, **options: Any) -> Any:
        with self._open_file_system() as file_system:
            return file_system.open_input_file(self.key)

    def list_names(self, *, is_recursive: bool = False) -> list[str]:
        """Return the children of this prefix, or all objects under it."""
        from pyarrow.fs import FileSelector

        with self._open_file_system() as file_system:
            selector = FileSelector(self.key, allow_not_found=True, recursive=is_recursive)
            infos = file_system.get_file_info(selector)
        if is_recursive:
            infos = [info for info in infos if info.is_file]
            statuses = {info.path: _convert_info(info) for info in infos}
            _listed_statuses[self.key] = statuses
        return [info.path.removeprefix(f"{self.key}/") for info in infos]

    @contextmanager
    def _open_file_system(self) -> Iterator[Any]:
        try:
            yield _create_file_system(os.getpid())
        except FileNotFoundError:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(self)) from None
        except OSError as error:
            cause = find_os_error(error) or OSError(errno.EIO, str(error))
            raise OSError(cause.errno, cause.strerror, str(self)) from None
        except ValueError as error:
            raise InputError(f"{self}: {error}; write it like s3://bucket/prefix") from None


def find_object(path: Path) -> ObjectPath | None:
    """Return None for a local path."""
    if _SCHEME not in (parts := path.parts):
        return None
    if (bucket_index := parts.index(_SCHEME) + 1) == len(parts):
        return None
    return ObjectPath(_SCHEME, *parts[bucket_index:])


def _convert_info(info: Any) -> _Status:
    from pyarrow.fs import FileType

    if info.type == FileType.NotFound:
        raise FileNotFoundError
    modified_ns = info.mtime_ns or 0
    return _Status(stat.S_IFREG if info.is_file else stat.S_IFDIR, info.size or 0, modified_ns)


@cache
def _create_file_system(process_id: int) -> Any:
    """A forked process must not share its parent's connections."""
    from pyarrow.fs import S3FileSystem

    return S3FileSystem(
        region=os.environ.get("AWS_REGION") or os.environ.get("AWS_DEFAULT_REGION"),
        endpoint_override=os.environ.get("AWS_ENDPOINT_URL_S3")
        or os.environ.get("AWS_ENDPOINT_URL"),
        connect_timeout=_TIMEOUT_SECONDS,
        request_timeout=_TIMEOUT_SECONDS,
    )
