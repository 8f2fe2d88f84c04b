"""The state machine of one worker. The worker process and the simulator both drive it.

After every event (`handle_*`, `finish_round`, `request_stop`, or reaching `deadline`), the driver:

1. performs the actions that `poll` returns;
2. calls `start_round`, runs the returned task on the solver, and passes the result to
   `finish_round`. Computation may overlap the commit and the exchange of the previous round.

It also passes each sync, and each message and round that it publishes, to `durability_monitor`.

`now` is monotonic time in seconds. Only differences between its values matter.
"""

import math

from gradmesh.gossip.actions import Action
from gradmesh.gossip.commits import Publication
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.control import ControlPlane
from gradmesh.gossip.durability import DurabilityMonitor
from gradmesh.gossip.exchange import Exchange
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.messages import Message
from gradmesh.gossip.phases import PhaseController
from gradmesh.gossip.poll_timer import PollTimer
from gradmesh.gossip.reporting import create_status, get_reported_round
from gradmesh.gossip.rounds import RoundRunner, is_model_stale
from gradmesh.gossip.settlement import find_unsettled_workers
from gradmesh.gossip.state import WorkerState
from gradmesh.gossip.steps import StepResult, StepTask
from gradmesh.gossip.tracking import scan_result
from gradmesh.protocol import Membership, ProtocolSettings, Signer, WorkerStatus

# A worker that cannot start a round commits the pushes it received after this part of a tick.
_IDLE_COMMIT_TICKS = 0.1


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
        self._phases = PhaseController(self._context, self._control, self._guard, now)
        self._poll_timer = PollTimer(self._context, now)
        self._is_stopping = False
        self._tick_deadline = now
        self._commit_deadline = math.inf

    @property
    def deadline(self) -> float:
        """The time at which the driver must call `poll`, unless another event comes first."""
        return min(self._tick_deadline, self._commit_deadline, self._poll_timer.deadline)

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
        released, published = context.delivery.finish_commit(), context.commits.finish_commit()
        if published is None or not context.is_member:
            return
        context.publish_heartbeat(now)
        if published.audit_term:
            context.audit_table.publish_term(published.audit_term)
        is_pull_due = published.has_round and (
            context.phase == Phase.TRAINING
            or (context.is_averaging and self._phases.completion.is_pull_useful(now))
        )
        if is_pull_due:
            self._poll_timer.note_pull(is_averaging=context.is_averaging)
        self._exchange.send_committed(released, now, is_pull_due=is_pull_due)

    def start_round(self, now: float) -> StepTask | None:
        """Return the next round's local steps, or None if the worker must not start one now."""
        if self._context.phase != Phase.TRAINING or not self._is_idle:
            return None
        if self._phases.is_round_delayed(now):
            return None
        task = self._rounds.start_round(now)
        if task:
            self._commit_deadline = math.inf
            self._poll_timer.note_round_start(now)
        return task

    def finish_round(self, result: StepResult, now: float) -> None:
        """Take the result of the task from `start_round`. May raise `DivergenceError`."""
        task, self._rounds.task = self._rounds.task, None
        assert task is not None
        self._poll_timer.note_round_end(now)
        # The worker is no longer training if it found its disk stale during the round.
        if self._context.phase == Phase.TRAINING:
            self._rounds.finish_round(task, result, now)
            self._context.has_uncommitted_round = True
            if self._is_stopping:
                self._context.commits.require_final_commit()
        else:
            # The result's memory is reused, so the support must cover it.
            scan_result(self._context.state, result)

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
            self._phases.advance_phase(now)
        self._commit_if_due(now)
        self._poll_neighbors_if_due(now)
        actions, context.actions = context.actions, []
        return actions

    @property
    def _is_idle(self) -> bool:
        return not (self._rounds.task or self._context.has_uncommitted_round or self._is_stopping)

    @property
    def _is_commit_imminent(self) -> bool:
        is_busy = not self._is_idle or self._context.commits.is_in_flight
        return is_busy and self._poll_timer.are_rounds_short

    def _handle_tick(self, now: float) -> None:
        context, state = self._context, self._context.state
        context.publish_heartbeat(now)
        context.check_tables(now)
        if context.phase != Phase.RECOVERING:
            self._control.resolver.reconcile_incarnations(now)
            self._control.resolver.send_lost_commits(now)
        if context.phase >= Phase.TRAINING:
            self._phases.handle_tick(now)
        self._exchange.handle_tick(now, is_pull=self._needs_pull(now))
        if state.progress.is_finished and self._phases.completion.can_exit(now):
            self.request_stop()

    def _needs_pull(self, now: float) -> bool:
        context = self._context
        if context.phase in (Phase.JOINING, Phase.TRAINING):
            return self._rounds.task is None and is_model_stale(context, context.get_view(now))
        return context.is_averaging

    def _commit_if_due(self, now: float) -> None:
        context, commits = self._context, self._context.commits
        if commits.is_in_flight or context.phase == Phase.RECOVERING:
            self._commit_deadline = math.inf
            return
        if self._rounds.task is None and commits.has_changes:
            delay = _IDLE_COMMIT_TICKS * context.limits.tick_seconds
            self._commit_deadline = min(self._commit_deadline, now + delay)
        is_due = context.has_uncommitted_round or now >= self._commit_deadline
        if is_due or commits.is_urgent(context.phase):
            persist = commits.begin_commit(context.phase, has_round=context.has_uncommitted_round)
            context.delivery.begin_commit()
            context.actions.append(persist)
            context.has_uncommitted_round, self._commit_deadline = False, math.inf

    def _poll_neighbors_if_due(self, now: float) -> None:
        context = self._context
        if not self._is_stopping and self._poll_timer.expire_deadline(now):
            self._exchange.listener.answer_held_requests(now)
            self._exchange.send_next_requests(now, is_pull=self._needs_pull(now))
        is_waiting = self._is_idle and not context.commits.is_in_flight
        self._poll_timer.update_deadline(
            now, is_waiting=is_waiting and context.phase != Phase.FINISHED
        )
