"""The ONNX graphs of `LogisticTrainer.predict` and `MlpTrainer.predict`.

The inputs are encoded rows, because ONNX has no operator for the hash of categorical keys.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray
from onnx import ModelProto, NodeProto, TensorProto, helper, numpy_helper

from gradmesh.arrays import FloatVector
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.config import ModelConfig

# Both are old enough for every maintained runtime.
_OPSET_VERSION = 13
_IR_VERSION = 7


class _GraphBuilder:
    def __init__(self) -> None:
        self.nodes: list[NodeProto] = []
        self.constants: list[TensorProto] = []

    def add_node(self, operator: str, *inputs: str | NDArray[Any], **attributes: Any) -> str:
        """Return the name of the output. An array among `inputs` becomes a constant."""
        names = [item if isinstance(item, str) else self._add_constant(item) for item in inputs]
        output = f"{operator.lower()}_{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, names, [output], **attributes))
        return output

    def _add_constant(self, values: NDArray[Any]) -> str:
        self.constants.append(numpy_helper.from_array(values, f"constant_{len(self.constants)}"))
        return self.constants[-1].name


def create_onnx_model(
    config: ModelConfig,
    encoding: FeatureEncoding,
    tensors: Mapping[str, FloatVector],
) -> ModelProto:
    builder = _GraphBuilder()
    tensors = {name: tensor.astype(np.float32, copy=False) for name, tensor in tensors.items()}
    if config.kind == "mlp":
        table, *dense = tensors.values()
    else:
        # Logistic regression is one layer over embeddings of size 1, whose weights are all 1.
        numeric, categorical, bias = tensors.values()
        weight = np.append(numeric, np.ones(encoding.categorical_count, np.float32))
        table, dense = categorical[:, None], [weight[:, None], bias]
    features = ["numeric"] if encoding.numeric_count else []
    if encoding.categorical_count:
        features.append(
            builder.add_node("Flatten", builder.add_node("Gather", table, "categorical"))
        )
    values = builder.add_node("Concat", *features, axis=1)
    for index in range(0, len(dense), 2):
        values = builder.add_node("Relu", values) if index else values
        values = builder.add_node("Gemm", values, *dense[index : index + 2])
    logits = builder.add_node("Squeeze", values, np.array([1], np.int64))
    logits = builder.add_node("Cast", logits, to=TensorProto.DOUBLE)
    builder.nodes.append(helper.make_node("Sigmoid", [logits], ["score"]))
    inputs = [
        helper.make_tensor_value_info(name, data_type, ["row_count", column_count])
        for name, data_type, column_count in (
            ("numeric", TensorProto.FLOAT, encoding.numeric_count),
            ("categorical", TensorProto.INT32, encoding.categorical_count),
        )
    ]
    output = helper.make_tensor_value_info("score", TensorProto.DOUBLE, ["row_count"])
    return helper.make_model(
        helper.make_graph(builder.nodes, config.kind, inputs, [output], builder.constants),
        producer_name="gradmesh",
        opset_imports=[helper.make_opsetid("", _OPSET_VERSION)],
        ir_version=_IR_VERSION,
    )
