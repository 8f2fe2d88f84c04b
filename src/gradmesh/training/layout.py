"""The types with which a `Trainer` describes its parameters."""

from gradmesh.layout import ParameterLayout, TensorSpec

__all__ = ["ParameterLayout", "TensorSpec"]
