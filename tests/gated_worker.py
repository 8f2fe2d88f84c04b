"""The `gradmesh` command, with a gate: a worker computes no gradient from the round in file `gate`.

A test can thus hold a job of any model at a known round. The workers still answer queries.
"""

import time
from contextlib import suppress
from pathlib import Path

from gradmesh.cli.main import app
from gradmesh.worker.driver import WorkerDriver

run_computation = WorkerDriver.run_computation


def run_gated_computation(driver, action):
    with suppress(FileNotFoundError):
        round_number = driver.components.node.state.plan.round
        while action.step_count and round_number >= int(Path("gate").read_text()):
            time.sleep(0.01)
    return run_computation(driver, action)


if __name__ == "__main__":
    WorkerDriver.run_computation = run_gated_computation
    app()
