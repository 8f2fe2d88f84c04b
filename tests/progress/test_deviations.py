"""Each worker's weight in models of any memory, computed from the steps of the log alone."""

import numpy as np
import pytest

from gradmesh.audit.changes import find_logged_failures
from gradmesh.protocol import RoundSum, create_mask, encode_mask
from gradmesh.protocol.wire.masks import unpack_mask
from tests.progress.logs import JobLog
from tests.progress.test_ledger import count_restores
from tests.steering.test_ledger import RATE, create_continuous_log

MEMORIES = np.geomspace(2, 5000, 40)


def compute_factors(log):
    """Return a row for each step of the model, with each worker's weight factor."""
    count, rows = log.membership.index_count, []
    for step in log.list_steps():
        rows.append(unpack_mask(step.contributors, count).astype(float))
        rows[-1][list(step.weight_factors)] = list(step.weight_factors.values())
    return np.array(rows)


def compute_deviations(log, index):
    """Return the worker's relative error in a model of each memory that SGD has trained."""
    weights = np.zeros((2, len(MEMORIES)))
    for step, factors in zip(log.list_steps(), compute_factors(log), strict=True):
        weights += (
            (np.array([[factors[index]], [1]]) / step.weight - weights) * step.rate / MEMORIES
        )
    return weights[0] / weights[1] - 1


def compute_max_deviation(log, index):
    return np.abs(compute_deviations(log, index)).max()


@pytest.mark.parametrize(
    ("start", "length"), [(10, 40), (10, 80), (200, 80), (450, 18), (450, 40), (570, 18), (650, 3)]
)
def test_a_returned_worker_has_its_weight_at_every_memory(start, length):
    log = JobLog(20, 800)
    log.append_rounds(start)
    log.append_rounds(length, [5])
    assert not log.finish_job().missing_workers
    assert compute_max_deviation(log, 5) < 0.02 and log.ledger.extension_rounds <= length


@pytest.mark.parametrize(
    ("worker_count", "start", "length", "delay", "rate"),
    [
        (4, 800, 15, 0, 0.01),
        (4, 0, 500, 0, 0.1),
        (30, 300, 40, 0, 0.01),
        (30, 220, 50, 10, 0.01),
        (30, 60, 50, 55, 0.1),
    ],
)
def test_an_absence_before_a_lower_rate_is_repaired(worker_count, start, length, delay, rate):
    log = JobLog(worker_count)
    log.append_rounds(start)
    log.append_rounds(length, [1])
    log.append_rounds(delay)
    position = log.ledger.model.max_position
    log.append_amendment("set", overrides={RATE: rate})
    assert not log.finish_job().missing_workers
    assert compute_max_deviation(log, 1) < 0.02
    assert log.ledger.extension_rounds <= 2 * (length + delay)
    rates = [step.rate for step in log.list_steps()]
    assert min(rates[:position]) > rate >= max(rates[position + 1 :])


def test_a_rate_that_is_set_during_a_repetition_applies_after_it():
    log = JobLog(4, 200)
    log.append_rounds(20)
    log.append_rounds(100, [1])
    log.append_rounds(10)
    log.append_amendment("set", overrides={RATE: 0.01})
    assert (log.ledger.rate_position, log.ledger.has_unused_rate) == (120, False)
    log.finish_job()
    assert [step.rate > 0.01 for step in log.list_steps()] == [True] * 120 + [False] * 80


def list_failed_versions(log):
    return [change.version for change in find_logged_failures(log.ledger, log.membership)]


@pytest.mark.parametrize(
    ("action", "fields", "is_used"),
    [
        ("allow", {}, False),
        ("finish", {}, False),
        ("set", {"overrides": {"training.rounds": 260}}, True),
        ("restore", {"checkpoint_index": 150}, True),
    ],
)
def test_a_rate_that_no_step_uses_is_a_failed_change(action, fields, is_used):
    log = JobLog(4, 200)
    log.append_rounds(150)
    log.append_rounds(50, [1])
    log.append_rounds(10)
    assert log.plan.position < log.ledger.reached_position == 200
    log.append_amendment("set", overrides={RATE: 0.01})
    assert list_failed_versions(log) == [1]
    log.append_amendment(action, **fields)
    log.finish_job()
    assert any(item and getattr(item, "overrides", {}).get(RATE) for item in log.updates) == is_used
    assert list_failed_versions(log) == [1] * (not is_used)


