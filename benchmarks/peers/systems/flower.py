"""Flower's FedAvg over its bidirectional gRPC transport, which has the lowest round latency."""

import logging
import os

os.environ |= {"FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1"}

from flwr.client import NumPyClient
from flwr.common import ndarrays_to_parameters
from flwr.compat.client.app import start_client
from flwr.compat.server.app import start_server
from flwr.server import ServerConfig
from flwr.server.strategy import FedAvg

from benchmarks.peers.learner import ShardLearner
from benchmarks.peers.trial import Trial, Worker

RESTARTS_ALL_WORKERS = False
logging.getLogger("flwr").setLevel(logging.ERROR)


class _Client(NumPyClient):
    """Keeps its optimizer's moments between rounds. The last round only delivers the result."""

    def __init__(self, learner: ShardLearner) -> None:
        self._learner = learner

    def fit(self, parameters, config):
        learner, settings, round_index = self._learner, self._learner.settings, config["round"]
        learner.worker.wait_for_start()
        learner.get_vector()[:] = parameters[0]
        is_final = round_index == settings.round_count
        learner.record_model(is_final=is_final)
        for offset in range(0 if is_final else settings.period):
            learner.run_step(round_index * settings.period + offset)
        # Equal weights give the same objective as the other systems have.
        return [learner.get_vector()], 1, {}


def run_server(trial: Trial) -> None:
    def configure_round(server_round: int) -> dict[str, int]:
        # Only the first round waits for every client.
        count = trial.worker_count if server_round == 1 else 1
        strategy.min_fit_clients = strategy.min_available_clients = count
        return {"round": server_round - 1}

    strategy = FedAvg(
        fraction_evaluate=0.0,
        on_fit_config_fn=configure_round,
        initial_parameters=ndarrays_to_parameters([trial.dataset.trainer.create_parameters(0)]),
    )
    config = ServerConfig(trial.settings.round_count + 1)
    start_server(server_address=_get_address(trial), config=config, strategy=strategy)


def run_worker(worker: Worker) -> None:
    client = _Client(ShardLearner(worker)).to_client()
    start_client(
        server_address=_get_address(worker.trial), client=client, insecure=True, max_wait_time=30
    )


def _get_address(trial: Trial) -> str:
    return f"{trial.hosts[0]}:{trial.base_port}"
