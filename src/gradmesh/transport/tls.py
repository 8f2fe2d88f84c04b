"""TLS over memory buffers. This module does no I/O.

The event loop's own TLS hides a socket until its handshake succeeds, so such sockets could not be
counted, closed or diagnosed. journal/transport.md compares the two.
"""

import ssl

_RECORD_BYTES = 16384


class TlsStream:
    """Call `read_output` after every other call, also after one that raised `ssl.SSLError`."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self.peer_certificate_pem: bytes | None = None
        self._input = ssl.MemoryBIO()
        self._output = ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._session = context.wrap_bio(self._input, self._output, server_side=is_server)

    def decrypt(self, ciphertext: bytes) -> list[bytes]:
        """Advance the handshake, and return the plaintext of the records that are complete."""
        self._input.write(ciphertext)
        records = []
        try:
            if self.peer_certificate_pem is None:
                self._session.do_handshake()
                certificate = self._session.getpeercert(binary_form=True) or b""
                self.peer_certificate_pem = ssl.DER_cert_to_PEM_cert(certificate).encode()
            while self._input.pending:
                if not (record := self._session.read(_RECORD_BYTES)):
                    raise ssl.SSLZeroReturnError("The peer ended the TLS session.")
                records.append(record)
        except ssl.SSLWantReadError:
            pass
        return records

    def encrypt(self, plaintext: bytes | memoryview) -> None:
        self._session.write(plaintext)

    def read_output(self) -> bytes:
        """Return the ciphertext that is waiting to be sent."""
        return self._output.read()
