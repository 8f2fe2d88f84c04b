"""A `Trainer` for any `nn.Module` that maps numeric and categorical inputs to logits."""

import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, partial

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch, BatchSource
from gradmesh.errors import InputError
from gradmesh.optimizers.schedule import get_peak_learning_rate
from gradmesh.optimizers.tables import MIN_SPARSE_ROW_COUNT
from gradmesh.protocol import Learner
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.layout import ParameterLayout
from gradmesh.training.objective import L2Penalty, compute_probabilities
from gradmesh.training.pytorch.flat_module import FlatModule, find_embeddings, has_gradient_hooks
from gradmesh.training.pytorch.gradients import find_row_tables
from gradmesh.training.pytorch.integer_buffers import check_integer_buffers, copy_integer_buffers
from gradmesh.training.pytorch.learner import BuiltInReplica, ModuleLearner
from gradmesh.training.pytorch.optimizers import create_job_optimizer, create_job_scheduler
from gradmesh.training.pytorch.output_check import (
    check_evaluation,
    check_logits,
    has_sigmoid_activation,
    suspend_compiler,
)
from gradmesh.training.pytorch.replica import Replica
from gradmesh.training.pytorch.sampled_backward import MIN_DENSE_SIZE, SampledBackward
from gradmesh.training.pytorch.shared_constants import SharedConstants
from gradmesh.training.signatures import check_call
from gradmesh.training.trainer import TRAINER_VERSION

OptimizerFactory = Callable[[nn.Module, TrainingConfig], Optimizer | Sequence[Optimizer]]
SchedulerFactory = Callable[[Optimizer, TrainingConfig], LRScheduler]
LossFunction = Callable[..., Tensor]

_INPUT_NAMES = ("numeric", "categorical")


