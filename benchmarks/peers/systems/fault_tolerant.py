"""torchft's quorum, commit and recovery around the hierarchical exchange.

`Manager.allreduce` would send the dense table around a ring, so this peer replaces it.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import torch.distributed as dist
from torch import nn
from torchft import Manager
from torchft.checkpointing import HTTPTransport
from torchft.coordination import LighthouseServer
from torchft.process_group import create_store_client

from benchmarks.peers.learner import Update
from benchmarks.peers.systems import peer
from benchmarks.peers.systems.exchange import Exchange
from benchmarks.peers.trial import Worker

_RECOVERY_TIMEOUT = timedelta(seconds=60)


class _QuorumExchange:
    """The methods of a torchft process group that `Manager` calls."""

    def __init__(self, worker: Worker, learner: peer.ShardLearner) -> None:
        self._worker, self._learner = worker, learner
        self.exchange: Exchange | None = None

    def configure(self, store_address: str, *arguments: object) -> None:
        members, seconds = sorted(arguments[-1]), self._learner.settings.timeout_seconds
        self.exchange = None
        store = create_store_client(store_address, timedelta(seconds=seconds))
        self.exchange = Exchange(store, self._worker, self._learner, members, seconds)

    def errored(self) -> None:
        """The training loop reports errors to the manager itself."""


class _CheckpointTransport(HTTPTransport):
    """Advertises the worker's address. The emulated sites share one host name."""

    def __init__(self, host: str) -> None:
        self._host = host
        super().__init__(_RECOVERY_TIMEOUT, num_chunks=0)

    def address(self) -> str:
        return f"http://{self._host}:{super().address().rpartition(':')[2]}"


def run_service(worker: Worker) -> None:
    milliseconds = round(1000 * worker.trial.settings.heartbeat_timeout_seconds)
    _lighthouse = LighthouseServer(
        bind=f"0.0.0.0:{_get_lighthouse_port(worker)}",
        min_replicas=_get_quorum_size(worker),
        join_timeout_ms=round(1000 * _RECOVERY_TIMEOUT.total_seconds()),
        quorum_tick_ms=20,
        heartbeat_timeout_ms=milliseconds,
    )
    peer.run_service(worker)


def train_model(worker: Worker) -> nn.Module:
    settings, learner = worker.trial.settings, peer.ShardLearner(worker)
    store = peer.join_peers(worker)
    host, port = worker.trial.hosts[worker.index], worker.trial.get_port(worker.index)
    _manager_store = dist.TCPStore(host, port, is_master=True)
    group = _QuorumExchange(worker, learner)
    manager = Manager(
        group,
        learner.load_state,
        learner.get_state,
        min_replica_size=1,
        timeout=_RECOVERY_TIMEOUT,
        quorum_timeout=_RECOVERY_TIMEOUT,
        quorum_retries=100,
        rank=0,
        world_size=1,
        store_addr=host,
        store_port=port,
        lighthouse_addr=f"http://{worker.trial.hosts[0]}:{_get_lighthouse_port(worker)}",
        replica_id=f"worker{worker.index:05}",
        hostname=host,
        heartbeat_interval=timedelta(seconds=settings.heartbeat_timeout_seconds / 8),
        checkpoint_transport=_CheckpointTransport(host),
        init_sync=False,
    )

    def exchange_gradient(gradient: Update | None) -> Update | None:
        manager.wait_quorum()
        if not manager.errored():
            try:
                return group.exchange.compute_mean(gradient if manager.is_participating() else None)
            except RuntimeError as error:
                manager.report_error(error)
        return None

    peer.wait_for_peers(store, worker, "connected")
    executor, timeout = ThreadPoolExecutor(1), timedelta(seconds=worker.trial.timeout_seconds)
    if not worker.gradients_path.exists():
        # Form the first quorum and its connections before the first gradient starts the clock.
        manager.start_quorum(timeout=timeout)
        manager.wait_quorum()
    gradient = learner.compute_step_gradient(0) if settings.has_overlap else None
    while (step_index := manager.current_step()) < settings.round_count:
        manager.start_quorum(timeout=timeout)
        if not settings.has_overlap:
            gradient = learner.compute_step_gradient(step_index)
        future = executor.submit(exchange_gradient, gradient)
        following = learner.compute_step_gradient(step_index + 1) if settings.has_overlap else None
        mean = future.result()
        if manager.should_commit():
            learner.apply_gradient(mean, manager.current_step() - 1)
            gradient = following
        if not manager.is_participating():
            # The worker has recovered, so its gradients belong to an outdated model.
            gradient = None
    worker.record_finish(time.time())
    peer.wait_for_peers(store, worker, "finish")
    return learner.model


def _get_quorum_size(worker: Worker) -> int:
    count = worker.trial.task.worker_count
    return count if worker.trial.settings.waits_for_all else count // 2 + 1


def _get_lighthouse_port(worker: Worker) -> int:
    return worker.trial.get_port(worker.trial.task.worker_count)
