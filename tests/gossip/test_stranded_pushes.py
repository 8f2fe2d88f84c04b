"""A push whose link breaks for good is resolved through other workers."""

import pytest

from gradmesh.gossip.messages import Request
from gradmesh.kernels.shares import WHOLE_FRACTION
from tests.gossip.cluster import WEIGHT_TOLERANCE, IndexedCore, measure_weight_error, run_cluster

SENDER, RECEIVER, STRANDED_SEQUENCE = 0, 1, 5


@pytest.mark.parametrize("expected_fraction", [WHOLE_FRACTION, 0], ids=["applied", "refused"])
def test_stranded_push_is_resolved_through_relays(expected_fraction):
    class BrokenLinkCore(IndexedCore):
        is_broken = False

        def handle_message(self, peer, message, now):
            if {self.index, peer} == {SENDER, RECEIVER}:
                if BrokenLinkCore.is_broken:
                    return
                push = message.push if isinstance(message, Request) and peer == SENDER else None
                BrokenLinkCore.is_broken = bool(push and push.sequence == STRANDED_SEQUENCE)
                if BrokenLinkCore.is_broken and expected_fraction == 0:
                    return
            super().handle_message(peer, message, now)

    cluster = run_cluster(core_type=BrokenLinkCore)
    states = cluster.read_states()
    outbound = states[SENDER].ledger.accounts.outbound[RECEIVER]
    receipt = states[RECEIVER].ledger.accounts.inbound[SENDER].receipt
    assert (outbound.sequence, outbound.pending) == (STRANDED_SEQUENCE, None)
    assert (receipt.sequence, receipt.fraction) == (STRANDED_SEQUENCE, expected_fraction)
    assert cluster.get_resets() == []
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()
