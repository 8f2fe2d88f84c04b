"""The rules that convert a stored job, and a conversion that is interrupted."""

import json
import random
from contextlib import nullcontext, suppress
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import gradmesh
from gradmesh.client.run_directory import RunDirectory
from gradmesh.launcher.run_setup import open_run
from gradmesh.migration.commit_files import FILE_NAMES
from gradmesh.migration.jobs import convert_manifest
from gradmesh.migration.state_directories import upgrade_directory
from gradmesh.protocol import read_checkpoint, read_stored_state
from gradmesh.provisioning.kit import read_manifest
from gradmesh.provisioning.profiles import describe_tensors
from gradmesh.simulation.simulated_disk import SimulatedCrash, SimulatedDisk
from gradmesh.storage.counter import CommitCounter, consume_first_start
from gradmesh.storage.segments import get_segment_name
from gradmesh.storage.store import DiskStore, ReadOnlyStore
from gradmesh.worker.job_worker import create_checked_trainer
from tests.compatibility.archives import create_context, extract_job, read_files, read_start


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
    fields = json.loads(Path("run/kits/manifest.json").read_text())["content"]
    manifest = read_manifest(Path("run/kits"))

    members = convert_manifest(fields | {"row_counts": (10**9, 0, 10)})["members"]
    tensors = describe_tensors(manifest, create_checked_trainer(manifest).layout)

    assert [member["gradient_scale"] > 1.01 for member in members] == [False, False, True]
    assert not manifest.tensors
    assert [tensor.is_table for tensor in tensors] == [False, True, False]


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


def copy_log(directory, seed=0):
    disk = SimulatedDisk(random.Random(seed))
    for name in FILE_NAMES:
        disk.write(name, 0, Path(directory, name).read_bytes())
        disk.sync(name)
    return disk


def upgrade_disk(disk, context, owner):
    upgrade_directory(
        disk, CommitCounter(), owner.index, context, lambda: np.zeros(owner.parameter_count)
    )
    return read_stored_state(DiskStore(disk), context.settings, context.membership)


@pytest.mark.parametrize(("name", "release"), [("fraud_run", "0.3.0"), ("absence_run", "0.5.0")])
@pytest.mark.usefixtures("private_tmpfs")
def test_a_conversion_survives_a_power_loss_at_any_write(workspace, name, release):
    extract_job(name, release)
    expected, context = read_start("run/workers/0")[0], create_context("run/workers/0")
    owner, outcomes = expected.hard_state.owner, set()

    for seed in range(48):
        disk = copy_log("run/workers/0", seed)
        disk.crash_after(seed % 16)
        with suppress(SimulatedCrash):
            upgrade_disk(disk, context, owner)
        disk.crash(lose_unsynced=True)
        outcomes.add(any(ReadOnlyStore(disk).iterate_records()))

        hard_state = upgrade_disk(disk, context, owner).hard_state
        assert hard_state == replace(expected.hard_state, is_trusted=False)
        for checkpoint in expected.head.plan.list_certified_checkpoints():
            assert read_checkpoint(ReadOnlyStore(disk), checkpoint).entry == checkpoint.entry
        for path, content in read_files("run/workers/0").items():
            assert disk.read(path.name, 0, len(content) + 1) == content
    assert outcomes == {True, False}


@pytest.mark.parametrize("names", [("run", "finished"), ("finished", "run")])
def test_the_higher_round_counts_if_the_old_log_changes_after_its_conversion(workspace, names):
    extract_job("adam_run", "0.5.0")
    expected = read_start("finished/workers/0")[0].hard_state
    context, disk = create_context("run/workers/0"), copy_log(f"{names[0]}/workers/0")
    upgrade_disk(disk, context, expected.owner)
    for path, content in read_files(f"{names[1]}/workers/0").items():
        disk.write(path.name, 0, content)

    assert upgrade_disk(disk, context, expected.owner).hard_state == expected


def test_the_log_of_another_worker_is_not_converted(workspace):
    extract_job("adam_run", "0.5.0")
    disk, owner = copy_log("run/workers/0"), read_start("run/workers/1")[0].hard_state.owner

    with pytest.raises(gradmesh.InputError, match="belongs to worker 0"):
        upgrade_disk(disk, create_context("run/workers/1"), owner)

    assert sorted(disk.list_names()) == list(FILE_NAMES)


@pytest.mark.parametrize("remaining_rounds", [10**6, 0])
def test_an_export_of_an_old_log_has_the_position_of_its_model(
    workspace, monkeypatch, remaining_rounds
):
    monkeypatch.setattr("gradmesh.migration.ledgers._MIN_REMAINING_ROUNDS", remaining_rounds)
    extract_job("fraud_run")

    trained = gradmesh.export_model("run", "model.safetensors")

    assert trained.position == trained.round > 0


@pytest.mark.usefixtures("private_tmpfs")
def test_only_the_first_upgrade_of_a_whole_run_trusts_a_gossip_log(workspace):
    extract_job("fraud_run")
    context, run = create_context("run/workers/0"), RunDirectory(Path("run").absolute())
    owner = read_start("run/workers/0")[0].hard_state.owner

    def is_trusted_after_launch():
        consume_first_start(owner.job_id, 0)
        with open_run(Path("job.toml"), run):
            return upgrade_disk(copy_log("run/workers/0"), context, owner).hard_state.is_trusted

    assert is_trusted_after_launch()
    Path("run/workers/1", get_segment_name(0)).touch()
    assert not is_trusted_after_launch()
