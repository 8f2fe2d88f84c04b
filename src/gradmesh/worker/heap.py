"""glibc's allocator, for a machine with many workers. journal/worker-memory.md has the gains."""

import ctypes

_M_ARENA_MAX = -8
_libc = ctypes.CDLL(None)


def use_one_arena() -> None:
    """Let all threads reuse each other's free blocks. The GIL serializes most calls anyway."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_ARENA_MAX, 1)


def release_free_pages() -> None:
    """Return the free pages in the middle of the heap, which `free` never does."""
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
