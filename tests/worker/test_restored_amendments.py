"""Membership changes stay in force when a state directory or the operator's kit is restored."""

import shutil
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import gradmesh
from gradmesh.client.states import read_durable_state, read_progress
from gradmesh.protocol import NetworkConfig
from gradmesh.provisioning.kit import read_amendments, read_manifest
from gradmesh.storage.counter import delete_counter, mark_first_start
from tests.provisioning.test_deployment import start_worker
from tests.worker.jobs import provision_weight_job, wait_for_status
from tests.workspace import ENDLESS_ROUNDS, TIMEOUT_SECONDS, wait_until


def start_job(workspace, worker_count, rounds=ENDLESS_ROUNDS):
    """The operator has a separate copy of the kits, as on another machine."""
    provision_weight_job(workspace, worker_count, rounds)
    shutil.copytree("kits", "operator")
    return resume_job(workspace, range(worker_count))


def resume_job(workspace, indexes):
    workers = [start_worker(workspace, index) for index in indexes]
    wait_for_progress(workspace)
    return workers


def wait_for_progress(workspace):
    first_round = max(w.round or 0 for w in wait_for_status(workspace, bool, "operator").workers)
    wait_for_status(
        workspace,
        lambda status: all((w.round or 0) > first_round + 2 for w in status.workers),
        "operator",
    )


def stop_workers(workspace, workers):
    for worker in workers:
        worker.terminate()
    for worker in workers:
        # A revoked worker may already be exiting, so its exit code can be that of the signal.
        assert "Traceback" not in worker.communicate(timeout=TIMEOUT_SECONDS)[1]


def reset_machines(worker_count):
    shutil.rmtree("state")
    job_id = read_manifest(Path("kits")).job_id
    for index in range(worker_count):
        delete_counter(job_id, index)
        mark_first_start(job_id, index)


def test_a_revocation_survives_the_loss_of_all_logs_or_else_commands_fail(workspace):
    workers = start_job(workspace, 3)
    gradmesh.remove_member("operator", 2, "revoke")
    Path("operator/worker-0/amendments.jsonl").unlink()
    gradmesh.deliver_amendments("operator")
    wait_for_progress(workspace)
    stop_workers(workspace, workers)
    reset_machines(3)
    assert read_amendments(Path("operator/worker-0")) == read_amendments(Path("operator"))

    workers = resume_job(workspace, range(2))

    assert not gradmesh.check_kit("kits/worker-2").answers
    stop_workers(workspace, workers)
    reset_machines(3)
    for path in Path("kits").rglob("amendments.jsonl"):
        path.unlink()
    workers = resume_job(workspace, range(3))
    assert workspace.run_json("status", "operator", exit_code=1)["outdated_workers"]
    assert "members deliver" in workspace.run("check", "operator", exit_code=1)
    assert "members deliver" in gradmesh.audit_job("operator", 0).violations[0]
    arguments = ("export", "operator", "--output", "model.safetensors")
    assert "members deliver" in workspace.run(*arguments, exit_code=1)
    assert not Path("model.safetensors").exists()
    gradmesh.deliver_amendments("operator")
    wait_until(lambda: not gradmesh.check_kit("kits/worker-2").answers)
    stop_workers(workspace, workers)


def test_an_export_from_a_minority_is_refused_only_if_that_lacks_a_change(workspace):
    workers = start_job(workspace, 3)
    wait_for_status(workspace, lambda status: (status.workers[0].round or 0) > 70, "operator")
    gradmesh.export_model("operator", "first.safetensors")
    stop_workers(workspace, workers[1:])
    wait_for_status(workspace, lambda status: status.term.wait_reason == "quorum", "operator")
    gradmesh.export_model("operator", "second.safetensors")
    stop_workers(workspace, workers[:1])
    workspace.run("set", "operator", "training.learning_rate=0.01", exit_code=1)
    worker = start_worker(workspace, 0)
    wait_for_status(workspace, lambda status: status.term.wait_reason == "quorum", "operator")

    with pytest.raises(gradmesh.GradmeshError, match="members deliver"):
        gradmesh.export_model("operator", "third.safetensors")

    stop_workers(workspace, [worker])


