"""The state machine of one worker. The worker process and the simulator both drive it.

After every event (`handle_*`, `finish_round`, `request_stop`, or reaching `deadline`), the driver:

1. performs the actions that `poll` returns;
2. calls `start_round`, runs the returned task on the solver, and passes the result to
   `finish_round`. Computation may overlap the commit and the exchange of the previous round.

It also passes each sync, and each message and round that it publishes, to `durability_monitor`.

`now` is monotonic time in seconds. Only differences between its values matter.
"""

import math

from gradmesh.protocol.actions import Action
from gradmesh.protocol.clock import AbsenceDetector
from gradmesh.protocol.commits import Publication
from gradmesh.protocol.completion import Completion
from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.control import ControlPlane
from gradmesh.protocol.durability import DurabilityMonitor
from gradmesh.protocol.exchange import Exchange
from gradmesh.protocol.generations import propose_generations
from gradmesh.protocol.heartbeats import Phase
from gradmesh.protocol.influence.guard import InfluenceGuard
from gradmesh.protocol.joining import JoinGate
from gradmesh.protocol.membership import Membership
from gradmesh.protocol.messages import Message
from gradmesh.protocol.reporting import create_status, get_reported_round
from gradmesh.protocol.rounds import RoundRunner, is_model_stale, set_position
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.settlement import find_unsettled_workers
from gradmesh.protocol.signatures import Signer
from gradmesh.protocol.state import WorkerState
from gradmesh.protocol.status import WorkerStatus
from gradmesh.protocol.steps import StepResult, StepTask

# A worker that cannot start a round commits the pushes it received after this part of a tick.
_IDLE_COMMIT_TICKS = 0.1
# A waiting worker polls after one round time, but no sooner than this part of a tick.
_MIN_POLL_TICKS = 0.005
_ROUND_TIME_SMOOTHING = 0.9
# A reply may wait for the next commit while rounds take less than this part of a tick.
_MAX_HELD_ROUND_TICKS = 0.75


