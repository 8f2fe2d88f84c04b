"""Dialing through an HTTP CONNECT proxy, which each test starts on loopback."""

import socket
from base64 import b64encode
from contextlib import closing, contextmanager, suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer
from threading import Thread

import pytest

from gradmesh.chunks import Chunks
from gradmesh.errors import InputError
from gradmesh.proxies import find_proxy, parse_proxy
from gradmesh.transport.errors import LinkError, LinkTimeoutError
from tests.provisioning.test_deployment import create_site, start_worker
from tests.transport.mesh import HOST, run_with_mesh
from tests.worker.jobs import wait_for_status
from tests.workspace import ENDLESS_ROUNDS, TRAIN


class TunnelHandler(StreamRequestHandler):
    """Forwards to the requested port on loopback, whatever the host is."""

    def handle(self):
        lines = list(iter(lambda: self.rfile.readline().decode().strip(), ""))
        self.server.requests.append(lines)
        if self.server.response is not None:
            self.wfile.write(self.server.response)
            return
        port = int(lines[0].split()[1].rpartition(":")[2])
        with suppress(OSError), socket.create_connection((HOST, port)) as destination:
            self.wfile.write(self.server.interim_responses)
            self.wfile.write(b"HTTP/1.0 200 Connection established\r\nVia: test\r\n\r\n")
            Thread(target=copy_bytes, args=(destination, self.request), daemon=True).start()
            copy_bytes(self.request, destination)


def copy_bytes(source, destination):
    with suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


@contextmanager
def start_proxy(response=None, interim_responses=b""):
    with ThreadingTCPServer((HOST, 0), TunnelHandler) as server:
        server.daemon_threads, server.requests, server.response = True, [], response
        server.interim_responses = interim_responses
        server.address = f"{HOST}:{server.server_address[1]}"
        Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("host", "no_proxy", "is_proxied"),
    [
        ("worker.example", "", True),
        ("worker.example", "*", False),
        ("Worker.Example", "other, .example", False),
        ("worker.example", "*.example", False),
        ("worker.example", "er.example", True),
        ("192.0.2.7", "192.0.2.0/24", False),
        ("192.0.2.7", "192.0.3.0/24,192.0.2.70,::1", True),
        ("2001:db8::1", "[2001:db8::1]", False),
        ("127.0.0.5", "", True),
        ("localhost", "", True),
        ("127.0.0.5", "localhost,127.0.0.0/8", False),
    ],
)
@pytest.mark.parametrize("change_case", [str.lower, str.upper])
def test_variables_select_the_proxied_hosts(monkeypatch, change_case, host, no_proxy, is_proxied):
    monkeypatch.setenv(change_case("https_proxy"), f"{HOST}:3128")
    monkeypatch.setenv(change_case("no_proxy"), no_proxy)
    assert find_proxy(host) == (((HOST, 3128), None) if is_proxied else None)


@pytest.mark.parametrize("url", ["socks5://a:secret@h", "http://a:secret@h:x", "http://", "h/path"])
def test_invalid_url_is_refused_without_its_password(url):
    with pytest.raises(InputError, match=r"^https_proxy must have the form http://\[USER") as info:
        parse_proxy(url, "https_proxy")
    assert "secret" not in str(info.value)


@pytest.mark.parametrize(
    ("text", "password"),
    [("2024#Secret", b"2024#Secret"), ("1?a/b@c", b"1?a/b@c"), ("%E4", b"\xe4")],
)
def test_password_can_have_any_byte(text, password):
    assert parse_proxy(f"http://alice:{text}@proxy:3128", "") == (
        ("proxy", 3128),
        (b"alice", password),
    )


