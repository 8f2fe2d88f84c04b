"""A gradient that ends at its time limit is that of the minibatches before its cursor."""

import numpy as np
import pytest

from gradmesh.data.batch import Batch
from gradmesh.protocol import GradientTask
from gradmesh.training import time_limit


class NumberedBatches:
    """Each minibatch has its index as its label. Those at `empty_indexes` have no row."""

    def __init__(self, empty_indexes=()):
        self.empty_indexes = empty_indexes

    def read_batch(self, step_index):
        labels = np.full(int(step_index not in self.empty_indexes), step_index)
        return Batch(np.zeros((len(labels), 0)), np.zeros((len(labels), 0)), labels)


@pytest.fixture
def run_task(monkeypatch):
    def run_timed_task(limit, max_seconds, final_seconds=0.0):
        """A minibatch takes 1 s in the loop, and `final_seconds` after it."""
        batches, indexes = limit.read_batches(GradientTask(10, 8, 0, max_seconds=max_seconds)), []
        for batch in limit.iterate_batches(batches):
            indexes.append(int(batch.labels[0]))
            clock[0] += 1
        clock[0] += final_seconds * len(indexes)
        return indexes, limit.finish_task()

    clock = [0.0]
    monkeypatch.setattr(time_limit, "time", type("Time", (), {"monotonic": lambda: clock[0]}))
    return run_timed_task


@pytest.mark.parametrize(
    ("max_seconds", "empty_indexes", "expected"),
    [
        (np.inf, (), (list(range(10, 18)), 18)),
        (0.01, (), ([10], 11)),
        (3, (), ([10, 11, 12], 13)),
        (2, (10, 13), ([11, 12], 14)),
        (9, (17,), (list(range(10, 17)), 18)),
        (1, range(18), ([], 18)),
    ],
)
def test_the_cursor_follows_the_used_minibatches(run_task, max_seconds, empty_indexes, expected):
    assert run_task(time_limit.TimeLimit(NumberedBatches(empty_indexes)), max_seconds) == expected


def test_the_work_after_the_loop_counts_from_the_second_task_on(run_task):
    limit = time_limit.TimeLimit(NumberedBatches())
    assert [run_task(limit, 6, final_seconds=1.0)[1] for _ in range(3)] == [16, 13, 13]


def test_a_task_without_a_limit_does_not_shorten_the_next(run_task):
    limit = time_limit.TimeLimit(NumberedBatches())
    run_task(limit, np.inf, final_seconds=2.0)
    assert run_task(limit, 6)[1] == 16
