"""Tampered aggregators, relays and leaders may cost a little time, and no honest weight."""

from collections import Counter

import pytest
from msgspec.structs import replace

from gradmesh.protocol import Send, TreePlan, WorkerCore
from gradmesh.protocol.exchange.tally import get_listed_mask
from gradmesh.protocol.exchange.versions import VersionId
from gradmesh.protocol.membership.roster import encode_mask, list_indexes
from gradmesh.simulation.scenario import Timing
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    find_leader,
    get_final_header,
    list_cores,
    list_events,
    run_to_position,
    run_until,
)
from tests.protocol.test_terms import create_roster

TOPOLOGY = create_topology([8, 12, 6], {0: [0], 1: [0, 1], 2: [0, 2]})
ROSTER = create_roster(TOPOLOGY)
LEADER = ROSTER.get_leader(1)
# An honest round takes 0.06 s, and a leader that stalls keeps its term for about 3 s.
ROUND_SECONDS, TIMEOUT_SECONDS = 0.06, 3.5


def find_site_head(is_pull):
    plan = TreePlan(ROSTER, 1, ROSTER.mask, is_pull=is_pull)
    return [25, *plan.list_ancestors(25)][-2]


AGGREGATOR, RELAY = find_site_head(is_pull=False), find_site_head(is_pull=True)


def create_job(*arguments, **options):
    """All workers start at once, so that each gets its planned parents."""
    return create_simulator(TOPOLOGY, *arguments, timing=Timing(restart_seconds=0), **options)


def create_lying_core(state=None, **fields):
    """Return a core that sends `fields` and the link `state` from its fifth version on."""

    class LyingCore(WorkerCore):
        def poll(self, now):
            for action in (actions := super().poll(now)):
                if isinstance(action, Send) and self.relay.version.id.number >= 5:
                    action.message.state = replace(action.message.state, **(state or {}))
                    for name, value in fields.items():
                        setattr(action.message, name, value)
            return actions

    return LyingCore


class OmittingCore(WorkerCore):
    """From the fifth version, it drops the pushes that have a worker of the last site."""

    def handle_message(self, peer, is_dialed, message, now):
        if peer >= 20 and self.relay.version.id.number >= 5:
            message.push = None
        super().handle_message(peer, is_dialed, message, now)


def count_omissions(simulator, position):
    """Run to `position`, and return how many versions have left each worker out."""
    masks = {}
    while not masks or max(masks) < position:
        assert simulator.queue.now < 60
        simulator.step()
        for version in (core.relay.version for core in list_cores(simulator)):
            masks[version.id.number] = get_listed_mask(version.state.tally) or ROSTER.mask
    return Counter(i for mask in masks.values() for i in list_indexes(ROSTER.mask & ~mask))


def count_elections(simulator):
    """The first term begins with an election too."""
    return len(set(list_events(simulator, "election"))) - 1


def test_workers_leave_an_aggregator_that_omits_them():
    simulator = create_job(core_types={AGGREGATOR: OmittingCore})
    aggregator = simulator.workers[AGGREGATOR]
    run_until(simulator, lambda: aggregator.core and aggregator.core.control.router.children)
    assert not count_omissions(simulator, 25)
    assert not aggregator.core.control.router.children


def test_the_last_part_names_whom_it_awaits_so_that_no_version_omits_them():
    simulator = create_job(30, core_types={AGGREGATOR: OmittingCore})
    simulator.run_until_finished()
    assert get_final_header(simulator).number == 31 and not simulator.audit().missing_workers


@pytest.mark.parametrize("claims", [{}, {"version_id": VersionId(1, 2**40, 1)}])
def test_workers_leave_a_relay_that_withholds_versions(claims):
    simulator = create_job(core_types={RELAY: create_lying_core(version=None, **claims)})
    omissions = count_omissions(simulator, 25)
    del omissions[RELAY]
    assert max(omissions.values(), default=0) <= 4 and not count_elections(simulator)


