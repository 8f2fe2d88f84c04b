"""The default model of `export` and `train` is one that the honest majority agrees with."""

from contextlib import closing

import numpy as np
import pytest

from gradmesh.client.states import read_state
from gradmesh.gossip.runtime.model_selection import select_majority_worker
from gradmesh.gossip.state import Progress, create_state
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.log import CommitLog
from tests.workspace import TRAIN

PARAMETER_COUNT = 70_000
CENTER = np.random.default_rng(0).normal(size=PARAMETER_COUNT).astype(np.float32)


def create_worker(index, offset=0.0, model_round=500, **progress):
    noise = np.random.default_rng(index + 1).normal(0, 1e-3, PARAMETER_COUNT)
    state = create_state("job", index, (CENTER + noise + offset).astype(np.float32))
    state.progress = Progress(**{"model_round": model_round, "has_joined": True, **progress})
    return index, state


def select_worker(workers):
    return select_majority_worker(workers, tolerance=1e-4)


@pytest.mark.parametrize("claim", [{}, {"model_round": 10**6}, {"is_finished": True}])
@pytest.mark.parametrize("offset", [0.1, 1e30, np.inf, np.nan, 5.0 * np.eye(1, PARAMETER_COUNT)[0]])
def test_the_largest_colluding_minority_is_not_selected(claim, offset):
    attackers = [create_worker(0, offset, **claim)[1]] * 4
    honest = [create_worker(index, model_round=495 + index) for index in range(4, 9)]

    assert select_worker([*enumerate(attackers), *honest]) >= 4


def test_a_stale_worker_is_not_selected_even_at_the_center():
    offsets = {1: -0.01, 2: 0.01}
    workers = [create_worker(0, model_round=100), *map(create_worker, offsets, offsets.values())]

    assert select_worker(workers) in offsets


def test_workers_with_empty_disks_have_no_vote():
    empty = [create_worker(index, 3.0, model_round=0, has_joined=False) for index in range(3)]

    assert select_worker(empty) is None
    assert select_worker([*empty, create_worker(3)]) == 3


def test_export_and_train_ignore_a_worker_with_a_forged_final_model(workspace):
    workspace.create_weight_job([2] * 3, rounds=300)
    workspace.run(*TRAIN)
    directory = workspace.path / "run/workers/0"
    state = read_state(directory)
    state.model = 10 * state.model
    with closing(CommitLog(DirectoryDisk(directory))) as log:
        log.recover()
        log.write_checkpoint(state.encode_checkpoint(gradient_bits=64))

    workspace.run("export", "run", "--output", "exported.safetensors")
    assert workspace.run_json(*TRAIN, exit_code=1)["result_worker"] == 1

    for name in ("exported.safetensors", "run/model.safetensors"):
        np.testing.assert_allclose(workspace.read_weights(name), 1 / 3, rtol=0.02)
