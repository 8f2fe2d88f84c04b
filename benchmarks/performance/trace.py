"""Runs a Python module, and records what each worker in it or in its forks does in every round.

    python -m benchmarks.performance.trace DIRECTORY gradmesh worker KIT ...
    python -m benchmarks.performance.trace DIRECTORY benchmarks.peers host ...

`benchmarks.performance.round_phases` summarizes the files. Times are Unix times in milliseconds.
"""

import argparse
import runpy
import sys
import time
from functools import partial
from pathlib import Path

import msgspec

from gradmesh.protocol.wire.masks import decode_mask
from gradmesh.protocol.wire.messages import PeerState, StripeState, VectorCopy
from gradmesh.worker.driver import WorkerDriver


class Head(msgspec.Struct, array_like=True, tag="h"):
    """The worker has the entry `index`. The counts describe that entry, and the rest its plan."""

    time: int
    index: int
    term: int
    round: int
    role: str
    parent: int | None
    child_count: int
    fresh_count: int
    stale_count: int
    needs_fresh_totals: bool
    process_cpu_ms: int
    loop_cpu_ms: int


class Call(msgspec.Struct, array_like=True, tag="c"):
    """A computation that was requested at `time`, and waited `queued_ms` for its thread."""

    time: int
    queue: str
    name: str
    queued_ms: int
    duration_ms: int
    cpu_ms: int


class Transfer(msgspec.Struct, array_like=True, tag="t"):
    """A message that was handed to a connection, or has arrived in full."""

    time: int
    is_sent: bool
    peer: int
    name: str
    kilobytes: int
    vote_count: int


Event = Head | Call | Transfer


def read_ms(clock=time.time):
    return round(1000 * clock())


class Tracer:
    def __init__(self, directory, node):
        self._file = (directory / f"{node.index}.jsonl").open("ab", buffering=0)
        self._node, self._head, self._events = node, None, []
        self.request_times = {}

    def record_head(self, now):
        node, roles = self._node, self._node.roles
        if self._head == (node.log.head, roles.term):
            return
        self._head, plan = (node.log.head, roles.term), node.state.plan
        round_sum = node.state.header and node.state.header.round_sum
        masks = (round_sum.contributors, round_sum.stale) if round_sum else (b"", b"")
        count, stale_count = (decode_mask(mask).bit_count() for mask in masks)
        role = "leader" if roles.leader else "cosigner" if roles.cosigner else "worker"
        parent = roles.router.parent and roles.router.parent.peer
        position = node.log.head.index, roles.term, plan.round
        counts = len(roles.router.children), count - stale_count, stale_count
        is_fresh = plan.min_model_number == plan.fresh_model_number
        cpu_ms = read_ms(time.process_time), read_ms(time.thread_time)
        events, self._events = self._events, []
        events.append(Head(now, *position, role, parent, *counts, is_fresh, *cpu_ms))
        self._file.write(msgspec.json.Encoder().encode_lines(events))

    def record_packet(self, peer, packet, is_sent):
        for message in packet.messages:
            is_announcement = isinstance(message, VectorCopy) and not message.vector
            is_state = isinstance(message, PeerState | StripeState) or message.is_gossip
            if not (is_announcement or is_state):
                push = getattr(message, "push", None)
                sizes = message.vector_bytes // 1000, len(push.envelopes) if push else 0
                name = type(message).__name__
                self._events.append(Transfer(read_ms(), is_sent, peer, name, *sizes))

    def run_call(self, action):
        start, start_cpu = read_ms(), read_ms(time.thread_time)
        result, function = action.run(), action.run
        while isinstance(function, partial):
            function = function.func
        requested_at = self.request_times.pop(id(action), start)
        durations = start - requested_at, read_ms() - start, read_ms(time.thread_time) - start_cpu
        name = getattr(function, "__name__", "call").lstrip("_")
        self._events.append(Call(requested_at, action.queue, name, *durations))
        return result


def trace_driver(driver, directory):
    node = driver.components.node
    tracer = Tracer(directory, node)
    poll_node, handle_packet = node.poll, node.handle_packet

    def poll_and_record(now):
        tracer.record_head(start := read_ms())
        actions = poll_node(now)
        tracer.record_head(start)
        for action in actions:
            if hasattr(action, "packet"):
                tracer.record_packet(action.peer, action.packet, is_sent=True)
            elif hasattr(action, "run"):
                tracer.request_times[id(action)] = read_ms()
        return actions

    def record_and_handle(peer, is_dialed, packet, now):
        tracer.record_packet(peer, packet, is_sent=False)
        handle_packet(peer, is_dialed, packet, now)

    node.poll, node.handle_packet = poll_and_record, record_and_handle
    driver.run_computation = tracer.run_call


def install_tracer(directory):
    create_driver = WorkerDriver.__init__

    def create_traced_driver(driver, components):
        create_driver(driver, components)
        trace_driver(driver, directory)

    directory.mkdir(parents=True, exist_ok=True)
    WorkerDriver.__init__ = create_traced_driver


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("module")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    install_tracer(arguments.directory.resolve())
    sys.argv[1:] = arguments.arguments
    runpy.run_module(arguments.module, run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
