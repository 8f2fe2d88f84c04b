"""glibc's allocator, for a machine with many workers. journal/worker-memory.md has the gains."""

import ctypes

_M_ARENA_MAX = -8
_MAX_HEAP_BLOCK_BYTES = 2**23
_libc = ctypes.CDLL(None)


def use_one_arena() -> None:
    """Let all threads reuse each other's free blocks. The GIL serializes most calls anyway."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_ARENA_MAX, 1)


def raise_trim_threshold() -> None:
    """Keep the temporaries of a clip mapped, whose page faults take a third of its time.

    After freeing a mapped block, glibc takes smaller ones from the heap, and trims that only beyond
    twice the size. Unlike `mallopt`, this lets both thresholds rise further.
    """
    bytes(_MAX_HEAP_BLOCK_BYTES)


def release_free_pages() -> None:
    """Return the free pages in the middle of the heap, which `free` never does."""
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
