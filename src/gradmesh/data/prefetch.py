"""Loading of the next part of a row sequence while the current part is in use."""

from collections.abc import Callable
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from typing import Generic, NoReturn, Protocol, TypeVar


class Part(Protocol):
    @property
    def positions(self) -> range: ...


PartType = TypeVar("PartType", bound=Part)


class Prefetcher(Generic[PartType]):
    """Holds at most two parts. Calls of `load_part` never overlap.

    Args:
        load_part: Returns the part that holds a position. It must depend on nothing else.
        is_enabled: False for parts that load faster than a handover to a thread.
    """

    def __init__(self, load_part: Callable[[int], PartType], *, is_enabled: bool) -> None:
        self._load_part: Callable[[int], PartType] = load_part
        self._executor = ThreadPoolExecutor(1, "prefetch") if is_enabled else None
        self.part: PartType | None = None
        self._next_part: Future[PartType] | None = None

    def get_part(self, position: int) -> PartType:
        """Return the part that holds `position`. The second use of a part starts the prefetch."""
        if self.part is not None and position in self.part.positions:
            if self._executor and self._next_part is None:
                self._next_part = self._executor.submit(self._load_part, self.part.positions.stop)
            return self.part
        self.part = None
        self.part = self._take_next_part(position) or self._load_part(position)
        return self.part

    def close(self) -> None:
        """Wait for a load in progress, and release the parts and the owner of `load_part`."""
        if self._executor:
            self._executor.shutdown()
        self.part = self._next_part = None
        self._load_part = _cancel_load

    def _take_next_part(self, position: int) -> PartType | None:
        future, self._next_part = self._next_part, None
        # A failed load is repeated on the calling thread, and raises there if the cause persists.
        if future is None or future.exception() or position not in future.result().positions:
            return None
        return future.result()


def _cancel_load(position: int) -> NoReturn:
    raise CancelledError