def test_a_restored_kit_continues_the_logged_amendments_or_names_its_conflict(workspace):
    workers, path = start_job(workspace, 3), Path("operator/amendments.jsonl")
    for index in (0, 1):
        gradmesh.allow_member("operator", index, 2)
    wait_for_progress(workspace)
    stop_workers(workspace, workers)
    path.unlink()
    with pytest.raises(gradmesh.GradmeshError, match="no worker has confirmed"):
        gradmesh.remove_member("operator", 2, "revoke")
    arguments = ("--data", "shards/0.csv", "--state-directory", "state/0")
    message = "two different amendments have the version 1"
    assert message in workspace.run("worker", "operator/worker-0", *arguments, exit_code=2)
    workers = resume_job(workspace, range(3))

    assert message in workspace.run("members", "deliver", "operator", exit_code=1)
    assert message in workspace.run("members", "revoke", "operator", 2, exit_code=1)
    path.unlink()
    gradmesh.remove_member("operator", 2, "revoke")

    assert len(read_amendments(path.parent)) == 3
    wait_until(lambda: not gradmesh.check_kit("kits/worker-2").answers)
    stop_workers(workspace, workers)


def test_a_stale_worker_confirms_no_change_of_a_restored_kit(workspace):
    stop_workers(workspace, start_job(workspace, 2))
    exit_codes = []
    for index in (0, 1):
        worker = start_worker(workspace, index)
        wait_for_status(workspace, bool, "operator")
        exit_codes.append(workspace.start("members", "allow", "operator", index, 2).wait())
        stop_workers(workspace, [worker])
        Path("operator/amendments.jsonl").unlink()

    assert exit_codes == [0, 1]


def test_a_change_is_pending_until_a_quorum_has_logged_it(workspace):
    workers = start_job(workspace, 3)
    stop_workers(workspace, workers[:2])

    assert "is pending" in workspace.run("members", "allow", "operator", 0, 2, exit_code=1)

    assert gradmesh.get_job_status("operator").has_pending_change
    workers[:2] = resume_job(workspace, [0, 1])
    assert "a quorum has logged" in workspace.run("members", "deliver", "operator")
    assert not gradmesh.get_job_status("operator").has_pending_change
    stop_workers(workspace, workers)


def test_a_conflict_between_two_workers_has_a_remedy(workspace):
    stop_workers(workspace, start_job(workspace, 2))
    for index in (0, 1):
        worker = start_worker(workspace, index)
        wait_for_status(workspace, bool, "operator")
        workspace.run("members", "allow", "operator", index, 2, exit_code=index)
        stop_workers(workspace, [worker])
        Path("operator/amendments.jsonl").unlink()
    workers = [start_worker(workspace, index) for index in (0, 1)]
    wait_for_status(workspace, bool, "operator")

    with pytest.raises(gradmesh.GradmeshError, match="delete their state directories"):
        wait_until(lambda: not gradmesh.deliver_amendments("operator"))
    stop_workers(workspace, workers[1:])
    shutil.rmtree("state/1")
    for kit in ("kits/worker-1", "operator"):
        Path(kit, "amendments.jsonl").unlink(missing_ok=True)

    workers[1:] = resume_job(workspace, [1])
    gradmesh.allow_member("operator", 1, 2)
    assert len(read_amendments(Path("operator"))) == 2
    stop_workers(workspace, workers)


@pytest.mark.parametrize("action", ["remove", "revoke"])
def test_a_pair_continues_without_the_worker_that_was_its_quorum(workspace, action):
    workers = start_job(workspace, 2)

    gradmesh.remove_member("operator", 0, action)

    wait_for_progress(workspace)
    if action == "remove":
        workspace.finish(workers.pop(0))
    stop_workers(workspace, workers)


