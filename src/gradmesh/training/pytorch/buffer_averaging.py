"""Tensors that a forward pass changes with a worker's own rows, such as BatchNorm's statistics.

A floating-point buffer's part of the gradient is its change in the round, relative to its
magnitude. It is therefore exactly zero for a constant buffer, and a variance of 1e10 takes no
precision from the values that share its exponent. That part is limited, because it counts in the
clip's norm. The rest, and the change of an integer buffer, is the workers' median. A buffer that
is too large for that has the rest in the worker's next rounds.
journal/pytorch-on-trees.md compares the alternatives.

A mean has a late worker's change in the wrong round, or twice. So a loop's workers report the
digest of a changed buffer, and keep their own value if most have the same digest. A buffer whose
change has once differed between the workers is a statistic, and takes the mean from then on.
"""

from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.optimizers.vector_layout import select_dense_layout
from gradmesh.protocol import compute_digest
from gradmesh.training.pytorch.flat_module import FlatModule, find_embeddings
from gradmesh.training.pytorch.serialization import MAX_NUMBER_COUNT

# A round can reuse the change of a slow worker, and it then compounds.
_MAX_RELATIVE_CHANGE = 4.0
# One minibatch can multiply the small variance of a column that is rarely nonzero.
_MAX_ENCODED_CHANGE = 32.0
# The default `eps` of BatchNorm, which hides smaller variances.
_MIN_VARIANCE = 1e-5
_MAX_REMAINDER_COUNT = MAX_NUMBER_COUNT // 2
_DIGEST_BYTES = 16
# A total can count in this many steps after its own, with `tracking.overlap`.
_LATE_STEP_COUNT = 5


