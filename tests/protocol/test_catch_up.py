"""Checkpoints that take longer than their interval, on a narrow link or a slow disk."""

import pytest
from msgspec.structs import replace

from gradmesh.migration.memory_store import MemoryStore
from gradmesh.protocol import (
    StripeRequest,
    TensorProfile,
    compute_digest,
    decode_mask,
    decode_packet,
)
from gradmesh.protocol.overlay.checkpoints import CheckpointFiles
from gradmesh.protocol.overlay.links import LinkTable
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults import DiskLoss, Kill
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    count_rounds,
    create_settings,
    create_simulator,
    get_head_index,
    list_events,
    run_to_position,
    run_until,
)
from tests.protocol.operations import amend_job, start_job, start_workers, stop_workers

LINK_LOAD = 0.6


def start_sparse_job(worker_count, monkeypatch):
    """A checkpoint has several stripes, and the size of over 100 rounds' traffic."""
    for name in ("checkpoints", "downloads"):
        monkeypatch.setattr(f"gradmesh.protocol.overlay.{name}.STRIPE_BYTES", 2**15)
    table = TensorProfile(14_000, 4, is_table=True, frequency=0.008 / worker_count, is_sparse=True)
    settings = replace(create_settings(100_000), tensors=(TensorProfile(worker_count, 1), table))
    topology = create_topology([worker_count], outbound_only=[worker_count - 1])
    timing, bandwidth = Timing(round_seconds=0.1), BandwidthModel()
    simulator = create_simulator(topology, settings=settings, timing=timing, bandwidth=bandwidth)
    run_to_position(simulator, 10)
    return simulator


def is_contributing(simulator, index):
    round_sum = simulator.workers[0].node.state.header.round_sum
    return round_sum is not None and decode_mask(round_sum.contributors) >> index & 1


def list_missing_checkpoints(node):
    certified = node.committed_state.plan.list_certified_checkpoints()
    return [item for item in certified if item.digest not in node.files.digests]


@pytest.mark.parametrize(("worker_count", "fault_type"), [(4, Kill), (20, DiskLoss)])
def test_a_catch_up_takes_one_checkpoint_and_does_not_slow_the_others(
    worker_count, fault_type, monkeypatch
):
    simulator, index = start_sparse_job(worker_count, monkeypatch), worker_count - 1
    downlink = simulator.links.get_interface(index, is_outbound=False)
    downlink.byte_count = 0
    round_count = count_rounds(simulator, 5)
    downlink.rate, round_seconds = downlink.byte_count / 5 / LINK_LOAD, 5 / round_count
    stop_workers(simulator, [index], fault_type)
    source, stopped_index = simulator.workers[0].node, get_head_index(simulator)
    run_until(simulator, lambda: source.log.base.index > stopped_index)
    size = source.state.plan.list_certified_checkpoints()[-1].size
    assert size / downlink.rate > 64 * round_seconds
    started_at, first_round, downlink.byte_count = simulator.queue.now, source.state.plan.round, 0

    elections = set(list_events(simulator, "election"))

    start_workers(simulator, [index])

    run_until(simulator, lambda: is_contributing(simulator, index))
    seconds, round_count = simulator.queue.now - started_at, source.state.plan.round - first_round
    entry_bytes = (round_count + 64) * LINK_LOAD * downlink.rate * round_seconds
    assert seconds < 1.2 * (size + entry_bytes) / downlink.rate
    # A small job first waits for a liveness timeout.
    assert round_count > 0.9 * (seconds - 2 * (worker_count < 20)) / round_seconds
    assert set(list_events(simulator, "election")) == elections


def test_a_returned_worker_fetches_the_older_checkpoints_in_the_background(monkeypatch):
    simulator = start_sparse_job(3, monkeypatch)
    stop_workers(simulator, [2], DiskLoss)
    run_until(simulator, lambda: simulator.workers[0].node.log.base.index)
    start_workers(simulator, [2])
    run_until(simulator, lambda: is_contributing(simulator, 2))
    node = simulator.workers[2].node
    assert list_missing_checkpoints(node)

    run_until(simulator, lambda: not list_missing_checkpoints(node), 20)


