"""Time a step of the default optimizer on the models of the full-sized workloads.

taskset -c 0-2 python -m benchmarks.peers.steps
"""

import statistics
import time

import numpy as np

from benchmarks.peers.workloads import load_workloads
from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.vector_layout import convert_layout
from gradmesh.protocol import Step, TableRows
from gradmesh.training.config import TrainingConfig
from gradmesh.training.defaults import resolve_training_defaults
from gradmesh.training.pytorch.flat_module import FlatModule

STEP_COUNT = 12
USED_ROW_FRACTION = 0.25


def measure_steps(name: str) -> list[float]:
    table_names = ["table.weight"] if name == "reference" else []
    module = FlatModule(load_workloads()[name].create_model(), table_names)
    config = resolve_training_defaults(TrainingConfig(rounds=100), ["rounds"])
    optimizer = Optimizer(module.layout, config, module.create_vector(), table_names)
    layout, generator, seconds = convert_layout(module.layout), np.random.default_rng(0), []
    for position in range(STEP_COUNT):
        tables = []
        for table in layout.tables:
            indexes = np.flatnonzero(generator.random(table.row_count) < USED_ROW_FRACTION)
            values = generator.standard_normal((len(indexes), table.width), np.float32)
            tables.append(TableRows(indexes, values))
        gradient = generator.standard_normal(layout.dense_size, np.float32)
        start_time = time.perf_counter()
        optimizer.apply_step(Step(gradient, position, 0, tables=tables))
        seconds.append(time.perf_counter() - start_time)
    return seconds


if __name__ == "__main__":
    for workload in ("reference", "dense"):
        times = measure_steps(workload)
        print(f"{workload}: median {statistics.median(times):.3f} s, least {min(times):.3f} s")
