"""The PyTorch equivalents of the optimizer and the schedule of a [training] table."""

import torch
from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LambdaLR, LRScheduler

from gradmesh.optimizers import compute_width_factor
from gradmesh.optimizers.schedule import compute_schedule_factor, get_peak_learning_rate
from gradmesh.training.config import TrainingConfig
from gradmesh.training.pytorch.flat_module import find_sparse_tables


def create_job_optimizer(
    module: nn.Module, config: TrainingConfig, table_rate_factor: float = 1.0
) -> Optimizer:
    """Return the fused optimizer that `config` names. "adamw" decays only matrices.

    Args:
        table_rate_factor: Multiplies the learning rate of sparse tables, which take only one step a
            round. A large factor shortens training (journal/sparse-tables.md), but a safe one
            depends on the table's initial scale, so the default is 1.
    """
    tables = find_sparse_tables(module)
    members: dict[tuple[float, float], list[nn.Parameter]] = {}
    for parameter in module.parameters():
        if parameter.requires_grad:
            factor = table_rate_factor if parameter in tables else 1.0
            is_decayed = config.optimizer == "adamw" and parameter.dim() > 1
            members.setdefault((factor, config.weight_decay * is_decayed), []).append(parameter)
    shapes = [tuple(parameter.shape) for group in members.values() for parameter in group]
    learning_rate = get_peak_learning_rate(config) * compute_width_factor(config, shapes)
    groups = [
        {"params": parameters, "lr": factor * learning_rate, "weight_decay": decay}
        for (factor, decay), parameters in members.items()
    ]
    if config.optimizer in ("sgd", "momentum"):
        momentum = config.momentum if config.optimizer == "momentum" else 0.0
        return torch.optim.SGD(groups, learning_rate, momentum=momentum, dampening=momentum)
    return torch.optim.AdamW(
        groups,
        learning_rate,
        betas=(config.momentum, config.beta2),
        eps=config.epsilon,
        fused=True,
    )


def create_job_scheduler(optimizer: Optimizer, config: TrainingConfig) -> LRScheduler:
    """Return the warm-up and decay of `config`, relative to the learning rates of `optimizer`."""
    return LambdaLR(optimizer, lambda index: compute_schedule_factor(config, index))
