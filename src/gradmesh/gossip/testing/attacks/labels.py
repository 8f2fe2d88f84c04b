"""Minibatches with flipped labels."""

from dataclasses import dataclass, replace

from gradmesh.data.batch import Batch, BatchSource


@dataclass(frozen=True, slots=True)
class FlippedLabels:
    source: BatchSource

    def read_batch(self, step_index: int) -> Batch:
        batch = self.source.read_batch(step_index)
        return replace(batch, labels=1 - batch.labels)
