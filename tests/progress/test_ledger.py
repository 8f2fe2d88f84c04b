"""The ledger's rules, on headers alone."""

import random
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from gradmesh.protocol import Validation
from gradmesh.protocol.progress.ledger import (
    RestoreUpdate,
    StepUpdate,
    decode_ledger,
    encode_ledger,
)
from gradmesh.protocol.wire.masks import unpack_mask
from tests.progress.logs import JobLog


def count_restores(log):
    return sum(isinstance(update, RestoreUpdate) for update in log.updates)


@pytest.mark.parametrize("seed", range(40))
def test_random_absences_lose_no_training_and_add_bounded_rounds(seed):
    generator = random.Random(seed)
    count, rounds = generator.choice([3, 12, 30]), generator.choice([5, 60, 300])
    log = JobLog(count, rounds, validation_rounds=seed % 3 * 10)
    log.certification_delay = generator.choice([2, 5, 70])
    absent, steps, histories, incomplete_count = set(), [], {0: []}, 0
    missed_counts = Counter()
    while not (plan := log.plan).is_final:
        assert log.head.index < 3 * rounds + 5000, "the job does not end"
        if generator.random() < 0.1:
            absent ^= {generator.choice([*absent, generator.randrange(1, count)])}
        validations = {0: Validation(generator.random(), 0.4)} if plan.needs_validation else {}
        update = log.append_round(absent, validations=validations)
        if isinstance(update, StepUpdate):
            missed_counts.update(absent)
            incomplete_count += bool(absent)
            steps = [*steps, set(range(count)) - absent]
        elif update:
            retained_steps = histories[update.checkpoint.entry.index]
            if not log.ledger.model.selected_position:
                assert all(absent.isdisjoint(step) for step in steps[len(retained_steps) :])
            assert update.checkpoint in log.plan.list_certified_checkpoints()
            steps = retained_steps
        histories[log.head.index] = steps
        assert log.plan.round >= plan.round
        assert log.ledger.extension_rounds <= 2 * rounds * bool(incomplete_count)
        new_indexes = {c.index for c in log.plan.checkpoints} - {c.index for c in plan.checkpoints}
        assert new_indexes <= {log.head.index - 1, log.head.index}
        assert len(log.plan.checkpoints) <= 20
    is_large = count >= 20 and rounds > 84
    max_count = max(missed_counts.values(), default=0) if is_large else 2 * incomplete_count
    assert log.ledger.extension_rounds <= max_count
    assert log.plan.cursors.tolist() == [sum(i in step for step in steps) for i in range(count)]
    weights, shares = log.summarize_weights().applied_weights, log.compute_shares()
    assert all(weights[index] <= shares[index] + 1e-9 for index in range(count))
    assert decode_ledger(encode_ledger(log.ledger)) == log.ledger


def start_churn(log):
    """Three workers miss one step each."""
    for index in range(3):
        log.append_rounds(1, [index])


def test_later_steps_repay_a_debt_at_once():
    log = JobLog(30)
    start_churn(log)
    log.append_rounds(297)
    log.append_rounds(50, [7])
    assert log.summarize_weights().missing_workers == (7,)
    assert log.updates[-1].absent_shards == (7,) and log.plan.weight_factors[7] == 2
    assert log.append_round().shard_factors[7] == 2
    log.append_rounds(60)
    assert not log.plan.weight_factors
    assert not log.finish_job().missing_workers and log.plan.round == 1000
    assert log.compute_shares() == pytest.approx([1] * 30, abs=1e-3)


def test_repayments_shift_the_last_steps_less_than_an_outage():
    log = JobLog(30)
    for indexes in ([1, 2], [3, 4], [5, 6]):
        log.append_rounds(0 if log.plan.round else 750)
        log.append_rounds(70, indexes)
    log.append_round()
    while log.plan.needs_gradients:
        assert max(log.plan.weight_factors.values(), default=1) <= (1 + (log.plan.position < 750))
        log.append_round()
    assert not log.finish_job().missing_workers


