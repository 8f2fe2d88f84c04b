"""The native heartbeat merge against `GossipTable.merge`."""

import copy

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol.heartbeats import HeartbeatTable
from gradmesh.protocol.verification import RowVerifier
from gradmesh.testing.signer import KeyedHashSigner

ROW_COUNT = 6


def create_table(rng):
    verifier = RowVerifier(KeyedHashSigner(0), 0, lambda *_: None)
    verifier.timeout_seconds = 2.0
    table = HeartbeatTable(0, verifier, 0, 0)
    table.grow(ROW_COUNT)
    table.rows["incarnation"] = rng.choice([0, 1, 2], ROW_COUNT, p=[0.05, 0.85, 0.1])
    table.rows["version"] = rng.integers(3, size=ROW_COUNT)
    table.rows["position"] = rng.integers(100, size=ROW_COUNT)
    table.rows["start_nonce"] = rng.random(ROW_COUNT) < 0.03
    table.updated_at[:] = rng.choice([-np.inf, np.nan, 7, 9.5, 11], ROW_COUNT)
    return table


def test_a_routine_merge_matches_and_any_other_changes_nothing():
    rng, routine_count = np.random.default_rng(0), 0
    for _ in range(500):
        table, source, indexes = (
            create_table(rng),
            create_table(rng),
            rng.permutation(ROW_COUNT)[:4],
        )
        update, expected = source.encode(indexes, 10.0), copy.deepcopy(table)
        decoded = table.decode(1, update, 10.0)
        assert decoded.rows.tobytes() == source.rows[indexes].tobytes()
        np.testing.assert_array_equal(decoded.ages, 10 - source.updated_at[indexes])
        if table.merge_if_routine(update, 10.0):
            routine_count += 1
            assert (decoded.rows["start_nonce"] == expected.rows["start_nonce"][indexes]).all()
            expected.merge(decoded, 10.0)
        assert table.rows.tobytes() == expected.rows.tobytes()
        assert table.revision == expected.revision
        np.testing.assert_array_equal(table.updated_at, expected.updated_at)
        np.testing.assert_array_equal(table._is_unverified, expected._is_unverified)
    assert 100 < routine_count < 450


def test_a_malformed_update_is_not_routine():
    table = create_table(np.random.default_rng(0))
    update = table.encode(np.array([1]), 10.0)
    assert table.merge_if_routine(update, 10.0)
    for change in ({"indexes": b"\xff\xff"}, {"indexes": b""}, {"rows": b"\0"}, {"ages": b""}):
        assert not table.merge_if_routine(replace(update, **change), 10.0)
