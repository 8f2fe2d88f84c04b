"""Which absences count against a worker, and which changes a repair may cross."""

import numpy as np
import pytest

from gradmesh.protocol import Validation
from gradmesh.protocol.progress.ledger import StepUpdate
from gradmesh.protocol.wire.masks import unpack_mask
from tests.progress.logs import JobLog
from tests.progress.test_ledger import count_restores, start_churn
from tests.steering.test_ledger import RATE, create_continuous_log


@pytest.mark.parametrize("has_had_churn", [False, True])
@pytest.mark.parametrize(("worker_count", "end"), [(12, 880), (20, 950), (100, 920)])
def test_no_step_of_a_late_absence_remains_in_the_model(worker_count, end, has_had_churn):
    log = JobLog(worker_count)
    if has_had_churn:
        start_churn(log)
    log.append_rounds(870 - log.plan.position)
    log.append_rounds(end - 870, [5])
    assert not log.finish_job().missing_workers
    assert len({step.contributors for step in log.list_steps()[100:]}) == 1


@pytest.mark.parametrize("max_repair_ratio", [0, None])
@pytest.mark.parametrize("cause", ["churn", "expired_rows"])
@pytest.mark.parametrize(("start", "end"), [(2900, 2940), (2700, 2704), (2955, 2960)])
def test_an_unnamed_worker_has_its_weight_at_every_short_memory(
    start, end, cause, max_repair_ratio
):
    log = JobLog(12, 3000, max_repair_ratio=max_repair_ratio)
    if cause == "churn":
        start_churn(log)
    log.append_rounds(start - log.plan.position)
    log.append_rounds(end - start, [5], has_expired_rows=cause == "expired_rows")
    log.append_round(has_expired_rows=cause == "expired_rows")
    missing_workers = log.finish_job().missing_workers
    memories, weights = np.geomspace(2, 30, 20), np.ones(20)
    for step in log.list_steps():
        is_present = unpack_mask(step.contributors, 12)[5]
        weights += (is_present * step.weight_factors.get(5, 1) - weights) * step.rate / memories
    assert missing_workers or abs(weights - 1).max() < 0.025
    assert max_repair_ratio == 0 or not missing_workers


@pytest.mark.parametrize("worker_count", [12, 30])
@pytest.mark.parametrize("has_expired_rows", [False, True])
def test_an_early_best_version_after_churn_is_repaired_at_most_once(worker_count, has_expired_rows):
    log = JobLog(worker_count, 400, validation_rounds=10)
    while (plan := log.plan).needs_gradients:
        absent = [index for index in (1, 2, 3) if 2 * index <= plan.round < 12]
        absent += [0] * (8 <= plan.round < 80)
        losses = {item.index: abs(item.model.step_count - 40) for item in log.ledger.snapshots}
        pair = abs(log.ledger.model.step_count - 40), losses.get(plan.reference_index)
        validations = {i: Validation(*pair) for i in range(worker_count) if i not in absent}
        is_expired = has_expired_rows and plan.round == 79
        log.append_round(absent, validations=validations, has_expired_rows=is_expired)
    is_restored_at_once = worker_count < 20 and not has_expired_rows
    assert log.ledger.extension_rounds <= (100 if is_restored_at_once else 450)
    if not has_expired_rows:
        assert not log.summarize_weights().missing_workers
        assert [step.weight for step in log.list_steps()] == [worker_count] * 40


@pytest.mark.parametrize("is_added_first", [False, True])
def test_a_lower_rate_lengthens_the_start_of_an_added_worker(is_added_first):
    log = JobLog(4)
    log.append_rounds(300)
    changes = [("set", {RATE: 0.01}), ("add", {})]
    for action, overrides in changes[:: -1 if is_added_first else 1]:
        log.append_amendment(action, 4, overrides=overrides)
    while not log.plan.is_final:
        log.append_round(rate=0.01 * (1 - log.plan.position / 1000))
    assert (log.summarize_weights().missing_workers, log.plan.round) == ((4,), 1000)


def test_a_dead_worker_does_not_turn_separate_absences_into_churn():
    log = JobLog(30)
    log.append_rounds(300, [0])
    for index in range(1, 6):
        log.append_rounds(1, [0, index])
        log.append_rounds(100, [0])
    log.append_rounds(60, [0, 7])
    assert log.finish_job([0]).missing_workers == (0,)
    assert log.ledger.is_strict and count_restores(log) == 1


def test_the_expected_rounds_include_no_repair_for_dead_workers():
    log = JobLog(100, 600)
    log.append_rounds(590, range(5))
    assert log.ledger.remaining_rounds == 10


@pytest.mark.parametrize(
    ("action", "overrides", "restore_count"),
    [
        ("set", {RATE: 0.01, "training.local_steps": 2}, 0),
        ("set", {"training.batch_size": 8}, 0),
        ("set", {"data.window": "1h"}, 0),
        ("set", {"training.rounds": 900}, 0),
        ("finish", {}, 0),
        ("update", {}, 0),
        ("set", {"network.reroute_rounds": 5, "training.max_repair_ratio": 3}, 1),
        ("allow", {}, 1),
    ],
)
def test_no_restore_crosses_a_change_of_rows_or_settings(action, overrides, restore_count):
    log = JobLog(4, decay_rounds=300)
    log.append_rounds(10)
    log.append_rounds(300, [1])
    log.append_amendment(action, 2, overrides=overrides)
    log.append_rounds(50, [1])
    log.finish_job()
    assert count_restores(log) == restore_count


