"""Spot checks: a parent asks an aggregator for the signed inputs of a sum, and recomputes it.

The parent selects a sum in secret, after it has arrived. journal/checked-sums.md has the
alternatives.
"""

import random
from collections import deque
from typing import NamedTuple

from msgspec import Struct

from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.settings import Counter
from gradmesh.protocol.signatures import Signature

# The distance between two checked sums is uniform up to this, so one sum in 8 is checked.
MAX_CHECK_INTERVAL = 15
# The sums that can be on their way when the aggregator gets a request.
MAX_OVERTAKING_SUMS = 3
_MAX_ARCHIVED_SUMS = 8
# The bits for each parameter in one batch add up to at most this, which fits in a message.
_MAX_BATCH_BITS = 224


class InputRequest(Struct, frozen=True, array_like=True):
    """Asks for the inputs of the sum that has `signature`, from the one at index `start`."""

    signature: Signature
    start: Counter


class InputBatch(Struct, frozen=True, array_like=True):
    request: InputRequest
    pushes: tuple[Push, ...]


class ReceivedPush(NamedTuple):
    """`inputs` is empty unless `push` must be recomputed, which is done at `version`."""

    push: Push
    version: Version
    inputs: tuple[Push, ...] = ()


class SpotCheck:
    """Selects among the sums of one child, beginning with the first, and collects their inputs."""

    def __init__(self, sampler: random.Random) -> None:
        self._sampler = sampler
        self._selected: ReceivedPush | None = None
        self._countdown = 0

    @property
    def is_overdue(self) -> bool:
        """Whether further sums must wait for the requested inputs."""
        return self._countdown <= -MAX_OVERTAKING_SUMS

    @property
    def request(self) -> InputRequest | None:
        selected = self._selected
        return InputRequest(selected.push.signature, len(selected.inputs)) if selected else None

    def count_sum(self, received: ReceivedPush) -> None:
        self._countdown -= 1
        if not self._selected and self._countdown <= 0:
            self._selected, self._countdown = received, 0

    def add_inputs(self, batch: InputBatch) -> ReceivedPush | None:
        """Return the selected sum once it has an input for its sender and for each child."""
        if not self._selected or batch.request != self.request:
            return None
        self._selected = selected = self._selected._replace(
            inputs=self._selected.inputs + batch.pushes
        )
        own, *others = selected.push.entries
        if len(selected.inputs) <= sum(entry.parent == own.index for entry in others):
            return None
        self._selected, self._countdown = None, self._sampler.randint(1, MAX_CHECK_INTERVAL)
        return selected


class InputArchive:
    """An aggregator keeps the inputs of a sum until its parent holds it without asking for them."""

    def __init__(self) -> None:
        self._sums: deque[tuple[Push, tuple[Push, ...]]] = deque(maxlen=_MAX_ARCHIVED_SUMS)
        self._requested: dict[bytes, tuple[Push, ...]] = {}

    def add_sum(self, push: Push, inputs: tuple[Push, ...]) -> None:
        self._sums.append((push, inputs))

    def answer_request(self, request: InputRequest | None, receipt: int) -> InputBatch | None:
        """Also release the inputs of superseded sums, up to the sequence number `receipt`."""
        known = {push.signature: inputs for push, inputs in self._sums} | self._requested
        while len(self._sums) > 1 and self._sums[0][0].sequence <= receipt:
            self._sums.popleft()
        self._requested = {}
        if request is None or not known.get(request.signature):
            return None
        inputs = self._requested[request.signature] = known[request.signature]
        widths = (
            (push.share[0] if push.share else 1) + bool(push.unused_blocks) for push in inputs
        )
        count = _MAX_BATCH_BITS // max(widths)
        return InputBatch(request, inputs[request.start :][:count])
