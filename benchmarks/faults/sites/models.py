"""The factories of the campaign's jobs. Both are logistic regression."""

import os
import time

from gradmesh.training.logistic import LogisticTrainer


class DelayedTrainer(LogisticTrainer):
    def compute_gradient(self, parameters, batch):
        time.sleep(float(os.environ.get("STEP_SECONDS", 0)))
        return super().compute_gradient(parameters, batch)


def create_module(config, encoding):
    from torch import nn

    class LinearModule(nn.Module):
        def __init__(self):
            super().__init__()
            self.numeric = nn.Linear(encoding.numeric_count, 1)

        def forward(self, numeric, categorical):
            return self.numeric(numeric)

    return LinearModule()
