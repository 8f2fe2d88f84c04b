"""The checker's decoders agree with the protocol's, although they share no code."""

import subprocess
import sys

import msgspec
import numpy as np
import pytest

from gradmesh.kernels.shares import decode_share, encode_share, take_fraction
from gradmesh.verification.gossip_history import formats
from gradmesh.verification.gossip_history.fingerprints import fingerprint_share, fingerprint_vector
from gradmesh.worker.observer import Observer
from tests.gossip.history.scenarios import BROKEN_LINK, create_simulator


def test_checker_imports_nothing_that_it_checks():
    script = "import sys, gradmesh.verification.gossip_history; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    checked_packages = ("gradmesh.gossip", "gradmesh.kernels", "gradmesh.audit")
    assert "gradmesh.verification.gossip_history.checker" in modules
    assert [module for module in modules if module.startswith(checked_packages)] == []


@pytest.mark.parametrize("mantissa_bits", [4, 8, 16, 64])
@pytest.mark.parametrize("fraction", [0, 1, 100, 255, 256])
def test_share_fingerprint_matches_the_decoded_share(mantissa_bits, fraction):
    values = np.random.default_rng(0).normal(size=192) * np.repeat([1e-9, 1, 1e4], 64)
    share = encode_share(values, mantissa_bits)
    expected = fingerprint_vector(take_fraction(decode_share(share, len(values)), fraction))
    assert fingerprint_share(share, fraction) == expected


def test_fingerprint_sees_one_unit_in_any_coordinate():
    fingerprints = {fingerprint_vector(row) for row in np.eye(128, dtype=np.int64)}
    assert len(fingerprints - {0}) == 128


def append_fields(encoded, paths):
    """Append a field to each array at `paths`, which are tuples of indexes."""
    root = msgspec.msgpack.decode(encoded)
    for path in paths:
        node = root
        for index in path:
            node = node[index] if node and index < len(node) else None
        if isinstance(node, list):
            node.append("new")
    return msgspec.msgpack.encode(root)


def test_appended_fields_are_ignored():
    payloads, commits = [], []

    class Collector(Observer):
        def observe_send(self, peer, payload):
            payloads.append(payload)

        def observe_write(self, record, is_checkpoint):
            commits.extend([] if is_checkpoint else [record])

    create_simulator(lambda _: Collector(), BROKEN_LINK).run()
    assert payloads and commits
    for payload in payloads:
        extended = append_fields(payload, [(4,), (5,), (1, 9, 0), (1,), ()])
        assert formats.read_message(extended, 0, 1) == formats.read_message(payload, 0, 1)
    for record in commits:
        extended = append_fields(record, [(1, 0, 2), (1, 0), ()])
        assert formats.read_commit(extended) == formats.read_commit(record)


def test_heartbeat_row_is_found_in_a_window_with_longer_rows():
    rows = np.zeros((3, 14), "<i4")
    rows[:, 8], rows[:, 11] = [10, 20, 30], np.array([2, 2, 1]) << 16
    # The bytes of index 257 also appear across the boundary of the first two indexes.
    table = [np.array([256, 1, 257], "<u2").tobytes(), rows.tobytes(), b""]
    assert formats.read_heartbeat(table, 1) == (20, True)
    assert formats.read_heartbeat(table, 257) == (30, False)
    assert formats.read_heartbeat(table, 2) is None
