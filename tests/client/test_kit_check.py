from gradmesh.client.kit_check import check_kit
from gradmesh.transport.connection import Connection
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.workspace import ENDLESS_ROUNDS


def test_a_path_that_fails_with_large_replies_is_reported(workspace, monkeypatch):
    class LimitedConnection(Connection):
        byte_count = 0

        def data_received(self, data):
            self.byte_count += len(data)
            return super().data_received(data) if self.byte_count < 9000 else self.close()

    provision_weight_job(workspace, 1, ENDLESS_ROUNDS)
    arguments = ("kits/worker-0", "--data", "shards/0.csv", "--state-directory", "state")
    worker = workspace.start("worker", *arguments)
    wait_for_status(workspace, lambda status: status.workers[0].round)
    assert check_kit(workspace.path / "kits").failures == []

    monkeypatch.setattr("gradmesh.transport.control.Connection", LimitedConnection)
    (failure,) = check_kit(workspace.path / "kits").failures

    assert "MTU" in failure
    worker.terminate()
    workspace.finish(worker)
