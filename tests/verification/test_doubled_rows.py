"""The history checker tells a reused total from rows that are read again for the next model."""

from gradmesh.protocol import RoundPlan
from tests.verification.test_planted_bugs import run_trial, wrap_function


def test_first_minibatches_that_are_applied_again_to_the_next_model(monkeypatch):
    wrap_function(monkeypatch, RoundPlan, "get_cursor", lambda get, *a: max(0, get(*a) - 2))
    assert "data_position" in run_trial()[0]
