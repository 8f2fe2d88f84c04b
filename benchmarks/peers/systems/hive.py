"""hivemind's Optimizer with local updates, on loopback, without UPnP, AutoNAT or relays."""

import itertools
import os
import time

import hivemind
import torch
from hivemind.compression import Float16Compression

from benchmarks.peers.learner import ShardLearner
from benchmarks.peers.trial import Worker

RESTARTS_ALL_WORKERS = False
_MATCHMAKING_SECONDS = {"small": 1.5, "large": 3.0}
_AVERAGING_TIMEOUT_SECONDS = {"small": 10.0, "large": 60.0}


class _OptimizerGroup(torch.optim.Optimizer):
    """hivemind takes one optimizer, and a model with a sparse table has two."""

    def __init__(self, optimizers: list[torch.optim.Optimizer]) -> None:
        super().__init__([group for item in optimizers for group in item.param_groups], {})
        self._optimizers = optimizers

    def step(self, closure=None) -> None:
        for optimizer in self._optimizers:
            optimizer.step()


def run_worker(worker: Worker) -> None:
    trial, settings = worker.trial, worker.trial.settings
    matchmaking_seconds = _MATCHMAKING_SECONDS[trial.dataset.workload_name]
    # hivemind forks, so it starts before the data loader and PyTorch create their threads.
    dht = _join_table(worker)
    learner = ShardLearner(worker)
    optimizer = hivemind.Optimizer(
        dht=dht,
        run_id="benchmark",
        optimizer=_OptimizerGroup(learner.optimizers),
        batch_size_per_step=settings.batch_size,
        target_batch_size=settings.batch_size * settings.period * trial.worker_count,
        use_local_updates=True,
        delay_state_averaging=False,
        matchmaking_time=matchmaking_seconds,
        averaging_timeout=_AVERAGING_TIMEOUT_SECONDS[trial.dataset.workload_name],
        state_averaging_compression=Float16Compression(),
        averager_opts={
            "request_timeout": matchmaking_seconds / 2,
            "target_group_size": trial.worker_count,
        },
        tracker_opts={"min_refresh_period": 0.3, "default_refresh_period": 0.5},
    )
    if worker.attempt:
        optimizer.load_state_from_peers()
    worker.wait_for_start()
    final_epoch_count = 0
    for step_index in itertools.count():
        start, epoch = time.thread_time(), optimizer.local_epoch
        position = round(1000 * worker.elapsed_seconds)
        learner.compute_gradients(step_index)
        learner.set_learning_rate(position)
        optimizer.step()
        worker.apply_slowdown(time.thread_time() - start)
        if optimizer.local_epoch != epoch:
            learner.record_model(is_final=True)
            final_epoch_count += position >= settings.steps
        # A worker whose peers have left would wait for them until its timeouts expire.
        if final_epoch_count == 2 or position > 1.5 * settings.steps + 3000:
            learner.record_model(is_final=True)
            return


def _join_table(worker: Worker) -> hivemind.DHT:
    path = worker.trial.snapshot_directory / "hivemind-address"
    while worker.index and not path.exists():
        time.sleep(0.05)
    dht = hivemind.DHT(
        initial_peers=[path.read_text()] if worker.index else [],
        host_maddrs=["/ip4/127.0.0.1/tcp/0"],
        auto_nat=False,
        nat_port_map=False,
        use_relay=False,
        use_auto_relay=False,
        start=True,
    )
    if worker.index == 0:
        path.with_suffix(".partial").write_text(str(dht.get_visible_maddrs()[0]))
        os.replace(path.with_suffix(".partial"), path)
    return dht
