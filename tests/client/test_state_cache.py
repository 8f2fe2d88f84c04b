import shutil

import pytest

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_durable_state, read_durable_states
from gradmesh.protocol import encode_job_state
from gradmesh.protocol.progress import stored_state
from gradmesh.provisioning.kit import load_kit
from tests.workspace import TRAIN


def describe_state(state):
    entries = [(item.id, item.location, item.step_index) for item in state.entries]
    return entries, state.committed_index, {i: encode_job_state(s) for i, s in state.states.items()}


def test_a_command_applies_the_entries_of_equal_logs_once(workspace, monkeypatch):
    def record_entry(state, entry, *arguments):
        entry_ids.append(entry.id)
        return advance_job_state(state, entry, *arguments)

    workspace.create_weight_job([2, 4, 6], rounds=20)
    workspace.run(*TRAIN)
    run = RunDirectory(workspace.path / "run")
    expected = [read_durable_state(run.get_state_directory(index)) for index in range(3)]
    advance_job_state, entry_ids = stored_state.advance_job_state, []
    monkeypatch.setattr(stored_state, "advance_job_state", record_entry)

    states, _ = read_durable_states(run, load_kit(run.kits_directory))

    assert list(map(describe_state, states.values())) == list(map(describe_state, expected))
    distinct_entries = {(state.base, item.id) for state in expected for item in state.entries}
    assert len(entry_ids) == len(distinct_entries) < sum(len(state.entries) for state in expected)


@pytest.mark.parametrize("name", ["manifest.json", "authority.pem"])
def test_the_commands_of_a_run_need_no_workers_copy_of_the_manifest(workspace, name):
    workspace.create_weight_job([2, 4, 6], rounds=20)
    workspace.run(*TRAIN)
    expected_rounds = [worker.round for worker in gradmesh.get_job_status("run").workers]
    expected_model = gradmesh.export_model("run", "first.safetensors")
    paths = sorted(workspace.path.glob(f"run/workers/*/{name}"))
    paths.pop().unlink()
    for path in paths:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)

    assert [worker.round for worker in gradmesh.get_job_status("run").workers] == expected_rounds
    model = gradmesh.export_model("run", "second.safetensors")
    assert model.round == expected_model.round
    workspace.run("audit", "run")
    workspace.run("set", "run", "training.rounds=30")
    workspace.run("report", "run", "--output", "report.html")


def test_the_log_of_another_job_is_no_progress_of_a_run(workspace):
    workspace.create_weight_job([2, 4], rounds=20)
    workspace.run(*TRAIN)
    workspace.run("train", "job.toml", "--output-directory", "other")
    shutil.rmtree("run/workers/1")
    shutil.copytree("other/workers/1", "run/workers/1")
    assert [w.state for w in gradmesh.get_job_status("run").workers] == ["finished", "stopped"]
