"""The habits of ordinary training scripts give the values of data-parallel PyTorch.

Each script is the body of a loop. It runs on two workers, whose leader changes
every few rounds, and on `ReferenceOptimizer`.
"""

import copy
import io
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import safetensors.torch
import torch
from torch import nn
from torch.optim.lr_scheduler import StepLR
from torch.utils.data import DataLoader, Dataset

from gradmesh.pytorch import MeshOptimizer
from gradmesh.pytorch.batches import start_epoch

ROUND_COUNT = 14
TRAINING = f"rounds = {ROUND_COUNT}\nlocal_steps = 1\n[network]\nreroute_rounds = 3"
SHARDS = [torch.randn(16, 4, generator=torch.Generator().manual_seed(i)) + i for i in range(2)]
MODEL_LOCK = threading.Lock()


def create_model(device="cpu"):
    with MODEL_LOCK:
        torch.manual_seed(0)
        sizes = {"backbone": (3, 5), "head": (5, 1), "unused": (2, 2)}
        model = nn.ModuleDict({name: nn.Linear(*size) for name, size in sizes.items()})
    model["backbone"].requires_grad_(False)
    return model.to(device)


def create_optimizer(model):
    parameters = [*model["head"].parameters(), *model["unused"].parameters()]
    return torch.optim.AdamW([*parameters, model["backbone"].bias], 0.03, weight_decay=0.1)


def compute_loss(model, rows):
    return (model["head"](model["backbone"](rows[:, :3]).tanh()) - rows[:, 3:]).square().mean()


class ReferenceOptimizer:
    """Steps `optimizer` with the mean gradient, after one `step` for each shard."""

    def __init__(self, model, optimizer, scheduler, max_gradient_norm):
        self.model, self.optimizer, self.scheduler = model, optimizer, scheduler
        self.param_groups, self.add_param_group = optimizer.param_groups, optimizer.add_param_group
        self.state_dict = optimizer.state_dict
        self.max_norm = max_gradient_norm or torch.inf
        self.round, self.gradients = 0, []

    def step(self):
        self.gradients.append([parameter.grad for parameter in self.model.parameters()])
        if len(self.gradients) == len(SHARDS):
            for parameter, *gradients in zip(self.model.parameters(), *self.gradients, strict=True):
                terms = [gradient for gradient in gradients if gradient is not None]
                parameter.grad = sum(terms) / len(SHARDS) if terms else None
            nn.utils.clip_grad_norm_(self.model.parameters(), self.max_norm)
            self.optimizer.step()
            self.scheduler.step()
            self.round, self.gradients = self.round + 1, []
        self.model.zero_grad()


def take_step(model, optimizer, rows):
    compute_loss(model, rows).backward()
    optimizer.step()


def add_parameter_group(model, optimizer, rows):
    if optimizer.round >= 4 and len(optimizer.param_groups) == 1:
        weight = model["backbone"].weight.requires_grad_(True)
        optimizer.add_param_group({"params": [weight], "lr": 0.05, "betas": (0.5, 0.9)})
    take_step(model, optimizer, rows)


def unfreeze_and_freeze(model, optimizer, rows):
    model["backbone"].bias.requires_grad_(optimizer.round >= 4)
    model["head"].weight.requires_grad_(optimizer.round < 8)
    take_step(model, optimizer, rows)


def edit_hyperparameters(model, optimizer, rows):
    if optimizer.round == 4:
        optimizer.param_groups[0].update(lr=0.1, weight_decay=1.0)
    take_step(model, optimizer, rows)


def use_parameter_on_one_worker(model, optimizer, rows):
    if rows.mean() > 0.5:
        model["unused"](rows[:, :2]).square().mean().backward()
    take_step(model, optimizer, rows)


def accumulate_gradients(model, optimizer, rows):
    for part in rows.chunk(4):
        (compute_loss(model, part) / 4).backward()
    optimizer.step()


def clip_each_minibatch(model, optimizer, rows):
    compute_loss(model, rows).backward()
    nn.utils.clip_grad_norm_(model.parameters(), 0.5)
    optimizer.step()


