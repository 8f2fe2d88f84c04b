"""Simulates the rounds of the reference task under each kind of fault, with its sizes and times.

    python -m benchmarks.faults.fault_costs cut --site-workers 25 --seeds 1 2 3

The sites are 50 ms and 1 Gbit/s apart. The small model's vectors count with the sizes of the
real ones. The simulator has handshakes, but neither TCP's slow start nor lost packets, and no
worker waits for a processor.
"""

import argparse
import math
import random
import statistics
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import pairwise
from unittest.mock import patch

import numpy as np

from gradmesh.protocol import Compute, NetworkConfig, ProtocolSettings, TrackingConfig, decode_mask
from gradmesh.protocol.overlay import downloads
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.reduce.proposals import ProposedEntry
from gradmesh.protocol.reduce.summaries import Sum
from gradmesh.protocol.wire.messages import Entries, Stripe, Submission, VectorStripe
from gradmesh.protocol.wire.pushes import Contribution
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults import Kill, Partition, Slow
from gradmesh.simulation.scenario import ConnectionModel, Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology, create_weight_test

PUSH_BYTES, AVERAGE_BYTES, CHECKPOINT_STRIPE_BYTES = 2e6, 2e5, 2**22
TOTAL_STRIPE_COUNT = 3
# The durations on the machines of benchmarks/peers/README.md, by the name of the function.
CALL_SECONDS = {
    "_apply_step": 0.2,
    "compute_sum": 0.08,
    "create_entry": 0.14,
    "_compute_entry": 0.14,
    "_repeat_sum": 0.08,
    "save_state": 0.3,
    "load_state": 0.6,
    "write_state": 0.8,
    "_write_checkpoint": 0.8,
}
TIMING = Timing(
    round_seconds=0.6, sync_seconds=0.01, remote_latency_seconds=0.025, vector_seconds=0.005
)
FAULTS = ("slow", "terms", "kill", "cut")


class ReferenceJob(Simulator):
    """`entries` has the time at which the first worker had each entry, and its header."""

    def __init__(self, scenario, entry_bytes):
        super().__init__(scenario)
        self.entries, self._sizes, self._entry_bytes = {}, {}, entry_bytes
        for worker in self.workers.values():
            worker._start_computation = partial(self._start_computation, worker)
            worker._perform_actions = partial(self._perform_actions, worker)

    def _start_computation(self, worker, action):
        def run_action():
            self._record_size(result := action.run())
            return result

        name = getattr(action.run, "func", action.run).__name__
        recorded = Compute(action.queue, run_action, action.finish, action.step_count)
        if name in CALL_SECONDS:
            seconds = worker._sample_duration(CALL_SECONDS[name]) / 2
            worker._call_later(seconds, partial(worker._run_computation, recorded, seconds))
        else:
            type(worker)._start_computation(worker, recorded)

    def _record_size(self, result):
        """The union of the rows in use grows with a power of the number of workers."""
        match result:
            case (Contribution(vector=vector), _) if vector:
                self._sizes[vector.digest] = PUSH_BYTES
            case Sum(push=push) if push.vector:
                exponent = math.log(len(push.envelopes), len(self.workers))
                ratio = self._entry_bytes / PUSH_BYTES
                self._sizes[push.vector.digest] = PUSH_BYTES * ratio**exponent
            case ProposedEntry(entry=entry) if entry.vector:
                self._sizes[entry.vector.digest] = self._entry_bytes

    def _perform_actions(self, worker, node):
        type(worker)._perform_actions(worker, node)
        if node.state.header and node.state.entry not in self.entries:
            self.entries[node.state.entry] = self.queue.now, node.state.header

    def _count_vector_bytes(self, message):
        match message:
            case Stripe():
                return CHECKPOINT_STRIPE_BYTES * message.vector_bytes / downloads.STRIPE_BYTES
            case VectorStripe():
                return self._entry_bytes / TOTAL_STRIPE_COUNT * bool(message.ordinal)
            case Entries():
                items = [entry.vector for entry in message.entries]
            case Submission():
                items = [message.push.vector]
            case _:
                items = [getattr(message, "vector", None)]
        return sum(self._sizes.get(v.digest, AVERAGE_BYTES) for v in items if v and v.byte_count)


