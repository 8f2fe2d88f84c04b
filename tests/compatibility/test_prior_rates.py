"""A simulated job has no rate columns up to a position, as in release 0.4.0, and then continues."""

import dataclasses

import numpy as np
import pytest
from gradmesh.protocol.exchange import positions
from gradmesh.protocol.exchange.prior_rates import estimate_prior_rates
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.schedule import RateTable, compute_discount
from gradmesh.protocol.exchange.tally import (
    CONTRIBUTION_TYPE,
    TALLY_TYPE,
    WEIGHT_TOLERANCE,
    Presence,
    StepRates,
    add_contributions,
    add_rate,
    compute_rate_errors,
    decode_tally,
    encode_tally,
)
from gradmesh.protocol.exchange.versions import SavepointAction
from msgspec.structs import replace

from gradmesh.protocol import Amendment, add_prior_rates, create_status
from gradmesh.simulation.faults import Partition
from gradmesh.simulation.weight_test import QuadraticSource
from gradmesh.worker.publication import describe_version
from tests.protocol.cluster import (
    TOPOLOGIES,
    create_settings,
    create_simulator,
    get_final_header,
    list_cores,
    run_to_position,
)
from tests.protocol.slow_jobs import create_kill, create_training, get_model
from tests.verification.test_planted_bugs import wrap_function

ROUNDS = 300
REMOVAL = Amendment(1, "remove", TOPOLOGIES["flat"][1][3])


def run_without_rates(simulator, position):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(positions, "StepRates", lambda *_: StepRates(0, 0))
        patch.setattr(positions, "estimate_prior_rates", lambda *_: b"")
        run_to_position(simulator, position)


def run_upgraded_job(position, faults=(), rounds=ROUNDS, **options):
    simulator = create_simulator(
        "flat", rounds, faults, training=create_training(rounds), **options
    )
    run_without_rates(simulator, position)
    simulator.run_until_finished()
    assert simulator.audit().verdict == "passed"
    return simulator


def assert_weights(simulator, expected):
    model = get_model(simulator)
    np.testing.assert_allclose(model / model.max(), expected, atol=WEIGHT_TOLERANCE)


@pytest.mark.parametrize(("start", "end"), [(0.0, 0.3), (0.2, 0.4)])
def test_an_absence_before_the_upgrade_is_repaired(start, end):
    assert_weights(run_upgraded_job(240, [create_kill(3, start, end)]), 1)


@pytest.mark.parametrize("removal_fraction", [0.4, 0.85])
def test_a_worker_that_left_before_the_upgrade_leaves_the_model(removal_fraction):
    simulator = run_upgraded_job(
        240, [create_kill(3, 0.4)], amendments=[(removal_fraction, REMOVAL)]
    )
    assert_weights(simulator, [1, 1, 1, 0, 1, 1])


def test_an_absence_before_the_best_version_is_repaired(monkeypatch):
    monkeypatch.setattr("gradmesh.simulation.weight_test._OVERFIT_PER_ROUND", 1.0)
    settings = replace(create_settings(1000), validation_rounds=10, runs_all_rounds=True)
    options = {"rounds": 1000, "settings": settings, "best_position": 120}
    assert_weights(run_upgraded_job(700, [create_kill(3, 0.01, 0.015)], **options), 1)


def test_a_worker_that_stopped_a_few_rounds_earlier_does_not_restart_the_job():
    simulator = run_upgraded_job(603, [create_kill(3, 0.4, 0.403)], rounds=1500)
    assert_weights(simulator, 1)
    assert get_final_header(simulator).progress.repeated_rounds < 20


@pytest.mark.xfail(strict=True, reason="the stored version has no savepoint")
def test_a_long_absence_before_the_upgrade_costs_only_its_own_rounds():
    simulator = run_upgraded_job(195, [create_kill(3, 0.6, 0.66)])
    assert get_final_header(simulator).progress.repeated_rounds < 0.2 * ROUNDS


def create_emptied_job(monkeypatch, first_position, end_position=ROUNDS + 1, **options):
    """Worker 1 has no rows in that range, and is excused up to the upgrade at position 150."""

    def compute_gradient(original, source, task):
        gradient = original(source, task)
        is_empty = source.center[1] and first_position <= task.position < end_position
        return dataclasses.replace(gradient, values=None) if is_empty else gradient

    def find_present_rows(closed):
        return np.isin(np.arange(closed.row_count), list(closed.totals))

    wrap_function(monkeypatch, QuadraticSource, "compute_gradient", compute_gradient)
    simulator = create_simulator("flat", ROUNDS, training=create_training(ROUNDS), **options)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ClosedRound, "find_present_rows", find_present_rows)
        patch.setattr(positions, "plan_savepoint", lambda *_, **__: SavepointAction.KEEP)
        run_without_rates(simulator, 150)
    return simulator


