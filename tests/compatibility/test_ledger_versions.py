"""The logs of release 0.6.0 replay by its rules, and continue by the present ones."""

import json
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

import gradmesh
from gradmesh import protocol
from gradmesh.client.states import read_durable_state
from gradmesh.errors import GradmeshError
from gradmesh.protocol.progress.job_state import advance_job_state, create_job_state
from gradmesh.protocol.progress.ledger import RestoreUpdate, StepUpdate
from gradmesh.protocol.progress.transitions import Transition
from gradmesh.protocol.progress.version4 import ledger as version4_ledger
from gradmesh.protocol.progress.version4 import transitions
from gradmesh.protocol.progress.version4.conversion import convert_ledger
from gradmesh.protocol.reduce.clip_state import encode_clip_state
from gradmesh.protocol.wire.vectors import join_stripes
from gradmesh.worker.event_log import read_event_messages
from tests.compatibility.archives import (
    assert_resumed,
    extract_files,
    extract_job,
    read_files,
    read_start,
)
from tests.compatibility.test_resumption import replace_addresses
from tests.progress.logs import JobLog
from tests.progress.test_deviations import append_weighted_rounds, compute_max_deviation
from tests.steering.test_ledger import create_continuous_log
from tests.workspace import TIMEOUT_SECONDS, TRAIN

RELEASE = "0.6.0"


class RecordedLog(msgspec.Struct):
    """Each record has a header, and the digest of the ledger and the update that follow from it."""

    settings: protocol.ProtocolSettings
    worker_count: int
    amendments: list[protocol.Amendment]
    records: list[tuple[bytes, bytes, tuple[int, tuple[int, ...]] | int | None]]


def compute_ledger_digest(state):
    return protocol.compute_digest(msgspec.msgpack.encode(state.earlier_ledger))


def create_membership(log):
    members = [protocol.Member(index, "site") for index in range(log.worker_count)]
    amendments = {b"%d" % item.version: item for item in log.amendments}
    membership = protocol.Membership([protocol.Site("site", ("site",))], members, amendments.get)
    membership.apply_amendments(amendments)
    return membership


def read_recorded_logs():
    extract_files("ledgers", RELEASE)
    logs = msgspec.msgpack.decode(Path("ledgers.msgpack").read_bytes(), type=list[RecordedLog])
    assert len(logs) == 72
    return logs


def resume_run(workspace, name):
    paths = [path for path in extract_job(name, RELEASE) if path.parts[0] == "run"]
    stored_states = list(map(read_durable_state, paths))
    workspace.set_step_seconds(0)

    report = workspace.run_json(*TRAIN)

    assert report["audit"]["findings"] == []
    for path, before in zip(paths, stored_states, strict=True):
        after = read_durable_state(path)
        assert after.committed.plan.is_final and after.published_round > before.published_round
        assert not list(read_event_messages(path, "invalid_message"))
    return report


def test_random_logs_give_the_recorded_ledgers_also_from_a_checkpoint(workspace):
    for log in read_recorded_logs():
        membership, owner = create_membership(log), protocol.Owner("job", 0, 1, "<f4")
        state = create_job_state(log.settings, membership)
        for content, digest, expected_update in log.records:
            entry = protocol.Entry(protocol.SignedHeader(content, {}))
            state, item, _ = advance_job_state(state, entry, log.settings, membership, owner)
            assert compute_ledger_digest(state).startswith(digest)
            if isinstance(update := item.update, StepUpdate):
                assert (update.position, update.absent_shards) == expected_update
            else:
                assert (update and update.checkpoint.entry.index) == expected_update
            if entry.id.index % 50 == 0:
                state = protocol.decode_job_state(protocol.encode_job_state(state))


def test_no_repair_after_the_upgrade_restores_across_an_earlier_set(workspace):
    upgrade_count = 0
    for recorded in read_recorded_logs():
        log = JobLog()
        log.settings, log.membership = recorded.settings, create_membership(recorded)
        log.record_update = lambda *_: None
        state, owner = create_job_state(log.settings, log.membership), protocol.Owner("", 0, 1, "")
        for content, *_ in recorded.records:
            entry, overrides = (
                protocol.Entry(protocol.SignedHeader(content, {})),
                state.plan.overrides,
            )
            state, *_ = advance_job_state(state, entry, log.settings, log.membership, owner)
            if state.plan.overrides != overrides and state.earlier_ledger.restore_indexes:
                break
        else:
            continue
        upgrade_count += 1
        log.membership = log.membership.copy_version(state.ledger.membership_version)
        log.ledger, log.head = state.ledger, state.entry
        for _ in range(20):
            update = log.append_round(rate=0.5)
            assert not isinstance(update, RestoreUpdate) or log.settings.validation_rounds
    assert upgrade_count > 10


