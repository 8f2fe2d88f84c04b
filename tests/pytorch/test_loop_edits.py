"""A leader applies the rates of plain PyTorch, whichever rounds its loop skips or repeats."""

from itertools import pairwise, product

import msgspec
import numpy as np
import pytest
import torch
from gradmesh.pytorch.loop_optimizer import LoopOptimizer
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, ExponentialLR, LRScheduler, MultiStepLR

from gradmesh.errors import GradmeshError, InputError
from gradmesh.training.pytorch.flat_module import FlatModule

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
    "nested": WarmupScheduler,
}


def edit_nothing(loop, position):
    pass


def add_group(loop, position, rate=0.5):
    if position >= 5 and len(loop.sgd.param_groups) == 1:
        loop.sgd.add_param_group({"params": [loop.module[1]], "lr": rate})
        loop.scheduler.base_lrs = [*loop.scheduler.base_lrs, rate]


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


class Loop:
    def __init__(self, scheduler_name, edit_groups):
        self.module = nn.ParameterList([torch.ones(1), torch.ones(1)])
        self.sgd = torch.optim.SGD([self.module[0]], lr=1.0)
        self.scheduler = SCHEDULERS[scheduler_name](self.sgd)
        self.root = LoopOptimizer(FlatModule(self.module), [self.sgd], [self.scheduler], None)
        self.edit_groups, self.edit_count = edit_groups, 0

    def run_body(self, position, summary=b"", run_setup=None):
        loop_position = self.root.start_round(position, summary)
        if run_setup:
            run_setup()
        self.root.record_setup()
        self.edit_groups(self, loop_position)
        self.root.record_step(set(), False)
        if self.root.needs_rerun:
            self.run_body(position, summary)

    def compute_step(self, position, leader=None, edit_flag=0):
        self.root.load_summary(self.root.export_summary())
        self.root.load_settings((leader or self).root.propose_settings())
        gradient = np.array([1, 1, edit_flag], np.float32)
        return self.root.compute_step(np.ones(3, np.float32), gradient, position)[:2].tolist()

    def compute_plain_steps(self, round_count=ROUND_COUNT):
        steps = []
        for position in range(round_count):
            self.edit_groups(self, position)
            for parameter in self.module:
                parameter.data, parameter.grad = torch.ones(1), torch.ones(1)
            self.sgd.step()
            self.scheduler.step()
            steps.append(pytest.approx([1 - item.item() for item in self.module], abs=1e-6))
        return steps


@pytest.fixture(autouse=True)
def shorten_checkpoint_interval(monkeypatch):
    monkeypatch.setattr("gradmesh.training.pytorch.schedule._CHECKPOINT_INTERVAL_ROUNDS", 4)


@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
@pytest.mark.parametrize(
    "edit_groups",
    [
        edit_nothing,
        add_group,
        add_group_at_current_rate,
        set_rate_once,
        scale_rate_once,
        scale_rate_at_milestones,
        set_rate_in_every_round,
        scale_rate_in_every_round,
        scale_rate_in_early_rounds,
        set_exponential_rate,
        set_weight_decay,
        stage_weight_decay,
    ],
)
def test_steps_equal_pytorchs_in_a_repeat_and_after_a_restart(scheduler_name, edit_groups):
    plain, unbroken, restarted = (Loop(scheduler_name, edit_groups) for _ in range(3))
    expected, repeats = plain.compute_plain_steps(), [*range(12, 27), *range(30), 2, 7, 21]
    for position in [*range(26), *repeats]:
        unbroken.run_body(position)
        assert unbroken.compute_step(position) == expected[position], position
    for position in [25, *repeats]:
        restarted.run_body(position, unbroken.root.export_summary())
        assert restarted.compute_step(position) == expected[position], position


@pytest.mark.parametrize("scheduler_name", SCHEDULERS)
def test_slow_leader_steps_an_added_group_with_the_rate_of_the_stepped_round(scheduler_name):
    expected = Loop(scheduler_name, add_group).compute_plain_steps()
    leader = Loop(scheduler_name, add_group)
    for position in range(10):
        leader.run_body(position)
    assert leader.compute_step(11) == expected[11]


