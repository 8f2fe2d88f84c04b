"""A worker refuses entries, terms, notices and checkpoints that lack their signatures."""

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.protocol import CheckpointId, Entry, Header, Packet, Push, SignedHeader, Vote
from gradmesh.protocol.consensus.certificates import sign_header
from gradmesh.protocol.reduce.blocks import encode_vector
from gradmesh.protocol.wire.entries import RULES_VERSION, PlanSummary
from gradmesh.protocol.wire.messages import (
    CheckpointOffer,
    Entries,
    Notice,
    Notices,
    Submission,
    TermCertificate,
    ViewChange,
    ViewChanges,
)
from gradmesh.protocol.wire.signatures import sign_statement
from gradmesh.simulation.signer import KeyedHashSigner
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    find_leader,
    run_to_position,
)


class Forger:
    """Sends to a follower, as another follower."""

    def __init__(self):
        self.simulator = create_simulator("flat", 50)
        run_to_position(self.simulator, 5)
        self.leader = find_leader(self.simulator)
        self.index, self.worker = (
            (self.leader + 1) % 6,
            self.simulator.workers[(self.leader + 2) % 6],
        )
        self.term, self.head = self.get_state()

    def get_state(self):
        return self.worker.node.election.term, self.worker.node.state.entry

    def sign_for(self, index, statement):
        return sign_statement(KeyedHashSigner(self.index), index, statement)

    def create_header(self, signer, named_signer, **fields):
        plan = self.worker.node.state.plan.create_summary(self.head.index)
        fields = {"plan": plan, "rules_version": RULES_VERSION} | fields
        signed = SignedHeader(msgpack.encode(Header(self.term, self.head, **fields)), {})
        return replace(
            signed, signatures={named_signer: sign_header(KeyedHashSigner(signer), signed)}
        )

    def create_entries(self, signer, named_signer, vector=None):
        return Entries((Entry(self.create_header(signer, named_signer), vector),))

    def create_view_changes(self, indexes, *, is_forged=False, skipped_count=0):
        request = ViewChange(self.term, self.term + 1 + skipped_count)
        return tuple(
            sign_statement(KeyedHashSigner(self.index if is_forged else i), i, request)
            for i in indexes
        )

    def create_offer(self):
        checkpoint = CheckpointId(self.head._replace(index=99), bytes(32), 1)
        return CheckpointOffer(
            checkpoint, self.create_header(self.index, self.leader, checkpoint=checkpoint)
        )

    def send_message(self, message):
        packet, now = Packet(1, 1, self.head, 0, (message,)), self.worker._now
        self.worker.dispatch(lambda node: node.handle_packet(self.index, False, packet, now))


FORGERIES = [
    ("cannot certify", lambda f: f.create_entries(f.index, f.index)),
    ("valid signature", lambda f: f.create_entries(f.index, f.leader)),
    (
        "not the signed one",
        lambda f: f.create_entries(f.leader, f.leader, encode_vector(np.ones(6), 16)),
    ),
    (
        "valid signature",
        lambda f: TermCertificate(f.create_header(f.index, f.leader, next_term=f.term + 1)),
    ),
    ("valid signature", lambda f: ViewChanges(f.create_view_changes([f.leader], is_forged=True))),
    (
        "valid signature",
        lambda f: TermCertificate(None, f.create_view_changes(range(6), is_forged=True)),
    ),
    ("2 view changes", lambda f: TermCertificate(None, f.create_view_changes([0, 1, 1, 1]))),
    (
        "cannot follow",
        lambda f: TermCertificate(None, f.create_view_changes(range(6), skipped_count=6)),
    ),
    ("valid signature", lambda f: f.create_offer()),
    (
        "begins with the vote",
        lambda f: Submission(Push(f.head, (f.sign_for(f.leader, Vote(f.term, f.head, 0)),))),
    ),
]


@pytest.mark.parametrize(("error", "create_message"), FORGERIES)
def test_a_forgery_is_refused_and_changes_nothing(error, create_message):
    forger = Forger()
    with pytest.raises(ValueError, match=error):
        forger.send_message(create_message(forger))
    assert forger.get_state() == (forger.term, forger.head)
    forger.simulator.run_until_finished()
    assert_equal_weights(forger.simulator)


def test_a_notice_counts_only_with_its_signature():
    forger, notice = Forger(), Notice("lost_commits", 5)
    forger.send_message(Notices(tuple(forger.sign_for(index, notice) for index in range(6))))
    assert [finding.worker for finding in forger.worker.get_status().findings] == [forger.index]


@pytest.mark.parametrize(
    ("error", "fields"),
    [
        ("has the signed PlanSummary", {"plan": PlanSummary(round=5, position=1)}),
        ("has the rules version", {"rules_version": RULES_VERSION - 1}),
        ("has the rules version", {"rules_version": RULES_VERSION + 1}),
    ],
)
def test_a_signed_entry_of_other_rules_is_refused_and_changes_nothing(error, fields):
    forger = Forger()
    entry = Entry(forger.create_header(forger.leader, forger.leader, **fields))
    with pytest.raises(ValueError, match=error):
        forger.send_message(Entries((entry,)))
    assert forger.get_state() == (forger.term, forger.head)


def test_properly_signed_evidence_is_accepted():
    forger = Forger()
    forger.send_message(message := forger.create_entries(forger.leader, forger.leader))
    forger.send_message(TermCertificate(None, forger.create_view_changes(range(3))))
    assert forger.get_state() == (forger.term + 1, message.entries[0].id)
