"""Replaced operators give the module's scores, without a loop over the rows or any output."""

import subprocess
import sys

import numpy as np
import pytest
import torch
from torch import nn

from gradmesh.training.factory import create_example_batch
from tests.training.problems import create_encoding

pytest.importorskip("onnxscript")
onnxruntime = pytest.importorskip("onnxruntime")
trace_module = pytest.importorskip("gradmesh.training.pytorch.onnx_export").trace_module


class Bag(nn.Module):
    def __init__(self, **options):
        super().__init__()
        torch.manual_seed(0)
        self.keys = nn.EmbeddingBag(3, 1, **options)

    def forward(self, numeric, categorical):
        weights = numeric[:, :1].expand_as(categorical) if self.keys.mode == "sum" else None
        bags = self.keys(categorical % 3, per_sample_weights=weights)
        return bags + nn.functional.logsigmoid(6 * numeric[:, 1:2]) / 6


def export_bag(**options):
    return trace_module(Bag(**options).eval(), create_encoding())


@pytest.mark.parametrize(
    ("mode", "padding_index"), [("mean", None), ("mean", 0), ("sum", -1), ("max", 1)]
)
def test_graph_has_the_scores_of_the_module_and_no_loop(mode, padding_index):
    model, generator = export_bag(mode=mode, padding_idx=padding_index), np.random.default_rng(0)
    assert "Loop" not in {node.op_type for node in model.graph.node}
    numeric = generator.uniform(-10, 10, (200, 3)).astype(np.float32)
    keys = generator.integers(3, size=(200, create_encoding().categorical_count), dtype=np.int32)
    session = onnxruntime.InferenceSession(model.SerializeToString())
    (scores,) = session.run(None, {"numeric": numeric, "categorical": keys})
    logits = Bag(mode=mode, padding_idx=padding_index)(torch.tensor(numeric), torch.tensor(keys))
    np.testing.assert_allclose(
        scores, logits[:, 0].detach().double().sigmoid(), rtol=3e-5, atol=1e-15
    )


def test_a_module_with_a_table_for_each_column_is_checked_and_exported():
    class Tables(nn.Module):
        def __init__(self):
            super().__init__()
            counts = [feature.bucket_count for feature in encoding.categorical_features]
            self.tables = nn.ModuleList(nn.Embedding(count, 1) for count in counts)

        def forward(self, numeric, categorical):
            offsets = encoding.list_bucket_offsets()
            return sum(t(categorical[:, i] - offsets[i]) for i, t in enumerate(self.tables))

    encoding = create_encoding()
    assert encoding.categorical_count > 1
    batch, module = create_example_batch(encoding), Tables().eval()
    logits = module(None, torch.tensor(batch.categorical).long())

    session = onnxruntime.InferenceSession(trace_module(module, encoding).SerializeToString())

    (scores,) = session.run(None, {"numeric": batch.numeric, "categorical": batch.categorical})
    np.testing.assert_allclose(scores, logits[:, 0].detach().sigmoid(), rtol=3e-5)


def test_export_prints_nothing(pytestconfig):
    command = [sys.executable, "-c", f"from {__name__} import export_bag; export_bag()"]
    result = subprocess.run(command, capture_output=True, check=True, cwd=pytestconfig.rootpath)
    assert result.stdout + result.stderr == b""
