"""A job applies the rates of plain PyTorch, whichever rounds its loop skips or repeats."""

from itertools import product

import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import (
    CosineAnnealingLR,
    ExponentialLR,
    LambdaLR,
    LRScheduler,
    MultiStepLR,
)

from gradmesh.errors import InputError
from gradmesh.training.pytorch.schedule import MAX_EDIT_COUNT
from tests.pytorch.single_loop import SingleLoop

ROUND_COUNT = 30


class WarmupScheduler(LRScheduler):
    def __init__(self, optimizer):
        self.after_scheduler = ExponentialLR(optimizer, 0.9)
        super().__init__(optimizer)

    def get_lr(self):
        return [rate * (self.last_epoch + 1) / 3 for rate in self.base_lrs]

    def step(self):
        if self.last_epoch < 2:
            super().step()
        else:
            self.after_scheduler.step()


SCHEDULERS = {
    "constant": lambda optimizer: MultiStepLR(optimizer, []),
    "steps": lambda optimizer: MultiStepLR(optimizer, [10, 20]),
    "cosine": lambda optimizer: CosineAnnealingLR(optimizer, ROUND_COUNT),
    "lambda": lambda optimizer: LambdaLR(optimizer, lambda index: 0.97**index),
    "nested": WarmupScheduler,
}


def edit_nothing(loop, position):
    pass


def add_group(loop, position, rate=0.5):
    if position >= 5 and len(loop.sgd.param_groups) == 1:
        loop.sgd.add_param_group({"params": [loop.module[1]], "lr": rate})
        loop.scheduler.base_lrs = [*loop.scheduler.base_lrs, rate]
        getattr(loop.scheduler, "lr_lambdas", []).append(lambda index: 0.9**index)


def add_group_at_current_rate(loop, position):
    add_group(loop, position, loop.sgd.param_groups[0]["lr"] / 2)


def set_rate_once(loop, position):
    if position >= 5 and not loop.edit_count:
        loop.sgd.param_groups[0]["lr"], loop.edit_count = 0.3, 1


def scale_rate_once(loop, position):
    if position >= 5 and not loop.edit_count:
        loop.sgd.param_groups[0]["lr"] *= 0.3
        loop.edit_count = 1


def scale_rate_at_milestones(loop, position):
    while loop.edit_count < sum(position >= milestone for milestone in (5, 14, 22)):
        loop.sgd.param_groups[0]["lr"] *= 0.3
        loop.edit_count += 1


def set_rate_in_every_round(loop, position):
    loop.sgd.param_groups[0]["lr"] = 1 / (2 + position)


def scale_rate_in_every_round(loop, position):
    loop.sgd.param_groups[0]["lr"] *= 0.95


def scale_rate_in_early_rounds(loop, position):
    if position < 15:
        loop.sgd.param_groups[0]["lr"] *= 0.95


def set_exponential_rate(loop, position):
    loop.sgd.param_groups[0]["lr"] = 0.95**position


def stage_weight_decay(loop, position):
    for milestone, decay in [(5, 0.5), (14, 0.0), (22, 0.01)][loop.edit_count :]:
        if position >= milestone:
            loop.sgd.param_groups[0]["weight_decay"] = decay
            loop.edit_count += 1


def set_weight_decay(loop, position):
    if position >= 5:
        loop.sgd.param_groups[0]["weight_decay"] = 1.0


def scale_rate_at_epoch_end(loop, position):
    if position % 7 == 6:
        loop.sgd.param_groups[0]["lr"] *= 0.5


