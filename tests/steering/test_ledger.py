"""What "set", "finish" and the continuous mode do to the ledger."""

import pytest

from gradmesh.protocol import MAX_ROUNDS, Validation, is_job_over
from gradmesh.protocol.progress.ledger import RestoreUpdate, StepUpdate
from tests.progress.logs import JobLog

ROUNDS, RATE = "training.rounds", "training.learning_rate"


def create_continuous_log(worker_count=6):
    log = JobLog(worker_count, 1, is_continuous=True, decay_rounds=100)
    log.settings = log.settings.apply_overrides({ROUNDS: MAX_ROUNDS})
    return log


def finish_job(log, absent=()):
    while not log.plan.is_final:
        log.append_round(absent, rate=0.1)
    return log.summarize_weights()


def test_a_setting_applies_from_the_step_after_its_entry_and_outlasts_a_restore():
    log = JobLog()
    log.append_rounds(100)
    model_number = log.plan.model_number
    log.append_amendment("set", overrides={RATE: 0.5, "training.local_steps": 3})
    assert log.plan.min_model_number > model_number
    log.append_rounds(10)
    log.append_amendment("restore", checkpoint_index=64)
    log.append_rounds(10)

    rates = [item.overrides.get(RATE) for item in log.updates if isinstance(item, StepUpdate)]
    assert rates == 100 * [None] + 20 * [0.5]
    assert log.plan.get_cursor(0) == 64 + 3 * 10


@pytest.mark.parametrize(("rounds", "expected"), [(101, 101), (1500, 1500), (100, 130), (1, 130)])
def test_a_length_that_the_job_has_passed_ends_it_after_a_decay(rounds, expected):
    log = JobLog(decay_rounds=30)
    log.append_rounds(100)
    log.append_amendment("set", overrides={ROUNDS: rounds})
    assert finish_job(log).missing_workers == ()
    assert log.plan.round == expected


@pytest.mark.parametrize("overrides", [None, {ROUNDS: 150}])
def test_an_end_that_is_set_during_a_repetition_keeps_the_discarded_steps(overrides):
    log = JobLog(4, decay_rounds=50)
    log.append_rounds(20)
    log.append_rounds(200, [1])
    log.append_rounds(10)
    assert log.plan.position < 50
    log.append_amendment("set" if overrides else "finish", overrides=overrides or {})
    assert not log.finish_job().missing_workers
    assert len(log.list_steps()) == 220 + 50


def test_a_second_finish_does_not_move_the_end():
    log = create_continuous_log()
    for _ in range(2):
        log.append_rounds(40)
        log.append_amendment("finish")
    finish_job(log)
    assert log.plan.round == 140


def test_a_restore_of_a_later_position_than_the_new_end_finishes_after_a_decay():
    log = JobLog(decay_rounds=30)
    log.append_rounds(140)
    log.append_amendment("restore", checkpoint_index=64)
    log.append_amendment("set", overrides={ROUNDS: 100})
    log.append_amendment("restore", checkpoint_index=128)
    finish_job(log)
    assert log.plan.position == 128 + 30


def test_only_more_rounds_reopen_a_finished_job():
    log = JobLog(rounds=100)
    finish_job(log)
    for action, overrides in [("set", {RATE: 0.1}), ("set", {ROUNDS: 50}), ("finish", {})]:
        log.sign_amendment(action, overrides=overrides)
        assert is_job_over(log.ledger, log.membership)
        log.append_entry()
        assert log.plan.is_final
    log.sign_amendment("set", overrides={ROUNDS: 150})
    assert not is_job_over(log.ledger, log.membership)
    log.append_entry()
    assert log.plan.needs_gradients and not log.plan.is_final
    finish_job(log)
    assert (log.plan.round, log.plan.checkpoints[-1].position) == (150, 150)


def test_an_extension_that_validates_worse_returns_to_the_former_result():
    def run_job(loss):
        while not log.plan.is_final:
            validations = dict.fromkeys(range(6), Validation(loss, 1.0))
            log.append_round(rate=0.1, validations=validations if log.plan.needs_validation else {})

    log = JobLog(rounds=100, validation_rounds=20)
    run_job(0.9)
    result = log.plan.checkpoints[-1].certified
    log.append_amendment("set", overrides={ROUNDS: 160})
    run_job(1.5)
    assert [item for item in log.updates if isinstance(item, RestoreUpdate)] == [(result,)]


@pytest.mark.parametrize(("ratio", "missing"), [(0, (2,)), (2, ())])
def test_a_changed_limit_decides_on_the_repair_of_a_present_absence(ratio, missing):
    log = JobLog(rounds=300, max_repair_ratio=2 - ratio)
    log.append_rounds(50)
    log.append_rounds(200, absent=[2])
    log.append_amendment("set", overrides={"training.max_repair_ratio": ratio})
    assert log.finish_job().missing_workers == missing


