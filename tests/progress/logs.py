"""Advances a ledger through the headers that a leader would create."""

import numpy as np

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
from gradmesh.protocol.progress.ledger import StepUpdate, create_ledger
from gradmesh.protocol.progress.transitions import advance_ledger
from gradmesh.protocol.wire.masks import unpack_mask


class JobLog:
    """Each entry certifies the checkpoints that are `certification_delay` entries old."""

    certification_delay = 2
    checkpoint_size = 1000

    def __init__(self, worker_count=6, rounds=1000, label_rates=None, **settings):
        factors = tuple(1 - position / rounds for position in range(rounds))
        self.settings = ProtocolSettings(rounds=rounds, **{"rate_factors": factors} | settings)
        rates, self._amendments = label_rates or [None] * worker_count, {}
        members = [Member(i, "site", positive_rate=rate) for i, rate in enumerate(rates)]
        self.membership = Membership([Site("site", ("site",))], members, self._amendments.get)
        self.ledger = create_ledger(self.settings, self.membership)
        self.head, self.updates, self.events = EntryId(), [], []
        self._model_sums = [()]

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
        self.events += transition.events
        self.record_update(transition.update, round_sum)
        return transition.update

    def record_update(self, update, round_sum):
        self.updates.append(update)
        if isinstance(update, StepUpdate):
            self._model_sums.append((*self._model_sums[-1], round_sum))
        else:
            self._model_sums.append(
                self._model_sums[update.checkpoint.entry.index if update else -1]
            )

    def list_steps(self):
        """Return the sums that lead to the present model."""
        return self._model_sums[-1]

    def compute_shares(self):
        """Return each worker's part of the model's steps, relative to one that was never absent."""
        shares = np.zeros(self.membership.index_count)
        for item in self._model_sums[-1]:
            factors = unpack_mask(item.contributors, len(shares)).astype(float)
            for index, factor in [*item.weight_factors.items(), *item.clip_factors.items()]:
                factors[index] *= factor
            shares += item.rate * factors / item.weight
        return shares / sum(item.rate / item.weight for item in self._model_sums[-1])

    def append_round(self, absent=(), **fields):
        if not self.plan.needs_gradients:
            return self.append_entry()
        indexes = self.membership.members.keys() - set(absent)
        peak_rate = self.plan.overrides.get("training.learning_rate", 1)
        fields = {"rate": peak_rate * (1 - self.plan.position / self.settings.rounds)} | fields
        factors = {i: factor for i, factor in self.plan.weight_factors.items() if i in indexes}
        factors = fields.pop("weight_factors", factors)
        mask, weight = encode_mask(create_mask(indexes)), sum(factors.get(i, 1) for i in indexes)
        return self.append_entry(RoundSum(mask, weight, weight_factors=factors, **fields))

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
