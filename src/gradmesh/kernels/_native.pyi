from gradmesh.arrays import Buffer, FixedVector, FloatVector

def add_difference(
    output: FloatVector,
    start: FloatVector,
    target: FloatVector,
    origin: FloatVector,
    weight: float,
    /,
) -> None: ...
def add_share(balance: FixedVector, share: Buffer, whole: int, fraction: int, /) -> int: ...
def apply_delta(values: FloatVector, delta: Buffer, /) -> None: ...
def convert_balance(
    output: FloatVector, balance: FixedVector, gradient: FloatVector, shrinkage: float, /
) -> None: ...
def decode_residues(
    output: FloatVector, distances: memoryview, residues: Buffer, own: FloatVector, /
) -> None: ...
def encode_delta(
    delta: memoryview, output: FloatVector, target: FloatVector, base: FloatVector, /
) -> None: ...
def encode_residues(residues: memoryview, model: FloatVector, exponents: Buffer, /) -> None: ...
def encode_share(
    share: memoryview,
    values: FloatVector,
    balance: FixedVector | None,
    scale: float,
    mantissa_bits: int,
    /,
) -> None: ...
def sketch_share(
    share: Buffer, size: int, whole: int, fraction: int, projection_size: int, /
) -> tuple[int, bytes]: ...
def sketch_vector(values: FixedVector, projection_size: int, /) -> tuple[int, bytes]: ...
def summarize_vector(
    values: FloatVector, reference: FloatVector | None, projection_size: int, /
) -> tuple[float, float, bytes]: ...