def use_mixed_precision(model, optimizer, rows):
    """The first scales overflow, so `GradScaler` skips those steps."""
    scaler, scale = torch.amp.GradScaler(rows.device.type, init_scale=2.0**22), None
    while scale != (scale := scaler.get_scale()):
        model.zero_grad()
        with torch.autocast(rows.device.type, torch.float16):
            loss = compute_loss(model, rows)
        scaler.scale(loss).backward()
        scaler.step(optimizer)
        scaler.update()


def validate_and_save(model, optimizer, rows):
    with torch.inference_mode():
        compute_loss(model.eval(), rows)
    checkpoint = {"model": copy.deepcopy(model.train()), "optimizer": optimizer.state_dict()}
    torch.save(checkpoint, io.BytesIO())
    safetensors.torch.save(model.state_dict())
    assert all(item.untyped_storage().nbytes() == item.nbytes for item in model.parameters())
    take_step(model, optimizer, rows)


def start_worker(directory, index, model, optimizer, *options):
    paths = directory / f"kits/worker-{index}", directory / f"state-{index}"
    return MeshOptimizer(model, optimizer, *paths, *options)


def run_workers(run_worker, worker_count):
    with ThreadPoolExecutor(worker_count) as executor:
        return list(executor.map(run_worker, range(worker_count)))


@pytest.mark.parametrize(
    ("script", "max_gradient_norm"),
    [
        (take_step, None),
        (take_step, 0.3),
        (add_parameter_group, None),
        (unfreeze_and_freeze, None),
        (edit_hyperparameters, None),
        (use_parameter_on_one_worker, None),
        (accumulate_gradients, None),
        (clip_each_minibatch, None),
        (use_mixed_precision, None),
        (validate_and_save, None),
    ],
)
def test_script_gives_pytorchs_values(script, max_gradient_norm, provision_kits, tmp_path, device):
    provision_kits(tmp_path, len(SHARDS), TRAINING)

    def create_arguments():
        model = create_model(device)
        optimizer = create_optimizer(model)
        return model, optimizer, StepLR(optimizer, 5, 0.5), max_gradient_norm

    def run_worker(index):
        model, *others = create_arguments()
        with start_worker(tmp_path, index, model, *others) as optimizer:
            while not optimizer.is_finished:
                script(model, optimizer, SHARDS[index].to(device))
        safetensors.torch.save_model(model, path := tmp_path / f"{index}.safetensors")
        return path.read_bytes()

    first, second = run_workers(run_worker, len(SHARDS))
    reference = ReferenceOptimizer(*create_arguments())
    for rows in SHARDS * ROUND_COUNT:
        script(reference.model, reference, rows.to(device))
    assert first == second
    # Adam amplifies the 16-bit rounding of a small gradient beside a large one.
    tolerance = 1e-3 if script is use_mixed_precision else 5e-4
    expected = reference.model.cpu().state_dict()
    torch.testing.assert_close(safetensors.torch.load(first), expected, atol=tolerance, rtol=0)


@pytest.mark.parametrize("rounds", [1, 30])
def test_statistics_of_unscaled_columns_equal_pytorchs(provision_kits, tmp_path, device, rounds):
    provision_kits(tmp_path, 1, f"rounds = {rounds}\nlocal_steps = 8")
    rows = (SHARDS[1] * torch.tensor([0.01, 1e3, 1e6, 1])).to(device)
    model = nn.Sequential(nn.BatchNorm1d(3), nn.Linear(3, 1)).to(device)
    model.register_buffer("mask", torch.tensor([0, -torch.inf], device=device))
    expected = copy.deepcopy(model)
    with start_worker(tmp_path, 0, model, torch.optim.SGD(model.parameters(), 0.08)) as optimizer:
        while not optimizer.is_finished:
            (model(rows[:, :3]) - rows[:, 3:]).square().mean().backward()
            optimizer.step()
    sgd = torch.optim.SGD(expected.parameters(), 0.01)
    for _ in range(rounds):
        sgd.zero_grad()
        for _ in range(8):
            (expected(rows[:, :3]) - rows[:, 3:]).square().mean().backward()
        sgd.step()
    torch.testing.assert_close(model.state_dict(), expected.state_dict(), rtol=2e-3, atol=1e-4)