def test_a_rate_that_follows_the_last_step_is_a_failed_change():
    log = JobLog(4, 20)
    log.append_rounds(19)
    log.append_amendment("set", overrides={RATE: 0.5})
    log.append_round()
    assert not list_failed_versions(log)
    log.append_amendment("set", overrides={RATE: 0.1})
    log.finish_job()
    assert list_failed_versions(log) == [2]


@pytest.mark.parametrize(
    ("action", "fields", "expected"),
    [
        ("set", {"overrides": {RATE: 0.3}}, [None] * 5 + [0.5] * 20 + [0.3] * 60),
        ("set", {"overrides": {"training.local_steps": 3}}, [None] * 5 + [0.5] * 20 + [0.1] * 60),
        ("update", {}, [None] * 5 + [0.5] * 20 + [0.1] * 60),
        ("restore", {"checkpoint_index": 100}, [0.1] * 100),
        ("allow", {}, [None] * 5 + [0.5] * 20 + [0.1] * 60),
    ],
)
def test_only_the_operators_restore_changes_the_rate_of_repeated_steps(action, fields, expected):
    log = JobLog(4, 200)
    log.append_rounds(100)
    for rate in (0.5, 0.1):
        log.append_rounds(20, [1])
        log.append_amendment("set", overrides={RATE: rate})
    log.append_rounds(16)
    assert (log.plan.position, log.ledger.overrides) == (115, {RATE: 0.1})
    log.append_amendment(action, **fields)
    log.updates.clear()
    log.finish_job()
    assert [item.overrides.get(RATE) for item in log.updates if item] == expected


@pytest.mark.parametrize(("start", "absent_count"), [(0, 40), (200, 100), (200, 400), (900, 3)])
def test_a_continuous_job_repays_an_absence_and_names_the_worker_until_then(start, absent_count):
    log = create_continuous_log()
    log.append_rounds(start, rate=1.0)
    log.append_rounds(absent_count, [1], rate=1.0)
    while log.summarize_weights().missing_workers:
        log.append_rounds(20, rate=1.0)
    deviations = compute_deviations(log, 1)
    assert deviations.min() > -0.02 and deviations.max() < 0.025
    assert compute_max_deviation(log, 0) < 0.02
    assert log.compute_shares() == pytest.approx([1] * 6, abs=0.016)
    assert log.plan.round <= start + 7 * absent_count + 200 and not log.plan.weight_factors


@pytest.mark.parametrize("max_factor", [1.0, 1.07])
def test_a_continuous_job_keeps_a_debt_whose_repayment_is_clipped(max_factor):
    log = create_continuous_log(20)
    log.append_rounds(100, rate=1.0)
    log.append_rounds(20, [7], rate=1.0)
    while (summary := log.summarize_weights()).missing_workers or summary.clipped_workers:
        factors = {i: min(1, max_factor / factor) for i, factor in log.plan.weight_factors.items()}
        log.append_round(rate=1.0, clip_factors=factors)
    assert log.compute_shares()[7] > 0.9799


def test_a_continuous_job_does_not_count_a_partly_clipped_repayment_as_clipped_weight():
    log = create_continuous_log(30)
    log.append_rounds(200, rate=1.0)
    log.append_rounds(20, [7], rate=1.0)
    while log.plan.round == 220 or log.plan.weight_factors:
        factors = {i: min(1, 1.5 / factor) for i, factor in log.plan.weight_factors.items()}
        log.append_round(rate=1.0, clip_factors=factors)
    assert not log.summarize_weights().clipped_workers
    assert log.compute_shares()[7] == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("clip_factor", [0.1, 0.5, 0.55])
