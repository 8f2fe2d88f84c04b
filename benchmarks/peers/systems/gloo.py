"""Synchronous training and DiLoCo on the hierarchical exchange. A lost worker ends the job."""

import time
from concurrent.futures import ThreadPoolExecutor

import torch.distributed as dist
from torch import nn

from benchmarks.peers.learner import OuterOptimizer
from benchmarks.peers.systems.exchange import Exchange
from benchmarks.peers.systems.peer import ShardLearner, join_peers, run_service, wait_for_peers
from benchmarks.peers.trial import Worker

__all__ = ["run_service", "train_model"]


def train_model(worker: Worker) -> nn.Module:
    trial, task = worker.trial, worker.trial.task
    learner, store = ShardLearner(worker), join_peers(worker)

    def create_exchange(name: str, members: range) -> Exchange:
        prefix_store = dist.PrefixStore(name, store)
        return Exchange(prefix_store, worker, learner, members, trial.timeout_seconds)

    site = task.get_site(worker.index)
    exchange = create_exchange("all", range(task.worker_count))
    if trial.settings.local_step_count > 1:
        site_exchange = create_exchange(f"site{site}", task.get_site_workers(site))
    wait_for_peers(store, worker, "connected")
    if trial.settings.local_step_count > 1:
        _train_with_local_steps(learner, exchange, site_exchange)
    elif trial.settings.has_overlap:
        _train_with_overlap(learner, exchange)
    elif trial.settings.lookahead_count:
        _train_with_lookahead(learner, exchange)
    else:
        for round_index in range(trial.settings.round_count):
            gradient = exchange.compute_mean(learner.compute_step_gradient(round_index))
            learner.apply_gradient(gradient, round_index)
    worker.record_finish(time.time())
    wait_for_peers(store, worker, "finish")
    return learner.model


def _train_with_overlap(learner: ShardLearner, exchange: Exchange) -> None:
    round_count, gradient = learner.settings.round_count, learner.compute_step_gradient(0)
    with ThreadPoolExecutor(1) as executor:
        for round_index in range(round_count):
            future = executor.submit(exchange.compute_mean, gradient)
            if round_index + 1 < round_count:
                gradient = learner.compute_step_gradient(round_index + 1)
            learner.apply_gradient(future.result(), round_index)


def _train_with_lookahead(learner: ShardLearner, exchange: Exchange) -> None:
    round_count, lookahead = learner.settings.round_count, None
    with ThreadPoolExecutor(1) as executor:
        for round_index in range(round_count):
            gradient = learner.compute_step_gradient(round_index)
            if lookahead:
                gradient = learner.add_lookahead(gradient, lookahead)
            future = executor.submit(exchange.compute_mean, gradient)
            if round_index + 1 < round_count:
                lookahead = learner.compute_step_lookahead(round_index)
            learner.apply_gradient(future.result(), round_index)


def _train_with_local_steps(
    learner: ShardLearner, exchange: Exchange, site_exchange: Exchange
) -> None:
    outer_optimizer, step_count = OuterOptimizer(learner), learner.settings.local_step_count
    for round_index in range(learner.settings.round_count):
        used_indexes = []
        for step_index in range(round_index * step_count, (round_index + 1) * step_count):
            gradient = site_exchange.compute_mean(learner.compute_step_gradient(step_index))
            learner.apply_gradient(gradient, step_index)
            used_indexes.append(gradient.indexes)
        difference = outer_optimizer.compute_difference(used_indexes)
        outer_optimizer.apply_difference(exchange.compute_mean(difference))
