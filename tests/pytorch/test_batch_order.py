"""An epoch's batches depend only on its seed, whichever generator shuffles them."""

import random
from collections import Counter
from itertools import chain, islice, pairwise

import numpy as np
import pytest
import torch
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    Dataset,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    Sampler,
    WeightedRandomSampler,
    get_worker_info,
)

from gradmesh.errors import InputError
from gradmesh.pytorch import MeshOptimizer
from gradmesh.pytorch.batches import start_epoch

ROWS = range(60)


class ShuffledRows(IterableDataset):
    """Draws each row when it is requested, as a shuffle buffer does."""

    def __init__(self, source, length=60):
        self.source, self.length, self.generator = source, length, np.random.default_rng()

    def __len__(self):
        return self.length

    def __iter__(self):
        info = get_worker_info()
        rows = list(ROWS[info.id :: info.num_workers] if info else ROWS)
        draw_index = {
            "torch": lambda count: torch.randint(count, ()).item(),
            "numpy": np.random.randint,
            "python": random.randrange,
            "attribute": self.generator.integers,
            "none": lambda count: 0,
        }[self.source]
        while rows:
            yield rows.pop(draw_index(len(rows)))


class LazySampler(Sampler):
    def __len__(self):
        return len(ROWS)

    def __iter__(self):
        return iter(ShuffledRows("torch"))


class AugmentedRows(Dataset):
    def __getitem__(self, index):
        return index + torch.rand(())


class PrefetchingWrapper:
    """Delegates to a loader and reads one batch ahead, as Accelerate's wrapper does."""

    def __init__(self, loader, skipped_count=0):
        vars(self).update(vars(loader), inner=loader, skipped_count=skipped_count)

    def __len__(self):
        return len(self.inner) - self.skipped_count

    def __iter__(self):
        batches = islice(self.inner, self.skipped_count, None)
        return (batch for batch, _ in pairwise(chain(batches, [None])))


class PairedLoaders:
    def __init__(self):
        self.first, self.second = (DataLoader(ROWS, 4, shuffle=True) for _ in range(2))

    def __len__(self):
        return len(self.first)

    def __iter__(self):
        return map(torch.cat, zip(self.first, self.second, strict=False))


LOADERS = {
    "paired": PairedLoaders,
    "wrapped": lambda: PrefetchingWrapper(LOADERS["lazy-sampler"]()),
    "wrapped-twice": lambda: PrefetchingWrapper(
        PrefetchingWrapper(LOADERS["sampler-generator"](), 2)
    ),
    "wrapped-persistent": lambda: PrefetchingWrapper(LOADERS["persistent"]()),
    "loader-generator": lambda: DataLoader(
        ROWS, 4, sampler=WeightedRandomSampler([1] * 60, 60), generator=torch.Generator()
    ),
    "sampler-generator": lambda: DataLoader(
        ROWS, 4, sampler=RandomSampler(ROWS, generator=torch.Generator())
    ),
    "nested-set-epoch": lambda: DataLoader(
        ROWS, batch_sampler=BatchSampler(DistributedSampler(ROWS, 1, 0), 4, False)
    ),
    "lazy-sampler": lambda: DataLoader(AugmentedRows(), 4, sampler=LazySampler()),
    "prefetched-sampler": lambda: DataLoader(ROWS, 4, sampler=LazySampler(), num_workers=2),
    "unbatched": lambda: DataLoader(AugmentedRows(), None, sampler=LazySampler()),
    "torch": lambda: DataLoader(ShuffledRows("torch"), 4),
    "numpy": lambda: DataLoader(ShuffledRows("numpy"), 4),
    "python": lambda: DataLoader(ShuffledRows("python"), 4),
    "attribute": lambda: DataLoader(ShuffledRows("attribute") + ShuffledRows("attribute"), 4),
    "persistent": lambda: DataLoader(
        ShuffledRows("python"), 4, num_workers=2, persistent_workers=True
    ),
}


def draw_numbers():
    return torch.rand(()).item(), np.random.random(), random.random()


def read_epoch(loader, epoch, start_index=0, run_body=lambda: None):
    batches = start_epoch(loader, 100 + epoch, epoch, start_index)
    return [(run_body(), batch.tolist())[1] for batch in batches]


