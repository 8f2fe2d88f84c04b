"""Finds the metadata file of an Iceberg table's latest commit.

A catalog's writer creates that file before it commits, and a failed commit leaves it behind. So
only with Hadoop's file names, where a rename is the commit, does the directory tell the version.
"""

import gzip
import re
import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.exceptions import (
    ForbiddenError,
    NoSuchPropertyException,
    NoSuchTableError,
    NotInstalledError,
    UnauthorizedError,
    ValidationError,
)
from pyiceberg.io.pyarrow import PyArrowFileIO
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import Table
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.typedef import Identifier
from pyiceberg.utils.config import Config

from gradmesh.data.tables.records import convert_to_local_path
from gradmesh.data.tables.snapshot import CATALOG_TIMEOUT_SECONDS, ICEBERG_METADATA_SUFFIX
from gradmesh.errors import InputError, ReadError
from gradmesh.paths import list_children, path_exists, read_file

_HADOOP_NAME = re.compile(r"v([0-9]+)\.")
_HINT_NAME = "metadata/version-hint.text"
# These follow from the configuration. Any other error of a catalog may be temporary.
_SETTING_ERRORS = (
    ImportError,
    NotInstalledError,
    NoSuchPropertyException,
    ForbiddenError,
    UnauthorizedError,
)


def read_metadata(path: Path) -> TableMetadata:
    return FromInputFile.table_metadata(PyArrowFileIO().new_input(str(path)))


def find_local_version(root: Path) -> Path | None:
    """Return None if only a catalog knows the version."""
    hint = read_file(root / _HINT_NAME).decode().strip() if path_exists(root / _HINT_NAME) else ""
    # Hadoop's own hint is a number, which it writes after the commit and may fail to write.
    if hint and not hint.isdigit():
        name = convert_to_local_path(hint) if hint.startswith(("/", "file:")) else Path(hint).name
        name = name.removesuffix(ICEBERG_METADATA_SUFFIX) + ICEBERG_METADATA_SUFFIX
        paths = root / "metadata" / Path(name).name, root / "metadata" / name
        if path := next(filter(path_exists, paths), None):
            return path
        raise InputError(f"{_HINT_NAME} names {name}, which is missing; correct it")
    versions = {}
    for path in _list_metadata_files(root):
        if not (match := _HADOOP_NAME.match(path.name)):
            return None
        versions[int(match[1])] = path
    # A dropped table can leave higher versions beside those of a new one.
    last_paths = [path for version, path in versions.items() if version + 1 not in versions]
    if len({read_metadata(path).table_uuid for path in last_paths}) > 1:
        return None
    return versions[max(versions)]


def fetch_catalog_version(root: Path) -> Path:
    """Ask the catalogs in PyIceberg's configuration for the table in `root`, or its original."""
    paths = {path.name: path for path in _list_metadata_files(root)}
    if (table := _find_catalog_table(_read_newest_metadata(paths.values()))) is None:
        raise InputError(
            "only its catalog knows which metadata file is committed, and no catalog in "
            "PyIceberg's configuration has the table; add that catalog to ~/.pyiceberg.yaml, "
            f"write the current file's name into {_HINT_NAME}, or name that file as the shard"
        )
    if path := paths.get(Path(table.metadata_location).name):
        return path
    if "write.metadata.path" not in table.properties:
        # A copy can lack the latest commits.
        for entry in reversed(table.metadata.metadata_log):
            if path := paths.get(Path(entry.metadata_file).name):
                return path
    return Path(convert_to_local_path(table.metadata_location))


def _list_metadata_files(root: Path) -> list[Path]:
    return list_children(root / "metadata", f"[!.]*{ICEBERG_METADATA_SUFFIX}")


def _read_newest_metadata(paths: Iterable[Path]) -> TableMetadata:
    """A failed commit can leave an incomplete file."""
    oldest_path, *newer_paths = sorted(paths, key=lambda path: (path.stat().st_mtime_ns, path.name))
    for path in reversed(newer_paths):
        with suppress(ValidationError, ValueError, EOFError, gzip.BadGzipFile):
            return read_metadata(path)
    return read_metadata(oldest_path)


def _find_catalog_table(metadata: TableMetadata) -> Table | None:
    for name in Config().get_known_catalogs():
        try:
            with _exit_on_timeout():
                catalog = load_catalog(name)
            # A table's location usually contains its name, so few tables are loaded.
            identifiers = sorted(
                _list_tables(catalog), key=lambda i: i[-1] not in metadata.location
            )
            for identifier in identifiers:
                with (
                    suppress(NoSuchTableError, ForbiddenError, FileNotFoundError, PermissionError),
                    _exit_on_timeout(),
                ):
                    table = catalog.load_table(identifier)
                    if table.metadata.table_uuid == metadata.table_uuid:
                        return table
        except Exception as error:
            raise ReadError(
                f"the catalog {name!r} of PyIceberg's configuration raised "
                f"{type(error).__name__}; check its settings, its client library and its server",
                None if isinstance(error, _SETTING_ERRORS) else ConnectionError(),
            ) from error
    return None


def _list_tables(catalog: Catalog, parent: Identifier = ()) -> Iterator[Identifier]:
    with _exit_on_timeout():
        namespaces = catalog.list_namespaces(parent)
    for namespace in namespaces:
        if len(namespace) > len(parent):
            with suppress(ForbiddenError):
                with _exit_on_timeout():
                    identifiers = catalog.list_tables(namespace)
                yield from identifiers
                yield from _list_tables(catalog, namespace)


@contextmanager
def _exit_on_timeout() -> Iterator[None]:
    """SIGALRM ends this process. The clients of catalogs have no timeouts, and some are native."""
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    signal.setitimer(signal.ITIMER_REAL, CATALOG_TIMEOUT_SECONDS)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
