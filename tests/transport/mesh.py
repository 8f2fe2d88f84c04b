"""Endpoints on loopback whose handlers record every callback."""

import asyncio
import functools
import ssl
import tempfile
from collections import Counter

import uvloop

from gradmesh.transport.certificates import create_authority, issue_certificate
from gradmesh.transport.control import query_worker
from gradmesh.transport.endpoint import Endpoint
from gradmesh.transport.handshake import Hello

HELLO = Hello(protocol_version=1, job="job-a", model_layout="layout-a", feature_schema="schema-a")
HOST = "127.0.0.1"
TIMEOUT_SECONDS = 120


class RecordingWorker:
    def __init__(self, addresses):
        self.addresses = addresses
        self.endpoint = self.exceeded_limit = None
        self.is_echoing = True
        self.revoked_indexes = set()
        self.address_lookups = []
        self.partial_messages = Counter()
        self.requests = asyncio.Queue()
        self.replies = asyncio.Queue()
        self.failures = asyncio.Queue()

    def get_address(self, peer):
        self.address_lookups.append(peer)
        return self.addresses.get(peer)

    def handle_request(self, peer, payload):
        self.requests.put_nowait((peer, payload))
        if self.is_echoing:
            self.endpoint.send_reply(peer, payload)

    def handle_reply(self, peer, payload):
        self.replies.put_nowait((peer, payload))

    def handle_partial_message(self, peer, is_dialed, byte_count):
        self.partial_messages[peer, is_dialed] += byte_count

    def handle_disconnection(self, peer):
        self.disconnected_peer = peer

    def handle_unexpected_worker(self, index, address):
        pass

    def handle_link_failure(self, peer, reason):
        self.failures.put_nowait((peer, reason))

    def handle_connection_limit(self, total_count):
        self.exceeded_limit = total_count

    def is_authorized(self, peer):
        return peer not in self.revoked_indexes

    def handle_control(self, identity, payload):
        return f"{identity}:".encode() + payload

    async def check_echo(self, peer, payload=b"echo"):
        self.endpoint.send_request(peer, payload)
        assert await self.replies.get() == (peer, payload)

    async def get_failure_reason(self, peer):
        """Send a request that is expected to fail."""
        self.endpoint.send_request(peer, b"undeliverable")
        failed_peer, reason = await self.failures.get()
        assert failed_peer == peer
        return reason


class Mesh:
    def __init__(self):
        self.authority = create_authority()
        self.addresses = {}
        self.workers = []
        self.loop_errors = []

    async def start_worker(
        self,
        index,
        *,
        is_listening=True,
        credentials=None,
        hello=HELLO,
        max_frame_bytes=100_000,
        limits=None,
        endpoint_type=Endpoint,
    ):
        worker = RecordingWorker(self.addresses)
        credentials = credentials or issue_certificate(self.authority, index)
        worker.endpoint = endpoint_type(index, credentials, hello, max_frame_bytes, worker, limits)
        self.workers.append(worker)
        if is_listening:
            address = self.addresses.get(index, (HOST, 0))
            self.addresses[index] = (HOST, await worker.endpoint.listen(*address))
        return worker

    async def query_worker(self, index, payload, *, credentials=None, timeout=TIMEOUT_SECONDS):
        credentials = credentials or issue_certificate(self.authority, None)
        return await query_worker(
            self.addresses[index], index, credentials, HELLO, payload, timeout
        )


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.005)


def create_standard_context(credentials, protocol=ssl.PROTOCOL_TLS_CLIENT):
    """Return a context of the standard library, which has another build of OpenSSL."""
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.load_verify_locations(cadata=credentials.authority_pem.decode())
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(credentials.certificate_pem + credentials.private_key_pem)
        context.load_cert_chain(file.name)
    return context


def run_with_mesh(test):
    """Run an async test on uvloop, with a `Mesh` as its first argument."""

    async def run_test(**arguments):
        mesh = Mesh()
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, context: mesh.loop_errors.append(context))
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await test(mesh, **arguments)
        finally:
            for worker in mesh.workers:
                worker.endpoint.close()
            await asyncio.sleep(0.01)
        assert not mesh.loop_errors

    # Wrapping a partial hides the `mesh` parameter from pytest's fixture lookup.
    @functools.wraps(functools.partial(test, None))
    def run_on_uvloop(**arguments):
        uvloop.run(run_test(**arguments))

    return run_on_uvloop
