"""A tampered worker: the real node, with its inputs and its actions changed."""

import dataclasses
import math
from collections import Counter, deque
from functools import lru_cache
from typing import Any

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol import (
    Compute,
    EntryId,
    Learner,
    Membership,
    Node,
    Packet,
    ProtocolSettings,
    Roster,
    Send,
    Signer,
    Store,
    StoredState,
    TreePlan,
    create_mask,
)
from gradmesh.protocol.consensus.certificates import sign_header
from gradmesh.protocol.reduce.proposals import ProposedEntry
from gradmesh.protocol.wire.actions import Action
from gradmesh.protocol.wire.messages import Endorsement, Entries, Message, Proposal, Submission
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.coalition import Coalition
from gradmesh.simulation.attacks.entries import EntryForger
from gradmesh.simulation.attacks.gradients import ForgingLearner
from gradmesh.simulation.attacks.roots import intercept_decisions
from gradmesh.simulation.attacks.statements import forge_statement, invent_messages, is_withheld
from gradmesh.simulation.attacks.sums import forge_push


class AttackerCore(Node):
    """It behaves as a `Node` while none of its attacks is in force."""

    def __init__(
        self,
        coalition: Coalition,
        settings: ProtocolSettings,
        membership: Membership,
        state: StoredState,
        store: Store,
        learner: Learner,
        signer: Signer,
        *arguments: Any,
    ) -> None:
        owner = state.hard_state.owner
        self._attacker = Attacker(
            self, signer, coalition, np.zeros(owner.parameter_count, owner.dtype)
        )
        self._entry_forger = EntryForger(self._attacker)
        self._intercepted_term: int | None = None
        self._delayed_actions: deque[tuple[float, Compute[Any]]] = deque()
        forging_learner = ForgingLearner(self._attacker, learner)
        super().__init__(settings, membership, state, store, forging_learner, signer, *arguments)

    @property
    def deadline(self) -> float:
        delayed = self._delayed_actions
        return min(super().deadline, delayed[0][0] if delayed else math.inf)

    def handle_packet(self, peer: int, is_dialed: bool, packet: Packet, now: float) -> None:
        kept = tuple(m for m in packet.messages if not self._intercept_message(peer, m))
        super().handle_packet(peer, is_dialed, replace(packet, messages=kept), now)

    def poll(self, now: float) -> list[Action]:
        self._attacker.update_attacks()
        if self.roles.leader and self._intercepted_term != self.roles.term:
            self._intercepted_term = self.roles.term
            intercept_decisions(self._attacker, self.roles.leader)
        for attack in self._attacker.iterate_attacks(faults.SharedParent):
            self._select_parent(
                attack.rank + self.state.plan.position // (attack.change_rounds or 2**31)
            )
        actions: list[Action] = []
        while self._delayed_actions and self._delayed_actions[0][0] <= now:
            actions.append(self._delayed_actions.popleft()[1])
        true_actions = super().poll(now)
        if self._queue_extra_pushes(true_actions):
            true_actions += super().poll(now)
        for action in true_actions:
            if isinstance(action, Send) and self._attacker.attacks:
                actions.append(dataclasses.replace(action, packet=self._forge_packet(action)))
            elif not isinstance(action, Compute):
                actions.append(action)
            elif (delay := self._find_delay(action)) is not None:
                self._delayed_actions.append((now + delay, self._forge_result(action)))
            else:
                actions.append(self._forge_result(action))
        return actions

    def _intercept_message(self, peer: int, message: Message) -> bool:
        """Return whether the node must not get `message`."""
        attacker, coalition = self._attacker, self._attacker.coalition
        if type(message) is Submission:
            omitted = (a.peers for a in attacker.iterate_attacks(faults.OmittedShare))
            return any(
                message.push.mask & create_mask(p or coalition.honest_indexes[::-4])
                for p in omitted
            )
        is_colluding = peer in coalition.attacker_indexes and any(
            attacker.iterate_attacks(faults.ModelAttack)
        )
        if isinstance(message, Proposal) and (
            is_colluding or any(attacker.iterate_attacks(faults.BlindSignature))
        ):
            digest, signature = (
                message.header.id.digest,
                sign_header(attacker.signer, message.header),
            )
            self.links.send_message(
                self.links.get_link(peer),
                "blind",
                digest,
                Endorsement(digest, signature, self.index),
            )
            return True
        return False

    def _select_parent(self, rank: int) -> None:
        router, peers = self.roles.router, list_aggregators(self.election.roster, self.roles.term)
        parent = peers[rank % len(peers)]
        if router._ancestors[:1] != [parent] and self.membership.can_dial(self.index, parent):
            router._ancestors.insert(0, parent)
            router.parent, self.rounds.needs_routes = None, True

    def _queue_extra_pushes(self, actions: list[Action]) -> bool:
        """They go to the workers with the most children, because their sums then conflict."""
        count = sum(a.extra_pushes for a in self._attacker.iterate_attacks(faults.GradientAttack))
        if not (count and (parent := self.roles.router.parent)):
            return False
        peers = list_aggregators(self.election.roster, self.roles.term)
        peers = [i for i in peers if i != parent.peer and self.membership.can_dial(self.index, i)]
        sends = (a for a in actions if isinstance(a, Send) and a.peer == parent.peer)
        for message in (m for send in sends for m in send.packet.messages if type(m) is Submission):
            for link in map(self.links.get_link, peers[:count]):
                self.links.send_message(link, "extra", message.push.envelopes[0], message)
        return True

    def _find_delay(self, action: Compute[Any]) -> float | None:
        operation = {"learner": "gradients" if action.step_count else "optimizer"}.get(
            action.queue, action.queue
        )
        for attack in self._attacker.iterate_attacks(faults.SlowRole):
            if attack.operation == operation:
                return attack.scale * self.settings.network.liveness_timeout_seconds
        # The computations of a queue stay in order when the attack ends.
        return 0.0 if any(held.queue == action.queue for _, held in self._delayed_actions) else None

    def _forge_result(self, action: Compute[Any]) -> Compute[Any]:
        def finish(result: Any, now: float) -> None:
            if isinstance(result, ProposedEntry) and self.roles.leader:
                result = result._replace(entry=self._entry_forger.forge_entry(result.entry))
            action.finish(result, now)

        return dataclasses.replace(action, finish=finish)

    def _forge_packet(self, send: Send) -> Packet:
        attacker, packet = self._attacker, send.packet
        kept = (message for message in packet.messages if not is_withheld(attacker, message))
        forged = (self._forge_message(message, send.peer) for message in kept)
        packet = replace(packet, messages=(*forged, *invent_messages(attacker, packet.sequence)))
        if any(a.field == "version_id" for a in attacker.iterate_attacks(faults.FalseState)):
            return replace(packet, head=EntryId(self.roles.term, 2**40), committed_index=2**40)
        return packet

    def _forge_message(self, message: Message, peer: int) -> Message:
        if type(message) is Submission:
            return Submission(forge_push(self._attacker, message.push, peer))
        if isinstance(message, Entries):
            entries = (self._entry_forger.serve_entry(entry, peer) for entry in message.entries)
            return replace(message, entries=tuple(entries))
        return forge_statement(self._attacker, message)


@lru_cache(maxsize=1)
def list_aggregators(roster: Roster, term: int) -> list[int]:
    """Return all members, by the size of their planned subtree, largest first."""
    plan = TreePlan(roster, term, roster.mask)
    sizes = Counter(i for index in roster.members for i in (index, *plan.list_ancestors(index)))
    return [index for index, _ in sizes.most_common()]
