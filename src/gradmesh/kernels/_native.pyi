from typing import Any

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import Buffer, FixedVector, FloatVector

_Flags = NDArray[np.bool_] | None

def add_difference(
    output: FloatVector,
    start: FloatVector,
    target: FloatVector,
    origin: FloatVector,
    weight: float,
    support: _Flags,
    /,
) -> None: ...
def add_scaled_share(
    balance: FixedVector, share: Buffer, whole: int, numerator: int, denominator: int, /
) -> tuple[int, int]: ...
def add_share(
    balance: FixedVector, share: Buffer, whole: int, fraction: int, support: _Flags, /
) -> int: ...
def add_sketches(left: bytes, right: bytes, sign: int, /) -> bytes: ...
def apply_delta(values: FloatVector, delta: Buffer, /) -> None: ...
def clear_vector(values: FloatVector, support: _Flags, /) -> None: ...
def compute_score(
    references: NDArray[np.float64] | None,
    norm: float,
    min_component: float,
    ratio: float,
    ignored_column: int,
    vector: FloatVector,
    /,
) -> float: ...
def convert_balance(output: FloatVector, balance: FixedVector, support: _Flags, /) -> None: ...
def copy_rows(
    table: FloatVector, rows: FloatVector, indexes: NDArray[np.intp], is_scatter: bool, /
) -> None: ...
def decode_residues(
    output: FloatVector,
    distances: memoryview,
    residues: Buffer,
    own: FloatVector,
    bits: int,
    support: _Flags,
    /,
) -> None: ...
def encode_delta(
    delta: memoryview,
    output: FloatVector,
    target: FloatVector,
    base: FloatVector,
    support: _Flags,
    /,
) -> None: ...
def encode_residues(
    residues: memoryview, model: FloatVector, exponents: Buffer, bits: int, support: _Flags, /
) -> None: ...
def encode_share(
    share: memoryview,
    values: FloatVector,
    balance: FixedVector | None,
    scale: float,
    mantissa_bits: int,
    dither: float,
    support: _Flags,
    /,
) -> None: ...
def fit_change(
    references: NDArray[np.float64] | None,
    norm: float,
    min_component: float,
    ratio: float,
    ignored_column: int,
    total: FloatVector,
    change: FloatVector,
    limit: float,
    /,
) -> float: ...
def find_missing_rows(own: bytes, theirs: bytes, max_lead: int, /) -> bytes: ...
def fold_sketch(data: bytes, /) -> int: ...
def gather_rows(
    rows: NDArray[Any], updated_at: NDArray[np.float64], indexes: NDArray[np.intp], now: float, /
) -> tuple[bytes, bytes, bytes]: ...
def gather_words(words: memoryview, data: Buffer, bitmap: Buffer, /) -> None: ...
def mark_rows(
    flags: NDArray[np.bool_], values: FloatVector, offset: int, support: _Flags, /
) -> None: ...
def mark_words(bitmap: memoryview, data: Buffer, /) -> int: ...
def scan_vector(values: FloatVector | FixedVector, support: _Flags, /) -> float: ...
def scatter_words(data: memoryview, words: Buffer, bitmap: Buffer, /) -> None: ...
def merge_routine_rows(
    rows: NDArray[Any],
    updated_at: NDArray[np.float64],
    is_unverified: NDArray[np.bool_],
    indexes: bytes,
    new_rows: bytes,
    ages: bytes,
    own_index: int,
    now: float,
    max_age: float,
    has_start_nonce: bool,
    /,
) -> int: ...
def project_share(share: Buffer, size: int, seed: int, /) -> bytes: ...
def sketch_share(
    share: Buffer, size: int, whole: int, fraction: int, projection_size: int, /
) -> tuple[int, bytes]: ...
def sketch_vector(values: FixedVector, projection_size: int, /) -> tuple[int, bytes]: ...
def summarize_live_rows(
    rows: NDArray[Any],
    updated_at: NDArray[np.float64],
    is_excluded: NDArray[np.bool_],
    indexes: NDArray[np.intp],
    own_index: int,
    min_time: float,
    liar_count: int,
    /,
) -> tuple[bytes, int, int, int, int]: ...
def summarize_vector(
    values: FloatVector, reference: FloatVector | None, projection_size: int, support: _Flags, /
) -> tuple[float, float, bytes]: ...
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
def correct_gradient(
    direction: FloatVector,
    gradient: FloatVector,
    gradient_sum: FloatVector,
    correction: FloatVector,
    scale: float,
    /,
) -> bool: ...
def apply_moments(
    model: FloatVector,
    first: FloatVector,
    second: FloatVector | None,
    direction: FloatVector,
    squared_correction: FloatVector | None,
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
def blend_vectors(
    output: FloatVector, first: FloatVector, second: FloatVector, weight: float, /
) -> None: ...
def decode_floats(
    output: FloatVector,
    share: Buffer,
    size: int,
    start: int,
    scaled_offsets: NDArray[np.int64],
    scales: FloatVector,
    model: FloatVector,
    /,
) -> float: ...
def find_basis(basis: FloatVector, matrices: FloatVector, count: int, /) -> None: ...
def add_band_products(
    basis: FloatVector | None, matrices: FloatVector, sums: FloatVector, /
) -> None: ...
