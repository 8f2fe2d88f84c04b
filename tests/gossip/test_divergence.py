"""Rounds whose results cannot be logged."""

import dataclasses
import math

import numpy as np
import pytest

from gradmesh.errors import DivergenceError
from tests.gossip.cluster import WEIGHT_TOLERANCE, IndexedCore, measure_weight_error, run_cluster


def create_faulty_core_type(field_name, value, is_faulty_round):
    class FaultyResultCore(IndexedCore):
        round_count = 0

        def finish_round(self, result, now):
            self.round_count += 1
            if self.index == 0 and is_faulty_round(self.round_count):
                faulty_value = getattr(result, field_name) + value
                result = dataclasses.replace(result, **{field_name: faulty_value})
            super().finish_round(result, now)

    return FaultyResultCore


@pytest.mark.parametrize(
    ("field_name", "value"),
    [("gradient", np.nan), ("gradient", 1e30), ("model", np.inf), ("loss", np.nan)],
)
def test_unusable_round_is_discarded(field_name, value):
    core_type = create_faulty_core_type(field_name, value, lambda n: n <= 240 and n % 4 == 0)
    cluster = run_cluster(core_type=core_type)
    assert math.isfinite(cluster.get_statuses()[0].loss)
    assert cluster.count_events(0, "discarded_round") == 60
    assert measure_weight_error(cluster) < WEIGHT_TOLERANCE
    cluster.assert_promises()


def test_consecutive_discards_raise_divergence_error():
    with pytest.raises(DivergenceError, match=r"consecutive rounds .* training\.learning_rate"):
        run_cluster(core_type=create_faulty_core_type("gradient", np.nan, lambda n: n > 10))
