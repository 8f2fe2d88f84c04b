"""The rules that convert a stored job, and a conversion that is interrupted."""

import dataclasses
import errno
import json
import random
import shutil
from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import read_durable_state
from gradmesh.launcher.run_setup import open_run
from gradmesh.migration.jobs import convert_manifest
from gradmesh.migration.logs import back_up_log, is_gossip_log, read_backup_state, read_gossip_state
from gradmesh.migration.states import convert_state, restore_first_loss
from gradmesh.packing import UnpackedRecords
from gradmesh.protocol import create_state, import_model, select_typical_state
from gradmesh.protocol.records import Committer
from gradmesh.provisioning.kit import read_manifest, read_membership
from gradmesh.provisioning.profiles import add_partial_profiles
from gradmesh.simulation.simulated_disk import SimulatedCrash, SimulatedDisk
from gradmesh.storage.log import CommitLog, read_records
from gradmesh.storage.segments import FILE_NAMES
from gradmesh.worker.job_worker import create_checked_trainer
from gradmesh.worker.observer import Observer
from gradmesh.worker.persistence import persist_record
from gradmesh.worker.recovery import decode_state, load_durable_state
from tests.compatibility.archives import compare_states, extract_job


@pytest.mark.parametrize(
    ("given", "expected"),
    [
        ({}, {"rounds": 1500, "local_steps": 2, "optimizer": "soap", "validation_fraction": 0}),
        ({"rounds": 2000}, {"rounds": 2000, "early_stopping": False}),
        ({"learning_rate": 0.2}, {"optimizer": "adam", "epsilon": 1e-4, "schedule": "linear"}),
        ({"rounds": 40, "local_steps": 100}, {"rounds": 1000, "local_steps": 4}),
        ({"rounds": 20, "local_steps": 10}, {"rounds": 200, "scheduler_rounds": 10}),
        ({"rounds": 20, "local_steps": 2}, {"rounds": 20, "local_steps": 2}),
        ({"local_steps": 100}, {"rounds": 1500, "local_steps": 100}),
    ],
)
def test_training_settings_are_converted(workspace, given, expected):
    extract_job("fraud_run")
    fields = json.loads(Path("run/kits/manifest.json").read_text())["content"]
    fields["job"]["training"] |= given

    training = convert_manifest(fields)["job"].training

    assert {key: getattr(training, key) for key in expected} == expected


def test_an_allowance_remains_only_if_no_label_deviation_replaces_it(workspace):
    extract_job("fraud_run")
    fields = json.loads(Path("run/kits/manifest.json").read_text())["content"]
    fields["members"][0] |= {"allowance": 8.0, "label_deviation": 0.2}
    fields["members"][1] |= {"allowance": 8.0, "label_deviation": 0.0}

    members = convert_manifest(fields)["members"]

    assert [member["allowance"] for member in members] == [1, 8, 1]


def test_a_worker_completes_the_profiles_for_the_clip(workspace):
    extract_job("fraud_run")
    manifest = replace(read_manifest(Path("run/kits")), row_counts=(10**9, 0, 10))
    layout = create_checked_trainer(manifest).layout

    manifest = add_partial_profiles(manifest, layout)

    assert [member.gradient_scale > 1.01 for member in manifest.members] == [False, False, True]
    assert [tensor.is_table for tensor in manifest.tensors] == [False, True, False]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("push_fraction = 0.4", "", None),
        ("rounds = 20\nlocal_steps = 64", "rounds = 1000\nlocal_steps = 2", None),
        ("[training]", '[training]\noptimizer = "adam"', None),
        ("local_steps = 64", "local_steps = 32", "training.local_steps was 64 and is now 32"),
        ("reroute_rounds = 30", "", "network.reroute_rounds was 30 and is now 60"),
        ("[model]", "[model]\nl2 = 0.5", "model.l2 was null and is now 0.5"),
    ],
)
def test_a_job_file_may_follow_the_upgrade_steps_but_not_change(workspace, old, new, message):
    extract_job("long_rounds_run")
    path = workspace.write_file("job.toml", Path("job.toml").read_text().replace(old, new))
    expectation = pytest.raises(gradmesh.InputError, match=message) if message else nullcontext()

    with expectation, open_run(path, RunDirectory(Path("run"))):
        pass