def test_a_lost_quorum_needs_a_waiver_and_the_audit_reports_its_other_final_model(workspace):
    workers = start_job(workspace, 2, rounds=600)
    stop_workers(workspace, workers)
    with pytest.raises(gradmesh.InputError, match="members waive KITS 0"):
        gradmesh.remove_member("operator", 0)
    workspace.set_step_seconds(0)
    for worker in [start_worker(workspace, index) for index in (0, 1)]:
        workspace.finish(worker)
    shutil.move("state/1", "finished")
    shutil.rmtree("state/0")
    worker = start_worker(workspace, 0)
    wait_for_status(workspace, lambda status: status.term.required_workers == (1,), "operator")
    assert "waiting for workers 1: they may have" in workspace.run("status", "operator")

    assert "members waive" in workspace.run("members", "remove", "operator", 1, exit_code=2)
    workspace.run("members", "waive", "operator", 1)

    wait_until(Path("state/0/model.safetensors").exists)
    stop_workers(workspace, [worker])
    shutil.move("finished", "state/1")

    def find_violations():
        """Finished workers exit soon after they have met."""
        workers, violations = [start_worker(workspace, index) for index in (0, 1)], ()
        while not violations and all(worker.poll() is None for worker in workers):
            with suppress(gradmesh.GradmeshError):
                violations = gradmesh.audit_job("kits", 0).violations
        for worker in workers:
            worker.kill()
        return violations

    assert "different final models: 0; 1" in wait_until(find_violations)[0]


def test_an_outdated_kit_audits_and_stops_an_added_worker(workspace):
    provision_weight_job(workspace, 2, ENDLESS_ROUNDS, column_count=3)
    shutil.copytree("kits", "operator")
    workers = resume_job(workspace, range(2))
    workspace.write_unit_shard("added.csv", 2, 3)
    address = workspace.reserve_addresses(1)[0]
    workspace.run("members", "add", "kits", "--address", address, "--data", "added.csv")
    worker = start_worker(workspace, 2, "added.csv")
    wait_for_progress(workspace)
    stop_workers(workspace, [worker])
    shutil.rmtree("state/2")
    workers.append(start_worker(workspace, 2, "added.csv"))
    wait_until(lambda: gradmesh.audit_job("kits", 0).findings)

    assert {finding.worker for finding in gradmesh.audit_job("operator", 0).findings} == {2}
    assert gradmesh.stop_job("operator") == 3
    for worker in workers:
        workspace.finish(worker)


def test_a_removal_after_the_end_is_not_confirmed(workspace):
    provision_weight_job(workspace, 3, 20)
    workspace.set_step_seconds(0)
    for worker in [start_worker(workspace, index) for index in range(3)]:
        workspace.finish(worker)
    with pytest.raises(gradmesh.GradmeshError, match="no worker has confirmed"):
        gradmesh.remove_member("kits", 2)
    worker = start_worker(workspace, 0)
    wait_for_status(workspace, lambda status: status.workers[0].state == "finished")

    with pytest.raises(gradmesh.GradmeshError, match="finished before worker 2 was removed"):
        gradmesh.deliver_amendments("kits")
    gradmesh.remove_member("kits", 2, "revoke")
    assert gradmesh.audit_job("kits", 0).removed_workers == {2: 20}
    stop_workers(workspace, [worker])


def test_a_revocation_after_the_end_says_that_the_model_includes_the_worker(workspace, caplog):
    provision_weight_job(workspace, 3, 20)
    workspace.set_step_seconds(0)
    for worker in [start_worker(workspace, index) for index in range(3)]:
        workspace.finish(worker)
    worker = start_worker(workspace, 0)
    wait_for_status(workspace, lambda status: status.workers[0].state == "finished")

    gradmesh.remove_member("kits", 2, "revoke")

    stop_workers(workspace, [worker])
    assert "worker 2 was revoked, so its final model includes" in caplog.text


