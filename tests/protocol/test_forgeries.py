"""A worker refuses versions, terms and final certificates that lack their signatures."""

import pytest
from msgspec.structs import replace

from gradmesh.protocol import Entry, Push
from gradmesh.protocol.exchange.relay import Relay
from gradmesh.protocol.exchange.versions import Delta, EncodedVersion, encode_version
from gradmesh.protocol.membership.certificates import (
    Complaint,
    FinalCertificate,
    FinishNotice,
    TermCertificate,
)
from gradmesh.protocol.messages import LinkState, Message
from gradmesh.protocol.signatures import sign_struct
from gradmesh.simulation.signer import KeyedHashSigner
from tests.protocol.cluster import (
    assert_equal_weights,
    create_simulator,
    find_leader,
    get_term,
    list_events,
    run_to_position,
)


class Forger:
    """Sends to a follower, as another follower."""

    def __init__(self):
        self.simulator = create_simulator("flat", 50)
        run_to_position(self.simulator, 5)
        self.leader = find_leader(self.simulator)
        self.index, self.victim = (self.leader + 1) % 6, (self.leader + 2) % 6
        self.core = self.simulator.workers[self.victim].core
        self.term, self.version = get_term(self.core), self.core.relay.version

    def sign(self, statement, index=None):
        return sign_struct(KeyedHashSigner(self.index if index is None else index), statement)

    def create_header(self, signer=None, **changes):
        parent = self.core.relay.received_id
        header = replace(self.version.header, number=parent.number + 1, parent=parent, **changes)
        return self.sign(header, signer)

    def create_complaints(self, indexes, signer=None, skipped_count=0):
        complaints = (Complaint(i, self.term, self.term + 1 + skipped_count) for i in indexes)
        return tuple(self.sign(c, c.index if signer is None else signer) for c in complaints)

    def create_final(self, indexes, signer=None, is_proposal=True):
        header = self.create_header(self.leader, is_proposal=is_proposal)
        entries = (Entry(index, self.term, header.id, 0, 0, None) for index in indexes)
        signed = (self.sign(e, e.index if signer is None else signer) for e in entries)
        return FinalCertificate(header, tuple(signed))

    def create_push(self, indexes, share=None):
        entries = (Entry(i, self.term, self.version.id, 0, 0, None, self.victim) for i in indexes)
        return Push(tuple(entries), share, sequence=1)

    def send(self, **attachments):
        state = LinkState(self.term, subtree=b"\1")
        message = Message(1, 1, 0, state, self.version.id, **attachments)
        worker = self.simulator.workers[self.victim]
        worker.dispatch(lambda core: core.handle_message(self.index, False, message, worker._now))


def end_term(complaints):
    return {"certificate": TermCertificate(None, complaints)}


FORGERIES = [
    ("not signed by", lambda f: {"version": EncodedVersion(f.create_header(), Delta())}),
    ("not signed by", lambda f: {"certificate": TermCertificate(f.create_header(next_term=3))}),
    ("no valid signature", lambda f: {"complaints": f.create_complaints([f.leader], f.index)}),
    ("no valid signature", lambda f: end_term(f.create_complaints(range(6), f.index))),
    ("2 complaints do not end", lambda f: end_term(f.create_complaints([0, 1, 1, 1]))),
    ("cannot follow", lambda f: end_term(f.create_complaints(range(6), skipped_count=6))),
    ("that it has finished", lambda f: {"notices": (f.sign(FinishNotice(f.leader)),)}),
    ("no quorum", lambda f: {"final": f.create_final([1, 2, 3, 3])}),
    ("no quorum", lambda f: {"final": f.create_final(range(6), f.index)}),
    ("no quorum", lambda f: {"final": f.create_final(range(6), is_proposal=False)}),
    ("begins with the entry", lambda f: {"push": f.create_push([f.leader])}),
    ("of no member", lambda f: {"push": f.create_push([f.index, 6])}),
    ("does not encode", lambda f: {"push": f.create_push([f.index], b"\x10short")}),
]


@pytest.mark.parametrize(("error", "create_attachments"), FORGERIES)
def test_a_forgery_is_refused_and_changes_nothing(error, create_attachments):
    forger = Forger()
    with pytest.raises(ValueError, match=error):
        forger.send(**create_attachments(forger))
    assert get_term(forger.core) == forger.term and not forger.core.control.completion.final
    forger.simulator.run_until_finished()
    assert_equal_weights(forger.simulator)


def test_properly_signed_evidence_is_accepted():
    forger = Forger()
    forger.send(final=forger.create_final(range(4)), **end_term(forger.create_complaints(range(3))))
    assert get_term(forger.core) == forger.term + 1 and forger.core.control.completion.final


def test_a_version_that_a_relay_has_altered_is_not_installed():
    forger = Forger()
    header = forger.create_header(forger.leader, digest=bytes(32))
    forger.send(version=EncodedVersion(header, Delta()))
    forger.simulator.run_until_finished()
    assert "does not have the digest" in list_events(forger.simulator, "invalid_version")[0]
    assert forger.simulator.audit().passed


def test_a_peer_cannot_keep_a_worker_busy_with_altered_versions():
    forger = Forger()
    for _ in range(3):
        header = forger.create_header(forger.leader, digest=bytes(32))
        forger.send(version=EncodedVersion(header, Delta()))
        forger.simulator.step()
    assert len(list_events(forger.simulator, "invalid_version")) == 1


def test_a_final_certificate_that_overtakes_two_versions_blames_no_relay():
    simulator, versions, logs = create_simulator("flat", 50), {}, []
    run_to_position(simulator, 5)
    while len(versions) < 3:
        simulator.step()
        version = simulator.workers[0].core.relay.version
        versions[version.id] = version
    first, second, third = versions.values()
    relay = Relay(first, lambda _: None, logs.append)
    for version in (second, third):
        assert relay.receive_version(encode_version(version, version.header.parent), 1)
    decoding = relay.poll()
    relay.require_digest(third.header.digest)
    assert relay.receive_version(encode_version(third, second.id), 1)
    while decoding:
        decoding.finish(decoding.run(), 0.0)
        decoding = relay.poll()
    assert (logs, relay.received_id) == ([], first.id)
    assert relay.is_needed(third.header, 1)
