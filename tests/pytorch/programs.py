"""Training programs that run unchanged on a `MeshOptimizer` and on `PlainOptimizer`."""

import copy
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from types import SimpleNamespace

import numpy as np
import torch
from torch import nn
from torch.optim import SGD, Adagrad, Adam, AdamW, SparseAdam, lr_scheduler
from torch.utils.data import DataLoader

ROUND_COUNT = 30
_SEED_LOCK = threading.Lock()


class Network(nn.Module):
    def __init__(self, **table_options):
        super().__init__()
        self.first, self.last = nn.Linear(4, 6), nn.Linear(6, 1)
        self.table = nn.Embedding(200, 6, **table_options)
        self.rare = nn.Parameter(torch.ones(1))
        self.register_buffer("mean", torch.zeros(4))
        self.register_buffer("batch_count", torch.tensor(0))

    def forward(self, inputs, keys):
        self.mean.lerp_(inputs.mean(0), 0.1)
        self.batch_count += 1
        return self.last((self.first(inputs) + self.table(keys)).tanh())


def create_batch(index, position):
    generator = torch.Generator().manual_seed(1000 * index + position)
    inputs, keys = (
        torch.randn(8, 4, generator=generator),
        torch.randint(200, [8], generator=generator),
    )
    return inputs, keys, inputs.sum(1, keepdim=True).sin() + index % 3 / 10


def do_nothing(*_):
    pass


def run_step(loop):
    loop.loss.backward()
    loop.mesh.step()


@dataclass
class Program:
    """Each function gets the loop's variables. `wrap_optimizer` has `MeshOptimizer`'s keywords."""

    create_optimizer: Callable = lambda module: AdamW(module.parameters(), 0.05, eps=1e-4)
    create_scheduler: Callable = lambda optimizer: ()
    run_setup: Callable = do_nothing
    clear_gradients: Callable = lambda loop: loop.module.zero_grad()
    run_before: Callable = do_nothing
    run_step: Callable = run_step
    run_after: Callable = do_nothing
    run_at_end: Callable = do_nothing
    table_options: dict | None = None
    has_loop_state: bool = False
    is_finished: Callable = lambda loop: loop.mesh.is_finished
    uses_loader: bool = True
    max_gradient_norm: float | None = None

    def run(self, wrap_optimizer, read_batch, row_count=1000):
        with _SEED_LOCK:
            torch.default_generator.manual_seed(0)
            module = Network(**self.table_options or {})
        optimizers = self.create_optimizer(module)
        optimizer = optimizers[0] if isinstance(optimizers, list) else optimizers
        loop = SimpleNamespace(module=module, optimizer=optimizer, state={"count": 0})
        loop.weight, loop.group = module.first.weight, optimizer.param_groups[0]
        self.run_setup(loop)
        with wrap_optimizer(
            module=module,
            optimizer=optimizers,
            scheduler=self.create_scheduler(optimizer),
            max_gradient_norm=self.max_gradient_norm,
            loop_state=loop.state if self.has_loop_state else None,
        ) as loop.mesh:
            batches = loop.mesh.iterate_batches(DataLoader(range(row_count), None))
            uses_loader = self.uses_loader or not row_count
            for _ in batches if uses_loader else iter(lambda: self.is_finished(loop), True):
                self.clear_gradients(loop)
                self.run_before(loop)
                inputs, keys, labels = read_batch(position := loop.mesh._round)
                loop.loss = (module(inputs, keys) - labels).square().mean()
                loop.loss += module.rare.sum() if position == 2 else 0
                self.run_step(loop)
                self.run_after(loop)
        self.run_at_end(loop)
        return torch.cat([tensor.ravel() for tensor in module.state_dict().values()])

    def compute_plain_result(self, contributors):
        """Train in one process, on the batches of the workers in `contributors[position]`."""

        def read_batch(position):
            batches = [create_batch(index, position) for index in contributors[position]]
            return map(torch.cat, zip(*batches, strict=True))

        return self.run(PlainOptimizer, read_batch)