@contextmanager
def scale_limits(worker_count):
    """A total then has `TOTAL_STRIPE_COUNT` stripes, and a checkpoint about 400 MB."""
    share_bytes = len(encode_vector(np.zeros(worker_count), 8).share)
    limits = {
        "overlay.checkpoints.STRIPE_BYTES": 8 * worker_count,
        "overlay.downloads.STRIPE_BYTES": 8 * worker_count,
        "overlay.links.MIN_CHUNK_BYTES": 1,
        "overlay.replication.MIN_CHUNK_BYTES": 1,
        "wire.vectors.VECTOR_STRIPE_BYTES": -(-share_bytes // TOTAL_STRIPE_COUNT),
    }
    with ExitStack() as stack:
        for name, value in limits.items():
            stack.enter_context(patch(f"gradmesh.protocol.{name}", value))
        yield


def create_scenario(options, seed):
    settings = ProtocolSettings(
        rounds=options.rounds,
        local_steps=16,
        seed=seed,
        min_large_parameter_count=0,
        network=NetworkConfig(reroute_rounds=1 if "terms" in options.faults else 60),
        tracking=TrackingConfig(share_bits=8),
    )
    return create_weight_test(
        settings,
        create_topology([options.site_workers] * options.sites),
        timing=TIMING,
        seed=seed,
        connections=ConnectionModel(handshake_round_trips=3, redial_seconds=0.1, retransmits=True),
        # With this scale, a packet's size rises by the result of `_count_vector_bytes`.
        bandwidth=BandwidthModel(worker_rate=2.5e8, site_rate=1.25e8, vector_scale=2),
    )


def run_job(job, options, seed):
    """Return the time of the first entry, and that of the end."""
    indexes, generator = list(job.workers), random.Random(seed)
    if "slow" in options.faults:
        job.inject_fault(Slow(workers=tuple(generator.sample(indexes, len(indexes) // 10))))
    while not job.entries:
        job.queue.run_for(0.1)
    faults = {
        "kill": Kill(workers=tuple(generator.sample(indexes, max(1, len(indexes) // 20)))),
        "cut": Partition(workers=tuple(indexes[-options.site_workers :])),
    }
    for name in faults.keys() & set(options.faults):
        start, end = getattr(options, f"{name}_interval")
        job.queue.schedule(start, partial(job.inject_fault, faults[name]))
        job.queue.schedule(end, partial(job.remove_fault, faults[name]))
    started_at = job.queue.now
    while 2 * sum(worker.has_final_model() for worker in job.workers.values()) < len(indexes):
        job.queue.run_for(0.1)
    return started_at, job.queue.now


def describe_run(job, started_at, ended_at):
    seconds = [b - a for a, b in pairwise(time for time, _ in job.entries.values())]
    sums = [header.round_sum for _, header in job.entries.values() if header.round_sum]
    missed_count = sum(len(job.workers) - decode_mask(s.contributors).bit_count() for s in sums)
    *sources, target = job.membership.sites
    byte_count = sum(job.links.get_site_link(source, target).byte_count for source in sources)
    return (
        f"{ended_at - started_at:.1f} s, {len(sums)} sums, median round "
        f"{statistics.median(seconds):.2f} s, slowest {max(seconds):.2f} s, {missed_count} missed "
        f"steps, {byte_count / 1e6:.0f} MB to the last site"
    )


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", choices=(*FAULTS, "none"))
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--site-workers", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=27)
    parser.add_argument("--kill-interval", type=float, nargs=2, default=[8, 12], metavar="SECOND")
    parser.add_argument("--cut-interval", type=float, nargs=2, default=[20, 24], metavar="SECOND")
    parser.add_argument("--entry-megabytes", type=float, default=11.0)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    return parser


def main():
    options = create_parser().parse_args()
    with scale_limits(options.sites * options.site_workers):
        for seed in options.seeds:
            job = ReferenceJob(create_scenario(options, seed), 1e6 * options.entry_megabytes)
            print(f"seed {seed}: {describe_run(job, *run_job(job, options, seed))}", flush=True)


if __name__ == "__main__":
    main()
