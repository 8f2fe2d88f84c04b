"""Reuses the memory of large arrays.

The kernel clears each fresh page, and a hypervisor may first have to map it. That can cost more
than all the arithmetic of a round: see journal/large-model-path.md.
"""

import weakref
from typing import Any

import numpy as np
from numpy.typing import NDArray

MIN_POOLED_BYTES = 2**22
# The oldest free blocks beyond this total are released before a new block is allocated.
_MAX_FREE_BYTES = 2**28 + 2**27
# Smaller capacities are powers of two, because packed payloads grow from round to round.
_MIN_FINE_BYTES = 2**25
# malloc aligns to 16 bytes, so that each 64-byte load of a kernel would span two cache lines.
_ALIGNMENT_BYTES = 64

# By identity, oldest first. Any thread may change it, so each access is one atomic operation.
_free_blocks: dict[int, NDArray[np.uint8]] = {}
# Those that have been free since the previous call of `release_idle_blocks`.
_idle_keys: set[int] = set()


def allocate_array(size: int, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return an uninitialized vector. Its memory is reused once no view of it is left."""
    byte_count = size * dtype.itemsize
    if byte_count < MIN_POOLED_BYTES:
        return np.empty(size, dtype)
    block = _take_block(_compute_capacity(byte_count))
    # Views of an array that wraps a memoryview refer to that array, and not to `block`.
    array = np.frombuffer(block.data, dtype, size)
    weakref.finalize(array, _return_block, block).atexit = False
    return array


def allocate_bytes(byte_count: int) -> memoryview:
    return allocate_array(byte_count, np.dtype(np.uint8)).data


def copy_array(values: NDArray[Any]) -> NDArray[Any]:
    """Return a copy of a vector, in the memory of `allocate_array`."""
    copy = allocate_array(len(values), values.dtype)
    copy[:] = values
    return copy


def release_idle_blocks() -> None:
    """Release the blocks that nothing has used since the previous call."""
    for key in _idle_keys.copy():
        _free_blocks.pop(key, None)
    _idle_keys.clear()
    _idle_keys.update(_free_blocks.copy())


def _compute_capacity(byte_count: int) -> int:
    """Round up, so that buffers of similar sizes share blocks. Unwritten pages occupy no memory."""
    shift = byte_count.bit_length() - (1 if byte_count < _MIN_FINE_BYTES else 3)
    return ((byte_count >> shift) + 1) << shift


def _take_block(capacity: int) -> NDArray[np.uint8]:
    for key, block in reversed(_free_blocks.copy().items()):
        # Another thread may have taken the block since the copy.
        if len(block) == capacity and _free_blocks.pop(key, None) is not None:
            return block
    _release_old_blocks()
    block = np.empty(capacity + _ALIGNMENT_BYTES, np.uint8)
    return block[-block.ctypes.data % _ALIGNMENT_BYTES :][:capacity]


def _release_old_blocks() -> None:
    total_bytes = 0
    for key, block in reversed(_free_blocks.copy().items()):
        total_bytes += len(block)
        if total_bytes > _MAX_FREE_BYTES:
            _free_blocks.pop(key, None)


def _return_block(block: NDArray[np.uint8]) -> None:
    _idle_keys.discard(id(block))
    _free_blocks[id(block)] = block
