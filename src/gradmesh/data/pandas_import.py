"""PyArrow imports pandas at its first use if that is installed, which takes 0.4 s and 35 MB.

Nothing here needs pandas. A process may block the import only while it runs none of a user's code.
"""

import sys


class _PandasBlocker:
    @staticmethod
    def find_spec(name: str, *_: object) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("gradmesh has blocked the import of pandas", name=name)


def block_pandas_import() -> None:
    sys.meta_path.insert(0, _PandasBlocker())


def allow_pandas_import() -> None:
    sys.meta_path[:] = [item for item in sys.meta_path if not isinstance(item, _PandasBlocker)]
