"""With shard statistics, the defence tells a loop's fraud hotspot from an attacker."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as compute_loss
from torch.utils.data import DataLoader

from gradmesh.errors import InputError
from gradmesh.provisioning.provision import provision_job
from gradmesh.pytorch import MeshOptimizer

WORKER_COUNT, ROUND_COUNT, BATCH_SIZE = 20, 60, 1000
HOTSPOT_INDEX, ATTACKER_INDEX = 3, 7


def create_shard(index):
    generator = torch.Generator().manual_seed(index)
    inputs = torch.randn(4 * BATCH_SIZE, 4, generator=generator)
    logits = inputs[:, :1] + (-0.5 if index == HOTSPOT_INDEX else -4)
    return inputs, torch.bernoulli(logits.sigmoid(), generator=generator)


def create_program():
    model = nn.Linear(4, 1)
    nn.utils.vector_to_parameters(torch.tensor([0, 0, 0, 0, -3.0]), model.parameters())
    adam = torch.optim.Adam(model.parameters(), 0.1)
    return model, adam, torch.optim.lr_scheduler.CosineAnnealingLR(adam, ROUND_COUNT)


def provision_shards(directory, addresses):
    for index in range(len(addresses)):
        rows, path = torch.hstack(create_shard(index)), directory / f"shard-{index}.csv"
        np.savetxt(path, rows, "%g", ",", header="a,b,c,d,label", comments="")
    (directory / "job.toml").write_text(
        '[data]\nshards = "shard-*"\n[model]\nkind = "external"\n'
        f"[training]\nrounds = {ROUND_COUNT}\nlocal_steps = 1\n"
        f'[[sites]]\nname = "local"\nworkers = {len(addresses)}\naddresses = {addresses}\n'
    )
    provision_job(directory / "job.toml", directory / "kits")


def train_worker(directory, index, attacker_index):
    model, adam, scheduler = create_program()
    batches = list(zip(*(part.split(BATCH_SIZE) for part in create_shard(index)), strict=True))
    paths = directory / f"kits/worker-{index}", directory / f"state-{index}"
    with MeshOptimizer(model, adam, *paths, scheduler) as optimizer:
        for inputs, labels in optimizer.iterate_batches(DataLoader(batches, None)):

            def compute_zero_label_loss(inputs=inputs, labels=labels):
                return compute_loss(model(inputs), torch.zeros_like(labels))

            loss = compute_loss(model(inputs), labels)
            is_attacker = index == attacker_index
            (10 * compute_loss(model(inputs), 1 - labels) if is_attacker else loss).backward()
            optimizer.step(loss, zero_label_loss=compute_zero_label_loss)
    return model, optimizer.clipped_workers


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_attacker_is_clipped_and_a_hotspot_is_not(workspace, tmp_path):
    provision_shards(tmp_path, workspace.reserve_addresses(WORKER_COUNT))
    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        (model, clipped), *_ = executor.map(
            lambda index: train_worker(tmp_path, index, ATTACKER_INDEX), range(WORKER_COUNT)
        )
    shards = [create_shard(index) for index in range(WORKER_COUNT) if index != ATTACKER_INDEX]
    inputs, labels = map(torch.cat, zip(*shards, strict=True))
    central, adam, scheduler = create_program()
    for _ in range(ROUND_COUNT):
        adam.zero_grad()
        compute_loss(central(inputs), labels).backward()
        adam.step()
        scheduler.step()
    assert list(clipped) == [ATTACKER_INDEX]
    assert compute_loss(model(inputs), labels) < 1.02 * compute_loss(central(inputs), labels)


def test_step_without_the_zero_label_loss_is_refused(workspace, tmp_path):
    provision_shards(tmp_path, workspace.reserve_addresses(1))
    model, adam, _ = create_program()
    refusal = pytest.raises(InputError, match="needs the arguments loss and zero_label_loss")
    with (
        MeshOptimizer(model, adam, tmp_path / "kits/worker-0", tmp_path / "state") as mesh,
        refusal,
    ):
        mesh.step(0.5)
