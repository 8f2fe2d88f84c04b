"""Single nodes of a defended push tree, without a network."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from gradmesh.kernels.sketches import sketch_share
from gradmesh.protocol import Entry, Membership, Push, Roster
from gradmesh.protocol.exchange.acceptor import Acceptor
from gradmesh.protocol.exchange.aggregator import Aggregator, Inbox
from gradmesh.protocol.exchange.blocks import encode_vector
from gradmesh.protocol.exchange.pacing import Pacer
from gradmesh.protocol.exchange.spot_checks import CheckHistory
from gradmesh.protocol.exchange.totals import Total
from gradmesh.protocol.exchange.transcripts import sign_push
from gradmesh.protocol.exchange.versions import create_initial_version
from gradmesh.protocol.signatures import sign_struct
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from tests.protocol.cluster import create_settings

SIZE, TERM, SETTINGS = 128, 1, create_settings(9)
ROSTER = Roster(Membership(*create_topology([40]), None), 0)
VERSION = create_initial_version(np.zeros(SIZE, np.float32))
LEADER = ROSTER.get_leader(TERM)
PARENT, LIAR, *OTHERS = (index for index in ROSTER.members if index != LEADER)


def sign_entry(entry, **changes):
    return sign_struct(KeyedHashSigner(entry.index), replace(entry, **changes))


def create_push(index, parent, scale=1.0):
    share = encode_vector(scale * np.random.default_rng(index).standard_normal(SIZE), 8, 0.0)
    total = Total(0, 0, 1, 1.0, sketch_share(share, SIZE).checksum, 0.0)
    return Push((sign_entry(Entry(index, TERM, VERSION.id, 0, 0, total, parent)),), share)


class Parent:
    def __init__(self, index, history=None):
        self.inbox = Inbox(index, VERSION, Pacer(VERSION, 0, 0, is_bounded=False))
        self.inbox.add_push(create_push(index, index), 0)
        self.logs, self.requests, self.signer = [], {}, KeyedHashSigner(index)
        self.acceptor = Acceptor(
            TERM,
            self.inbox,
            ROSTER,
            SETTINGS,
            self.signer,
            history or CheckHistory(),
            self.requests.__setitem__,
            self.logs.append,
        )

    def receive_push(self, push):
        """Return whether the push is in the sum."""
        sender = push.entries[0].index
        self.acceptor.receive_push(push := sign_push(KeyedHashSigner(sender), push), sender, 0)
        self.run_checks()
        return push in self.inbox.select_pushes()[0]

    def set_job_medians(self, medians):
        """Without them, the first sum of most workers counts only after its spot check."""
        self.inbox.version = dataclasses.replace(VERSION, medians=medians)

    def run_checks(self):
        if action := self.acceptor.poll():
            action.finish(action.run(), 0)

    def create_sum(self, parent):
        sent = []
        aggregator = Aggregator(
            self.inbox, self.signer, ROSTER, SETTINGS, lambda *a: sent.extend(a)
        )
        if action := aggregator.poll(parent, 0, 1):
            action.finish(action.run(), 1)
        push, self.inputs = sent
        return push


def create_parent(index, children):
    parent = Parent(index)
    assert all(parent.receive_push(create_push(child, index)) for child in children)
    return parent
