"""What `status` and `export` show during a repair."""

from gradmesh.client.status import get_repeat_position
from gradmesh.worker.publication import describe_model
from tests.protocol.cluster import create_simulator, run_to_position
from tests.protocol.slow_jobs import create_kill


def test_a_repair_lowers_the_reported_position_but_not_the_round_of_an_export():
    simulator = create_simulator("flat", 100, [create_kill(1, 0.2, 0.6)])
    models, positions = [], set()
    run_to_position(simulator, 10)
    worker = simulator.workers[0]

    def record_reports():
        state, parameters = worker.node.committed_state, worker.learner.get_parameters()
        models.append(describe_model(parameters, state, simulator.membership))
        position = get_repeat_position(worker.get_status())
        positions.add(position)
        is_repeating = worker.node.state.ledger.extension_rounds and not worker.has_final_model()
        assert position is None or is_repeating

    simulator.run_until_finished(record_reports)
    rounds = [model.round for model in models]
    assert rounds == sorted(rounds) and models[-1].position == 100
    assert max(model.round - model.position for model in models) > 30
    assert len(positions) > 30
