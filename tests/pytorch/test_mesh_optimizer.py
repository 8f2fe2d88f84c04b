import copy
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from gradmesh.client.status import get_job_status
from gradmesh.errors import GradmeshError, InputError
from gradmesh.pytorch import MeshOptimizer
from gradmesh.simulation.job_simulation import simulate_job
from tests.pytorch.models import MixedModule, create_sparse_optimizers
from tests.training.problems import create_batch, create_encoding

EXAMPLE = Path(__file__).parents[2] / "examples/own_loop.py"


def create_model(seed=0, device="cpu"):
    generator = torch.Generator().manual_seed(seed)
    tensors = {name: torch.randn(4, generator=generator) for name in ("shared", "private")}
    return nn.ParameterDict(tensors).to(device)


def start_worker(directory, index, model):
    sgd = torch.optim.SGD(model.parameters(), lr=0.15)
    scheduler = torch.optim.lr_scheduler.LambdaLR(sgd, lambda round_index: 0.995**round_index)
    kit, state_directory = directory / f"kits/worker-{index}", directory / f"state-{index}"
    return MeshOptimizer(model, sgd, kit, state_directory, scheduler)


def test_workers_reach_the_common_optimum_although_one_restarts(provision_kits, tmp_path, device):
    provision_kits(tmp_path, 3, "rounds = 400\nlocal_steps = 2")
    has_restarted = threading.Event()

    def run_worker(index, last_round=400):
        model = create_model(device=device)
        with start_worker(tmp_path, index, model) as optimizer:
            if index == 1 and last_round == 400:
                has_restarted.set()
            while optimizer.round < last_round:
                # Rounds are so short that the job would otherwise end before the restart.
                if index != 1 and optimizer.round > 70:
                    assert has_restarted.wait(timeout=300)
                assert optimizer.param_groups[0]["lr"] == 0.15 * 0.995**optimizer.round
                loss = (model["shared"] - 3 * index).square().sum() / 2
                if index == 0:
                    loss += (model["private"] - 7).square().sum()
                loss.backward()
                optimizer.step(loss)
        return model if optimizer.is_finished else run_worker(index)

    with ThreadPoolExecutor(3) as executor:
        models = list(executor.map(run_worker, range(3), (400, 50, 400)))
    for model in models:
        assert model["shared"].tolist() == pytest.approx([3] * 4, abs=0.05)
        assert model["private"].tolist() == pytest.approx([7] * 4, abs=0.05)


def test_every_kind_of_tensor_follows_its_policy_across_a_restart(provision_kits, tmp_path, device):
    provision_kits(tmp_path, 2, "rounds = 60\nlocal_steps = 2")
    encoding = create_encoding()
    batch = create_batch(encoding, 256)
    numeric = torch.tensor(batch.numeric, device=device)
    categorical = torch.tensor(batch.categorical, dtype=torch.int64, device=device)
    labels = (numeric[:, :1] > 0).float()
    torch.manual_seed(0)
    initial = MixedModule(encoding).to(device)

    def compute_loss(model, rows):
        logits = model(numeric[rows], categorical[rows])
        return nn.functional.binary_cross_entropy_with_logits(logits, labels[rows])

    def run_worker(index, last_round):
        model = copy.deepcopy(initial)
        optimizers = create_sparse_optimizers(model, None)
        schedulers = [torch.optim.lr_scheduler.CosineAnnealingLR(o, 60) for o in optimizers]
        paths = tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"
        with MeshOptimizer(model, optimizers, *paths, schedulers) as optimizer:
            while optimizer.round < last_round:
                compute_loss(model, slice(index, None, 2)).backward()
                optimizer.step()
        return model.eval()

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(run_worker, range(2), (20, 20)))
        first, second = executor.map(run_worker, range(2), (60, 60))
    for model in (first, second):
        assert compute_loss(model, slice(None)) < 0.2
        assert {tensor.device.type for tensor in model.state_dict().values()} == {device}
        assert torch.equal(model.frozen.weight, initial.frozen.weight)
        assert model.first.weight is model.second.weight
        assert model.table.weight.any() and model.norm.running_mean.all()
    for name, tensor in first.state_dict().items():
        if tensor.is_floating_point():
            torch.testing.assert_close(second.state_dict()[name], tensor, atol=1e-3, rtol=1e-3)


