"""Decides, at the instant at which a published round falls, whether an assumption was broken.

Section 3 of docs/guarantees.md states the assumptions. A witness is another member whose disk is
within `lead_rounds` of the lost round, both when the damaged worker starts and at the fall. A peer
that lost its disk too, and then learns of the round from a delayed message, is none. The decision
rests on the simulator's disks and faults, not on what the damaged worker believes.
"""

import itertools
import math

from gradmesh.gossip.clock import compute_limits
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.state import Progress
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.simulation.faults import ClockSkew, DiskCorruption, DiskFault
from gradmesh.verification.gossip_history import History
from gradmesh.verification.gossip_history.events import Event, RoundPublished, Start, Sync
from gradmesh.verification.gossip_history.recorder import Recorder
from gradmesh.worker.observer import Observer


class WitnessMonitor(History):
    """A history that judges each fall. Set `simulator`, and call `note_outages` after each step.

    Attributes:
        avoidable_falls: A description of each fall that no assumption excuses.
    """

    simulator: Simulator

    def __init__(self) -> None:
        super().__init__()
        self.avoidable_falls: list[str] = []
        self._published_rounds: dict[int, int] = {}
        self._started_at: dict[int, float] = {}
        self._empty_starts: set[int] = set()
        self._progress_at_start: dict[int, dict[int, Progress]] = {}
        # The amendments in the commit with which each worker joined.
        self._amendment_counts: dict[int, int] = {}
        # They are no witnesses, even if they have trained up to a lost round again.
        self._fallen_workers: set[int] = set()
        # When the last outage of each worker and link ended, or infinity while it lasts.
        self._running_since: dict[int, float] = {}
        self._open_since: dict[tuple[int, int], float] = {}
        self._schedule_progress = -1.0

    def create_observer(self, index: int) -> Observer:
        events = self.events.setdefault(index, [])

        def record_event(event: Event) -> None:
            events.append(event)
            if isinstance(event, Start):
                self._started_at[index] = self._running_since[index] = self.simulator.queue.now
                self._empty_starts.discard(index)
                states = self.simulator.read_states() if index in self._published_rounds else {}
                self._progress_at_start[index] = {i: state.progress for i, state in states.items()}
                if event.digest is None:
                    self._empty_starts.add(index)
            elif isinstance(event, Sync) and self.simulator.workers[index].phase < Phase.TRAINING:
                state = self.simulator.read_state(index)
                self._amendment_counts[index] = len(state.signed_amendments) if state else 0
            elif isinstance(event, RoundPublished):
                self._check_round(index, event.round)

        return Recorder(index, record_event)

    def note_outages(self) -> None:
        workers, schedule = self.simulator.workers, self.simulator.schedule
        now = self.simulator.queue.now
        if schedule.progress != self._schedule_progress:
            self._schedule_progress = schedule.progress
            for link in itertools.permutations(workers, 2):
                if schedule.is_blocked(*link):
                    self._open_since[link] = math.inf
                elif self._open_since.get(link) == math.inf:
                    self._open_since[link] = now
        for index, worker in workers.items():
            if worker.core is None or worker.is_paused:
                self._running_since[index] = math.inf
            elif self._running_since[index] == math.inf:
                self._running_since[index] = now

    def _check_round(self, index: int, round_number: int) -> None:
        lost_round = self._published_rounds.get(index, 0)
        self._published_rounds[index] = round_number
        if round_number >= lost_round:
            return
        self._fallen_workers.add(index)
        if reason := self._find_remedy(index, lost_round):
            self.avoidable_falls.append(
                f"round_monotonicity: worker {index} published round {round_number} after round "
                f"{lost_round}, although {reason}"
            )

    def _find_remedy(self, index: int, lost_round: int) -> str | None:
        """Return what could have told worker `index` of `lost_round`, if anything."""
        simulator, scenario = self.simulator, self.simulator.scenario
        faults = simulator.schedule.iterate_targets(DiskFault)
        if all(isinstance(fault, DiskCorruption) for fault, target in faults if target == index):
            return "its own log had that round"
        states = simulator.read_states()
        members = scenario.create_membership(self._amendment_counts[index]).members
        limits = compute_limits(scenario.settings, len(members))
        earlier = self._progress_at_start[index]
        witnesses = {
            peer
            for peer in states.keys() & earlier.keys() & members.keys() - self._fallen_workers
            if self._is_witness(states[peer].progress, index, lost_round, limits.lead_rounds)
            and self._is_witness(earlier[peer], index, lost_round, limits.lead_rounds)
        }
        if len(witnesses) <= limits.tolerated_count:
            return None
        now = simulator.queue.now
        connected = self._find_connected_workers(index, now - limits.liveness_seconds)
        if len(witnesses & connected) > limits.tolerated_count:
            return f"it could reach the witnesses {sorted(witnesses & connected)}"
        rates = [fault.rate for fault, _ in simulator.schedule.iterate_targets(ClockSkew)]
        waited_seconds = (now - self._started_at[index]) * max([1.0, *rates])
        if waited_seconds >= scenario.settings.network.start_timeout_seconds:
            return None
        reachable = self._find_connected_workers(index, now)
        peers = [simulator.workers[peer] for peer in reachable - {index}]
        if 2 * len(reachable) >= len(members) and any(p.phase >= Phase.TRAINING for p in peers):
            return None
        return f"it could have waited for the witnesses {sorted(witnesses)}"

    def _is_witness(
        self, progress: Progress, index: int, lost_round: int, lead_rounds: int
    ) -> bool:
        if index not in self._empty_starts:
            return progress.position + lead_rounds >= lost_round
        # In its first `lead_rounds`, a job looks to an empty disk like one that is starting.
        known_round = max(progress.position + lead_rounds, progress.round)
        return progress.round > lead_rounds and known_round >= lost_round

    def _find_connected_workers(self, index: int, since: float) -> set[int]:
        """Return the workers with a path to `index` on which nothing has failed after `since`."""
        membership = self.simulator.membership
        running = {i for i in membership.members if self._running_since.get(i, math.inf) < since}
        connected, frontier = {index}, [index] if index in membership.members else []
        while frontier:
            worker = frontier.pop()
            for peer in running - connected:
                links = (worker, peer), (peer, worker)
                is_open = all(self._open_since.get(link, 0) < since for link in links)
                if is_open and any(membership.can_dial(*link) for link in links):
                    connected.add(peer)
                    frontier.append(peer)
        return connected
