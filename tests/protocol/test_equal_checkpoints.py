"""Workers with equal models write equal checkpoints, whether or not they have restarted."""

from collections import defaultdict

import numpy as np
import pytest

from gradmesh.errors import InputError
from gradmesh.protocol.progress import replica
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology
from tests.protocol.cluster import create_simulator, run_simulator, run_to_position


@pytest.mark.parametrize(("worker_count", "round_count"), [(3, 200), (6, 260)])
def test_a_restarted_worker_writes_the_checkpoints_of_the_others(
    monkeypatch, worker_count, round_count
):
    write_checkpoint, digests = replica.write_checkpoint, defaultdict(set)

    def record_checkpoint(store, checkpoint):
        checkpoint_id = write_checkpoint(store, checkpoint)
        digests[checkpoint.entry].add(checkpoint_id.digest)
        return checkpoint_id

    monkeypatch.setattr(replica, "write_checkpoint", record_checkpoint)
    simulator = create_simulator(create_topology([worker_count]), round_count)
    run_to_position(simulator, 150)
    simulator.workers[1].kill(is_power_loss=False)
    simulator.run_until_finished()

    assert max(entry.index for entry in digests) >= round_count
    assert [entry.index for entry, values in digests.items() if len(values) > 1] == []


def test_a_defended_job_whose_states_all_differ_fails_with_the_cause(monkeypatch):
    apply_step = QuadraticLearner.apply_step

    def apply_own_step(learner, step):
        apply_step(learner, step)
        learner.get_parameters()[:] += np.float32(1e-4 * learner.center.argmax())

    monkeypatch.setattr(QuadraticLearner, "apply_step", apply_own_step)
    with pytest.raises(InputError, match=r"all differ.*independent of the worker's rows"):
        run_simulator(create_topology([20]), 10)
