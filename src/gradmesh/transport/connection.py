"""One TCP connection that carries frames over TLS, with a bounded send queue.

Its owner awaits `wait_for_certificate`, exchanges handshake frames, and then awaits `serve`.
"""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import cast

from gradmesh.arrays import Buffer
from gradmesh.chunks import Chunks
from gradmesh.transport.errors import LinkError, TlsError
from gradmesh.transport.framing import SLICE_BYTES, FrameParser, encode_length, split_bulk_frame
from gradmesh.transport.tls import MAX_BYTES_PER_KEY, TlsContext, TlsStream

DEFAULT_USER_TIMEOUT_SECONDS = 10.0
_MIN_QUEUE_BYTES = 1024 * 1024
_FRAME_OVERHEAD_BYTES = 64
_LINGER_SECONDS = 1.0
# A socket that is faster than the encryption never pauses, so a bulk frame would block the loop.
_PIECES_PER_ITERATION = 4
# A Python that was built with old kernel headers lacks this constant.
_TCP_NOTSENT_LOWAT = 25
_SOCKET_OPTIONS = (
    # With these probes, `user_timeout_seconds` also applies to a connection without traffic.
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
    # Unsent bytes wait in the process, where an ordinary frame can overtake a bulk frame.
    (socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, SLICE_BYTES),
    # The local port of a dialed connection must not prevent a restarted worker from listening.
    (socket.SOL_SOCKET, socket.SO_REUSEADDR, 1),
)
# Linux 6.15 added these three, and the socket module has no names for them.
_TCP_RTO_MAX_MS, _TCP_RTO_MIN_US, _TCP_DELACK_MAX_US = 44, 45, 46
# A kernel may refuse any of these. journal/long-links.md has the gain of each.
_TUNING_OPTIONS = (
    # Unlike CUBIC, it neither slows down after a random loss nor starts again after a pause.
    (socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr"),
    # By default, the loss of a message's last packet costs at least 200 ms.
    (socket.IPPROTO_TCP, _TCP_RTO_MIN_US, 20_000),
    (socket.IPPROTO_TCP, _TCP_DELACK_MAX_US, 10_000),
    # By default, a connection stays silent after an outage for up to as long as that lasted.
    (socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000),
    # A low-water mark raises the receive buffer's limit, which would double once in a round trip.
    # Unlike SO_RCVBUF, it leaves the kernel's tuning on. The second call restores the mark.
    (socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2**23),
    (socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1),
)


class Connection(asyncio.Protocol):
    """Frames passed to `send_frame` wait in the queue until `serve` is called.

    `Chunks` are sent as bulk frames, which ordinary frames overtake. Each kind keeps its order.

    Attributes:
        user_timeout_seconds: The socket's TCP_USER_TIMEOUT, after which a peer that has died
            silently or stopped reading is disconnected. Set it before the socket connects.
    """

    def __init__(self, context: TlsContext, max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self.user_timeout_seconds = DEFAULT_USER_TIMEOUT_SECONDS
        self.last_active_time = time.monotonic()
        self._tls = TlsStream(context)
        self._parser = FrameParser()
        self._transport: asyncio.Transport | None = None
        self._handle_frame: Callable[[Buffer], None] | None = None
        self._handle_partial_frame: Callable[[int], None] | None = None
        self._state_changed = asyncio.Event()
        self._error: LinkError | None = None
        self._queue: deque[bytes] = deque()
        self._bulk_queue: deque[Chunks] = deque()
        self._bulk_pieces: Iterator[bytes] | None = None
        self._queued_bytes = 0
        self._head_offset = 0
        self._is_paused = self._is_send_scheduled = False

    @property
    def has_bulk_frame(self) -> bool:
        return bool(self._bulk_queue)

    async def wait_for_certificate(self) -> bytes:
        """Return the peer's certificate, as PEM, once TLS has verified it."""
        while self._tls.peer_certificate_pem is None:
            await self._wait_for_change()
        return self._tls.peer_certificate_pem

    def send_handshake_frame(self, payload: bytes) -> None:
        """Send `payload` ahead of the queue. Valid only before `serve`."""
        self._send_plaintext(encode_length(payload) + payload)

    async def receive_handshake_frame(self) -> bytes:
        while (payload := self._parser.read_frame()) is None:
            await self._wait_for_change()
        return bytes(payload)

    async def serve(
        self,
        handle_frame: Callable[[Buffer], None],
        idle_seconds: float,
        handle_partial_frame: Callable[[int], None] | None = None,
    ) -> None:
        """Send and deliver frames. Return when idle, and raise `LinkError` when closed.

        `handle_partial_frame` gets the size of each read that leaves a frame incomplete.
        """
        self._handle_frame, self._handle_partial_frame = handle_frame, handle_partial_frame
        self._parser.max_frame_bytes = self.max_frame_bytes
        self.last_active_time = time.monotonic()
        self._send_queue()
        self._deliver_frames(handle_frame, byte_count=0)
        while (remaining := self.last_active_time + idle_seconds - time.monotonic()) > 0:
            with suppress(TimeoutError):
                async with asyncio.timeout(remaining):
                    await self._wait_for_change()

    def send_frame(self, payload: bytes | Chunks) -> None:
        """Queue `payload`, or drop all of it if the queue is full or the connection closed."""
        self.last_active_time = time.monotonic()
        queued_bytes = self._queued_bytes + len(payload) + _FRAME_OVERHEAD_BYTES
        if self._error is None and queued_bytes <= 2 * self.max_frame_bytes + _MIN_QUEUE_BYTES:
            self._queued_bytes = queued_bytes
            if isinstance(payload, Chunks):
                self._bulk_queue.append(payload)
            else:
                self._queue.append(payload)
            self._send_queue()

    def write_frame_slice(self, data: bytes | memoryview) -> None:
        """Write the next bytes of one queued frame.

        To cut a connection inside a frame, a subclass passes on a prefix and calls `close`.
        """
        self._send_plaintext(data)

    def close(self, error: LinkError | None = None) -> None:
        """Drop the queue, and close the socket after a short time to flush what was written."""
        if self._error is not None:
            return
        self._error = error or LinkError("The connection was closed locally.")
        self._handle_frame = self._handle_partial_frame = None
        self._queue.clear()
        self._bulk_queue.clear()
        self._bulk_pieces = None
        self._state_changed.set()
        if self._transport is not None and not self._transport.is_closing():
            if self._transport.get_write_buffer_size():
                asyncio.get_running_loop().call_later(_LINGER_SECONDS, self._transport.abort)
            self._transport.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._error is not None:
            self._transport.abort()
            return
        timeout_milliseconds = round(1000 * self.user_timeout_seconds)
        timeout_option = socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_milliseconds
        for option in (*_SOCKET_OPTIONS, timeout_option):
            transport.get_extra_info("socket").setsockopt(*option)
        for tuning_option in _TUNING_OPTIONS:
            with suppress(OSError):
                transport.get_extra_info("socket").setsockopt(*tuning_option)
        # A client's first TLS step produces its opening message.
        self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        self.last_active_time = time.monotonic()
        try:
            for record in self._tls.decrypt(data):
                self._parser.feed(record)
        except TlsError as cause:
            # The output is the alert that tells the peer why.
            self._write_ciphertext(self._tls.read_output())
            error = LinkError(f"TLS failed: {cause}")
            error.__cause__ = cause.with_traceback(None)
            self.close(error)
            return
        if self._handle_frame is None:
            self._write_ciphertext(self._tls.read_output())
            self._state_changed.set()
        else:
            self._deliver_frames(self._handle_frame, len(data))

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        cause = "the peer closed it" if exc is None else exc
        self.close(LinkError(f"The connection ended: {cause}."))

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        self.last_active_time = time.monotonic()
        self._send_queue()

    async def _wait_for_change(self) -> None:
        if self._error is not None:
            # A traceback on the stored error would form a reference cycle with this connection,
            # and keep its TLS state and any partial frame until a full garbage collection.
            raise type(self._error)(*self._error.args) from self._error.__cause__
        self._state_changed.clear()
        await self._state_changed.wait()

    def _deliver_frames(self, handle_frame: Callable[[Buffer], None], byte_count: int) -> None:
        try:
            while self._error is None and (payload := self._parser.read_frame()) is not None:
                handle_frame(payload)
            if self._handle_partial_frame and self._parser.has_partial_frame:
                self._handle_partial_frame(byte_count)
        except LinkError as error:
            self.close(error.with_traceback(None))
        except Exception as error:
            # Left to the event loop, an OSError would pass for a network failure and go unlogged.
            context = {"message": "A frame handler raised an exception.", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)
            self.close()

    def _send_queue(self) -> None:
        """Encrypt in slices as the socket drains, so that no large frame is copied whole."""
        piece_count = 0
        while self._handle_frame is not None and not self._is_paused:
            if self._queue:
                self._send_slice()
            elif not self._bulk_queue or self._is_send_scheduled:
                return
            elif (piece_count := piece_count + 1) <= _PIECES_PER_ITERATION:
                self._send_bulk_piece()
            else:
                self._is_send_scheduled = True
                asyncio.get_running_loop().call_soon(self._continue_sending)

    def _continue_sending(self) -> None:
        self._is_send_scheduled = False
        self._send_queue()

    def _send_slice(self) -> None:
        payload, start = self._queue[0], self._head_offset
        self._head_offset += SLICE_BYTES
        data = memoryview(payload)[start : self._head_offset]
        if self._head_offset >= len(payload):
            self._head_offset = 0
            self._queued_bytes -= len(self._queue.popleft()) + _FRAME_OVERHEAD_BYTES
        self.write_frame_slice(data if start else encode_length(payload) + data)

    def _send_bulk_piece(self) -> None:
        self._bulk_pieces = self._bulk_pieces or split_bulk_frame(self._bulk_queue[0])
        if piece := next(self._bulk_pieces, None):
            self.write_frame_slice(piece)
        else:
            self._bulk_pieces = None
            self._queued_bytes -= len(self._bulk_queue.popleft()) + _FRAME_OVERHEAD_BYTES

    def _send_plaintext(self, data: bytes | memoryview) -> None:
        if self._error is None and data:
            self._write_ciphertext(self._tls.encrypt(data))
            if self._tls.sent_bytes > MAX_BYTES_PER_KEY:
                self.close(LinkError("The connection was closed to replace its TLS keys."))

    def _write_ciphertext(self, ciphertext: bytes) -> None:
        if ciphertext and self._transport is not None and not self._transport.is_closing():
            self._transport.write(ciphertext)