class PlainOptimizer:
    def __init__(self, module, optimizer, scheduler, max_gradient_norm, loop_state):
        self.module, self.scheduler, self.max_norm = module, scheduler, max_gradient_norm
        self.optimizers = optimizer if isinstance(optimizer, list) else [optimizer]
        self._round = 0

    round = property(lambda self: self._round)
    is_finished = property(lambda self: self._round == ROUND_COUNT)
    param_groups = property(lambda self: self.optimizers[0].param_groups)

    def __enter__(self):
        return self

    __exit__ = do_nothing

    def iterate_batches(self, loader):
        return range(ROUND_COUNT)

    def step(self):
        table = self.module.table.weight
        if table.grad.is_sparse and not isinstance(self.optimizers[-1], SparseAdam):
            table.grad = table.grad.to_dense()
        if self.max_norm:
            nn.utils.clip_grad_norm_(self.module.parameters(), self.max_norm)
        torch.default_generator.manual_seed(hash((-1, self._round)))
        for item in [*self.optimizers, self.scheduler] if self.scheduler else self.optimizers:
            item.step()
        self._round += 1


def set_rate(loop, rate):
    loop.optimizer.param_groups[0]["lr"] = rate


def scale_rate(loop, factor=0.5):
    loop.optimizer.param_groups[0]["lr"] *= factor


def increment_count(loop):
    loop.state["count"] += 1
    return loop.state["count"]


def catch_up_with_milestones(loop):
    while loop.state["count"] < sum(loop.mesh.round >= item for item in (5, 16, 22)):
        scale_rate(loop)
        increment_count(loop)


