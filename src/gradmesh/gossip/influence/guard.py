"""The points at which the rest of the protocol consults the defence."""

from collections import Counter

import numpy as np

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.gossip.accounts import Incident, IncidentRecorded, find_unexplained_alarms
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.allowances import AllowanceTable
from gradmesh.gossip.influence.bulletins import BulletinBoard
from gradmesh.gossip.influence.challenges import ChallengeExchange
from gradmesh.gossip.influence.declarations import NEW_GENERATION_ROUNDS, DeclarationMonitor
from gradmesh.gossip.influence.flow_limits import MAX_LINK_LOAD, MIN_WEIGHT, FlowLimiter
from gradmesh.gossip.influence.hidden_outflow import CorrectionDamper
from gradmesh.gossip.influence.pull_limits import PullLimiter
from gradmesh.gossip.influence.quarantine import Quarantine
from gradmesh.gossip.influence.scale import Projection
from gradmesh.gossip.influence.statement_checker import StatementChecker
from gradmesh.gossip.influence.throttle import OutflowThrottle
from gradmesh.gossip.messages import BulletinKind, Header
from gradmesh.gossip.online_audit import Expectation, FailedSnapshot
from gradmesh.gossip.tags import TagKind
from gradmesh.kernels.scores import project_share
from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.kernels.vectors import summarize_vector
from gradmesh.protocol import LIMITED_WEIGHT, THROTTLE_REASON, AccusationReason

_UPDATE_INTERVAL_ROUNDS = 8
_ACCUSATION_DELAY_ROUNDS = 24
_SUSTAINED_LIMIT_ROUNDS = 150


