"""A write of one round gives PyTorch's result with late totals, restarts and repeated rounds."""

import copy
import itertools
from dataclasses import replace

import pytest
import torch
from torch import nn

from gradmesh.errors import InputError
from gradmesh.protocol import GradientTask
from gradmesh.training.pytorch.serialization import decode_content, encode_content
from tests.pytorch.lockstep import create_step, encode_state
from tests.pytorch.single_loop import SingleLoop

WRITE_ROUND = 6


class Program:
    """Halves a part of `target` once. The flag is in `loop_state`, or a variable of the process."""

    def __init__(self, target, has_loop_state=False, state=None):
        self.module, self.target = nn.Module(), target
        self.module.weight = nn.Parameter(torch.ones(3))
        self.module.frozen = nn.Parameter(torch.ones(3), requires_grad=False)
        # This one is too large for the median of changes.
        self.module.register_buffer("mask", torch.ones(40_000))
        self.module.register_buffer("level", torch.full([3], 8))
        self.flags, self.sgd = {"is_done": False}, torch.optim.SGD([self.module.weight], 0.1)
        loop_state = self.flags if has_loop_state else None
        self.loop = SingleLoop(self.module, self.sgd, self.run_body, loop_state=loop_state)
        self.loop.load_state(state)

    def run_body(self, position):
        if position >= WRITE_ROUND and not self.flags["is_done"]:
            values = getattr(self.module, self.target).data
            values[1:], self.flags["is_done"] = values[1:] / 2, True
        self.module.weight.grad = self.module.mask[:3] * self.module.frozen * self.module.level

    def run_rounds(self, positions):
        return [self.loop.run_round(position) for position in positions]

    def assert_plain_result(self, round_count):
        plain = Program(self.target)
        for position in range(round_count):
            plain.run_body(position)
            plain.sgd.step()
        torch.testing.assert_close(self.module.state_dict(), plain.module.state_dict())
        assert torch.equal(self.module.mask, plain.module.mask)


def run_in_lockstep(programs, round_count):
    for position in range(round_count):
        task = GradientTask(position, 1, position)
        step = create_step([p.loop.compute_gradient(task) for p in programs], position, position)
        for program in programs:
            program.loop.apply_step(copy.deepcopy(step))


for_each_flag = pytest.mark.parametrize("has_loop_state", [False, True])
for_each_target = pytest.mark.parametrize("target", ["mask", "level", "frozen", "weight"])


@for_each_flag
@for_each_target
def test_a_write_applies_again_after_a_restore(target, has_loop_state):
    program = Program(target, has_loop_state)
    states = program.run_rounds(range(12))
    for _ in range(2):
        program.loop.load_state(states[2])
        program.run_rounds(range(3, 12))
        program.assert_plain_result(12)


@for_each_flag
@for_each_target
def test_a_write_applies_once_after_a_restart_or_a_later_checkpoint(target, has_loop_state):
    states = Program(target, has_loop_state).run_rounds(range(9))
    paused = Program(target, has_loop_state)
    paused.run_rounds(range(2))
    paused.loop.load_state(states[-1])
    for program in (paused, Program(target, has_loop_state, states[-1])):
        program.run_rounds(range(9, 12))
        program.assert_plain_result(12)


@for_each_flag
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("target", ["mask", "level", "frozen"])
def test_an_extension_does_not_repeat_a_one_time_write(target, has_loop_state, restarts):
    program = Program(target, has_loop_state)
    state = program.run_rounds([*range(9), 2])[-1]
    program = Program(target, has_loop_state, state) if restarts else program
    program.run_rounds(range(3, 12))
    values = getattr(program.module, target)
    assert (values[1:] == values[0] / 2).all()


@for_each_flag
@pytest.mark.parametrize("target", ["mask", "level", "weight"])
def test_a_write_survives_a_second_run_of_its_round(target, has_loop_state):
    program = Program(target, has_loop_state)
    program.run_rounds(range(WRITE_ROUND))
    program.loop.compute_gradient(GradientTask(99, 1, WRITE_ROUND))
    program.run_rounds(range(WRITE_ROUND, 12))
    program.assert_plain_result(12)


@for_each_flag
@for_each_target
def test_a_write_in_the_round_of_a_restart_is_kept(target, has_loop_state):
    *_, state = Program(target, has_loop_state).run_rounds(range(WRITE_ROUND))
    (program := Program(target, has_loop_state, state)).run_rounds(range(WRITE_ROUND, 12))
    program.assert_plain_result(12)


