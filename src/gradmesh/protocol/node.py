"""The state machine of one worker: events in, actions out.

After one or more events (`handle_*`, a `Compute.finish`, `request_stop`, or reaching `deadline`),
the driver performs the actions that `poll` returns. `now` is monotonic time in seconds.
"""

import math
from collections.abc import Iterable

from gradmesh.protocol.components import Components
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.progress.follower import StartVerifier
from gradmesh.protocol.progress.stored_state import StoredState
from gradmesh.protocol.receiver import Receiver
from gradmesh.protocol.roles import TermRoles
from gradmesh.protocol.rounds import RoundKeeper
from gradmesh.protocol.ticks import Ticker
from gradmesh.protocol.wire.actions import Action
from gradmesh.protocol.wire.learning import Learner, LearnerState
from gradmesh.protocol.wire.messages import Packet
from gradmesh.protocol.wire.records import LogCondition, Store
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.signatures import Signer
from gradmesh.protocol.wire.status import WaitReason


class Node(Components):
    """One process of one worker.

    Args:
        incarnation: 62 random bits, not 0, and fresh for every start.
        verify_start: Raises ValueError unless a neighbor's checkpoint of term 0 may replace a log
            that is still in term 0. None refuses all of them.
    """

    def __init__(
        self,
        settings: ProtocolSettings,
        membership: Membership,
        state: StoredState,
        store: Store,
        learner: Learner,
        signer: Signer,
        condition: LogCondition,
        incarnation: int,
        now: float,
        verify_start: StartVerifier | None = None,
    ) -> None:
        super().__init__(
            settings, membership, state, store, learner, signer, condition, incarnation
        )
        self.rounds = RoundKeeper(self, store, verify_start, now)
        self._receiver, self._ticker = Receiver(self, self.rounds), Ticker(self, self.rounds, now)
        for finding in state.hard_state.findings[-1:]:
            self.notices.announce_finding(self.log.head.index, finding)

    @property
    def roles(self) -> TermRoles:
        return self.rounds.roles

    @property
    def deadline(self) -> float:
        """The time at which the driver must call `poll`, unless another event comes first."""
        if self.is_stopping:
            return math.inf
        role_deadline = math.inf if self.is_final else self.rounds.roles.deadline
        return min(
            self._ticker.deadline, self.outbox.deadline, self.election.deadline, role_deadline
        )

    @property
    def durable_amendments(self) -> tuple[bytes, ...]:
        return self.committer.durable_state.amendments

    @property
    def loss(self) -> float:
        return self.voter.loss

    @property
    def is_done(self) -> bool:
        """Whether the process should exit: it was stopped or removed, or the job is over."""
        return self.is_stopping and self.committer.is_idle

    @property
    def wait_reason(self) -> WaitReason | None:
        """Set once no entry has arrived for a liveness timeout."""
        return self.waits.state.wait_reason if self.waits.is_waiting else None

    def read_unapplied_state(self) -> LearnerState | None:
        """Return the state of a finished job, unless the learner has it. This blocks."""
        if self.training.is_idle:
            return None
        return self.completion.read_final_state()

    def request_stop(self) -> None:
        """Sync the log, so that a restart of the whole job loses no round."""
        self.is_stopping = True

    def announce_failure(self, is_divergence: bool) -> None:
        self.notices.announce_state("diverged" if is_divergence else "failed")

    def handle_amendments(self, signed_amendments: Iterable[bytes], now: float) -> None:
        self.rounds.handle_amendments(signed_amendments, now)

    def handle_packet(self, peer: int, is_dialed: bool, packet: Packet, now: float) -> None:
        self._receiver.handle_packet(peer, is_dialed, packet, now)

    def handle_partial_packet(self, peer: int, is_dialed: bool, now: float) -> None:
        """Bytes of an incomplete packet have arrived. This event needs no `poll`."""
        self.links.receive_partial_packet(self.links.get_link(peer, is_dialed=is_dialed), now)

    def handle_link_failure(self, peer: int, is_dialed: bool, now: float) -> None:
        """Route around a connection that has failed, without waiting for a timeout."""
        self.links.close_link(self.links.get_link(peer, is_dialed=is_dialed))
        self.rounds.needs_routes = True

    def poll(self, now: float) -> list[Action]:
        if self.is_stopping:
            self.committer.request_sync()
        else:
            if now >= self._ticker.deadline:
                self._ticker.handle_tick(now)
            self._receiver.handle_held_messages(now)
            self.rounds.update_routes(now)
            self.rounds.poll_learner(now)
            self.rounds.poll_roles(now)
            is_blocked = self.training.is_stalled and self.rounds.follower.needs_disk
            self._actions += self.outbox.send_packets(
                self.rounds.roles,
                self.rounds.subtree,
                now,
                is_blocked=is_blocked,
                is_behind=self.rounds.is_behind,
                missing_checkpoints=self.rounds.follower.missing_indexes,
                incomplete_base=self.rounds.follower.incomplete_base,
            )
        if commit := self.committer.poll(now):
            self._actions.append(commit)
        actions = self._actions.copy()
        self._actions.clear()
        return actions