def test_after_churn_a_worker_needs_steps_after_a_late_return():
    log = JobLog(30)
    start_churn(log)
    log.append_rounds(957)
    log.append_rounds(38, [7], has_expired_rows=True)
    log.append_round(has_expired_rows=True)
    assert not log.ledger.is_strict and not log.finish_job().missing_workers
    assert 38 < log.ledger.extension_rounds <= 250 and not count_restores(log)


def test_after_churn_a_late_absence_costs_only_its_length_if_a_restore_is_possible():
    log = JobLog(30)
    start_churn(log)
    log.append_rounds(957)
    log.append_rounds(38, [7])
    assert not log.ledger.is_strict and not log.finish_job().missing_workers
    assert log.ledger.extension_rounds in range(11, 39)


def test_a_short_job_keeps_its_goodput_under_churn():
    log, absences = JobLog(90, 150), create_churn(90, 150, 0)
    while log.plan.needs_gradients:
        log.append_round(absences[log.plan.round])
    assert 150 / log.plan.round >= 0.95


def test_short_absences_in_quick_succession_are_no_outage():
    log = JobLog(30, 300)
    while log.plan.needs_gradients:
        # Each pair is absent for three steps, the last of which the next pair misses too.
        pairs = {log.plan.round // 2, (log.plan.round - 1) // 2}
        log.append_round([(2 * pair + offset) % 30 for pair in pairs for offset in (0, 1)])
    assert not log.ledger.outage_deficit and log.ledger.extension_rounds <= 15


def test_a_job_with_early_stopping_repays_a_debt_soon():
    log = JobLog(30, validation_rounds=20)
    start_churn(log)
    log.append_rounds(300)
    log.append_rounds(60, [7])
    log.append_rounds(80)
    assert not log.summarize_weights().missing_workers and log.ledger.extension_rounds < 10


def test_a_job_with_early_stopping_restores_an_absence():
    log = JobLog(30, validation_rounds=20)
    log.append_rounds(300)
    log.append_rounds(5, [7])
    assert isinstance(log.append_round(), RestoreUpdate) and log.plan.position == 300


@pytest.mark.parametrize(("start", "tolerance", "max_step_count"), [(140, 0, 200), (170, 600, 250)])
def test_an_early_best_version_gets_the_weight_of_a_worker_that_was_absent_then(
    start, tolerance, max_step_count
):
    options = {"validation_rounds": 20, "validation_tolerance": tolerance}
    log = JobLog(30, 640, **options)
    while (plan := log.plan).needs_gradients:
        absent = [7] * (start <= plan.round < 200)
        losses = {item.index: abs(item.model.step_count - 200) for item in log.ledger.snapshots}
        validation = Validation(
            abs(log.ledger.model.step_count - 200), losses.get(plan.reference_index)
        )
        log.append_round(absent, validations={i: validation for i in range(30) if i not in absent})
    assert not log.summarize_weights().missing_workers
    assert 200 <= log.ledger.model.step_count <= max_step_count


@pytest.mark.parametrize(("clip_factor", "is_clipped"), [(0.6, False), (0.375, True)])
def test_a_clip_removes_the_repayment_first(clip_factor, is_clipped):
    log = JobLog(30)
    log.append_rounds(300)
    log.append_rounds(50, [7])
    log.append_rounds(40, clip_factors={7: clip_factor})
    summary = log.summarize_weights()
    assert (7 in summary.clipped_workers) == is_clipped
    assert summary.applied_weights[7] <= log.compute_shares()[7] + 1e-9 < 0.91


def test_an_unplanned_surplus_neither_hides_a_clip_nor_lowers_other_weights():
    log = JobLog(30, 100)
    log.append_rounds(100, weight_factors={7: 4.0}, clip_factors={7: 0.5})
    summary = log.finish_job()
    assert not summary.missing_workers and list(summary.clipped_workers) == [7]


def create_churn(worker_count, rounds, seed):
    """Return the absent workers of each round. On average they are 5% of all."""
    generator, is_absent = np.random.default_rng(seed), np.zeros((3 * rounds, worker_count), bool)
    while is_absent.mean() < 0.05:
        start, index = generator.integers(is_absent.shape)
        is_absent[start : start + generator.integers(1, rounds // 10), index] = True
    return [np.flatnonzero(row).tolist() for row in is_absent]


def find_late_workers(log, peak_rate_count=0):
    """Return those that the last 40 steps lack, or the last quarter with 0.3% of the job's rate.

    The last steps are more than 40 if they need that to sum to `peak_rate_count`.
    """
    steps = log.list_steps()
    is_absent = ~np.array([unpack_mask(s.contributors, log.membership.index_count) for s in steps])
    rates = np.array([step.rate for step in steps])
    missed = (rates * (rates < 0.25)) @ is_absent / (log.settings.rounds / 2)
    count = max(40, np.searchsorted(rates[::-1].cumsum(), peak_rate_count))
    return set(np.flatnonzero((missed > 0.003) | is_absent[-count:].any(axis=0)).tolist())


@pytest.mark.parametrize("worker_count", [30, 90])
def test_a_job_keeps_its_shares_and_its_goodput_under_churn(worker_count):
    round_count = 0
    for seed in range(10):
        log, absences = (
            JobLog(worker_count, 1200, rate_factors=()),
            create_churn(worker_count, 1200, seed),
        )
        while log.plan.needs_gradients:
            log.append_round(absences[log.plan.round])
        missing_workers = log.summarize_weights().missing_workers
        debtors = set(np.flatnonzero(log.compute_shares() < 0.98).tolist())
        assert debtors <= set(missing_workers) <= debtors | find_late_workers(log, 4)
        round_count += log.plan.round
    assert 10 * 1200 / round_count >= 0.95


@pytest.mark.parametrize(("worker_count", "rounds"), [(30, 200), (30, 1000), (900, 1000)])
def test_steady_churn_repeats_little_and_names_only_workers_that_the_last_steps_lack(
    worker_count, rounds
):
    log, absences = JobLog(worker_count, rounds), []
    down_count = worker_count // 15
    while log.plan.needs_gradients:
        offset = log.plan.round * down_count * 100 // (7 * rounds)
        absences.append({(offset + index) % worker_count for index in range(down_count)})
        log.append_round(absences[-1])
    missing_workers = set(log.summarize_weights().missing_workers)
    assert set().union(*absences[-10:-1]) <= missing_workers <= find_late_workers(log)
    # A strict job repairs the first absence, which takes 7% of the rounds.
    assert rounds / log.plan.round >= 0.93


def finish_under_churn(log, first_index):
    """One of the ten workers from `first_index` on is always absent. Return the other names."""
    while log.plan.needs_gradients:
        log.append_round([first_index + log.plan.round // 10 % 10])
    return tuple(index for index in log.summarize_weights().missing_workers if index < first_index)


@pytest.mark.parametrize(
    ("indexes", "max_repair_ratio", "is_repaired"),
    [([7], None, False), ([7], 1.0, True), (range(7, 17), None, True), (range(7, 17), 0.1, False)],
)
def test_under_churn_a_long_repair_needs_enough_weight_or_the_operators_ratio(
    indexes, max_repair_ratio, is_repaired
):
    log = JobLog(200, max_repair_ratio=max_repair_ratio)
    start_churn(log)
    log.append_rounds(500, indexes)
    assert finish_under_churn(log, 190) == (() if is_repaired else tuple(indexes))
    assert is_repaired or log.ledger.extension_rounds <= 1000 * (max_repair_ratio or 0)


def test_the_repair_of_an_outage_is_not_lengthened_for_one_long_absence():
    log = JobLog(200)
    start_churn(log)
    log.append_rounds(800, [7])
    log.append_rounds(150, range(7, 40), has_expired_rows=True)
    assert finish_under_churn(log, 190) == (7,) and log.ledger.extension_rounds < 300


@pytest.mark.parametrize(("start", "has_expired_rows"), [(750, True), (850, False)])
def test_under_churn_a_job_repairs_a_late_outage_of_a_site(start, has_expired_rows):
    log = JobLog(60)
    start_churn(log)
    log.append_rounds(start)
    log.append_rounds(100, range(10, 20), has_expired_rows=has_expired_rows)
    assert not finish_under_churn(log, 50)


@pytest.mark.parametrize("start", [550, 650, 700, 850])
def test_under_churn_a_site_gets_its_weight_after_an_outage_of_a_tenth_of_the_job(start):
    log = JobLog(60)
    while log.plan.round < start + 100:
        site = [*range(10)] * (log.plan.round >= start)
        log.append_round([*site, 50 + log.plan.round // 10 % 10])
        assert log.plan.round < start or not log.ledger.extension_rounds > 50
    assert not finish_under_churn(log, 50) and log.ledger.extension_rounds < 400


def test_earlier_churn_does_not_prevent_the_restore_of_a_late_absence():
    log = JobLog(30)
    start_churn(log)
    log.append_rounds(850)
    log.append_rounds(90, [7])
    assert not log.finish_job().missing_workers
    assert count_restores(log) == 1 and len(log.list_steps()) == 1000
    assert log.ledger.extension_rounds <= 2 * 90


@pytest.mark.parametrize("restore_count", [0, 1])
def test_one_extension_serves_later_absences_too(restore_count):
    """A job that can restore also undoes the last absence, which a long memory would retain."""
    log = JobLog(30)
    for index in range(1, 6):
        log.append_rounds(40)
        log.append_rounds(60, [index], has_expired_rows=not restore_count)
    assert not log.finish_job().missing_workers
    assert 40 < log.ledger.extension_rounds - 60 * restore_count <= 60
    assert count_restores(log) == restore_count
    assert log.compute_shares() == pytest.approx([1] * 30, abs=1e-3)


def test_a_large_job_repairs_a_second_long_absence():
    log = JobLog(30)
    log.append_rounds(200, [1])
    log.append_rounds(100)
    log.append_rounds(100, [2])
    assert not log.finish_job().missing_workers and 200 < log.ledger.extension_rounds <= 300
    assert log.compute_shares() == pytest.approx([1] * 30, abs=1e-3)


def test_an_extension_leaves_rounds_for_a_worker_that_is_still_absent():
    log = JobLog(30, 100)
    log.append_rounds(50)
    log.append_rounds(5, range(5))
    log.append_rounds(5, range(10))
    log.append_rounds(30, range(5, 15), has_expired_rows=True)
    assert [event.event for event in log.events] == ["repeat"]
    assert not log.finish_job().missing_workers and log.ledger.repair_rounds < 200


@pytest.mark.parametrize(("round_count", "expected"), [(500, ()), (840, (8,))])
def test_an_added_worker_is_listed_and_named_until_a_model_can_have_adapted(round_count, expected):
    log = JobLog(8)
    log.append_rounds(round_count)
    log.append_amendment("add", 8)
    summary = log.finish_job()
    assert (summary.missing_workers, summary.added_workers) == (expected, {8: round_count + 1})
    assert log.plan.round == 1000


@pytest.mark.parametrize("round_count", [0, 1])
def test_only_the_first_step_waits_for_an_added_worker(round_count):
    log = JobLog()
    log.append_rounds(round_count)
    log.append_amendment("add", 6)
    assert log.plan.required_mask == (0 if round_count else 2**7 - 1)


def test_an_addition_after_a_removal_repeats_nothing():
    log = JobLog(rounds=200)
    log.append_rounds(20)
    log.append_amendment("remove", 2)
    log.append_rounds(30)
    log.append_amendment("add", 6)
    assert not log.finish_job().missing_workers and log.plan.round == 200


def test_a_worker_that_keeps_failing_gets_a_short_repair_at_the_end():
    log = JobLog(rounds=100)
    log.append_rounds(70)
    while log.plan.position < 99:
        log.append_round([1] * (log.plan.round % 4 == 0 and log.plan.round < 110))
    assert not log.finish_job().missing_workers


@pytest.mark.parametrize("length", [1, 7, 60])
@pytest.mark.parametrize("end", [100, 250, 280, 295, 300])
def test_no_single_absence_names_a_worker_that_has_returned(length, end):
    log = JobLog(22, 300)
    log.append_rounds(end - length)
    log.append_rounds(length, [1, 2])
    assert not log.finish_job().missing_workers


@pytest.mark.parametrize("cause", [None, "expired_rows", "absence", "removal"])
def test_a_restore_needs_all_who_have_trained_since_with_their_files(cause):
    log = JobLog(has_row_owners=True)
    log.append_rounds(700)
    log.append_rounds(200, [1])
    log.append_round([1], has_expired_rows=cause == "expired_rows")
    if cause == "removal":
        log.append_amendment("remove", 2)
    absent = (2,) * (cause == "absence")
    assert log.finish_job(absent).missing_workers == absent
    assert count_restores(log) == (cause is None)
    assert 200 < log.ledger.extension_rounds <= (420 if cause else 201)


def test_a_crash_loop_repeats_nothing_until_the_worker_is_stable():
    log = JobLog(30)
    repair_rounds = []
    for _ in range(18):
        log.append_rounds(10)
        log.append_rounds(40, [7])
        repair_rounds.append(log.ledger.repair_rounds)
    assert repair_rounds[2] == repair_rounds[-1] <= 80
    assert not log.finish_job().missing_workers and log.ledger.repair_rounds > 80


def test_the_expected_rounds_include_the_repair_of_an_absent_worker():
    log = JobLog()
    log.append_rounds(300)
    log.append_rounds(200, [1])
    assert 680 < log.ledger.remaining_rounds <= 700


@pytest.mark.parametrize(("compute_seconds", "expected_mask"), [(0.1, 0b111111), (3.0, 0)])
def test_the_end_awaits_a_restore_only_for_a_worker_that_may_be_restarting(
    compute_seconds, expected_mask
):
    log = JobLog(rounds=100)
    assert log.plan.required_mask == 0b111111
    log.append_rounds(90)
    log.append_rounds(10, [1], compute_seconds=compute_seconds)
    assert log.plan.required_mask == expected_mask
    assert log.finish_job([1]).missing_workers == (1,)


def test_a_worker_that_keeps_missing_rounds_is_awaited_at_growing_intervals():
    log, awaited_rounds = JobLog(30), []
    for round_number in range(200):
        awaited_rounds += [round_number] * (log.plan.awaited_mask >> 7 & 1)
        log.append_round([7])
    assert awaited_rounds == [0, 2, 4, 8, 16, 32, 64, 128, 192]
    log.append_rounds(7)
    assert log.plan.awaited_mask == 2**30 - 1


@pytest.mark.parametrize(
    ("worker_count", "position", "expected_age"),
    [(19, 50, 0), (20, 50, 4), (20, 60, 0), (20, 190, 4)],
)
def test_only_ordinary_rounds_of_large_jobs_use_stale_totals(worker_count, position, expected_age):
    log = JobLog(worker_count, 200, validation_rounds=20)
    log.append_rounds(position)
    assert log.plan.model_number - log.plan.min_model_number == expected_age


def test_the_last_part_of_a_job_with_a_constant_rate_uses_no_stale_totals():
    log = JobLog(20, 200, rate_factors=(1.0,))
    log.append_rounds(190)
    assert log.plan.min_model_number == log.plan.model_number


def test_no_total_of_a_discarded_model_is_accepted():
    log = JobLog(30)
    log.append_rounds(700, range(5))
    model_number = log.plan.model_number
    assert isinstance(log.append_round(), RestoreUpdate)
    for _ in range(5):
        assert log.plan.min_model_number > model_number
        log.append_round()


@pytest.mark.parametrize(("step_count", "expected"), [(8, ()), (2, (3,))])
def test_a_worker_that_reads_very_few_rows_is_named(step_count, expected):
    log = JobLog(rounds=50, local_steps=32)
    log.append_rounds(50, step_counts={3: step_count})
    assert log.finish_job().missing_workers == expected


def test_a_successor_repays_the_debt_of_its_shard():
    log = JobLog(30)
    start_churn(log)
    log.append_rounds(497)
    log.append_rounds(10, [7])
    log.append_amendment("remove", 7)
    log.append_rounds(10)
    log.append_amendment("add", 30, predecessor_index=7)
    log.append_rounds(10, [30])
    assert log.plan.get_cursor(30) == 500
    assert log.updates[-1].absent_shards == (7,) and 30 in log.plan.weight_factors
    summary = log.finish_job()
    assert log.compute_shares()[[7, 30]].sum() == pytest.approx(1, abs=1e-3)
    assert (summary.missing_workers, summary.removed_workers, log.plan.round) == (
        (),
        {7: 500},
        1000,
    )


def test_the_summary_covers_amendments_that_the_log_lacks():
    log = JobLog(rounds=50)
    log.finish_job()
    log.sign_amendment("add", 6)
    log.sign_amendment("revoke", 2)
    summary = log.summarize_weights()
    assert (summary.missing_workers, summary.removed_workers) == ((6,), {2: 50})


def test_a_second_restore_undoes_the_operators_first():
    log = JobLog()
    log.append_rounds(200)
    log.append_amendment("restore", checkpoint_index=64)
    assert (log.plan.round, log.plan.position, log.plan.get_cursor(0)) == (200, 64, 64)
    log.append_rounds(10)
    assert log.append_amendment("restore", checkpoint_index=192).checkpoint.entry.index == 192
    assert (log.plan.round, log.plan.position) == (210, 192)


def test_a_restore_of_an_unknown_checkpoint_is_reported():
    log = JobLog()
    log.append_rounds(100)
    assert log.append_amendment("restore", checkpoint_index=5) is None
    assert [event.event for event in log.events] == ["restore_failed"] and log.plan.position == 100


def test_a_long_job_retains_few_checkpoints_from_all_its_parts():
    log = JobLog(2, 10_000, rate_factors=())
    log.append_rounds(9000)
    rounds = [item.round for item in log.plan.checkpoints]
    gaps = [later - earlier for earlier, later in pairwise(rounds)]
    assert len(rounds) == 10 and rounds[0] == 0
    assert gaps[-1] == 64 and gaps[-2] < 1000 and max(gaps) < 3000


def test_the_checkpoint_that_erases_a_revoked_worker_is_retained():
    log = JobLog(2, 10_000, rate_factors=())
    log.append_rounds(200)
    log.append_amendment("add", 2)
    log.append_rounds(100)
    log.append_amendment("revoke", 2)
    log.append_rounds(5000)
    assert 192 in [item.round for item in log.plan.checkpoints]


def test_large_checkpoints_are_rare():
    log = JobLog(2)
    log.checkpoint_size = 2**30
    log.append_rounds(600)
    assert [item.index for item in log.plan.checkpoints] == [0, 256, 512]


def test_frequent_departures_write_at_most_as_many_checkpoints_as_the_period():
    log, indexes = JobLog(40, rounds=100_000, rate_factors=()), set()
    log.checkpoint_size = 2**28
    for count in range(200):
        for absent in ([count % 40], (), (), (), ()):
            log.append_round(absent)
            indexes.update(item.index for item in log.plan.checkpoints)
    # Each entry counts as 2**22 bytes. The first checkpoint and four departures need no log.
    assert 1000 // 64 < len(indexes) - 5 <= 1000 // 32


def test_a_best_version_stays_a_candidate_until_an_absent_worker_has_compared_it():
    def compute_loss(index, position):
        return 1 + (position > 40) if index == 3 else 1 - position / 10_000

    log = JobLog(rounds=200, validation_rounds=10)
    while (plan := log.plan).needs_gradients:
        absent = [3] * (50 <= plan.round < 52)
        reference = next(
            (c.position for c in plan.checkpoints if c.index == plan.reference_index), 0
        )
        validations = {
            index: Validation(compute_loss(index, plan.position), compute_loss(index, reference))
            for index in range(6)
            if index not in absent
        }
        log.append_round(absent, validations=validations, has_expired_rows=True)
    assert log.ledger.model_position == 40
