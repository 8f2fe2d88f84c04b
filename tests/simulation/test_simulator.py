"""The simulator and the fault plan."""

import random

import msgspec
import pytest
import xxhash

from gradmesh.errors import InputError
from gradmesh.simulation.cluster import SimulationError
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import FaultPlan, Kill, MessageFaults, Partition
from gradmesh.simulation.weight_test import create_topology
from gradmesh.worker.observer import Observer
from tests.protocol.cluster import assert_equal_weights, run_simulator

MEMBERS = create_topology([2, 2])[1]


def compute_run_digest(seed):
    """Hash every record and message of a run, in order."""
    digest = xxhash.xxh3_128()

    class HashingObserver(Observer):
        def observe_write(self, location, record):
            digest.update(record)

        def observe_send(self, peer, payload):
            digest.update(payload)

    faults = [{"kind": "power_loss", "workers": [1], "start": 0.2, "end": 0.3}]
    options = {"seed": seed, "create_observer": lambda _: HashingObserver()}
    run_simulator("ring", 40, faults, {"loss_rate": 0.02}, **options)
    return digest.digest()


def create_schedule(*faults, **options):
    schedule = FaultSchedule(FaultPlan(faults=faults, **options), MEMBERS)
    list(schedule.advance(0))
    return schedule


def test_seed_replays_bit_identically():
    assert compute_run_digest(3) == compute_run_digest(3) != compute_run_digest(4)


def test_job_that_cannot_finish_raises_simulation_error():
    with pytest.raises(SimulationError, match="made no progress"):
        run_simulator("flat", faults=[{"kind": "kill", "workers": [0, 1, 2], "start": 0.1}])


def test_job_that_repeats_rounds_for_long_is_not_given_up(monkeypatch):
    monkeypatch.setattr("gradmesh.simulation.cluster._GIVE_UP_TIMEOUTS", 2)
    faults = [{"kind": "kill", "workers": [5], "start": 0.1, "end": 0.9}]
    assert_equal_weights(run_simulator("flat", 1000, faults))


def test_operator_waives_a_required_worker_that_never_returns():
    faults = [
        {"kind": "kill", "workers": [0], "start": 0.1},
        {"kind": "power_loss", "workers": [1, 2, 3, 4, 5], "start": 0.3, "end": 0.3},
    ]
    simulator = run_simulator("flat", 100, faults)
    assert [item.waived_indexes for item in simulator.membership.amendments] == [(0,)]
    assert_equal_weights(simulator, missing=[0])


@pytest.mark.parametrize(
    ("kind", "expected"),
    [
        ("pause", "new"),
        ("kill", "intact"),
        ("power_loss", "unverified"),
        ("disk_loss", "unverified"),
        ("disk_rollback", "unverified"),
        ("disk_corruption", "unverified"),
    ],
)
def test_fault_determines_the_condition_of_the_log(kind, expected):
    simulator = run_simulator(
        "flat", 20, [{"kind": kind, "workers": [1], "start": 0.3, "end": 0.4}]
    )
    assert simulator.workers[1].log_condition == expected


def test_message_faults_occur_at_their_rates():
    messages = MessageFaults(loss_rate=0.1, duplicate_rate=0.2, reorder_rate=0.3)
    schedule, rng = create_schedule(messages=messages), random.Random(0)
    samples = [schedule.sample_delays(0, 1, rng) for _ in range(10_000)]
    delays = [delay for sample in samples for delay in sample]
    assert samples.count([]) == pytest.approx(1000, rel=0.1)
    assert len(delays) == pytest.approx(9000 * 1.2, rel=0.02)
    assert delays.count(0) / len(delays) == pytest.approx(0.7, abs=0.02)


@pytest.mark.parametrize(
    ("options", "expected_pairs"),
    [
        ({"direction": "outbound"}, {(0, 2), (0, 3), (1, 2), (1, 3)}),
        ({"direction": "inbound", "peers": (2,)}, {(2, 0), (2, 1)}),
        ({"peers": (3,)}, {(0, 3), (3, 0), (1, 3), (3, 1)}),
    ],
)
def test_partition_blocks_exactly_its_pairs(options, expected_pairs):
    schedule = create_schedule(Partition(sites=("site-0",), **options))
    blocked = {(i, j) for i in range(4) for j in range(4) if schedule.is_blocked(i, j)}
    assert blocked == expected_pairs


def test_schedule_skips_no_short_fault():
    schedule = create_schedule(Kill(workers=(1,), start=0.2, end=0.21))
    assert [schedule.is_held_down(1) for _ in schedule.advance(0.5)] == [True, False]


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (Kill(workers=(4,)), r"names the workers \[4\]"),
        (Kill(sites=("east",)), r"names the sites \['east'\]"),
        (Kill(), "affects no worker"),
    ],
)
def test_fault_without_a_valid_target_is_refused(fault, message):
    with pytest.raises(InputError, match=message):
        create_schedule(fault)


def test_fault_that_ends_before_its_start_is_refused():
    text = '[[faults]]\nkind = "pause"\nworkers = [0]\nstart = 0.5\nend = 0.4'
    with pytest.raises(msgspec.ValidationError, match="is less than start"):
        msgspec.toml.decode(text, type=FaultPlan)
