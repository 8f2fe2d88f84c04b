"""Where the module of `model.factory` may be."""

import importlib.util
import sys
from contextlib import suppress
from pathlib import Path

from gradmesh.errors import InputError
from gradmesh.paths import read_file

_added_entries: list[str] = []


def allow_factory_import(factory: str | None, directory: Path) -> None:
    """Let the module of `factory` be a file in `directory`.

    The modules of an earlier job's directory are forgotten, because they may have the same names.

    Raises:
        InputError: `directory` has that module, but Python would import a different one.
    """
    if factory is None:
        return
    entry = str(directory.resolve())
    if not (entry in _added_entries and entry in sys.path):
        while _added_entries:
            _remove_entry(_added_entries.pop())
        if entry not in sys.path:
            sys.path.append(entry)
            _added_entries.append(entry)
        importlib.invalidate_caches()
    _check_module_origin(factory.partition(":")[0], Path(entry))


def _check_module_origin(name: str, directory: Path) -> None:
    stem, origin = directory.joinpath(*name.split(".")), None
    candidates = (stem / "__init__.py", Path(f"{stem}.py"))
    if not (path := next(filter(Path.is_file, candidates), None)):
        return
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
    for name, module in list(sys.modules.items()):
        path, stem = getattr(module, "__dict__", {}).get("__file__"), name.partition(".")[0]
        if isinstance(path, str) and path.startswith((f"{entry}/{stem}.", f"{entry}/{stem}/")):
            del sys.modules[name]
