"""The mistakes in a first module are reported before a run directory exists."""

import math

import numpy as np
import pytest
import torch
from torch import nn

from gradmesh.data.batch import Batch
from gradmesh.errors import InputError
from gradmesh.provisioning.preflight import check_job
from gradmesh.pytorch import TorchTrainer
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_example_batch
from tests.training.problems import create_encoding


class Linear(nn.Module):
    def __init__(self, config=None, encoding=None, finish_output=lambda logits: logits):
        super().__init__()
        self.layer = nn.Linear(encoding.numeric_count if encoding else 3, 2)
        self.finish_output = finish_output

    def forward(self, numeric, categorical):
        return self.finish_output(self.layer(numeric))


class OneInput(Linear):
    def forward(self, inputs):
        return self.layer(inputs)[:, 0]


class NoArguments(Linear):
    def __init__(self):
        super().__init__()


class EvaluationSigmoid(Linear):
    def forward(self, numeric, categorical):
        logits = self.layer(numeric)[:, 0]
        return logits if self.training else logits.sigmoid()


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("EvaluationSigmoid", "returns probabilities, expected logits"),
        ("NoArguments", r"has the parameters \(\), but is called with \(config, encoding\)"),
        ("OneInput", r"forward has the parameters \(inputs\), .* \(numeric, categorical\)"),
        ("Linear", r"returned shape \(2, 2\)"),
    ],
)
def test_the_preflight_names_a_wrong_signature_or_shape(workspace, name, message):
    tables = f'[model]\nfactory = "{__name__}:{name}"\n'
    with pytest.raises(InputError, match=message):
        check_job(workspace.create_fraud_job(worker_count=1, tables=tables))


def compute_loss(finish_output):
    trainer = TorchTrainer(ModelConfig(), lambda: Linear(finish_output=finish_output))
    batch = Batch(np.ones((4, 3), np.float32), np.zeros((4, 0), np.int32), np.ones(4, np.float32))
    return trainer.compute_gradient(trainer.create_parameters(0), batch)[0]


@pytest.mark.parametrize(
    "finish_output",
    [
        lambda logits: logits[:, 0].sigmoid(),
        lambda logits: logits[:, :1].sigmoid().squeeze(1),
        lambda logits: logits.softmax(dim=1)[:, 1],
        lambda logits: logits.log_softmax(dim=1)[:, 1],
    ],
)
def test_probabilities_are_refused(finish_output):
    with pytest.raises(InputError, match="returns probabilities, expected logits"):
        compute_loss(finish_output)


def score_rows(finish_output):
    trainer = TorchTrainer(ModelConfig(), lambda: Linear(finish_output=finish_output))
    return trainer.predict(trainer.create_parameters(0), create_example_batch(create_encoding()))


@pytest.mark.parametrize(
    "finish_output",
    [
        lambda logits: logits[:, 0] if torch.is_grad_enabled() else logits[:, 0].sigmoid(),
        lambda logits: logits.detach().sigmoid_()[:, 0].double(),
        torch.no_grad(lambda logits: nn.functional.logsigmoid(logits[:, 0])),
        torch.inference_mode(lambda logits: logits.softmax(1)[:, 1].double()),
    ],
)
def test_probabilities_without_autograd_are_refused(finish_output):
    with pytest.raises(InputError, match="returns probabilities, expected logits"):
        score_rows(finish_output)


@pytest.mark.parametrize(
    "finish_output",
    [
        lambda logits: logits[:, 1].sigmoid().mul_(logits[:, 0]),
        lambda logits: logits[:, 0].sigmoid().logit(),
        lambda logits: (logits[:, 1].sigmoid_(), logits[:, 0])[1],
    ],
)
def test_inner_sigmoid_is_accepted_in_an_evaluation(finish_output):
    assert len(score_rows(finish_output)) == 2


def test_output_check_leaves_a_module_compilable():
    select_column = torch.compile(lambda logits: logits[:, 0], backend="eager", fullgraph=True)
    assert len(score_rows(select_column)) == 2


def test_a_sigmoid_gate_is_accepted():
    assert compute_loss(lambda logits: logits[:, 0] * logits[:, 1].sigmoid()) > 0


