"""Spot checks: a parent asks an aggregator for the signed inputs of a sum, and recomputes it.

The parent selects a sum in secret, after it has arrived. journal/checked-sums.md has the
alternatives. Most sums count before their check. A held sum counts only after it.
"""

import random
from collections import Counter, deque
from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct

from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.versions import Version, VersionId
from gradmesh.protocol.settings import Count
from gradmesh.protocol.signatures import Signature

# The distance between two checked sums is uniform up to this, so one sum in 8 is checked.
MAX_CHECK_INTERVAL = 15
# The sums that can be on their way when the aggregator gets a request.
MAX_OVERTAKING_SUMS = 3
_MAX_ARCHIVED_SUMS = 8
# The sums that are held after a sender's first failed check. Each further failure doubles it.
MIN_HELD_SUMS = 64
# The bits for each parameter in one batch add up to at most this, which fits in a message.
_MAX_BATCH_BITS = 224


class InputRequest(Struct, frozen=True, array_like=True):
    """Asks for the inputs of the sum that has `signature`, from the one at index `start`."""

    signature: Signature
    start: Count


class InputBatch(Struct, frozen=True, array_like=True):
    request: InputRequest
    pushes: tuple[Push, ...]


class ReceivedPush(NamedTuple):
    """`inputs` is empty unless `push` must be recomputed, which is done at `version`."""

    push: Push
    version: Version
    inputs: tuple[Push, ...] = ()
    is_held: bool = False


class CheckHistory:
    """Outlasts the terms, because the layout can make one worker the aggregator of every term.

    Attributes:
        held_counts: The number of checks that each sender must pass before its sums count at once.
        overdue_ids: The version of each sender's selected sum, while its inputs are overdue.
    """

    def __init__(self) -> None:
        self.held_counts: Counter[int] = Counter()
        self.overdue_ids: dict[int, VersionId] = {}
        self._failure_counts: Counter[int] = Counter()

    def record_failure(self, sender: int) -> None:
        self.held_counts[sender] = MIN_HELD_SUMS << self._failure_counts[sender]
        self._failure_counts[sender] += 1
        self.overdue_ids.pop(sender, None)

    def record_answer(self, sender: int) -> None:
        self.held_counts[sender] = max(0, self.held_counts[sender] - 1)
        self.overdue_ids.pop(sender, None)

    def start_term(self, is_exempt: Callable[[VersionId], bool]) -> None:
        """Count each unanswered request of the previous term as a failure, unless it is excused."""
        overdue_ids, self.overdue_ids = self.overdue_ids, {}
        for sender, version_id in overdue_ids.items():
            if not is_exempt(version_id):
                self.record_failure(sender)


class SpotCheck:
    """Selects among the sums of one child, beginning with the first, and collects their inputs.

    Attributes:
        checked_length: `WorkerMedians.compute_length` of the latest sum that had a check.
    """

    def __init__(self, sampler: random.Random) -> None:
        self._sampler = sampler
        self._selected: ReceivedPush | None = None
        self._countdown = 0
        self.checked_length: float | None = None

    @property
    def is_overdue(self) -> bool:
        """Whether further sums must wait for the requested inputs."""
        return self._countdown <= -MAX_OVERTAKING_SUMS

    @property
    def selected_id(self) -> VersionId | None:
        return self._selected.version.id if self._selected else None

    @property
    def request(self) -> InputRequest | None:
        selected = self._selected
        return InputRequest(selected.push.signature, len(selected.inputs)) if selected else None

    def count_sum(self, received: ReceivedPush) -> None:
        self._countdown -= 1
        if not self._selected and self._countdown <= 0:
            self._selected, self._countdown = received, 0

    def hold_sum(self, received: ReceivedPush) -> None:
        """Select `received`, which further sums must not overtake. No sum may be selected yet."""
        self._selected, self._countdown = received._replace(is_held=True), -MAX_OVERTAKING_SUMS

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
        medians = selected.push.medians
        self.checked_length = medians.compute_length() if medians else 0.0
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
        # The parent may hold the sum with `receipt`, and ask for its inputs after `request`.
        while len(self._sums) > 1 and self._sums[0][0].sequence <= receipt - bool(request):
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
