"""The ledger's rules, on headers alone."""

import random
from collections import Counter
from itertools import pairwise

import pytest

from gradmesh.protocol import Validation
from gradmesh.protocol.progress.ledger import (
    RestoreUpdate,
    StepUpdate,
    decode_ledger,
    encode_ledger,
)
from tests.progress.logs import JobLog


def count_restores(log):
    return sum(isinstance(update, RestoreUpdate) for update in log.updates)


@pytest.mark.parametrize("seed", range(40))
def test_random_absences_lose_no_training_and_add_bounded_rounds(seed):
    generator = random.Random(seed)
    count, rounds = generator.choice([3, 12, 30]), generator.choice([5, 60, 300])
    log = JobLog(count, rounds, has_row_owners=bool(seed % 2), validation_rounds=seed % 3 * 10)
    log.certification_delay = generator.choice([2, 5, 70])
    absent, missed_counts, steps, histories = set(), Counter(), [], {0: []}
    while not (plan := log.plan).is_final:
        assert log.head.index < 3 * rounds + 5000, "the job does not end"
        if generator.random() < 0.1:
            absent ^= {generator.choice([*absent, generator.randrange(1, count)])}
        validations = {0: Validation(generator.random(), 0.4)} if plan.needs_validation else {}
        update = log.append_round(absent, validations=validations)
        if isinstance(update, StepUpdate):
            missed_counts.update(absent)
            steps = [*steps, set(range(count)) - absent]
        elif update:
            retained_steps = histories[update.checkpoint.entry.index]
            if not log.ledger.model.selected_position:
                assert all(absent.isdisjoint(step) for step in steps[len(retained_steps) :])
            assert update.checkpoint in log.plan.list_certified_checkpoints()
            steps = retained_steps
        histories[log.head.index] = steps
        assert log.plan.round >= plan.round
        longest_absence = max(missed_counts.values(), default=0)
        needs_restores = count < 20 and not log.settings.has_row_owners
        assert log.ledger.extension_rounds <= (2 * rounds if needs_restores else longest_absence)
        new_indexes = {c.index for c in log.plan.checkpoints} - {c.index for c in plan.checkpoints}
        assert new_indexes <= {log.head.index - 1, log.head.index}
        assert len(log.plan.checkpoints) <= 20
    assert log.plan.cursors.tolist() == [sum(i in step for step in steps) for i in range(count)]
    assert decode_ledger(encode_ledger(log.ledger)) == log.ledger


def test_later_steps_repay_a_debt_on_the_owners_rows():
    log = JobLog(30, has_row_owners=True)
    log.append_rounds(300)
    log.append_rounds(100, [7])
    assert log.summarize_weights().missing_workers == (7,)
    assert not log.finish_job().missing_workers and log.plan.round == 1000
    steps = [update for update in log.updates if update]
    factors = [step.owner_factors.get(7, 1) for step in steps]
    assert factors[300:401] == [0] * 100 + [3] and factors[-100] == 1
    rates = [1 - step.position / 1000 for step in steps]
    assert sum(map(float.__mul__, rates, factors)) == pytest.approx(sum(rates), abs=0.5)


@pytest.mark.parametrize("worker_count", [30, 900])
def test_steady_churn_repeats_nothing_and_names_only_absent_workers(worker_count):
    log, down_count = JobLog(worker_count, has_row_owners=True), worker_count // 15
    for round_number in range(1000):
        offset = round_number * down_count // 70
        absent = sorted((offset + index) % worker_count for index in range(down_count))
        log.append_round(absent)
    assert list(log.finish_job(absent).missing_workers) == absent and log.plan.round == 1000


def test_one_extension_repays_the_debts_of_later_absences_too():
    log = JobLog(30)
    for index in range(1, 6):
        log.append_rounds(40)
        log.append_rounds(60, [index])
    assert not log.finish_job().missing_workers
    assert 40 < log.ledger.extension_rounds <= 60 and not count_restores(log)


@pytest.mark.parametrize("length", [1, 7, 60])
@pytest.mark.parametrize("end", [100, 250, 280, 295, 300])
@pytest.mark.parametrize("has_row_owners", [False, True])
def test_no_single_absence_names_a_worker_that_has_returned(length, end, has_row_owners):
    log = JobLog(22, 300, has_row_owners=has_row_owners)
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
    assert count_restores(log) == (cause is None) and 30 < log.ledger.extension_rounds <= 201


def test_a_crash_loop_repeats_nothing_until_the_worker_is_stable():
    log = JobLog(30, has_row_owners=True)
    for _ in range(18):
        log.append_rounds(10)
        log.append_rounds(40, [7])
    assert log.ledger.extension_rounds == 0
    assert not log.finish_job().missing_workers and log.ledger.extension_rounds


def test_the_expected_rounds_include_the_repair_of_an_absent_worker():
    log = JobLog()
    log.append_rounds(300)
    log.append_rounds(200, [1])
    assert 680 < log.ledger.remaining_rounds <= 700


@pytest.mark.parametrize(("compute_seconds", "expected_mask"), [(0.1, 0b10), (3.0, 0)])
def test_the_end_awaits_only_a_worker_that_may_be_restarting(compute_seconds, expected_mask):
    log = JobLog(rounds=100)
    assert log.plan.required_mask == 0b111111
    log.append_rounds(90)
    log.append_rounds(10, [1], compute_seconds=compute_seconds)
    assert log.plan.required_mask == expected_mask
    assert log.finish_job([1]).missing_workers == (1,)


def test_a_worker_that_keeps_missing_rounds_is_awaited_at_growing_intervals():
    log, awaited_rounds = JobLog(30, has_row_owners=True), []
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
    log.append_rounds(500, range(5))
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


def test_a_successor_repays_the_debt_on_the_rows_of_its_shard():
    log = JobLog(30, has_row_owners=True)
    log.append_rounds(500)
    log.append_rounds(10, [7])
    log.append_amendment("remove", 7)
    log.append_rounds(10)
    log.append_amendment("add", 30, predecessor_index=7)
    log.append_rounds(10, [30])
    assert log.plan.get_cursor(30) == 500
    assert [log.append_round().owner_factors for _ in range(15)] == [{7: 3}] * 15
    summary = log.finish_job()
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


def test_large_checkpoints_are_rare():
    log = JobLog(2)
    log.checkpoint_size = 2**29
    log.append_rounds(600)
    assert [item.index for item in log.plan.checkpoints] == [0, 256, 512]


def test_frequent_departures_write_no_more_checkpoints_than_log():
    log, indexes = JobLog(40, rounds=100_000), set()
    log.checkpoint_size = 2**27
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
