"""A result names no worker that was back for the last step."""

import numpy as np
import pytest

from tests.progress.logs import JobLog
from tests.progress.test_ledger import create_churn

NAMES_LATE_RETURNS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an unknown model may have forgotten a late worker"
)


@pytest.mark.parametrize("has_row_owners", [pytest.param(False, marks=NAMES_LATE_RETURNS), True])
def test_churn_names_only_workers_that_the_last_step_lacks(has_row_owners):
    for seed in range(5):
        log, absences = JobLog(30, 400, has_row_owners=has_row_owners), create_churn(30, 400, seed)
        while log.plan.needs_gradients:
            log.append_round(absent := absences[log.plan.round])
        assert set(log.summarize_weights().missing_workers) <= set(absent)


def test_thirty_short_absences_among_six_workers_name_nobody():
    for seed in range(10):
        generator, is_absent = np.random.default_rng(seed), np.zeros((300, 6), bool)
        for start, index, length in generator.integers(1, (280, 6, 15), (30, 3)):
            if is_absent[start : start + length].sum(axis=1).max() < 2:
                is_absent[start : start + length, index] = True
        log = JobLog(6, 300, has_row_owners=True)
        for row in is_absent:
            log.append_round(np.flatnonzero(row).tolist())
        assert not log.finish_job().missing_workers


def test_a_worker_that_keeps_failing_until_the_last_steps_has_its_weight():
    log = JobLog(6, 300)
    while log.plan.position < 290:
        log.append_round([4] * (log.plan.round % 20 >= 10))
    assert not log.finish_job().missing_workers
