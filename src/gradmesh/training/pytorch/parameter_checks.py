"""Notices writes to parameters, and differences between workers, without a pass over a table."""

from collections.abc import Collection, Sequence
from itertools import compress

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from gradmesh.errors import DivergenceError, InputError
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.gradients import UsedRows

Samples = NDArray[np.float64]

_SAMPLE_COUNT = 256
# Other hardware changes a step by up to this fraction, if the optimizer computes in bfloat16.
_STEP_TOLERANCE = 2.0**-4
# Relative to a parameter: the rounding error of each step, and that of the initial values.
_ROUNDING_ERROR, _INITIAL_ERROR = 2.0**-22, 2.0**-16


class ParameterChecks:
    """Each worker reports a random projection of a fixed sample of each parameter.

    Attributes:
        tolerances: How far rounding can have moved each projection since it equaled the median.
    """

    def __init__(self, flat_module: FlatModule) -> None:
        self._parameters = {i: p for i, p in flat_module.parameters.items() if p.numel()}
        self._names = [flat_module.layout.tensors[index].name for index in self._parameters]
        # Unlike those of `default_rng`, its numbers are the same in every NumPy release.
        generator = np.random.RandomState(0)
        indexes = [
            generator.randint(size, size=_SAMPLE_COUNT) if size > _SAMPLE_COUNT else np.arange(size)
            for size in map(Tensor.numel, self._parameters.values())
        ]
        self._indexes = [torch.from_numpy(item).to(flat_module.device) for item in indexes]
        *self._offsets, sample_count = np.cumsum([0, *map(len, indexes)])
        signs = generator.choice([-1.0, 1.0], sample_count)
        self._weights = signs * generator.uniform(0.5, 1, sample_count)
        self._finite_indexes = {i for i, p in self._parameters.items() if p.isfinite().all()}
        self.tolerances = np.zeros(len(indexes))

    @torch.no_grad()
    def read_samples(self) -> Samples:
        parts = list(map(Tensor.take, self._parameters.values(), self._indexes))
        samples = torch.cat(parts or [torch.empty(0)]).nan_to_num_(0, 0, 0)
        return samples.numpy(force=True).astype(np.float64)

    def project_samples(self, samples: Samples) -> list[float]:
        return list(np.add.reduceat(samples * self._weights, self._offsets).tolist())

    def compare_samples(
        self, samples: Samples, medians: Sequence[float], position: int, tolerances: Samples | float
    ) -> None:
        """Raise InputError if rounding cannot explain a difference from the workers' median."""
        errors = np.abs(np.subtract(self.project_samples(samples), medians))
        limits = tolerances + _INITIAL_ERROR * self._compute_norms(samples)
        for index in np.flatnonzero(errors > limits):
            raise InputError(
                f"the parameter {self._names[index]!r} differs from the job's in round {position}, "
                "so a step, a hook or a write to it depends on this worker's rows, on unseeded "
                "random numbers, or on a Python variable that a restart or a skipped round has "
                "changed; make the same writes on every worker, pass every optimizer to "
                "MeshOptimizer, and keep such variables in loop_state or in optimizer.state"
            )

    def list_changed_names(self, first: Samples, second: Samples) -> list[str]:
        """Return the parameters in which two results differ by more than a rounding error."""
        limits = _ROUNDING_ERROR * self._compute_norms(first)
        return list(compress(self._names, self._compute_norms(first - second) > limits))

    def update_tolerances(
        self, samples: Samples, medians: Sequence[float], *, is_initial: bool
    ) -> None:
        """Accept any initial difference, because the handshake has."""
        errors = np.abs(np.subtract(self.project_samples(samples), medians))
        self.tolerances = 2 * errors if is_initial else np.where(errors, self.tolerances, 0)

    def add_tolerance(self, before: Samples, after: Samples) -> None:
        """Account for a step."""
        self.tolerances += _STEP_TOLERANCE * self._compute_norms(after - before)
        self.tolerances += _ROUNDING_ERROR * self._compute_norms(after)

    def split_samples(self, samples: Samples) -> dict[str, bytes]:
        parts = np.split(samples, self._offsets[1:])
        return {name: part.tobytes() for name, part in zip(self._names, parts, strict=False)}

    @torch.no_grad()
    def compute_signatures(self, used: UsedRows, ignored: Collection[Tensor]) -> dict[str, object]:
        """A write through `data` changes no version, so these cover the last step's values too."""
        large = {
            index: used[index]
            for index, item in self._parameters.items()
            if item.numel() > _SAMPLE_COUNT and index in used
        }
        sums = [
            item.view(torch.int32).sum(dtype=torch.int32) for item in self._select_values(large)
        ]
        checksums = dict(zip(large, torch.stack(sums).tolist() if sums else (), strict=True))
        return {
            name: (item not in ignored and item._version, checksums.get(index))
            for name, (index, item) in zip(self._names, self._parameters.items(), strict=True)
        }

    @torch.no_grad()
    def check_finite_values(self, used: UsedRows, position: int) -> None:
        finite = {index: rows for index, rows in used.items() if index in self._finite_indexes}
        sums = [item.sum() for item in self._select_values(finite)]
        if sums and not torch.stack(sums).isfinite().all():
            raise DivergenceError(
                f"the optimizer's step in round {position} is non-finite; lower the learning rate, "
                "and start a new job"
            )

    def _compute_norms(self, samples: Samples) -> Samples:
        return np.sqrt(np.add.reduceat(samples * samples, self._offsets))

    def _select_values(self, used: UsedRows) -> list[Tensor]:
        return [
            tensor if (rows := used[index]) is None else tensor.index_select(0, rows)
            for index, tensor in self._parameters.items()
            if index in used
        ]