@pytest.mark.parametrize("name", LOADERS)
def test_epochs_differ_and_a_restart_resumes_them(name):
    loader = LOADERS[name]()
    first, second = read_epoch(loader, 0), read_epoch(loader, 1)
    assert first != second
    assert read_epoch(LOADERS[name](), 1, 7, draw_numbers) == second[7:]
    assert read_epoch(loader, 0, 3, draw_numbers) == first[3:]


@pytest.mark.parametrize("name", ["torch", "numpy", "python"])
def test_loader_does_not_change_the_random_numbers_of_the_loop(name):
    def run_loop(batches):
        for set_seed in (torch.manual_seed, np.random.seed, random.seed):
            set_seed(0)
        return [draw_numbers() for _ in batches]

    assert run_loop(start_epoch(LOADERS[name](), 1, 0, 0)) == run_loop(range(15))


def test_partial_batches_of_subprocesses_do_not_shift_the_next_epoch(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 18\nlocal_steps = 1")
    model = torch.nn.ParameterList([torch.zeros(len(ROWS))])
    loader = DataLoader(ShuffledRows("none"), 16, num_workers=3)
    sgd = torch.optim.SGD(model.parameters(), 1)
    with MeshOptimizer(model, sgd, tmp_path / "kits/worker-0", tmp_path / "state") as optimizer:
        for rows in optimizer.iterate_batches(loader):
            model[0][rows].neg().sum().backward()
            optimizer.step()
    assert Counter(model[0].round().tolist()) == {3: len(ROWS)}


def test_epoch_beyond_the_stated_length_is_refused():
    with pytest.raises(InputError, match="upper bound"):
        read_epoch(DataLoader(ShuffledRows("none", length=40), 4), 0)


def test_exhausted_iterator_is_refused():
    class SinglePass(ShuffledRows):
        rows = iter(ROWS)

        def __iter__(self):
            return self.rows

    read_epoch(loader := DataLoader(SinglePass("none"), 4), 0)
    with pytest.raises(InputError, match="new pass"):
        read_epoch(loader, 1)


def test_two_iterators_at_a_time_are_refused(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 9\nlocal_steps = 1")
    model = torch.nn.Linear(1, 1)
    sgd = torch.optim.SGD(model.parameters())
    with MeshOptimizer(model, sgd, tmp_path / "kits/worker-0", tmp_path / "state") as optimizer:
        first, second = (optimizer.iterate_batches(DataLoader(ROWS)) for _ in range(2))
        with pytest.raises(InputError, match="two iterators"):
            for _ in zip(first, second, strict=False):
                optimizer.step()


@pytest.mark.parametrize("is_shared", [False, True])
def test_persistent_subprocesses_keep_the_relation_of_their_seeds(is_shared):
    class RandomRows(ShuffledRows):
        def __iter__(self):
            return iter(self.generator.random(4))

    def seed_subprocess(worker_id):
        info = get_worker_info()
        info.dataset.generator = np.random.default_rng(info.seed - is_shared * worker_id)

    def create_loader():
        options = {"num_workers": 2, "persistent_workers": True, "worker_init_fn": seed_subprocess}
        return DataLoader(RandomRows("attribute"), 4, **options)

    loader = create_loader()
    first, second = read_epoch(loader, 0), read_epoch(loader, 1)
    assert (second[0] == second[1]) == is_shared
    assert first != second == read_epoch(create_loader(), 1)


class RandomWindows(Dataset):
    def __init__(self):
        self.generator = np.random.default_rng()

    def __len__(self):
        return len(ROWS)

    def __getitem__(self, index):
        return self.generator.random()


@pytest.mark.parametrize("subprocess_count", [0, 1])
def test_seek_does_not_repeat_the_draws_of_a_data_set(subprocess_count):
    loader = DataLoader(RandomWindows(), 4, shuffle=True, num_workers=subprocess_count)
    whole, suffix = (torch.cat(list(start_epoch(loader, 1, 0, i))).tolist() for i in (0, 5))
    assert not set(whole[:20]) & set(suffix)
    assert subprocess_count or suffix == whole[20:]
