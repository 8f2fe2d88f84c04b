"""Where the module of `model.factory` may be."""

import importlib
import sys
from pathlib import Path

_added_entries: list[str] = []


def allow_factory_import(factory: str | None, directory: Path) -> None:
    """Let the module of `factory` be a file in `directory`. Installed modules take precedence.

    The modules of an earlier job's directory are forgotten, because they may have the same names.
    """
    entry = str(directory.resolve())
    if factory is None or (entry in _added_entries and entry in sys.path):
        return
    while _added_entries:
        _remove_entry(_added_entries.pop())
    if entry not in sys.path:
        sys.path.append(entry)
        _added_entries.append(entry)
    importlib.invalidate_caches()


def _remove_entry(entry: str) -> None:
    if entry in sys.path:
        sys.path.remove(entry)
    for name, module in list(sys.modules.items()):
        path, stem = getattr(module, "__dict__", {}).get("__file__"), name.partition(".")[0]
        if isinstance(path, str) and path.startswith((f"{entry}/{stem}.", f"{entry}/{stem}/")):
            del sys.modules[name]
