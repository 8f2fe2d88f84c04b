"""Modules with unusual initial values, statistics, outputs and types."""

import copy

import pytest
import torch
from torch import nn

from gradmesh.errors import GradmeshError, InputError
from gradmesh.pytorch import MeshOptimizer, TorchTrainer
from gradmesh.training.config import ModelConfig
from tests.training.problems import create_batch, create_encoding


def start_worker(directory, model):
    sgd = torch.optim.SGD(model.parameters(), 0)
    return MeshOptimizer(model, sgd, directory / "kits/worker-0", directory / "state")


def test_small_statistics_beside_large_gradients_equal_pytorchs(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 150\nlocal_steps = 1")
    torch.manual_seed(0)
    rows = torch.randn(64, 2) * torch.tensor([0.005, 1])
    model = nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 1))
    reference = copy.deepcopy(model)
    with start_worker(tmp_path, model) as optimizer:
        while not optimizer.is_finished:
            reference(rows)
            (100 * model(rows)).mean().backward()
            optimizer.step()
    actual, expected = (item.eval()[0](rows) for item in (model, reference))
    torch.testing.assert_close(actual, expected, atol=0.03, rtol=0)


@pytest.mark.parametrize(
    ("change_values", "is_refused"),
    [
        (lambda values: values.mul_(1.1), True),
        (lambda values: values[500:].neg_(), True),
        (lambda values: values.nextafter_(torch.randn(1000)), False),
    ],
    ids=["scale", "late-values", "last-bit"],
)
def test_fingerprint_covers_all_initial_values(provision_kits, tmp_path, change_values, is_refused):
    provision_kits(tmp_path, 1, "rounds = 5")
    torch.manual_seed(0)
    model = nn.ParameterList([torch.randn(1000)])
    start_worker(tmp_path, model).close()
    change_values(model[0].data)
    if is_refused:
        with pytest.raises(InputError, match="initial values"):
            start_worker(tmp_path, model).close()
    else:
        with start_worker(tmp_path, model) as optimizer:
            assert optimizer.round == 0


def test_module_that_ends_in_squeeze_scores_one_row():
    encoding = create_encoding()

    class SqueezedLinear(nn.Linear):
        def forward(self, numeric, categorical):
            return super().forward(numeric).squeeze()

    trainer = TorchTrainer(ModelConfig(), lambda: SqueezedLinear(encoding.numeric_count, 1))
    parameters = 0 * trainer.create_parameters(0)
    assert trainer.predict(parameters, create_batch(encoding, 1)).tolist() == [0.5]


