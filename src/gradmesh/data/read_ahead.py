"""Overlaps the stages of a stream. PyArrow and NumPy release the GIL, so each stage uses a core."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_ahead(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int
) -> Iterator[Result]:
    """As `map`, on `thread_count` threads. Unlike `Executor.map`, it holds few results at once."""
    with ThreadPoolExecutor(thread_count, "map-ahead") as executor:
        pending: deque[Future[Result]] = deque()
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > thread_count:
                yield pending.popleft().result()
        yield from (future.result() for future in pending)


def read_ahead(items: Iterator[Item]) -> Iterator[Item]:
    """Yield `items`, none of which may be None, while a thread computes the next one.

    An exception arrives at its position in the order, and the thread ends with the iteration.
    """
    with ThreadPoolExecutor(1, "read-ahead") as executor:
        pending = executor.submit(next, items, None)
        while (item := pending.result()) is not None:
            pending = executor.submit(next, items, None)
            yield item
