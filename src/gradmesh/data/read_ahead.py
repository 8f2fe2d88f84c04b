"""Overlaps the stages of a stream. PyArrow and NumPy release the GIL, so each stage uses a core."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")


def read_ahead(items: Iterator[Item]) -> Iterator[Item]:
    """Yield `items`, none of which may be None, while a thread computes the next one.

    An exception arrives at its position in the order, and the thread ends with the iteration.
    """
    with ThreadPoolExecutor(1, "read-ahead") as executor:
        pending = executor.submit(next, items, None)
        while (item := pending.result()) is not None:
            pending = executor.submit(next, items, None)
            yield item
