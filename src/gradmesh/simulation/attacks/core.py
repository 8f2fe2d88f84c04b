"""A tampered worker: the real core, with its inputs and its actions changed."""

import math
from collections import Counter, deque
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

from msgspec.structs import replace

from gradmesh.protocol import (
    Compute,
    DurableState,
    GradientSource,
    Membership,
    ProtocolSettings,
    RootOptimizer,
    Roster,
    Send,
    Signer,
    TreePlan,
    WorkerCore,
)
from gradmesh.protocol.actions import Action
from gradmesh.protocol.defense.smoothing import GradientSmoother
from gradmesh.protocol.messages import Message
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.coalition import Coalition
from gradmesh.simulation.attacks.gradients import ForgingSource
from gradmesh.simulation.attacks.roots import BlindSigner, intercept_decisions
from gradmesh.simulation.attacks.statements import forge_statements
from gradmesh.simulation.attacks.sums import forge_push
from gradmesh.simulation.attacks.versions import ForgingOptimizer, VersionForger


class AttackerCore(WorkerCore):
    """It behaves as a `WorkerCore` while none of its attacks is in force."""

    def __init__(
        self,
        coalition: Coalition,
        settings: ProtocolSettings,
        membership: Membership,
        state: DurableState,
        source: GradientSource,
        optimizer: RootOptimizer,
        signer: Signer,
        *arguments: Any,
    ) -> None:
        self._attacker = attacker = Attacker(self, signer, coalition)
        learner = ForgingSource(attacker, source), ForgingOptimizer(attacker, optimizer)
        super().__init__(settings, membership, state, *learner, signer, *arguments)
        _bypass_smoother(self.contributor._smoother, learner[0])
        self._version_forger = VersionForger(attacker)
        self._blind_signer = BlindSigner(attacker)
        self._checked_colluders: set[tuple[int, int]] = set()
        self._intercepted_term: int | None = None
        self._delayed_actions: deque[tuple[float, Action]] = deque()

    @property
    def deadline(self) -> float:
        delayed = self._delayed_actions
        return min(super().deadline, delayed[0][0] if delayed else math.inf)

    def handle_message(self, peer: int, is_dialed: bool, message: Message, now: float) -> None:
        for attack in self._attacker.iterate_attacks(faults.OmittedShare):
            peers = attack.peers or self._attacker.coalition.honest_indexes[::-4]
            if message.push and any(entry.index in peers for entry in message.push.entries):
                message = replace(message, push=None)
        if any(self._attacker.iterate_attacks(faults.BlindSignature)):
            message = self._blind_signer.read_message(message)
        if message.inputs and peer in self._attacker.coalition.attacker_indexes:
            self._checked_colluders.add((self._term, peer))
        message = self._accept_unchecked_push(peer, message, now)
        super().handle_message(peer, is_dialed, message, now)

    def poll(self, now: float) -> list[Action]:
        self._attacker.update_attacks()
        if self.root and self._intercepted_term != self.control.election.term:
            self._intercepted_term = self.control.election.term
            intercept_decisions(self._attacker, self.root)
        for attack in self._attacker.iterate_attacks(faults.SharedParent):
            position = self.relay.version.header.progress.position
            self._select_parent(attack.rank + position // (attack.change_rounds or 2**31))
        actions: list[Action] = []
        while self._delayed_actions and self._delayed_actions[0][0] <= now:
            actions.append(self._delayed_actions.popleft()[1])
        for action in super().poll(now):
            if isinstance(action, Send):
                actions += self._forge_messages(action)
            elif (delay := self._find_delay(action)) is not None:
                self._delayed_actions.append((now + delay, action))
            else:
                actions.append(action)
        return actions

    def _accept_unchecked_push(self, colluder: int, message: Message, now: float) -> Message:
        """The first sum gets its spot check, which tells the colluder that it may forge."""
        push, link = message.push, self.control.links.get_link(colluder, is_dialed=False)
        is_checked = (self._term, colluder) in self._checked_colluders
        if not (push and is_checked and push.entries[0].term == self._term):
            return message
        link.held_push_sequence = push.sequence
        self._node.inbox.add_push(push, now)
        return replace(message, push=None)

    def _select_parent(self, rank: int) -> None:
        election, route = self.control.election, self.control.router.push
        peers = list_aggregators(election.roster, election.term)
        parent = peers[rank % len(peers)]
        if route.ancestors[:1] != [parent] and self.membership.can_dial(self.index, parent):
            route.ancestors.insert(0, parent)
            route.parent = None

    def _find_delay(self, action: Action) -> float | None:
        if not isinstance(action, Compute):
            return None
        for attack in self._attacker.iterate_attacks(faults.SlowRole):
            if attack.operation == action.queue:
                return attack.scale * self.settings.network.liveness_timeout_seconds
        # The computations of a queue stay in order when the attack ends.
        queues = (held.queue for _, held in self._delayed_actions if isinstance(held, Compute))
        return 0.0 if action.queue in queues else None

    def _forge_messages(self, send: Send) -> Iterator[Send]:
        attacker, message = self._attacker, send.message
        if (push := message.push) and attacker.attacks:
            message = replace(message, push=forge_push(attacker, push, send.peer))
            for peer in self._list_extra_parents(send.peer):
                link = self.control.links.get_link(peer)
                link.sequence += 1
                extra = replace(message, push=forge_push(attacker, push, peer))
                yield Send(peer, True, replace(extra, sequence=link.sequence))
        if message.inputs:
            attacker.checked_links.add((message.state.term, send.peer))
        if version := message.version:
            version = self._version_forger.forge_version(version, send.peer)
            message = replace(message, version=version)
        if message.receipt and any(attacker.iterate_attacks(faults.BlindSignature)):
            message = replace(message, receipt=self._blind_signer.get_receipt())
        yield Send(send.peer, send.is_dialed, forge_statements(attacker, message))

    def _list_extra_parents(self, parent: int) -> list[int]:
        """Return the workers with the most children, because the sums of those then conflict."""
        count = sum(a.extra_pushes for a in self._attacker.iterate_attacks(faults.GradientAttack))
        if not count:
            return []
        peers = list_aggregators(self.control.election.roster, self.control.election.term)
        return [i for i in peers if i != parent and self.membership.can_dial(self.index, i)][:count]


def _bypass_smoother(smoother: GradientSmoother, source: ForgingSource) -> None:
    smooth_gradient = smoother.smooth_gradient
    vars(smoother)["smooth_gradient"] = lambda values, *arguments: smooth_gradient(
        0 * values if source.skips_smoothing else values, *arguments
    )


@lru_cache(maxsize=1)
def list_aggregators(roster: Roster, term: int) -> list[int]:
    """Return all members, by the size of their planned subtree, largest first."""
    plan = TreePlan(roster, term, roster.mask, is_pull=False)
    sizes = Counter(i for index in roster.members for i in (index, *plan.list_ancestors(index)))
    return [index for index, _ in sizes.most_common()]