def test_cosigner_follows_the_leader_on_whether_an_added_group_is_active():
    leader, cosigner = Loop("steps", add_group), Loop("steps", add_group)
    for loop, positions in ((leader, (0, 5, 5)), (cosigner, (0, 7, 5))):
        for position in positions:
            loop.run_body(position)
    assert cosigner.compute_step(5, leader) == leader.compute_step(5) == [1, 0.5]
    assert cosigner.root.export_summary() == leader.root.export_summary()


@pytest.mark.parametrize("rate", [1000.0, 0.0, float("nan"), None])
def test_summary_cannot_inject_a_rate(rate):
    loop = Loop("steps", set_rate_once)
    loop.run_body(25, msgspec.msgpack.encode({(0, 0, "lr"): (5, rate), (7, 7, "lr"): (5, rate)}))
    assert loop.compute_step(25) == pytest.approx([0.3, 0])


def test_leader_with_an_empty_loader_refuses_an_edit_before_the_first_step():
    peer, leader = Loop("steps", set_rate_in_every_round), Loop("steps", edit_nothing)
    peer.run_body(0)
    leader.root.record_step(set(), True)
    with pytest.raises(InputError, match="loader is empty"):
        leader.compute_step(0, edit_flag=peer.root.edit_flag)


def test_frozen_parameter_is_trainable_while_earlier_rounds_repeat():
    def freeze_once(loop, position):
        if position >= 5 and not loop.edit_count:
            loop.module[0].requires_grad, loop.edit_count = False, 1
        assert loop.module[0].requires_grad == (position < 5)

    unbroken, restarted = Loop("steps", freeze_once), Loop("steps", freeze_once)
    for position in [*range(12), *range(12)]:
        unbroken.run_body(position)
        unbroken.compute_step(position)
    for position in [11, *range(12)]:
        restarted.run_body(position, unbroken.root.export_summary())
    assert unbroken.root.edit_flag == 0


def test_flag_set_before_a_restarted_loop_holds_from_round_0():
    loop = Loop("steps", edit_nothing)
    loop.run_body(20, run_setup=lambda: loop.module[0].requires_grad_(False))
    loop.run_body(0)
    assert not loop.module[0].requires_grad


def create_restarted_loop(factors, restart_round, scheduler_name="steps"):
    """Return a loop that starts in `restart_round`, and the steps of an uninterrupted one."""

    def scale_rate(loop, position):
        for milestone, factor in list(factors.items())[loop.edit_count :]:
            if position >= milestone:
                loop.sgd.param_groups[0]["lr"] *= factor
                loop.edit_count += 1

    unbroken, restarted = (Loop(scheduler_name, scale_rate) for _ in range(2))
    expected = []
    for position in range(restart_round + 5):
        if position == restart_round:
            restarted.run_body(position, unbroken.root.export_summary())
        unbroken.run_body(position)
        expected.append(pytest.approx(unbroken.compute_step(position), abs=1e-6))
    return restarted, expected


@pytest.mark.parametrize("scheduler_name", ["steps", "nested"])
@pytest.mark.parametrize(
    ("factors", "restart_round"),
    [
        pytest.param(dict.fromkeys(range(4, 400, 4), 0.98), 302, id="many_edits"),
        pytest.param({3: 10, 22: 0.05}, 25, id="high_peak"),
        pytest.param({4: 1000, 22: 0.0001}, 25, id="very_high_peak"),
        pytest.param({3: 8, 22: 0.125}, 25, id="no_net_change"),
        pytest.param({3: 0.01, 7: 100}, 9, id="low_minimum"),
        pytest.param({3: 0.5, 25: 0.5}, 25, id="restart_at_milestone"),
        pytest.param(dict.fromkeys(range(4, 20), 0.9), 25, id="consecutive_rounds"),
    ],
)
def test_restarted_leader_repeats_the_rates_of_the_job(factors, restart_round, scheduler_name):
    loop, expected = create_restarted_loop(factors, restart_round, scheduler_name)
    for position, step in enumerate(expected):
        loop.run_body(position)
        assert loop.compute_step(position) == step, position