class SharedBuffers:
    """Holds the job's values of the buffers, and of each table that has a `max_norm`."""

    def __init__(self, flat_module: FlatModule) -> None:
        self._flat_module = flat_module
        self.dense_layout = select_dense_layout(flat_module.layout)
        self._bounded_tables = [m for m in find_embeddings(flat_module.module) if m.max_norm]
        self.record_values()
        self._initial = {n: item for n, item in self._values.items() if item.dtype.kind != "f"}
        names = sorted(self._values, key=lambda name: self._values[name].size)
        sizes = np.cumsum([self._values[name].size for name in names])
        self._median_names = set(names[: np.searchsorted(sizes, _MAX_REMAINDER_COUNT, "right")])
        # As for a parameter, every worker must make the same writes to these.
        self._written_names = self._initial.keys() - self._median_names
        self._statistic_names: set[str] = set()
        # These have no digest in the next step either, because the last one has averaged them.
        self._averaged_names = set(self._values)
        # The steps in which a late total can still have an equal write to each.
        self._late_step_counts: dict[str, int] = {}
        # What the limit has cut from this worker's changes: until the last step, and in its body.
        self._excesses: dict[str, FloatVector] = {}
        self._next_excesses: dict[str, FloatVector] = {}

    def list_bounded_tables(self) -> list[Tensor]:
        return [table.weight for table in self._bounded_tables]

    def compute_signatures(self) -> dict[str, object]:
        buffers = self._flat_module.get_buffers() if self._written_names else {}
        return {
            name: (buffers[name].data_ptr(), buffers[name]._version) for name in self._written_names
        }

    def copy_new_values(self) -> dict[str, Tensor]:
        """Return the buffers that the body has changed, unless they take the mean."""
        names = (
            self._values.keys() - self._statistic_names - self._averaged_names - self._written_names
        )
        buffers = self._flat_module.get_buffers() if names else {}
        return {
            name: buffers[name].detach().clone()
            for name in sorted(names)
            if buffers[name].numpy(force=True).tobytes() != self._values[name].tobytes()
        }

    def list_changed_averages(self) -> list[str]:
        """Return the buffers that take the mean, and that differ from the job's values."""
        names = (self._statistic_names | self._averaged_names) - self._excesses.keys()
        return [
            name
            for name, buffer in self._flat_module.get_buffers().items()
            if name in names and buffer.numpy(force=True).tobytes() != self._values[name].tobytes()
        ]

    def add_excesses(self) -> None:
        """Let a body continue from the values that this worker's changes have not reached yet."""
        for name, excess in self._excesses.items():
            values = torch.as_tensor(self._values[name] - excess)
            self._flat_module.get_buffers()[name].data.copy_(values)

    def restore_values(self, names: Collection[str]) -> None:
        buffers = self._flat_module.get_buffers()
        for name in names:
            buffers[name].data.copy_(torch.from_numpy(self._values[name]))

    def record_values(self) -> None:
        buffers = self._flat_module.get_buffers()
        self._values = {name: buffer.numpy(force=True).copy() for name, buffer in buffers.items()}
        self._table_values = [table.detach().clone() for table in self.list_bounded_tables()]

    def restore_buffers(self) -> None:
        self.restore_values(self._values.keys() - self._written_names)

    def restore_tables(self) -> None:
        for table, values in zip(self.list_bounded_tables(), self._table_values, strict=True):
            table.data.copy_(values)

    @np.errstate(invalid="ignore")
    def encode_changes(self) -> tuple[dict[str, FloatVector], dict[str, list[float]]]:
        """Return each buffer's gradient, and the remainders of the changes."""
        gradients: dict[str, FloatVector] = {}
        excesses, remainders, self._next_excesses = {}, {}, {}
        for name, buffer in self._flat_module.get_buffers().items():
            before, after = self._values[name], buffer.numpy(force=True)
            if buffer.is_floating_point():
                change, scale = _compute_change(name, before, after), self._compute_scale(name)
                limit = np.minimum(_compute_limit(before), _MAX_ENCODED_CHANGE * scale)
                limited = np.where(np.isfinite(change), np.clip(change, -limit, limit), change)
                gradients[name] = limited / scale
                if name in self._median_names:
                    excesses[name] = np.where(np.isfinite(change), change - limited, 0)
                elif (excess := np.where(np.isfinite(change), change - limited, 0)).any():
                    self._next_excesses[name] = excess
            elif name in self._median_names and not np.array_equal(before, after):
                remainders[name] = np.subtract(before, after, dtype=np.int64)
        # Workers must agree on the names, whichever of their buffers exceed the limit.
        if any(excess.any() for excess in excesses.values()):
            remainders |= excesses
        return gradients, {name: values.ravel().tolist() for name, values in remainders.items()}

    @np.errstate(invalid="ignore")
    def apply_changes(
        self,
        gradient: FloatVector,
        remainders: Mapping[str, list[float]],
        digests: Mapping[str, list[int]],
        new_values: Mapping[str, Tensor],
        *,
        is_first_step: bool,
    ) -> None:
        """Apply the mean and the median of `encode_changes`, and clear the buffers' gradient.

        A worker whose `new_values` lack an agreed value differs until it loads the next checkpoint.
        """
        means = self.dense_layout.split_vector(gradient) if self._values else {}
        agreed_names = list_agreed_names(digests)
        late_counts = {n: count for n, count in self._late_step_counts.items() if n not in digests}
        self._late_step_counts = {n: count - 1 for n, count in late_counts.items() if count > 1}
        self._late_step_counts |= dict.fromkeys(agreed_names, _LATE_STEP_COUNT)
        results, self._averaged_names = {}, set()
        for name, values in self._values.items():
            step: Any = np.reshape(remainders[name], values.shape) if name in remainders else 0
            if name in means:
                limit = _compute_limit(values)
                step += np.clip(means[name] * self._compute_scale(name), -limit, limit)
                means[name][...] = 0
            if name in new_values and digests.get(name) == encode_digest(new_values[name]):
                results[name] = new_values[name].numpy(force=True).copy()
            elif name in late_counts:
                results[name] = values
            else:
                # A repeated change can overshoot, and a negative variance makes every score NaN.
                step = np.minimum(step, values) if name.endswith("running_var") else step
                results[name] = np.asarray(values - step).astype(values.dtype)
                if name not in agreed_names and np.any(step):
                    self._averaged_names.add(name)
        self._values = results
        self._excesses = {n: e for n, e in self._next_excesses.items() if n in self._averaged_names}
        # A step without this worker's body can reuse its last change, which replaces the excess.
        self._next_excesses = {}
        # The first step has no digests, so it shows no difference between the workers.
        if not is_first_step:
            self._statistic_names |= self._averaged_names
        self.restore_buffers()

    def renormalize_rows(self, gradients: Mapping[Tensor, Tensor]) -> None:
        """Apply `max_norm` to the rows that any worker has looked up."""
        for table in self._bounded_tables:
            if table.max_norm and table.weight in gradients:
                gradient = gradients[table.weight]
                rows = gradient._indices() if gradient.is_sparse else gradient.any(1).nonzero()
                rows = rows.ravel().to(table.weight.device)
                torch.embedding_renorm_(table.weight.data, rows, table.max_norm, table.norm_type)

    def export_content(self) -> dict[str, Any]:
        """One that still has its initial value is no state, and may differ by worker."""
        buffers = self._flat_module.get_buffers()
        changed = {
            name: buffers[name]
            for name, initial in self._initial.items()
            if not np.array_equal(buffers[name].numpy(force=True), initial)
        }
        return {
            "integer_buffers": changed,
            "averaged_buffers": sorted(self._averaged_names),
            "statistic_buffers": sorted(self._statistic_names),
            "late_step_counts": sorted(self._late_step_counts.items()),
        }

    def load_content(self, content: dict[str, Any]) -> None:
        buffers, changed = self._flat_module.get_buffers(), content["integer_buffers"]
        for name, initial in self._initial.items():
            buffers[name].data.copy_(changed.get(name, torch.from_numpy(initial)))
        self._averaged_names = set(content.get("averaged_buffers", self._values))
        self._statistic_names = set(content.get("statistic_buffers", ()))
        self._excesses, self._next_excesses = {}, {}
        self._late_step_counts = dict(content.get("late_step_counts", ()))
        self.record_values()

    def _compute_scale(self, name: str) -> FloatVector:
        """The statistics of a normalization matter relative to their column's deviation."""
        values = self._values[name]
        variances = self._values.get(f"{name.removesuffix('running_mean')}running_var")
        floor: FloatVector | float = 1.0
        if name.endswith("running_var"):
            floor = _MIN_VARIANCE
        elif variances is not None and variances.shape == values.shape:
            floor = np.fmin(np.sqrt(np.abs(variances) + _MIN_VARIANCE), 1)
        return np.where(np.isfinite(values), floor + np.abs(values), 1)


