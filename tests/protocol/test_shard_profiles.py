"""Statistics are relative to the present members, and their factors have a ceiling."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.protocol import Amendment, InfluenceConfig, Member, Membership, Site
from gradmesh.protocol.consensus.shard_profiles import compute_job_profile

RATE = 0.001


def create_membership(members, amendments=()):
    membership = Membership([Site("a", ("a",))], members, lambda signed: amendments[signed[0]])
    membership.apply_amendments(bytes([number]) for number in range(len(amendments)))
    return membership


@pytest.mark.parametrize("worker_count", [20, 39, 60, 900])
@pytest.mark.parametrize("seed", range(5))
def test_the_limits_of_all_attackers_add_up_to_half_of_the_other_workers(worker_count, seed):
    scales = 1 + np.random.default_rng(seed).pareto(0.5 + seed, worker_count)
    members = [Member(i, "a", gradient_scale=scale) for i, scale in enumerate(scales.tolist())]
    profile, count = compute_job_profile(create_membership(members), RATE), worker_count // 20
    capped = np.array([shard.gradient_scale for shard in profile.shards.values()])
    total = InfluenceConfig().limit * np.sort(capped)[-count:].sum() / scales.min()
    assert total <= (worker_count - count) / 2 + 1e-9
    assert profile.capped_indexes == tuple(np.flatnonzero(capped < scales))
    assert not profile.capped_indexes or total == pytest.approx((worker_count - count) / 2)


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