def test_large_module_with_unscaled_features_has_pytorchs_result(provision_kits, tmp_path, device):
    provision_kits(tmp_path, 1, "rounds = 10\nlocal_steps = 1")
    torch.manual_seed(0)
    initial = nn.ModuleList([nn.Linear(300, 300), nn.Embedding(2**15, 16, sparse=True)]).to(device)
    inputs = torch.randn(300, device=device) * torch.tensor([1e4, 1e-2], device=device).repeat(150)
    keys = torch.tensor([7, 30_000, 7], device=device)

    def train_model(wrap_optimizers):
        dense, table = module = copy.deepcopy(initial)
        optimizers = wrap_optimizers(
            module, [torch.optim.Adam(dense.parameters()), torch.optim.SparseAdam([table.weight])]
        )
        for _ in range(10):
            module.zero_grad()
            (dense(inputs).sum() + table(keys).square().sum()).backward()
            for optimizer in optimizers:
                optimizer.step()
        return module.state_dict()

    paths = tmp_path / "kits/worker-0", tmp_path / "state"
    actual = train_model(lambda *arguments: [MeshOptimizer(*arguments, *paths)])
    expected = train_model(lambda _, items: items)
    # Rows have 16 bits, so a value that oscillates around its optimum can be off by one step.
    errors = (actual.pop("1.weight") - expected.pop("1.weight"))[keys].abs()
    assert errors.median() < 1e-6 and errors.max() < 1e-3
    torch.testing.assert_close(actual, expected, atol=1e-5, rtol=0)


def test_restart_resumes_the_order_of_batches(provision_kits, tmp_path):
    def read_batches(directory, count):
        with start_worker(directory, 0, create_model()) as optimizer:
            loader, batches = DataLoader(range(10), batch_size=2, shuffle=True), {}
            for batch in islice(optimizer.iterate_batches(loader), count):
                batches[optimizer.step_index] = batch.tolist()
                optimizer.step()
            return batches

    for name in ("uninterrupted", "restarted"):
        (tmp_path / name).mkdir()
        provision_kits(tmp_path / name, 1, "rounds = 10\nlocal_steps = 3")
    expected = read_batches(tmp_path / "uninterrupted", None)
    before, after = (read_batches(tmp_path / "restarted", count) for count in (14, None))
    assert 0 < min(after) <= 12
    # A job repeats rounds after a late restart, with the following batches.
    assert (before | after).items() >= expected.items()
    assert [expected[i] for i in range(5)] != [expected[i] for i in range(5, 10)]


