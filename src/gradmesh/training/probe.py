"""Identifies a factory's code by what it computes, for fixed parameters and rows.

So a comment, a renamed variable or another initialization is the same model, and another activation
or loss is not. journal/factory-probe.md compares this with a digest of the source.
"""

import math
from contextlib import suppress

import numpy as np
from msgspec import Struct

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.training.trainer import LossProvider, Trainer

_ROW_COUNT = 64
# The parameters repeat with this prime period.
_PERIOD = 65_521
# A float32 probability does not resolve larger logits.
_MAX_LOGIT = 8.0
# Relative to the logits. It allows for bfloat16 on other hardware.
_TOLERANCE = 0.02
# Rounding can move a few rows across a discontinuity, as in a top-k selection.
_MAX_OUTLIER_FRACTION = 0.1


class Probe(Struct, frozen=True):
    """`loss` is that of a `LossProvider`, and otherwise 0."""

    logits: tuple[float, ...]
    loss: float
    has_signed_inputs: bool

    def has_equal_scores(self, other: "Probe") -> bool:
        tolerance = _TOLERANCE * np.sqrt(np.mean(np.square(self.logits))) + 1e-5
        is_equal = np.abs(np.subtract(self.logits, other.logits)) <= tolerance
        return bool(is_equal.mean() >= 1 - _MAX_OUTLIER_FRACTION)

    def has_equal_loss(self, other: "Probe") -> bool:
        return math.isclose(self.loss, other.loss, rel_tol=_TOLERANCE)


def record_probe(trainer: Trainer, encoding: FeatureEncoding) -> Probe | None:
    """Return None for a model that draws random numbers, or needs other parameters or rows."""
    for is_signed in (True, False):
        # Each library has its own error for values outside a function's domain.
        with suppress(Exception):
            first, second = (compute_probe(trainer, encoding, is_signed) for _ in range(2))
            if first == second and np.isfinite([*first.logits, first.loss]).all():
                return first
    return None


@np.errstate(all="ignore")
def compute_probe(trainer: Trainer, encoding: FeatureEncoding, is_signed: bool) -> Probe:
    # Unlike those of `default_rng`, its numbers are the same in every NumPy release.
    generator = np.random.RandomState(0)
    batch, parameters = (
        create_probe_rows(encoding, generator, is_signed),
        _create_parameters(trainer, generator),
    )
    scores = np.asarray(trainer.predict(parameters, batch), np.float64).ravel()
    logits = np.clip(np.log(scores) - np.log1p(-scores), -_MAX_LOGIT, _MAX_LOGIT)
    loss = trainer.compute_loss(parameters, batch) if isinstance(trainer, LossProvider) else 0.0
    return Probe(tuple(logits.round(6).tolist()), float(loss), is_signed)


def create_probe_rows(
    encoding: FeatureEncoding, generator: "np.random.RandomState", is_signed: bool
) -> Batch:
    """Positive numeric inputs are for a model that needs them, as for a logarithm."""
    numeric = generator.uniform(-4 if is_signed else 0.01, 4, (_ROW_COUNT, encoding.numeric_count))
    counts = [feature.bucket_count for feature in encoding.categorical_features]
    buckets = generator.rand(_ROW_COUNT, len(counts)) * counts + encoding.list_bucket_offsets()
    labels = np.arange(_ROW_COUNT, dtype=np.float32) % 2
    return Batch(numeric.astype(np.float32), buckets.astype(np.int32), labels)


def _create_parameters(trainer: Trainer, generator: "np.random.RandomState") -> FloatVector:
    """Activations keep their scale, and buffers are positive, as a variance must be."""
    values = generator.standard_normal(_PERIOD).astype(np.float32)
    parameters = np.resize(values, trainer.layout.parameter_count)
    for name, tensor in trainer.layout.split_vector(parameters).items():
        if name in getattr(trainer, "buffer_names", ()):
            tensor[...] = 0.5 + np.abs(tensor) / 2
        elif tensor.ndim > 1:
            tensor /= math.sqrt(max(1, math.prod(tensor.shape[1:])))
        else:
            tensor *= 0.1 if "bias" in name else 1
    return parameters
