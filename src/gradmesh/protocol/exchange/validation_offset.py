"""Keeps a worker's validation losses comparable when its validation rows change.

A worker selects other rows if its files change or it loses its disk. Their loss has another level.
"""

import math
from dataclasses import replace

import numpy as np

from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.learning import GradientSource, GradientTask


@np.errstate(over="ignore")
def measure_validation_offset(
    source: GradientSource, task: GradientTask, version: Version, index: int
) -> float:
    """Return the best version's recorded loss at worker `index`, minus its loss in `source`."""
    best, position = version.best, version.header.progress.best_position
    if best is None or not position or index >= len(best.tally):
        return 0.0
    task = replace(task, model=best.model, step_count=1, position=position)
    if (loss := source.compute_gradient(task).validation_loss) is None:
        return 0.0
    offset = float(best.tally["validation_loss"][index]) - float(np.float32(loss))
    return offset if math.isfinite(offset) else 0.0
