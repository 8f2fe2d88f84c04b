"""The role of every worker: it computes gradients at the pulled model, and reports its total.

Its data position is the one in the version's tally. Rows whose total was not applied are therefore
read again, and no restart or failover skips rows or applies them as new twice.
"""

import statistics
from collections import deque
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np

from gradmesh.errors import DivergenceError
from gradmesh.kernels.sketches import sketch_share
from gradmesh.protocol.actions import Compute
from gradmesh.protocol.exchange.blocks import (
    compute_dither,
    compute_padded_size,
    encode_vector,
    is_within_limit,
)
from gradmesh.protocol.exchange.stopping import is_validation_due
from gradmesh.protocol.exchange.totals import EncodedTotal, Total
from gradmesh.protocol.exchange.versions import INITIAL_VERSION_ID, Version, VersionId
from gradmesh.protocol.learning import GradientSource, GradientTask
from gradmesh.protocol.settings import ProtocolSettings

# The totals of the largest possible job then have a sum that fits in 64 bits.
MAX_GRADIENT_VALUE = 2.0**15 - 1
# Mixed-precision training overflows several times in a row while it finds its loss scale.
_MAX_ATTEMPTS = 20
# A worker may compute for this much of a typical round longer than most workers do.
_SLACK_ROUNDS = 0.25
_STALL_ROUNDS = 4
_DURATION_SAMPLE_COUNT = 5


class Contributor:
    """A slow worker uses fewer minibatches. If one is too slow, it repeats its latest total."""

    def __init__(self, settings: ProtocolSettings, index: int, source: GradientSource) -> None:
        self._settings = settings
        self._index = index
        self._source = source
        self._latest: EncodedTotal | None = None
        self._latest_version_id = INITIAL_VERSION_ID
        self._task_version_id: VersionId | None = None
        self._step_durations: deque[float] = deque(maxlen=_DURATION_SAMPLE_COUNT)
        self._is_slow = False
        # An imported tally has the data position of only one worker.
        self.first_step_index = 0

    @property
    def is_computing(self) -> bool:
        return self._task_version_id is not None

    def get_total(self, version: Version) -> EncodedTotal | None:
        """Return the latest total, if the round of `version` may include it."""
        if self._latest is None or version.header.is_proposal:
            return None
        total, step_index = self._latest.total, version.get_step_index(self._index)
        age = version.header.number - total.version_number
        is_recent = self._latest_version_id == version.id or 0 < age <= version.header.max_age
        return self._latest if is_recent and total.is_adjacent_to(step_index) else None

    def is_ready(self, version: Version) -> bool:
        """Return whether to report now, because no better total will arrive in this round."""
        is_late = self._is_slow or self._task_version_id != version.id
        return not self._needs_gradient(version) or (is_late and version.header.max_age > 0)

    def start_gradient(
        self, version: Version, round_seconds: float, round_start: float, now: float
    ) -> Compute[EncodedTotal] | None:
        """A late total gets its turn before its rows are read again, unless the round stalls."""
        if self._task_version_id is not None or not self._needs_gradient(version):
            return None
        step_index, late = version.get_step_index(self._index), self.get_total(version)
        is_stalled = now > round_start + _STALL_ROUNDS * round_seconds
        if late and late.total.step_index == step_index and late.share and not is_stalled:
            return None
        step_count = self._plan_step_count(version.header.compute_seconds, round_seconds)
        position = version.header.progress.position
        needs_validation = is_validation_due(self._settings, position)
        task = GradientTask(version.state.model, step_index, step_count, position, needs_validation)
        self._task_version_id = version.id
        run = partial(self._compute_total, task, version.header.number)
        return Compute("gradients", run, partial(self._finish_gradient, version.id, task, now))

    def _needs_gradient(self, version: Version) -> bool:
        latest = self.get_total(version)
        is_fresh = latest and version.header.has_model_of(latest.total.version_number)
        return not (is_fresh or version.header.is_proposal)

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
        task: GradientTask,
        started_at: float,
        encoded: EncodedTotal,
        now: float,
    ) -> None:
        self._step_durations.append((now - started_at) / task.step_count)
        seconds = statistics.median_low(self._step_durations) * self._settings.local_steps
        total = msgspec.structs.replace(encoded.total, seconds=seconds)
        self._latest = EncodedTotal(total, encoded.share)
        self._latest_version_id, self._task_version_id = version_id, None

    def _compute_total(self, task: GradientTask, version_number: int) -> EncodedTotal:
        """Skip the minibatches whose gradient cannot be encoded."""
        attempt = replace(task, step_index=max(task.step_index, self.first_step_index))
        for _ in range(_MAX_ATTEMPTS):
            gradient = self._source.compute_gradient(attempt)
            create_total = partial(Total, version_number, task.step_index, gradient.next_step_index)
            if gradient.values is None or gradient.weight == 0:
                return EncodedTotal(create_total(0.0, 0, 0.0), None)
            values = np.ascontiguousarray(gradient.values, task.model.dtype)
            if is_within_limit(values, MAX_GRADIENT_VALUE / gradient.weight):
                bits = self._settings.tracking.share_bits
                dither = compute_dither(self._index, version_number)
                share = encode_vector(values, bits, dither, gradient.weight)
                checksum = sketch_share(share, compute_padded_size(len(values))).checksum
                # A signature covers the encoding, which differs between an int and a float.
                loss = gradient.validation_loss
                losses = float(gradient.loss), 0.0, None if loss is None else float(loss)
                return EncodedTotal(create_total(float(gradient.weight), checksum, *losses), share)
            attempt = replace(task, step_index=gradient.next_step_index)
        raise DivergenceError(
            f"{_MAX_ATTEMPTS} gradients in a row are non-finite or above {MAX_GRADIENT_VALUE:g} in "
            f"round {task.position}; lower training.learning_rate or standardize the features, "
            "and start a new job"
        )
