"""The role of every worker: it computes gradients at the pulled model, and reports its total.

Its data position is the one in the version's tally. Rows whose total was not applied are therefore
read again, and no restart or failover skips rows or applies them as new twice. A rollback
returns the position with the model, so the rows of the discarded steps are read again too.
"""

import math
import statistics
from collections import deque
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from gradmesh.errors import DivergenceError, InputError
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import convert_balance, decode_share
from gradmesh.kernels.sketches import sketch_share
from gradmesh.kernels.vectors import compute_magnitude
from gradmesh.protocol.actions import Compute
from gradmesh.protocol.defense.calibration import is_calibration_due
from gradmesh.protocol.defense.smoothing import GradientSmoother, compute_horizon
from gradmesh.protocol.defense.sparsity import encode_unused_blocks
from gradmesh.protocol.exchange.blocks import (
    compute_dither,
    compute_padded_size,
    encode_vector,
    is_within_limit,
)
from gradmesh.protocol.exchange.rebasing import BufferGradient, Rebaser
from gradmesh.protocol.exchange.stopping import is_validation_due
from gradmesh.protocol.exchange.tally import get_listed_mask
from gradmesh.protocol.exchange.totals import EncodedTotal, Total
from gradmesh.protocol.exchange.validation_offset import measure_validation_offset
from gradmesh.protocol.exchange.versions import INITIAL_VERSION_ID, Version, VersionId
from gradmesh.protocol.exchange.waiting import compute_max_late_seconds
from gradmesh.protocol.learning import BlockShapes, Gradient, GradientSource, GradientTask
from gradmesh.protocol.settings import MAX_GRADIENT_VALUE, MAX_TOTAL_SHIFT, ProtocolSettings

# Mixed-precision training overflows several times in a row while it finds its loss scale.
_MAX_ATTEMPTS = 20
# A worker may compute for this much of a typical round longer than most workers do.
_SLACK_ROUNDS = 0.25
_STALL_ROUNDS = 4
_MAX_SLOWDOWN = 3
_DURATION_SAMPLE_COUNT = 5


class ComputedTotals(NamedTuple):
    gradient: EncodedTotal
    calibration: EncodedTotal | None
    rebaser: Rebaser | None = None