class InfluenceGuard:
    """Limits pushes and pulls, checks audit terms and statements, and counts accusations.

    If the defence is off, every method allows everything, and only the online audit runs.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._board = BulletinBoard(context.index)
        self.pulls = PullLimiter(context)
        self.allowances = AllowanceTable(context)
        self._flows = FlowLimiter(context.index, self.allowances)
        self._quarantine = Quarantine(context, self._board)
        self._declarations = DeclarationMonitor(
            context, self._flows, self.allowances, self._quarantine
        )
        self._throttle = OutflowThrottle(
            context, self.allowances, self._quarantine, self._declarations.measure_excess
        )
        self._statements = StatementChecker(
            context, self._board, self._quarantine, self._declarations.measure_excess
        )
        self._challenges = ChallengeExchange(context)
        self._damper = CorrectionDamper(context)
        self._updated_at_position = -_UPDATE_INTERVAL_ROUNDS
        self._projection_seed = context.tagger.create_tag(TagKind.PROJECTION, context.nonce)
        self._limited_round_count = 0
        # The rounds that this process has computed, by generation number.
        self._own_round_counts: Counter[int] = Counter()
        self._audit_revision = 0
        self.label_shift = self._quarantine_shift = 0.0

    @property
    def is_enabled(self) -> bool:
        """The defence needs a cluster of which 5% is at least one worker."""
        context = self._context
        return context.settings.influence.enabled and context.limits.tolerated_count > 0

    @property
    def quarantined_workers(self) -> dict[int, AccusationReason]:
        return self._quarantine.reasons

    def run_checks(self, now: float, *, is_forced: bool) -> bool:
        """Check new audit terms and accusations. Return whether a reset may have become due."""
        context, position = self._context, self._context.state.progress.position
        if context.state.ledger.term_vectors.is_enabled:
            self._challenges.sampler.offer_balance()
        has_new_terms = self._audit_revision != context.audit_table.revision
        # The position stands still after the last round, while the last snapshot completes.
        is_due = is_forced or (has_new_terms and position == context.end_position)
        if abs(position - self._updated_at_position) < _UPDATE_INTERVAL_ROUNDS and not is_due:
            return False
        self._updated_at_position = position
        self._audit_revision = context.audit_table.revision
        failure = self._check_audit(now) if has_new_terms or is_forced else None
        context.state.ledger.term_vectors.is_enabled = self.is_enabled
        if not self.is_enabled:
            context.state.progress.correction_factor, self.label_shift = 1.0, 0.0
            return failure is not None
        if failure:
            self._statements.demand_statements(failure, now)
        self._declarations.update_overdue_workers()
        if has_new_terms:
            self._declarations.check_declarations(now)
        if has_new_terms or is_forced:
            self.pulls.read_terms(now)
        if is_forced:
            self._flows.forget_links(position)
            self._declarations.join_missed_snapshot(now)
            self._declarations.accuse_silent_workers(now)
        while context.proven_liars:
            self._quarantine.accuse_worker(context.proven_liars.pop(), "protocol_violation")
        self._statements.exchange_statements(now)
        self._throttle.read_terms(now)
        self._check_hidden_outflow(now)
        quarantined = self._quarantine.process_accusations()
        for worker in sorted(quarantined):
            self._record_quarantine(worker)
            self._damper.note_quarantine()
        if has_new_terms or is_forced or quarantined:
            scale = self._flows.scale
            self._quarantine_shift = self._throttle.compute_label_shift(scale) if scale else 0.0
        self.label_shift = self._damper.adjust_label_shift(self._quarantine_shift)
        return bool(failure or quarantined)

    def add_bulletins(self, header: Header, peer: int) -> None:
        if self.is_enabled:
            header.bulletins = self._board.create_gossip(peer)
            header.label_sensitivity = self.allowances.own_report

    def receive_bulletins(self, header: Header, peer: int) -> None:
        if not (header.bulletins and self.is_enabled):
            return
        if header.label_sensitivity:
            self.allowances.add_report(peer, header.label_sensitivity)
        for bulletin in self._board.receive_gossip(self._context.signer, peer, header.bulletins):
            try:
                if bulletin.kind == BulletinKind.ACCUSATIONS:
                    self._quarantine.receive_bulletin(bulletin)
                else:
                    self._statements.receive_bulletin(bulletin)
            except ValueError:
                self._quarantine.accuse_worker(bulletin.author, "protocol_violation")

    def accepts_gossip_from(self, peer: int) -> bool:
        """A throttled worker is excluded, but its terms must still reach its receivers."""
        return not self._context.is_excluded(peer) or peer in self._quarantine.throttled_workers

    def can_push_to(self, peer: int) -> bool:
        """Return whether `peer` accounts for its flows, so that a discarded share would show."""
        return not self.is_enabled or (
            self._is_accountable(peer) and not self._declarations.headrooms.is_exceeded(peer)
        )

    def select_accepted_fraction(self, peer: int, share: Buffer) -> int:
        """Return how much of a share to accept, out of `WHOLE_FRACTION`."""
        if not self.is_enabled:
            return WHOLE_FRACTION
        context, ledger = self._context, self._context.state.ledger
        values = ledger.sketch_share(share).convert_values()
        own_values, projection = ledger.balance_sketch.convert_values(), values[:-1]
        own_weight = 1 + float(own_values[-1])
        # True weights are positive, and sum to the number of members.
        if not MIN_WEIGHT <= own_weight + values[-1] <= len(context.membership.members) + 1:
            return 0
        fraction = self._limit_inflow(own_values[:-1], projection)
        headrooms = self._declarations.headrooms
        if peer in self._quarantine.throttled_workers and not self._statements.is_refused(peer):
            scale = self._flows.scale
            fraction = self._throttle.limit_share(peer, projection, scale, fraction) if scale else 0
        elif self._is_accountable(peer):
            fraction = min(fraction, headrooms.limit_share(peer, projection))
        else:
            return 0
        # The own weight is lowest just before a large share arrives, so it cannot be the only term.
        load = max(own_weight, context.neighborhood.router.load)
        # After a failed audit, the forger may not have been identified yet.
        if self._declarations.is_generation_new and ledger.generation.cause != "audit":
            load = MAX_LINK_LOAD
        size, position = len(context.state.smoothed_gradient), context.state.progress.position
        views = np.array((projection, project_share(share, size, self._projection_seed)))
        fraction = self._flows.limit_link(peer, views, position, load, fraction)
        headrooms.add_flow(peer, projection, fraction)
        return int(WHOLE_FRACTION * fraction)

    def limit_own_gradient(self, smoothing: float) -> float:
        """Clip the smoothed gradient in place. Return the factor for this round's push fraction."""
        context, state = self._context, self._context.state
        if not self.is_enabled:
            return 1.0
        self._own_round_counts[state.ledger.generation.number] += 1
        smoothed_gradient = state.smoothed_gradient[: len(state.model)]
        gradient = summarize_vector(smoothed_gradient).projection
        factor = self._flows.limit_gradient(gradient)
        config = context.settings.tracking
        if factor < 1:
            smoothed_gradient *= factor
        if factor < 1 or state.effective_weight < 1:
            self._update_effective_weight(gradient, factor, smoothing)
        is_limited = state.effective_weight < LIMITED_WEIGHT
        self._limited_round_count = self._limited_round_count + 1 if is_limited else 0
        if self._limited_round_count == _SUSTAINED_LIMIT_ROUNDS:
            message = f"this worker's data counts with weight {state.effective_weight:.2f}"
            context.log_event(
                "limited", f"{message}; see `gradmesh members allow`", is_warning=True
            )
        outflow = -state.ledger.balance_sketch.convert_values()[:-1]
        share = config.push_fraction * (factor * gradient - outflow)
        return self._flows.limit_outflow(outflow, share)

    def limit_pull(self, peer: int, model: FloatVector) -> float:
        """Return the factor for the mixing weight of `peer`'s model."""
        if not self.is_enabled:
            return 1.0
        return 0.0 if self._context.is_excluded(peer) else self.pulls.limit_pull(peer, model)

    def _limit_inflow(self, balance: Projection, share: Projection) -> float:
        """Keep the net outflow within its limit, also if the pending pushes are refunded."""
        outflow, change = -balance, -share
        fraction = self._flows.limit_outflow(outflow, change)
        if pending := self._context.state.ledger.pending_sketches:
            for sketch in pending.values():
                outflow -= sketch.convert_values()[:-1]
            fraction = min(fraction, self._flows.limit_outflow(outflow, change))
        return fraction

    def _update_effective_weight(
        self, gradient: Projection, factor: float, smoothing: float
    ) -> None:
        """Compare the smoothed `gradient`, clipped by `factor`, with its unclipped average."""
        state = self._context.state
        unclipped = gradient + smoothing * state.clipped_projection
        state.clipped_projection = unclipped - factor * gradient
        kept_norm = max(factor * float(np.linalg.norm(gradient)), 1e-30)
        removed_norm = float(np.linalg.norm(state.clipped_projection))
        state.effective_weight = kept_norm / (kept_norm + removed_norm)

    def _check_audit(self, now: float) -> FailedSnapshot | None:
        context, snapshot = self._context, self._context.state.ledger.accounts.snapshot
        expectation = Expectation(
            context.membership.version,
            context.state.ledger.generation.number,
            self._declarations.find_audited_workers(now),
            self._quarantine.fully_quarantined_workers,
            self._declarations.max_outflow_norm,
            lambda ratio: self.is_enabled and self._statements.is_inspection_due(ratio, now),
            context.limits.tolerated_count,
            context.state.progress.position - snapshot.position if snapshot else 0,
        )
        failure = context.audit_table.check_snapshot(context.heartbeats, expectation, now)
        if failure and failure.is_alarm:
            context.state.ledger.record_entry(
                IncidentRecorded(Incident("audit", failure.generation))
            )
            message = f"trackers and gradients of generation {failure.generation} have unequal sums"
            context.log_event("audit_alarm", message, is_warning=True)
        return failure

    def _check_hidden_outflow(self, now: float) -> None:
        collected = self._challenges.exchange_responses(self._quarantine.reasons, now)
        if scale := self._flows.scale:
            for responses in collected:
                self._damper.update_factor(responses, scale, now)
            self._damper.check_own_balance(scale, self._projection_seed)

    def _is_accountable(self, peer: int) -> bool:
        context = self._context
        generation = context.state.ledger.generation
        # A reset spreads faster than the accusations that caused it. The delay counts own rounds,
        # because the position of a worker that was behind jumps to the clock.
        is_recent = self._own_round_counts[generation.number] < _ACCUSATION_DELAY_ROUNDS
        if is_recent and generation.worker == peer and generation.cause == "quarantine":
            return False
        # If the forger took part until the statements identify it, a second reset would be due.
        # Near the end of a job, the tracker needs all remaining rounds to mix.
        if generation.cause == "audit" and self._declarations.age_rounds < _ACCUSATION_DELAY_ROUNDS:
            remaining_rounds = context.end_position - context.state.progress.position
            if 2 * remaining_rounds > context.settings.settling_rounds:
                return False
        if peer in self._declarations.overdue_workers or self._statements.is_refused(peer):
            return False
        return not context.is_excluded(peer)

    def _record_quarantine(self, worker: int) -> None:
        context, ledger = self._context, self._context.state.ledger
        reason = self._quarantine.reasons[worker]
        context.log_event("quarantine", f"worker {worker}: {reason}", is_warning=True)
        links = (ledger.accounts.outbound.get(worker), ledger.accounts.inbound.get(worker))
        generation = max((link.generation for link in links if link), default=-1)
        if reason == THROTTLE_REASON:
            # A push to it never comes back, and in a new generation that is a whole gradient.
            is_new = self._own_round_counts[ledger.generation.number] < NEW_GENERATION_ROUNDS
            generation = links[0].generation if links[0] and is_new else -1
            if self._throttle.is_reset_needed():
                generation = ledger.generation.number
        else:
            # Its term alone can fail the audit of a generation in which it exchanged no mass.
            generation = max([generation, *find_unexplained_alarms(ledger.accounts.incidents)])
        if context.index in self._quarantine.reasons:
            # This worker cannot start a reset, so it must not wait for one.
            generation = -1
        ledger.record_entry(IncidentRecorded(Incident("quarantine", generation, worker, reason)))
