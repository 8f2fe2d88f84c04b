"""The time of one round of examples/fraud_model.py on a CUDA device: copies against minibatches.

python -m benchmarks.performance.device_copies [--local-steps 32] [--batch-size 256]
"""

import argparse
import statistics
import time
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import torch

from examples.fraud_model import create_trainer
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding, NumericFeature
from gradmesh.protocol import GradientTask, Step
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.pytorch.flat_module import FlatModule
from gradmesh.training.pytorch.gradients import GradientSum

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
    learner = trainer.create_learner(source, 1.0, TrainingConfig())
    durations = defaultdict(list)
    compute_gradient = time_calls(learner.compute_gradient, durations["gradient, with its copy"])
    copy_gradient = time_calls(GradientSum.compute_mean, durations["copy to the host"])
    apply_step = time_calls(learner.apply_step, durations["step, with its copy"])
    copy_mean = time_calls(FlatModule.convert_vector, durations["copy to the device"])
    with (
        patch.object(GradientSum, "compute_mean", copy_gradient),
        patch.object(FlatModule, "convert_vector", copy_mean),
    ):
        for index in range(WARM_UP_ROUNDS + ROUND_COUNT):
            gradient = compute_gradient(GradientTask(index * step_count, step_count, index))
            apply_step(
                Step(
                    gradient.values,
                    index,
                    0,
                    gradient.usage,
                    gradient.hyperparameters,
                    tables=gradient.tables,
                )
            )
    total, copy, *_ = durations.values()
    durations["one minibatch"] = np.subtract(total, copy) / step_count
    size = trainer.layout.parameter_count
    print(f"{torch.cuda.get_device_name()}, {size:,} parameters, {step_count} minibatches")
    for name, values in durations.items():
        values = [1000 * value for value in values[WARM_UP_ROUNDS:]]
        print(f"{name}: {statistics.median(values):.2f} ms ({min(values):.2f}-{max(values):.2f})")
    print(f"peak device memory: {torch.cuda.max_memory_allocated() / 2**30:.2f} GiB")


if __name__ == "__main__":
    main()
