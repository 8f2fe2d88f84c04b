"""The checks at the end of `train` can fail."""

from contextlib import closing

import pytest

from gradmesh.storage.disk import DirectoryDisk
from gradmesh.storage.log import CommitLog
from tests.workspace import TRAIN


@pytest.mark.parametrize("damage", ["model", "balance"])
def test_a_wrong_state_fails_the_run(workspace, damage):
    workspace.create_fraud_job(worker_count=2, rounds=30)
    workspace.run(*TRAIN)
    directory = workspace.path / "run/workers/1"
    state = read_state(directory)
    state.ledger.balance[0] += damage == "balance"
    state.model = state.model + (damage == "model")
    with closing(CommitLog(DirectoryDisk(directory))) as log:
        log.recover()
        log.write_checkpoint(state.encode_checkpoint(gradient_bits=64))

    report = workspace.run_json(*TRAIN, exit_code=1)

    is_audit_passed = damage == "model"
    assert (report["model_distance"] > report["consensus_tolerance"]) == (damage == "model")
    audit = workspace.run_json("audit", "run", exit_code=0 if is_audit_passed else 1)
    assert audit["passed"] == report["audit"]["passed"] == is_audit_passed
