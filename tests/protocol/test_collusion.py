"""What tolerated attackers achieve only with several roles at once."""

import numpy as np
import pytest

from gradmesh.simulation.weight_test import create_topology
from tests.simulation.attacked_jobs import run_attack


@pytest.mark.parametrize("end_key", ["", "end=0.95"])
def test_a_leader_and_an_aggregator_cannot_drop_a_site_unnamed(end_key):
    # Worker 0 leads every term, and worker 39 aggregates the second site.
    topology = create_topology([20, 20], {0: [0], 1: [0, 1]}, outbound_only=range(1, 39))
    attack = f"swallowed_share concealment=rounding {end_key}"
    simulator = run_attack(topology, attack, attackers=(0, 39), is_defended=True)
    weights, audit = simulator.get_final_models()[1], simulator.audit()
    is_off = np.abs(weights / weights.max() - 1) > 0.02
    assert set(np.flatnonzero(is_off)) <= {0, 39, *audit.missing_workers, *audit.clipped_workers}
    assert 39 in audit.failed_checks
