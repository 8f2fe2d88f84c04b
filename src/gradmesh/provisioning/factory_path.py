"""Where the module of `model.factory` may be."""

import importlib.util
import sys
import time
from contextlib import suppress
from pathlib import Path

from gradmesh.data.pandas_import import allow_pandas_import
from gradmesh.errors import InputError
from gradmesh.paths import read_file

_added_entries: list[str] = []
# The time of the latest `allow_factory_import` for each directory.
_checked_at: dict[str, float] = {}


def allow_factory_import(factory: str | None, directory: Path) -> None:
    """Let the module of `factory` be a file in `directory`.

    The modules of an earlier job's directory are forgotten, because they may have the same names.
    So are those of `directory`, if one has been edited since the last call.

    Raises:
        InputError: `directory` has that module, but Python would import a different one.
    """
    if factory is None:
        return
    allow_pandas_import()
    entry = str(directory.resolve())
    if not (entry in _added_entries and entry in sys.path):
        while _added_entries:
            _remove_entry(_added_entries.pop())
        if entry not in sys.path:
            sys.path.append(entry)
            _added_entries.append(entry)
        importlib.invalidate_caches()
    _forget_edited_modules(entry)
    _check_module_origin(factory.partition(":")[0], Path(entry))


def prefer_working_directory(factory: str | None) -> None:
    """As `allow_factory_import`, but keep the latest job's directory if only that can have it."""
    is_elsewhere = factory and not _find_module_file(factory.partition(":")[0], Path.cwd())
    directory = Path(_added_entries[-1]) if is_elsewhere and _added_entries else Path.cwd()
    allow_factory_import(factory, directory)


def _find_module_file(name: str, directory: Path) -> Path | None:
    stem = directory.joinpath(*name.split("."))
    return next(filter(Path.is_file, (stem / "__init__.py", Path(f"{stem}.py"))), None)


def _forget_edited_modules(entry: str) -> None:
    now, paths = time.time(), _list_modules(entry)
    checked_at, _checked_at[entry] = _checked_at.get(entry, now), now
    if any(path.is_file() and checked_at < path.stat().st_mtime <= now for path in paths.values()):
        for name in paths:
            del sys.modules[name]


def _check_module_origin(name: str, directory: Path) -> None:
    if not (path := _find_module_file(name, directory)):
        return
    origin = None
    # The import of the factory reports these errors.
    with suppress(ImportError, ValueError):
        spec = importlib.util.find_spec(name)
        origin = Path(spec.origin) if spec and spec.has_location and spec.origin else None
    if origin and not (origin.is_file() and read_file(origin) == read_file(path)):
        raise InputError(
            f"model.factory names the module {name!r}, and Python imports it from {origin}, which "
            f"differs from {path}; rename or remove one of the two"
        )


def _remove_entry(entry: str) -> None:
    if entry in sys.path:
        sys.path.remove(entry)
    for name in _list_modules(entry):
        del sys.modules[name]


def _list_modules(entry: str) -> dict[str, Path]:
    """Return the file of each module that was imported from the `sys.path` entry."""
    paths = {}
    for name, module in list(sys.modules.items()):
        path, stem = getattr(module, "__dict__", {}).get("__file__"), name.partition(".")[0]
        if isinstance(path, str) and path.startswith((f"{entry}/{stem}.", f"{entry}/{stem}/")):
            paths[name] = Path(path)
    return paths
