"""A sum reports the medians of its workers, so a radius does not depend on the site layout."""

import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.attacks.placement import parse_faults
from gradmesh.protocol import InfluenceConfig, Push
from gradmesh.protocol.defense.medians import MAX_MEDIAN, WorkerMedians
from gradmesh.protocol.exchange.summing import compute_cumulative_factors, compute_sum
from gradmesh.protocol.exchange.versions import (
    Delta,
    Savepoint,
    SavepointAction,
    apply_delta,
    create_model_state,
    decode_version,
    encode_version,
)
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import QuadraticSource, create_topology, create_weight_test
from tests.protocol.cluster import create_settings
from tests.protocol.parents import (
    LIAR,
    PARENT,
    ROSTER,
    SETTINGS,
    SIZE,
    VERSION,
    Parent,
    create_push,
)
from tests.protocol.test_spot_checks import CheckedAggregator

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
        create_attack_source=lambda *_: QuadraticSource(np.full(count, -10, np.float32)),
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


def sum_pushes(*pushes):
    return compute_sum(pushes, VERSION, ROSTER, SETTINGS)


def sum_workers(indexes, scale=1.0):
    return sum_pushes(*(create_push(index, indexes[0], scale) for index in indexes))


def test_a_sum_of_most_workers_does_not_set_its_own_radius():
    others = [create_push(index, 0) for index in range(2 * ROSTER.attacker_count + 1)]
    factors = compute_cumulative_factors(sum_pushes(*others, sum_workers(range(15, 40), 1000)))
    assert 1000 * 25**0.5 * factors[15] < 1.1 * LIMIT * 25
    assert {factors[index] for index in range(len(others))} == {1}


def test_workers_without_rows_add_no_votes():
    total = replace(create_push(0, 0).entries[0].total, weight=0.0, checksum=0)
    empty = [
        Push((replace(create_push(i, 0).entries[0], total=total),), None) for i in range(1, 20)
    ]
    summed = sum_pushes(sum_pushes(create_push(0, 0, 0.0), *empty), sum_workers(range(30, 40)))
    assert compute_cumulative_factors(summed)[30] == 1


def test_a_spot_check_finds_false_medians():
    def double_fraction(push, inputs):
        fraction = 2 * push.medians.unexplained_fraction
        return replace(push, medians=replace(push.medians, unexplained_fraction=fraction)), inputs

    assert CheckedAggregator().send_sum() and not CheckedAggregator().send_sum(double_fraction)


@pytest.mark.parametrize("band_count", [0, 5, 6])
@pytest.mark.parametrize("value", [0.0, MAX_MEDIAN])
def test_false_medians_do_not_make_an_honest_sum_invalid(band_count, value):
    medians = WorkerMedians((value,) * band_count, value, value, value)
    summed = sum_pushes(create_push(0, 0), replace(sum_workers(range(1, 30)), medians=medians))
    encoded = msgspec.msgpack.encode(summed.medians)
    assert msgspec.msgpack.decode(encoded, type=WorkerMedians) == summed.medians


@pytest.mark.parametrize(
    "fields", [{"medians": WorkerMedians((0.0,) * 6, 0, 0, 0)}, {"unused_blocks": bytes(SIZE)}]
)
def test_a_push_with_oversized_fields_is_refused(fields):
    with pytest.raises(ValueError, match="a push has more"):
        Parent(PARENT).receive_push(replace(create_push(LIAR, PARENT), **fields))


def test_a_rollback_to_the_same_model_has_one_digest_after_a_snapshot():
    """A calibration takes no step, so the savepoint before it has the current model."""
    state = create_model_state(VERSION.state.model, VERSION.state.tally)
    medians = WorkerMedians((1.0,), 1, 1, 1)
    own = dataclasses.replace(VERSION, state=state, savepoint=Savepoint(0, state), medians=medians)
    own = dataclasses.replace(own, header=replace(own.header, digest=own.compute_digest()))
    parents = own, decode_version(encode_version(own, None), VERSION)
    delta = Delta(savepoint_action=SavepointAction.ROLL_BACK)
    assert len({apply_delta(parent, own.header, delta).compute_digest() for parent in parents}) == 1
