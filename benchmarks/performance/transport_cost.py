"""Measures the transport's CPU time on loopback: for a GB, a small message and a handshake.

    python -m benchmarks.performance.transport_cost [--thread torch]

Two processes have 8 endpoints each, in pairs, and both send. CPU times are those of both event
loops. The first process also runs the thread, and times control messages beside the large ones.
"""

import argparse
import asyncio
import multiprocessing
import os
import threading
import time

import numpy as np
import uvloop

from benchmarks.performance.transport import CONTROL, VECTOR, hold_interpreter_lock
from gradmesh.chunks import Chunks
from gradmesh.transport.certificates import create_authority, issue_certificate
from gradmesh.transport.endpoint import Endpoint
from gradmesh.transport.handshake import Hello
from gradmesh.transport.tls import shorten_switch_interval

CONTEXT = multiprocessing.get_context("fork")
CONNECTION_COUNT = 8


class CountingHandler:
    """Answers each request with one byte."""

    def __init__(self, index, authority):
        credentials, hello = issue_certificate(authority, index), Hello(1, "", "", "")
        self.endpoint = Endpoint(index, credentials, hello, 10**8, self)
        self.peer, self.peer_port, self.replies = 1 - index, 0, asyncio.Queue()
        self.control_replies = asyncio.Queue()

    def get_address(self, peer):
        return "127.0.0.1", self.peer_port

    def is_authorized(self, peer):
        return True

    def handle_request(self, peer, payload):
        self.endpoint.send_reply(peer, CONTROL if len(payload) == 1 else VECTOR)

    def handle_reply(self, peer, payload):
        (self.control_replies if payload == CONTROL else self.replies).put_nowait(None)

    def handle_partial_message(self, *_):
        pass

    handle_disconnection = handle_link_failure = handle_partial_message

    async def exchange_messages(self, payload, repeat_count, burst_count, is_redialed=False):
        for _ in range(repeat_count):
            if is_redialed:
                self.endpoint._outbound.close_all()
            for _ in range(burst_count):
                self.endpoint.send_request(self.peer, payload)
            for _ in range(burst_count):
                await self.replies.get()

    async def time_control_messages(self, durations):
        while True:
            await asyncio.sleep(0.02)
            start = time.monotonic()
            self.endpoint.send_request(self.peer, CONTROL)
            await self.control_replies.get()
            durations.append(time.monotonic() - start)


def train_module():
    import torch

    torch.set_num_threads(1)
    module = torch.nn.Sequential(*(torch.nn.Linear(512, 512) for _ in range(6)))
    optimizer, inputs = torch.optim.Adam(module.parameters()), torch.randn(256, 512)
    while True:
        module(inputs).square().mean().backward()
        optimizer.step()


async def measure_costs(index, authority, pipe):
    async def exchange_value(value):
        pipe.send(value)
        return await asyncio.to_thread(pipe.recv)

    async def time_messages(*arguments):
        await exchange_value(None)
        start, cpu_start = time.monotonic(), time.thread_time()
        await asyncio.gather(*(handler.exchange_messages(*arguments) for handler in handlers))
        await exchange_value(None)
        seconds, cpu_seconds = time.monotonic() - start, time.thread_time() - cpu_start
        message_count = 2 * CONNECTION_COUNT * arguments[1] * arguments[2]
        cpu_seconds += await exchange_value(cpu_seconds)
        return cpu_seconds / message_count, 2 * seconds / message_count

    handlers = [CountingHandler(index, authority) for _ in range(CONNECTION_COUNT)]
    for handler in handlers:
        handler.peer_port = await exchange_value(await handler.endpoint.listen("127.0.0.1", 0))
    handshake_seconds, _ = await time_messages(b"query", 10, 1, True)
    small_seconds, _ = await time_messages(os.urandom(300), 500, 1)
    medium_seconds, _ = await time_messages(os.urandom(100_000), 100, 1)
    control_task = asyncio.create_task(handlers[0].time_control_messages(durations := []))
    cpu_seconds, seconds = await time_messages(Chunks([os.urandom(10**6)]), 10, 12)
    control_task.cancel()
    await exchange_value(None)
    if index == 0:
        print(
            f"handshake {1e3 * handshake_seconds:.1f} ms, 300 B {1e6 * small_seconds:.0f} us, "
            f"100 KB {1e6 * medium_seconds:.0f} us, 1 MB messages {1e3 * cpu_seconds:.2f} s/GB "
            f"at {1 / seconds:.0f} MB/s each way, a control message beside them "
            f"{1e3 * np.median(durations):.0f} ms and at most {1e3 * max(durations):.0f}",
            flush=True,
        )


def run_process(thread_name, *arguments):
    if function := {"torch": train_module, "python": hold_interpreter_lock}.get(thread_name):
        threading.Thread(target=function, daemon=True).start()
    with shorten_switch_interval():
        uvloop.run(measure_costs(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--thread", choices=["none", "torch", "python"], default="none")
    thread_name, authority = parser.parse_args().thread, create_authority()
    if thread_name == "torch":
        import torch._dynamo  # noqa: F401
    for index, pipe in enumerate(CONTEXT.Pipe()):
        arguments = "none" if index else thread_name, index, authority, pipe
        CONTEXT.Process(target=run_process, args=arguments).start()


if __name__ == "__main__":
    main()
