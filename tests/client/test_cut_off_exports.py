"""An export from a quorum, while the operator also reaches a worker that is cut off from it."""

from msgspec.structs import replace

import gradmesh
from gradmesh.client.cluster import Cluster
from tests.worker.test_restored_amendments import start_job, stop_workers, wait_for_progress


def test_a_cut_off_worker_that_lacks_a_change_blocks_no_export_from_a_quorum(
    workspace, monkeypatch
):
    def query_with_cut_off_worker(*arguments):
        result = query_members(*arguments)
        status = (answer := result.answers[-1]).status
        status = replace(status, term=replace(status.term, wait_reason="quorum"))
        result.answers[-1] = replace(answer, status=status, amendment_digests=b"")
        return result

    workers, query_members = start_job(workspace, 3), Cluster.query_members
    gradmesh.allow_member("operator", 0, 2)
    wait_for_progress(workspace)
    workspace.set_step_seconds(0.002)
    monkeypatch.setattr(Cluster, "query_members", query_with_cut_off_worker)

    assert gradmesh.export_model("operator", "model.safetensors").round

    stop_workers(workspace, workers)
