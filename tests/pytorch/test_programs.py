"""A program gives plain PyTorch's result whichever calls the core makes, or it is refused."""

import pytest
import torch

from gradmesh.errors import InputError
from gradmesh.provisioning.provision import provision_job
from tests.pytorch.programs import (
    COUNTER_PROGRAMS,
    DIVERGING_PROGRAMS,
    LATE_COUNTER_PROGRAMS,
    PROGRAMS,
    ROUND_COUNT,
    PlainOptimizer,
    Program,
    add_hook,
    increment_count,
    scale_rate,
)
from tests.pytorch.scripted_core import ScriptedCore

# An event has its round, and a lasting fault has None.
SCENARIOS = {
    "stragglers": {"slow": None, "pause": None, "neutral": None, "lost_entry": 23},
    "restart_at_checkpoint": {"restart_all": 16},
    "restore_of_round_0": {"restore_first": 13},
    "restart_before_edits": {"restart_all": 3},
    "repeated_requests": {"no_ops": None, "retries": None, "restart_all": 21},
    "mixed": {"liar": None, "mixed": None, "restart_one": 20, "restore": 21},
}


@pytest.fixture(scope="module")
def kit_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("programs")
    addresses = [f"127.0.0.1:{port}" for port in range(1, 7)]
    (directory / "job.toml").write_text(
        f'[model]\nkind = "external"\n[training]\nrounds = {ROUND_COUNT}\nlocal_steps = 1\n'
        f'[[sites]]\nname = "local"\nworkers = 6\naddresses = {addresses}\n'
    )
    provision_job(directory / "job.toml", directory / "kits")
    return directory / "kits"


@pytest.fixture
def check_program(kit_directory, tmp_path, monkeypatch):
    def compare_with_pytorch(program, faults, tolerance=2e-5):
        core = ScriptedCore(program, faults, kit_directory, tmp_path)
        monkeypatch.setattr("gradmesh.pytorch.background_worker.run_learner", core.run_learner)
        first, *others = core.run_job()
        assert all(torch.equal(first, other) for other in others)
        expected = program.compute_plain_result(core.contributors)
        torch.testing.assert_close(first, expected, atol=tolerance, rtol=0)

    return compare_with_pytorch


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.parametrize("name", PROGRAMS)
def test_program_gives_pytorchs_result(check_program, name, scenario):
    # A retry computes its gradient after a second decay, which is then undone.
    is_decayed_twice = (name, scenario) == ("decay_before_step", "repeated_requests")
    check_program(PROGRAMS[name], SCENARIOS[scenario], 0.05 if is_decayed_twice else 2e-5)


@pytest.mark.parametrize("name", COUNTER_PROGRAMS)
def test_undeclared_counter_works_without_faults(check_program, name):
    check_program(COUNTER_PROGRAMS[name], {})


@pytest.mark.parametrize("fault", ["restart_one", "restart_all", "restore"])
@pytest.mark.parametrize("position", [16, 21])
@pytest.mark.parametrize("name", COUNTER_PROGRAMS)
def test_undeclared_counter_is_refused_after_a_fault(check_program, name, fault, position):
    with pytest.raises(InputError, match="loop_state"):
        check_program(COUNTER_PROGRAMS[name], {fault: position})


@pytest.mark.parametrize(
    "faults", [{"restart_all": 5}, {"restart_all": 8}, {"restore": 9}], ids=str
)
@pytest.mark.parametrize("name", LATE_COUNTER_PROGRAMS)
def test_undeclared_counter_is_refused_at_its_first_effect(check_program, name, faults):
    with pytest.raises(InputError, match="loop_state"):
        check_program(LATE_COUNTER_PROGRAMS[name], faults)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no effect reveals the counter")
def test_undeclared_counter_that_no_longer_reaches_its_edit_is_refused(check_program):
    program = Program(run_before=lambda loop: increment_count(loop) == 27 and scale_rate(loop))
    with pytest.raises(InputError, match="loop_state"):
        check_program(program, {"restart_all": 16})


REPEATS_CODE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no read ends the body")


@pytest.mark.parametrize("name", ["run_before", pytest.param("run_after", marks=REPEATS_CODE)])
def test_a_loop_that_rarely_reads_is_finished_repeats_round_0(check_program, name):
    def is_finished(loop):
        is_first, loop.has_started = not hasattr(loop, "has_started"), True
        return (is_first or loop.mesh.round == ROUND_COUNT) and loop.mesh.is_finished

    edit = {name: lambda loop: increment_count(loop) % 10 == 0 and scale_rate(loop)}
    program = Program(**edit, has_loop_state=True, uses_loader=False, is_finished=is_finished)
    check_program(program, {"restore_first": 13})


@pytest.mark.parametrize("keyword", [False, True])
def test_a_step_with_a_closure_gives_pytorchs_result(check_program, keyword):
    def run_step(loop):
        def compute_gradients():
            loop.loss.backward()
            return loop.loss

        if isinstance(loop.mesh, PlainOptimizer):
            compute_gradients()
            loop.mesh.step()
        elif keyword:
            assert loop.mesh.step(closure=compute_gradients) is loop.loss
        else:
            assert loop.mesh.step(compute_gradients) is loop.loss

    check_program(Program(run_step=run_step), {})


def average_weight(loop):
    """Neither write may be repeated."""
    loop.weight.data.mul_(0.9)
    loop.module.average.lerp_(loop.weight.data, 0.5)


AVERAGING_PROGRAM = Program(
    run_setup=lambda loop: loop.module.register_buffer("average", torch.zeros(6, 4)),
    run_after=average_weight,
)


@pytest.mark.parametrize("faults", [{}, {"slow": None}, {"restart_all": ROUND_COUNT - 1}], ids=str)
@pytest.mark.parametrize("program", [PROGRAMS["clamp_after_step"], AVERAGING_PROGRAM])
def test_the_final_checkpoint_has_the_write_after_the_last_step(
    kit_directory, tmp_path, monkeypatch, program, faults
):
    core = ScriptedCore(program, faults, kit_directory, tmp_path)
    monkeypatch.setattr("gradmesh.pytorch.background_worker.run_learner", core.run_learner)
    module_values, *_ = core.run_job()
    stored = torch.from_numpy(core.checkpoints[ROUND_COUNT].parameters)
    assert torch.isin(stored, module_values).all()
    expected = program.compute_plain_result(core.contributors)
    torch.testing.assert_close(module_values, expected, atol=2e-5, rtol=0)


@pytest.mark.parametrize("name", DIVERGING_PROGRAMS)
def test_program_whose_replicas_differ_is_refused(check_program, name):
    with pytest.raises(InputError, match="differs from the job's"):
        check_program(DIVERGING_PROGRAMS[name], {})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rounding can change a step as much")
def test_a_hook_whose_writes_differ_by_a_few_percent_is_refused(check_program):
    hook = add_hook(lambda loop: loop.weight.data.add_(0.5 + 0.01 * loop.mesh.worker_index))
    with pytest.raises(InputError, match="differs from the job's"):
        check_program(Program(run_setup=hook), {})
