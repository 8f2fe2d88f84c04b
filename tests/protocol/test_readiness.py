"""With large vectors, the leader requests the sums once all but `f` workers have answered."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from gradmesh.protocol import decode_packet
from gradmesh.protocol.reduce.readiness import ReadinessExchange
from gradmesh.protocol.wire.masks import decode_mask, encode_mask
from gradmesh.protocol.wire.messages import Readiness, Submission, encode_packet
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.simulator import Simulator
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_simulator, find_newest_node, run_to_position
from tests.protocol.test_vector_copies import create_large_settings, record_messages

WORKER_COUNT, FIRST_POSITION, LAST_POSITION = 60, 3, 15
TIMING = Timing(round_seconds=1.0, vector_seconds=0.03, remote_latency_seconds=0.025)


def create_job(seed=0):
    """Each gradient's duration is log-normal, as on machines that share their processors."""
    settings = replace(create_large_settings(400), local_steps=1)
    topology, generator = create_topology([WORKER_COUNT // 2] * 2), random.Random(seed)
    simulator = create_simulator(topology, settings=settings, timing=TIMING, seed=seed)
    simulator.schedule.get_speed = lambda _: generator.lognormvariate(0, 0.3)
    run_to_position(simulator, FIRST_POSITION)
    return simulator


def run_rounds(simulator):
    """Return the mean duration, and the `RoundSum` of each round."""
    start, sums = simulator.queue.now, []
    for position in range(FIRST_POSITION, LAST_POSITION):
        run_to_position(simulator, position + 1)
        sums.append(find_newest_node(simulator).state.header.round_sum)
    return (simulator.queue.now - start) / len(sums), sums


def count_workers(mask):
    return decode_mask(mask).bit_count()


def change_messages(simulator, change_message):
    def transmit(sender, receiver, is_request, payload):
        packet = decode_packet(bytes(payload))
        packet.messages = tuple(change_message(sender, item) for item in packet.messages)
        Simulator.transmit(simulator, sender, receiver, is_request, bytes(encode_packet(packet)))

    simulator.transmit = transmit


@pytest.fixture(scope="module")
def control_seconds():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(ReadinessExchange, "poll", lambda *_: None)
        return run_rounds(create_job())[0]


def test_the_slowest_group_does_not_set_the_pace(control_seconds):
    simulator = create_job()
    records = record_messages(simulator)
    seconds, sums = run_rounds(simulator)
    assert seconds < 0.95 * control_seconds
    assert {count_workers(item.contributors) for item in sums} == {WORKER_COUNT}
    assert max(count_workers(item.stale) for item in sums) <= WORKER_COUNT // 4
    counts = Counter(sender for sender, _, item in records if type(item) is Submission)
    assert max(counts.values()) < 2.5 * len(sums)


def test_false_reports_omit_no_worker(control_seconds):
    def change_message(_, message):
        is_report = isinstance(message, Readiness) and not message.is_request
        return replace(message, mask=encode_mask(2**WORKER_COUNT - 1)) if is_report else message

    simulator = create_job()
    change_messages(simulator, change_message)
    seconds, sums = run_rounds(simulator)
    assert seconds < 1.15 * control_seconds
    assert {count_workers(item.contributors) for item in sums} == {WORKER_COUNT}


def test_an_early_request_gets_no_sum_of_mostly_late_totals():
    simulator = create_job()
    records = record_messages(simulator)
    for position in range(FIRST_POSITION, FIRST_POSITION + 4):
        run_to_position(simulator, position + 1)
        simulator.queue.run_for(0.2)
        for worker in simulator.workers.values():
            worker.node.roles.inbox.requested_mask = 1 << WORKER_COUNT
    pushes = [item.push for _, _, item in records if type(item) is Submission]
    sums = [push for push in pushes if len(push.envelopes) > 1]
    assert len(sums) > 4 * 2
    for push in sums:
        assert 2 * sum(vote.head == push.head for vote in push.votes.values()) >= len(push.votes)
