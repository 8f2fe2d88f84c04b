"""The job does not wait for workers whose only route is an aggregator with invalid sums."""

import pytest

from gradmesh.protocol import Member, Site
from tests.protocol.cluster import create_simulator, run_to_position

GATEWAY = 15


@pytest.mark.parametrize("has_small_hub", [False, True])
def test_invalid_sums_of_a_gateway_do_not_stall_the_others(has_small_hub):
    """With a small hub, the parent that rejects them is often not the leader."""
    sites = Site("hub", ("hub", "east")), Site("east", ("hub", "east"))
    sites += Site("gateway", ("hub",)), Site("branch", ("gateway",))
    hub_size = 2 if has_small_hub else GATEWAY
    names = ["hub"] * hub_size + ["east"] * (GATEWAY - hub_size) + ["gateway"] + ["branch"] * 4
    members = [Member(index, name) for index, name in enumerate(names)]
    faults = [{"kind": "forged_share", "workers": [GATEWAY], "start": 0.05}]
    simulator = create_simulator((sites, members), 200, faults, network={"reroute_rounds": 20})
    run_to_position(simulator, 20)
    started_at = simulator.queue.now
    run_to_position(simulator, 100)
    assert (
        simulator.queue.now - started_at < simulator.scenario.settings.network.start_timeout_seconds
    )
