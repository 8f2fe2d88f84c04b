"""Drives real cores by hand, with instant commits and a perfect network."""

import copyreg

from gradmesh.gossip.actions import Persist, Send
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import decode_message, encode_message
from gradmesh.gossip.state import create_state
from gradmesh.simulation.signer import KeyedHashSigner

ROUND_SECONDS = 0.01
# The consensus phase pulls again after every reply, so without a limit time would stand still.
MAX_HOP_COUNT = 10

# Decoded shares and models are views, and tests deep-copy clusters.
copyreg.pickle(memoryview, lambda view: (bytes, (bytes(view),)))


class LockstepCluster:
    """All workers compute, then all commit, then all messages arrive.

    Attributes:
        logs: The records on each worker's disk.
    """

    def __init__(self, scenario):
        self.now = 0.0
        self.solvers = [scenario.create_solver(member.index) for member in scenario.members]
        self.logs = [[] for _ in scenario.members]
        self.cores = [
            WorkerCore(
                scenario.settings,
                scenario.create_membership(),
                create_state("lockstep", member.index, scenario.initial_model),
                KeyedHashSigner(member.index),
                nonce=(member.index + 1) << 40,
                now=self.now,
            )
            for member in scenario.members
        ]
        while not all(c.published and c.published.phase == Phase.TRAINING for c in self.cores):
            self.now += ROUND_SECONDS
            self.exchange_messages()

    def run_round(self):
        """Return the sender, the receiver and the content of each message of the round."""
        tasks = [core.start_round(self.now) for core in self.cores]
        self.now += ROUND_SECONDS
        for core, solver, task in zip(self.cores, self.solvers, tasks, strict=True):
            if task:
                core.finish_round(solver.run_steps(task), self.now)
        return self.exchange_messages()

    def exchange_messages(self):
        delivered = []
        for _ in range(MAX_HOP_COUNT):
            messages = [m for index in range(len(self.cores)) for m in self._drain_actions(index)]
            for sender, receiver, message in messages:
                self.cores[receiver].handle_message(sender, message, self.now)
            delivered += messages
        return delivered

    def _drain_actions(self, index):
        core = self.cores[index]
        while actions := core.poll(self.now):
            for action in actions:
                if isinstance(action, Send):
                    yield index, action.peer, decode_message(encode_message(action.message))
                elif isinstance(action, Persist):
                    if action.is_checkpoint:
                        self.logs[index].clear()
                    self.logs[index].append(action.record)
                    core.handle_commit(self.now)
