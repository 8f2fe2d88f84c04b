"""Where the module of `model.factory` may be."""

import sys
from pathlib import Path


def allow_factory_import(factory: str | None, directory: Path) -> None:
    """Let the module of `factory` be a file in `directory`. Installed modules take precedence."""
    if factory is not None and (entry := str(directory.resolve())) not in sys.path:
        sys.path.append(entry)