@contextmanager
def use_earlier_rules(log, earlier=None):
    """Advance `log` as release 0.6.0 does, from its start or from the ledger `earlier`."""
    earlier = earlier or version4_ledger.create_ledger(log.settings, log.membership)

    def advance_earlier_ledger(_, *arguments):
        nonlocal earlier
        earlier, update = transitions.advance_ledger(earlier, *arguments)
        return Transition(convert_ledger(earlier), update, ())

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("tests.progress.logs.advance_ledger", advance_earlier_ledger)
        log.ledger = convert_ledger(earlier)
        yield


def create_upgraded_log(worker_count, periods, window=None):
    """Each period under release 0.6.0 has a step count, the absent workers, and a learning rate."""
    log, previous_rate = create_continuous_log(worker_count), 1.0
    log.settings = msgspec.structs.replace(log.settings, learning_rate=1.0, window=window)
    with use_earlier_rules(log):
        for step_count, absent, rate in periods:
            if rate != previous_rate:
                log.append_amendment("set", overrides={"training.learning_rate": rate})
            log.append_rounds(step_count, absent, rate=rate, compute_seconds=1.0)
            previous_rate = rate
    log.append_rounds(10, rate=previous_rate)
    return log


def create_imported_log(earlier_step_count, **fields):
    """Continue a log of release 0.5.0, with that many steps under release 0.6.0."""
    log = JobLog(4, decay_rounds=50)
    log.record_update, log.head = lambda *_: None, protocol.EntryId(0, 900)
    cursors = dict.fromkeys(range(4), fields["position"])
    earlier = protocol.resume_ledger(log.settings, log.membership, 900, cursors=cursors, **fields)
    with use_earlier_rules(log, earlier):
        log.append_rounds(earlier_step_count)
    return log


@pytest.mark.parametrize(
    ("repeated_count", "restore_time", "expected"),
    [
        (5, None, 840),
        (300, None, 840),
        (5, "before", 840),
        (300, "before", 840),
        (300, "after", 0),
        pytest.param(
            5,
            "after",
            0,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="no ledger shows whose restore was the last",
            ),
        ),
    ],
)
def test_a_finish_keeps_the_steps_that_a_repair_of_the_release_repeats(
    repeated_count, restore_time, expected
):
    """The operator's own restore at `restore_time` discards its steps for good."""
    log = JobLog(4, 2000, decay_rounds=50)
    with use_earlier_rules(log):
        if restore_time == "before":
            log.append_rounds(160)
            log.append_amendment("restore", checkpoint_index=0)
        log.append_rounds(100)
        log.append_rounds(740, [1])
        while log.plan.position >= 840:
            log.append_round()
        log.append_rounds(repeated_count)
        if restore_time == "after":
            log.append_amendment("restore", checkpoint_index=0)
    log.append_amendment("finish")
    assert not log.finish_job().missing_workers
    assert log.plan.position == expected + 50


@pytest.mark.parametrize("earlier_step_count", [0, 200])
def test_a_finish_keeps_the_steps_that_an_imported_rollback_repeats(earlier_step_count):
    log = create_imported_log(earlier_step_count, round_number=700, position=100)
    log.append_amendment("finish")
    log.finish_job()
    assert log.plan.position == 700 + 50


def test_an_imported_debt_has_the_share_of_the_steps_that_lacked_the_worker():
    """Worker 3 has missed a quarter of the rate, in which each other worker had a third."""
    log = create_imported_log(0, round_number=200, position=200, debts={3: 0.25})
    summary, expected = log.summarize_weights(), 0.75 / 4 / (0.75 / 4 + 0.25 / 3)
    assert summary.applied_weights[3] == pytest.approx(expected)
    assert not summary.has_unverified_weights


@pytest.mark.parametrize(("step_count", "debts"), [(0, {2: 0.2, 3: 0.2}), (20, {3: 0.2})])
def test_an_inexact_imported_debt_gives_unverified_weights(step_count, debts):
    log = create_imported_log(step_count, round_number=200, position=200, debts=debts)
    assert log.summarize_weights().has_unverified_weights


