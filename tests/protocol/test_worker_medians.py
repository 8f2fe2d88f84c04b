"""A sum reports the medians of its workers, so a radius does not depend on the site layout."""

import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.attacks.placement import parse_faults
from gradmesh.protocol import InfluenceConfig
from gradmesh.protocol.reduce.summing import compute_clip_factors
from gradmesh.protocol.wire.medians import MAX_MEDIAN, WorkerMedians
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticLearner, create_topology, create_weight_test
from gradmesh.training.config import TrainingConfig
from tests.protocol.cluster import create_settings
from tests.protocol.parents import CONTEXT, create_push, list_inputs, sum_pushes

LIMIT = InfluenceConfig().limit
# The size of each site, the sites that it dials, and the workers without rows.
LAYOUTS = {
    "one_way": ([28, 2], {0: [0, 1], 1: [1]}, ()),
    "chain": ([2, 27, 1], {0: [0], 1: [1, 2], 2: [0]}, ()),
    "neutral_zone": ([2, 27, 1], {0: [0], 1: [0, 1], 2: [0]}, (0, 1)),
    "faulty_site": ([2, 36, 2], {0: [0], 1: [0, 1], 2: [0, 2]}, (0, 1)),
    "faulty_majority": ([2, 35, 3], {0: [0], 1: [0, 1], 2: [0, 2]}, (0, 1)),
}


def run_weight_test(layout, attack=""):
    """The last 5% of the workers run `attack`. Flipped labels move their optimum to -10."""
    sizes, dials, empty_workers = LAYOUTS[layout]
    count = sum(sizes)
    faulty_workers = tuple(range(count - count // 20, count))
    scenario = dataclasses.replace(
        create_weight_test(create_settings(60), create_topology(sizes, dials), None, empty_workers),
        faults=FaultPlan(faults=parse_faults(attack, faulty_workers)),
        create_attack_source=lambda *_: QuadraticLearner(
            TrainingConfig(), count, np.full(count, -10, np.float32)
        ),
    )
    simulator = Simulator(scenario)
    simulator.run_until_finished()
    return simulator.get_final_models()[0], simulator.audit(), faulty_workers


@pytest.mark.parametrize(("layout", "scale"), list(zip(LAYOUTS, [1, 10, 100, 10, 10], strict=True)))
def test_a_faulty_worker_counts_for_the_limit_in_every_layout(layout, scale):
    model, audit, faulty_workers = run_weight_test(layout, f"label_flip scale={scale}")
    gradients = np.delete(model - np.eye(len(model)), [*faulty_workers, *LAYOUTS[layout][2]], 0)
    # At the end, the honest gradients cancel what the faulty workers have added.
    influence = np.linalg.norm(gradients.sum(0)) / np.median(np.linalg.norm(gradients, axis=1))
    assert influence < 1.1 * LIMIT * len(faulty_workers)
    assert audit.clipped_workers == faulty_workers


@pytest.mark.parametrize(
    ("layout", "attack"),
    [
        ("one_way", ""),
        *((name, "gradient_scale scale=0") for name in ("neutral_zone", "faulty_majority")),
    ],
)
def test_no_honest_worker_is_clipped(layout, attack):
    _, audit, _ = run_weight_test(layout, attack)
    assert audit.clipped_workers == audit.missing_workers == ()


def sum_workers(indexes, scale=1.0):
    return sum_pushes(list_inputs(indexes, 0, scale))


def test_a_sum_of_most_workers_does_not_set_its_own_radius():
    others = list_inputs(range(2 * CONTEXT.roster.attacker_count + 1), 0)
    factors = compute_clip_factors(sum_pushes([*others, sum_workers(range(15, 40), 1000)]))
    assert 1000 * 25**0.5 * factors[15] < 1.1 * LIMIT * 25
    assert sorted(factors) == list(range(15, 40))


def test_the_signed_lengths_bound_a_sum_whose_medians_have_the_majority():
    honest, inflated = (sum_workers(range(1, 40), scale) for scale in (1, 1000))
    forged = replace(honest, vector=inflated.vector, medians=inflated.medians)
    factors = compute_clip_factors(sum_pushes([create_push(0, 0), forged]))
    assert 1000 * 39**0.5 * factors[1] < 1.1 * LIMIT * 40
    assert not compute_clip_factors(sum_pushes([create_push(0, 0), inflated]))


def test_workers_without_rows_add_no_votes():
    empty = sum_pushes([create_push(0, 0, 0.0), *(create_push(i, 0, None) for i in range(1, 20))])
    assert not compute_clip_factors(sum_pushes([empty, sum_workers(range(30, 40))]))


@pytest.mark.parametrize("value", [0.0, MAX_MEDIAN])
def test_false_medians_do_not_make_an_honest_sum_invalid(value):
    forged = replace(sum_workers(range(1, 30)), medians=WorkerMedians((value,) * 5, *[value] * 3))
    medians = sum_pushes([create_push(0, 0), forged]).medians
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(medians), type=WorkerMedians) == medians
