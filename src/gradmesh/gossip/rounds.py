"""Training rounds, and their pacing by the cluster clock.

On a link into the core, a pull or a push also makes up for the preceding rounds that had none. A
slow link would otherwise multiply the delay with which the core sees its own steps, and the job
would oscillate. Larger transfers would lower the effective node count within the core, and make a
chain of relays unstable.
"""

import math
from typing import NamedTuple

from gradmesh.errors import DivergenceError
from gradmesh.gossip import tracking
from gradmesh.gossip.clock import ClusterView, compute_snapshot_index
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.exchange import Exchange
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.mixing import compound_fraction
from gradmesh.gossip.refinement import (
    RefinementGate,
    compute_schedule_round,
    is_refinement_round,
)
from gradmesh.gossip.route_plan import LONE_CORE_DAMPING
from gradmesh.gossip.steps import StepResult, StepTask
from gradmesh.gossip.trace import Operation
from gradmesh.gossip.warmup import LedgerWarmup
from gradmesh.kernels.shares import MAX_SHARE_VALUE

# A worker waits after this many rounds without a message from any peer.
_MAX_ISOLATED_ROUNDS = 4
_MAX_CONSECUTIVE_DISCARDS = 50
_LOSS_SMOOTHING = 0.95
_SNAPSHOT_TIMEOUT_PERIODS = 5


class RunningTask(NamedTuple):
    """The scalars of a `StepTask`. Its vectors' memory is free as soon as the solver returns."""

    position: int
    schedule_round: int
    direction_scale: float