def test_worker_answers_status_queries_while_the_loop_is_between_steps(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 100\nlocal_steps = 2")
    with start_worker(tmp_path, 0, create_model()) as optimizer:
        for _ in range(41):
            optimizer.step()
        assert get_job_status(tmp_path / "kits").workers[0].state == "training"


def test_finished_job_gives_its_model_to_a_later_start(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 5")
    trained, loaded = create_model(), create_model()
    optimizer = start_worker(tmp_path, 0, trained)
    while not optimizer.is_finished:
        trained["shared"].sum().backward()
        optimizer.step()
    assert start_worker(tmp_path, 0, loaded).is_finished
    assert torch.equal(loaded["shared"], trained["shared"])
    assert not torch.equal(loaded["shared"], create_model()["shared"])
    with pytest.raises(GradmeshError, match="has exited"):
        optimizer.step()


def test_empty_loader_takes_part_until_the_job_ends(provision_kits, tmp_path):
    provision_kits(tmp_path, 2, "rounds = 150")

    def run_worker(index):
        optimizer = start_worker(tmp_path, index, model := create_model())
        for target in optimizer.iterate_batches(DataLoader([3.0] * index)):
            (model["shared"] - target).square().sum().backward()
            optimizer.step()
        assert optimizer.is_finished
        return model["shared"].tolist()

    with ThreadPoolExecutor(2) as executor:
        for values in executor.map(run_worker, range(2)):
            assert values == pytest.approx([3] * 4, abs=0.01)


def test_other_initial_model_is_refused_at_a_restart(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 5")
    start_worker(tmp_path, 0, create_model(seed=0)).close()
    with pytest.raises(InputError, match=r"same torch\.manual_seed"):
        start_worker(tmp_path, 0, create_model(seed=1))


def test_divergence_is_raised_by_step(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 100\nlocal_steps = 1")
    model = create_model()
    optimizer = start_worker(tmp_path, 0, model)
    with pytest.raises(GradmeshError, match="non-finite"):
        while not optimizer.is_finished:
            (model["shared"] * torch.inf).sum().backward()
            optimizer.step()


def test_external_job_is_refused_where_it_cannot_work(provision_kits, tmp_path):
    with pytest.raises(InputError, match="learning_rate has no effect"):
        provision_kits(tmp_path, 1, "learning_rate = 0.1")
    provision_kits(tmp_path, 1, "rounds = 5")
    with pytest.raises(InputError, match="your own program"):
        simulate_job(tmp_path / "job.toml")


def test_exception_in_mid_round_ends_the_process(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 100")
    program = (
        "import sys, torch; from gradmesh.pytorch import MeshOptimizer; m = torch.nn.Linear(1, 1)\n"
        "MeshOptimizer(m, torch.optim.SGD(m.parameters()), *sys.argv[1:]).step(); 1 / 0"
    )
    command = [sys.executable, "-c", program, tmp_path / "kits/worker-0", tmp_path / "state"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert "ZeroDivisionError" in result.stderr


def test_example_learns_the_classes_of_other_workers(provision_kits, tmp_path):
    provision_kits(tmp_path, 3, "rounds = 200\nlocal_steps = 4")
    commands = [
        [sys.executable, EXAMPLE, tmp_path / f"kits/worker-{index}", tmp_path / f"state-{index}"]
        for index in range(3)
    ]
    processes = [subprocess.Popen(c, stdout=subprocess.PIPE, text=True) for c in commands]
    for output in [process.communicate()[0] for process in processes]:
        assert float(output.removeprefix("accuracy: ")) > 0.97


def test_rollback_reads_the_discarded_batches_again(provision_kits, tmp_path):
    provision_kits(tmp_path, 3, "rounds = 100\nlocal_steps = 1")
    has_advanced, has_restarted = threading.Event(), threading.Event()

    def run_worker(index, last_round=None):
        # Each row has its own parameter, which is 0 unless the model has applied that row.
        model, rows = nn.ParameterList([torch.zeros(3, 500)]), []
        with start_worker(tmp_path, index, model) as optimizer:
            if index == 1 and last_round is None:
                has_restarted.set()
            for row in optimizer.iterate_batches(DataLoader(range(500))):
                if last_round and optimizer.round >= last_round:
                    break
                if index != 1 and optimizer.round > 60:
                    has_advanced.set()
                    assert has_restarted.wait(timeout=300)
                rows.append(int(row))
                (-model[0][index, row].sum()).backward()
                optimizer.step()
        assert has_advanced.wait(timeout=300)
        return (model[0][index], rows) if optimizer.is_finished else run_worker(index)

    with ThreadPoolExecutor(3) as executor:
        results = list(executor.map(run_worker, range(3), (None, 20, None)))
    for values, rows in results[::2]:
        applied_rows = (values > 0.005).nonzero().ravel().tolist()
        assert len(rows) > len(set(rows)) + 10
        assert len(applied_rows) > 50
        assert applied_rows == list(range(len(applied_rows)))