@for_each_flag
@pytest.mark.parametrize("target", ["mask", "level"])
def test_late_totals_leave_an_equal_write_to_a_buffer_exact(target, has_loop_state):
    *programs, slow = (Program(target, has_loop_state) for _ in range(4))
    late = None
    for position in range(12):
        task = GradientTask(position, 1, position)
        gradients = [program.loop.compute_gradient(task) for program in programs]
        # Each total of the slow worker counts in the two rounds after its own.
        step = create_step([*gradients, *filter(None, [late])], position, position)
        if position % 2 == 0:
            late = slow.loop.compute_gradient(task)
        for program in (*programs, slow):
            program.loop.apply_step(copy.deepcopy(step))
    values = getattr(slow.module, target)
    assert (values[1:] == values[0] / 2).all() and values[0] in (1, 8)
    assert len({encode_state(item.loop.save_state()) for item in (*programs, slow)}) == 1


def test_a_buffer_that_begins_to_change_by_each_workers_rows_takes_their_mean():
    def create_program(index):
        def run_body(position):
            program.module.mask += (position >= WRITE_ROUND) * index
            program.module.weight.grad = torch.ones(3)

        (program := Program("mask")).loop.run_body = run_body
        return program

    programs = [create_program(index) for index in (0.1, 0.2, 0.9)]
    run_in_lockstep(programs, WRITE_ROUND + 2)
    for program in programs:
        torch.testing.assert_close(program.module.mask, torch.full([40_000], 1.8))
        assert program.loop.save_state().is_exact


@for_each_flag
@for_each_target
def test_only_a_write_that_cannot_be_repeated_prevents_a_restore(target, has_loop_state):
    program, positions = Program(target, has_loop_state), []
    for position in range(12):
        gradient = program.loop.compute_gradient(GradientTask(position, 1, position))
        positions += [position] * gradient.has_expired_rows
        program.run_rounds([position])
    assert positions == ([7, 8] if target == "weight" and not has_loop_state else [])


@pytest.mark.parametrize("has_flags", [False, True])
@pytest.mark.parametrize("target", ["mask", "frozen", "weight"])
def test_during_an_absence_periodic_writes_prevent_a_restore_only_behind_flags(target, has_flags):
    def run_body(position):
        if position % 5 == 4 and not (has_flags and position in written_positions):
            getattr(program.module, target).data[0] /= 2
            written_positions.add(position)
        program.module.weight.grad = torch.zeros(3)

    program, written_positions, prevents_restore = Program(target), set(), False
    program.loop.run_body = run_body
    for position in range(17):
        gradient = program.loop.compute_gradient(GradientTask(position, 1, position))
        prevents_restore |= gradient.has_expired_rows
        step = create_step([gradient], position, position)
        program.loop.apply_step(replace(step, absent_shards=(1,)))

    assert prevents_restore == has_flags
    assert getattr(program.module, target)[:2].tolist() == [1 / 8, 1]


@pytest.mark.parametrize("target", ["mask", "weight"])
def test_an_absence_adds_no_writes_to_a_loop_that_counts_its_iterations(target):
    def run_body(_):
        if next(counter) % 10 == 2:
            getattr(program.module, target).data[0] += 1
        program.module.weight.grad = torch.zeros(3)

    program, counter = Program(target), itertools.count()
    program.loop.run_body = run_body
    for position in range(100):
        gradient = program.loop.compute_gradient(GradientTask(position, 1, position))
        step = create_step([gradient], position, position)
        program.loop.apply_step(replace(step, absent_shards=(1,)))

    assert getattr(program.module, target)[0] == 11


def test_a_write_to_a_parameter_that_has_changed_since_is_refused_until_a_restart():
    program = Program("weight")
    states = program.run_rounds(range(12))
    program.loop.load_state(replace(states[2], parameters=states[2].parameters * 2))
    *_, state = program.run_rounds(range(3, WRITE_ROUND))
    expected = program.module.weight.detach() * torch.tensor([1, 0.5, 0.5]) - 0.1 * 4 * 8

    with pytest.raises(InputError, match="does not write 'weight' again; run the program again"):
        program.run_rounds([WRITE_ROUND])
    (restarted := Program("weight", state=state)).run_rounds([WRITE_ROUND])

    torch.testing.assert_close(restarted.module.weight.detach(), expected)


@pytest.mark.parametrize("target", ["mask", "level"])
@pytest.mark.parametrize("seed", range(3))
def test_a_counter_of_rare_rows_is_averaged_although_workers_agree_by_chance(target, seed):
    counts = (torch.rand(60, 3, generator=torch.Generator().manual_seed(seed)) < 0.3).long()
    counts[:3] = torch.tensor([[0, 0, 0], [0, 0, 0], [1, 2, 3]])

    def create_program(index):
        def run_body(position):
            getattr(program.module, target).add_(counts[position, index])
            program.module.weight.grad = torch.ones(3)

        (program := Program(target)).loop.run_body = run_body
        return program

    programs = list(map(create_program, range(3)))
    run_in_lockstep(programs, len(counts))

    expected = 1 + counts.sum() / 3 if target == "mask" else 8 + counts.median(1).values.sum()
    torch.testing.assert_close(getattr(programs[0].module, target)[0], expected)
    states = [program.loop.save_state() for program in programs]
    assert all(state.is_exact for state in states) and len(set(map(encode_state, states))) == 1


