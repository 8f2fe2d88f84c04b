"""Selects the worker whose model a majority agrees with. journal/export.md compares the options.

A worker's log can claim any round and any model. If most workers are honest, every majority
contains an honest one, so the model with the closest majority is near an honest model.
"""

import statistics
from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from gradmesh.arrays import FloatVector
from gradmesh.gossip.state import Progress, WorkerState

_SKETCH_SIZE = 256
_BLOCK_SIZE = 2**16


def select_majority_worker(
    states: Iterable[tuple[int, WorkerState]], tolerance: float, seed: int = 0
) -> int | None:
    """Return the worker with the closest majority, among those at least as recent as the median.

    One state is in memory at a time. The result is None if no worker has a trained model.

    Args:
        tolerance: The relative distance within which models are equal, and the lowest index wins.
        seed: Selects the sketch. A worker that knows it can hide a difference from the sketch.
    """
    recencies, sketches = {}, {}
    for index, state in states:
        if has_trained_model(state.progress):
            sketch = _sketch_model(state.model, seed)
            if np.isfinite(sketch).all():
                recencies[index], sketches[index] = _get_recency(state.progress), sketch
    if not sketches:
        return None
    median_recency = statistics.median_high(recencies.values())
    radii = _compute_majority_radii(sketches)
    candidates = sorted(index for index in sketches if recencies[index] >= median_recency)
    typical_norm = statistics.median_low(float(np.linalg.norm(s)) for s in sketches.values())
    return min(candidates, key=lambda index: max(radii[index], tolerance * max(1, typical_norm)))


def has_trained_model(progress: Progress) -> bool:
    return progress.has_joined or progress.is_finished


def _get_recency(progress: Progress) -> tuple[bool, int]:
    return progress.is_finished, 0 if progress.is_finished else progress.model_round


def _sketch_model(model: FloatVector, seed: int) -> NDArray[np.float64]:
    """Sum the parameters with random signs into buckets, which preserves distances."""
    generator, sketch = np.random.default_rng(seed), np.zeros(_SKETCH_SIZE)
    for start in range(0, len(model), _BLOCK_SIZE):
        block = model[start : start + _BLOCK_SIZE]
        buckets = generator.integers(2 * _SKETCH_SIZE, size=len(block), dtype=np.uint16)
        sums = np.bincount(buckets, block, 2 * _SKETCH_SIZE)
        with np.errstate(invalid="ignore"):
            sketch += sums[:_SKETCH_SIZE] - sums[_SKETCH_SIZE:]
    return sketch


def _compute_majority_radii(sketches: Mapping[int, NDArray[np.float64]]) -> dict[int, float]:
    """Return the radius around each sketch that contains more than half of all sketches."""
    matrix = np.array(list(sketches.values()))
    return {
        index: float(np.sort(np.linalg.norm(matrix - sketch, axis=1))[len(matrix) // 2])
        for index, sketch in sketches.items()
    }
