"""TLS over memory buffers. This module does no I/O.

The event loop's own TLS hides a socket until its handshake succeeds, so such sockets could not be
counted, closed or diagnosed. pyOpenSSL uses the recent OpenSSL of `cryptography`, whose handshakes
and ciphers are faster than those of many systems. journal/transport.md has the comparisons.
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding
from OpenSSL import SSL, crypto

from gradmesh.arrays import Buffer
from gradmesh.transport.errors import TlsError

_RECORD_BYTES = 16384
_HEADER_BYTES = 5
# RFC 8446, section 5.5, allows 2**38.5 bytes for one AES-GCM key. pyOpenSSL cannot update one.
MAX_BYTES_PER_KEY = 2**38
_SWITCH_INTERVAL_SECONDS = 0.0001
# SSL_MODE_ENABLE_PARTIAL_WRITE, with which each write returns after one record.
_PARTIAL_WRITE_MODE = 1
# SSL_MODE_NO_AUTO_CHAIN. Otherwise a quarter of a handshake builds, sends and parses a chain with
# the authority's certificate, which the peer already has.
_NO_AUTO_CHAIN_MODE = 8
_CIPHER_SUITES = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"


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


class TlsContext(NamedTuple):
    settings: SSL.Context
    is_server: bool


def create_tls_settings(
    authority: x509.Certificate, certificate: x509.Certificate, key: Ed25519PrivateKey
) -> SSL.Context:
    """Require mutual TLS 1.3, and trust only `authority`. Raise ValueError for a wrong `key`.

    No host name is checked: a peer is identified by the worker index in its certificate.
    """
    settings = SSL.Context(SSL.TLS_METHOD)
    settings.set_min_proto_version(SSL.TLS1_3_VERSION)
    settings.set_tls13_ciphersuites(_CIPHER_SUITES)
    settings.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
    # A resumed session would skip the check of the certificate's expiry.
    settings.set_options(SSL.OP_NO_TICKET)
    settings.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    settings.clear_mode(_PARTIAL_WRITE_MODE)
    settings.set_mode(_NO_AUTO_CHAIN_MODE)
    store = settings.get_cert_store()
    assert store is not None
    try:
        store.add_cert(crypto.X509.from_cryptography(authority))
        settings.use_certificate(certificate)
        settings.use_privatekey(key)
        settings.check_privatekey()
    except (SSL.Error, crypto.Error) as error:
        raise ValueError(_describe_error(error)) from None
    return settings


class TlsStream:
    """`peer_certificate_pem` is None until the handshake has verified it."""

    def __init__(self, context: TlsContext) -> None:
        self.peer_certificate_pem: bytes | None = None
        self.sent_bytes = 0
        self._session = SSL.Connection(context.settings)
        if context.is_server:
            self._session.set_accept_state()
        else:
            self._session.set_connect_state()
        # The start of the next record's header, or the bytes that the current record lacks.
        self._header, self._missing_bytes = b"", 0

    def decrypt(self, ciphertext: bytes) -> list[bytes]:
        """Advance the handshake, and return the plaintext of the records that are complete."""
        session, records, record_count = self._session, [], self._count_records(ciphertext)
        try:
            if ciphertext:
                session.bio_write(ciphertext)
            if self.peer_certificate_pem is None:
                session.do_handshake()
                certificate = session.get_peer_certificate(as_cryptography=True)
                assert certificate is not None
                self.peer_certificate_pem = certificate.public_bytes(Encoding.PEM)
            for _ in range(record_count):
                records.append(session.recv(_RECORD_BYTES))
        except SSL.WantReadError:
            pass
        except SSL.Error as error:
            raise TlsError(_describe_error(error), self._get_rejected_certificate()) from None
        return records

    def encrypt(self, plaintext: Buffer) -> bytes:
        """Return the records. Valid only after the handshake."""
        self._session.send(plaintext)
        # This is far above the 22 bytes that each record adds.
        ciphertext = self._session.bio_read(len(plaintext) + len(plaintext) // 256 + 256)
        self.sent_bytes += len(ciphertext)
        return ciphertext

    def read_output(self) -> bytes:
        """Return the handshake messages or the alert that `decrypt` has produced."""
        parts = []
        with suppress(SSL.WantReadError):
            while True:
                parts.append(self._session.bio_read(_RECORD_BYTES))
        return b"".join(parts)

    def _count_records(self, ciphertext: bytes) -> int:
        """Return how many end in `ciphertext`, to save the exception of one read too many."""
        offset, size = self._missing_bytes, len(ciphertext)
        record_count = int(0 < offset <= size)
        while offset < size:
            end = offset + _HEADER_BYTES - len(self._header)
            self._header += ciphertext[offset:end]
            if end > size:
                offset = size
                break
            offset, self._header = end + int.from_bytes(self._header[3:]), b""
            record_count += offset <= size
        self._missing_bytes = offset - size
        return record_count

    def _get_rejected_certificate(self) -> bytes | None:
        """Only a client retains the certificate that it has rejected."""
        with suppress(ValueError, x509.InvalidVersion):
            if self.peer_certificate_pem is None:
                for certificate in self._session.get_peer_cert_chain(as_cryptography=True) or ():
                    return certificate.public_bytes(Encoding.PEM)
        return None


def _describe_error(error: Exception) -> str:
    """The argument of an OpenSSL error is a list of libraries, functions and reasons."""
    if error.args and isinstance(error.args[0], list):
        return ", ".join(reason for *_, reason in error.args[0])
    return "the peer ended the TLS session"