@pytest.mark.parametrize(
    ("periods", "is_restored", "is_exact"),
    [
        ([(50, [], 1), (200, [2], 1), (20, [], 1)], False, True),
        ([(50, [], 1), (200, [2], 1), (20, [], 1)], True, True),
        ([(50, [], 1), (200, [2], 1), (400, [], 1)], False, True),
        ([(50, [], 1), (200, [2, 3], 1), (20, [], 1)], False, True),
        ([(5, [], 1), (20, [2], 1), (300, [], 1)], False, True),
        ([(50, [], 1), (60, [2], 1), (60, [2, 3], 1), (30, [3], 1)], False, True),
        ([(50, [], 1), (60, [1], 1), (60, [2, 3], 1), (20, [], 1)], False, False),
        ([(150, [], 1), (40, [2], 0.5), (20, [], 0.5)], False, False),
        ([(50, [], 1), (40, [2], 1), (120, [], 0.5)], False, False),
    ],
    ids=["one", "restored", "old", "outage", "first", "overlap", "three", "after", "before"],
)
def test_a_continuous_job_repays_an_absence_from_before_the_upgrade(periods, is_restored, is_exact):
    log = create_upgraded_log(5, periods)
    if is_restored:
        log.append_amendment("restore", checkpoint_index=256)
    while log.summarize_weights().missing_workers:
        log.append_rounds(10, rate=periods[-1][2])
        assert log.plan.round < 5000
    assert log.summarize_weights().has_unverified_weights != is_exact
    assert log.compute_shares() == pytest.approx([1] * 5, abs=0.02)
    assert max(compute_max_deviation(log, index) for index in (1, 2, 3)) < 0.025


@pytest.mark.parametrize(("rate", "is_restored"), [(0.05, False), (1, True)])
def test_slow_or_discarded_steps_cancel_no_absence_at_the_upgrade(rate, is_restored):
    log = create_upgraded_log(5, [(20, [], 1), (20, [2], 1), (60, [], 1), (1300, [], rate)])
    if is_restored:
        log.append_amendment("restore", checkpoint_index=log.plan.checkpoints[1].index)
    log.append_rounds(10, rate=rate)
    assert log.compute_shares()[2] < 0.98
    assert log.summarize_weights().missing_workers == (2,)


LOSES_SHARE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the conversion sets each `initial_share` to 0"
)


@pytest.mark.parametrize("is_added_earlier", [False, pytest.param(True, marks=LOSES_SHARE)])
def test_an_upgraded_job_repays_the_absence_of_an_added_worker(is_added_earlier):
    """Workers 3 and 4 join together, before or after the upgrade. Worker 4 is absent after it."""

    def add_workers():
        for index in (3, 4):
            log.append_amendment("add", index)
        return append_weighted_rounds(log, 50)

    log, sums = create_continuous_log(3), np.zeros(5)
    with use_earlier_rules(log):
        append_weighted_rounds(log, 1500)
        sums += add_workers() if is_added_earlier else 0
    sums += append_weighted_rounds(log, 10)
    sums += 0 if is_added_earlier else add_workers()
    sums += append_weighted_rounds(log, 40, [4])
    while log.summarize_weights().missing_workers:
        sums += append_weighted_rounds(log, 10)
    assert sums[4] == pytest.approx(sums[3], rel=0.02)


@pytest.mark.parametrize(("absent_count", "window"), [(5, None), (200, "5m")])
def test_an_upgrade_repays_no_absence_that_the_model_cannot_lack(absent_count, window):
    log = create_upgraded_log(5, [(50, [], 1), (absent_count, [2], 1), (600, [], 1)], window)
    assert not log.summarize_weights().missing_workers and not log.plan.weight_factors


def test_earlier_logs_convert_to_the_start_checkpoints_of_the_release(workspace, monkeypatch):
    """A worker accepts another's start checkpoint only if its own conversion has equal bytes."""
    extract_files("ledgers", RELEASE)
    for release, name, digests in json.loads(Path("start-digests.json").read_text()):
        (directory := workspace.path / release / name).mkdir(parents=True)
        monkeypatch.chdir(directory)
        paths = extract_job(name, release)
        assert {str(p): read_start(p)[0].hard_state.base.digest.hex() for p in paths} == digests


