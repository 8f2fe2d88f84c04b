"""Each root's computation: from the pushes of a closed round to the next version."""

import dataclasses
import math
import statistics
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.errors import DivergenceError
from gradmesh.kernels.shares import MAX_SHARE_VALUE
from gradmesh.protocol.defense.calibration import (
    compute_calibration,
    encode_calibration,
    is_calibration_due,
    refresh_calibration,
)
from gradmesh.protocol.defense.smoothing import SmoothingInverter, compute_horizon, split_state
from gradmesh.protocol.exchange import schedule
from gradmesh.protocol.exchange.blocks import (
    compute_dither,
    compute_sum_bits,
    encode_vector,
    extract_exact_values,
    is_within_limit,
)
from gradmesh.protocol.exchange.positions import RoundPlan, may_hand_over, plan_round
from gradmesh.protocol.exchange.rebasing import ChangeLimiter
from gradmesh.protocol.exchange.root_state import (
    SavedState,
    check_state_size,
    decode_root_state,
    encode_root_state,
    has_handovers,
)
from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.summing import (
    compute_mean_gradient,
    encode_clip_factors,
    find_unused_blocks,
    is_conserved,
)
from gradmesh.protocol.exchange.tally import (
    CONTRIBUTION_TYPE,
    WEIGHT_TOLERANCE,
    Presence,
    find_missing_workers,
    get_presence_mask,
)
from gradmesh.protocol.exchange.totals import (
    RootInput,
    Total,
)
from gradmesh.protocol.exchange.versions import (
    Delta,
    Header,
    SavepointAction,
    Version,
    apply_delta,
)
from gradmesh.protocol.learning import (
    ExactStepOptimizer,
    RootOptimizer,
    get_block_shapes,
    get_exact_indexes,
    has_transferable_state,
)
from gradmesh.protocol.membership.roster import create_mask, encode_mask
from gradmesh.protocol.messages import compute_max_state_bytes
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import Signer, compute_digest, sign_struct

# At most the slowest quarter of the workers counts as slow, so most of a sum is always fresh.
_COMPUTE_TIME_QUANTILE = 0.75
# The first step allocates the optimizer's state, and a calibration can precede it.
_CHECKED_VERSION_COUNT = 2


@dataclass(frozen=True, slots=True)
class RootResult:
    """`optimizer_state` is set only in the last result of a term, unless `version` has it."""

    version: Version
    root_input: RootInput | None
    optimizer_state: Buffer | None