@pytest.mark.parametrize(
    ("factors", "restart_round"),
    [
        pytest.param(dict.fromkeys(range(4, 2100, 2), 0.999), 2101, id="truncated_history"),
    ],
)
def test_restarted_leader_refuses_only_rounds_with_an_unknown_rate(factors, restart_round):
    loop, expected = create_restarted_loop(factors, restart_round)
    loop.run_body(9)
    with pytest.raises(GradmeshError, match="learning rate of round 9 is unknown"):
        loop.compute_step(9)
    for position in (3, restart_round - 2, restart_round):
        loop.run_body(position)
        assert loop.compute_step(position) == expected[position], position


@pytest.mark.parametrize("edit_groups", [scale_rate_in_every_round, set_exponential_rate])
def test_loop_that_skips_rounds_has_the_rates_of_the_job(edit_groups):
    plain, leader, slow = (Loop("steps", edit_groups) for _ in range(3))
    for position, step in enumerate(plain.compute_plain_steps()):
        if position in (0, 3, 5, 6, 6, 12, 21, 23):
            slow.run_body(position, leader.root.export_summary())
            assert slow.compute_step(position) == step, position
        leader.run_body(position)
        leader.compute_step(position)


def test_only_a_multiplied_rate_needs_the_record_of_a_repeated_round(monkeypatch):
    monkeypatch.setattr("gradmesh.pytorch.loop_schedule._MAX_EDIT_COUNT", 40)

    def set_plateau_rate(loop, position):
        loop.sgd.param_groups[0]["lr"] = min(1.0, (position + 1) / 3, 6 / (position + 1))

    assigned, multiplied = Loop("steps", set_plateau_rate), Loop("steps", scale_rate_in_every_round)
    for position in range(100):
        assigned.run_body(position)
        multiplied.run_body(position)
    assigned.run_body(4)
    assert assigned.compute_step(4) == [1, 0]
    with pytest.raises(InputError, match="learning rate of round 4 is unknown"):
        multiplied.run_body(4)


@pytest.mark.parametrize("edit_groups", [edit_nothing, set_rate_once, set_rate_in_every_round])
def test_tally_gets_the_rate_of_each_step(edit_groups):
    loop = Loop("cosine", edit_groups)
    for position in range(ROUND_COUNT):
        loop.run_body(position)
        step = loop.compute_step(position)[0]
        rate = loop.root.get_rate_factor(position) * loop.root.compute_rate_ratio(position)
        assert rate == pytest.approx(step, abs=1e-6)
    assert loop.root.has_unscheduled_rates() == (edit_groups is not edit_nothing)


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


def run_only_worker(edit_groups, processes, scheduler_name="constant"):
    """Compare each step with PyTorch's. `processes` has the rounds of each start of the program."""
    expected, summary = Loop(scheduler_name, edit_groups).compute_plain_steps(), b""
    for positions in processes:
        loop = Loop(scheduler_name, edit_groups)
        loop.root.load_summary(summary)
        for position in positions:
            loop.run_body(position, summary)
            assert loop.compute_step(position) == expected[position], (processes, position)
            summary = loop.root.export_summary()


@pytest.mark.parametrize(
    "edit_groups",
    [
        add_group,
        cancel_earlier_edit,
        scale_rate_at_epoch_end,
        scale_rate_at_milestones,
        scale_rate_in_early_rounds,
        scale_rate_in_listed_rounds,
        set_cyclic_rate,
        set_rate_by_epoch,
        stage_weight_decay,
        warm_up_rate_and_decay,
    ],
)
def test_job_restarts_in_any_round_and_inside_a_repeat(edit_groups):
    for start in range(1, 25):
        run_only_worker(edit_groups, [range(start), [*range(start, 30), *range(30)]])
        run_only_worker(edit_groups, [[*range(26), *range(start)], range(start, 30)])


RESTART, ROLLBACK = [range(17), range(17, 30)], [[*range(17), *range(4, 30)]]
LATE_EDIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an edit is refused")


