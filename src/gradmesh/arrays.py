"""Array type aliases."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

FloatVector = NDArray[np.floating[Any]]
FixedVector = NDArray[np.int64]