def test_a_power_loss_at_any_write_leaves_the_old_log_or_the_new_one(workspace):
    extract_job("deployed_worker")
    directory, formats = Path("state"), set()
    expected = read_durable_state(directory)

    def load_state(log):
        decode = partial(decode_state, manifest_directory=directory)
        return load_durable_state(
            log, expected.owner.job_id, 0, None, Observer(), pytest.fail, decode
        )

    for seed in range(45):
        disk = SimulatedDisk(random.Random(seed))
        for name in FILE_NAMES:
            disk.write(name, 0, (directory / name).read_bytes())
            disk.sync(name)
        disk.crash_after(seed % 15)
        with suppress(SimulatedCrash):
            committer = Committer(load_state(log := CommitLog(disk)))
            committer.write(term=0)
            persist_record(log, committer.poll(expected.version), Observer())
        disk.crash(lose_unsynced=True)

        state = load_state(CommitLog(disk))

        assert (state.owner, state.version.header) == (expected.owner, expected.version.header)
        formats.add(is_gossip_log(CommitLog(disk).recover()))
    assert formats == {True, False}


@pytest.mark.parametrize("remaining_rounds", [10**6, 0])
def test_an_export_of_an_old_log_has_the_position_of_its_model(
    workspace, monkeypatch, remaining_rounds
):
    monkeypatch.setattr("gradmesh.migration.states._MIN_REMAINING_ROUNDS", remaining_rounds)
    extract_job("fraud_run")

    trained = gradmesh.export_model("run", "model.safetensors")

    assert trained.position == trained.round > 0


def test_a_worker_without_space_for_the_backup_leaves_its_log(workspace, monkeypatch):
    def fail_to_copy(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    extract_job("deployed_worker")
    [address] = workspace.reserve_addresses(1)
    monkeypatch.setattr(shutil, "copyfileobj", fail_to_copy)

    with pytest.raises(gradmesh.GradmeshError, match="No space left on device; the log is"):
        gradmesh.run_worker("kits/worker-0", "shards/shard-0.parquet", "state", listen=address)

    compare_states()


def test_a_distant_model_is_not_selected_although_it_claims_to_be_final():
    def create_import(index, value, number):
        model = np.full(3, value, np.float32)
        state = create_state("job", index, model)
        return import_model(state, model, [], number=number, position=0, is_final=number > 100)

    states = list(map(create_import, range(4), [9.0, 1.1, 1.0, 1.2], [101, 10, 50, 51]))

    assert select_typical_state(states).owner.index == 3


def test_an_import_records_that_its_worker_had_rows(workspace):
    extract_job("deployed_worker")

    assert read_durable_state(Path("state")).owner.first_loss > 0


@pytest.mark.parametrize(
    ("name", "directory", "expected"),
    [("own_loop", Path("state-0"), True), ("deployed_worker", Path("state"), False)],
)
def test_a_gradient_without_a_loss_shows_rows_only_in_a_loop(workspace, name, directory, expected):
    extract_job(name)
    back_up_log(directory)
    stored, job = read_backup_state(directory), read_manifest(directory).job
    stored = dataclasses.replace(stored, progress=replace(stored.progress, loss=0.0))
    membership = read_membership(directory, stored.signed_amendments)

    assert bool(np.float32(convert_state(stored, job, membership).owner.first_loss)) == expected
    stored = dataclasses.replace(stored, may_have_gradient=False)
    assert not convert_state(stored, job, membership).owner.first_loss


def test_a_converted_log_gets_its_evidence_of_rows_from_an_intact_backup(workspace):
    extract_job("deployed_worker")
    directory = Path("state")
    expected, job = read_durable_state(directory), read_manifest(directory).job
    state = dataclasses.replace(expected, owner=replace(expected.owner, first_loss=0.0))
    assert restore_first_loss(state, job, directory) is state

    back_up_log(directory)

    assert restore_first_loss(state, job, directory).owner == expected.owner
    (directory / "commits-0.log.gossip").write_bytes(b"corrupt")
    assert restore_first_loss(state, job, directory) is state


@pytest.mark.parametrize("value", [0.0, 0.5])
def test_a_checkpoint_after_a_step_shows_whether_the_gradient_was_zero(workspace, value):
    extract_job("own_loop")
    fields = msgspec.msgpack.decode(UnpackedRecords(read_records(Path("state-0")))[0])
    fields["progress"]["step_index"], fields["gradient_projection"][0] = 16, value

    assert read_gossip_state([msgspec.msgpack.encode(fields)]).may_have_gradient == bool(value)
