"""Membership changes in a running job, resets, and the preflight check."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.gossip.testing.quadratic import create_topology
from gradmesh.protocol import Amendment, Member, Membership
from gradmesh.simulation.faults import DiskLoss, Kill
from gradmesh.simulation.scenario import decode_amendment
from tests.gossip.cluster import (
    SHORT_NETWORK,
    WEIGHT_TOLERANCE,
    create_settings,
    measure_weight_error,
    run_cluster,
)


def test_added_worker_gets_a_full_weight_without_a_reset():
    amendment = Amendment(1, "add", Member(5, "site-0"))
    cluster = run_cluster(amendments=[(0.3, amendment)], added_worker_count=1)
    assert len(cluster.get_final_models()) == 6
    assert cluster.get_resets() == []
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize("action", ["remove", "revoke"])
def test_former_member_exits_and_loses_its_weight(action):
    cluster = run_cluster(amendments=[(0.3, Amendment(1, action, Member(2, "site-0")))])
    assert cluster.workers[2].core is None
    assert cluster.membership.revoked_indexes == ({2} if action == "revoke" else set())
    assert cluster.get_resets() == [("removed", 2)]
    assert cluster.get_statuses()[0].missing_workers == ()
    assert measure_weight_error(cluster, [0, 1, 3, 4]) < WEIGHT_TOLERANCE
    cluster.assert_promises()


def test_worker_that_was_down_learns_of_an_amendment_from_its_peers():
    amendment = Amendment(1, "remove", Member(2, "site-0"))
    cluster = run_cluster(Kill(workers=(4,), start=0.2, end=0.4), amendments=[(0.3, amendment)])
    assert cluster.get_statuses()[4].membership_version == 1
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE


def test_amendments_apply_once_and_in_version_order():
    membership = Membership(*create_topology([3]), decode_amendment)
    first, second = (
        msgspec.msgpack.encode(Amendment(version, "remove", Member(version, "site-0")))
        for version in (1, 2)
    )
    assert membership.apply_amendments([second]) == []
    assert len(membership.apply_amendments([first, first, second])) == 2
    assert list(membership.members) == [0]


@pytest.mark.parametrize(("fault_type", "duration"), [(Kill, 0.06), (DiskLoss, 0)])
def test_resets_back_off_against_a_crash_looping_worker(fault_type, duration):
    starts = np.arange(0.02, 0.8, 0.08).tolist()
    faults = [fault_type(workers=(0,), start=start, end=start + duration) for start in starts]
    # Each outage must last longer than a start may take, or it would cause no reset at all.
    settings = create_settings(1200, network=replace(SHORT_NETWORK, start_timeout_seconds=0.3))
    cluster = run_cluster(*faults, settings=settings, topology=create_topology([4]))
    assert 1 <= len(cluster.get_resets()) <= 0.6 * len(faults)
    cluster.assert_promises()


def test_crash_loop_within_the_start_timeout_causes_no_reset_and_no_bias():
    starts = np.arange(0.02, 0.8, 0.08).tolist()
    faults = [Kill(workers=(0,), start=start, end=start + 0.05) for start in starts]
    cluster = run_cluster(*faults, settings=create_settings(1200), topology=create_topology([4]))
    assert cluster.get_resets() == []
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


@pytest.mark.parametrize(
    ("site_sizes", "dials", "outbound_only", "expected_sites"),
    [
        ([1], None, [0], []),
        ([2, 2, 2], {0: [0], 1: [0], 2: [1]}, [], []),
        ([1, 3], {0: [], 1: [0]}, [1, 2, 3], []),
        ([3, 2], {0: [0], 1: [1]}, [], ["site-1"]),
        ([3, 2, 2], {0: [0], 1: [1], 2: [0, 1]}, [], ["site-1"]),
        ([3, 1, 2], {0: [0], 1: [0], 2: [1]}, [3], ["site-2"]),
        ([2], None, [0, 1], ["site-0"]),
        ([2], {0: []}, [], ["site-0"]),
    ],
    ids=[
        "single_worker",
        "chain",
        "single_gateway",
        "separate_sites",
        "two_roots",
        "path_through_outbound_only_site",
        "no_dialable_worker",
        "no_dial_rule",
    ],
)
def test_preflight_names_the_disconnected_sites(site_sizes, dials, outbound_only, expected_sites):
    membership = Membership(*create_topology(site_sizes, dials, outbound_only), decode_amendment)
    assert membership.find_disconnected_sites() == expected_sites
