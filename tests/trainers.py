"""Custom models for tests. `Workspace` copies this module next to each job file."""

import os
import signal
import time
from pathlib import Path

import numpy as np

from gradmesh.training.layout import ParameterLayout, TensorSpec


class MeanTrainer:
    """The loss is `|x - row|**2 / 2`, so with one-hot shards it converges to the workers' weights.

    Files in the working directory control it: `delay` holds the seconds that each step takes, and
    `crash-INDEX` and `diverge-INDEX` break one worker.
    """

    def __init__(self, config, encoding):
        self.layout = ParameterLayout([TensorSpec("mean", (encoding.numeric_count,))])

    def create_parameters(self, seed):
        return np.zeros(self.layout.parameter_count, np.float32)

    def compute_gradient(self, parameters, batch):
        index = batch.numeric[0].argmax()
        time.sleep(float(Path("delay").read_text()))
        if Path(f"crash-{index}").exists():
            os.kill(os.getpid(), signal.SIGKILL)
        gradient = parameters - batch.numeric.mean(axis=0)
        if Path(f"diverge-{index}").exists():
            gradient *= np.nan
        return float(gradient @ gradient) / 2, gradient

    def predict(self, parameters, batch):
        return np.full(len(batch.numeric), 0.5)


class LargeTrainer(MeanTrainer):
    """The loss is `|x - center|**2 / 2` on 40 million parameters. The shard selects the center."""

    def __init__(self, config, encoding):
        self.layout = ParameterLayout([TensorSpec("mean", (40_000_000,))])

    def compute_gradient(self, parameters, batch):
        return 1.0, parameters - np.float32(1 + batch.numeric[0].argmax())


class SparseTrainer(MeanTrainer):
    """As `MeanTrainer`, with zeros appended up to 2**20 parameters."""

    def __init__(self, config, encoding):
        self.layout = ParameterLayout([TensorSpec("mean", (2**20,))])

    def compute_gradient(self, parameters, batch):
        count, gradient = batch.numeric.shape[1], np.zeros_like(parameters)
        loss, gradient[:count] = super().compute_gradient(parameters[:count], batch)
        return loss, gradient