def assign_rate_of_new_epoch(loop):
    if loop.state.setdefault("epoch", epoch := loop.mesh.round // 4) != epoch:
        loop.state["epoch"] = epoch
        set_rate(loop, 0.05 / (1 + epoch))


def add_group(loop):
    if loop.mesh.round >= 10 and len(loop.optimizer.param_groups) == 1:
        loop.optimizer.add_param_group({"params": loop.module.first.parameters(), "lr": 0.01})


def add_group_once(loop):
    if loop.mesh.round >= 10 and not loop.state["count"]:
        loop.optimizer.add_param_group({"params": [loop.weight.requires_grad_()]})
        increment_count(loop)


def clamp_weight(loop):
    loop.weight.data.clamp_(-0.3, 0.3)


def add_hook(run_hook):
    return lambda loop: loop.optimizer.register_step_post_hook(lambda *_: run_hook(loop))


def add_late_hook(loop):
    if loop.mesh.round >= 10 and increment_count(loop) == 1:
        add_hook(lambda _: loop.mesh.round >= 10 and clamp_weight(loop))(loop)


def add_view_hook(loop):
    view = loop.weight.detach().numpy()
    add_hook(lambda _: view.clip(-0.3, 0.3, out=view))(loop)


def add_mask_hook(loop):
    def mask_gradient(*_):
        loop.weight.grad *= cache.setdefault("mask", loop.weight != 0)

    loop.weight.data[0], cache = 0, {}
    loop.optimizer.register_step_pre_hook(mask_gradient)


def shrink_by_count(loop):
    loop.weight.data.mul_(1 - 0.1 / increment_count(loop))


def zero_gradient_data(loop):
    for parameter in loop.module.parameters():
        if parameter.grad is not None:
            parameter.grad.data.zero_()


def create_scaled_step(unscaled_name):
    def run_scaled_step(loop):
        scaler = vars(loop).setdefault("scaler", torch.amp.GradScaler("cpu"))
        scaler.scale(loop.loss).backward()
        is_plain = isinstance(loop.mesh, PlainOptimizer)
        scaler.unscale_(loop.mesh if is_plain else getattr(loop, unscaled_name))
        scaler.step(loop.mesh)
        scaler.update()

    return run_scaled_step


def add_own_scheduler(loop):
    loop.state["scheduler"] = lr_scheduler.CosineAnnealingLR(loop.optimizer, ROUND_COUNT)


def step_table_in_backward(loop):
    optimizer = Adagrad(loop.module.table.parameters(), 0.1)
    loop.module.table.weight.register_post_accumulate_grad_hook(lambda _: optimizer.step())


class AveragingSgd(SGD):
    def step(self):
        super().step()
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            state.setdefault("average", parameter.data.clone()).lerp_(parameter.data, 0.1)

    def eval(self):
        for parameter, state in self.state.items():
            parameter.data.copy_(state["average"])


class TimedSgd(SGD):
    count = 0

    def step(self):
        super().step()
        self.count, self.seconds = self.count + 1, time.perf_counter()
        for parameter in self.param_groups[0]["params"]:
            parameter.logged_norm = parameter.data.mul_(1 - 0.1 / self.count).norm().item()


def create_sgd(module):
    return SGD(module.parameters(), 0.05, 0.9)


def create_head_optimizer(module):
    return AdamW(module.last.parameters(), 0.05, eps=1e-4)


def create_cosine_scheduler(optimizer):
    return lr_scheduler.CosineAnnealingLR(optimizer, ROUND_COUNT)


def create_sequential_scheduler(optimizer):
    parts = [lr_scheduler.LinearLR(optimizer), lr_scheduler.LambdaLR(optimizer, lambda x: 0.9**x)]
    return lr_scheduler.SequentialLR(optimizer, parts, [12])


SPARSE = {"sparse": True}
# Without `loop_state`, these must be refused wherever a fault would change their result.
COUNTER_OPTIONS = {
    "periodic_edit": {"run_before": lambda loop: increment_count(loop) % 6 or scale_rate(loop)},
    "late_edit": {"run_after": lambda loop: increment_count(loop) % 9 or scale_rate(loop)},
    "assigned_rate": {"run_before": lambda loop: set_rate(loop, 0.05 / increment_count(loop))},
    "staged_rate": {
        "run_before": lambda loop: set_rate(loop, 0.05 / (1 + increment_count(loop) // 12))
    },
    "counting_hook": {"run_setup": add_hook(shrink_by_count)},
    "own_scheduler": {
        "run_setup": add_own_scheduler,
        "run_after": lambda loop: loop.state["scheduler"].step(),
    },
}
PROGRAMS = {
    "cosine": Program(create_scheduler=create_cosine_scheduler),
    "fused_one_cycle": Program(
        lambda module: AdamW(module.parameters(), eps=1e-4, fused=True),
        lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.05, ROUND_COUNT),
    ),
    "sequential": Program(create_scheduler=create_sequential_scheduler),
    "max_gradient_norm": Program(create_sgd, max_gradient_norm=0.1),
    "sparse_adam": Program(
        lambda m: [Adam(m.last.parameters(), 0.05), SparseAdam([m.table.weight], 0.05, eps=1e-4)],
        table_options=SPARSE,
    ),
    "sparse_adamw": Program(table_options=SPARSE),
    "sparse_clipped_sgd": Program(
        lambda module: SGD(module.parameters(), 0.5), table_options=SPARSE, max_gradient_norm=0.1
    ),
    "max_norm": Program(table_options={"max_norm": 2.0}),
    "rate_of_round": Program(run_before=lambda loop: set_rate(loop, 0.05 / (1 + loop.mesh.round))),
    "held_group": Program(run_before=lambda loop: loop.group.update(lr=0.9**loop.mesh.round / 20)),
    "multiplied_rate": Program(run_after=lambda loop: scale_rate(loop, 0.95)),
    "edit_before_step": Program(
        run_before=lambda loop: loop.mesh.round in (10, 19) and scale_rate(loop)
    ),
    "edit_after_step": Program(
        run_after=lambda loop: loop.mesh.round in (16, 21) and scale_rate(loop), uses_loader=False
    ),
    "catch_up_before_step": Program(
        create_scheduler=create_cosine_scheduler, run_before=catch_up_with_milestones
    ),
    "catch_up_after_step": Program(run_after=catch_up_with_milestones),
    "stored_epoch": Program(run_before=assign_rate_of_new_epoch),
    "added_group": Program(create_head_optimizer, run_before=add_group),
    "group_added_once": Program(
        create_head_optimizer,
        lambda optimizer: lr_scheduler.MultiStepLR(optimizer, [14, 25]),
        run_setup=lambda loop: loop.weight.requires_grad_(False),
        run_before=add_group_once,
    ),
    "requires_grad": Program(
        run_before=lambda loop: loop.weight.requires_grad_(not 10 <= loop.mesh.round < 20)
    ),
    "set_to_none": Program(clear_gradients=lambda loop: loop.module.zero_grad(False)),
    "zeroed_data": Program(clear_gradients=zero_gradient_data),
    "unscaled_mesh": Program(create_sgd, run_step=create_scaled_step("mesh")),
    "unscaled_optimizer": Program(create_sgd, run_step=create_scaled_step("optimizer")),
    "copies": Program(run_after=lambda loop: copy.deepcopy([loop.module, loop.optimizer.state])),
    "eval_after_loop": Program(
        lambda module: AveragingSgd(module.parameters(), 0.05),
        run_at_end=lambda loop: loop.optimizer.eval(),
    ),
    "attributes": Program(lambda module: TimedSgd(module.parameters(), 0.05)),
    "view_hook": Program(run_setup=add_view_hook),
    "mask_hook": Program(run_setup=add_mask_hook),
    "late_hook": Program(run_before=add_late_hook),
    "random_hook": Program(
        run_setup=add_hook(lambda loop: loop.weight.data.add_(torch.randn(4) / 99))
    ),
    "reloaded_state": Program(
        run_before=lambda loop: (
            loop.mesh.round % 4 or loop.optimizer.load_state_dict(loop.optimizer.state_dict())
        )
    ),
    "cleared_state": Program(
        run_before=lambda loop: loop.mesh.round in (10, 17) and loop.optimizer.state.clear()
    ),
    "clamp_after_step": Program(run_after=clamp_weight, uses_loader=False),
    "decay_before_step": Program(run_before=lambda loop: loop.weight.data.mul_(0.98)),
    "clamped_table": Program(
        lambda module: SGD(module.parameters(), 0.2),
        run_setup=lambda loop: loop.module.table.weight.data.clamp_(-2, 2),
        run_before=lambda loop: loop.module.table.weight.data.clamp_(-2, 2),
        table_options=SPARSE,
    ),
    **{name: Program(**options, has_loop_state=True) for name, options in COUNTER_OPTIONS.items()},
}
COUNTER_PROGRAMS = {name: Program(**options) for name, options in COUNTER_OPTIONS.items()}
# These read `round`, and their counters have no effect in the first 11 rounds.
LATE_COUNTER_PROGRAMS = {
    name: Program(
        run_before=lambda loop, run_effect=run_effect: (
            loop.mesh.round >= 0 and increment_count(loop) == 12 and run_effect(loop)
        )
    )
    for name, run_effect in {
        "rate": scale_rate,
        "frozen_weight": lambda loop: loop.weight.requires_grad_(False),
        "write": lambda loop: loop.weight.data.mul_(0.9).numel(),
        "cleared_state": lambda loop: loop.optimizer.state.clear(),
    }.items()
}


def add_own_random_number(loop):
    """Each worker has another sequence, as without a seed."""
    generator = vars(loop).setdefault("generator", np.random.default_rng(loop.mesh.worker_index))
    loop.weight.data.add_(generator.random())


DIVERGING_PROGRAMS = {
    "unseeded_hook": Program(run_setup=add_hook(add_own_random_number)),
    "step_in_backward": Program(create_head_optimizer, run_setup=step_table_in_backward),
}
