"""A result names no worker that was back for the last step."""

from collections import Counter

import numpy as np
import pytest

from gradmesh.protocol.wire.masks import list_indexes
from tests.progress.logs import JobLog
from tests.progress.test_ledger import count_restores, create_churn, start_churn

NAMES_LATE_RETURNS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the model may have forgotten a late worker"
)


@NAMES_LATE_RETURNS
def test_churn_names_only_workers_that_the_last_step_lacks():
    for seed in range(5):
        log, absences = JobLog(30, 400), create_churn(30, 400, seed)
        while log.plan.needs_gradients:
            log.append_round(absent := absences[log.plan.round])
        assert set(log.summarize_weights().missing_workers) <= set(absent)


def test_thirty_short_absences_among_six_workers_name_nobody():
    for seed in range(10):
        generator, is_absent = np.random.default_rng(seed), np.zeros((300, 6), bool)
        for start, index, length in generator.integers(1, (280, 6, 15), (30, 3)):
            if is_absent[start : start + length].sum(axis=1).max() < 2:
                is_absent[start : start + length, index] = True
        log = JobLog(6, 300)
        for row in is_absent:
            log.append_round(np.flatnonzero(row).tolist())
        assert not log.finish_job().missing_workers


def test_a_worker_that_keeps_failing_until_the_last_steps_has_its_weight():
    log = JobLog(6, 300)
    while log.plan.position < 290:
        log.append_round([4] * (log.plan.round % 20 >= 10))
    assert not log.finish_job().missing_workers


def run_with_kills(log, kills):
    """Return the steps that have waited. `kills` has positions, workers and lengths of absences."""
    kills, remaining_counts, wait_count = sorted(kills), Counter(), 0
    while (plan := log.plan).needs_gradients:
        while kills and kills[0][0] <= plan.position:
            _, index, remaining_counts[index] = kills.pop(0)
        required = set(list_indexes(plan.required_mask))
        wait_count += plan.position < log.settings.rounds and bool(required & {*remaining_counts})
        remaining_counts = Counter({i: n for i, n in remaining_counts.items() if i not in required})
        log.append_round(remaining_counts, compute_seconds=0.01)
        remaining_counts -= Counter(remaining_counts.keys())
    return wait_count


@pytest.mark.parametrize("max_length", [15, 30, 60])
@pytest.mark.parametrize("seed", range(8))
def test_thirty_kills_name_nobody_within_the_limit_on_repairs(max_length, seed):
    generator, log = np.random.default_rng(seed), JobLog(6, 300)
    kills = generator.integers((1, 0, 1), (300, 5, max_length), (30, 3)).tolist()
    run_with_kills(log, kills)
    assert not log.summarize_weights().missing_workers
    assert log.ledger.extension_rounds <= 2 * log.ledger.incomplete_step_count


@pytest.mark.parametrize("start", [20, 120, 170, 190])
def test_no_step_waits_for_a_single_absence(start):
    log = JobLog(24, 200)
    assert not run_with_kills(log, [(start, index, 25) for index in range(4)])
    assert not log.summarize_weights().missing_workers


def test_no_step_waits_for_a_worker_that_does_not_return():
    log = JobLog(24, 100)
    log.append_rounds(40)
    log.append_rounds(20, [1])
    log.append_rounds(60)
    while log.plan.position < 100:
        assert not log.plan.required_mask
        log.append_round([2])
    assert log.finish_job([2]).missing_workers == (2,)


@pytest.mark.parametrize("rounds", [26, 40, 80])
def test_a_short_job_repeats_two_separate_absences_without_a_wait(rounds):
    log = JobLog(48, rounds)
    kills = [(rounds // 5, index, 5) for index in (1, 2)]
    kills += [(rounds // 2, index, 4) for index in range(40, 48)]
    assert not run_with_kills(log, kills)
    assert not log.summarize_weights().missing_workers and log.ledger.extension_rounds <= 9


def test_a_restore_is_postponed_until_a_site_that_has_just_left_returns():
    log = JobLog(48, 27)
    kills = [(4, 20, 3), (4, 24, 3), *((7, index, 2) for index in range(40, 48))]
    assert not run_with_kills(log, kills)
    assert (count_restores(log), log.ledger.extension_rounds) == (1, 5)
    assert not log.summarize_weights().missing_workers


def test_no_extension_to_the_first_position_follows_before_its_steps_have_run():
    log = JobLog(6, 27)
    log.append_rounds(4)
    log.append_rounds(3, [1], has_expired_rows=True)
    log.append_rounds(8)
    assert (log.ledger.extension_rounds, log.plan.position) == (7, 7)


def test_a_restore_point_outlasts_the_departure_that_postpones_its_restore():
    log = JobLog(26, 64)
    log.append_rounds(36)
    log.append_rounds(3, [5])
    log.append_rounds(1, [3])
    assert not log.finish_job().missing_workers
    assert (count_restores(log), log.ledger.extension_rounds) == (1, 4)


def test_one_more_absence_during_the_last_steps_does_not_end_the_repair_after_churn():
    log = JobLog(30, 200)
    start_churn(log)
    log.append_rounds(160)
    log.append_rounds(30, [7], has_expired_rows=True)
    while log.plan.round < 205:
        log.append_round()
    log.append_rounds(2, [8], has_expired_rows=True)
    assert not log.finish_job().missing_workers
