"""One site's link is so narrow that a large vector takes longer than the others' whole round."""

import pytest

from gradmesh.protocol.reduce.cosigner import Cosigner
from gradmesh.simulation.faults import Partition
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology, create_weight_test
from tests.protocol.cluster import (
    apply_fault,
    count_rounds,
    find_leader,
    find_newest_node,
    list_events,
    run_until,
)
from tests.protocol.slow_links import VECTOR_BYTES, SlowLinkSimulator
from tests.protocol.test_vector_copies import create_large_settings

NARROW_INDEXES = range(15, 20)
VECTOR_SECONDS = 0.2


def run_rounds(simulator, count):
    last_round = find_newest_node(simulator).state.plan.round + count
    run_until(simulator, lambda: find_newest_node(simulator).state.plan.round >= last_round)


def start_narrow_job():
    settings = create_large_settings(1000, reroute_rounds=6)
    timing = Timing(round_seconds=0.05, jitter=0.1)
    scenario = create_weight_test(settings, create_topology([5] * 4), timing=timing)
    simulator = SlowLinkSimulator(scenario, NARROW_INDEXES, vector_seconds=VECTOR_SECONDS)
    simulator.queue.run_for(1)
    run_rounds(simulator, 16)
    return simulator


def count_vectors(simulator):
    """Return those that have entered the narrow site, and those that have left it."""
    *others, site = simulator.membership.sites
    return [
        sum(simulator.links.get_site_link(*(other, site)[::step]).byte_count for other in others)
        / VECTOR_BYTES
        for step in (1, -1)
    ]


def test_a_round_moves_one_vector_each_way_also_across_terms():
    simulator = start_narrow_job()
    counts, round_count = count_vectors(simulator), 24

    for _ in range(round_count):
        run_rounds(simulator, 1)
        assert find_leader(simulator) not in NARROW_INDEXES

    for count, previous_count in zip(count_vectors(simulator), counts, strict=True):
        assert (count - previous_count) / round_count == pytest.approx(1, abs=0.3)
    assert not simulator.list_omissions()


def test_the_cosigner_of_the_site_signs_if_one_in_each_term_withholds_its_signature(monkeypatch):
    def offer_endorsement(cosigner, link):
        election = simulator.workers[cosigner._index].node.election
        indexes = set(election.roster.list_cosigners(election.term)).difference(NARROW_INDEXES)
        if cosigner._index != min(indexes):
            offer_honestly(cosigner, link)

    simulator, offer_honestly = start_narrow_job(), Cosigner.offer_endorsement
    monkeypatch.setattr(Cosigner, "offer_endorsement", offer_endorsement)
    elections = set(list_events(simulator, "election"))

    run_rounds(simulator, 3)

    assert len(set(list_events(simulator, "election")) - elections) <= 1


def end_outage(monkeypatch, indexes, vector_seconds, round_seconds=0.5):
    """Sizes are scaled only after a batch has been formed."""
    monkeypatch.setattr("gradmesh.protocol.overlay.replication.MIN_CHUNK_BYTES", 1)
    monkeypatch.setattr("gradmesh.protocol.overlay.links.MIN_CHUNK_BYTES", 1)
    settings = create_large_settings(1000, start_timeout_seconds=10)
    timing = Timing(round_seconds=round_seconds, jitter=0.1)
    scenario = create_weight_test(settings, create_topology([5] * 4), timing=timing)
    simulator = SlowLinkSimulator(scenario, indexes)
    simulator.queue.run_for(6 * round_seconds)
    simulator.limit_links(vector_seconds)
    apply_fault(simulator, Partition(workers=tuple(indexes)), max(4, 3 * round_seconds))
    return simulator