class TorchTrainer:
    """Trains the module that `create_module` returns, on the device of its parameters.

    The module is called as `module(numeric, categorical)`, with float32 and int64 matrices, and
    returns one logit for each row.

    Args:
        config: Only `l2` is read. Its default is 0 here.
        create_module: Returns a new module on every call. Global generators are seeded before.
        create_optimizer: Returns one optimizer or several. The default follows [training]. It
            is gradmesh's own optimizer, unless `create_scheduler` needs one of PyTorch's.
        create_scheduler: Called for each optimizer. The scheduler takes one step for each round.
            The default follows [training].
        loss_function: Maps logits and labels to the mean loss. With `data.weight_column`, it also
            gets the keyword argument `weight`.
    """

    def __init__(
        self,
        config: ModelConfig,
        create_module: Callable[[], nn.Module],
        create_optimizer: OptimizerFactory | None = None,
        create_scheduler: SchedulerFactory | None = None,
        loss_function: LossFunction = nn.functional.binary_cross_entropy_with_logits,
    ) -> None:
        self._l2 = config.l2 or 0.0
        self._create_module = create_module
        self._has_torch_optimizer = bool(create_optimizer or create_scheduler)
        self._create_optimizer = create_optimizer or create_job_optimizer
        self._create_scheduler = create_scheduler or create_job_scheduler
        self._loss_function = loss_function
        self._has_evaluated = False
        with _seed_global_generators(0):
            flat_module = FlatModule(module := create_module().train())
        self._constants = SharedConstants(module)
        if not isinstance(module, torch.jit.ScriptModule):
            check_call(module.forward, _INPUT_NAMES, f"{type(module).__name__}.forward")
        names = find_row_tables(module)
        if not self._has_torch_optimizer:
            names = [
                name for name in names if len(module.get_parameter(name)) >= MIN_SPARSE_ROW_COUNT
            ]
        tensors = flat_module.layout.tensors
        self._layouts = {
            1: ParameterLayout(tensors, names),
            2: ParameterLayout(flat_module.list_penalized_specs(), names),
        }
        self.buffer_names = [
            t.name for i, t in enumerate(tensors) if i not in flat_module.parameters
        ]
        self.select_version(TRAINER_VERSION)

    def select_version(self, version: int) -> None:
        """Version 1 penalizes only matrices, and early stopping's average lacks their writes."""
        self._version, self.layout = version, self._layouts[version]

    def create_parameters(self, seed: int) -> FloatVector:
        return self._create_flat_module(seed).create_vector()

    def create_module(self, parameters: FloatVector) -> nn.Module:
        """Return a new module in evaluation mode."""
        flat_module = self._create_flat_module()
        flat_module.load_vector(parameters)
        return flat_module.module.eval()

    def create_learner(
        self,
        batch_source: BatchSource,
        objective_weight: float,
        config: TrainingConfig,
        has_sparse_tables: bool = True,
    ) -> Learner:
        """Return a learner with its own module."""
        # It holds the parameters of the last check, and only a validation needs it again.
        vars(self).pop("_scoring_module", None)
        flat_module = self._create_flat_module()
        if self._version > 1 and (names := self._constants.list_trained_names(flat_module.module)):
            raise InputError(
                f"each call of the factory returns the same parameter {names[0]!r}, so scoring "
                "would overwrite training; create the module inside the function, or copy it there"
            )
        flat_module.layout = (
            self.layout if has_sparse_tables else ParameterLayout(self.layout.tensors)
        )
        replica = self._create_replica(flat_module, config)
        passes = _compute_logits, self._compute_batch_loss
        arguments = batch_source, *passes, self._l2, objective_weight, config
        return ModuleLearner(
            replica,
            *arguments,
            self._create_sampled_backward(flat_module, config),
            self._check_integer_buffers if self._version > 1 else None,
        )

    def list_fixed_keys(self, config: TrainingConfig) -> tuple[str, ...]:
        """Return `Manifest.fixed_keys`."""
        if not self._has_torch_optimizer:
            return ()
        has_own_decay = self._create_scheduler is not create_job_scheduler
        keys = ["training.rounds"] if has_own_decay and not config.is_continuous else []
        doubled = replace(config, learning_rate=2 * get_peak_learning_rate(config))
        replicas = (self._create_replica(self._create_flat_module(), c) for c in (config, doubled))
        rates, doubled_rates = (replica.list_rates() for replica in replicas)
        return (*keys, "training.learning_rate") if rates == doubled_rates else tuple(keys)

    @torch.enable_grad()
    def has_sigmoid_layer(self, batch: Batch) -> bool:
        flat_module = self._create_flat_module()
        numeric = torch.tensor(batch.numeric, device=flat_module.device, requires_grad=True).clone()
        categorical = torch.tensor(batch.categorical, dtype=torch.int64, device=flat_module.device)
        # A module need not support autograd for its inputs.
        with suspend_compiler(), suppress(RuntimeError):
            return has_sigmoid_activation(flat_module.module.eval()(numeric, categorical), numeric)
        return False

    def compute_gradient(self, parameters: FloatVector, batch: Batch) -> tuple[float, FloatVector]:
        flat_module = self._scoring_module
        # A forward pass in training mode writes to buffers.
        flat_module.bind_vector(parameters.copy())
        flat_module.module.train()
        loss = self._compute_batch_loss(_compute_logits(flat_module, batch), batch)
        torch.autograd.backward(loss)
        penalty, gradient = L2Penalty(self.layout, self._l2).compute_gradient(parameters)
        views = flat_module.split_tensor(torch.from_numpy(gradient))
        for tensor, view in zip(flat_module.get_tensors(), views, strict=True):
            if tensor.grad is not None:
                view += tensor.grad.cpu()
                tensor.grad = None
        return loss.item() + penalty, gradient

    def compute_loss(self, parameters: FloatVector, batch: Batch) -> float:
        """Return `loss_function` in evaluation mode, without the regularizer."""
        logits = self._evaluate_module(parameters, batch)
        return float(self._compute_batch_loss(logits, batch))

    def predict(self, parameters: FloatVector, batch: Batch) -> FloatVector:
        return compute_probabilities(self._evaluate_module(parameters, batch).cpu().numpy())

    @torch.no_grad()
    def _evaluate_module(self, parameters: FloatVector, batch: Batch) -> Tensor:
        flat_module = self._scoring_module
        flat_module.bind_vector(parameters)
        flat_module.module.eval()
        try:
            if not self._has_evaluated:
                rows = Batch(batch.numeric[:2], batch.categorical[:2], batch.labels)
                check_evaluation(flat_module.module, lambda: _compute_logits(flat_module, rows))
                self._has_evaluated = len(batch.numeric) > 0
            # TorchScript can reuse the differentiable graph of that check despite `no_grad`.
            return _compute_logits(flat_module, batch).detach().float()
        finally:
            # `eval` may merge or cache weights, which must not outlast these `parameters`.
            flat_module.module.train()

    def _check_integer_buffers(self, flat_module: FlatModule, batch: Batch) -> None:
        if trained := copy_integer_buffers(flat_module):
            check_integer_buffers(
                self._scoring_module,
                trained,
                lambda: self._evaluate_module(flat_module.create_vector(), batch),
            )

    @cached_property
    def _scoring_module(self) -> FlatModule:
        return self._create_flat_module()

    def _create_flat_module(self, seed: int = 0) -> FlatModule:
        """Tensors outside the vector, such as random integer buffers, always come from seed 0."""
        with _seed_global_generators(seed):
            module = self._create_module()
        self._constants.replace_constants(module)
        return FlatModule(module.train())

    def _create_replica(self, flat_module: FlatModule, config: TrainingConfig) -> Replica:
        if config.seed:
            flat_module.load_vector(self.create_parameters(config.seed))
        if not self._has_torch_optimizer:
            return BuiltInReplica(flat_module, config, self._l2, self._version)
        created = self._create_optimizer(flat_module.module, config)
        optimizers = [created] if isinstance(created, Optimizer) else created
        interval = 1 if self._create_scheduler is create_job_scheduler else config.scheduler_rounds
        lengths = replace(config, rounds=-(-config.rounds // interval))
        schedulers = [self._create_scheduler(optimizer, lengths) for optimizer in optimizers]
        return Replica(flat_module, optimizers, schedulers, config.rounds, interval)

    def _create_sampled_backward(
        self, flat_module: FlatModule, config: TrainingConfig
    ) -> SampledBackward | None:
        """A second forward pass could change buffers, and another loss may read activations."""
        has_log_loss = self._loss_function is nn.functional.binary_cross_entropy_with_logits
        if self._has_torch_optimizer or not has_log_loss or flat_module.get_buffers():
            return None
        embeddings = find_embeddings(flat_module.module)
        # These need not be linear in the rows' gradients, so a sample would be biased.
        has_hooks = any(map(has_gradient_hooks, flat_module.parameters.values()))
        if has_hooks or any(embedding.scale_grad_by_freq for embedding in embeddings):
            return None
        tables = {embedding.weight for embedding in embeddings}
        size = sum(item.numel() for item in set(flat_module.parameters.values()) - tables)
        if not config.sampling_variance or size < MIN_DENSE_SIZE:
            return None
        compute_logits = partial(_compute_logits, flat_module)
        return SampledBackward(flat_module.module, compute_logits, config.sampling_variance)

    def _compute_batch_loss(self, logits: Tensor, batch: Batch) -> Tensor:
        labels = torch.tensor(batch.labels, device=logits.device)
        if batch.weights is None:
            return self._loss_function(logits, labels)
        weights = torch.tensor(batch.weights, device=logits.device)
        try:
            return self._loss_function(logits, labels, weight=weights)
        except TypeError as error:
            raise InputError(
                f"data.weight_column needs a loss_function(logits, labels, weight): {error}"
            ) from error


@contextmanager
def _seed_global_generators(seed: int) -> Iterator[None]:
    """Every worker must create the same initial model."""
    python_state, numpy_state = random.getstate(), np.random.get_state()
    try:
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            random.seed(seed)
            np.random.seed(seed % 2**32)
            yield
    finally:
        random.setstate(python_state)
        np.random.set_state(numpy_state)


def _compute_logits(flat_module: FlatModule, batch: Batch) -> Tensor:
    numeric = torch.tensor(batch.numeric, device=flat_module.device)
    categorical = torch.tensor(batch.categorical, dtype=torch.int64, device=flat_module.device)
    logits: Tensor = flat_module.module(numeric, categorical)
    row_count = len(numeric)
    # `squeeze()` makes a scalar of one row.
    if (logits.shape or (1,)) not in ((row_count,), (row_count, 1)):
        raise InputError(
            f"{type(flat_module.module).__name__}.forward returned shape {tuple(logits.shape)}, "
            f"expected ({row_count},) or ({row_count}, 1); return one logit for each row"
        )
    check_logits(flat_module.module, logits)
    return logits.reshape(row_count)
