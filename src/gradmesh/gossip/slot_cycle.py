"""The order in which a worker's rounds visit its routing slots."""

from collections.abc import Collection


class SlotCycle:
    """Visits each slot once in a cycle, which keeps the pulls balanced.

    A push skips a link that is still busy. The order within a cycle follows the pushes, so that
    one request usually carries a round's push and its pull.
    """

    def __init__(self, first_slot: int) -> None:
        self._first_slot = first_slot
        self._due_slots: list[int] = []

    @property
    def is_complete(self) -> bool:
        return not self._due_slots

    def order_neighbors(self, neighbors: list[int]) -> list[int]:
        """Return the peers of the slots that are due, followed by those of the next cycle."""
        slots = self._list_due_slots(len(neighbors)) + self._list_slots(len(neighbors))
        return [neighbors[slot] for slot in slots]

    def visit_slot(self, neighbors: list[int], push_peers: Collection[int]) -> list[int]:
        """Visit a due slot, if possible one of `push_peers`. Return `neighbors` from it on."""
        self._due_slots = slots = self._list_due_slots(len(neighbors))
        if not slots:
            return []
        slot = next((slot for slot in slots if neighbors[slot] in push_peers), slots[0])
        slots.remove(slot)
        return neighbors[slot:] + neighbors[:slot]

    def _list_due_slots(self, slot_count: int) -> list[int]:
        slots = [slot for slot in self._due_slots if slot < slot_count]
        return slots or self._list_slots(slot_count)

    def _list_slots(self, slot_count: int) -> list[int]:
        start = self._first_slot % max(1, slot_count)
        return [*range(start, slot_count), *range(start)]