@pytest.mark.parametrize(
    "name",
    [
        "absence_run",
        "amended_run",
        "continuous_run",
        "defended_run",
        "early_stopping_run",
        "repair_run",
        "repayment_run",
    ],
)
def test_commands_read_the_model_and_the_ledger_that_the_release_had(workspace, name):
    paths, logs = extract_job(name, RELEASE), read_files("run", "commits-*")
    states = json.loads(Path("states.json").read_text())

    status, audit = gradmesh.get_job_status("run"), gradmesh.audit_job("run")

    for path in paths:
        digest = compute_ledger_digest(read_durable_state(path).head)
        assert digest.hex() == states[str(path)]["ledger_digest"]
    for worker in status.workers:
        assert worker.round >= paths[Path(f"run/workers/{worker.index}")]["round"]
    assert not audit.violations and not audit.altered_sums and not audit.relative_error
    assert read_files("run", "commits-*") == logs


def test_the_calibrations_of_the_release_encode_to_their_signed_bytes(workspace):
    """Each entry's header and each checkpoint's digest cover the five fields that it had."""
    path = next(iter(extract_job("defended_run", RELEASE)))
    content = encode_clip_state(read_durable_state(path).head.clip_state)
    fields = msgspec.msgpack.decode(content)["calibration"]
    stripes = [msgspec.msgpack.encode([[b"", 0, b"", fields[:5], [], b""], [3]]), b"abc"]

    vector = join_stripes(stripes, ())

    assert len(fields) == 5 and vector.list_stripes()[0] == stripes[0]
    changed = msgspec.structs.replace(vector.calibration, predicted_rate=0.5)
    assert msgspec.structs.replace(vector, calibration=changed).list_stripes()[0] != stripes[0]


def test_a_replay_that_contradicts_a_signed_plan_is_refused(workspace, monkeypatch):
    extract_job("repair_run", RELEASE)
    monkeypatch.setattr(transitions.RepairPlanner, "plan_repair", lambda *_: (None, 0))

    with pytest.raises(GradmeshError, match=r"does not replay: entry \d+ has the signed"):
        read_durable_state(Path("run/workers/0"))


@pytest.mark.parametrize(
    ("name", "worker_count"), [("absence_run", 4), ("repair_run", 4), ("defended_run", 20)]
)
def test_a_run_resumes_and_ends_with_equal_weights(workspace, name, worker_count):
    report = resume_run(workspace, name)

    np.testing.assert_allclose(workspace.read_weights(), 1 / worker_count, rtol=0.02)
    assert not report["audit"]["has_unverified_weights"]


def test_a_run_resumes_from_logs_of_different_lengths_during_a_repayment(workspace):
    report = resume_run(workspace, "repayment_run")

    assert min(report["audit"]["applied_weights"].values()) > 0.98
    # The release recorded no deficits for a built-in model.
    assert report["audit"]["has_unverified_weights"]


def test_early_stopping_keeps_its_best_version(workspace):
    report = resume_run(workspace, "early_stopping_run")

    expected = json.loads(Path("report.json").read_text())
    assert report["metrics"]["log_loss"] < 1.01 * expected["metrics"]["log_loss"]


def test_a_continuous_run_finishes_with_its_changed_settings(workspace):
    """Worker 3 has missed 50 of its 224 steps, which release 0.6.0 had cancelled."""
    progresses = extract_job("continuous_run", RELEASE)

    gradmesh.finish_job("run")
    assert "missing workers: [3]" in workspace.run(*TRAIN, exit_code=3)

    assert_resumed(progresses)
    assert gradmesh.get_settings("run")["training.batch_size"] == 96


def test_a_finished_run_gives_its_model_to_a_worker_without_a_disk(workspace):
    extract_job("early_stopping_run", RELEASE)
    expected = safetensors.numpy.load_file("finished/model.safetensors")
    Path("finished/workers/1").rename("lost-disk")

    workspace.run(*TRAIN[:-1], "finished")

    for directory in ("finished", "finished/workers/1"):
        actual = safetensors.numpy.load_file(f"{directory}/model.safetensors")
        np.testing.assert_equal(actual, expected)


def test_a_training_loop_ends_as_it_did_under_the_release(workspace):
    pytest.importorskip("torch")
    progresses = extract_job("loop_run", RELEASE)
    replace_addresses(Path("kits"), workspace.reserve_addresses(3))

    commands = ([sys.executable, "own_loop.py", f"kits/worker-{i}", f"state-{i}"] for i in range(3))
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]

    for process in processes:
        assert float(process.communicate(timeout=TIMEOUT_SECONDS)[0].split()[-1]) > 0.98
    assert_resumed(progresses)
    gradmesh.export_model("state-0", "model.safetensors")
    actual, expected = (safetensors.numpy.load_file(f"{n}.safetensors") for n in ("model", "final"))
    for name, tensor in expected.items():
        np.testing.assert_allclose(actual[name], tensor, atol=0.02)
