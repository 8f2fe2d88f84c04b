"""Array type aliases."""

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

FloatVector = NDArray[np.floating[Any]]
FixedVector = NDArray[np.int64]

if TYPE_CHECKING:
    Buffer = bytes | memoryview
else:
    # msgspec encodes both types alike, and decodes a memoryview field without a copy.
    Buffer = memoryview

# The kernels process, scale and skip this many consecutive values together.
BLOCK_SIZE = 64


def view_bytes(array: NDArray[Any]) -> memoryview:
    """Return the bytes of a contiguous array without a copy."""
    return array.view(np.uint8).data
