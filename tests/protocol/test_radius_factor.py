"""All limits widen while more workers exceed them than attackers can explain."""

import pytest
from msgspec.structs import replace

from gradmesh.protocol import InfluenceConfig
from gradmesh.protocol.reduce.clipping import compute_clip, create_clip_input
from gradmesh.protocol.reduce.summing import compute_clip_factors
from tests.protocol.parents import CONTEXT, create_context, create_push, list_inputs, sum_pushes

LIMIT, ATTACKER_COUNT, SPIKE_SCALE = InfluenceConfig().limit, CONTEXT.roster.attacker_count, 20


def sum_workers(long_count):
    return sum_pushes([create_push(i, 0, SPIKE_SCALE if i < long_count else 1) for i in range(40)])


def list_sites():
    """The leader's own push and 4 sums of 8 workers."""
    sites = (list_inputs(range(start, start + 8), 0) for start in range(1, 33, 8))
    return [create_push(0, 0), *map(sum_pushes, sites)]


@pytest.mark.parametrize("long_count", [ATTACKER_COUNT, 3 * ATTACKER_COUNT])
def test_a_few_long_pushes_widen_no_limit(long_count):
    factors = compute_clip_factors(sum_workers(long_count))
    assert sorted(factors) == list(range(long_count))
    assert SPIKE_SCALE * max(factors.values()) < 1.2 * LIMIT


def test_more_long_pushes_are_not_clipped():
    assert not compute_clip_factors(sum_workers(3 * ATTACKER_COUNT + 1))


def test_high_scores_widen_no_limit_if_the_signed_lengths_are_usual():
    """An attacker can cause those scores, with a bias that many workers resist."""
    inputs = [create_clip_input(create_push(i, 0, 3 if i < 10 else 1)) for i in range(40)]
    assert compute_clip(inputs, CONTEXT).medians.radius_factor > 1.5
    inputs = [item._replace(lengths=[1.4 if i < 10 else 1]) for i, item in enumerate(inputs)]
    assert compute_clip(inputs, CONTEXT).medians.radius_factor == 1


def test_a_long_sum_passes_only_if_its_workers_have_signed_long_totals():
    long_sum, usual_sum = (sum_pushes(list_inputs(range(33, 40), 0, s)) for s in (SPIKE_SCALE, 1))
    assert not compute_clip_factors(sum_pushes([*list_sites(), long_sum]))
    forged = replace(usual_sum, vector=long_sum.vector, medians=long_sum.medians)
    factors = compute_clip_factors(sum_pushes([*list_sites(), forged]))
    assert sorted(factors) == list(range(33, 40)) and SPIKE_SCALE * factors[33] < 1.2 * LIMIT


def test_a_small_group_takes_the_factor_from_the_log_until_it_has_decayed():
    medians, is_clipped = sum_workers(8).medians, []
    for _ in range(40):
        job = CONTEXT.roster.membership, CONTEXT.settings
        context = create_context(*job, term=CONTEXT.term, medians=medians)
        group = sum_pushes(list_inputs(range(3), 9, SPIKE_SCALE, context), context)
        is_clipped.append(bool(compute_clip_factors(group)))
        medians = sum_pushes(list_inputs(range(9), 0, 1, context), context).medians
    assert not is_clipped[0] and is_clipped[-1] and medians.radius_factor < 1.3