def set_rate_by_epoch(loop, position):
    loop.sgd.param_groups[0]["lr"] = 0.5 ** (position // 7)


def warm_up_rate_and_decay(loop, position):
    if position < 8:
        loop.sgd.param_groups[0].update(lr=2.0**position, weight_decay=position / 8)


def scale_rate_in_listed_rounds(loop, position):
    loop.sgd.param_groups[0]["lr"] *= {4: 0.5, 11: 0.25, 13: 0.5}.get(position, 1)


def set_cyclic_rate(loop, position):
    loop.sgd.param_groups[0]["lr"] = 0.5 ** (position % 9 // 3)


def cancel_earlier_edit(loop, position):
    for milestone, factor in [(3, 8), (12, 0.125)][loop.edit_count :]:
        if position >= milestone:
            loop.sgd.param_groups[0]["lr"] *= factor
            loop.edit_count += 1


def append_parameter(loop, position):
    if position >= 9 and len(parameters := loop.sgd.param_groups[0]["params"]) == 1:
        parameters.append(loop.module[1])


def stage_gradient_flag(loop, position):
    for milestone, flag in [(5, False), (14, True)][loop.edit_count :]:
        if position >= milestone:
            loop.module[0].requires_grad, loop.edit_count = flag, loop.edit_count + 1


def advance_stage(loop, position):
    group = loop.sgd.param_groups[0]
    if position % 5 == 4 and group["lr"] == 0.7 ** (position // 5):
        group["lr"] = 0.7 ** (position // 5 + 1)


def set_rate_of_previous_round(loop, position):
    set_rate_in_every_round(loop, loop.edit_count)
    loop.edit_count = position


def set_rate_of_new_epoch(loop, position):
    if loop.edit_count != position // 5:
        loop.edit_count = position // 5
        loop.sgd.param_groups[0]["lr"] = 1 / (1 + loop.edit_count)


ROUND_FUNCTIONS = [
    *(edit_nothing, add_group, add_group_at_current_rate, append_parameter, stage_gradient_flag),
    *(set_rate_once, scale_rate_once, scale_rate_at_milestones, cancel_earlier_edit),
    *(set_rate_in_every_round, scale_rate_in_every_round, scale_rate_in_early_rounds),
    *(set_exponential_rate, set_weight_decay, stage_weight_decay, warm_up_rate_and_decay),
    *(scale_rate_at_epoch_end, scale_rate_in_listed_rounds, set_cyclic_rate, set_rate_by_epoch),
    *(advance_stage, set_rate_of_previous_round, set_rate_of_new_epoch),
]


class Loop:
    """`steps` has the rate and the weight decay with which each step has moved each parameter."""

    def __init__(self, scheduler_name, edit_groups, state=None, **options):
        self.module = nn.ParameterList([torch.ones(1), torch.ones(1)])
        self.sgd = torch.optim.SGD([self.module[0]], lr=1.0)
        self.scheduler = SCHEDULERS[scheduler_name](self.sgd)
        self.sgd.step, self.steps = self.record_step, []
        self.edit_groups, self.edit_count = edit_groups, 0
        self.worker = SingleLoop(self.module, self.sgd, self.run_body, [self.scheduler], **options)
        self.worker.load_state(state)

    def run_body(self, position):
        self.edit_groups(self, position)
        for parameter in self.module:
            parameter.grad = torch.ones(1) if parameter.requires_grad else None

    def record_step(self):
        groups = [g for g in self.sgd.param_groups for p in g["params"] if p.grad is not None]
        self.steps.append([group[name] for group in groups for name in ("lr", "weight_decay")])

    def compute_plain_steps(self, round_count=ROUND_COUNT):
        for position in range(round_count):
            self.run_body(position)
            self.sgd.step()
            self.scheduler.step()
        return [pytest.approx(step, rel=1e-12) for step in self.steps]


pytestmark = pytest.mark.filterwarnings("ignore:.*optimizer.step")


def run_only_worker(edit_groups, processes, scheduler_name="constant", **options):
    """Compare each step with PyTorch's. `processes` has the rounds of each start of the program."""
    expected, state = Loop(scheduler_name, edit_groups).compute_plain_steps(), None
    for positions in processes:
        loop = Loop(scheduler_name, edit_groups, state, **options)
        for position in positions:
            state = loop.worker.run_round(position)
            assert loop.steps[-1] == expected[position], (processes, position)


@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
@pytest.mark.parametrize("edit_groups", ROUND_FUNCTIONS)
def test_steps_equal_pytorchs_in_a_repeat_and_after_a_restart(scheduler_name, edit_groups):
    repeats = [*range(12, 27), *range(30), *range(2, 8)]
    run_only_worker(edit_groups, [[*range(26), *repeats]], scheduler_name)
    run_only_worker(edit_groups, [range(25), [25, *repeats]], scheduler_name)


@pytest.mark.parametrize("edit_groups", ROUND_FUNCTIONS)
def test_job_restarts_in_any_round_and_inside_a_repeat(edit_groups):
    run_only_worker(edit_groups, [[position] for position in [*range(26), *range(3, 30)]])
    for start in range(1, 25, 2):
        run_only_worker(edit_groups, [range(start), [*range(start, 30), *range(30)]])


@pytest.mark.parametrize("edit_groups", ROUND_FUNCTIONS[:-2])
def test_loop_that_skips_rounds_has_the_rates_of_the_job(edit_groups):
    plain, fast, slow = (Loop("steps", edit_groups) for _ in range(3))
    for position, step in enumerate(plain.compute_plain_steps()):
        first, second = (slow, fast) if position in (0, 3, 5, 6, 12, 21, 23) else (fast, slow)
        first.worker.run_round(position, [second.worker])
        assert first.steps[-1] == second.steps[-1] == step, position


def test_record_of_edits_is_bounded_and_gives_an_extension_a_nearby_rate():
    def scale_rate(loop, position):
        loop.sgd.param_groups[0]["lr"] *= 0.999
        set_weight_decay(loop, position)

    loop = Loop("constant", scale_rate)
    loop.worker.learner.save_state = lambda: None
    for position in [*range(2500), 900]:
        loop.worker.run_round(position)
        assert len(loop.worker.replica.schedule.edits) <= MAX_EDIT_COUNT
    assert loop.steps[-1] == pytest.approx([0.999**901, 1], rel=0.01)


def use_counter(edit_groups):
    def edit_by_counter(loop, position):
        edit_groups(loop, loop.edit_count)
        loop.edit_count += 1

    return edit_by_counter


@pytest.mark.parametrize(
    "edit_groups", [set_rate_in_every_round, set_rate_by_epoch, scale_rate_at_epoch_end]
)
def test_rate_from_an_iteration_counter_is_refused_before_a_wrong_step(edit_groups):
    run_only_worker(use_counter(edit_groups), [range(30)])
    restarts = [[range(start), range(start, 30)] for start in range(8, 24)]
    for processes in [*restarts, [[*range(17), *range(4, 30)]]]:
        with pytest.raises(InputError, match="not from the loop's own counter"):
            run_only_worker(use_counter(edit_groups), processes)


@pytest.mark.parametrize("interval", range(2, 12))
def test_counter_with_any_interval_is_refused_after_a_restart(interval):
    for phase, start in product(range(interval), (interval + 1, 25)):

        def scale_rate(loop, count, phase=phase):
            loop.sgd.param_groups[0]["lr"] *= 0.5 if count % interval == phase else 1

        with pytest.raises(InputError, match="not from the loop's own counter"):
            run_only_worker(use_counter(scale_rate), [range(start), range(start, 30)])


@pytest.mark.parametrize("edit_groups", [scale_rate_at_epoch_end, set_rate_by_epoch])
@pytest.mark.parametrize(("reads_round", "rank"), [(False, 0), (False, None), (True, None)])
def test_counter_is_refused_at_its_first_edit_after_a_restart(edit_groups, reads_round, rank):
    state = Loop("constant", use_counter(edit_groups)).worker.run_round(0)
    loop = Loop("constant", use_counter(edit_groups), state, reads_round=reads_round, rank=rank)
    with pytest.raises(InputError, match="not from the loop's own counter"):
        for position in range(1, ROUND_COUNT):
            loop.worker.run_round(position)


@pytest.mark.parametrize("edit_groups", ROUND_FUNCTIONS)
@pytest.mark.parametrize("start", [2, 4, 13])
def test_counter_offset_changes_no_step_of_a_loop_that_follows_the_round(edit_groups, start):
    run_only_worker(edit_groups, [range(start), [*range(start, 30), *range(3, 30)]], rank=2)


def test_restarted_loop_sees_the_exact_values_of_literals_and_integers():
    def edit_once(loop, position):
        if position == 5:
            loop.sgd.param_groups[0].update(lr=0.02, step_count=123)

    *_, state = map(Loop("constant", edit_once).worker.run_round, range(9))
    (loop := Loop("constant", edit_once, state)).worker.run_round(9)
    assert repr([loop.sgd.param_groups[0][name] for name in ("lr", "step_count")]) == "[0.02, 123]"


def test_added_parameter_outside_the_module_is_refused():
    loop = Loop("constant", lambda own, _: own.sgd.add_param_group({"params": nn.Parameter()}))
    with pytest.raises(InputError, match="not in the module"):
        loop.worker.run_round(0)


def test_scheduler_that_the_loop_also_steps_is_refused():
    with pytest.raises(InputError, match="remove the call"):
        Loop("constant", lambda loop, _: loop.scheduler.step()).worker.run_round(0)


def test_edit_with_too_many_numbers_is_refused():
    loop = Loop("constant", lambda own, _: own.sgd.param_groups[0].update(mean=torch.ones(2**16)))
    with pytest.raises(InputError, match="above the limit of 65,536"):
        loop.worker.run_round(0)


def test_an_optimizer_that_needs_a_closure_is_refused():
    module = nn.Linear(1, 1)
    with pytest.raises(InputError, match="needs no closure"):
        SingleLoop(module, torch.optim.LBFGS(module.parameters()), edit_nothing)
