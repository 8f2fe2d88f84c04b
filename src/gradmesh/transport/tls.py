"""TLS over memory buffers. This module does no I/O.

The event loop's own TLS hides a socket until its handshake succeeds, so such sockets could not be
counted, closed or diagnosed. journal/transport.md compares the two.
"""

import ssl
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_RECORD_BYTES = 16384
# A `MemoryBIO` never shrinks, so each gets about one record at a time. This leaves room for the
# header, the content type and the authentication tag.
_SEALED_RECORD_BYTES = _RECORD_BYTES + 22
# RFC 8446, section 5.5, allows 2**38.5 bytes for one AES-GCM key. The ssl module cannot update one.
MAX_BYTES_PER_KEY = 2**38
_SWITCH_INTERVAL_SECONDS = 0.0001


@contextmanager
def shorten_switch_interval() -> Iterator[None]:
    """Each record releases the GIL, and a busy thread then keeps it for a whole interval.

    With Python's default, TLS beside such a thread moves 3 MB a second. journal/long-links.md
    """
    previous_seconds = sys.getswitchinterval()
    sys.setswitchinterval(min(previous_seconds, _SWITCH_INTERVAL_SECONDS))
    try:
        yield
    finally:
        sys.setswitchinterval(previous_seconds)


class TlsStream:
    """Call `read_output` after every other call, also after one that raised `ssl.SSLError`."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self.peer_certificate_pem: bytes | None = None
        self.sent_bytes = 0
        self._input = ssl.MemoryBIO()
        self._output = ssl.MemoryBIO()
        self._sealed_records: list[bytes] = []
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._session = context.wrap_bio(self._input, self._output, server_side=is_server)

    def decrypt(self, ciphertext: bytes) -> list[bytes]:
        """Advance the handshake, and return the plaintext of the records that are complete."""
        records = []
        remaining, source = memoryview(ciphertext), self._input
        while True:
            if remaining and (size := _SEALED_RECORD_BYTES - source.pending) > 0:
                source.write(remaining[:size])
                remaining = remaining[size:]
            try:
                if self.peer_certificate_pem is None:
                    self._complete_handshake()
                elif record := self._session.read(_RECORD_BYTES):
                    records.append(record)
                else:
                    raise ssl.SSLZeroReturnError("The peer ended the TLS session.")
            except ssl.SSLWantReadError:
                pass
            if not remaining and not source.pending:
                return records

    def encrypt(self, plaintext: bytes | memoryview) -> None:
        view = memoryview(plaintext)
        for start in range(0, len(view), _RECORD_BYTES):
            self._session.write(view[start : start + _RECORD_BYTES])
            self._sealed_records.append(self._output.read())

    def read_output(self) -> bytes:
        """Return the ciphertext that is waiting to be sent."""
        records, self._sealed_records = self._sealed_records, []
        if self._output.pending:
            records.append(self._output.read())
        output = b"".join(records)
        self.sent_bytes += len(output)
        return output

    def _complete_handshake(self) -> None:
        self._session.do_handshake()
        certificate = self._session.getpeercert(binary_form=True) or b""
        self.peer_certificate_pem = ssl.DER_cert_to_PEM_cert(certificate).encode()
