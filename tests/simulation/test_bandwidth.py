"""The bandwidth model, against transfer times that are computed by hand."""

import pytest

from gradmesh.simulation.bandwidth import BandwidthModel, Links, SendBuffer
from gradmesh.simulation.event_queue import EventQueue
from tests.protocol.cluster import count_rounds, create_simulator, list_events, run_to_position
from tests.protocol.slow_links import SHARE_BYTES

SITES = {0: "east", 1: "east", 2: "west", 3: "west"}


def measure_transfers(model, *transfers):
    """Start each `(sender, receiver, size)` at time 0, and return when each has ended."""
    queue, links, buffers, times = EventQueue(), Links(model, SITES), {}, {}

    def record_time(payload):
        times[payload] = queue.now
        return True

    for number, (*link, size) in enumerate(transfers):
        buffer = SendBuffer(queue, links.find_path(*link), record_time)
        buffers.setdefault(tuple(link), buffer).add_packet(bytes([number]), size)
    queue.run_for(100)
    return pytest.approx([times[bytes([number])] for number in range(len(transfers))], abs=0.02)


@pytest.mark.parametrize(
    ("transfers", "expected"),
    [
        ([(0, 1, 8e6), (1, 0, 8e6)], [1, 1]),
        ([(0, 2, 2e6), (1, 3, 4e6)], [2, 3]),
        ([(2, 0, 2e6)], [2]),
        ([(0, 2, 2e6), (0, 1, 14e6)], [1.25, 2]),
    ],
)
def test_connections_share_each_direction_of_a_link(transfers, expected):
    model = BandwidthModel(worker_rate=8e6, site_rate=2e6, site_rates={("west", "east"): 1e6})
    assert measure_transfers(model, *transfers) == expected


def test_a_small_packet_overtakes_bulk_packets():
    model = BandwidthModel(worker_rates={1: 2e6})
    assert measure_transfers(model, (0, 1, 4e6), (0, 1, 2e6), (0, 1, 100)) == [2, 3, 0]


def test_partial_packets_keep_a_link_alive():
    bandwidth = BandwidthModel(worker_rate=1e6, vector_scale=5e6 / SHARE_BYTES)
    simulator = create_simulator("pair", bandwidth=bandwidth)
    run_to_position(simulator, 2)
    elections = list_events(simulator, "election")
    # A round is one push and one pull, of 5 s each.
    assert count_rounds(simulator, 105) == 10
    assert list_events(simulator, "election") == elections