def test_900_workers_repeat_no_round_for_debtors_whose_repayment_is_clipped(clip_factor):
    """45 workers are down, and then a site of 150. Ten of them are among the 45 attackers."""
    log, attackers = JobLog(900, 100, rate_factors=()), set(range(0, 900, 20))
    while (plan := log.plan).needs_gradients:
        absent = [*range(3, 765, 17)] * (9 <= plan.round < 14)
        absent += [*range(750, 900)] * (24 <= plan.round < 31)
        log.append_round(absent, clip_factors=dict.fromkeys(attackers - {*absent}, clip_factor))
    summary = log.summarize_weights()
    assert log.ledger.extension_rounds <= 12 and not summary.missing_workers
    assert summary.clipped_workers.keys() == attackers


def test_a_debt_that_the_clip_prevents_from_being_repaid_is_reported():
    log = JobLog(30, 400)
    log.append_rounds(20)
    log.append_rounds(15, [7])
    while (plan := log.plan).needs_gradients:
        log.append_round(clip_factors={i: 1 / factor for i, factor in plan.weight_factors.items()})
    summary = log.summarize_weights()
    assert log.ledger.extension_rounds <= 15 and list(summary.clipped_workers) == [7]
    assert 0 <= log.compute_shares()[7] - summary.applied_weights[7] < 0.02


