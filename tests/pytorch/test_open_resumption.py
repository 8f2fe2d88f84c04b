"""Known issues: values that a loop gets only approximately when it continues at another round."""

import numpy as np
import pytest
from torch.utils.data import DataLoader, Dataset

from gradmesh.pytorch.batches import start_epoch
from tests.pytorch.test_loop_edits import Loop, set_weight_decay

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


class RandomRows(Dataset):
    def __init__(self):
        self.generator = np.random.default_rng(0)

    def __len__(self):
        return 6

    def __getitem__(self, index):
        return self.generator.random()


def test_a_restart_resumes_the_generator_of_a_data_set_in_a_subprocess():
    loader, restarted_loader = (DataLoader(RandomRows(), None, num_workers=1) for _ in range(2))
    assert list(start_epoch(restarted_loader, 1, 0, 3)) == list(start_epoch(loader, 1, 0, 0))[3:]


def test_a_repeated_round_has_its_rate_after_more_than_1024_edits():
    def scale_rate(loop, position):
        loop.sgd.param_groups[0]["lr"] *= 0.999
        set_weight_decay(loop, position)

    loop = Loop("constant", scale_rate)
    loop.worker.learner.save_state = lambda: None
    for position in [*range(1100), 101]:
        loop.worker.run_round(position)
    assert loop.steps[-1] == pytest.approx(loop.steps[101], rel=1e-6)
