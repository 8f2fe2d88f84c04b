import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FixedVector, FloatVector

def add_scaled_share(
    balance: FixedVector, share: Buffer, whole: int, numerator: int, denominator: int, /
) -> tuple[int, int]: ...
def add_share(balance: FixedVector, share: Buffer, factor: int, /) -> int: ...
def add_sketches(left: bytes, right: bytes, sign: int, /) -> bytes: ...
def encode_share(
    share: memoryview,
    values: FloatVector,
    balance: FixedVector | None,
    scale: float,
    mantissa_bits: int,
    dither: float,
    /,
) -> None: ...
def gather_words(words: memoryview, data: Buffer, bitmap: Buffer, /) -> None: ...
def mark_words(bitmap: memoryview, data: Buffer, /) -> int: ...
def scan_vector(values: FloatVector | FixedVector, /) -> float: ...
def scatter_words(data: memoryview, words: Buffer, bitmap: Buffer, /) -> None: ...
def sketch_share(share: Buffer, size: int, /) -> tuple[int, bytes]: ...
def sketch_vector(values: FixedVector, /) -> tuple[int, bytes]: ...
def embed_inputs(
    inputs: FloatVector,
    numeric: FloatVector,
    table: FloatVector,
    keys: NDArray[np.int32],
    row_count: int,
    width: int,
    /,
) -> None: ...
def add_to_table(table: FloatVector, deltas: FloatVector, keys: NDArray[np.int32], /) -> None: ...
def apply_relu(values: FloatVector, bias: FloatVector, /) -> None: ...
def backpropagate_relu(deltas: FloatVector, sums: FloatVector, outputs: FloatVector, /) -> None: ...
def compute_residuals(
    residuals: FloatVector, logits: FloatVector, labels: FloatVector, /
) -> float: ...
def apply_moments(
    model: FloatVector,
    first: FloatVector,
    second: FloatVector | None,
    direction: FloatVector,
    momentum: float,
    beta2: float,
    epsilon: float,
    rate: float,
    /,
) -> None: ...
def split_rows(
    numeric: FloatVector,
    keys: NDArray[np.int32],
    labels: FloatVector,
    rows: NDArray[np.int32],
    order: NDArray[np.int64] | None,
    /,
) -> None: ...
def multiply_matrices(
    output: FloatVector,
    row_count: int,
    left: FloatVector,
    is_left_transposed: bool,
    right: FloatVector,
    is_right_transposed: bool,
    /,
) -> None: ...
def decompose_symmetric(workspace: FloatVector, size: int, /) -> None: ...
def sum_squares(values: FloatVector, /) -> float: ...
def decode_floats(
    output: FloatVector,
    share: Buffer,
    size: int,
    start: int,
    scaled_offsets: NDArray[np.int64],
    scales: FloatVector,
    model: FloatVector,
    /,
) -> tuple[float, float]: ...
def find_basis(basis: FloatVector, matrices: FloatVector, count: int, /) -> None: ...
def add_band_products(
    basis: FloatVector | None, matrices: FloatVector, sums: FloatVector, /
) -> None: ...