@dataclass(slots=True)
class Stepper:
    """Apart from the state that `load_state` resets, its results depend only on its arguments."""

    settings: ProtocolSettings
    optimizer: RootOptimizer
    signer: Signer
    inverter: SmoothingInverter = dataclasses.field(default_factory=SmoothingInverter)
    rate_table: schedule.RateTable = dataclasses.field(init=False)
    saved_state: SavedState | None = None
    limiter: ChangeLimiter = dataclasses.field(default_factory=ChangeLimiter)

    def __post_init__(self) -> None:
        # A user's scheduler can take seconds to reach the last round, which a leader does not have.
        self.rate_table = schedule.RateTable(self.settings.rounds, self.optimizer.get_rate_factor)

    def load_state(self, state: Buffer | None) -> None:
        current, saved = decode_root_state(state)
        self.inverter.previous, optimizer_state = split_state(current)
        self.optimizer.load_state(optimizer_state)
        self.limiter = ChangeLimiter()
        # The copy releases the message that it arrived in.
        self.saved_state = (
            saved._replace(optimizer_state=bytes(saved.optimizer_state)) if saved else None
        )

    def matches_state(self, state: Buffer) -> bool:
        """Return whether another root's state equals this one's, within rounding."""
        (current, saved), own = decode_root_state(state), self.saved_state
        _, optimizer_state = split_state(current)
        if saved and own and own.optimizer_state:
            is_close = self.optimizer.matches_state(saved.optimizer_state, own.optimizer_state)
            saved = saved._replace(optimizer_state=own.optimizer_state) if is_close else None
        return (
            optimizer_state is not None
            and saved == own
            and self.inverter.join_state(optimizer_state) == bytes(current)
            and self.optimizer.matches_state(optimizer_state)
        )

    def compute_result(self, closed: ClosedRound, inherited_state: Buffer | None) -> RootResult:
        """A term's first round loads the parent's state, or else the latest ancestor's.

        `inherited_state` counts as the parent's if the previous roots have signed it.
        """
        if closed.parent.header.term != closed.term:
            is_signed = compute_state_digest(inherited_state) == closed.parent.header.state_digest
            state = closed.parent.optimizer_state or (inherited_state if is_signed else None)
            progress, ancestor = closed.parent.header.progress, closed.parent.ancestor_state
            if progress.idle_count and schedule.replicates_every_step(self.settings, progress):
                state = state or (ancestor.state if ancestor else None)
            if state:
                self.load_state(state)
            else:
                self._load_ancestor_state(closed.parent)
            closed = dataclasses.replace(closed, has_inherited_state=bool(state))
        version, root_input = self.create_version(closed)
        header, parameter_count = version.header, len(version.state.model)
        if header.number <= _CHECKED_VERSION_COUNT and has_handovers(self.settings):
            check_state_size(self.optimizer.export_state(), parameter_count)
        is_replicated = schedule.requires_replicated_state(
            self.settings, closed.parent.header, header
        )
        state = None
        if is_replicated or header.next_term:
            state = self._export_state(parameter_count, is_required=bool(header.next_term))
        if is_replicated and state:
            version = dataclasses.replace(version, optimizer_state=state, ancestor_state=None)
        digests = {"digest": version.compute_digest(), "state_digest": compute_state_digest(state)}
        header = sign_struct(self.signer, replace(header, **digests))
        version = dataclasses.replace(version, header=header)
        return RootResult(version, root_input, None if is_replicated else state)

    def create_version(self, closed: ClosedRound) -> tuple[Version, RootInput | None]:
        """Return the version without its digests, and its input if it took a step."""
        parent, totals, root_input = closed.parent, closed.totals, None
        self.optimizer.load_summary(parent.header.optimizer_summary)
        self.optimizer.load_settings(closed.optimizer_settings)
        plan = plan_round(self.settings, self.optimizer, self.rate_table, closed)
        plan = self._update_saved_state(parent, plan)
        delta = plan.delta
        if plan.step:
            delta, root_input = self._add_step(delta, closed, totals, *plan.step)
        header = self._create_header(closed, totals, plan, root_input)
        return apply_delta(parent, header, delta), root_input

    def _load_ancestor_state(self, parent: Version) -> None:
        self.load_state(parent.ancestor_state.state if parent.ancestor_state else None)
        # The inversion needs the mean of the preceding round.
        self.inverter.previous = None
        savepoint, saved = parent.savepoint, self.saved_state
        if savepoint and not (saved and saved.position >= savepoint.position):
            # The ancestor precedes the absence. With this position, a rollback discards momentum.
            header, state = parent.header, self.optimizer.export_state() or b""
            position, summary = header.progress.position, header.optimizer_summary
            self.saved_state = SavedState(position, summary=summary, optimizer_state=state)

    def _update_saved_state(self, parent: Version, plan: RoundPlan) -> RoundPlan:
        """Save or restore the optimizer's state together with the model."""
        action, progress, saved = plan.delta.savepoint_action, plan.progress, self.saved_state
        if action not in (SavepointAction.KEEP, SavepointAction.SAVE_BEST):
            self.saved_state = None
        if action == SavepointAction.SAVE_PARENT:
            header, state = parent.header, self.optimizer.export_state() or b""
            # `progress` already counts this round's step.
            recovery_rounds = progress.recovery_rounds + (progress.recovery_rounds > 0)
            self.saved_state = SavedState(
                header.progress.position, recovery_rounds, header.optimizer_summary, state
            )
        if (
            action == SavepointAction.SAVE_BEST
            and saved
            and self._can_transfer_state(parent, saved)
        ):
            self.saved_state = saved._replace(
                position=parent.header.progress.best_position,
                recovery_rounds=schedule.RECOVERY_ROUNDS,
            )
        if action == SavepointAction.ROLL_BACK:
            self.optimizer.load_state((saved and saved.optimizer_state) or None)
            if saved:
                self.optimizer.restore_summary(saved.summary)
            if saved and saved.position == progress.position:
                progress = replace(progress, recovery_rounds=saved.recovery_rounds)
            elif saved:
                # `SAVE_BEST` has moved the savepoint back from `saved.position`.
                self.optimizer.discard_momentum()
        return plan._replace(progress=progress)

    def _can_transfer_state(self, parent: Version, saved: SavedState) -> bool:
        """Return whether the savepoint's momentum has the same workers as the best version's."""
        savepoint, best = parent.savepoint, parent.best
        if not (savepoint and best and saved.position == savepoint.position):
            return False
        tally = savepoint.state.tally
        return (
            has_transferable_state(self.optimizer)
            and bool((tally["recent_absence"] <= WEIGHT_TOLERANCE).all())
            and not find_missing_workers(best.tally, range(len(tally)))
        )

    def _export_state(self, parameter_count: int, *, is_required: bool) -> Buffer | None:
        """Omit what no message can carry: first the saved state, and then the current one."""
        state, saved = self.inverter.join_state(self.optimizer.export_state()), self.saved_state
        free_bytes = compute_max_state_bytes(parameter_count) - len(state or b"")
        if saved and len(saved.optimizer_state) > free_bytes:
            saved = None
        if is_required:
            check_state_size(state, parameter_count)
        return encode_root_state(state, saved) if free_bytes >= 0 else None

    def _add_step(
        self,
        delta: Delta,
        closed: ClosedRound,
        totals: dict[int, Total],
        position: int,
        target: FloatVector | None,
    ) -> tuple[Delta, RootInput]:
        """With `target`, the step leads there, and all earlier contributions lose their weight."""
        parent = closed.parent
        mean, root_input, medians = compute_mean_gradient(
            closed.pushes, parent, closed.roster, self.settings
        )
        discount = schedule.compute_discount(
            self.settings, self.optimizer.get_rate_factor(position)
        )
        contributor_mask = create_mask(index for index in totals if totals[index].weight)
        if contributor_mask != get_presence_mask(parent.state.tally, Presence.CONTRIBUTING):
            # The inversion would multiply the absence or the return of a worker by the horizon.
            self.inverter.previous = None
        step, exact_step, calibration = None, b"", None
        is_calibrating = closed.roster.is_defended and is_calibration_due(self.settings, parent)
        if is_calibrating:
            exact_indexes, discount = get_exact_indexes(self.optimizer), 0.0
            gradient = compute_calibration(mean, totals.values(), medians, parent, self.settings)
            if gradient is not None:
                calibration = encode_calibration(gradient, parent.state.model, exact_indexes)
        elif closed.roster.is_defended:
            mean = self._invert_smoothing(mean, totals, find_unused_blocks(closed.pushes))
            calibration = refresh_calibration(parent, get_exact_indexes(self.optimizer))
        if not is_calibrating or target is not None:
            indexes, number = get_exact_indexes(self.optimizer), parent.header.number + 1
            self.limiter.limit_changes(mean, indexes, closed.entries.values(), number)
            step, exact_step = self._compute_step(parent, mean, position, target)
        if is_calibrating or target is not None:
            medians = None
        empty_mask = create_mask(closed.roster.membership.list_workers_without_rows())
        if self.settings.accepts_imports:
            # An import does not show which shards have gained rows, so their workers must report.
            weights = closed.roster.membership.objective_weights
            empty_mask &= create_mask(index for index in weights if not weights[index])
        delta = replace(
            delta,
            empty=encode_mask(empty_mask & closed.member_mask),
            nonempty=encode_mask(create_mask(closed.list_stale_empty_flags())),
            calibration=calibration,
            contributions=_encode_contributions(closed, totals),
            discount=discount if target is None else 1.0,
            step=step,
            exact_step=exact_step,
            clip_factors=encode_clip_factors(root_input, closed.row_count),
            medians=medians,
        )
        return delta, root_input

    def _invert_smoothing(
        self, mean: FloatVector, totals: dict[int, Total], unused_blocks: bytes
    ) -> FloatVector:
        horizon = statistics.median_low(total.horizon for total in totals.values() if total.weight)
        horizon = min(max(horizon, 1.0), compute_horizon(self.settings, 0))
        gradient = self.inverter.invert_mean(mean, horizon, get_exact_indexes(self.optimizer))
        shapes = get_block_shapes(self.optimizer)
        self.inverter.clear_unused_blocks(gradient, horizon, unused_blocks, shapes)
        return gradient

    def _compute_step(
        self, parent: Version, gradient: FloatVector, position: int, target: FloatVector | None
    ) -> tuple[Buffer, bytes]:
        model = parent.state.model
        if target is None:
            step = self.optimizer.compute_step(model, gradient, position)
        else:
            self.optimizer.load_state(None)
            self.optimizer.restore_summary(b"")
            # A buffer may have infinite values.
            step = np.subtract(model, target, out=np.zeros_like(model), where=model != target)
        exact_step = b""
        if isinstance(self.optimizer, ExactStepOptimizer):
            exact_step = extract_exact_values(step, self.optimizer.exact_indexes)
        if not is_within_limit(step, MAX_SHARE_VALUE):
            raise DivergenceError(
                f"the optimizer's step in round {position} is non-finite or above "
                f"{MAX_SHARE_VALUE:g}; lower training.learning_rate, and start a new job"
            )
        bits = compute_sum_bits(self.settings.tracking.share_bits)
        return encode_vector(step, bits, compute_dither(0, parent.header.number)), exact_step

    def _create_header(
        self,
        closed: ClosedRound,
        totals: dict[int, Total],
        plan: RoundPlan,
        root_input: RootInput | None,
    ) -> Header:
        progress = plan.progress
        entries, number = closed.entries.values(), closed.parent.header.number + 1
        if (
            root_input
            and not progress.failed_number
            and not is_conserved(root_input, root_input.sketch.checksum)
        ):
            progress = replace(progress, failed_number=number)
        if root_input:
            progress = replace(progress, input_digest=root_input.compute_digest())
        progress = replace(
            progress,
            round=max(progress.position, progress.round, closed.find_reached_round()),
            committed_round=progress.round,
        )
        seconds = sorted(total.seconds for total in totals.values() if total.weight) or [0.0]
        return Header(
            term=closed.term,
            number=number,
            parent=closed.parent.id,
            progress=progress,
            max_age=plan.max_age,
            compute_seconds=seconds[math.ceil(_COMPUTE_TIME_QUANTILE * len(seconds)) - 1],
            nonces=tuple(entry.nonce for entry in entries if entry.nonce),
            is_proposal=plan.is_proposal,
            next_term=closed.next_term if may_hand_over(self.settings, progress) else None,
            optimizer_summary=self.optimizer.export_summary(),
        )


def compute_state_digest(optimizer_state: Buffer | None) -> bytes:
    return b"" if optimizer_state is None else compute_digest(optimizer_state)


def _encode_contributions(closed: ClosedRound, totals: dict[int, Total]) -> bytes:
    rows = [(closed.connected_mask >> index & 1, 0, 0, 0.0, 0) for index in range(closed.row_count)]
    is_present = closed.find_present_rows()
    for index, total in totals.items():
        # A repeated total begins before the data position, and must not advance it again.
        is_new = total.step_index == closed.parent.get_step_index(index)
        step_count = (total.next_step_index - total.step_index) % 2**32 if is_new else 0
        presence = Presence.CONTRIBUTING if total.weight else Presence.EMPTY
        round_number = min(
            closed.entries[index].round, closed.parent.header.progress.committed_round
        )
        rows[index] = (
            presence.value if is_present[index] else Presence.CONNECTED.value,
            step_count,
            round_number,
            total.loss,
            closed.entries[index].parent,
        )
    return np.array(rows, CONTRIBUTION_TYPE).tobytes()
