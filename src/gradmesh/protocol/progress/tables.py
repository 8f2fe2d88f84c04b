"""Tables with one row for each worker index. The ledger stores their bytes, which are immutable."""

import numpy as np
from numpy.typing import NDArray

Table = NDArray[np.void]
Flags = NDArray[np.bool_]


def copy_table(data: bytes, dtype: np.dtype[np.void], row_count: int = 0) -> Table:
    """Return a writable table, padded with zero rows up to `row_count`."""
    return np.frombuffer(bytearray(data.ljust(row_count * dtype.itemsize, b"\0")), dtype)