@pytest.mark.parametrize("target", ["mask", "weight"])
def test_a_restore_erases_the_writes_that_depended_on_the_discarded_model(target):
    def run_body(position):
        if position % 3 == 0 and weight.min() < -1:
            getattr(program.module, target).data[:3] = weight.detach() / 2
        weight.grad = torch.full([3], slope)

    program, slope = Program(target), 4.0
    weight, program.loop.run_body = program.module.weight, run_body
    first_state, *_ = program.run_rounds(range(20))
    slope = 0.0

    program.loop.load_state(first_state)
    program.run_rounds(range(1, 20))

    assert (program.module.mask == 1).all()
    torch.testing.assert_close(weight.detach(), torch.full([3], 0.6))


def test_a_buffer_write_from_before_the_upgrade_is_not_repeated():
    *_, state = Program("mask").run_rounds(range(9))
    # Release 0.6.0 recorded none of these for a write to a buffer.
    content = decode_content(state.optimizer_parts, torch.device("cpu"))
    for key in ("remainder", "has_ever_written", "may_edit_after_step", "write_kinds"):
        del content[key]

    program = Program("mask", state=replace(state, optimizer_parts=encode_content(content)))
    program.run_rounds(range(9, 12))

    program.assert_plain_result(12)


def test_a_rate_cut_of_discarded_rounds_is_not_applied_again():
    module, losses = nn.Linear(1, 1), [1.0] * 12
    sgd = torch.optim.SGD(module.parameters(), 0.1)
    plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(sgd, patience=1)

    def run_body(position):
        plateau.step(losses[position])
        module(torch.ones(1)).backward()

    loop = SingleLoop(module, sgd, run_body, loop_state={"plateau": plateau})
    first_state, *_ = map(loop.run_round, range(12))
    assert sgd.param_groups[0]["lr"] < 1e-3
    losses = [1 / (1 + position) for position in range(12)]

    loop.load_state(first_state)
    for position in range(1, 12):
        loop.run_round(position)
        assert sgd.param_groups[0]["lr"] == 0.1


def test_an_edit_behind_an_undeclared_flag_applies_again_beside_loop_state():
    module, state, flags = nn.Linear(1, 1), {"count": 0}, set()
    sgd = torch.optim.SGD(module.parameters(), 0.1)

    def run_body(position):
        state["count"] += 1
        if position >= WRITE_ROUND and not flags:
            sgd.param_groups[0]["lr"] /= 2
            flags.add("is_done")
        module(torch.ones(1)).backward()

    loop = SingleLoop(module, sgd, run_body, loop_state=state)
    first_state, *_ = map(loop.run_round, range(12))

    loop.load_state(first_state)
    for position in range(1, 12):
        loop.run_round(position)
        assert sgd.param_groups[0]["lr"] == (0.05 if position >= WRITE_ROUND else 0.1)


@pytest.mark.parametrize("target", ["mask", "frozen", "weight"])
def test_several_writes_behind_undeclared_flags_are_refused_until_a_restart(target):
    def create_program(state=None):
        def run_body(position):
            while milestones and position >= milestones[0]:
                getattr(program.module, target).data[milestones.pop(0) // 4 - 1] = 0
            program.module.weight.grad = torch.tensor([0, 0, slope])

        program, milestones = Program(target, state=state), [4, 8]
        program.loop.run_body = run_body
        return program

    program, slope = create_program(), 1.0
    first_state, *_ = program.run_rounds(range(12))
    slope = 2.0

    program.loop.load_state(first_state)
    *_, state = program.run_rounds(range(1, 4))
    with pytest.raises(InputError, match=f"does not write '{target}' again; run the program again"):
        program.run_rounds([4])
    (restarted := create_program(state)).run_rounds(range(4, 12))

    assert getattr(restarted.module, target)[:2].tolist() == [0, 0]
    assert restarted.module.weight[2].item() == pytest.approx(1 - 0.1 - 11 * 0.2)


@pytest.mark.xfail(strict=True, raises=InputError, reason="they may depend on the model")
def test_several_writes_behind_undeclared_flags_apply_again_after_a_restore():
    def run_body(position):
        if position in milestones:
            program.module.mask[milestones.pop(position)] = 0
        program.module.weight.grad = torch.full([3], slope)

    program, milestones, slope = Program("mask"), {4: 0, 8: 1}, 1.0
    program.loop.run_body = run_body
    first_state, *_ = program.run_rounds(range(12))
    slope = 2.0

    program.loop.load_state(first_state)
    program.run_rounds(range(1, 12))

    assert program.module.mask[:3].tolist() == [0, 0, 1]
