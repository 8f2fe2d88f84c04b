"""Relates the named tensors of a model to the parts of its gradients."""

import math

from gradmesh.layout import ParameterLayout
from gradmesh.protocol import TensorProfile, VectorLayout, create_vector_layout


def convert_layout(layout: ParameterLayout) -> VectorLayout:
    profiles = tuple(
        TensorProfile(
            math.prod(tensor.shape[:1]),
            math.prod(tensor.shape[1:]),
            is_sparse=tensor.name in layout.sparse_names,
        )
        for tensor in layout.tensors
    )
    return create_vector_layout(profiles, layout.parameter_count)


def select_dense_layout(layout: ParameterLayout) -> ParameterLayout:
    """Return the layout of `Gradient.values` and `Step.gradient`."""
    return ParameterLayout(t for t in layout.tensors if t.name not in layout.sparse_names)