def run_under_churn(log, absences):
    """One of the last ten of 30 workers is always absent, beside those in `absences`."""
    while (plan := log.plan).needs_gradients:
        absent = [index for index, rounds in absences.items() if plan.round in rounds]
        log.append_round([*absent, 20 + plan.round // 5 % 10])
    return log.summarize_weights().missing_workers


@pytest.mark.parametrize(("start", "length"), [(700, 40), (780, 35), (830, 20)])
def test_under_steady_churn_a_late_absence_is_repaid_without_further_rounds(start, length):
    log = JobLog(30)
    assert 7 not in run_under_churn(log, {7: range(start, start + length)})
    assert log.compute_shares()[7] >= 0.98 and compute_max_deviation(log, 7) < 0.09
    assert log.ledger.extension_rounds <= 10 and count_restores(log) <= 2


@pytest.mark.parametrize("end", [900, 1100])
def test_under_steady_churn_each_step_has_the_jobs_label_rate_without_a_hotspot(end):
    rates = np.r_[[0.25] * 4, [0.02] * 26]
    log = JobLog(30, label_rates=rates.tolist())
    run_under_churn(log, {0: range(850, end)})
    factors = compute_factors(log)[800:]
    errors = np.abs(factors @ rates / factors.sum(axis=1) / rates.mean() - 1)
    # Without the hotspot it is 16% lower. A plan follows a change of the workers by one step.
    assert np.sort(errors)[-3] < 0.06 and factors.max() <= 2


@pytest.mark.parametrize("max_repair_ratio", [None, 0])
@pytest.mark.parametrize(("start", "churn_end"), [(60, 130), (30, 200), (250, 380), (400, 520)])
def test_a_hotspot_returns_the_weight_with_which_it_has_offset_another(
    start, churn_end, max_repair_ratio
):
    rates = [0.3] * 2 + [0.02] * 20
    log = JobLog(22, 600, label_rates=rates, max_repair_ratio=max_repair_ratio)
    while log.plan.round < churn_end:
        absent = [0] * (start <= log.plan.round < start + 60)
        log.append_round([*absent, 10 + log.plan.round // 5 % 10])
    assert compute_factors(log)[:, 1].max() >= 1.5
    named = log.finish_job().missing_workers
    assert max_repair_ratio == 0 or not named
    assert np.abs(np.delete(log.compute_shares(), named) - 1).max() <= 0.02


def test_under_steady_churn_a_jobs_only_hotspot_repays_its_debt():
    log = JobLog(30, label_rates=[0.25] + [0.02] * 29)
    assert 0 not in run_under_churn(log, {0: range(100, 200)})
    assert log.compute_shares()[0] >= 0.99 and log.ledger.extension_rounds <= 10


def test_workers_with_similar_label_rates_get_no_weight_factor_for_others():
    log = JobLog(30, label_rates=np.linspace(0.018, 0.022, 30).tolist())
    run_under_churn(log, {})
    assert (compute_factors(log)[:, :20] == 1).all()


@pytest.mark.parametrize("absent_count", [3, 6, 9])
@pytest.mark.parametrize(("delay", "repeat_count"), [(2, 1), (4, 1), (2, 3)])
@pytest.mark.parametrize("is_continuous", [False, True])
def test_a_late_workers_repayment_ends_with_its_share(
    is_continuous, delay, repeat_count, absent_count
):
    """Each total of worker 5 has an earlier plan's factor, and is in `repeat_count` steps."""
    log, factors = create_continuous_log(20) if is_continuous else JobLog(20, 150), [1.0] * delay
    fields = {"rate": 1.0} if is_continuous else {}
    log.append_rounds(12, **fields)
    log.append_rounds(absent_count, [5], has_expired_rows=True, **fields)
    for step in range(70):
        factors.append(log.plan.weight_factors.get(5, 1.0))
        factor = factors[step - step % repeat_count]
        log.append_round(weight_factors={5: factor} if factor != 1 else {}, **fields)
    assert set(factors[-20:]) == {1}
    debt_fraction = log.ledger.model.accounts["debt"][5] / log.ledger.model.share
    assert log.compute_shares()[5] == pytest.approx(1 - debt_fraction, abs=1e-4)
    assert abs(debt_fraction) < (0.02 if is_continuous else 0.005)


def append_weighted_rounds(log, count, absent=()):
    """Return each of five workers' part of those steps, with the weights of the amendments."""
    sums = np.zeros(5)
    for _ in range(count):
        if not log.plan.needs_gradients:
            break
        weights = np.zeros(5)
        for index in log.membership.members.keys() - set(absent):
            weights[index] = log.membership.objective_weights.get(index, 1.0)
            weights[index] *= log.plan.weight_factors.get(index, 1.0)
        rate = 1 - log.plan.position / log.settings.rounds
        mask = encode_mask(create_mask(np.flatnonzero(weights).tolist()))
        factors = {i: x for i, x in log.plan.weight_factors.items() if weights[i]}
        if log.append_entry(
            RoundSum(mask, float(weights.sum()), rate=rate, weight_factors=factors)
        ):
            sums += rate * weights / weights.sum()
    return sums


@pytest.mark.parametrize("weight", [0.1, 0.5, 10.0])
@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("is_continuous", [False, True])
def test_a_debt_keeps_its_size_when_the_weight_changes(is_continuous, has_successor, weight):
    """Shards 2 and 3 always have equal weights, so their parts of all steps must be equal."""
    log = create_continuous_log(4) if is_continuous else JobLog(4, 1000)
    sums = append_weighted_rounds(log, 50) + append_weighted_rounds(log, 40, [3])
    if has_successor:
        log.append_amendment("remove", 3)
        log.membership.objective_weights = {4: weight}
        log.append_amendment("add", 4, predecessor_index=3)
    weights = dict.fromkeys([2] if has_successor else [2, 3], weight)
    log.append_amendment("update", 2, objective_weights=weights)
    sums += append_weighted_rounds(log, 3000)
    assert not count_restores(log) and not log.summarize_weights().missing_workers
    assert sums[3:].sum() == pytest.approx(sums[2], rel=0.02)


@pytest.mark.parametrize("is_added", [False, True])
def test_a_continuous_job_repays_an_absence_to_the_workers_own_share(is_added):
    """Workers 3 and 4 have had little or no weight in the first 1,500 steps."""
    log = create_continuous_log(3 if is_added else 5)
    sums = append_weighted_rounds(log, 1500)
    for index in (3, 4):
        fields = {} if is_added else {"objective_weights": {index: 10.0}}
        log.append_amendment("add" if is_added else "update", index, **fields)
    sums += append_weighted_rounds(log, 50) + append_weighted_rounds(log, 40, [4])
    while log.summarize_weights().missing_workers:
        sums += append_weighted_rounds(log, 10)
    assert sums[4] == pytest.approx(sums[3], rel=0.02)
