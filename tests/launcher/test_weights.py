"""The weight test and the dial rules, on real processes."""

import json

import numpy as np
import pytest

from tests.sockets import read_links
from tests.workspace import HOLD_SECONDS, TRAIN

SITES = """
[[sites]]
name = "hub"
workers = 3
dials = ["hub", "edge"]
[[sites]]
name = "edge"
workers = 3
dials = ["hub"]
[[sites]]
name = "closed"
workers = 2
dials = ["edge"]
"""
HUB, EDGE, CLOSED = range(3), range(3, 6), range(6, 8)
TOPOLOGIES = {
    "half outbound-only": (
        "[network]\noutbound_only = [1, 3, 5, 7]",
        [(range(8), [0, 2, 4, 6])],
    ),
    "a closed site": (SITES, [(HUB, range(6)), (EDGE, HUB), (CLOSED, EDGE)]),
}


@pytest.mark.parametrize(("tables", "rules"), TOPOLOGIES.values(), ids=TOPOLOGIES)
def test_workers_have_equal_weights_and_follow_the_dial_rules(workspace, tables, rules):
    allowed = {(i, j) for dialers, targets in rules for i in dialers for j in targets if i != j}
    workspace.create_weight_job([2, 200] * 4, rounds=600, tables=tables)
    workspace.set_step_seconds(HOLD_SECONDS / 4)
    launcher = workspace.start(*TRAIN, "--json")

    # Idle connections stay open, so this sees the links of every term so far.
    workers = workspace.wait_for_round(200)
    listeners, links = read_links({worker.index: worker.pid for worker in workers})
    workspace.set_step_seconds(0)
    report = json.loads(workspace.finish(launcher))

    assert listeners == {target for _, target in allowed}
    assert links <= allowed
    assert {dialer for dialer, _ in links} == set(range(8))
    assert report["audit"]["relative_error"] == 0
    np.testing.assert_allclose(workspace.read_weights(), 1 / 8, rtol=0.02)


def test_row_weighting_follows_the_row_counts(workspace):
    workspace.create_weight_job([20, 40, 140, 0], rounds=600, data='weighting = "rows"')
    workspace.run(*TRAIN)
    np.testing.assert_allclose(workspace.read_weights(), [0.1, 0.2, 0.7, 0], rtol=0.02)


def test_a_job_of_few_long_rounds_has_equal_weights(workspace):
    workspace.create_weight_job([2, 2, 2], rounds=30, tables='local_steps = 48\noptimizer = "sgd"')
    workspace.set_step_seconds(0.002)
    workspace.run(*TRAIN)
    np.testing.assert_allclose(workspace.read_weights(), 1 / 3, rtol=0.02)
    assert [worker.round for worker in workspace.get_workers()] == [30] * 3
