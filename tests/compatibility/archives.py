"""Extracts the job of a release. Its `states.json` has what the release read from its logs."""

import copy
import json
import struct
import tarfile
import tempfile
from base64 import b64decode
from pathlib import Path

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from gradmesh.client.export import export_model
from gradmesh.client.states import read_durable_state, read_progress, read_state_directory
from gradmesh.migration.commit_files import CommitFiles
from gradmesh.migration.context import JobContext
from gradmesh.migration.verification import attach_start_checkpoint
from gradmesh.provisioning.kit import read_manifest, read_membership
from gradmesh.storage.disk import DirectoryReader

RELEASES_DIRECTORY = Path(__file__).with_name("releases")
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in RELEASES_DIRECTORY.iterdir())
GOSSIP_RELEASES = ["0.1.0", "0.2.0", "0.3.0"]
TREE_RELEASES = ["0.4.0", "0.5.0"]


def extract_files(name, release):
    with tarfile.open(RELEASES_DIRECTORY / f"{release}.tar.xz") as archive:
        prefix = f"{name}/"
        members = [copy.copy(member) for member in archive if member.name.startswith(prefix)]
        for member in members:
            member.name = member.name.removeprefix(prefix)
        # Python 3.11.3 and earlier have no filters.
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(members=members)


def extract_job(name, release="0.3.0"):
    """Return the recorded progress of each state directory, after comparing its content."""
    extract_files(name, release)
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
    counts = {path: count_totals(read_durable_state(Path(path))) for path in states}
    return {Path(p): state["progress"] | {"total_count": counts[p]} for p, state in states.items()}


def read_start(path):
    """Return the state of a directory, and its start checkpoint if its log has no entry."""
    return read_state_directory(Path(path), attach_start_checkpoint)


def create_context(path):
    manifest = read_manifest(Path(path))
    membership = read_membership(Path(path), read_start(path)[0].hard_state.amendments)
    return JobContext(manifest, manifest.create_protocol_settings(), membership)


def export_vector(path):
    with tempfile.TemporaryDirectory() as directory:
        return export_model(path, Path(directory, "model.safetensors")).model


def assert_state(path, expected):
    (state, checkpoint), progress = read_start(path), read_progress(path)
    assert state.hard_state.owner.job_id == expected["job_id"]
    assert list(state.hard_state.amendments) == list(map(b64decode, expected["signed_amendments"]))
    model = checkpoint.learner_state.parameters if checkpoint else export_vector(path)
    models = model.tolist(), expected["model"]
    np.testing.assert_array_equal(*(np.trim_zeros(model, "b") for model in models))
    # The old release showed only the round of the stored model, and not the synced one.
    assert progress.round >= expected["progress"]["round"]
    for key in ("step_index", "is_finished"):
        assert getattr(progress, key) == expected["progress"][key]


def count_totals(state):
    return state.head.ledger.workers["total_count"][state.hard_state.owner.index]


def assert_resumed(progresses):
    """A job that had started anew would have a total in each of its rounds."""
    digests = set()
    for path, before in progresses.items():
        state, after = read_durable_state(path), read_progress(path)
        total_count = count_totals(state) - before["total_count"]
        assert after.is_finished and after.round >= before["round"]
        assert 0 < total_count <= after.round - before["round"] + 2
        assert after.step_index >= before["step_index"] + total_count - 2
        digests.add(state.committed.plan.list_certified_checkpoints()[-1].digest)
    assert len(digests) == 1


def replace_gossip_state(path, model, **progress):
    """Append a commit with `model` and `progress` to a gossip log."""
    first, *records = CommitFiles(DirectoryReader(path)).iterate_records()
    fields = msgspec.msgpack.decode(first)
    progress = (
        msgspec.msgpack.decode(records[-1])[0] if records else fields["progress"]
    ) | progress
    record = msgspec.msgpack.encode([progress, [], np.array(model, fields["dtype"]).tobytes()])
    files = {file.read_bytes()[16:24][::-1]: file for file in path.glob("commits-?.log")}
    content, checksum = files[max(files)].read_bytes()[:64], int.from_bytes(max(files))
    for payload in (first, *records, record):
        checksum = xxh3_64_intdigest(payload, checksum)
        content += struct.pack("<QQ", len(payload), checksum) + payload
    files[max(files)].write_bytes(content)


def read_files(directory, pattern="commits-?.log"):
    return {path: path.read_bytes() for path in Path(directory).rglob(pattern)}
