"""Paths of S3 objects, which PyArrow's file system reads. It is imported only for such a path.

`Path("s3://bucket/key")` has the first part `s3:`, also after it is joined to a directory. So any
path with that part names an object, and paths need no other type on the way from the user.
"""

import configparser
import errno
import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache
from pathlib import Path, PosixPath
from typing import Any, NamedTuple, Self
from urllib.parse import urlsplit

from gradmesh.errors import InputError, find_os_error
from gradmesh.proxies import find_proxy

_SCHEME = "s3:"
_TIMEOUT_SECONDS = 30
# The part of a path between two consecutive slashes of a key, which `Path` would drop.
_EMPTY_PART = "\ue000"


class _Status(NamedTuple):
    st_mode: int
    st_size: int = 0
    st_mtime_ns: int = 0

    @property
    def st_ino(self) -> int:
        """An upload replaces an object atomically, as the renaming of another file does."""
        return hash(self)


@dataclass
class ObjectEntry:
    """As `os.DirEntry`. One name can be both an object and a prefix."""

    name: str
    path: str
    status: _Status | None = None
    is_prefix: bool = False

    def is_file(self) -> bool:
        """Some programs mark a prefix with an empty object of its name."""
        return self.status is not None and not (self.is_prefix and self.status.st_size == 0)

    def is_dir(self) -> bool:
        return self.is_prefix

    def is_symlink(self) -> bool:
        return False


# The children of each prefix, by its key and their names.
_Tree = dict[str, dict[str, ObjectEntry]]

# The latest listing of each shard, so that a scan needs no request for each object.
_listed_statuses: dict[str, dict[str, _Status]] = {}
# The prefix and the result of the current `cache_listing`.
_cached_tree: ContextVar[tuple[str, _Tree] | None] = ContextVar("cached_tree", default=None)


class ObjectPath(PosixPath):
    """Supports the reading methods that shards need."""

    def __str__(self) -> str:
        return f"{_SCHEME}//{self.key}"

    @property
    def key(self) -> str:
        return "/".join(self.parts[1:]).replace(_EMPTY_PART, "")

    def absolute(self) -> Self:
        return self

    def resolve(self, strict: bool = False) -> Self:
        return self

    def lstat(self) -> Any:
        return self.stat()

    def stat(self, *, follow_symlinks: bool = True) -> Any:
        if (entries := self.parent._get_cached_entries()) is not None:
            if (entry := entries.get(self.name)) is None:
                raise self._build_missing_error()
            return _Status(stat.S_IFDIR) if entry.is_prefix else entry.status
        if self._get_cached_entries():
            return _Status(stat.S_IFDIR)
        for parent in self.parents:
            if status := _listed_statuses.get(parent.key, {}).get(self.key):
                return status
        status = self.fetch_status()
        is_empty_object = stat.S_ISREG(status.st_mode) and status.st_size == 0
        return _Status(stat.S_IFDIR) if is_empty_object and self.list_entries() else status

    def open(self, *arguments: Any, **options: Any) -> Any:
        with self._open_file_system() as file_system:
            return file_system.open_input_file(self.key)

    def fetch_status(self) -> _Status:
        """Return that of the object with this key, or else of the prefix."""
        with self._open_file_system() as file_system:
            return _convert_info(file_system.get_file_info(self.key))

    def list_entries(self) -> list[ObjectEntry]:
        """Return the children of this prefix. An absent prefix has none."""
        if (entries := self._get_cached_entries()) is None:
            entries = self._fetch_tree(is_recursive=False).get(self.key, {})
        return list(entries.values())

    @contextmanager
    def cache_listing(self) -> Iterator[None]:
        """List this prefix once, and answer all queries about its descendants from that."""
        tree = self._fetch_tree(is_recursive=True)
        _listed_statuses[self.key] = {
            entry.path.removeprefix(f"{_SCHEME}//"): entry.status
            for entries in tree.values()
            for entry in entries.values()
            if entry.status and entry.is_file()
        }
        token = _cached_tree.set((self.key, tree))
        try:
            yield
        finally:
            _cached_tree.reset(token)

    def _get_cached_entries(self) -> dict[str, ObjectEntry] | None:
        if (cached := _cached_tree.get()) and f"{self.key}/".startswith(f"{cached[0]}/"):
            return cached[1].get(self.key, {})
        return None

    def _fetch_tree(self, *, is_recursive: bool) -> _Tree:
        from pyarrow.fs import FileSelector

        with self._open_file_system() as file_system:
            selector = FileSelector(self.key, allow_not_found=True, recursive=is_recursive)
            infos = file_system.get_file_info(selector)
        tree: _Tree = {}
        for info in infos:
            key, parts = self.key, info.path[len(self.key) + 1 :].split("/")
            for count, part in enumerate(parts, 1):
                entries, name, key = tree.setdefault(key, {}), part or _EMPTY_PART, f"{key}/{part}"
                entry = entries.setdefault(name, ObjectEntry(name, f"{_SCHEME}//{key}"))
                if info.is_file and count == len(parts):
                    entry.status = _convert_info(info)
                else:
                    entry.is_prefix = True
        return tree

    def _build_missing_error(self) -> OSError:
        return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(self))

    @contextmanager
    def _open_file_system(self) -> Iterator[Any]:
        if _EMPTY_PART in self.parts:
            problem = "PyArrow cannot read a key with two consecutive slashes, so rename the object"
            raise OSError(errno.ENAMETOOLONG, problem, str(self))
        try:
            yield _create_file_system(os.getpid())
        except FileNotFoundError:
            raise self._build_missing_error() from None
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

    region = os.environ.get("AWS_REGION") or os.environ.get("AWS_DEFAULT_REGION")
    endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL")
    profile = _read_profile()
    endpoint = endpoint or profile.get("endpoint_url")
    url = endpoint or f"s3.{region or profile.get('region', 'us-east-1')}.amazonaws.com"
    parts, proxy_options = urlsplit(url if "://" in url else f"https://{url}"), None
    if proxy := find_proxy(parts.hostname or "", parts.scheme):
        name, password = proxy.credentials or (b"", b"")
        host, port = proxy.address
        proxy_options = {"scheme": "http", "host": host, "port": port}
        proxy_options |= {"username": name, "password": password}
    return S3FileSystem(
        region=region,
        endpoint_override=endpoint,
        proxy_options=proxy_options,
        tls_ca_file_path=os.environ.get("AWS_CA_BUNDLE") or profile.get("ca_bundle"),
        connect_timeout=_TIMEOUT_SECONDS,
        request_timeout=_TIMEOUT_SECONDS,
    )


def _read_profile() -> dict[str, str]:
    """PyArrow takes only the credentials and the region from the AWS configuration."""
    name = os.environ.get("AWS_PROFILE") or "default"
    parser = configparser.ConfigParser(interpolation=None, strict=False)
    with suppress(configparser.Error, UnicodeDecodeError):
        parser.read(os.path.expanduser(os.environ.get("AWS_CONFIG_FILE", "~/.aws/config")), "utf-8")
    sections = filter(parser.has_section, (name, f"profile {name}"))
    profile = {key: value for section in sections for key, value in parser[section].items()}
    # The settings of one service are indented lines within a value.
    for line in parser.get(f"services {profile.get('services')}", "s3", fallback="").splitlines():
        key, _, value = line.partition("=")
        profile[key.strip()] = value.strip()
    return profile
