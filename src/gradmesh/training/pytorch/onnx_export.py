"""The ONNX graph of `TorchTrainer.predict`, traced by PyTorch's exporter."""

import logging
import warnings
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import numpy as np
import onnxruntime
import torch
from numpy.typing import NDArray
from onnx import ModelProto, TensorProto
from torch import Tensor, nn

from gradmesh.data.encoding import TIMESTAMP_PERIODS_SECONDS, FeatureEncoding
from gradmesh.errors import GradmeshError, InputError
from gradmesh.training.pytorch.onnx_operators import OperatorReplacement

# The exporter takes a dimension of size 0 or 1 for a constant.
_EXAMPLE_ROW_COUNT = 3
_MIN_TORCH_VERSION = "2.9"
# Higher limits come from the index types of kernels, and do not change the scores.
_MIN_ROW_COUNT_LIMIT = 1 << 24
_TESTED_ROW_COUNTS = (1, 2, 4, 5, 6, 1000, 4099)
_ZERO_FRACTION = _OUTLIER_FRACTION = 0.1
_UNCLIPPED_MAGNITUDE = 10.0
_EXPORTER_LOGGERS = ("torch.onnx", "onnxscript", "onnx_ir")
_FATAL_SEVERITY = 4
_AUTOCAST_REMEDY = "pass enabled=self.training to torch.autocast"
_SCORE_TOLERANCE, _HALF_PRECISION_TOLERANCE = 0.002, 0.05
# A row can be at a discontinuity of the module.
_MAX_MISMATCH_FRACTION = 0.002


class _ScoringModule(nn.Module):
    """Gives a module the inputs and the output of the built-in models' graphs."""

    def __init__(self, module: nn.Module, encoding: FeatureEncoding) -> None:
        super().__init__()
        self.module = module
        self._first_buckets = encoding.list_bucket_offsets()

    def forward(self, numeric: Tensor, categorical: Tensor) -> Tensor:
        # The graphs of some layers, such as EmbeddingBag, fail on 0 rows. They get one more.
        numeric = torch.cat([numeric, numeric.new_zeros(1, numeric.shape[1])])
        categorical = torch.cat([categorical, categorical.new_tensor([self._first_buckets])]).long()
        with OperatorReplacement():
            logits: Tensor = self.module(numeric, categorical)
        return logits.reshape(-1)[:-1].double().sigmoid()


@contextmanager
def _suppress_messages() -> Iterator[None]:
    """The exporter's warnings concern its own internals, and the graph is tested afterwards."""
    with warnings.catch_warnings(action="ignore"), ExitStack() as stack:
        for logger in map(logging.getLogger, _EXPORTER_LOGGERS):
            stack.callback(logger.setLevel, logger.level)
            logger.setLevel(logging.ERROR)
        yield


@_suppress_messages()
def trace_module(module: nn.Module, encoding: FeatureEncoding) -> ModelProto:
    if torch.__version__ < _MIN_TORCH_VERSION:
        raise InputError(
            f"ONNX export needs PyTorch {_MIN_TORCH_VERSION} or later, and {torch.__version__} is "
            "installed; upgrade it, or export to .safetensors"
        )
    inputs = (
        torch.zeros(_EXAMPLE_ROW_COUNT, encoding.numeric_count),
        torch.tensor([encoding.list_bucket_offsets()] * _EXAMPLE_ROW_COUNT, dtype=torch.int32),
    )
    row_count = torch.export.Dim("row_count")
    try:
        program = torch.onnx.export(
            _ScoringModule(module, encoding).cpu().eval(),
            inputs,
            input_names=["numeric", "categorical"],
            output_names=["score"],
            dynamic_shapes=[{0: row_count}] * len(inputs),
            dynamo=True,
            verbose=False,
        )
    except torch.onnx.OnnxExporterError as error:
        raise GradmeshError(
            f"PyTorch cannot export {type(module).__name__} to ONNX; change its forward method, or "
            f"export to .safetensors: {error}"
        ) from error
    assert program is not None
    model = program.model_proto
    # The exporter replaces a dynamic dimension that the module reads as an int with a constant.
    if any(value.type.tensor_type.shape.dim[0].dim_value for value in model.graph.input):
        raise InputError(
            f"the ONNX graph of {type(module).__name__} would accept only {_EXAMPLE_ROW_COUNT} "
            "rows; in its forward method, write tensor.shape[0] instead of len(tensor), and do not "
            "loop over rows"
        )
    # The graph has as many chunks of a split as the example, and omits the rows after them.
    exported = program.exported_program
    assert exported is not None
    (numeric,) = exported.graph.find_nodes(op="placeholder", target="numeric")
    max_row_count = exported.range_constraints[numeric.meta["val"].shape[0].node.expr].upper
    if max_row_count < _MIN_ROW_COUNT_LIMIT:
        raise _create_row_error(module, f"would score at most {max_row_count} rows")
    # The exporter does not record every condition on the row count, and no test has so many rows.
    for node in exported.graph.find_nodes(op="call_function", target=torch.ops.aten.slice.Tensor):
        arguments: list[Any] = [*node.args, None, None, None]
        source, dimension, _, end = arguments[:4]
        is_long = isinstance(end, int) and _TESTED_ROW_COUNTS[-2] < end < _MIN_ROW_COUNT_LIMIT
        if is_long and isinstance(source.meta["val"].shape[dimension], torch.SymInt):
            raise _create_row_error(module, f"would have a fixed chunk that ends at row {end}")
    value_types = {item.type.tensor_type.elem_type for item in model.graph.value_info}
    if TensorProto.BFLOAT16 in value_types:
        raise InputError(
            f"{type(module).__name__} computes in bfloat16, which ONNX Runtime cannot load on a "
            f"CPU; {_AUTOCAST_REMEDY}, or export to .safetensors"
        )
    _compare_scores(model, module, encoding, TensorProto.FLOAT16 in value_types)
    return model