def test_convolution_and_rnn_keep_their_memory_layout(provision_kits, tmp_path, device, recwarn):
    """In the vector, the first tensor moves all others to addresses that cuDNN would refuse."""
    provision_kits(tmp_path, 1, "rounds = 5\nlocal_steps = 1")
    images = torch.randn(8, 8, 6, 6, device=device)

    def train_model(wrap_optimizer):
        torch.manual_seed(0)
        layers = [nn.PReLU(), nn.Conv2d(8, 8, 3), nn.BatchNorm2d(8), nn.Flatten(2), nn.LSTM(16, 8)]
        model = nn.Sequential(*layers).to(device, memory_format=torch.channels_last)
        optimizer = wrap_optimizer(model, torch.optim.SGD(model.parameters(), 1, 0.9, fused=True))
        for _ in range(5):
            optimizer.zero_grad()
            model(images)[0].square().mean().backward()
            optimizer.step()
        return model.state_dict()

    actual = train_model(lambda *arguments: start_worker(tmp_path, 0, *arguments))
    expected = train_model(lambda _, optimizer: optimizer)
    torch.testing.assert_close(actual, expected, atol=3e-4, rtol=0, check_stride=True)
    assert not [warning for warning in recwarn if "contiguous" in str(warning.message)]


def test_skipped_and_accumulated_batches_resume_in_order(provision_kits, tmp_path):
    def read_batches(directory, last_round):
        model, batches, batch_count = create_model(), {}, 0
        with start_worker(directory, 0, model, create_optimizer(model)) as optimizer:
            for batch in optimizer.iterate_batches(DataLoader(range(9), 2, shuffle=True)):
                if optimizer.round == last_round:
                    break
                if len(batch) > 1:
                    batches[optimizer.step_index] = batch.tolist()
                    if (batch_count := batch_count + 1) % 3 == 0:
                        optimizer.step()
        return batches

    for name in ("uninterrupted", "restarted"):
        (tmp_path / name).mkdir()
        provision_kits(tmp_path / name, 1, "rounds = 10\nlocal_steps = 1")
    expected = read_batches(tmp_path / "uninterrupted", None)
    before, after = (read_batches(tmp_path / "restarted", last) for last in (6, None))
    assert list(expected) == [index for index in range(37) if index % 5 != 4]
    assert min(after) in list(expected)[3::3]
    # Rounds are repeated after a late restart, with the following batches.
    assert (before | after).items() >= expected.items()


def test_batches_before_the_data_position_are_not_loaded():
    loaded_indexes = []

    class RecordingDataset(Dataset):
        def __len__(self):
            return 20

        def __getitem__(self, index):
            loaded_indexes.append(index)
            return index

    loader = DataLoader(RecordingDataset(), 2, shuffle=True)
    expected = torch.cat(list(start_epoch(loader, 7, 0, 0))).tolist()
    loaded_indexes.clear()
    assert torch.cat(list(start_epoch(loader, 7, 0, 8))).tolist() == loaded_indexes == expected[16:]


def test_loader_with_persistent_workers_repeats_an_epoch():
    loader = DataLoader(range(20), 2, shuffle=True, num_workers=1, persistent_workers=True)
    first, second, rest = (torch.cat(list(start_epoch(loader, 7, 0, i))) for i in (0, 0, 8))
    assert torch.equal(first, second) and torch.equal(first[16:], rest)


def test_non_finite_minibatch_is_skipped(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 4\nlocal_steps = 1")
    model = nn.ParameterList([torch.zeros(1)])
    with start_worker(tmp_path, 0, model, torch.optim.SGD(model.parameters(), 1)) as optimizer:
        for value in optimizer.iterate_batches(DataLoader([1.0, torch.nan, 2.0, 4.0, 8.0, 16.0])):
            (model[0] * value).backward()
            optimizer.step()
    assert model[0].item() == -15


def test_change_of_a_frozen_parameter_is_kept(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, TRAINING)
    for last_round in (5, ROUND_COUNT):
        model = create_model()
        with start_worker(tmp_path, 0, model, create_optimizer(model)) as optimizer:
            while optimizer.round < last_round:
                model["backbone"].weight.data.mul_(0.99)
                optimizer.step()
    expected = create_model()["backbone"].weight * 0.99**ROUND_COUNT
    torch.testing.assert_close(model["backbone"].weight, expected)