class Contributor:
    """A slow worker uses fewer minibatches. If one is too slow, it repeats its latest total."""

    def __init__(
        self,
        settings: ProtocolSettings,
        index: int,
        source: GradientSource,
        exact_indexes: NDArray[np.intp],
        block_shapes: BlockShapes = (),
    ) -> None:
        self._settings = settings
        self._index = index
        self._source = source
        self._latest: EncodedTotal | None = None
        self._calibration: EncodedTotal | None = None
        self._rebaser: Rebaser | None = None
        self._has_calibrated = False
        self._validation_offset: float | None = None
        self._validation_revision = 0
        self._exact_indexes = exact_indexes
        self._smoother = GradientSmoother(exact_indexes)
        self._repeated_rounds = 0
        self._next_step_index = -1
        self._block_shapes = block_shapes
        self._latest_version_id = INITIAL_VERSION_ID
        self._task_version_id: VersionId | None = None
        self._current_number = self._age_origin_number = 0
        self._step_durations: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self._is_slow = self._is_validating = False
        self._task_deadline = self._expected_end = self._finished_at = 0.0
        # An imported tally has the data position of only one worker.
        self.first_step_index = 0
        self.recovered_totals: tuple[EncodedTotal, ...] = ()
        self.first_loss = 0.0
        self.is_defended = self.needs_fresh_totals = False

    @property
    def is_computing(self) -> bool:
        return self._task_version_id is not None

    def is_computing_at(self, version: Version) -> bool:
        return self._task_version_id == version.id

    def has_slow_gradient(self, now: float) -> bool:
        """Return whether it computes for longer than a round, but not unusually long for itself.

        A validation has no typical duration, so it counts for as long as its round is open.
        """
        is_expected = self._is_validating or (self._is_slow and now < self._task_deadline)
        return self.is_computing and is_expected

    def is_paused(self, now: float) -> bool:
        """Return whether the current task is a liveness timeout beyond its expected duration."""
        timeout_seconds = self._settings.network.liveness_timeout_seconds
        return self.is_computing and now >= self._expected_end + timeout_seconds

    def get_total(self, version: Version) -> EncodedTotal | None:
        """Return the latest total, if the round of `version` may include it."""
        total = self._select_total(version)
        if self._rebaser and total and total is self._latest and self.is_ready(version):
            total = self._latest = self._rebaser.rebase_total(total, version)
        return total

    def _select_total(self, version: Version) -> EncodedTotal | None:
        if self._latest is None or version.header.is_proposal:
            return None
        total, step_index = self._latest.total, version.get_step_index(self._index)
        age = version.header.number - total.version_number
        progress, max_age = version.header.progress, version.header.max_age
        if is_validation_due(self._settings, progress.position):
            # An older total lacks this validation loss. The leader waits for the next one instead.
            max_age = progress.idle_count
        if max_age > progress.idle_count:
            max_age += self._age_origin_number - total.version_number
        is_recent = self._latest_version_id == version.id or 0 < age <= max_age
        if not (is_recent and total.is_adjacent_to(step_index)):
            return None
        if not (self._calibration and self._is_calibrating(version)):
            return self._latest
        # An empty range keeps the data position, so the parent's held gradient stays applicable.
        total = self._calibration.total
        if not total.step_index == total.next_step_index == step_index:
            total = msgspec.structs.replace(
                total, step_index=step_index, next_step_index=step_index
            )
            self._calibration = msgspec.structs.replace(self._calibration, total=total)
        return self._calibration

    def is_ready(self, version: Version) -> bool:
        """Return whether to report now, because no better total will arrive in this round."""
        is_late = self._is_slow or self._task_version_id != version.id
        return not self._needs_gradient(version) or (is_late and version.header.max_age > 0)

    def start_gradient(
        self, version: Version, round_seconds: float, round_start: float, now: float
    ) -> Compute[ComputedTotals] | None:
        """A late total gets its turn before its rows are read again, unless the round stalls."""
        position, self._current_number = version.header.progress.position, version.id.number
        needs_validation = is_validation_due(self._settings, position)
        self._is_validating &= self.is_computing_at(version)
        if needs_validation and not version.header.is_proposal and not self._select_total(version):
            # Its reuse after the validation would cause a second wait for a hung worker.
            self._latest = None
        if self.is_paused(now) and not get_listed_mask(version.state.tally) >> self._index & 1:
            # Its reuse would count as a return, and the rollback would wait for the whole pause.
            self._latest = None
        is_due = self._needs_gradient(version) or self._is_retry_due(version, round_start, now)
        if self._task_version_id is not None or not is_due:
            return None
        step_index, late = version.get_step_index(self._index), self._select_total(version)
        is_stalled = now > round_start + _STALL_ROUNDS * round_seconds
        # After a calibration round all totals are late, but a round closes only with fresh ones.
        needs_fresh_total = is_stalled or self._has_calibrated or self.needs_fresh_totals
        is_unapplied = self._latest and self._latest.total.next_step_index != step_index
        if late and is_unapplied and late.share and not needs_fresh_total:
            return None
        step_count = self._plan_step_count(version.header.compute_seconds, round_seconds)
        task = GradientTask(version.state.model, step_index, step_count, position, needs_validation)
        self._task_version_id, self._is_validating = version.id, needs_validation
        step_seconds = statistics.median_low(self._step_durations or [0.0])
        self._task_deadline = now + _MAX_SLOWDOWN * step_seconds
        self._expected_end = now + _MAX_SLOWDOWN * step_seconds * step_count
        run = partial(self._compute_totals, task, version, self._is_calibrating(version))
        is_absent = self._is_slow and not get_listed_mask(version.state.tally) >> self._index & 1
        max_seconds = compute_max_late_seconds(self._settings, version.header.compute_seconds)
        return_deadline = now + max_seconds * is_absent
        finish = partial(self._finish_gradient, version.id, step_count, now, return_deadline)
        return Compute("gradients", run, finish)

    def _needs_gradient(self, version: Version) -> bool:
        latest = self._select_total(version)
        is_fresh = latest and version.header.has_model_of(latest.total.version_number)
        return not (is_fresh or version.header.is_proposal)

    def _is_retry_due(self, version: Version, round_start: float, now: float) -> bool:
        """If most shards are empty, the round stays open until their workers find rows again."""
        timeout_seconds = self._settings.network.liveness_timeout_seconds
        if now < max(round_start, self._finished_at) + timeout_seconds:
            return False
        latest = self._select_total(version)
        return latest is not None and not latest.total.weight

    def _plan_step_count(self, compute_seconds: float, round_seconds: float) -> int:
        local_steps = self._settings.local_steps
        step_seconds = statistics.median_low(self._step_durations or [0.0])
        if not step_seconds or not compute_seconds:
            self._is_slow = False
            return local_steps
        allowed_seconds = compute_seconds + _SLACK_ROUNDS * max(round_seconds, compute_seconds)
        self._is_slow = step_seconds > allowed_seconds
        return max(1, min(local_steps, round(allowed_seconds / step_seconds)))

    def _finish_gradient(
        self,
        version_id: VersionId,
        step_count: int,
        started_at: float,
        return_deadline: float,
        result: ComputedTotals,
        now: float,
    ) -> None:
        """Before `return_deadline`, the age of the total counts from the current version.

        Only a total ends a backoff, in which a slow worker's totals would all expire unfinished.
        """
        self._finished_at, was_empty = now, self._latest and not self._latest.total.weight
        if was_empty and self._latest_version_id == version_id and not result.gradient.total.weight:
            # A repeated empty total would extend the log for as long as the round is open.
            self._task_version_id = None
            return
        self._age_origin_number = (
            self._current_number if now < return_deadline else version_id.number
        )
        self._step_durations.append((now - started_at) / step_count)
        seconds = statistics.median_low(self._step_durations) * self._settings.local_steps
        total = msgspec.structs.replace(result.gradient.total, seconds=seconds)
        self._latest = msgspec.structs.replace(result.gradient, total=total)
        self._latest_version_id, self._task_version_id = version_id, None
        self._rebaser = result.rebaser
        self._has_calibrated = result.calibration is not None
        # A worker that is too slow for a calibration round repeats its previous vector for it.
        calibration, self._calibration = result.calibration or self._calibration, None
        if calibration and calibration.total.weight == total.weight:
            checksum = calibration.total.checksum
            total = msgspec.structs.replace(total, checksum=checksum, is_calibration=True)
            self._calibration = msgspec.structs.replace(calibration, total=total)

    def _is_calibrating(self, version: Version) -> bool:
        return self.is_defended and is_calibration_due(self._settings, version)

    def _compute_totals(
        self, task: GradientTask, version: Version, is_calibrating: bool
    ) -> ComputedTotals:
        first_task = replace(task, step_index=max(task.step_index, self.first_step_index))
        number, calibration, horizon, unused_blocks = version.id.number, None, 1.0, b""
        if task.needs_validation and self._validation_offset is None:
            self._validation_offset = measure_validation_offset(
                self._source, first_task, version, self._index
            )
        if is_calibrating:
            zeroed = replace(first_task, step_count=1, needs_validation=False, has_zero_labels=True)
            # A ranking loss needs both labels. Any other error recurs with the true labels.
            with suppress(Exception):
                gradient = self._compute_gradient(zeroed, attempt_count=1)
                calibration = self._encode_total(gradient, task, number, horizon)
        gradient, local_steps = self._compute_gradient(first_task), self._settings.local_steps
        if task.needs_validation and gradient.validation_revision != self._validation_revision:
            self._validation_revision = gradient.validation_revision
            self._validation_offset = measure_validation_offset(
                self._source, first_task, version, self._index
            )
            # A source can keep state for its latest gradient only.
            gradient = self._compute_gradient(first_task)
        progress = version.header.progress
        self._restore_smoother(version)
        self._next_step_index = gradient.next_step_index
        if progress.repeated_rounds != self._repeated_rounds and not progress.is_repeating:
            # The average has gradients at models that a rollback has discarded.
            self._smoother = GradientSmoother(self._exact_indexes)
        self._repeated_rounds = progress.repeated_rounds
        if self.is_defended and gradient.values is not None:
            unused_blocks = encode_unused_blocks(gradient.values, self._block_shapes)
            steps = range(task.step_index, task.step_index + task.step_count)
            limit = compute_horizon(self._settings, task.position) * local_steps
            advances_position = gradient.next_step_index != task.step_index
            count = self._smoother.smooth_gradient(gradient.values, steps, limit, advances_position)
            horizon = count / local_steps
        encoded = self._encode_total(gradient, task, number, horizon)
        rebaser = None
        if isinstance(gradient, BufferGradient) and encoded.share and len(self._exact_indexes):
            rebaser = Rebaser(gradient, self._exact_indexes, self._index)
        encoded = msgspec.structs.replace(
            encoded, unused_blocks=unused_blocks, repeated_rounds=progress.repeated_rounds
        )
        return ComputedTotals(encoded, calibration, rebaser)

    def _restore_smoother(self, version: Version) -> None:
        """Continue the logged average that `version` applied last, which the roots' mean has.

        The first gradient can be for an outdated version, so `recovered_totals` are kept until a
        version has applied a total of this process.
        """
        model, step_index = version.state.model, version.get_step_index(self._index)
        if step_index == self._next_step_index or not self.is_defended:
            self.recovered_totals = ()
        for logged in reversed(self.recovered_totals):
            total = logged.total
            is_earlier = total.version_number < version.header.model_number
            is_applied = is_earlier and total.next_step_index == step_index
            if is_applied and logged.share and not total.is_calibration:
                balance = decode_share(logged.share, compute_padded_size(len(model)))
                values = convert_balance(balance, model)
                values *= 2**logged.shift / total.weight
                self._smoother.restore_average(values, total.horizon * self._settings.local_steps)
                self._repeated_rounds = logged.repeated_rounds
                return

    def _compute_gradient(self, task: GradientTask, attempt_count: int = _MAX_ATTEMPTS) -> Gradient:
        """Skip non-finite gradients. Skipping large ones would change the objective."""
        for _ in range(attempt_count):
            gradient = self._source.compute_gradient(task)
            if gradient.values is None:
                return gradient
            if gradient.weight == 0:
                raise InputError(
                    "this worker has rows, but was provisioned with none, so its weight "
                    'under data.weighting = "rows" is 0; move those rows out and start it. To '
                    "train on them, then run `gradmesh members remove` for it, and "
                    "`gradmesh members add` with its shard"
                )
            values = np.ascontiguousarray(gradient.values, task.model.dtype)
            limit = self._settings.max_gradient_value
            if is_within_limit(values, limit / gradient.weight):
                return replace(gradient, values=values)
            if np.isfinite(values).all():
                raise DivergenceError(
                    f"a gradient in round {task.position} has the weighted value "
                    f"{gradient.weight * float(np.abs(values).max()):g}, above the limit of "
                    f"{limit:g}; lower training.learning_rate, standardize the "
                    "features or divide the loss by a constant, and start a new job"
                )
            task = replace(task, step_index=gradient.next_step_index)
        raise DivergenceError(
            f"{attempt_count} gradients in a row are non-finite in round {task.position}; lower "
            "training.learning_rate or standardize the features, and start a new job"
        )

    def _encode_total(
        self, gradient: Gradient, task: GradientTask, version_number: int, horizon: float
    ) -> EncodedTotal:
        create_total = partial(Total, version_number, task.step_index, gradient.next_step_index)
        if (values := gradient.values) is None:
            first_loss = self.first_loss if gradient.weight else 0.0
            return EncodedTotal(create_total(0.0, 0, first_loss), None)
        bits = self._settings.tracking.share_bits
        dither = compute_dither(self._index, version_number)
        _, exponent = math.frexp(gradient.weight * compute_magnitude(values) / MAX_GRADIENT_VALUE)
        shift = min(max(0, exponent), MAX_TOTAL_SHIFT)
        share = encode_vector(values, bits, dither, gradient.weight / 2**shift)
        checksum = sketch_share(share, compute_padded_size(len(values))).checksum
        # A signature covers the encoding, which differs between an int and a float.
        loss, offset = gradient.validation_loss, self._validation_offset or 0.0
        losses = float(gradient.loss), 0.0, None if loss is None else float(loss) + offset
        total = create_total(float(gradient.weight), checksum << shift & MASK_64, *losses, horizon)
        return EncodedTotal(total, share, shift=shift)
