"""A simulator with a slow wide-area link between some workers and all others."""

from collections import Counter, defaultdict, deque
from dataclasses import replace
from functools import partial

from gradmesh.protocol import WorkerCore
from gradmesh.protocol.exchange.tally import get_listed_mask
from gradmesh.protocol.membership.roster import list_indexes
from gradmesh.protocol.messages import decode_message
from gradmesh.simulation.scenario import ConnectionModel
from gradmesh.simulation.simulator import Simulator

SLICE_SECONDS = 0.05


def count_vectors(payload):
    """A snapshot has float32 values, and so twice the size of a push or a step."""
    message = decode_message(payload)
    pushes = [message.push, *message.copies, *(message.inputs.pushes if message.inputs else ())]
    pushes += [message.decision and message.decision.own_push]
    count = sum(bool(push and push.share) for push in pushes) + 2 * bool(message.optimizer_state)
    if version := message.version:
        count += bool(version.delta and version.delta.step) + 2 * len(version.snapshots)
        count += bool(version.calibration or (version.delta and version.delta.calibration))
    return count


class SlowLinkSimulator(Simulator):
    """The connections across the link share its bandwidth, and no message overtakes another.

    Attributes:
        omitted_masks: The members outside the sum of each step, by version number.
    """

    count_vectors = staticmethod(count_vectors)

    def __init__(self, scenario, distant_indexes, round_trip_seconds=0.02, vector_seconds=0.0):
        self.omitted_masks = omitted_masks = {}

        class RecordingCore(WorkerCore):
            def _handle_version(self, now):
                version, mask = self.relay.version, self.control.election.roster.mask
                if self.root and version.delta and version.delta.contributions:
                    omitted_masks[version.id.number] = mask & ~get_listed_mask(version.state.tally)
                super()._handle_version(now)

        self.distant_indexes = distant_indexes
        self.round_trip_seconds = round_trip_seconds
        self.vector_seconds = vector_seconds
        self._send_queues = defaultdict(deque)
        self._transfer_counts = Counter()
        connections = ConnectionModel(handshake_round_trips=3, retransmits=True)
        super().__init__(replace(scenario, core_type=RecordingCore, connections=connections))

    def count_omissions(self):
        return Counter(i for mask in self.omitted_masks.values() for i in list_indexes(mask))

    def _crosses_link(self, sender, receiver):
        return (sender in self.distant_indexes) != (receiver in self.distant_indexes)

    def _get_latency(self, sender, receiver):
        if self._crosses_link(sender, receiver):
            return self.round_trip_seconds / 2
        return super()._get_latency(sender, receiver)

    def _send_payload(self, socket, payload):
        if not (self.vector_seconds and self._crosses_link(socket.index, socket.peer)):
            super()._send_payload(socket, payload)
            return
        self._send_queues[socket].append(payload)
        if len(self._send_queues[socket]) == 1:
            self._start_transfer(socket)

    def _start_transfer(self, socket):
        payload = self._send_queues[socket][0]
        self._transfer_counts[socket.index in self.distant_indexes] += 1
        seconds = self.vector_seconds * self.count_vectors(payload) if payload else 0
        self.queue.schedule(0, partial(self._send_slice, socket, seconds, self.vector_seconds))

    def _send_slice(self, socket, remaining_seconds, vector_seconds):
        direction = socket.index in self.distant_indexes
        if remaining_seconds > 0 and not socket.is_closed:
            receiver = self.workers[socket.peer]
            seconds = SLICE_SECONDS / self._transfer_counts[direction]
            if core := receiver.core:
                push_bits = len(core.relay.version.state.model) * core.settings.tracking.share_bits
                byte_count = push_bits / 8 * seconds / vector_seconds
                core.handle_partial_message(
                    socket.index, not socket.is_dialed, byte_count, receiver._now
                )
            send = partial(self._send_slice, socket, remaining_seconds - seconds, vector_seconds)
            self.queue.schedule(SLICE_SECONDS, send)
            return
        self._transfer_counts[direction] -= 1
        super()._send_payload(socket, self._send_queues[socket].popleft())
        if self._send_queues[socket]:
            self._start_transfer(socket)