def test_a_debt_from_a_higher_rate_is_repaid_or_named():
    log = JobLog(rounds=1000)
    log.append_rounds(100)
    log.append_rounds(50, absent=[2])
    log.append_amendment("set", overrides={RATE: 0.25})
    while not log.plan.is_final:
        log.append_round(rate=0.25 * (1 - log.plan.position / 1000))
    assert log.summarize_weights().missing_workers == ()
    assert log.compute_shares()[2] > 0.98


@pytest.mark.parametrize("worker_count", [3, 40])
@pytest.mark.parametrize("absent_count", [300, 500])
def test_a_continuous_worker_is_named_for_longer_than_it_was_absent(worker_count, absent_count):
    log = create_continuous_log(worker_count)
    log.append_rounds(1000)
    log.append_rounds(absent_count, absent=[1])
    assert log.summarize_weights().applied_weights[1] < 0.01
    log.append_rounds(absent_count)
    assert log.summarize_weights().missing_workers == (1,)
    while log.summarize_weights().missing_workers == (1,):
        log.append_rounds(10)
    assert not log.summarize_weights().missing_workers
    assert log.compute_shares()[1] > 0.984
    # Among few workers, a repayment takes longer.
    max_round = 1000 + (8.5 if worker_count == 3 else 5.7) * absent_count
    assert log.plan.round == log.plan.position <= max_round
    assert not log.plan.weight_factors and not log.events


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its repayment is a long surplus")
def test_a_continuous_worker_is_named_for_at_most_four_times_its_absence():
    log = create_continuous_log(2)
    log.append_rounds(1000)
    log.append_rounds(500, absent=[1])
    log.append_rounds(4 * 500 + 270)
    assert not log.summarize_weights().missing_workers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repayment leaves up to 1.5%")
def test_a_continuous_worker_repays_its_whole_debt():
    log = create_continuous_log()
    log.append_rounds(200)
    log.append_rounds(100, absent=[1])
    log.append_rounds(800)
    assert log.compute_shares()[1] > 0.999


def test_a_continuous_worker_has_its_weight_once_it_has_been_back_for_the_window():
    log, times = create_continuous_log(), {"compute_seconds": 1.5, "delay_seconds": 0.5}
    log.append_amendment("set", overrides={"data.window": "5m"})
    log.append_rounds(500, **times)
    for absent_count in (1000, 1):
        log.append_rounds(absent_count, absent=[1], **times)
        log.append_rounds(149, **times)
        assert log.summarize_weights().missing_workers == (1,)
        assert log.plan.weight_factors == {1: 2}
    log.append_round(**times)
    assert not log.plan.weight_factors
    log.append_rounds(200, **times)
    assert log.summarize_weights().missing_workers == ()


LEAVES_SURPLUS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the result has too much of a recent repayment"
)


@pytest.mark.parametrize("absent_count", [20, pytest.param(40, marks=LEAVES_SURPLUS)])
def test_the_weight_in_a_continuous_model_is_that_in_its_average_until_the_result(absent_count):
    log = create_continuous_log()
    log.append_rounds(1000)
    log.append_rounds(absent_count, absent=[1])
    log.append_rounds(present_count := 120 - absent_count)
    surpluses = [step.weight_factors.get(1, 1) - 1 for step in reversed(log.list_steps())]
    surplus = sum(0.02 * 0.98**age * value for age, value in enumerate(surpluses))
    expected = (1 - (1 - 0.98**absent_count) * 0.98**present_count - surplus / 4) ** 4
    assert log.summarize_weights().applied_weights[1] == pytest.approx(expected)
    log.append_amendment("finish")
    while (count := 1220 - log.plan.position) > 1:
        log.append_round(rate=count / 100)
    assert log.summarize_weights().missing_workers == (1,)
    assert finish_job(log).missing_workers == ()


def test_a_finish_names_a_worker_that_has_just_returned_and_repeats_no_round():
    log = create_continuous_log()
    log.append_rounds(500)
    log.append_rounds(200, absent=[4])
    log.append_amendment("finish")
    assert finish_job(log).missing_workers == (4,)
    assert log.plan.round == 800


def test_a_successor_takes_over_the_missed_steps_of_a_continuous_worker():
    log = create_continuous_log()
    log.append_rounds(200)
    log.append_rounds(300, absent=[5])
    log.append_amendment("remove", 5)
    log.append_amendment("add", 6, predecessor_index=5)
    log.append_rounds(1000)
    assert log.summarize_weights().missing_workers == (6,)
    log.append_rounds(800)
    assert log.summarize_weights().missing_workers == ()


def test_a_continuous_job_retains_a_bounded_number_of_checkpoints():
    log = create_continuous_log()
    for index in range(100):
        log.append_rounds(90)
        log.append_rounds(10, absent=[index % 6])
        assert len(log.plan.checkpoints) <= 11
