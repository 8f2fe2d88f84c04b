"""The pool must never hand out memory that a view still uses."""

import numpy as np
import pytest

from gradmesh.arrays import view_bytes
from gradmesh.buffers import MIN_POOLED_BYTES, allocate_array, allocate_bytes, release_idle_blocks
from gradmesh.optimizers import Optimizer
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config

VIEWS = [
    lambda array: array[5:][1:].reshape(-1, 1),
    lambda array: view_bytes(array)[8:].toreadonly(),
    lambda array: np.frombuffer(view_bytes(array)[8:], np.float32)[1:],
]


@pytest.mark.parametrize("create_view", VIEWS)
def test_memory_is_reused_only_after_its_last_view(monkeypatch, create_view):
    def allocate():
        return allocate_array(MIN_POOLED_BYTES, np.dtype(np.float32))

    monkeypatch.setattr("gradmesh.buffers._free_blocks", {})
    array = allocate()
    address, view = array.ctypes.data, create_view(array)
    del array
    other = allocate()
    assert other.ctypes.data != address
    del view
    assert allocate().ctypes.data == address


def test_a_checkpoint_reuses_the_memory_of_the_previous_one(monkeypatch):
    monkeypatch.setattr("gradmesh.buffers._free_blocks", free_blocks := {})
    layout = ParameterLayout([TensorSpec("weights", (MIN_POOLED_BYTES,))])
    optimizer = Optimizer(layout, create_config(), np.ones(MIN_POOLED_BYTES, np.float32))
    address = optimizer.save_state().parameters.ctypes.data
    assert len(free_blocks) == 1
    copy = optimizer.save_state().parameters
    assert copy.ctypes.data == address and copy.all() and not free_blocks


def test_only_blocks_without_a_use_between_two_calls_are_released(monkeypatch):
    monkeypatch.setattr("gradmesh.buffers._free_blocks", free_blocks := {})
    monkeypatch.setattr("gradmesh.buffers._idle_keys", set())
    buffers = [allocate_bytes(MIN_POOLED_BYTES) for _ in range(5)]
    del buffers
    release_idle_blocks()
    assert len(free_blocks) == 5

    for _ in range(3):
        allocate_bytes(MIN_POOLED_BYTES)

    release_idle_blocks()
    assert len(free_blocks) == 1
