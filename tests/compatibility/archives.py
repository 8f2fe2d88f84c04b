"""Extracts the job of a release. Its `states.json` has what the release read from its logs."""

import json
import tarfile
from base64 import b64decode
from pathlib import Path

import numpy as np

from gradmesh.client.states import read_durable_state, read_progress

RELEASES_DIRECTORY = Path(__file__).with_name("releases")
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in RELEASES_DIRECTORY.iterdir())
GOSSIP_RELEASES = ["0.1.0", "0.2.0", "0.3.0"]
TREE_RELEASES = [release for release in RELEASES if release not in GOSSIP_RELEASES]


def extract_job(name, release="0.3.0"):
    """Return the recorded progress of each state directory, after comparing its content."""
    with tarfile.open(RELEASES_DIRECTORY / f"{release}.tar.xz") as archive:
        prefix = f"{name}/"
        members = (
            member.replace(name=member.name.removeprefix(prefix))
            for member in archive
            if member.name.startswith(prefix)
        )
        archive.extractall(members=members, filter="data")
    for path in Path().glob("*/run.json"):
        path.write_text(
            json.dumps(json.loads(path.read_text()) | {"job_directory": str(Path.cwd())})
        )
    return compare_states()


def compare_states():
    states = json.loads(Path("states.json").read_text())
    assert states
    for path, expected in states.items():
        assert_state(Path(path), expected)
    return {Path(path): state["progress"] for path, state in states.items()}


def assert_state(path, expected):
    state, progress = read_durable_state(path), read_progress(path)
    assert state.owner.job_id == expected["job_id"]
    assert list(state.amendments) == list(map(b64decode, expected["signed_amendments"]))
    models = state.version.state.model.tolist(), expected["model"]
    np.testing.assert_array_equal(*(np.trim_zeros(model, "b") for model in models))
    for key in ("round", "step_index", "is_finished"):
        assert getattr(progress, key) == expected["progress"][key]


def assert_resumed(progresses, *, rewinds_data=False):
    """A job that had started anew would have applied a total in each of its versions."""
    digests = set()
    for path, before in progresses.items():
        state, after = read_durable_state(path), read_progress(path)
        total_count = state.version.state.tally["total_count"][state.owner.index]
        assert after.is_finished and after.round >= before["round"]
        assert 0 < total_count <= state.version.id.number - before["model_round"]
        progress = state.version.header.progress
        if rewinds_data:
            # The rollback to the initial model rewinds the data positions to 0.
            assert progress.repeated_rounds > 0
            assert progress.position <= after.step_index < before["step_index"] + total_count
        else:
            assert after.step_index >= before["step_index"] + total_count - progress.repeated_rounds
        digests.add(state.version.state.model_digest)
    assert len(digests) == 1


def read_files(directory, pattern="commits-*.log"):
    return {path: path.read_bytes() for path in Path(directory).rglob(pattern)}
