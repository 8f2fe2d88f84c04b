import numpy as np

from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.testing.quadratic import create_topology
from gradmesh.testing.scenario import Scenario, Timing
from gradmesh.testing.simulator import Simulator
from gradmesh.training.config import TrainingConfig
from gradmesh.training.solver import create_solver
from tests.training.problems import QuadraticProblem


def test_default_optimizer_passes_the_weight_test_on_a_chain_of_sites_with_delay():
    config, site_count = TrainingConfig(), 6
    dials = {index: [index, min(index + 1, site_count - 1)] for index in range(site_count)}
    sites, members = create_topology([2] * site_count, dials)
    problems = [QuadraticProblem(lambda _, row=row: row) for row in np.eye(len(members))]
    simulator = Simulator(
        Scenario(
            ProtocolSettings(rounds=config.rounds),
            sites,
            members,
            np.zeros(len(members), np.float32),
            lambda index: create_solver(problems[index], problems[index], config),
            timing=Timing(remote_latency_seconds=0.025),
        )
    )
    simulator.run()
    models = simulator.get_final_models()
    np.testing.assert_allclose([models[m.index] for m in members], 1 / len(members), rtol=0.02)