def test_onnx_graph_with_a_constant_row_count_is_refused():
    pytest.importorskip("onnxscript")
    from gradmesh.training.pytorch.onnx_export import trace_module

    module = Linear(finish_output=lambda logits: logits.reshape(len(logits), -1)[:, 0])
    with pytest.raises(InputError, match=r"only 3 rows.*shape\[0\]"):
        trace_module(module, create_encoding())


def test_onnx_graph_with_a_bounded_row_count_is_refused():
    pytest.importorskip("onnxscript")
    from gradmesh.training.pytorch.onnx_export import trace_module

    module = Linear(finish_output=lambda logits: torch.cat(logits[:, 0].split(128)))
    with pytest.raises(InputError, match="at most 127 rows"):
        trace_module(module, create_encoding())


def fill_chunks(logits):
    result = logits.new_zeros(logits.shape[0])
    for index in range(math.ceil(logits.shape[0] / 100_000)):
        rows = slice(index * 100_000, (index + 1) * 100_000)
        result[rows] = logits[rows, 0]
    return result


@pytest.mark.parametrize(
    "finish_output",
    [
        fill_chunks,
        lambda logits: torch.cat(logits[:, 0].tensor_split(2)),
        lambda logits: logits[:, 0] if logits.shape[0] % 2 else logits[:, 1],
        lambda logits: logits[:, 0] - logits[:, 0].mean(),
    ],
)
def test_onnx_graph_with_other_scores_at_another_row_count_is_refused(finish_output):
    pytest.importorskip("onnxscript")
    from gradmesh.training.pytorch.onnx_export import trace_module

    module = Linear(finish_output=finish_output)
    # Small weights change the scores by only about 1%.
    module.layer.weight.data, module.layer.bias.data = 0.1 * torch.eye(2, 3), torch.zeros(2)
    with pytest.raises(InputError, match="do not split the rows"):
        trace_module(module, create_encoding())


def test_onnx_graph_is_compared_on_negative_values_and_zeros():
    pytest.importorskip("onnxscript")
    from gradmesh.training.pytorch.onnx_export import trace_module

    module = Linear()
    module.forward = lambda numeric, _: torch.atan2(numeric[:, 0], numeric[:, 1])
    with pytest.raises(InputError, match="does not give its scores"):
        trace_module(module, create_encoding())


def test_onnx_graph_is_compared_on_outliers():
    pytest.importorskip("onnxscript")
    from gradmesh.training.pytorch.onnx_export import trace_module

    def compute_logits(numeric, _):
        return numeric[:, 0].clamp(-5, 5) if torch.compiler.is_exporting() else numeric[:, 0]

    module = Linear()
    module.forward = compute_logits
    with pytest.raises(InputError, match="does not give its scores"):
        trace_module(module, create_encoding())


def test_module_that_evaluates_only_without_autograd_is_accepted():
    def require_no_grad(logits):
        assert not torch.is_grad_enabled()
        return logits[:, 0]

    trainer = TorchTrainer(ModelConfig(), lambda: Linear(finish_output=require_no_grad))
    assert (
        len(trainer.predict(trainer.create_parameters(0), create_example_batch(create_encoding())))
        == 2
    )


def create_aliased_module():
    module = nn.Sequential(nn.Linear(2, 3), nn.Linear(3, 2))
    module[1].weight = nn.Parameter(module[0].weight.T)
    return module


@pytest.mark.parametrize(
    ("create_module", "message"),
    [
        (create_aliased_module, "share memory"),
        (lambda: nn.Linear(2, 1).double(), "'weight' is torch.float64"),
        (lambda: nn.LazyLinear(1), "uninitialized"),
        (nn.ReLU, "no floating-point parameter"),
    ],
)
def test_unsupported_module_is_refused(create_module, message):
    with pytest.raises(InputError, match=message):
        TorchTrainer(ModelConfig(), create_module)


def test_each_evaluation_of_a_merging_module_uses_its_own_parameters():
    class MergingModule(Linear):
        def train(self, mode=True):
            if mode != self.training:
                self.layer.bias.data += -1 if mode else 1
            return super().train(mode)

    trainer = TorchTrainer(ModelConfig(), lambda: MergingModule(finish_output=lambda x: x[:, 0]))
    batch = Batch(np.ones((4, 3), np.float32), np.zeros((4, 0), np.int32), np.ones(4, np.float32))
    losses = [trainer.compute_loss(np.zeros(8, np.float32), batch) for _ in range(2)]
    assert losses == pytest.approx([np.log1p(np.exp(-1))] * 2)