def test_a_worker_that_delays_its_pushes_does_not_set_the_pace():
    simulator = create_job()
    run_to_position(simulator, 5)
    transmit, started_at = simulator.transmit, simulator.queue.now

    def delay_requests(sender, *arguments):
        simulator.queue.schedule(0.3 * (sender == 25), lambda: transmit(sender, *arguments))

    simulator.transmit = delay_requests
    run_to_position(simulator, 45)
    assert simulator.queue.now - started_at < 1.7 * 40 * ROUND_SECONDS


@pytest.mark.parametrize("wait_reason", ["start", "stragglers"])
def test_a_leader_that_stalls_with_an_excuse_costs_one_timeout(wait_reason):
    core_type = create_lying_core({"wait_reason": wait_reason}, version=None, complaints=())
    simulator = create_job(core_types={LEADER: core_type})
    run_to_position(simulator, 10)
    assert simulator.queue.now < TIMEOUT_SECONDS + 10 * ROUND_SECONDS


def test_a_slow_leader_costs_little_more_than_one_timeout():
    fault = {"kind": "slow_role", "workers": [ROSTER.get_leader(2)], "scale": 0.4}
    simulator = create_job(faults=[fault], network={"reroute_rounds": 20})
    run_to_position(simulator, 40)
    assert simulator.queue.now < TIMEOUT_SECONDS + 40 * ROUND_SECONDS


def test_uniformly_slow_rounds_cause_no_election():
    timing, network = Timing(remote_latency_seconds=0.1), {"reroute_rounds": 15}
    simulator = create_simulator(TOPOLOGY, timing=timing, network=network)
    run_to_position(simulator, 1)
    election_count = count_elections(simulator)
    run_to_position(simulator, 32)
    assert count_elections(simulator) == election_count


def test_long_gradients_are_not_charged_to_the_leader():
    simulator = create_job()
    run_to_position(simulator, 5)
    simulator.schedule.get_speed = lambda _: 0.003
    run_to_position(simulator, 8)
    assert simulator.queue.now > 2 * TIMEOUT_SECONDS and not count_elections(simulator)


def test_the_others_complain_for_a_group_that_the_leader_omits():
    simulator = create_job(core_types={LEADER: OmittingCore})
    assert max(count_omissions(simulator, 45).values()) <= 25
    assert count_elections(simulator) == 1


@pytest.mark.parametrize("next_term", [None, 9])
def test_a_leader_can_neither_stay_nor_choose_its_successor(next_term):
    class UsurpingCore(WorkerCore):
        def _poll_roles(self, now):
            self.control.handover.next_term = next_term
            super()._poll_roles(now)

    assert ROSTER.get_leader(9) == LEADER
    options = {"network": {"reroute_rounds": 2}, "core_types": {LEADER: UsurpingCore}}
    simulator = create_job(**options)
    run_until(simulator, lambda: count_elections(simulator) == 1, 45 * ROUND_SECONDS)
    assert f"worker {ROSTER.get_leader(2)} leads term 0.2" in list_events(simulator, "election")


def test_an_entry_with_an_invented_version_stops_no_leader():
    fault = {"kind": "false_entry", "workers": [25], "field": "version", "start": 0.02}
    simulator = create_job(faults=[fault], network={"reroute_rounds": 10})
    run_to_position(simulator, 25)
    assert find_leader(simulator) == ROSTER.get_leader(3) and not count_elections(simulator)


def test_a_false_mask_does_not_make_workers_exit_before_a_restarted_one_has_the_model():
    core_type = create_lying_core({"finished": encode_mask(ROSTER.mask)})
    network = {"liveness_timeout_seconds": 0.5}
    simulator = create_job(40, core_types={LEADER: core_type}, network=network)
    run_to_position(simulator, 40)
    while not simulator.workers[LEADER].core.control.completion.final:
        simulator.queue.run_for(0.001)
    assert not simulator.workers[8].has_final_model()
    simulator.schedule.is_held_down = (held_indexes := {8}).__contains__
    simulator.workers[8].kill(is_power_loss=False)
    simulator.queue.run_for(2)
    assert len(list_cores(simulator)) == 25
    held_indexes.clear()
    simulator.workers[8].schedule_start()
    run_until(simulator, lambda: len(list_cores(simulator)) == 1, 3)
    assert len(simulator.get_final_models()) == 26
    assert_equal_weights(simulator)
