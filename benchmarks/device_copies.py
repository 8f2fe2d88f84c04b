"""The time of one round of examples/fraud_model.py on a CUDA device: copies against local steps.

python benchmarks/device_copies.py [--local-steps 32] [--batch-size 256]
"""

import argparse
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import torch

from gradmesh.buffers import allocate_like
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding, NumericFeature
from gradmesh.gossip.steps import StepTask
from gradmesh.pytorch.gossip.local_steps import LocalSteps
from gradmesh.training.config import ModelConfig, TrainingConfig

sys.path.insert(0, str(Path(__file__).parents[1]))
from examples.fraud_model import create_trainer

WARM_UP_ROUNDS = 3
ROUND_COUNT = 20
ENCODING = FeatureEncoding(
    label="label",
    positive_rate=0.03,
    numeric_features=tuple(NumericFeature(name=f"x{index}") for index in range(16)),
    categorical_features=tuple(
        CategoricalFeature(name=f"key{index}", bucket_count=128) for index in range(4)
    ),
)


def create_batches(count, row_count):
    generator = np.random.default_rng(0)
    return [
        Batch(
            generator.standard_normal((row_count, ENCODING.numeric_count), np.float32),
            generator.integers(128, size=(row_count, ENCODING.categorical_count), dtype=np.int32),
            (generator.random(row_count) < ENCODING.positive_rate).astype(np.float32),
        )
        for _ in range(count)
    ]


def time_calls(function, durations):
    def call_and_time(*arguments):
        torch.cuda.synchronize()
        start = time.perf_counter()
        result = function(*arguments)
        torch.cuda.synchronize()
        durations.append(time.perf_counter() - start)
        return result

    return call_and_time


def copy_vector(vector):
    """Return a copy in pooled memory, where a worker has its vectors."""
    copy = allocate_like(vector)
    copy[:] = vector
    return copy


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--local-steps", type=int, default=32)
    parser.add_argument("--batch-size", type=int, default=256)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    step_count = arguments.local_steps
    batches = create_batches(step_count, arguments.batch_size)
    source = SimpleNamespace(read_batch=lambda index: batches[index % step_count])
    trainer = create_trainer(ModelConfig(), ENCODING)
    solver = trainer.create_solver(source, TrainingConfig(local_steps=step_count), 1.0)
    model = trainer.create_parameters(0)
    correction = copy_vector(np.zeros_like(model))
    durations = defaultdict(list)
    run_round = time_calls(solver.run_steps, durations["whole round"])
    with patch.multiple(
        LocalSteps,
        start_round=time_calls(LocalSteps.start_round, durations["copies to the device"]),
        finish_round=time_calls(LocalSteps.finish_round, durations["copies to the host"]),
    ):
        for index in range(WARM_UP_ROUNDS + ROUND_COUNT):
            task = StepTask(copy_vector(model), correction, index, index * step_count)
            model = run_round(task).model
    total, *copies = durations.values()
    durations["one local step"] = (np.array(total) - np.sum(copies, axis=0)) / step_count
    print(f"{torch.cuda.get_device_name()}, {len(model):,} parameters, {step_count} local steps")
    for name, values in durations.items():
        values = [1000 * value for value in values[WARM_UP_ROUNDS:]]
        print(f"{name}: {statistics.median(values):.2f} ms ({min(values):.2f}-{max(values):.2f})")
    print(f"peak device memory: {torch.cuda.max_memory_allocated() / 2**30:.2f} GiB")


if __name__ == "__main__":
    main()
