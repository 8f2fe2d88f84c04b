"""The PyTorch equivalents of the optimizer and the schedule of a [training] table."""

import torch
from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LambdaLR, LRScheduler

from gradmesh.training.config import TrainingConfig
from gradmesh.training.schedule import compute_schedule_factor, get_peak_learning_rate


def create_job_optimizer(module: nn.Module, config: TrainingConfig) -> Optimizer:
    """Return the fused optimizer that `config` names. "adamw" decays only matrices."""
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    learning_rate = get_peak_learning_rate(config)
    if config.optimizer in ("sgd", "momentum"):
        momentum = config.momentum if config.optimizer == "momentum" else 0.0
        return torch.optim.SGD(parameters, learning_rate, momentum=momentum, dampening=momentum)
    groups: dict[float, list[nn.Parameter]] = {}
    for parameter in parameters:
        is_decayed = config.optimizer == "adamw" and parameter.dim() > 1
        groups.setdefault(config.weight_decay * is_decayed, []).append(parameter)
    return torch.optim.AdamW(
        [{"params": members, "weight_decay": decay} for decay, members in groups.items()],
        learning_rate,
        betas=(config.momentum, config.beta2),
        eps=config.epsilon,
        fused=True,
    )


def create_job_scheduler(optimizer: Optimizer, config: TrainingConfig) -> LRScheduler:
    """Return the warm-up and decay of `config`, relative to the learning rates of `optimizer`."""
    return LambdaLR(optimizer, lambda index: compute_schedule_factor(config, index))
