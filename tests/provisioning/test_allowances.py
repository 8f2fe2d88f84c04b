from types import SimpleNamespace

import numpy as np
import pytest

from gradmesh.protocol import Member
from gradmesh.provisioning.allowances import compute_allowances


def compute_for_shards(rates, weights=None):
    shards = [SimpleNamespace(row_count=10_000, positive_count=rate * 10_000) for rate in rates]
    return compute_allowances(shards, weights or [1.0] * len(rates), limit=3.0)


def compute_for_rates(rates, weights=None):
    return [allowance.factor for allowance in compute_for_shards(rates, weights)]


def test_ordinary_shards_get_no_allowance():
    assert compute_for_rates([0.02] * 20) == [1.0] * 20
    assert compute_for_rates(np.geomspace(0.01, 0.05, 20)) == [1.0] * 20


def test_only_the_hotspot_gets_an_allowance_that_covers_its_gradient():
    *others, hotspot = compute_for_rates([0.015] * 19 + [0.15])
    assert others == [1.0] * 19
    # The hotspot's gradient balances those of the 19 others.
    assert 3.0 * hotspot > 19


def test_claimed_statistics_cannot_buy_an_unbounded_allowance():
    assert max(compute_for_rates([0.001] * 99 + [1.0])) == 10


def test_large_shard_gets_an_allowance_under_row_weighting():
    assert compute_for_rates([0.02] * 20, [0.5] * 19 + [10.5])[-1] * 3.0 > 21


def test_allowance_that_the_label_rate_does_not_explain_has_no_label_deviation():
    allowances = compute_for_shards([0.015] * 38 + [0.15, 0.15], [1.0] * 39 + [3.0])
    *others, hotspot, large_hotspot = allowances
    assert not any(allowance.apply_to(Member(0, "")).is_hotspot for allowance in others)
    assert hotspot.apply_to(Member(0, "")).is_hotspot
    assert hotspot.label_deviation == pytest.approx(0.15 - (0.015 * 38 + 0.15 * 4) / 42)
    assert large_hotspot.factor > 1 and large_hotspot.label_deviation == 0