@pytest.mark.parametrize(
    ("edit_groups", "processes"),
    [
        *product([set_rate_in_every_round, set_rate_by_epoch], [RESTART, ROLLBACK]),
        (scale_rate_at_epoch_end, ROLLBACK),
        pytest.param(scale_rate_at_epoch_end, RESTART, marks=LATE_EDIT),
    ],
)
def test_rate_from_an_iteration_counter_is_refused_before_a_wrong_step(edit_groups, processes):
    def edit_by_counter(loop, position):
        edit_groups(loop, loop.edit_count)
        loop.edit_count += 1

    run_only_worker(edit_by_counter, [range(30)])
    with pytest.raises(InputError, match="not from the loop's own counter"):
        run_only_worker(edit_by_counter, processes)


@pytest.mark.parametrize("edit_groups", [scale_rate_at_milestones, add_group, stage_weight_decay])
def test_rollback_to_rounds_without_a_record_needs_a_restart(edit_groups):
    with pytest.raises(GradmeshError, match="round 2 is unknown"):
        run_only_worker(edit_groups, [[25, 26, *range(2, 30)]])
    with pytest.raises(GradmeshError, match="round 2 is unknown"):
        run_only_worker(edit_groups, [[25, 26], [27, *range(2, 30)]])
    run_only_worker(edit_groups, [[25, 26], range(2, 20), [20, *range(3, 30)]])


def test_rate_that_depends_on_the_previous_round_survives_a_rollback():
    def set_rate_after_step(loop, position):
        set_rate_in_every_round(loop, loop.edit_count)
        loop.edit_count = position

    run_only_worker(set_rate_after_step, ROLLBACK)


def test_assigned_rate_needs_no_record():
    run_only_worker(set_rate_by_epoch, [[25, 26, *range(30)]])


@pytest.mark.parametrize("edits", [{"lr": 1000.0}, {"lr": 0.0}, {"weight_decay": 0.5}])
def test_cosigner_does_not_record_a_value_far_from_its_own(edits):
    leader = Loop("steps", lambda loop, _: loop.sgd.param_groups[0].update(edits))
    cosigner = Loop("steps", set_rate_in_every_round)
    for loop in (leader, cosigner):
        loop.run_body(0)
        loop.compute_step(0, leader)
    assert cosigner.root.export_summary() != leader.root.export_summary()


def test_repeat_before_an_edit_of_a_parameter_list_needs_a_restart():
    def append_parameter(loop, position):
        if position >= 9 and len(parameters := loop.sgd.param_groups[0]["params"]) == 1:
            parameters.append(loop.module[1])

    for processes in (ROLLBACK, [range(17), [17, 4]]):
        with pytest.raises(GradmeshError, match="'params' list in round 9; restart"):
            run_only_worker(append_parameter, processes)
    run_only_worker(append_parameter, [range(17), [17, *range(9, 20)], range(4, 30)])


def test_restarted_loop_repeats_a_staged_freeze():
    def stage_flag(loop, position):
        for milestone, flag in [(5, False), (14, True)][loop.edit_count :]:
            if position >= milestone:
                loop.module[0].requires_grad, loop.edit_count = flag, loop.edit_count + 1
        assert loop.module[0].requires_grad == (not 5 <= position < 14), position

    unbroken, restarted = Loop("steps", stage_flag), Loop("steps", stage_flag)
    for position in range(20):
        unbroken.run_body(position)
        unbroken.compute_step(position)
        assert unbroken.root.has_unscheduled_rates() == (position > 5)
    for position in [20, *range(2, 22)]:
        restarted.run_body(position, unbroken.root.export_summary())


def test_restarted_loop_that_edits_after_its_step_starts_with_the_rate_of_the_job():
    def scale_rate_late(loop, position):
        if loop.has_stepped:
            scale_rate_at_milestones(loop, position)
        loop.has_stepped = True

    plain, unbroken, restarted = (Loop("steps", scale_rate_late) for _ in range(3))
    plain.has_stepped = unbroken.has_stepped = restarted.has_stepped = False
    expected = plain.compute_plain_steps()
    for position in range(17):
        unbroken.run_body(position)
        unbroken.compute_step(position)
    for position in [*range(17, 25), *range(12, 25)]:
        restarted.run_body(position, unbroken.root.export_summary())
        assert restarted.compute_step(position) == expected[position], position


