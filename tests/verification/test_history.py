"""The history checker's formats and files, and the rules that no planted bug reaches."""

import subprocess
import sys
from functools import partial

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gradmesh.kernels import sketches
from gradmesh.kernels.shares import FIXED_POINT_SCALE, decode_share, encode_share
from gradmesh.protocol import TrackingConfig
from gradmesh.protocol.reduce.blocks import decode_rows, sketch_vector
from gradmesh.protocol.wire import entries, messages, pushes, records, signatures, vectors
from gradmesh.simulation.faults import DiskLoss
from gradmesh.verification.fuzz.checks import check_trial
from gradmesh.verification.fuzz.injection import TriggeredFault
from gradmesh.verification.history import FileRecorder, History, check_history, formats
from gradmesh.verification.history.events import CheckpointSynced, EntrySent, PushSent, Sync, Write
from gradmesh.verification.history.fingerprints import (
    Fingerprint,
    decode_tables,
    decode_values,
    fingerprint_vector,
)
from tests.kernels.reference import compute_checksum
from tests.protocol.cluster import run_simulator
from tests.protocol.test_table_rows import create_layout, create_vector
from tests.verification.test_disk_faults import create_trial

DISK_LOSS = {"kind": "disk_loss", "workers": [1], "start": 0.5}


def run_command(*arguments):
    command = [sys.executable, "-m", "gradmesh.verification.history", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def find_event(history, event_type, is_selected=lambda _: True):
    """Return a worker's events, and its first one of a type."""
    pairs = ((events, event) for events in history.events.values() for event in events)
    return next(pair for pair in pairs if isinstance(pair[1], event_type) and is_selected(pair[1]))


def list_violated_rules(history, **options):
    return {rule for rule, _ in check_history(history, **options).violations}


@pytest.fixture
def history():
    history = History()
    simulator = run_simulator(
        "flat", 36, network={"reroute_rounds": 8}, create_observer=history.create_observer
    )
    # A worker reports its completion in its next tick.
    simulator.queue.run_for(1)
    assert not list_violated_rules(history, expect_final=True)
    return history


def test_formats_have_the_fields_of_the_protocol():
    modules = sketches, entries, messages, pushes, records, signatures, vectors
    originals = {name: value for module in modules for name, value in vars(module).items()}
    for name, struct in vars(formats).items():
        if fields := getattr(struct, "__struct_fields__", ()):
            original_fields = originals[name].__struct_fields__
            assert set(fields) <= set(original_fields)
            assert fields == original_fields[: len(fields)] or not issubclass(
                struct, formats.Fields
            )


@pytest.mark.parametrize("bits", [4, 8, 16, 32, 64])
def test_decoder_and_checksum_agree_with_the_kernels(bits):
    share = encode_share(np.random.default_rng(bits).normal(size=320) * np.arange(320), bits)
    values, vector = decode_share(share, 320) << 2, formats.Vector(share, shift=2)
    assert fingerprint_vector(vector).checksum == compute_checksum(values)
    assert np.array_equal(decode_values(vector, 320) * FIXED_POINT_SCALE, values)


@pytest.mark.parametrize("width", [1, 16, 67, 192])
@pytest.mark.parametrize("bits", [4, 16, 64])
def test_tables_agree_with_the_protocol(width, bits):
    layout = create_layout(width)
    original = create_vector(layout, width, TrackingConfig(share_bits=bits), scale=1e7)
    vector = msgpack.decode(msgpack.encode(original), type=formats.Vector)
    expected = sketch_vector(original, layout.parameter_count).checksum
    assert vector.shift and fingerprint_vector(vector).checksum == expected
    np.testing.assert_equal(
        decode_tables(vector), list(map(tuple, decode_rows(original, 1, float)))
    )


def test_files_give_the_same_report_as_memory(tmp_path):
    history = History()
    for create_observer in (history.create_observer, partial(FileRecorder, tmp_path)):
        run_simulator("flat", 20, [DISK_LOSS], create_observer=create_observer)
    process = run_command(tmp_path, "--damaged-disk", 1, "--expect-final")
    assert process.returncode == 0
    assert process.stdout == f"{check_history(history, damaged_disks=[1])}\n"
    process = run_command(tmp_path)
    assert process.returncode == 1 and "recovery: worker 1" in process.stdout


def test_torn_file_is_read_and_a_corrupt_one_is_refused(tmp_path):
    run_simulator("single", 20, create_observer=partial(FileRecorder, tmp_path))
    (path,) = tmp_path.iterdir()
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2])
    assert 0 < check_history([tmp_path]).counts["entries"] < 20
    assert list_violated_rules([tmp_path], expect_final=True) == {"final_agreement"}
    path.write_bytes(content[:19] + b"\xff" * 50)
    process = run_command(tmp_path)
    assert process.returncode == 2 and "is corrupt" in process.stderr


def test_push_in_an_earlier_term(history):
    events, push = find_event(history, PushSent)
    events.append(push)
    assert list_violated_rules(history) == {"term_monotonicity"}


def test_log_that_returns_to_an_earlier_term(history):
    events, write = find_event(history, Write)
    events += [write, Sync()]
    assert list_violated_rules(history) == {"log_monotonicity"}


def test_two_vectors_for_one_entry(history):
    events, sent = find_event(history, EntrySent, lambda sent: sent.entry.header.round_sum)
    events.append(EntrySent(replace(sent.entry, vector=Fingerprint())))
    assert list_violated_rules(history) == {"entry_identity"}


def test_completion_without_the_final_checkpoint(history):
    events = history.events[0]
    events[:] = [event for event in events if not isinstance(event, CheckpointSynced)]
    assert list_violated_rules(history) == {"final_durability"}


def test_sum_with_a_total_that_was_never_sent(history):
    events, _ = find_event(history, PushSent)
    events[:] = [event for event in events if not isinstance(event, PushSent)]
    assert list_violated_rules(history) == {"authenticity"}


@pytest.mark.parametrize("changes", [{"rounding_checksum": 1}, {"clips": (formats.Clip(0, 1, 9),)}])
def test_two_sums_for_the_same_votes(history, changes):
    events, sent = find_event(history, PushSent, lambda sent: sent.push.votes[0][1].total)
    events.insert(events.index(sent) + 1, PushSent(sent.peer, replace(sent.push, **changes)))
    assert list_violated_rules(history) == {"conservation"}


@pytest.mark.parametrize("has_unsafe_fork", [False, True])
def test_only_an_unsafe_fork_exempts_lost_entries(has_unsafe_fork):
    faults = [TriggeredFault(DiskLoss(), "round", "all", 0.5, seconds=0)]
    check_trial(trial := create_trial(*faults, worker_count=3))
    later_ids = {entry.header.parent for entry in trial.entries[-5:]}
    unsafe_ids = trial.unsafe_entries if has_unsafe_fork else later_ids
    rules = list_violated_rules(trial.history, damaged_disks=range(3), unsafe_entries=unsafe_ids)
    expected = {"lost_entries", "round_monotonicity"}
    assert not rules if has_unsafe_fork else rules >= expected
