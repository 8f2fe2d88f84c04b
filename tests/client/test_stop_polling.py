"""`stop` with a kit polls each worker's port until the process has released it."""

from types import SimpleNamespace

import pytest

from gradmesh.client import stop
from gradmesh.client.queries import QueryResult
from tests.worker.jobs import provision_weight_job

ANSWER = QueryResult(answers=[SimpleNamespace(status=SimpleNamespace(index=0))])
CLOSED = QueryResult(failures=["Worker 0 closed the connection."])
TIMEOUT = QueryResult(failures=["Worker 0 timed out."], timed_out_indexes=[0])


@pytest.mark.parametrize("results_before_exit", [[CLOSED, TIMEOUT], [CLOSED, ANSWER] * 2])
def test_one_closed_connection_is_no_exit(workspace, monkeypatch, results_before_exit):
    provision_weight_job(workspace, 1, rounds=100)
    results = iter([ANSWER, *results_before_exit])
    monkeypatch.setattr(stop, "query_all_workers", lambda *_: next(results, CLOSED))
    assert stop.stop_job(workspace.path / "kits" / "worker-0") == 1
    assert list(results) == []