@pytest.mark.parametrize("edit_groups", [set_rate_once, scale_rate_once, set_weight_decay])
def test_edit_at_the_end_of_an_epoch_survives_a_restart_and_a_rollback(edit_groups):
    def edit_at_epoch_end(loop, position):
        if position % 10 == 9:
            edit_groups(loop, position)

    plain, unbroken, restarted = (Loop("steps", edit_at_epoch_end) for _ in range(3))
    expected = plain.compute_plain_steps()
    for position in range(14):
        unbroken.run_body(position)
        unbroken.compute_step(position)
    restarted.run_body(14, unbroken.root.export_summary())
    for position in range(3, ROUND_COUNT):
        restarted.run_body(position, unbroken.root.export_summary())
        assert restarted.compute_step(position) == expected[position], position


def test_loop_resumes_after_a_warmup_that_it_no_longer_runs():
    def warm_up(loop, position):
        if position < 8:
            loop.sgd.param_groups[0]["lr"] = 2.0**position

    plain, unbroken, restarted = (Loop("steps", warm_up) for _ in range(3))
    expected = plain.compute_plain_steps()
    for position in range(14):
        unbroken.run_body(position)
        unbroken.compute_step(position)
    restarted.run_body(14, unbroken.root.export_summary())
    assert restarted.compute_step(14) == expected[14]


