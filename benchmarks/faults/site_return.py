"""Simulates the return of a site that was cut off for longer than the other workers keep the log.

    python -m benchmarks.faults.site_return --site-workers 150 --seeds 1

Sizes, durations and rates are those of `fault_costs`. Two smaller sites are the quorum.
"""

import argparse
import statistics
from contextlib import contextmanager
from dataclasses import replace
from itertools import pairwise
from unittest.mock import patch

from benchmarks.faults.fault_costs import ReferenceJob, create_scenario, scale_limits
from gradmesh.protocol import decode_mask
from gradmesh.simulation.faults import Kill, Partition
from gradmesh.simulation.weight_test import create_topology

ENTRY_BYTES, CHECKPOINT_INTERVAL = 15e6, 12


def create_job(site_size, seed):
    """Real dials time out, so no message of the outage arrives after it."""
    other_size = site_size * 5 // 8 + 1
    sites, members = create_topology([other_size, other_size, site_size])
    options = argparse.Namespace(rounds=10_000, faults=(), site_workers=len(members), sites=1)
    scenario = create_scenario(options, seed)
    connections = replace(scenario.connections, retransmits=False)
    scenario = replace(scenario, sites=sites, members=members, connections=connections)
    return ReferenceJob(scenario, ENTRY_BYTES)


@contextmanager
def shorten_log(worker_count):
    """The log then begins at the second newest checkpoint, which has about 380 MB."""
    with (
        patch("gradmesh.protocol.overlay.checkpoints.STRIPE_BYTES", 19 * worker_count),
        patch("gradmesh.protocol.overlay.downloads.STRIPE_BYTES", 19 * worker_count),
        patch("gradmesh.protocol.progress.retention._MIN_INTERVAL_STRIPES", CHECKPOINT_INTERVAL),
        patch("gradmesh.protocol.progress.job_log._MAX_SPARE_ENTRY_COUNT", CHECKPOINT_INTERVAL),
    ):
        yield


def measure_return(job, indexes, dead_count):
    """Return the seconds until a step has each worker, and the durations of those rounds."""
    while len(job.entries) < 3:
        job.queue.run_for(0.1)
    job.inject_fault(partition := Partition(workers=tuple(indexes)))
    dead_indexes = indexes[1 : 1 + dead_count]
    job.inject_fault(Kill(workers=tuple(dead_indexes)))
    log, last_index = job.workers[0].node.log, max(job.entries).index
    while log.base.index <= last_index or log.head.index % CHECKPOINT_INTERVAL:
        job.queue.run_for(0.1)
    job.remove_fault(partition)
    started_at, seconds = job.queue.now, {}
    while len(seconds) < len(indexes) - dead_count:
        job.queue.run_for(0.1)
        round_sum = job.entries[max(job.entries)][1].round_sum
        for index in indexes if round_sum else ():
            if decode_mask(round_sum.contributors) >> index & 1:
                seconds.setdefault(index, job.queue.now - started_at)
    times = [time for time, _ in job.entries.values() if time > started_at]
    return sorted(seconds.values()), [b - a for a, b in pairwise(times)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site-workers", type=int, default=25)
    parser.add_argument("--dead-workers", type=int, default=0)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    options = parser.parse_args()
    for seed in options.seeds:
        indexes = list((job := create_job(options.site_workers, seed)).workers)
        with scale_limits(len(indexes)), shorten_log(len(indexes)):
            site = indexes[-options.site_workers :]
            seconds, rounds = measure_return(job, site, options.dead_workers)
        uploads = [job.links.get_interface(i, is_outbound=True).byte_count for i in site]
        print(
            f"seed {seed}: in a step after "
            f"{seconds[0]:.1f} s, {statistics.median(seconds):.1f} s and {seconds[-1]:.1f} s "
            f"(first, median, last); median round {statistics.median(rounds):.2f} s, slowest "
            f"{max(rounds):.2f} s; largest upload {max(uploads) / 1e9:.1f} GB",
            flush=True,
        )


if __name__ == "__main__":
    main()