class RoundRunner:
    """Starts and finishes rounds in the training phase.

    Attributes:
        task: The local steps in progress.
    """

    def __init__(self, context: WorkerContext, exchange: Exchange, guard: InfluenceGuard) -> None:
        self._context = context
        self._exchange = exchange
        self._scaler = tracking.DirectionScaler()
        self._warmup = LedgerWarmup(context)
        self._refinement_gate = RefinementGate(context)
        self._corrections = tracking.CorrectionSource(context.state)
        self._guard = guard
        self._is_model_recent = False
        self._stale_since = math.inf
        self._discard_count = 0
        # No pull precedes the first round.
        self._rounds_since_pull, self._rounds_since_push = -1, 0
        self._mixed_position = context.state.progress.position
        self.task: RunningTask | None = None
        tracking.replace_stale_gradient(context.state, context.settings)

    def start_round(self, now: float) -> StepTask | None:
        """Mix the pulled models and return the local steps, or return None to wait."""
        # A round that has waited uses the current balance, because the share has arrived by then.
        correction = self._corrections.take_correction()
        context, state = self._context, self._context.state
        view = context.get_view(now)
        is_isolated = context.isolated_round_count >= _MAX_ISOLATED_ROUNDS
        if is_isolated and len(context.membership.members) > 1:
            return None
        if state.progress.position >= view.clock + context.limits.lead_rounds:
            return None
        is_stale = is_model_stale(context, view)
        self._stale_since = min(self._stale_since, now) if is_stale else math.inf
        if is_stale and now - self._stale_since < context.limits.tick_seconds:
            # A pull is cheaper than a round spent on a model that is about to be replaced.
            return None
        position = min(max(state.progress.position, view.clock), context.end_position - 1)
        round_index = max(0, position - state.progress.extension_rounds)
        is_refinement = is_refinement_round(context.settings, round_index)
        if is_refinement and not self._refinement_gate.is_open(now):
            return None
        # Without a majority in view, a model looks recent however many rounds it has missed.
        self._is_model_recent = view.has_majority and not is_stale
        context.isolated_round_count += 1
        weights = self._compute_mixing_weights(position)
        for peer, weight in weights.items():
            model_round = context.mixer.pulled_models[peer].model_round
            state.trace.add_event(Operation.PULL, peer, model_round, weight)
        self._refinement_gate.note_round_start(now, is_refinement=is_refinement)
        task = StepTask(
            context.mixer.mix_models(weights, context.commits.take_exact_model()),
            tracking.compute_correction(state) if correction is None else correction,
            compute_schedule_round(context.settings, round_index),
            state.progress.step_index,
            context.commits.is_compaction_due,
            self._update_direction_scale() * self._warmup.start_round(now),
            include_sensitivity=self._guard.is_enabled and self._guard.allowances.start_round(),
            label_shift=self._guard.label_shift,
            support=state.ledger.support,
            is_refinement=is_refinement,
        )
        if self._guard.is_enabled:
            self._guard.pulls.start_steps(task.model)
        self.task = RunningTask(position, task.schedule_round, task.direction_scale)
        state.trace.add_event(
            Operation.STEP, correction is not None, round_index, task.direction_scale
        )
        return task

    def finish_round(self, task: RunningTask, result: StepResult, now: float) -> None:
        """Advance the clock, take the new model and gradient, and log this round's push."""
        context, state, progress = self._context, self._context.state, self._context.state.progress
        view = context.get_view(now)
        set_position(context, max(task.position + 1, view.clock))
        progress.step_index += result.step_count
        self._refinement_gate.note_round_end(now)
        if result.solver_state is not None:
            state.solver_state = result.solver_state
            context.commits.is_checkpoint_required = True
        if not tracking.update_gradient(state, result, context.settings.tracking):
            self._discard_result(task)
            return
        self._discard_count = 0
        if self._warmup.is_step_measurable:
            self._guard.pulls.finish_steps(result.model, task.direction_scale)
        context.commits.update_model(result.model)
        loss_decay = _LOSS_SMOOTHING if progress.loss else 0.0
        progress.loss = loss_decay * progress.loss + (1 - loss_decay) * float(result.loss)
        if view.has_majority and self._is_model_recent:
            progress.model_round = max(progress.model_round, task.position + 1)
        smoothing = tracking.compute_smoothing(context.settings.tracking, result.step_count)
        state.trace.add_event(Operation.PUBLISH, 0, progress.model_round, 1 - smoothing)
        if result.label_sensitivity is not None:
            self._guard.allowances.set_own_sensitivity(result.label_sensitivity)
        self._push_share(self._guard.limit_own_gradient(smoothing), now)

    @property
    def _compensates_delays(self) -> bool:
        """Whether the job has too few rounds to leave that to the tracker.

        A pull then also makes up for skipped rounds, so that a slow worker's model has no more
        weight than another, and the steps include the share in flight. It is off in other jobs,
        whose learning rates and influence limits were tuned without it: journal/long-rounds.md.
        """
        context = self._context
        return bool(context.settings.refinement_rounds) and context.neighborhood.router.is_in_core

    def _compute_mixing_weights(self, position: int) -> dict[int, float]:
        mixer, router = self._context.mixer, self._context.neighborhood.router
        self._rounds_since_pull += 1
        if not mixer.pulled_models:
            return {}
        round_count, self._rounds_since_pull = self._rounds_since_pull, 0
        if self._compensates_delays:
            round_count, self._mixed_position = position - self._mixed_position, position
        elif not all(map(router.is_link_into_core, mixer.pulled_models)):
            round_count = 1
        return mixer.compute_weights(self._guard.limit_pull, round_count)

    def _update_direction_scale(self) -> float:
        neighborhood = self._context.neighborhood
        router, weight = neighborhood.router, tracking.get_push_sum_weight(self._context.state)
        # The plan does not know that the rest of the core is unreachable.
        is_alone = router.is_in_core and router.dialable_peers and not neighborhood.neighbors
        relayed_count = LONE_CORE_DAMPING * weight if is_alone else router.relayed_count
        return float(self._scaler.update_scale(weight, relayed_count))

    def _push_share(self, push_factor: float, now: float) -> None:
        context, config = self._context, self._context.settings.tracking
        peer = self._exchange.select_push_target(now)
        is_withheld = context.is_awaiting_own_reset
        # A worker without neighbors is the core, so the others' pushes bring the sum to it.
        is_mixing = peer is not None or not context.neighborhood.neighbors
        if is_mixing and self._is_model_recent and not is_withheld:
            self._warmup.count_push()
        if peer is None or push_factor <= 0 or is_withheld:
            self._rounds_since_push += 1
            return
        is_into_core = context.neighborhood.router.is_link_into_core(peer)
        if is_into_core and push_factor == 1 and self._rounds_since_push:
            fraction = compound_fraction(config.push_fraction, 1 + self._rounds_since_push)
            push_factor = fraction / config.push_fraction
        self._rounds_since_push = 0
        share = tracking.compute_share(context.state, config, push_factor)
        if self._compensates_delays:
            self._corrections.save_correction()
        context.delivery.log_push(peer, share, push_factor)

    def _discard_result(self, task: RunningTask) -> None:
        self._discard_count += 1
        problem = f"a non-finite value or a gradient above {MAX_SHARE_VALUE:.0f}"
        if self._discard_count >= _MAX_CONSECUTIVE_DISCARDS:
            raise DivergenceError(
                f"{self._discard_count} consecutive rounds gave {problem}; lower "
                "training.learning_rate, or scale the features with data.standardize"
            )
        message = f"round {task.schedule_round + 1} gave {problem} and was discarded"
        self._context.log_event("discarded_round", message, is_warning=True)


def is_model_stale(context: WorkerContext, view: ClusterView) -> bool:
    missed_rounds = view.recent_model_round - context.state.progress.model_round
    return missed_rounds > context.limits.stale_rounds


def set_position(context: WorkerContext, position: int) -> None:
    """Move on the cluster clock, and take the audit snapshot that is due there."""
    progress, end_position = context.state.progress, context.end_position
    progress.position = min(position, end_position)
    progress.round = max(progress.round, min(progress.position, context.settings.published_rounds))
    period, snapshot = context.limits.audit_rounds, context.state.ledger.accounts.snapshot
    # A slow worker needs several periods to publish its term, so a snapshot gets time to settle.
    is_due = (
        progress.position == end_position
        or snapshot is None
        or context.audit_table.is_settled(snapshot.index, progress.position - snapshot.position)
        or progress.position >= snapshot.position + _SNAPSHOT_TIMEOUT_PERIODS * period
    )
    if is_due and context.can_take_snapshot:
        index = compute_snapshot_index(progress.position, end_position, context.limits)
        context.delivery.join_snapshot(index)
