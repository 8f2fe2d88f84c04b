"""Forgers that try to hide from the audit, or to have an honest worker blamed."""

import msgspec
import numpy as np
import pytest
from msgspec import Struct

from gradmesh.gossip.influence import statement_checker
from gradmesh.gossip.messages import BulletinKind
from gradmesh.gossip.testing.quadratic import create_topology, create_weight_test
from gradmesh.gossip.testing.simulated_worker import find_named_workers
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.kernels.sketches import Sketch
from gradmesh.protocol import NetworkConfig, ProtocolSettings
from gradmesh.simulation import faults


class ReleasedStatement(Struct, array_like=True):
    """A statement as release 0.1.0 decodes it."""

    incarnation: int
    generation: int
    sketch: Sketch
    link_flows: dict[int, int]


def create_simulator(*fault_list, worker_count=20, rounds=600):
    settings = ProtocolSettings(rounds=rounds, network=NetworkConfig(liveness_timeout_seconds=0.4))
    topology = create_topology([worker_count // 2] * 2)
    plan = faults.FaultPlan(faults=fault_list)
    return Simulator(create_weight_test(settings, topology, faults=plan))


def find_reported_workers(simulator, event):
    honest = (w for i, w in simulator.workers.items() if not simulator.schedule.is_attacker(i))
    return find_named_workers(honest, event)


def measure_weight_error(simulator, attackers):
    weights = np.delete(simulator.get_final_models()[0], attackers)
    return np.abs(weights * len(weights) - 1).max()


@pytest.mark.parametrize(
    ("concealment", "withholds_receipts"),
    [
        ("incomplete", False),
        ("no_statement", False),
        ("disputed_link", False),
        ("unsettled_link", False),
        ("none", True),
        ("disputed_link", True),
    ],
)
def test_only_the_forger_is_accused_and_quarantined(concealment, withholds_receipts):
    options = {"concealment": concealment, "withholds_receipts": withholds_receipts}
    simulator = create_simulator(faults.ForgedShare(workers=(7,), start=0.1, scale=0.02, **options))
    simulator.run()
    assert find_reported_workers(simulator, "accusation") == {7}
    assert find_reported_workers(simulator, "quarantine") == {7}
    assert measure_weight_error(simulator, [7]) < 0.02


@pytest.mark.parametrize("start", [0.3, 0.8])
def test_withheld_receipts_neither_slow_the_audit_nor_outlast_the_job(start):
    options = {"concealment": "incomplete", "withholds_receipts": True, "is_throttled": True}
    simulator = create_simulator(
        faults.ForgedShare(workers=(7,), start=start, scale=0.3, **options)
    )
    positions = set()

    def collect_snapshot_position():
        if simulator.progress > start:
            positions.add(
                simulator.workers[0].core._context.state.ledger.accounts.snapshot.position
            )

    simulator.run(collect_snapshot_position)
    assert np.diff(sorted(positions)).max() <= 80
    assert find_reported_workers(simulator, "accusation") == {7}
    assert measure_weight_error(simulator, [7]) < 0.1


def test_colluders_that_accuse_each_other_are_quarantined():
    attack = faults.ForgedShare(
        workers=(7, 9), start=0.1, scale=0.02, concealment="disputed_colluder"
    )
    simulator = create_simulator(attack, worker_count=40)
    simulator.run()
    assert find_reported_workers(simulator, "accusation") == {7, 9}
    assert find_reported_workers(simulator, "quarantine") == {7, 9}
    assert measure_weight_error(simulator, [7, 9]) < 0.02


def test_honest_workers_settle_their_statements_without_receipts(monkeypatch):
    """Some links fail in one direction, and every stall of the audit is inspected."""
    monkeypatch.setattr(statement_checker, "_STALL_FRACTION", 0)
    monkeypatch.setattr(statement_checker, "_STALL_PERIODS", (0,))
    even, odd = tuple(range(0, 20, 2)), tuple(range(1, 20, 2))
    simulator = create_simulator(
        faults.Partition(workers=even[:5], peers=odd, direction="outbound", start=0.21, end=0.5),
        rounds=400,
    )
    unsettled_bodies = set()

    def collect_unsettled_bodies():
        for index, worker in simulator.workers.items():
            body = worker.core and worker.core._guard._board.get_body(
                index, BulletinKind.STATEMENTS
            )
            # Release 0.1.0 must decode the bulletin, and find no snapshot with this index.
            if body and max(msgspec.msgpack.decode(body, type=dict[int, ReleasedStatement])) > 400:
                unsettled_bodies.add(body)

    simulator.run(collect_unsettled_bodies)
    assert unsettled_bodies
    assert find_reported_workers(simulator, "accusation") == set()
    assert simulator.audit().generation == 0
    assert measure_weight_error(simulator, []) < 0.02
