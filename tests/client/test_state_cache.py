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