@pytest.mark.parametrize(
    "interim_responses", [b"", b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 102 Processing\r\n\r\n"]
)
@run_with_mesh
async def test_proxy_resolves_the_host_and_gets_the_password(mesh, monkeypatch, interim_responses):
    dialer, _ = [await mesh.start_worker(i, max_frame_bytes=10**7) for i in range(2)]
    port = mesh.addresses[1][1]
    mesh.addresses[1] = "worker.invalid", port
    with start_proxy(interim_responses=interim_responses) as proxy:
        monkeypatch.setenv("https_proxy", f"http://user:p%40ss@{proxy.address}/")
        dialer.endpoint.send_request(1, Chunks([payload := bytes(range(256)) * 20_000]))
        assert await dialer.replies.get() == (1, payload)
    target, token = f"worker.invalid:{port}", b64encode(b"user:p@ss").decode()
    assert proxy.requests == [
        [f"CONNECT {target} HTTP/1.1", f"Host: {target}", f"Proxy-Authorization: Basic {token}"]
    ]


@pytest.mark.parametrize(
    ("response", "expected", "may_be_running"),
    [
        (b"HTTP/1.1 403 Forbidden\r\n\r\n", "Allow CONNECT", True),
        (b"HTTP/1.1 407 \r\n\r\n", "USER:PASSWORD", True),
        (b"HTTP/1.1 503 Unavailable\r\n\r\n<html>", "cannot reach the worker", False),
        (b"SSH-2.0\r\n", "no HTTP response", True),
        (bytes(100_000), "no HTTP response", True),
    ],
    ids=range(5),
)
@run_with_mesh
async def test_failure_of_the_proxy_is_explained(
    mesh, monkeypatch, response, expected, may_be_running
):
    await mesh.start_worker(1)
    with start_proxy(response) as proxy:
        monkeypatch.setenv("GRADMESH_PROXY", proxy.address)
        with pytest.raises(LinkError, match=f"{proxy.address}.*{expected}.*no_proxy") as info:
            await mesh.query_worker(1, b"query")
    assert isinstance(info.value, LinkTimeoutError) == may_be_running


@run_with_mesh
async def test_silent_or_absent_proxy_is_not_taken_for_a_stopped_worker(mesh, monkeypatch):
    await mesh.start_worker(1)
    with closing(socket.socket()) as proxy_socket:
        proxy_socket.bind((HOST, 0))
        monkeypatch.setenv("GRADMESH_PROXY", f"{HOST}:{proxy_socket.getsockname()[1]}")
        with pytest.raises(LinkTimeoutError, match=r"The proxy .* nothing listens"):
            await mesh.query_worker(1, b"query")
        proxy_socket.listen()
        with pytest.raises(LinkTimeoutError, match=r"The proxy .* within 0\.2 s"):
            await mesh.query_worker(1, b"query", timeout=0.2)


def test_worker_trains_through_the_proxy_of_its_option(workspace):
    workspace.create_weight_job([2, 2], 20, create_site(workspace, 2, outbound_only=[1]))
    workspace.run("provision", "job.toml", "--output-directory", "kits")
    assert "have the form" in workspace.run("--proxy", "ftp://h", "status", "kits", exit_code=2)
    with start_proxy() as proxy:
        first = start_worker(workspace, 0)
        wait_for_status(workspace, bool)
        workspace.run("check", "kits/worker-1", "--proxy", proxy.address)
        workspace.run("--proxy", proxy.address, "check", "kits/worker-1")
        assert (request_count := len(proxy.requests)) >= 2
        for process in (start_worker(workspace, 1, options=["--proxy", proxy.address]), first):
            workspace.finish(process)
        assert len(proxy.requests) > request_count


def test_local_run_and_its_commands_use_no_proxy(workspace, monkeypatch):
    workspace.create_weight_job([2, 2], ENDLESS_ROUNDS)
    with start_proxy(b"HTTP/1.1 403 Forbidden\r\n\r\n") as proxy:
        monkeypatch.setenv("https_proxy", proxy.address)
        launcher = workspace.start(*TRAIN)
        workspace.wait_for_round(5)
        assert "a quorum has logged" in workspace.run("set", "run", "reroute_rounds=20")
        workspace.run("stop", "run")
        workspace.finish(launcher, exit_code=1)
    assert proxy.requests == []