def run_epoch_loop(edit_rate, restart_rounds, is_at_start):
    """Return the steps of a program that calls `edit_rate` once in each 5 of its own iterations."""
    steps, expected, summary = [], [], b""
    for start, stop in pairwise([0, *restart_rounds, ROUND_COUNT]):
        loop, count = Loop("constant", edit_nothing), 0
        loop.root.load_summary(summary)
        for position in range(start, stop):
            while True:
                loop_position = loop.root.start_round(position, summary)
                if count % 5 == 0 and (count or is_at_start):
                    edit_rate(loop, loop_position, count // 5)
                    rate = loop.sgd.param_groups[0]["lr"]
                loop.root.record_setup()
                loop.root.record_step(set(), False)
                count += 1
                if not loop.root.needs_rerun:
                    break
            steps.append(loop.compute_step(position)[0])
            expected.append(rate if count > 5 or is_at_start or start else 1.0)
            summary = loop.root.export_summary()
    return steps, expected


@pytest.mark.parametrize("is_at_start", [False, True])
@pytest.mark.parametrize(
    "compute_rate",
    [
        lambda x: 1 / (1 + x),
        lambda x: 0.5 ** (x // 5),
        lambda x: 0.1 ** (x // 10),
        lambda x: 0.625 ** (x // 5),
        lambda x: 0.125 ** (x // 10),
    ],
)
def test_rate_that_is_assigned_once_an_epoch_continues_after_restarts(compute_rate, is_at_start):
    def assign_rate(loop, position, _):
        loop.sgd.param_groups[0]["lr"] = compute_rate(position)

    for start in range(6, 20):
        steps, expected = run_epoch_loop(assign_rate, [start, start + 8], is_at_start)
        assert steps == pytest.approx(expected, abs=1e-6), start


def assign_rate_by_epoch(loop, _, epoch):
    loop.sgd.param_groups[0]["lr"] = 0.7**epoch


def multiply_rate_at_milestones(loop, position, _):
    for milestone, factor in [(3, 0.5), (8, 1 / 3), (19, 0.2)][loop.edit_count :]:
        if position >= milestone:
            loop.sgd.param_groups[0]["lr"] *= factor
            loop.edit_count += 1


@pytest.mark.parametrize(
    ("edit_rate", "is_at_start"),
    [
        (assign_rate_by_epoch, False),
        (assign_rate_by_epoch, True),
        (multiply_rate_at_milestones, False),
    ],
)
def test_restarted_loop_that_repeats_its_earlier_epochs_is_refused(edit_rate, is_at_start):
    for start in range(11, 24):
        with pytest.raises(InputError, match="not from the loop's own counter"):
            run_epoch_loop(edit_rate, [start], is_at_start)


def test_initial_rate_that_is_assigned_before_a_restarted_loop_is_no_edit():
    unbroken, restarted = (Loop("constant", scale_rate_in_listed_rounds) for _ in range(2))
    for position in range(16):
        unbroken.run_body(position)
        expected = unbroken.compute_step(position)
    group = restarted.sgd.param_groups[0]
    restarted.run_body(16, unbroken.root.export_summary(), lambda: group.update(lr=1.0))
    assert restarted.compute_step(16) == pytest.approx(expected)


def test_restarted_loop_assigns_its_rate_after_it_has_skipped_the_edit_of_another():
    def assign_rate(loop, position):
        if position >= loop.edit_count:
            loop.sgd.param_groups[0]["lr"], loop.edit_count = 0.5 ** (position // 4), position + 4

    unbroken, restarted = (Loop("constant", assign_rate) for _ in range(2))
    restarted.edit_count = 20
    for position in range(21):
        if position in (13, 15, 18, 19, 20):
            restarted.run_body(position, unbroken.root.export_summary())
        unbroken.run_body(position)
        expected = unbroken.compute_step(position)
    assert restarted.compute_step(20) == expected


def test_restarted_loop_sees_the_exact_values_of_literals_and_integers():
    def edit_once(loop, position):
        if position == 5:
            loop.sgd.param_groups[0].update(lr=0.02, step_count=123)

    unbroken, restarted = (Loop("constant", edit_once) for _ in range(2))
    group = restarted.sgd.param_groups[0]
    group["step_count"] = 0
    for position in range(9):
        unbroken.run_body(position)
        unbroken.compute_step(position)
    for position in range(9, 12):
        restarted.run_body(position, unbroken.root.export_summary())
    assert repr([group["lr"], group["step_count"]]) == "[0.02, 123]"


def subtract_rate_once(loop, position, _):
    if position >= 3 and not loop.edit_count:
        loop.sgd.param_groups[0]["lr"] -= 1 / 7
        loop.edit_count = 1


def test_repeated_subtraction_after_a_restart_is_refused():
    with pytest.raises(InputError, match="the job may have made that edit"):
        run_epoch_loop(subtract_rate_once, [12], False)


@pytest.mark.parametrize("start", [8, *range(16, 24)])
def test_halved_rate_that_is_assigned_once_an_epoch_continues_after_a_restart(start):
    def assign_rate(loop, position, _):
        loop.sgd.param_groups[0]["lr"] = 0.5 ** (position // 5)

    steps, expected = run_epoch_loop(assign_rate, [start], False)
    assert steps == pytest.approx(expected)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="its edit changes nothing")
def test_epoch_counter_that_restarts_in_the_second_epoch_is_refused():
    with pytest.raises(InputError, match="not from the loop's own counter"):
        run_epoch_loop(assign_rate_by_epoch, [8], False)


def test_edit_that_compares_the_rate_of_any_stage_survives_a_restart():
    def advance_stage(loop, position):
        group = loop.sgd.param_groups[0]
        if position % 5 == 4 and group["lr"] == 0.7 ** (position // 5):
            group["lr"] = 0.7 ** (position // 5 + 1)

    for start in range(1, 29):
        run_only_worker(advance_stage, [range(start), range(start, 30)])


AMBIGUOUS = pytest.mark.xfail(strict=True, raises=InputError, reason="no rerun repeats the edit")


@pytest.mark.parametrize("start", [pytest.param(7, marks=AMBIGUOUS), 12, 17, 22])
@pytest.mark.parametrize(
    "compute_rate", [lambda x: 1 / (1 + x), lambda x: 1 - x / 10, lambda x: 0.9**x]
)
def test_rate_that_is_assigned_when_the_epoch_changes_survives_a_restart(compute_rate, start):
    def assign_rate(loop, position):
        if vars(loop).setdefault("epoch", position // 5) != position // 5:
            loop.epoch = position // 5
            loop.sgd.param_groups[0]["lr"] = compute_rate(loop.epoch)

    run_only_worker(assign_rate, [range(start), range(start, 30)])
