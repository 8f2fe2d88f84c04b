"""Times messages between two endpoints in emulated sites, from the send to a one-byte reply.

    python -m benchmarks.performance.transport [--loss-rate 0.02] [--busy-thread]

A control message follows each vector at once. The link is idle between messages, as in a round.
This needs root, or `unshare --user --map-root-user`.
"""

import argparse
import asyncio
import os
import subprocess
import threading
import time
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.peers.network import Link, Network, get_site_address
from benchmarks.peers.processes import start_process
from gradmesh.chunks import MIN_CHUNK_BYTES, Chunks
from gradmesh.transport.certificates import create_authority, issue_certificate
from gradmesh.transport.endpoint import Endpoint
from gradmesh.transport.handshake import Hello
from gradmesh.transport.tls import shorten_switch_interval

ADDRESS = get_site_address(1), 7400
CONTROL, VECTOR = b"c", b"v"


class EchoHandler:
    def __init__(self, index, authority):
        credentials, hello = issue_certificate(authority, index), Hello(1, "", "", "")
        self.endpoint = Endpoint(index, credentials, hello, 10**9, self)
        self.replies = asyncio.Queue()

    def get_address(self, peer):
        return ADDRESS

    def is_authorized(self, peer):
        return True

    def handle_request(self, peer, payload):
        self.endpoint.send_reply(peer, CONTROL if len(payload) == 1 else VECTOR)

    def handle_reply(self, peer, payload):
        self.replies.put_nowait((bytes(payload), time.monotonic()))

    def handle_link_failure(self, peer, reason):
        raise RuntimeError(reason)

    def handle_partial_message(self, *_):
        pass

    handle_disconnection = handle_partial_message


def hold_interpreter_lock():
    while True:
        pass


async def serve_requests(authority):
    await EchoHandler(1, authority).endpoint.listen(*ADDRESS)
    await asyncio.Event().wait()


async def time_message(handler, payload):
    """Return the milliseconds until the replies to `payload` and to the control message."""
    start = time.monotonic()
    handler.endpoint.send_request(1, payload)
    handler.endpoint.send_request(1, CONTROL)
    times = dict([await handler.replies.get(), await handler.replies.get()])
    return [1000 * (times[kind] - start) for kind in (VECTOR, CONTROL)]


async def measure_messages(authority, options):
    handler = EchoHandler(0, authority)
    print("      MB   floor   first    mean  median slowest  control: mean, slowest  CPU ms/MB")
    for megabytes in options.megabytes:
        data = os.urandom(round(megabytes * 1e6))
        payload = Chunks([data]) if len(data) >= MIN_CHUNK_BYTES else data
        handler.endpoint.disconnect(1)
        rows, cpu_seconds = [], time.thread_time()
        for _ in range(1 + options.repeats):
            await asyncio.sleep(options.idle_seconds)
            rows.append(await time_message(handler, payload))
        cpu_seconds = (time.thread_time() - cpu_seconds) / len(rows)
        vector, control = np.transpose(rows[1:])
        floor = 1000 * (options.round_trip_seconds + 8 * len(data) / options.bits_per_second)
        cells = floor, rows[0][0], vector.mean(), np.median(vector), vector.max()
        print(
            f"{megabytes:8g}{''.join(f'{cell:8.0f}' for cell in cells)}"
            f"{control.mean():15.0f}{control.max():9.0f}{1000 * cpu_seconds / megabytes:11.1f}",
            flush=True,
        )


def run_endpoint(network, site, options, coroutine_function, *arguments):
    network.enter_site(site)
    subprocess.run(["ip", "link", "set", "site", "mtu", str(options.mtu)], check=True)
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text(options.system_congestion_control)
    if options.busy_thread:
        threading.Thread(target=hold_interpreter_lock, daemon=True).start()
    with shorten_switch_interval():
        uvloop.run(coroutine_function(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=float, nargs="+", default=[0.02, 2, 7, 40])
    parser.add_argument("--repeats", type=int, default=20)
    parser.add_argument("--idle-seconds", type=float, default=0.4)
    parser.add_argument("--round-trip-seconds", type=float, default=0.05)
    parser.add_argument("--bits-per-second", type=float, default=1e9)
    parser.add_argument("--loss-rate", type=float, default=0.0)
    parser.add_argument("--mtu", type=int, default=60_000)
    parser.add_argument("--system-congestion-control", default="bbr")
    parser.add_argument("--busy-thread", action="store_true", help="Holds the GIL at both ends.")
    options = parser.parse_args()
    link = Link(options.round_trip_seconds / 2, options.bits_per_second, options.loss_rate)
    network, authority = Network(2, link), create_authority()
    for site in range(2):
        start_process(network.forward_packets, site)
    start_process(run_endpoint, network, 1, options, serve_requests, authority)
    run_endpoint(network, 0, options, measure_messages, authority, options)


if __name__ == "__main__":
    main()