def test_an_unwritable_copy_of_a_kit_does_not_delay_a_revocation(workspace):
    workers = start_job(workspace, 3)
    # Unlike a file mode, a directory at that path also stops the root user.
    Path("operator/worker-0/amendments.jsonl").mkdir()

    message = workspace.run("members", "revoke", "operator", 2, exit_code=1)

    assert "have logged it" in message
    assert "operator/worker-0" in message
    assert read_amendments(Path("operator/worker-1")) == read_amendments(Path("operator"))
    wait_until(lambda: read_amendments(Path("kits/worker-0")))
    stop_workers(workspace, workers)


def test_an_expired_waiver_does_not_permit_a_removal_from_a_stopped_job(workspace):
    workers = start_job(workspace, 2)
    gradmesh.waive_workers("operator", [0])
    wait_for_progress(workspace)
    stop_workers(workspace, workers)

    with pytest.raises(gradmesh.InputError, match="cannot remove worker 0"):
        gradmesh.remove_member("operator", 0)

    assert len(read_amendments(Path("operator"))) == 1


def test_only_a_waiver_that_is_in_force_permits_a_removal(workspace):
    stop_workers(workspace, start_job(workspace, 2))
    with pytest.raises(gradmesh.GradmeshError, match="no worker has confirmed"):
        gradmesh.waive_workers("kits", [0])
    shutil.copy("kits/amendments.jsonl", "operator")
    worker = start_worker(workspace, 1)
    wait_for_status(workspace, bool, "operator")
    with pytest.raises(gradmesh.InputError, match="cannot remove worker 0"):
        gradmesh.remove_member("kits", 0)

    assert "is pending" in workspace.run("members", "waive", "kits", 0, exit_code=1)
    gradmesh.remove_member("kits", 0)

    stop_workers(workspace, [worker])
    stop_workers(workspace, resume_job(workspace, [1]))


def test_a_kit_with_a_conflicting_amendment_stops_the_workers(workspace):
    stop_workers(workspace, start_job(workspace, 2))
    for index, kit in enumerate(["kits", "operator"]):
        with pytest.raises(gradmesh.GradmeshError, match="no worker has confirmed"):
            gradmesh.allow_member(kit, index, 2)
    workers = resume_job(workspace, range(2))

    assert gradmesh.stop_job("operator") == 2
    for worker in workers:
        workspace.finish(worker)


def test_an_address_change_beside_a_stale_worker_loses_no_round(workspace):
    workers = start_job(workspace, 3, rounds=2000)
    workers[0].kill()
    stale_round = max(worker.round or 0 for worker in wait_for_status(workspace, bool).workers)
    wait_for_status(workspace, lambda status: (status.workers[1].round or 0) > stale_round + 50)
    stop_workers(workspace, workers)
    expected = read_progress(Path("state/1"))
    total_count = read_durable_state(Path("state/1")).committed.ledger.workers["total_count"][2]
    workspace.run("members", "remove", "kits", 2, exit_code=1)
    arguments = ("--address", workspace.reserve_addresses(1)[0], "--data", "shards/2.csv")
    workspace.run("members", "add", "kits", *arguments, exit_code=1)

    workers = [start_worker(workspace, 0), start_worker(workspace, 3, "shards/2.csv")]
    wait_for_status(workspace, lambda status: 1 in status.term.required_workers)
    time.sleep(1.5 * NetworkConfig().start_timeout_seconds)
    assert read_progress(Path("state/0")).position < stale_round + 10
    workers.append(start_worker(workspace, 1))

    wait_for_status(workspace, lambda status: all(w.state == "training" for w in status.workers))
    for index in (0, 1, 3):
        # The repair of worker 0's absence can lower the position, but no count of the log.
        head = read_durable_state(Path(f"state/{index}")).head
        assert head.ledger.workers["total_count"][2] >= total_count > stale_round + 10
        assert head.plan.round >= expected.round
    assert gradmesh.export_model("state/1", "export.safetensors").round >= expected.round
    workspace.set_step_seconds(0)
    for worker in workers:
        workspace.finish(worker)
    assert workspace.read_metadata("state/1/model.safetensors")["missing_workers"] == "[]"
    np.testing.assert_allclose(
        workspace.read_weights("state/1/model.safetensors"), 1 / 3, rtol=0.02
    )
