"""A simulator with a slow wide-area link between some workers and all others."""

import math
from dataclasses import replace
from itertools import permutations

from gradmesh.protocol import decode_mask, decode_record, list_indexes
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.scenario import ConnectionModel
from gradmesh.simulation.simulator import Simulator
from gradmesh.worker.observer import Observer

# A weight test of up to 64 workers has one block of 16-bit values. It counts as 2 MiB.
SHARE_BYTES, VECTOR_BYTES = 130, 2**21


class SlowLinkSimulator(Simulator):
    """`omitted_workers` has the members outside each sum, by the index of its entry."""

    def __init__(self, scenario, distant_indexes, round_trip_seconds=0.02, vector_seconds=0.0):
        self.omitted_workers = omitted_workers = {}
        self.distant_indexes = distant_indexes
        self.round_trip_seconds = round_trip_seconds

        class OmissionObserver(Observer):
            def observe_write(self, location, record):
                record = decode_record(record)
                for entry in record.entries if record.round_input else ():
                    if round_sum := entry.header.round_sum:
                        mask = 2 ** len(scenario.members) - 1 - decode_mask(round_sum.contributors)
                        omitted_workers[entry.id.index] = list_indexes(mask)

        super().__init__(
            replace(
                scenario,
                create_observer=lambda _: OmissionObserver(),
                connections=ConnectionModel(handshake_round_trips=3, retransmits=True),
                bandwidth=BandwidthModel(vector_scale=VECTOR_BYTES / SHARE_BYTES),
            )
        )
        self.limit_links(vector_seconds)

    def limit_links(self, vector_seconds):
        """One push then takes that long in each direction. A distant site shares its links."""
        members, index = self.membership.members, self.distant_indexes[0]
        links = [self.links.get_interface(index, is_outbound=flag) for flag in (False, True)]
        if len(self.distant_indexes) > 1:
            pairs = (p for p in permutations(self.membership.sites, 2) if members[index].site in p)
            links = [self.links.get_site_link(*pair) for pair in pairs]
        for link in links:
            link.rate = compute_rate(vector_seconds)

    def limit_uplink(self, index, vector_seconds):
        self.links.get_interface(index, is_outbound=True).rate = compute_rate(vector_seconds)

    def list_omissions(self):
        return [item for item in self.omitted_workers.items() if item[1]]

    def _get_latency(self, sender, receiver):
        if (sender in self.distant_indexes) != (receiver in self.distant_indexes):
            return self.round_trip_seconds / 2
        return super()._get_latency(sender, receiver)


def compute_rate(vector_seconds):
    return VECTOR_BYTES / vector_seconds if vector_seconds else math.inf


def finish_job(simulator, timeout_seconds=2000):
    while not all(worker.has_final_model() for worker in simulator.workers.values()):
        assert simulator.queue.now < timeout_seconds
        simulator.queue.run_for(1)
