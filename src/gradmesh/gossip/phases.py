"""Moves a worker through its phases: recovery, joining, training, averaging and the finish."""

from gradmesh.gossip.clock import AbsenceDetector
from gradmesh.gossip.completion import Completion
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.control import ControlPlane
from gradmesh.gossip.generations import is_long_absence, propose_generations
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.joining import JoinGate
from gradmesh.gossip.rounds import is_model_stale, set_position


class PhaseController:
    """Sets `WorkerContext.phase`. `advance_phase` must not be called during a round."""

    def __init__(
        self, context: WorkerContext, control: ControlPlane, guard: InfluenceGuard, now: float
    ) -> None:
        self._context = context
        self._control = control
        self._guard = guard
        self._join_gate = JoinGate(context, control.replacements, now)
        self._absence_detector = AbsenceDetector()
        self.completion = Completion(context, now)

    def is_round_delayed(self, now: float) -> bool:
        return self._control.extender.is_waiting or self._join_gate.is_first_round_delayed(now)

    def handle_tick(self, now: float) -> None:
        """Measure the members' absences, and start a generation if a reset is due."""
        context, gate = self._context, self._control.generation_gate
        view = context.get_view(now)
        absences = self._absence_detector.measure_absences(
            context.heartbeats, view.clock, context.limits, now
        )
        self.completion.handle_tick(
            {i for i, a in absences.items() if is_long_absence(context.settings, a.rounds)}, now
        )
        self._control.extender.note_stalled_workers(now)
        gate.budget.update_suspensions(now)
        if view.has_majority and not self._is_quarantined:
            gate.start_generation(propose_generations(context, absences), now)

    def advance_phase(self, now: float) -> None:
        context, progress = self._context, self._context.state.progress
        if context.phase == Phase.RECOVERING and len(context.membership.members) == 1:
            context.leave_recovery()
        is_joining = context.phase == Phase.JOINING and context.commits.published is not None
        if is_joining and self._join_gate.is_open(now):
            self._adopt_model(now)
            self._join_gate.catch_up(now)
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
        if not self._is_quarantined:
            self._control.extender.extend_if_disturbed(now)
        self._control.extender.withdraw_if_refused(now)
        if view.clock >= context.end_position:
            set_position(context, view.clock)
        if progress.position < context.end_position:
            context.phase, context.neighborhood.added_rounds = Phase.TRAINING, 0
            if self._control.extender.is_waiting:
                self._average_pulled_models(now)
        else:
            self._advance_averaging(now)

    @property
    def _is_quarantined(self) -> bool:
        """Whether the others would follow no reset that this worker starts."""
        return self._context.index in self._guard.quarantined_workers

    @property
    def _is_view_current(self) -> bool:
        """Whether the heartbeat table already has this worker on the clock."""
        published = self._context.commits.published
        return published is not None and published.phase >= Phase.TRAINING

    def _advance_averaging(self, now: float) -> None:
        context, completion = self._context, self.completion
        if context.phase == Phase.TRAINING:
            completion.start_averaging(now)
        self._average_pulled_models(now)
        is_stale = is_model_stale(context, context.get_view(now))
        if is_stale or completion.is_restart_awaited(now):
            context.phase = Phase.AVERAGING
        elif completion.can_finish(now):
            self._finish_job(now)
        else:
            context.phase = Phase.CONVERGED if completion.has_converged(now) else Phase.AVERAGING

    def _average_pulled_models(self, now: float) -> None:
        if self._context.mixer.pulled_models and not self._context.has_uncommitted_round:
            self.completion.run_averaging_round(self._guard, now)
            self._context.has_uncommitted_round = True

    def _adopt_model(self, now: float) -> None:
        model_round = self._context.state.progress.model_round
        if adopted := self._control.replacements.adopt_models(now):
            self._control.extender.note_missed_rounds(model_round, adopted.model_round)
            self.completion.restart_sweeps(now)
            if adopted.is_final:
                self._control.extender.adopt_final_extension()
                self._finish_job(now)

    def _finish_job(self, now: float) -> None:
        context, progress = self._context, self._context.state.progress
        set_position(context, context.end_position)
        progress.is_finished = context.commits.is_checkpoint_required = True
        progress.missing_workers = self.completion.find_missing_workers(now)
        context.phase = Phase.FINISHED
        self.completion.note_finish(now)
        missing = list(progress.missing_workers)
        context.log_event("finished", f"missing workers: {missing}", is_warning=bool(missing))
