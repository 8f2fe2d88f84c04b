"""A model is its floating-point tensors, so its scores must depend on no other trained one."""

from collections.abc import Callable

import torch
from torch import Tensor

from gradmesh.errors import InputError
from gradmesh.training.pytorch.flat_module import FlatModule


def copy_integer_buffers(flat_module: FlatModule) -> dict[str, Tensor]:
    """Omit BatchNorm's counter, which no evaluation reads."""
    return {
        name: buffer.clone()
        for name, buffer in flat_module.get_buffers().items()
        if not (buffer.is_floating_point() or name.endswith("num_batches_tracked"))
    }


def check_integer_buffers(
    scoring_module: FlatModule, trained: dict[str, Tensor], compute_logits: Callable[[], Tensor]
) -> None:
    """Raise InputError if `scoring_module` has other logits with the `trained` buffers."""
    initial = copy_integer_buffers(scoring_module)

    def assign_buffers(values: dict[str, Tensor]) -> None:
        buffers = scoring_module.get_buffers()
        for name, value in values.items():
            buffers[name].copy_(value)

    def evaluate_module(values: dict[str, Tensor]) -> Tensor:
        assign_buffers(values)
        scoring_module.seed_generators(0, 0)
        logits = compute_logits()
        assign_buffers(initial)
        return logits

    names = [name for name in trained if not torch.equal(trained[name], initial[name])]
    if not names:
        return
    expected, actual = evaluate_module(trained), evaluate_module(initial)
    if not torch.allclose(actual, expected, rtol=1e-3, atol=1e-3, equal_nan=True):
        raise InputError(
            f"training has changed the integer or boolean buffers {names}, and the scores depend "
            "on them, but a model has only floating-point tensors; register them as float32, and "
            "start a new job"
        )
