"""Weight-test jobs, as local runs and as deployments."""

import json
from contextlib import suppress

from gradmesh.client.status import get_job_status
from gradmesh.errors import GradmeshError
from gradmesh.provisioning.provision import provision_job
from tests.workspace import HOLD_SECONDS, wait_until


def provision_weight_job(workspace, worker_count, rounds, tables="", **options):
    """The job advances slowly until the test sets the step time to 0."""
    addresses = json.dumps(workspace.reserve_addresses(worker_count))
    site = f'[[sites]]\nname = "east"\nworkers = {worker_count}\naddresses = {addresses}\n'
    job_path = workspace.create_weight_job([2] * worker_count, rounds, tables + site, **options)
    provision_job(job_path, workspace.path / "kits")
    workspace.set_step_seconds(10 * HOLD_SECONDS)


def wait_for_status(workspace, is_expected, name="kits"):
    def find_status():
        with suppress(GradmeshError):
            status = get_job_status(workspace.path / name)
            return is_expected(status) and status
        return None

    return wait_until(find_status, "the expected status")
