"""Compare rebased link counters with textbook ones: python benchmarks/link_counters.py.

Both move the same shares over the real routing schedule, in lockstep and in one process, with
messages lost. Writes are counted, not performed. Pulls, which are equal for both, are left out.
"""

import argparse
import random
import time
from collections import Counter, defaultdict

import msgspec
import numpy as np

from gradmesh.kernels.shares import decode_share, encode_share
from gradmesh.protocol import Membership, ProtocolSettings
from gradmesh.protocol.membership.routes import Router
from gradmesh.protocol.records import create_state
from gradmesh.provisioning.topology import create_topology
from gradmesh.simulation.scenario import decode_amendment
from gradmesh.simulation.signer import KeyedHashSigner

COMPACTION_RATIO = 8
REPETITION_COUNT = 3
encode = msgspec.msgpack.encode


class RebasedEndpoint:
    """The product's ledger: a sequence number, a checksum and at most one share for each link."""

    def __init__(self, index, parameter_count):
        state = create_state("benchmark", index, np.zeros(parameter_count, np.float32))
        self._ledger = state.ledger
        self._delivery = Delivery(state, Tagger(KeyedHashSigner(index)))
        self.balance = state.ledger.balance

    def push_share(self, peer, share):
        self._delivery.identify_peer(peer, peer + 1)
        if not self._delivery.has_pending_push(peer):
            self._delivery.log_push(peer, share)

    def commit(self):
        """Return the size of the commit and the receipts that it releases."""
        byte_count = len(encode(self._ledger.uncommitted_entries))
        self._delivery.begin_commit()
        return byte_count, self._delivery.finish_commit().receipts

    def list_messages(self, peer, network):
        """Return the push for `peer`, and the older pushes that a query shows to be lost."""
        for target, push in list(self._delivery.durable.pushes.items()):
            if target == peer or network.is_push_lost(self._ledger.index, target, push):
                yield target, push

    def receive_message(self, peer, push):
        self._delivery.identify_peer(peer, peer + 1)
        self._delivery.receive_push(peer, push)

    def get_receipt(self, peer):
        return self._delivery.get_receipt(peer)

    def receive_receipt(self, peer, receipt):
        self._delivery.receive_receipt(peer, receipt)

    def measure_state_bytes(self):
        return self.balance.nbytes + len(encode(self._ledger.accounts))


class TextbookEndpoint:
    """The running sum of all shares at both ends of each link. There is no acknowledgement."""

    def __init__(self, index, parameter_count):
        self.balance = RebasedEndpoint(index, parameter_count).balance
        self.sent = defaultdict(lambda: np.zeros_like(self.balance))
        self._received = defaultdict(lambda: np.zeros_like(self.balance))
        self._entries = []

    def push_share(self, peer, share):
        values = decode_share(share, len(self.balance))
        self.balance -= values
        self.sent[peer] += values
        self._entries.append((peer, share))

    def commit(self):
        entries, self._entries = self._entries, []
        return len(encode(entries)), {}

    def list_messages(self, peer, network):
        for target in self.sent if peer is None else [peer]:
            yield target, self.sent[target].tobytes()

    def receive_message(self, peer, message):
        counter = np.frombuffer(message, np.int64)
        difference = counter - self._received[peer]
        self.balance += difference
        self._received[peer] = counter
        self._entries.append((peer, difference.data))

    def measure_state_bytes(self):
        return self.balance.nbytes * (1 + len(self.sent) + len(self._received))


class Network:
    """Carries messages between endpoints, and counts the bytes sent and written."""

    def __init__(self, endpoints, loss_rate):
        self.endpoints, self.loss_rate = endpoints, loss_rate
        self.totals = Counter()
        self._rng = random.Random(0)
        self._log_bytes = [0] * len(endpoints)

    def run_round(self, peers):
        """Commit, acknowledge and send. A peer of None makes an endpoint flush all its links."""
        for index, endpoint in enumerate(self.endpoints):
            byte_count, receipts = endpoint.commit()
            self._write(index, byte_count)
            for peer, receipt in receipts.items():
                if self._transmit(receipt):
                    self.endpoints[peer].receive_receipt(index, receipt)
        outgoing = [
            list(e.list_messages(p, self)) for e, p in zip(self.endpoints, peers, strict=True)
        ]
        for index, messages in enumerate(outgoing):
            for peer, message in messages:
                if self._transmit(message):
                    self.endpoints[peer].receive_message(index, message)

    def is_push_lost(self, sender, receiver, push):
        receipt = self.endpoints[receiver].get_receipt(sender)
        if not (self._transmit(push.sequence) and self._transmit(receipt)):
            return False
        self.endpoints[sender].receive_receipt(receiver, receipt)
        return receipt.sequence < push.sequence

    def _transmit(self, message):
        self.totals["sent"] += len(encode(message))
        return self._rng.random() >= self.loss_rate

    def _write(self, index, byte_count):
        state_bytes = self.endpoints[index].measure_state_bytes()
        self.totals["memory"] = max(self.totals["memory"], state_bytes)
        self._log_bytes[index] += byte_count
        if self._log_bytes[index] > COMPACTION_RATIO * state_bytes:
            self._log_bytes[index], byte_count = 0, state_bytes
        self.totals["written"] += byte_count


def measure_design(endpoint_type, arguments):
    settings = ProtocolSettings(rounds=arguments.rounds)
    membership = Membership(*create_topology([arguments.workers]), decode_amendment)
    routers = [Router(settings, membership, index) for index in membership.members]
    schedule = [
        [r.select_neighbors(position, lambda _: True)[position % 4] for r in routers]
        for position in range(arguments.rounds)
    ]
    endpoints = [endpoint_type(index, arguments.parameters) for index in membership.members]
    gradients = np.random.default_rng(0).normal(size=(len(endpoints), len(endpoints[0].balance)))
    shares = [encode_share(gradient, 8) for gradient in gradients]
    network = Network(endpoints, arguments.loss_rate)
    start = time.process_time()
    for peers in schedule:
        for endpoint, peer, share in zip(endpoints, peers, shares, strict=True):
            endpoint.push_share(peer, share)
        network.run_round(peers)
    totals = {**network.totals, "seconds": time.process_time() - start}
    network.loss_rate = 0
    for _ in range(2):
        network.run_round([None] * len(endpoints))
    if sum(endpoint.balance for endpoint in endpoints).any():
        raise SystemExit(f"the balances of {endpoint_type.__name__} do not sum to zero")
    return totals


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--parameters", type=int, default=50_000)
    parser.add_argument("--rounds", type=int, default=600)
    parser.add_argument("--loss-rate", type=float, default=0.02)
    arguments = parser.parse_args()
    worker_rounds = arguments.workers * arguments.rounds
    print("bytes for each parameter: peak ledger state; sent and written in a worker's round")
    print(f"{'design':10}{'state':>8}{'sent':>8}{'written':>9}{'CPU us a round':>16}")
    for _ in range(REPETITION_COUNT):
        for name, endpoint_type in (("rebased", RebasedEndpoint), ("textbook", TextbookEndpoint)):
            totals = measure_design(endpoint_type, arguments)
            sent, written = (
                totals[key] / worker_rounds / arguments.parameters for key in ("sent", "written")
            )
            print(
                f"{name:10}{totals['memory'] / arguments.parameters:8.1f}{sent:8.2f}{written:9.2f}"
                f"{totals['seconds'] / worker_rounds * 1e6:16.0f}"
            )


if __name__ == "__main__":
    main()
