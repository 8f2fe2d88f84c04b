"""A job of real processes that is extended after a late fault."""

import numpy as np

from gradmesh.client.states import read_durable_state
from tests.workspace import TRAIN, wait_until

ROUNDS = 300


def test_extension_survives_a_stop_and_ends_with_equal_weights(workspace):
    workspace.create_weight_job([2] * 5, rounds=ROUNDS)
    workspace.set_step_seconds(0.005)
    workspace.write_file(
        "faults.toml", 'faults = [{kind = "kill", workers = [1], start = 0.2, end = 0.99}]'
    )
    arguments = (*TRAIN, "--faults", "faults.toml")
    launcher = workspace.start(*arguments)
    workspace.wait_for_round(1)
    directory = workspace.path / "run/workers/0"

    def is_repeating():
        state = read_durable_state(directory)
        return state and state.head.ledger.extension_rounds

    wait_until(is_repeating, "the extension")

    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)
    assert {worker.state for worker in workspace.get_workers()} == {"stopped"}
    report = workspace.run_json(*arguments)

    assert report["audit"]["passed"] and report["missing_workers"] == []
    assert report["extension_rounds"] > 0
    assert {(w.state, w.round) for w in workspace.get_workers()} == {
        ("finished", ROUNDS + report["extension_rounds"])
    }
    np.testing.assert_allclose(workspace.read_weights(), 1 / 5, rtol=0.02)