def encode_digest(value: Tensor) -> list[int]:
    """Append a checksum, which the median of each byte keeps only if most digests are equal."""
    return _append_checksum(compute_digest(value.numpy(force=True).tobytes()))


def list_agreed_names(digests: Mapping[str, list[int]]) -> set[str]:
    return {
        name
        for name, digest in digests.items()
        if digest == _append_checksum(bytes(byte % 256 for byte in digest))
    }


def _append_checksum(digest: bytes) -> list[int]:
    return list(digest[:_DIGEST_BYTES] + compute_digest(digest[:_DIGEST_BYTES])[:_DIGEST_BYTES])


def _compute_change(name: str, before: FloatVector, after: FloatVector) -> FloatVector:
    """The result is non-finite where a finite value became non-finite."""
    is_unchanged = (before == after) | (np.isnan(before) & np.isnan(after))
    if not (is_unchanged | np.isfinite(before)).all():
        raise InputError(
            f"buffer {name!r} starts with a non-finite value that training changes, so it cannot "
            "be averaged; start it with a finite value, or register it with persistent=False"
        )
    return np.where(is_unchanged, 0, before - after)


def _compute_limit(values: FloatVector) -> FloatVector:
    return _MAX_RELATIVE_CHANGE * np.where(np.isfinite(values), 1 + np.abs(values), 1)
