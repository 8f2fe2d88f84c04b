"""Replacements for functions whose graphs from PyTorch's exporter are slow or inexact."""

import inspect
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode


class OperatorReplacement(TorchFunctionMode):
    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        kwargs = kwargs or {}
        if func is functional.logsigmoid:
            # The exporter takes the logarithm of a sigmoid, which ONNX Runtime rounds to 0.
            return -functional.softplus(torch.neg(*args, **kwargs))
        if func is functional.embedding_bag:
            call = inspect.signature(func).bind(*args, **kwargs)
            call.apply_defaults()
            if (keys := call.arguments["input"]).dim() == 2 and keys.shape[1]:
                return _reduce_embeddings(keys, call.arguments)
        return func(*args, **kwargs)


def _reduce_embeddings(keys: Tensor, arguments: dict[str, Any]) -> Tensor:
    """The exporter's loop over the bags takes quadratic time."""
    rows = functional.embedding(
        keys, arguments["weight"], None, arguments["max_norm"], arguments["norm_type"]
    )
    if (weights := arguments["per_sample_weights"]) is not None:
        rows = rows * weights.unsqueeze(2)
    padding_index = arguments["padding_idx"]
    padding_key = -1 if padding_index is None else padding_index % len(arguments["weight"])
    is_padding = (keys == padding_key).unsqueeze(2)
    counts = (~is_padding).to(rows.dtype).sum(1)
    if arguments["mode"] == "max":
        return rows.masked_fill(is_padding, -torch.inf).amax(1).masked_fill(counts == 0, 0)
    sums = rows.masked_fill(is_padding, 0).sum(1)
    return sums / counts.clamp(min=1) if arguments["mode"] == "mean" else sums