@torch.no_grad()
def _compare_scores(
    model: ModelProto, module: nn.Module, encoding: FeatureEncoding, is_half: bool
) -> None:
    tolerance = _HALF_PRECISION_TOLERANCE if is_half else _SCORE_TOLERANCE
    session, generator = None, np.random.default_rng(0)
    options = onnxruntime.SessionOptions()
    options.log_severity_level = _FATAL_SEVERITY
    for row_count in _TESTED_ROW_COUNTS:
        numeric, categorical = _generate_rows(encoding, row_count, generator)
        logits = module(torch.tensor(numeric), torch.tensor(categorical).long())
        expected = logits.reshape(-1).double().sigmoid().numpy()
        try:
            session = session or onnxruntime.InferenceSession(model.SerializeToString(), options)
            (scores,) = session.run(None, {"numeric": numeric, "categorical": categorical})
        # The errors of ONNX Runtime have no other common base.
        except Exception as error:
            # The exporter omits the cast to float16 after some layers, such as BatchNorm.
            remedy = _AUTOCAST_REMEDY if is_half else "change its forward method"
            raise GradmeshError(
                f"ONNX Runtime cannot run the graph of {type(module).__name__} on {row_count} "
                f"rows; {remedy}, or export to .safetensors: {error}"
            ) from error
        if scores.shape != expected.shape or (
            np.mean(~np.isclose(scores, expected, tolerance, 1e-12, equal_nan=True))
            > _MAX_MISMATCH_FRACTION
        ):
            raise _create_row_error(module, f"does not give its scores for {row_count} rows")


def _generate_rows(
    encoding: FeatureEncoding, row_count: int, generator: np.random.Generator
) -> tuple[NDArray[np.float32], NDArray[np.int32]]:
    """Return valid inputs with both signs, exact zeros, outliers and all keys."""
    numeric = generator.uniform(-1, 1, (row_count, encoding.numeric_count)).astype(np.float32)
    numeric[generator.random(numeric.shape) < _ZERO_FRACTION] = 0
    stop, phase_count = 0, 2 * len(TIMESTAMP_PERIODS_SECONDS)
    layout = [(1, item.has_null_indicator) for item in encoding.numeric_features]
    layout += [(phase_count, item.has_null_indicator) for item in encoding.timestamp_features]
    for width, has_null_indicator in layout:
        if width == 1:
            is_outlier = generator.random(row_count) < _OUTLIER_FRACTION
            numeric[is_outlier, stop] *= encoding.clip_limit or _UNCLIPPED_MAGNITUDE
        stop += width
        if has_null_indicator:
            numeric[:, stop], stop = numeric[:, stop] > 0, stop + 1
    counts = np.array([feature.bucket_count for feature in encoding.categorical_features], int)
    keys = counts.cumsum() - counts + generator.integers(counts, size=(row_count, len(counts)))
    return numeric, keys.astype(np.int32)


def _create_row_error(module: nn.Module, problem: str) -> InputError:
    return InputError(
        f"the ONNX graph of {type(module).__name__} {problem}; in its forward method, do not split "
        "the rows, combine them, branch on their number or draw random numbers unless "
        "self.training is set. Otherwise PyTorch exports one of its operators wrongly"
    )