def test_no_extension_is_made_at_a_rate_that_cannot_repair_the_absence():
    log = JobLog(4, 400)
    log.append_rounds(280, [1], has_expired_rows=True)
    log.append_amendment("set", overrides={RATE: 0.01})
    while not log.plan.is_final:
        log.append_round(rate=0.01 * (1 - log.plan.position / 400))
    assert (log.summarize_weights().missing_workers, log.plan.round) == ((1,), 400)


def test_a_lower_rate_does_not_remove_a_recent_absence_from_the_model():
    log = JobLog(4, max_repair_ratio=0)
    log.append_rounds(800)
    log.append_rounds(15, [1])
    log.append_amendment("set", overrides={RATE: 0.01})
    while not log.plan.is_final:
        log.append_round(rate=0.01 * (1 - log.plan.position / 1000))
    assert log.compute_shares()[1] > 0.98 and log.summarize_weights().missing_workers == (1,)


@pytest.mark.parametrize("max_repair_ratio", [0, None])
def test_a_job_that_is_finished_during_a_repayment_repairs_or_names_the_surplus(max_repair_ratio):
    log = JobLog(30, decay_rounds=50, max_repair_ratio=max_repair_ratio)
    start_churn(log)
    log.append_rounds(100, [7])
    while log.summarize_weights().missing_workers:
        log.append_round()
    assert log.plan.weight_factors[7] > 1
    log.append_amendment("finish")
    assert log.finish_job().missing_workers == (() if max_repair_ratio is None else (7,))
    assert (log.ledger.extension_rounds > 0) == (max_repair_ratio is None)


@pytest.mark.parametrize("present_count", [10, 70])
@pytest.mark.parametrize("max_repair_ratio", [0, None])
def test_an_added_workers_absence_counts_against_its_own_steps(max_repair_ratio, present_count):
    log = JobLog(30, max_repair_ratio=max_repair_ratio)
    start_churn(log)
    log.append_rounds(700)
    for index in (30, 31):
        log.append_amendment("add", index)
    log.append_rounds(present_count)
    log.append_rounds(10, [31])
    weights, shares = log.finish_job().applied_weights, log.compute_shares()
    assert weights[31] <= shares[31] / shares[30] + 1e-9
    assert (weights[31] >= 0.98) == (max_repair_ratio is None)


def test_a_worker_that_is_added_after_a_lower_batch_size_is_not_named():
    log = JobLog(local_steps=32)
    log.append_rounds(300)
    log.append_amendment("set", overrides={"training.local_steps": 1})
    log.append_amendment("add", 6)
    assert not log.finish_job().missing_workers


def test_a_continuous_job_names_a_worker_that_has_lately_read_few_rows():
    log = create_continuous_log()
    log.append_amendment("set", overrides={"training.local_steps": 64})
    log.append_rounds(1000)
    log.append_rounds(400, step_counts={3: 1})
    assert log.summarize_weights().missing_workers == (3,)
    log.append_rounds(30)
    assert not log.summarize_weights().missing_workers


def test_a_continuous_job_forgets_a_clip_with_its_average():
    log = create_continuous_log()
    log.append_rounds(500, clip_factors={3: 0.5})
    log.append_rounds(100)
    assert log.summarize_weights().clipped_workers == {3: pytest.approx(1 - 0.5 * 0.98**100)}
    log.append_rounds(100)
    assert not log.summarize_weights().clipped_workers


def test_a_clip_of_all_workers_is_reported():
    log = JobLog(20, 100)
    log.append_rounds(100, clip_factors=dict.fromkeys(range(20), 0.5))
    assert len(log.finish_job().clipped_workers) == 20


def test_a_continuous_jobs_average_lacks_an_added_worker_at_first():
    log = create_continuous_log()
    log.append_rounds(500)
    log.append_amendment("add", 6)
    log.append_rounds(150)
    assert log.summarize_weights().missing_workers == (6,)
    log.append_rounds(150)
    assert not log.summarize_weights().missing_workers


def test_a_skip_of_rounds_follows_the_step_whose_totals_have_the_former_rate():
    log = JobLog(20, 1000, validation_rounds=10)
    while (plan := log.plan).needs_gradients:
        validations = dict.fromkeys(range(20), Validation(2.0, 1.0))
        if isinstance(update := log.append_round(validations=validations), StepUpdate):
            assert update.position == plan.position
            is_skip = log.plan.position > plan.position + 1
            assert not is_skip or log.plan.min_model_number == log.plan.model_number
    assert log.ledger.skipped_rounds > 500


def test_a_short_large_job_restores_an_absence_whose_repayment_could_not_settle():
    log = JobLog(23, 70)
    log.append_rounds(4)
    log.append_rounds(6, [8])
    assert not log.finish_job().missing_workers
    assert [step.weight for step in log.list_steps()] == [23] * 70
