"""Advances a ledger through the headers that a leader would create."""

from gradmesh.protocol import (
    TERMS_PER_VERSION,
    Amendment,
    CheckpointId,
    EntryId,
    Header,
    Member,
    Membership,
    ProtocolSettings,
    RoundSum,
    Site,
    create_mask,
    encode_mask,
    summarize_weights,
)
from gradmesh.protocol.progress.ledger import create_ledger
from gradmesh.protocol.progress.transitions import advance_ledger


class JobLog:
    """Each entry certifies the checkpoints that are `certification_delay` entries old."""

    certification_delay = 2
    checkpoint_size = 1000

    def __init__(self, worker_count=6, rounds=1000, **settings):
        factors = tuple(1 - position / rounds for position in range(rounds))
        self.settings = ProtocolSettings(rounds=rounds, **{"rate_factors": factors} | settings)
        members, self._amendments = [Member(i, "site") for i in range(worker_count)], {}
        self.membership = Membership([Site("site", ("site",))], members, self._amendments.get)
        self.ledger = create_ledger(self.settings, self.membership)
        self.head, self.updates, self.events = EntryId(), [], []

    @property
    def plan(self):
        return self.ledger.plan

    def summarize_weights(self):
        return summarize_weights(self.ledger, self.membership)

    def append_entry(self, round_sum=None):
        certified = tuple(
            CheckpointId(EntryId(1, item.index), b"%d" % item.index, self.checkpoint_size)
            for item in self.plan.checkpoints
            if not item.certified and item.index + self.certification_delay <= self.head.index + 1
        )
        term = self.membership.version * TERMS_PER_VERSION + 1
        header = Header(term, self.head, round_sum=round_sum, certified=certified)
        transition = advance_ledger(self.ledger, header, self.settings, self.membership)
        self.ledger, self.head = transition.ledger, EntryId(term, header.index)
        self.updates.append(transition.update)
        self.events += transition.events
        return transition.update

    def append_round(self, absent=(), **fields):
        if not self.plan.needs_gradients:
            return self.append_entry()
        indexes = self.membership.members.keys() - set(absent)
        fields = {"rate": 1 - self.plan.position / self.settings.rounds} | fields
        mask = encode_mask(create_mask(indexes))
        return self.append_entry(RoundSum(mask, len(indexes), **fields))

    def append_rounds(self, count, absent=(), **fields):
        for _ in range(count):
            self.append_round(absent, **fields)

    def finish_job(self, absent=()):
        while not self.plan.is_final:
            self.append_round(absent)
        return self.summarize_weights()

    def sign_amendment(self, action, index=0, **fields):
        version = self.membership.version + 1
        self._amendments[b"%d" % version] = Amendment(
            version, action, Member(index, "site"), **fields
        )
        self.membership.apply_amendments([b"%d" % version])

    def append_amendment(self, action, index=0, **fields):
        self.sign_amendment(action, index, **fields)
        return self.append_entry()
