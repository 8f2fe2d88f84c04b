"""A site fetches missed entries about once, although its link needs seconds for a full batch."""

import pytest

from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults import Partition
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import apply_fault, create_simulator, list_events, run_to_position
from tests.protocol.test_catch_up_tree import wait_for_contributions
from tests.protocol.test_vector_copies import create_large_settings

SITE, VECTOR_SCALE = range(14, 21), 1000
# That of about 16 entries, before their vectors are scaled.
BATCH_BYTES = 11_000


@pytest.mark.parametrize("batch_bytes", [BATCH_BYTES, 1])
def test_a_site_catches_up_on_a_link_that_its_rounds_fill_by_a_third(batch_bytes, monkeypatch):
    """With single entries, it is current too late in a round, whose wait uses all of the slack."""
    monkeypatch.setattr("gradmesh.protocol.overlay.replication.MIN_CHUNK_BYTES", batch_bytes)
    simulator = create_simulator(
        create_topology([SITE.start, len(SITE)]),
        settings=create_large_settings(10_000),
        timing=Timing(round_seconds=1.0, remote_latency_seconds=0.02, jitter=0.1),
        bandwidth=BandwidthModel(vector_scale=VECTOR_SCALE),
        seed=1,
    )
    run_to_position(simulator, 2)
    apply_fault(simulator, Partition(workers=tuple(SITE)), 18)
    log, link = (
        simulator.workers[0].node.log,
        simulator.links.get_site_link(*simulator.membership.sites),
    )
    entry_bytes = VECTOR_SCALE * log.get_item(log.head.index).entry.vector.byte_count
    link.rate, link.byte_count = 3 * entry_bytes, 0
    first_index = simulator.workers[SITE.start].node.log.head.index
    elections = set(list_events(simulator, "election"))

    wait_for_contributions(simulator, SITE, 16)

    assert link.byte_count < 1.6 * entry_bytes * (log.head.index - first_index)
    assert set(list_events(simulator, "election")) == elections
