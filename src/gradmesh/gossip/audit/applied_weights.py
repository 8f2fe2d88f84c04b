"""The effective node count of a running job, from the traces of its workers.

The traces describe one linear map from all gradients to the mean model. Differentiating that map
in reverse gives the lifetime weight of each gradient, with the delays, losses, stragglers and
partial acceptances that really occurred.
"""

import statistics
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from gradmesh.gossip.trace import EVENT_FORMAT, Operation
from gradmesh.protocol import TrackingConfig

# The latest gradients have not mixed yet, so this part of the traced rounds is left out.
_UNMIXED_FRACTION = 0.5
_MIN_ROUND_COUNT = 20

_Event = tuple[int, int, int, float]
# A model is (worker, model_round). A push is (sender, receiver, sequence).
_MessageKey = tuple[int, ...]


@dataclass(frozen=True, slots=True)
class AppliedWeights:
    """The weights of the gradients from the rounds `first_round` to `last_round`.

    Attributes:
        effective_node_count: The number of equally weighted gradients a round that would give the
            consensus model the same noise.
        worker_weights: Each worker's part of the total weight, scaled to a mean of 1.
    """

    effective_node_count: float
    worker_weights: dict[int, float]
    first_round: int
    last_round: int


@dataclass(slots=True)
class _Sensitivity:
    """The derivative of the final mean model with respect to each vector of one worker."""

    model: float = 1.0
    mixed_model: float = 0.0
    balance: float = 0.0
    saved_correction: float = 0.0
    smoothed_gradient: float = 0.0
    gradient: float = 0.0


def measure_applied_weights(
    traces: Mapping[int, bytes], config: TrackingConfig, first_round: int = 0
) -> AppliedWeights | None:
    """Return None if the traces, by worker index, have too few rounds from `first_round`."""
    events = {index: list(EVENT_FORMAT.iter_unpack(trace)) for index, trace in traces.items()}
    window = _select_rounds(events, first_round)
    if len(window) < _MIN_ROUND_COUNT:
        return None
    totals, square_sum = dict.fromkeys(events, 0.0), 0.0
    for index, round_number, weight in _iterate_gradient_weights(events, config):
        if round_number in window:
            totals[index] += weight
            square_sum += weight * weight
    total = sum(totals.values())
    return AppliedWeights(
        total * total / (square_sum * len(window)),
        {index: value * len(totals) / total for index, value in totals.items()},
        window[0],
        window[-1],
    )


def _select_rounds(events: dict[int, list[_Event]], first_round: int) -> range:
    """Return the older part of the rounds that the traces of 90% of the workers cover."""
    rounds = (
        [number for operation, _, number, _ in worker_events if operation == Operation.STEP]
        for worker_events in events.values()
    )
    spans = [(numbers[0], numbers[-1]) for numbers in rounds if numbers]
    if not spans:
        return range(0)
    first = max(first_round, sorted(first for first, _ in spans)[len(spans) * 9 // 10] + 1)
    last = statistics.median_low(last for _, last in spans)
    return range(first, last - int((last - first) * _UNMIXED_FRACTION))


def _iterate_gradient_weights(
    events: dict[int, list[_Event]], config: TrackingConfig
) -> Iterator[tuple[int, int, float]]:
    """Yield the worker, the round and the unnormalized lifetime weight of every gradient."""
    workers = {index: _Sensitivity() for index in events}
    models: dict[_MessageKey, float] = defaultdict(float)
    receipts: dict[_MessageKey, tuple[float, float]] = {}
    for index, (operation, peer, number, coefficient), key in reversed(_sort_causally(events)):
        worker = workers[index]
        if operation == Operation.PULL:
            models[key] += coefficient * worker.mixed_model
            worker.model -= coefficient * worker.mixed_model
        elif operation == Operation.STEP:
            yield index, number, worker.gradient + coefficient * worker.model
            if peer:
                worker.saved_correction = coefficient * worker.model
            else:
                worker.balance += coefficient * worker.model
            worker.mixed_model, worker.gradient = worker.model, 0.0
        elif operation == Operation.PUBLISH:
            worker.model += models.pop(key, 0.0)
            worker.balance, worker.saved_correction = worker.balance + worker.saved_correction, 0.0
            gradient_weight = coefficient or 1 - config.smoothing
            worker.gradient = gradient_weight * worker.smoothed_gradient
            worker.smoothed_gradient *= 1 - gradient_weight
        elif operation == Operation.SEND:
            fraction, receiver_balance = receipts.pop(key, (0.0, 0.0))
            fraction *= coefficient * config.push_fraction
            change = fraction * (receiver_balance - worker.balance)
            worker.smoothed_gradient += change
            worker.balance += change
        elif operation == Operation.RECEIVE:
            receipts[key] = (coefficient, worker.balance)
        else:
            worker.balance = 0.0


def _sort_causally(events: dict[int, list[_Event]]) -> list[tuple[int, _Event, _MessageKey]]:
    """Merge the traces so that each message is produced before it is consumed.

    A message whose producer is in no trace counts as not delivered.
    """
    consumers = (Operation.PULL, Operation.RECEIVE)
    pending = {
        index: [(index, event, _get_message_key(index, event)) for event in reversed(trace)]
        for index, trace in events.items()
    }
    is_produced = {
        key: False
        for stack in pending.values()
        for _, event, key in stack
        if event[0] not in consumers
    }
    blocked_workers: dict[_MessageKey, list[int]] = defaultdict(list)
    ready_workers, ordered = list(events), []
    while ready_workers:
        stack = pending[ready_workers.pop()]
        while stack:
            index, event, key = entry = stack[-1]
            if event[0] not in consumers:
                is_produced[key] = True
                ready_workers += blocked_workers.pop(key, ())
            elif is_produced.get(key) is False:
                blocked_workers[key].append(index)
                break
            if key in is_produced:
                ordered.append(entry)
            stack.pop()
    return ordered


def _get_message_key(index: int, event: _Event) -> _MessageKey:
    operation, peer, number, _ = event
    match operation:
        case Operation.PULL:
            return (peer, number)
        case Operation.PUBLISH:
            return (index, number)
        case Operation.SEND:
            return (index, peer, number)
        case Operation.RECEIVE:
            return (peer, index, number)
    return ()
