"""The choice of local steps, on scripted times."""

import pytest

from gradmesh.gossip.runtime.pacing import MAX_STEP_COUNT, StepPlanner


def plan_rounds(step_seconds, overhead_seconds, exchange_seconds, min_period_seconds=0.0):
    """Return the step count and the computing share of the last of 40 rounds."""
    planner, now = StepPlanner(), 0.0
    for _ in range(40):
        began_at, now = now, now + overhead_seconds / 2
        step_count = planner.plan_round(began_at, now)
        ended_at = now + step_count * step_seconds
        planner.note_round_end(step_count, ended_at, ended_at + overhead_seconds / 2)
        planner.note_pull_request(1)
        planner.note_pulled_model(1, ended_at + exchange_seconds)
        now = max(ended_at + overhead_seconds / 2, began_at + min_period_seconds)
    return step_count, step_count * step_seconds / (now - began_at)


def test_steps_cover_a_slow_exchange():
    assert plan_rounds(0.1, 0.01, 8.0)[0] == pytest.approx(100, abs=1)


@pytest.mark.parametrize("min_period_seconds", [0.0, 4.0])
def test_steps_outweigh_overhead_and_waiting(min_period_seconds):
    assert 0.88 < plan_rounds(0.05, 0.2, 0.5, min_period_seconds)[1] < 0.95


def test_step_count_is_bounded():
    assert plan_rounds(5.0, 0.2, 0.5)[0] == 1
    assert plan_rounds(1e-6, 0.2, 0.5)[0] == MAX_STEP_COUNT