@pytest.mark.parametrize("seed", range(3))
def test_a_site_that_returns_fetches_one_copy_from_the_others(seed):
    settings = replace(create_settings(100_000), min_large_parameter_count=0)
    topology, indexes = create_topology([9, 8], {0: [0], 1: [0, 1]}), range(9, 17)
    timing = Timing(remote_latency_seconds=0.05, round_seconds=0.01)
    simulator = create_simulator(topology, settings=settings, timing=timing, seed=seed)
    run_to_position(simulator, 5)
    stop_workers(simulator, indexes, DiskLoss)
    run_until(simulator, lambda: simulator.workers[0].node.log.base.index)
    transmit, receivers = simulator.transmit, set()

    def record_request(sender, receiver, is_request, payload):
        messages = decode_packet(payload).messages if receiver < 9 <= sender else ()
        if any(isinstance(item, StripeRequest) and not item.size for item in messages):
            receivers.add(sender)
        transmit(sender, receiver, is_request, payload)

    simulator.transmit = record_request
    start_workers(simulator, indexes)

    run_until(simulator, lambda: all(simulator.workers[i].node for i in indexes))
    run_until(simulator, lambda: all(simulator.workers[i].node.log.base.index for i in indexes), 5)
    assert 1 <= len(receivers) <= 2


def test_a_removed_worker_stays_until_its_successor_has_the_retained_checkpoints():
    bandwidth = BandwidthModel(vector_scale=1000)
    simulator = create_simulator("single", 100_000, added_worker_count=1, bandwidth=bandwidth)
    run_to_position(simulator, 700)
    simulator.links.get_interface(0, is_outbound=True).rate = 2e6
    amend_job(simulator, "add", 1)
    run_until(simulator, simulator.workers[1].get_position)
    assert len(list_missing_checkpoints(node := simulator.workers[1].node)) > 2

    amend_job(simulator, "remove", 0, receivers=(0, 1))

    run_until(simulator, lambda: simulator.workers[0].last_status, 15)
    assert not list_missing_checkpoints(node)


def test_a_slow_disk_skips_checkpoints_and_still_compacts_its_log():
    simulator = start_job(3)
    worker, sizes = simulator.workers[2], []
    start_computation = worker._start_computation

    def delay_checkpoint(action):
        """Each takes as long as about five intervals."""
        if getattr(action.run, "__name__", "") == "write_state":
            worker._call_later(4, lambda _: start_computation(action))
        else:
            start_computation(action)

    worker._start_computation = delay_checkpoint
    for position in range(1000, 2000, 100):
        run_to_position(simulator, position)
        queued_count = len(worker._computations["files"]) + len(worker.node.replica._unwritten)
        log = worker.node.log
        sizes.append(
            (queued_count, len(worker.node.files.digests), log.head.index - log.base.index)
        )

    assert all(queued <= 6 and files <= 13 and entries < 1200 for queued, files, entries in sizes)
    assert is_contributing(simulator, 2)


def test_a_checkpoint_outlasts_the_pause_between_two_stripes_of_a_slow_download():
    store, actions = MemoryStore(), []
    for index in range(4):
        store.write_checkpoint(compute_digest(data := bytes([index]) * 200), [data])
    files = CheckpointFiles(store, LinkTable(1, timeout_seconds=1), actions.append)
    digests = sorted(files.digests)
    for now, digest in enumerate(digests):
        files.read_stripe(StripeRequest(digest, 0, 100), lambda *_: None, now)
    for action in actions:
        action.finish(action.run(), 4)

    files.delete_checkpoints([], 30)
    assert files.digests == set(digests[-2:])
    files.delete_checkpoints([], 70)
    assert not files.digests
