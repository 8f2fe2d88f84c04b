"""The limits that the TLS and X.509 standards set."""

import random
import ssl
from contextlib import suppress

import pytest

from gradmesh.transport.certificates import create_authority, create_ssl_context, issue_certificate
from gradmesh.transport.errors import TlsError
from gradmesh.transport.tls import TlsStream
from tests.transport.mesh import create_standard_context, run_with_mesh

AUTHORITY = create_authority()
CLIENT, SERVER = issue_certificate(AUTHORITY, None), issue_certificate(AUTHORITY, 0)


class StandardPeer:
    """Completes a handshake with a `TlsStream`, and verifies its certificate strictly."""

    def __init__(self, is_server, context=None, session=None):
        protocol = ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT
        own, other = (SERVER, CLIENT) if is_server else (CLIENT, SERVER)
        self.context = context or create_standard_context(own, protocol)
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = self.context.wrap_bio(self.input, self.output, is_server, session=session)
        self.stream = TlsStream(create_ssl_context(other, is_server=not is_server))
        for _ in range(4):
            with suppress(ssl.SSLWantReadError):
                self.session.read()
            self.stream.decrypt(self.output.read())
            self.input.write(self.stream.read_output())
        assert self.stream.peer_certificate_pem == own.certificate_pem
        assert self.session.getpeercert()

    def encrypt_record(self, plaintext):
        self.session.write(plaintext)
        return self.output.read()


@pytest.mark.parametrize("is_server", [False, True])
def test_records_arrive_as_soon_as_they_are_complete(is_server):
    peer, rng = StandardPeer(is_server), random.Random(0)
    for _ in range(200):
        expected = [rng.randbytes(rng.choice([1, 20, 16384])) for _ in range(3)]
        ciphertext, records = b"".join(map(peer.encrypt_record, expected)), []
        while ciphertext:
            size = rng.choice([0, 1, 2, 5, 23, 16406, 50_000])
            records += peer.stream.decrypt(ciphertext[:size])
            ciphertext = ciphertext[size:]
        assert records == expected
    peer.input.write(peer.stream.encrypt(plaintext := rng.randbytes(300_000)))
    assert b"".join(peer.session.read(16384) for _ in range(19)) == plaintext


def test_repeated_record_is_refused():
    peer = StandardPeer(is_server=False)
    record = peer.encrypt_record(b"once")
    assert peer.stream.decrypt(record) == [b"once"]
    with pytest.raises(TlsError):
        peer.stream.decrypt(record)


def test_session_is_not_resumed():
    first = StandardPeer(is_server=False)
    assert not StandardPeer(False, first.context, first.session.session).session.session_reused


@run_with_mesh
async def test_connection_is_replaced_before_its_key_is_overused(mesh, monkeypatch):
    monkeypatch.setattr("gradmesh.transport.connection.MAX_BYTES_PER_KEY", 50_000)
    dialer, _ = await mesh.start_worker(0), await mesh.start_worker(1)
    await dialer.check_echo(1, bytes(30_000))
    dialer.endpoint.send_request(1, bytes(30_000))
    assert "replace its TLS keys" in (await dialer.failures.get())[1]
    await dialer.check_echo(1, bytes(30_000))
