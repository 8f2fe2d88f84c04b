from array import array

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FixedVector, FloatVector

def add_sketches(left: bytes, right: bytes, sign: int, /) -> bytes: ...
def encode_share(
    share: memoryview, values: FloatVector, width: int, scale: float, dither: float, /
) -> None: ...
def decode_values(values: FloatVector, share: Buffer, width: int, scale: float, /) -> None: ...
def sum_shares(
    items: list[tuple[Buffer, int, NDArray[np.int64] | None, int, int, int]],
    width: int,
    dither: float,
    /,
) -> tuple[float, int, int]: ...
def decode_gaps(indexes: FixedVector, gaps: Buffer, /) -> int: ...
def encode_gaps(gaps: NDArray[np.uint8], indexes: FixedVector, /) -> int: ...
def gather_words(words: memoryview, data: Buffer, bitmap: Buffer, /) -> None: ...
def mark_words(bitmap: memoryview, data: Buffer, /) -> int: ...
def scan_vector(values: FloatVector | FixedVector, /) -> float: ...
def scatter_words(data: memoryview, words: Buffer, bitmap: Buffer, /) -> None: ...
def sketch_share(
    share: Buffer, indexes: NDArray[np.int64] | None, size: int, width: int, first_index: int, /
) -> tuple[int, bytes]: ...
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
def apply_rule(
    values: FloatVector, state: FloatVector, settings: FloatVector, rule: int, /
) -> None: ...
def step_tiles(
    values: FloatVector,
    state: FloatVector,
    settings: FloatVector,
    tiles: FixedVector,
    stride: int,
    /,
) -> None: ...
def step_rows(
    table: FloatVector,
    weighted_steps: FloatVector | None,
    state: FloatVector,
    gradients: FloatVector | None,
    indexes: FixedVector,
    share: Buffer | None,
    /,
    *settings: float,
) -> None: ...
def subtract_values(values: FloatVector, steps: FloatVector, /) -> None: ...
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
def sum_squares(values: FloatVector, /) -> float: ...
def verify_signatures(
    results: bytearray, records: bytearray, ends: array[int], function_address: int, /
) -> None: ...
def find_basis(basis: FloatVector, matrices: FloatVector, count: int, /) -> None: ...
def add_band_products(
    basis: FloatVector | None, matrices: FloatVector, sums: FloatVector, /
) -> None: ...
def fold_rows(
    fold: FloatVector,
    sums: FloatVector,
    indexes: NDArray[np.int64],
    targets: NDArray[np.int64],
    scales: FloatVector,
    values: FloatVector,
    width: int,
    /,
) -> None: ...
def fold_table(
    fold: FloatVector,
    sums: FloatVector,
    listed_indexes: NDArray[np.int64],
    targets: NDArray[np.int64],
    scales: FloatVector,
    share: Buffer,
    indexes: NDArray[np.int64],
    /,
    *numbers: float,
) -> None: ...
def fold_share(
    fold: FloatVector,
    sums: FloatVector,
    indexes: NDArray[np.int64],
    targets: NDArray[np.int64],
    scales: FloatVector,
    share: Buffer,
    model_share: Buffer | None,
    width: int,
    start: int,
    size: int,
    share_size: int,
    model_size: int,
    /,
) -> None: ...
