"""Statistics are relative to the present members, and their factors have a ceiling."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Amendment, InfluenceConfig, Member, Membership, Site
from gradmesh.protocol.consensus.shard_profiles import MAX_COMMON_SCALE, compute_job_profile

RATE = 0.001


def create_membership(members, amendments=()):
    membership = Membership([Site("a", ("a",))], members, lambda signed: amendments[signed[0]])
    membership.apply_amendments(bytes([number]) for number in range(len(amendments)))
    return membership


@pytest.mark.parametrize("worker_count", [20, 39, 60, 900])
@pytest.mark.parametrize("seed", range(5))
def test_the_limits_of_all_attackers_have_a_ceiling_whatever_their_statistics(worker_count, seed):
    generator, count = np.random.default_rng(seed), worker_count // 20
    scales, rates = (generator.pareto(0.5 + seed, worker_count) for _ in range(2))
    scales, rates = 1 + scales, RATE * rates / rates.mean()
    members = [
        Member(index, "a", gradient_scale=scale, label_deviation=rate - RATE)
        for index, (scale, rate) in enumerate(zip(scales.tolist(), rates.tolist(), strict=True))
    ]
    shards = compute_job_profile(create_membership(members), RATE).shards.values()
    radii = [InfluenceConfig().limit * shard.radius_scale / scales.min() for shard in shards]
    deviations = [
        max(abs(shard.label_deviation) * shard.capped_fraction, shard.excess_labels) / RATE
        for shard in shards
    ]
    for values, ceiling in ((radii, 0.3), (deviations, 0.55)):
        assert sum(sorted(values)[-count:]) <= ceiling * (worker_count - count) + 1e-9
    assert sorted(shard.radius_scale for shard in shards)[count] == pytest.approx(
        min(np.sort(scales)[count], max(shard.radius_scale for shard in shards))
    )


def test_a_light_worker_gets_no_wider_limit_for_its_few_rows():
    membership = create_membership(
        [Member(i, "a", gradient_scale=1 + 2 * (i < 2)) for i in range(40)]
    )
    membership.objective_weights = {0: 0.01}
    shards = compute_job_profile(membership, RATE).shards
    assert [shards[index].gradient_scale for index in range(3)] == [1, 3, 1]


def test_added_updated_and_removed_members_change_the_rate_of_the_job():
    members = [Member(index, "a") for index in range(3)]
    amendments = [
        Amendment(1, "add", Member(3, "a", label_deviation=0.02 - RATE)),
        Amendment(2, "update", replace(members[0], label_deviation=0.009 - RATE)),
        Amendment(3, "remove", members[1]),
        Amendment(4, "add", Member(4, "a")),
    ]
    membership = create_membership(members, amendments)
    membership.has_rows = dict.fromkeys(range(4), True)
    profile = compute_job_profile(membership, RATE)
    assert profile.positive_rate == pytest.approx(0.01)
    deviations = {index: shard.label_deviation for index, shard in profile.shards.items()}
    assert deviations == pytest.approx({0: -0.001, 2: -0.009, 3: 0.01, 4: 0})


@pytest.mark.parametrize("hotspot_count", [1, 2, 3, 4, 5, 6])
def test_other_hotspots_do_not_widen_the_allowance_of_a_networks_shifted_one(hotspot_count):
    """The hotspots have 95% of the positives. The first one also has shifted features."""
    rates = np.where(np.arange(20) < hotspot_count, 19 / hotspot_count, 1 / (20 - hotspot_count))
    members = [
        Member(index, "a", label_deviation=RATE * (rate - 1), gradient_scale=3 if not index else 1)
        for index, rate in enumerate(rates.tolist())
    ]
    shard = compute_job_profile(create_membership(members), RATE).shards[0]
    scaled_deviation = shard.label_deviation * np.sqrt(3**2 - MAX_COMMON_SCALE**2)
    expected = np.clip(shard.label_deviation, 0.15 * 19 * RATE, 0.55 * 19 * RATE)
    assert shard.capped_fraction * scaled_deviation == pytest.approx(expected)


def test_hotspots_that_together_have_most_positives_keep_their_allowances():
    members = [
        Member(index, "a", label_deviation=RATE * (8.1 if index < 2 else -0.9))
        for index in range(20)
    ]
    shard = compute_job_profile(create_membership(members), RATE).shards[0]
    assert shard.capped_fraction == 1
