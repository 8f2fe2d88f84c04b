"""Finds and removes the zeros of sparse data, such as the untouched rows of an embedding table.

Encoding: a bit for each 8-byte word, which is set if the word is nonzero, then those words.
"""

from gradmesh.arrays import Buffer
from gradmesh.buffers import allocate_bytes
from gradmesh.kernels import _native

WORD_BYTES = 8
# The bytes that one byte of the bitmap describes.
LINE_BYTES = 64


def pack_words(data: Buffer, max_bytes: int) -> tuple[Buffer, Buffer] | None:
    """Return the bitmap and the nonzero words, or None if the words exceed `max_bytes`.

    The length of `data` must be a multiple of `LINE_BYTES`.
    """
    bitmap = allocate_bytes(len(data) // LINE_BYTES)
    count = _native.mark_words(bitmap, data)
    if count * WORD_BYTES > max_bytes:
        return None
    words = allocate_bytes(count * WORD_BYTES)
    _native.gather_words(words, data, bitmap)
    return bitmap, words


def unpack_words(output: memoryview, bitmap: Buffer, words: Buffer) -> None:
    """Raise ValueError if the three lengths do not match `bitmap`."""
    _native.scatter_words(output, words, bitmap)
