"""Simulated connections, with the behavior of `transport.Endpoint`.

A request dials if there is no connection, and a reply is dropped. Each end learns separately that a
connection has failed, and no message reaches a later process or connection.
"""

from dataclasses import dataclass, field
from functools import partial

from gradmesh.chunks import MIN_CHUNK_BYTES
from gradmesh.protocol import Entries, Message, Stripe, decode_packet, encode_packet
from gradmesh.simulation.bandwidth import BandwidthModel, Links, SendBuffer
from gradmesh.simulation.cluster import SimulatedCluster
from gradmesh.simulation.faults import BlockedDial, PowerLoss
from gradmesh.simulation.scenario import Scenario

# A checkpoint has the model and two moments.
_STATE_VECTOR_COUNT = 3
# A push pads the model to 64 values.
_BLOCK_BYTES = 256


@dataclass(slots=True, eq=False)
class _Socket:
    """One end of a connection.

    Attributes:
        arrival_time: That of the latest message from this end.
        blocked_payloads: What this end retransmits when the link heals.
    """

    index: int
    peer: int
    is_dialed: bool
    is_closed: bool = False
    is_established: bool = False
    arrival_time: float = 0.0
    blocked_payloads: list[bytes | None] = field(default_factory=list)
    buffer: SendBuffer | None = None
    remote: "_Socket" = field(init=False)

    @property
    def key(self) -> tuple[int, int, bool]:
        return self.index, self.peer, self.is_dialed


class ConnectedCluster(SimulatedCluster):
    """A payload of None is a reset, which closes the end that receives it."""

    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self.links = Links(scenario.bandwidth or BandwidthModel(), self._sites)
        self._sockets: dict[tuple[int, int, bool], _Socket] = {}
        self._redial_times: dict[tuple[int, int, bool], float] = {}

    def transmit(self, sender: int, receiver: int, is_request: bool, payload: bytes) -> None:
        self._record_message(*((sender, receiver) if is_request else (receiver, sender)), payload)
        socket = self._sockets.get((sender, receiver, is_request))
        if socket is None and not is_request:
            return
        socket = socket or self._dial_peer(sender, receiver)
        if self.schedule.sample_cut(self._rng):
            self._send_payload(socket, None)
            self.queue.schedule(0, partial(self._deliver_payload, socket, None))
        elif bandwidth := self.scenario.bandwidth:
            self._buffer_payload(socket, payload, bandwidth.vector_scale)
        else:
            self._send_payload(socket, payload)

    def close_connections(self, index: int, *, is_silent: bool) -> None:
        for socket in [socket for socket in self._sockets.values() if socket.index == index]:
            self._sockets.pop(socket.key).is_closed = True
            if not is_silent:
                self._send_payload(socket, None)

    def _follow_faults(self) -> None:
        for socket in self._sockets.values():
            payloads, socket.blocked_payloads = socket.blocked_payloads, []
            for payload in payloads:
                self._send_payload(socket, payload)
        super()._follow_faults()

    def _dial_peer(self, dialer: int, target: int) -> _Socket:
        model, socket = self.scenario.connections, _Socket(dialer, target, is_dialed=True)
        socket.remote = _Socket(target, dialer, is_dialed=False)
        socket.remote.remote = self._sockets[socket.key] = socket
        socket.arrival_time = max(self.queue.now, self._redial_times.get(socket.key, 0.0))
        socket.arrival_time += 2 * model.handshake_round_trips * self._get_latency(dialer, target)
        return socket

    def _buffer_payload(self, socket: _Socket, payload: bytes, vector_scale: float) -> None:
        if socket.buffer is None:
            path = self.links.find_path(socket.index, socket.peer)
            socket.buffer = SendBuffer(self.queue, path, partial(self._send_slice, socket))
        packet = decode_packet(payload)
        vector_bytes = sum(map(self._count_vector_bytes, packet.messages))
        size = len(payload) + (vector_scale - 1) * vector_bytes
        if size < MIN_CHUNK_BYTES and socket.buffer.has_bulk_packet:
            packet.is_overtaking = True
            payload = bytes(encode_packet(packet))
        socket.buffer.add_packet(payload, size)

    def _count_vector_bytes(self, message: Message) -> int:
        """Count those that grow with the model, unlike a header or the job's state."""
        if isinstance(message, Entries):
            return sum(entry.vector.byte_count for entry in message.entries if entry.vector)
        if isinstance(message, Stripe):
            model = self.scenario.initial_model
            return min(message.vector_bytes, _STATE_VECTOR_COUNT * max(model.nbytes, _BLOCK_BYTES))
        return message.vector_bytes

    def _send_slice(self, socket: _Socket, payload: bytes | None) -> bool:
        if socket.is_closed:
            return False
        if payload is not None:
            self._send_payload(socket, payload)
        elif not self._is_blocked(socket) and not socket.remote.is_closed:
            self.workers[socket.peer].receive_partial_packet(socket.index, not socket.is_dialed)
        return True

    def _find_firewall(self, socket: _Socket) -> BlockedDial | None:
        dialer = socket if socket.is_dialed else socket.remote
        return self.schedule.find_link_fault(BlockedDial, dialer.index, dialer.peer)

    def _is_blocked(self, socket: _Socket) -> bool:
        is_partitioned = self.schedule.is_blocked(socket.index, socket.peer)
        return is_partitioned or self._find_firewall(socket) is not None

    def _send_payload(self, socket: _Socket, payload: bytes | None) -> None:
        sender, receiver, now = socket.index, socket.peer, self.queue.now
        latency = self._sample_latency(sender, receiver)
        if self._is_blocked(socket):
            if (firewall := self._find_firewall(socket)) and firewall.resets:
                self.queue.schedule(latency, partial(self._deliver_payload, socket, None))
            elif self.scenario.connections.retransmits:
                socket.blocked_payloads.append(payload)
        else:
            # A connection delivers in order, unless a fault delays a message.
            socket.arrival_time = max(now + latency, socket.arrival_time + 1e-9)
            deliver = partial(self._deliver_payload, socket.remote, payload)
            delays = self.schedule.sample_delays(sender, receiver, self._rng) if payload else [0.0]
            for delay in delays:
                self.queue.schedule(socket.arrival_time - now + delay, deliver)

    def _deliver_payload(self, socket: _Socket, payload: bytes | None) -> None:
        worker, key = self.workers[socket.index], socket.key
        current = self._sockets.get(key)
        if payload is None:
            socket.is_closed = True
            if socket is current:
                del self._sockets[key]
                delay = 0 if socket.is_established else self.scenario.connections.redial_seconds
                self._redial_times[key] = self.queue.now + delay
                worker.close_connection(socket.peer, is_dialed=socket.is_dialed)
        elif worker.node and not socket.is_closed:
            if current and current is not socket:
                current.is_closed = True
            self._sockets[key], socket.is_established = socket, True
            worker.receive_packet(socket.peer, socket.is_dialed, payload)
        elif not self.schedule.find_active(PowerLoss, socket.index):
            socket.is_closed = True
            self._send_payload(socket, None)