class NestedLinear(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(nn.Linear(create_encoding().numeric_count, 1))

    def forward(self, numeric, categorical):
        return self.layers(numeric)


def test_scripted_module_has_the_gradient_of_its_source():
    plain = TorchTrainer(ModelConfig(), NestedLinear)
    scripted = TorchTrainer(ModelConfig(), lambda: torch.jit.script(NestedLinear()))
    arguments = plain.create_parameters(1), create_batch(create_encoding(), 8)
    torch.testing.assert_close(*(item.compute_gradient(*arguments) for item in (plain, scripted)))


class ScriptableNetwork(nn.Module):
    def __init__(self, encoding):
        super().__init__()
        self.keys, width = nn.EmbeddingBag(encoding.bucket_count, 2), encoding.numeric_count + 2
        self.layers = nn.Sequential(
            nn.Linear(width, 4), nn.BatchNorm1d(4), nn.ReLU(), nn.Linear(4, 1)
        )

    def forward(self, numeric, categorical):
        return self.layers(torch.cat([numeric, self.keys(categorical)], 1))


def test_scripted_module_predicts_the_scores_of_its_source():
    encoding = create_encoding()
    plain = TorchTrainer(ModelConfig(), lambda: ScriptableNetwork(encoding))
    scripted = TorchTrainer(ModelConfig(), lambda: torch.jit.script(ScriptableNetwork(encoding)))
    arguments = plain.create_parameters(1), create_batch(encoding, 8)
    torch.testing.assert_close(*(item.predict(*arguments) for item in (plain, scripted)))


def test_onnx_error_for_batch_norm_in_float16_names_a_working_remedy():
    pytest.importorskip("onnxscript")
    from gradmesh.training.pytorch.onnx_export import trace_module

    class MixedPrecision(nn.Sequential):
        def forward(self, numeric, categorical):
            with torch.autocast("cpu", torch.float16, enabled=self.training or is_always_enabled):
                return super().forward(numeric).float()

    encoding, is_always_enabled = create_encoding(), True
    module = MixedPrecision(
        nn.Linear(encoding.numeric_count, 4), nn.BatchNorm1d(4), nn.Linear(4, 1)
    )
    with pytest.raises(GradmeshError, match=r"pass enabled=self\.training"):
        trace_module(module, encoding)
    is_always_enabled = False
    trace_module(module, encoding)


def test_onnx_graph_in_bfloat16_is_refused():
    pytest.importorskip("onnxscript")
    from gradmesh.training.pytorch.onnx_export import trace_module

    class MixedPrecision(NestedLinear):
        def forward(self, numeric, categorical):
            with torch.autocast("cpu", torch.bfloat16):
                return self.layers(numeric)

    with pytest.raises(InputError, match="bfloat16"):
        trace_module(MixedPrecision(), create_encoding())


def test_clamped_probabilities_are_refused():
    class ClampedSigmoid(NestedLinear):
        def forward(self, numeric, categorical):
            return self.layers(numeric).sigmoid().clamp(1e-6, 1 - 1e-6)

    trainer = TorchTrainer(ModelConfig(), ClampedSigmoid)
    with pytest.raises(InputError, match="returns probabilities"):
        trainer.compute_gradient(trainer.create_parameters(0), create_batch(create_encoding(), 8))


@pytest.mark.parametrize("numeric_count", [0, 3])
def test_onnx_graph_of_an_embedding_bag_scores_any_row_count(numeric_count):
    pytest.importorskip("onnxscript")
    onnxruntime = pytest.importorskip("onnxruntime")
    from gradmesh.training.pytorch.onnx_export import trace_module

    encoding = create_encoding(numeric_count)

    class Bag(nn.Module):
        def __init__(self):
            super().__init__()
            self.keys = nn.EmbeddingBag(encoding.bucket_count, 2)
            self.layer = nn.Linear(numeric_count + 2, 1)

        def forward(self, numeric, categorical):
            return self.layer(torch.cat([numeric, self.keys(categorical)], dim=1))

    module, batch = Bag(), create_batch(encoding, 5)
    logits = module(torch.tensor(batch.numeric), torch.tensor(batch.categorical).long())
    session = onnxruntime.InferenceSession(trace_module(module, encoding).SerializeToString())
    for count in (0, 1, 5):
        inputs = {"numeric": batch.numeric[:count], "categorical": batch.categorical[:count]}
        (scores,) = session.run(None, inputs)
        assert scores.tolist() == pytest.approx(logits[:count, 0].sigmoid().tolist(), rel=1e-5)


def compare_with_pytorch(directory, model, create_optimizer, compute_loss):
    reference = copy.deepcopy(model)
    plain, wrapped = map(create_optimizer, (reference.parameters(), model.parameters()))
    with MeshOptimizer(model, wrapped, directory / "kits/worker-0", directory / "state") as mesh:
        while not mesh.is_finished:
            for module, optimizer in ((reference, plain), (model, mesh)):
                optimizer.zero_grad()
                compute_loss(module).backward()
                optimizer.step()
    torch.testing.assert_close(model.state_dict(), reference.state_dict(), atol=1e-3, rtol=1e-3)


def test_statistics_beside_gradients_of_a_billion_equal_pytorchs(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 20\nlocal_steps = 1")
    torch.manual_seed(0)
    rows, model = torch.randn(64, 2) + 5, nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 1))
    compare_with_pytorch(
        tmp_path,
        model,
        lambda parameters: torch.optim.SGD(parameters, 1e-11),
        lambda module: 1e7 * (module(rows) - rows[:, :1]).square().sum(),
    )


def test_adam_trains_a_large_module_on_features_of_different_scales(provision_kits, tmp_path):
    provision_kits(tmp_path, 1, "rounds = 20\nlocal_steps = 1")
    gradients = torch.ones(64).index_fill(0, torch.tensor(0), 1e6) / 1000
    compare_with_pytorch(
        tmp_path,
        nn.ParameterList([torch.zeros(1100, 64)]),
        lambda parameters: torch.optim.Adam(parameters, 0.01),
        lambda module: (gradients * module[0]).sum(),
    )
