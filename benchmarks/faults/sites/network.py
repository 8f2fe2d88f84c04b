"""TCP proxies that delay, throttle and partition the links between sites.

Each site resolves `HOST_NAME` to a loopback address of its own, which tells the proxy who dials.
"""

import asyncio
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

HOST_NAME = "mesh.test"
PROXY_PORT, WORKER_PORT = 7000, 8000
CHUNK_BYTES, QUEUE_LENGTH = 8192, 256


def get_site_address(site):
    return f"127.0.{site + 1}.1"


@dataclass
class Network:
    """The operator's site, whose index is `site_count`, has no faults."""

    site_count: int
    worker_sites: list
    delay_seconds: Counter
    bytes_per_second: dict
    partitioned_sites: set = field(default_factory=set)
    busy_until: Counter = field(default_factory=Counter)

    async def run_proxies(self):
        for site in range(self.site_count + 1):
            for index in range(len(self.worker_sites)):
                handler = partial(self.handle_connection, site, index)
                await asyncio.start_server(handler, get_site_address(site), PROXY_PORT + index)
        await asyncio.Event().wait()

    async def handle_connection(self, site, index, reader, writer):
        with suppress(OSError):
            inner_reader, inner_writer = await asyncio.open_connection(
                "127.0.0.1", WORKER_PORT + index
            )
            sites = site, self.worker_sites[index]
            if site in (sites[1], self.site_count):
                sites = ()
            await asyncio.gather(
                self.forward_stream(reader, inner_writer, sites),
                self.forward_stream(inner_reader, writer, sites[::-1]),
            )
        writer.close()

    async def forward_stream(self, reader, writer, sites):
        queue = asyncio.Queue(QUEUE_LENGTH)
        task = asyncio.create_task(self.read_chunks(reader, queue, sites))
        with suppress(OSError):
            while True:
                due_time, chunk = await queue.get()
                await asyncio.sleep(due_time - time.monotonic())
                while len(self.partitioned_sites.intersection(sites)) == 1:
                    await asyncio.sleep(0.05)
                if not chunk:
                    break
                writer.write(chunk)
                await writer.drain()
        task.cancel()
        writer.close()

    async def read_chunks(self, reader, queue, sites):
        """All connections of a site share its rate, in each direction."""
        with suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                for direction, site in enumerate(sites):
                    if rate := self.bytes_per_second.get(site):
                        start_time = max(time.monotonic(), self.busy_until[site, direction])
                        self.busy_until[site, direction] = start_time + len(chunk) / rate
                        await asyncio.sleep(start_time + len(chunk) / rate - time.monotonic())
                delay_seconds = sum(self.delay_seconds[site] for site in sites)
                await queue.put((time.monotonic() + delay_seconds, chunk))
        await queue.put((0, b""))