class WorkerCore:
    """One start of one worker.

    Args:
        state: From `create_state` for an empty disk, else from `recover_state`.
        nonce: 64 random bits, fresh for every start.
    """

    guard_type = InfluenceGuard

    def __init__(
        self,
        settings: ProtocolSettings,
        membership: Membership,
        state: WorkerState,
        signer: Signer,
        nonce: int,
        now: float,
    ) -> None:
        self._context = WorkerContext(settings, membership, state, signer, nonce)
        self.durability_monitor = DurabilityMonitor(self._context)
        self._guard = self.guard_type(self._context)
        self._control = ControlPlane(self._context, self._guard)
        self._exchange = Exchange(self._context, self._control, self._guard)
        self._rounds = RoundRunner(self._context, self._exchange, self._guard)
        self._join_gate = JoinGate(self._context, self._control.replacements, now)
        self._completion = Completion(self._context, now)
        self._absence_detector = AbsenceDetector()
        self._has_uncommitted_round = False
        self._is_stopping = False
        self._joined_position = 0
        self._tick_deadline = now
        self._commit_deadline = math.inf
        self._poll_deadline = math.inf
        self._poll_delay = 0.0
        self._round_started_at = self._round_finished_at = now
        self._mean_round_seconds = self._context.limits.tick_seconds

    @property
    def deadline(self) -> float:
        """The time at which the driver must call `poll`, unless another event comes first."""
        return min(self._tick_deadline, self._commit_deadline, self._poll_deadline)

    @property
    def published(self) -> Publication | None:
        """The latest durable state. Its model is the job's result once its phase is FINISHED."""
        return self._context.commits.published

    @property
    def reported_round(self) -> int | None:
        """The round that clients may see, as in `get_status`. It can lag `published`."""
        return get_reported_round(self._context)

    @property
    def is_done(self) -> bool:
        """Whether the process should exit: it was stopped or removed, or the job is over."""
        context = self._context
        if not self._is_stopping or self._rounds.task or context.commits.is_in_flight:
            return False
        return context.phase == Phase.RECOVERING or not context.commits.is_commit_required

    def get_status(self, now: float) -> WorkerStatus:
        return create_status(self._context, self._guard.quarantined_workers, now)

    def find_unsettled_workers(self) -> set[int]:
        """Return the workers that a finished worker still needs, possibly including itself."""
        return (
            find_unsettled_workers(self._context)
            if self._context.state.progress.is_finished
            else set()
        )

    def get_trace(self) -> bytes:
        """Return this worker's input to `measure_applied_weights`."""
        return self._context.state.trace.encode_events()

    def measure_disagreement(self) -> float | None:
        """Return the relative distance to a model that was just pulled. It reads both models."""
        return self._context.mixer.measure_disagreement()

    def request_stop(self) -> None:
        """Finish the round in progress and commit it."""
        if not self._is_stopping:
            self._is_stopping = True
            self._context.commits.require_final_commit()

    def handle_amendments(self, signed_amendments: list[bytes]) -> None:
        """Apply an operator's amendments. Raise ValueError if a signature is invalid."""
        self._context.apply_amendments(signed_amendments)

    def handle_message(self, peer: int, message: Message, now: float) -> None:
        if not self._is_stopping:
            self._exchange.handle_message(peer, message, now, may_hold=self._is_commit_imminent)

    def handle_link_failure(self, peer: int, now: float) -> None:
        """Route around `peer` without waiting for a timeout, because a dial failed."""
        neighborhood = self._context.neighborhood
        if peer in neighborhood.links:
            neighborhood.note_failure(peer, now)
            neighborhood.update_neighbors(
                self._context.state.progress.position, now, is_forced=True
            )

    def handle_commit(self, now: float) -> None:
        """Publish the state in the last `Persist` action, which is now durable."""
        context = self._context
        released, published = context.delivery.finish_commit(), context.commits.finish()
        if published is None or not context.is_member:
            return
        context.publish_heartbeat(now)
        if published.audit_report:
            context.audit_table.publish(published.audit_report)
        is_pull_due = published.has_round and (
            context.phase == Phase.TRAINING
            or (self._is_averaging and self._completion.is_pull_useful(now))
        )
        if is_pull_due:
            self._poll_deadline = math.inf
        if is_pull_due and self._is_averaging:
            self._poll_delay = context.limits.tick_seconds * _IDLE_COMMIT_TICKS
        self._exchange.send_committed(released, now, is_pull_due=is_pull_due)

    def start_round(self, now: float) -> StepTask | None:
        """Return the next round's local steps, or None if the worker must not start one now."""
        if self._context.phase != Phase.TRAINING or not self._is_idle:
            return None
        task = None if self._control.extender.is_waiting else self._rounds.start(now)
        if task:
            self._poll_deadline = self._commit_deadline = math.inf
            self._round_started_at = now
        return task

    def finish_round(self, result: StepResult, now: float) -> None:
        """Take the result of the task from `start_round`. May raise `DivergenceError`."""
        task, self._rounds.task = self._rounds.task, None
        assert task is not None
        self._reset_poll_delay(now)
        # The worker is no longer training if it found its disk stale during the round.
        if self._context.phase == Phase.TRAINING:
            self._rounds.finish(task, result, now)
            self._has_uncommitted_round = True
            if self._is_stopping:
                self._context.commits.require_final_commit()

    def poll(self, now: float) -> list[Action]:
        """Run timers and phase changes, and return the actions that have accumulated."""
        context = self._context
        if not context.is_member:
            self.request_stop()
        is_tick_due = now >= self._tick_deadline
        if context.phase != Phase.RECOVERING:
            is_tick_due |= self._guard.run_checks(now, is_forced=is_tick_due)
        if is_tick_due:
            self._tick_deadline = now + context.limits.tick_seconds
            if not self._is_stopping:
                self._handle_tick(now)
        if self._rounds.task is None and not self._is_stopping:
            self._advance_phase(now)
        self._commit_if_due(now)
        self._poll_neighbors_if_due(now)
        actions, context.actions = context.actions, []
        return actions

    @property
    def _is_idle(self) -> bool:
        return not (self._rounds.task or self._has_uncommitted_round or self._is_stopping)

    @property
    def _is_commit_imminent(self) -> bool:
        context = self._context
        is_short = self._mean_round_seconds < _MAX_HELD_ROUND_TICKS * context.limits.tick_seconds
        return is_short and (not self._is_idle or context.commits.is_in_flight)

    @property
    def _is_averaging(self) -> bool:
        return self._context.phase in (Phase.AVERAGING, Phase.CONVERGED)

    def _handle_tick(self, now: float) -> None:
        context, state = self._context, self._context.state
        context.publish_heartbeat(now)
        context.check_tables(now)
        if context.phase != Phase.RECOVERING:
            self._control.resolver.reconcile_incarnations(now)
            self._control.resolver.send_lost_commits(now)
        if context.phase >= Phase.TRAINING:
            view = context.get_view(now)
            absences = self._absence_detector.measure_absences(
                context.heartbeats, view.clock, context.limits, now
            )
            limit = context.settings.generations.absence_rounds
            self._completion.handle_tick({i for i, a in absences.items() if a.rounds > limit}, now)
            generations = propose_generations(
                context.settings, state, absences, self._joined_position
            )
            self._control.generation_gate.budget.suspend_replaced_workers(now)
            if view.has_majority:
                self._control.generation_gate.start_generation(generations, now)
        self._exchange.handle_tick(now, is_pull=self._needs_pull(now))
        if state.progress.is_finished and self._completion.can_exit(now):
            self.request_stop()

    def _advance_phase(self, now: float) -> None:
        context, progress = self._context, self._context.state.progress
        if context.phase == Phase.RECOVERING and len(context.membership.members) == 1:
            context.leave_recovery()
        if context.phase == Phase.JOINING and self.published and self._join_gate.is_open(now):
            self._adopt_model(now)
            self._join_gate.catch_up(now)
            self._joined_position = progress.position
            context.phase = Phase.FINISHED if progress.is_finished else Phase.TRAINING
        if not Phase.TRAINING <= context.phase < Phase.FINISHED:
            return
        self._adopt_model(now)
        if progress.is_finished:
            return
        view, lead_rounds = context.get_view(now), context.limits.lead_rounds
        is_ahead = progress.position > view.clock + 2 * lead_rounds
        if is_ahead and view.has_quorum and self._is_view_current:
            # This side of a partition ran ahead. It trains on at the majority's position.
            set_position(context, view.clock + lead_rounds)
        self._control.extender.extend_if_disturbed(now)
        self._control.extender.withdraw_if_refused(now)
        if view.clock >= context.end_position:
            set_position(context, view.clock)
        if progress.position < context.end_position:
            context.phase = Phase.TRAINING
            if self._control.extender.is_waiting:
                self._average_pulled_models(now)
        else:
            self._advance_averaging(now)

    @property
    def _is_view_current(self) -> bool:
        """Whether the heartbeat table already has this worker on the clock."""
        return self.published is not None and self.published.phase >= Phase.TRAINING

    def _advance_averaging(self, now: float) -> None:
        context, completion = self._context, self._completion
        if context.phase == Phase.TRAINING:
            completion.start_averaging(now)
        self._average_pulled_models(now)
        is_stale = is_model_stale(context, context.get_view(now))
        if completion.can_finish(now) and not is_stale:
            self._finish_job(now)
        else:
            has_converged = completion.has_converged(now) and not is_stale
            context.phase = Phase.CONVERGED if has_converged else Phase.AVERAGING

    def _average_pulled_models(self, now: float) -> None:
        if self._context.mixer.pulled_models and not self._has_uncommitted_round:
            self._completion.run_averaging_round(self._guard, now)
            self._has_uncommitted_round = True

    def _adopt_model(self, now: float) -> None:
        model_round = self._context.state.progress.model_round
        if adopted := self._control.replacements.adopt_models(now):
            self._control.extender.note_missed_rounds(adopted.model_round - model_round)
            self._completion.restart(now)
            if adopted.is_final:
                self._control.extender.adopt_final_extension()
                self._finish_job(now)

    def _finish_job(self, now: float) -> None:
        context, progress = self._context, self._context.state.progress
        set_position(context, context.end_position)
        progress.is_finished = context.commits.is_checkpoint_required = True
        progress.missing_workers = self._completion.find_missing_workers(now)
        context.phase = Phase.FINISHED
        self._completion.note_finish(now)
        missing = list(progress.missing_workers)
        context.log("finished", f"missing workers: {missing}", is_warning=bool(missing))

    def _needs_pull(self, now: float) -> bool:
        context = self._context
        if context.phase in (Phase.JOINING, Phase.TRAINING):
            return self._rounds.task is None and is_model_stale(context, context.get_view(now))
        return self._is_averaging

    def _commit_if_due(self, now: float) -> None:
        context, commits = self._context, self._context.commits
        if commits.is_in_flight or context.phase == Phase.RECOVERING:
            self._commit_deadline = math.inf
            return
        if self._rounds.task is None and commits.has_changes:
            delay = _IDLE_COMMIT_TICKS * context.limits.tick_seconds
            self._commit_deadline = min(self._commit_deadline, now + delay)
        is_due = self._has_uncommitted_round or now >= self._commit_deadline
        if is_due or commits.is_urgent(context.phase):
            persist = commits.begin(context.phase, has_round=self._has_uncommitted_round)
            context.delivery.begin_commit()
            context.actions.append(persist)
            self._has_uncommitted_round, self._commit_deadline = False, math.inf

    def _reset_poll_delay(self, now: float) -> None:
        """The mean round time includes waits, so polls do not multiply under overload."""
        seconds = min(now - self._round_finished_at, self._context.limits.tick_seconds)
        weight = 1 - _ROUND_TIME_SMOOTHING
        self._mean_round_seconds += weight * (seconds - self._mean_round_seconds)
        self._poll_delay = max(now - self._round_started_at, self._mean_round_seconds)
        self._round_finished_at = now

    def _poll_neighbors_if_due(self, now: float) -> None:
        """While the worker waits, ask for news with a back-off, until ticks are as frequent."""
        context, tick_seconds = self._context, self._context.limits.tick_seconds
        if now >= self._poll_deadline and not self._is_stopping:
            self._exchange.answer_held_requests(now)
            self._exchange.send_next_requests(now, is_pull=self._needs_pull(now))
            self._poll_deadline, self._poll_delay = math.inf, 2 * self._poll_delay
        self._poll_delay = max(self._poll_delay, _MIN_POLL_TICKS * tick_seconds)
        is_waiting = self._is_idle and not context.commits.is_in_flight
        if is_waiting and context.phase != Phase.FINISHED and self._poll_delay < tick_seconds:
            self._poll_deadline = min(self._poll_deadline, now + self._poll_delay)
        else:
            self._poll_deadline = math.inf