def test_a_site_rejoins_although_an_entry_takes_longer_than_a_round_of_the_others(monkeypatch):
    simulator = end_outage(monkeypatch, NARROW_INDEXES, vector_seconds=2)
    omissions, elections = simulator.omitted_workers, set(list_events(simulator, "election"))
    run_until(simulator, lambda: find_newest_node(simulator).wait_reason == "catch_up", 15)
    heads = [worker.node.log.head.index for worker in simulator.workers.values()]

    # The job takes one step in each start timeout meanwhile, and then one round with the site.
    timeout_seconds = (max(heads) - min(heads)) / (1 / 2 - 1 / 10) + 10
    run_until(simulator, lambda: not omissions[max(omissions)], timeout_seconds)

    assert set(list_events(simulator, "election")) == elections


def test_a_site_rejoins_although_a_gradient_takes_longer_than_a_liveness_timeout(monkeypatch):
    simulator = end_outage(monkeypatch, NARROW_INDEXES, vector_seconds=3, round_seconds=2.2)
    omissions = simulator.omitted_workers
    run_until(simulator, lambda: not omissions[max(omissions)], 70)


def test_a_missed_entry_crosses_once_although_the_head_changes_its_parent(monkeypatch):
    simulator = end_outage(monkeypatch, NARROW_INDEXES, vector_seconds=4)
    simulator.queue.run_for(6)
    nodes = [simulator.workers[index].node for index in NARROW_INDEXES]
    first_index, first_count = nodes[0].log.head.index, count_vectors(simulator)[0]

    for _ in range(6):
        for node in nodes:
            if (link := node.roles.router.parent) and link.peer not in NARROW_INDEXES:
                node.roles.router.suspects.add(link.peer)
        simulator.queue.run_for(2.5)

    entry_count = nodes[0].log.head.index - first_index
    assert entry_count >= 3 and count_vectors(simulator)[0] - first_count <= entry_count + 1


@pytest.mark.parametrize(("indexes", "vector_seconds"), [([19], 2), (NARROW_INDEXES, 6)])
def test_no_round_waits_for_f_workers_or_for_a_link_that_is_too_slow(
    indexes, vector_seconds, monkeypatch
):
    simulator = end_outage(monkeypatch, indexes, vector_seconds)
    assert count_rounds(simulator, 32) > 40


def test_a_site_that_is_behind_requests_a_view_change_only_after_a_long_loss_of_its_path(
    monkeypatch,
):
    simulator = end_outage(monkeypatch, NARROW_INDEXES, vector_seconds=2)
    simulator.queue.run_for(4)
    elections = [simulator.workers[index].node.election for index in NARROW_INDEXES]
    simulator.inject_fault(Partition(workers=tuple(NARROW_INDEXES)))

    simulator.queue.run_for(4)
    assert not any(election.proposed_term for election in elections)
    simulator.queue.run_for(5)
    assert all(election.proposed_term for election in elections)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no round waits for such a link")
def test_a_site_gains_on_the_job_although_an_entry_takes_half_of_a_start_timeout(monkeypatch):
    simulator = end_outage(monkeypatch, NARROW_INDEXES, vector_seconds=5.5)
    logs, backlogs = [simulator.workers[index].node.log for index in (0, NARROW_INDEXES[0])], []
    for seconds in (26, 11):
        simulator.queue.run_for(seconds)
        backlogs.append(logs[0].head.index - logs[1].head.index)
    assert backlogs[1] < backlogs[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each round waits for the site")
def test_the_others_keep_half_of_their_pace_while_a_narrow_site_catches_up(monkeypatch):
    simulator = end_outage(monkeypatch, NARROW_INDEXES, vector_seconds=2)
    simulator.queue.run_for(15)
    assert count_rounds(simulator, 5) >= 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copies for co-signers fill its link")
def test_a_job_continues_when_the_link_of_a_site_with_two_cosigners_becomes_narrow(monkeypatch):
    monkeypatch.setattr("gradmesh.protocol.overlay.links.MIN_CHUNK_BYTES", 1)
    timing, topology = Timing(round_seconds=0.5, jitter=0.1), create_topology([7] * 3)
    scenario = create_weight_test(create_large_settings(1000), topology, timing=timing)
    simulator = SlowLinkSimulator(scenario, range(14, 21))
    simulator.queue.run_for(3)
    simulator.limit_links(3.1)
    assert count_rounds(simulator, scenario.settings.network.start_timeout_seconds) > 0
