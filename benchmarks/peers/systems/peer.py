"""What the PyTorch peers share: the rendezvous, and a learner that reads the worker's shard."""

import ctypes
import signal
from datetime import timedelta

import torch.distributed as dist

from benchmarks.peers.learner import Learner, Update
from benchmarks.peers.shards import ShardBatches
from benchmarks.peers.task import Rows
from benchmarks.peers.trial import Worker

_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8


class ShardLearner(Learner):
    def __init__(self, worker: Worker) -> None:
        super().__init__(worker.create_model(), worker.trial.settings)
        self.batches = ShardBatches(worker.shard_path)

    def compute_step_gradient(self, step_index: int) -> Update:
        return self.compute_gradient(self._read_batches(step_index, 0, self.settings.batch_count))

    def compute_step_lookahead(self, step_index: int) -> Update:
        counts = self.settings.batch_count, self.settings.lookahead_count
        return self.compute_lookahead(self._read_batches(step_index, *counts))

    def _read_batches(self, step_index: int, offset: int, count: int) -> list[Rows]:
        stride = self.settings.batch_count + (self.settings.lookahead_count or 0)
        return [self.batches[step_index * stride + offset + index] for index in range(count)]


def run_service(worker: Worker) -> None:
    _store = _open_store(worker, is_server=True)
    signal.pause()


def join_peers(worker: Worker) -> dist.Store:
    """Tune the allocator, and wait until every worker has started once."""
    # By default, glibc unmaps each large tensor, and the next round faults its pages in again.
    for option, value in ((_M_TRIM_THRESHOLD, -1), (_M_MMAP_MAX, 0), (_M_ARENA_MAX, 1)):
        ctypes.CDLL(None).mallopt(option, value)
    store = _open_store(worker, is_server=False)
    wait_for_peers(store, worker, "start")
    return store


def wait_for_peers(store: dist.Store, worker: Worker, name: str) -> None:
    if store.add(f"{name}/count", 1) == worker.trial.task.worker_count:
        store.set(name, "")
    store.wait([name])


def _open_store(worker: Worker, *, is_server: bool) -> dist.TCPStore:
    trial = worker.trial
    timeout = timedelta(seconds=trial.timeout_seconds)
    return dist.TCPStore(trial.hosts[0], trial.base_port, is_master=is_server, timeout=timeout)
