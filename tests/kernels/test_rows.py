"""The native gossip-table operations against NumPy."""

import copy
import statistics

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.kernels.rows import find_missing_rows, summarize_live_rows
from gradmesh.simulation.signer import KeyedHashSigner

ROW_COUNT = 6


def create_table(rng):
    verifier = RowVerifier(KeyedHashSigner(0), 0, lambda *_: None)
    verifier.timeout_seconds = 2.0
    table = HeartbeatTable(0, verifier, 0, 0)
    table.grow_rows(ROW_COUNT)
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
        update, expected = source.encode_rows(indexes, 10.0), copy.deepcopy(table)
        decoded = table.decode_update(1, update, 10.0)
        assert decoded.rows.tobytes() == source.rows[indexes].tobytes()
        np.testing.assert_array_equal(decoded.ages, 10 - source.updated_at[indexes])
        if table.merge_if_routine(1, update, 10.0):
            routine_count += 1
            assert (decoded.rows["start_nonce"] == expected.rows["start_nonce"][indexes]).all()
            expected.merge_update(decoded, 10.0)
        assert table.rows.tobytes() == expected.rows.tobytes()
        assert table.revision == expected.revision
        np.testing.assert_array_equal(table.updated_at, expected.updated_at)
        np.testing.assert_array_equal(table._is_unverified, expected._is_unverified)
    assert 100 < routine_count < 450


def test_a_malformed_update_is_not_routine():
    table = create_table(np.random.default_rng(0))
    update = table.encode_rows(np.array([1]), 10.0)
    assert table.merge_if_routine(1, update, 10.0)
    for change in ({"indexes": b"\xff\xff"}, {"indexes": b""}, {"rows": b"\0"}, {"ages": b""}):
        assert not table.merge_if_routine(1, replace(update, **change), 10.0)


def test_live_rows_are_summarized_as_by_sorting():
    rng = np.random.default_rng(1)
    for _ in range(300):
        row_count, liar_count = int(rng.integers(1, 60)), int(rng.integers(4))
        rows = np.zeros(row_count, create_table(rng).rows.dtype)
        limit = rng.choice([2, 50, 2**31])
        rows["position"], rows["model_round"] = rng.integers(-limit, limit, (2, row_count))
        rows["phase"] = rng.integers(len(Phase), size=row_count)
        updated_at = rng.choice([-np.inf, np.nan, 5, 6, 7], row_count)
        is_excluded = rng.random(row_count) < 0.1
        indexes = np.flatnonzero(rng.random(row_count) < 0.9)
        live = indexes[((updated_at > 5) & ~is_excluded)[indexes] | (indexes == 0)]
        positions = sorted(rows["position"][live][rows["phase"][live] >= Phase.TRAINING])
        model_rounds = sorted(rows["model_round"][live], reverse=True)
        rank = max(liar_count, np.count_nonzero(model_rounds) // 10)
        assert summarize_live_rows(rows, updated_at, is_excluded, indexes, 0, 5, liar_count) == (
            live.tobytes(),
            len(positions),
            statistics.median_low(positions or [0]),
            positions[-1 - liar_count] if liar_count < len(positions) else 0,
            model_rounds[rank] if rank < len(model_rounds) else 0,
        )
    with pytest.raises(IndexError):
        summarize_live_rows(rows, updated_at, is_excluded, np.array([row_count]), 0, 5, 0)


def test_missing_rows_are_empty_or_behind_modulo_256():
    own, theirs = bytes([0, 5, 5, 5, 5, 5, 2, 250]), bytes([0, 0, 4, 5, 21, 22, 250, 2])
    assert np.frombuffer(find_missing_rows(own, theirs, 16), np.intp).tolist() == [1, 2, 5, 6]