@pytest.mark.parametrize(
    ("first_position", "has_rows", "expected"),
    [(0, {1: True}, (1,)), (50, {}, (1,)), (50, {1: False}, (1,)), (0, {}, ())],
)
def test_a_worker_that_lost_its_rows_before_the_upgrade_is_named(
    monkeypatch, first_position, has_rows, expected
):
    simulator = create_emptied_job(monkeypatch, first_position, has_rows=has_rows)
    simulator.inject_fault(Partition(workers=(1,)))
    simulator.run_until_finished()
    assert create_status(list_cores(simulator)[0]).missing_workers == expected


def test_rows_that_return_after_the_upgrade_have_their_full_weight(monkeypatch):
    simulator = create_emptied_job(monkeypatch, 50, has_rows={1: True})
    run_to_position(simulator, 200)
    monkeypatch.undo()
    simulator.run_until_finished()
    assert_weights(simulator, 1)
    assert simulator.audit().verdict == "passed"


@pytest.mark.parametrize(
    "has_rows",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="empty totals count"))],
)
def test_rows_that_arrived_before_the_upgrade_have_their_full_weight(monkeypatch, has_rows):
    simulator = create_emptied_job(monkeypatch, 0, 100, has_rows={1: has_rows})
    monkeypatch.undo()
    simulator.run_until_finished()
    assert_weights(simulator, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="empty totals count")
def test_rows_that_arrived_before_the_first_round_cause_no_repeat():
    simulator = run_upgraded_job(500, rounds=800, has_rows={1: False})
    assert get_final_header(simulator).progress.repeated_rounds == 0


def test_an_export_names_a_worker_that_lost_its_rows_before_the_upgrade(monkeypatch):
    core = list_cores(create_emptied_job(monkeypatch, 50, has_rows={1: True}))[0]
    assert describe_version(core.relay.version, None, core.membership).missing_workers == (1,)


@pytest.mark.parametrize("expected", [(), (1,)])
def test_an_export_before_the_upgrade_names_an_earlier_absence(expected):
    faults = [create_kill(1, 0.03, 0.1)] if expected else []
    simulator = create_simulator("flat", 1000, faults, training=create_training(1000))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(positions, "plan_savepoint", lambda *_, **__: SavepointAction.KEEP)
        run_without_rates(simulator, 300)
    core = list_cores(simulator)[0]
    assert not describe_version(core.relay.version, None, core.membership).missing_workers

    version = add_prior_rates(core.settings, core.relay.version, lambda _: 1.0)

    assert describe_version(version, None, core.membership).missing_workers == expected


def compute_errors(is_present, is_new=None, rounds=2000):
    """Return the exact and the estimated errors of steps with a quadratic schedule."""
    settings, tally = create_settings(rounds), np.zeros(0, TALLY_TYPE)
    factors = (1 - np.arange(rounds) / rounds) ** 2
    table, rows = RateTable(rounds, factors.item), np.zeros(is_present.shape, CONTRIBUTION_TYPE)
    rows["presence"] = is_present * Presence.CONTRIBUTING
    rows["step_count"] = is_present if is_new is None else is_new
    for position, contributions in enumerate(rows):
        before, after = map(table.sum_remaining_rates, (position, position + 1))
        tally = add_contributions(
            tally, contributions, compute_discount(settings, factors[position])
        )
        tally = add_rate(tally, is_present[position], StepRates(before - after, after // 2))
    columns, _ = encode_tally(tally)
    rates = estimate_prior_rates(settings, table, decode_tally(columns, b""), len(rows), after // 2)
    tallies = tally, decode_tally(columns, rates)
    return [compute_rate_errors(rows, range(len(tally))) for rows in tallies]


@pytest.mark.parametrize("position", [300, 1200, 1900])
def test_the_estimate_finds_the_deficits_that_a_new_job_finds(position):
    bounds = np.random.default_rng(position).integers(0, position, (2, 200))
    starts, lengths = bounds[0], 1 + bounds[1] // np.arange(1, 201)
    steps = np.arange(position)[:, None]
    is_present = (steps < starts) | (steps >= starts + lengths) | (np.arange(200) < 2)
    exact, estimated = compute_errors(is_present)
    assert (estimated[exact > 1.1 * WEIGHT_TOLERANCE] > WEIGHT_TOLERANCE).all()
    # Near the end, the worst history puts a short absence into the last steps.
    assert position == 1900 or (estimated[exact < 0.9 * WEIGHT_TOLERANCE] < WEIGHT_TOLERANCE).all()


def test_the_worker_with_the_largest_weight_can_have_a_deficit():
    is_present = np.ones((1200, 3), bool)
    is_present[:600, 0] = is_present[1100, 1] = is_present[1150, 2] = False
    for errors in compute_errors(is_present):
        assert (errors > WEIGHT_TOLERANCE).tolist() == [True, False, False]


@pytest.mark.parametrize(
    "position",
    [
        1000,
        pytest.param(1800, marks=pytest.mark.xfail(strict=True, reason="`weight` is rounded")),
    ],
)
def test_the_reused_totals_of_a_slow_worker_are_no_absence(position):
    is_present, is_new = np.ones((2, position, 3), bool)
    is_new[::2, 0] = False
    assert compute_errors(is_present, is_new)[1].max() < WEIGHT_TOLERANCE
