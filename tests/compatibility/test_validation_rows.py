"""A job of release 0.4.0 or 0.5.0 validates on its stored rows, or on none."""

from functools import partial

import numpy as np
import pytest

from gradmesh.data.reader import read_all
from gradmesh.data.row_cache import pack_rows
from gradmesh.kernels.hashing import generate_integers
from gradmesh.migration.validation_rows import StoredSplit
from tests.data.splits import ENCODING, apply_change, open_worker, read_rows, write_rows

STORED_ROWS = set(range(0, 2000, 10))


@pytest.fixture(params=[500, 10**6], ids=["partial-scan", "full-scan"])
def open_upgraded_worker(request, tmp_path):
    write_rows(tmp_path, "a.parquet", range(2000))
    rows = pack_rows(read_all(tmp_path / "shard", ENCODING))[::10]
    hashes = rows.view(np.uint32) @ generate_integers(0, rows.shape[1])
    tensors = {"rows": rows, "numeric_count": np.array(6), "excluded_hashes": hashes}
    create_split = partial(StoredSplit, tensors=tensors, provisioned_row_count=2000)
    return partial(open_worker, tmp_path, "number", 100, create_split, request.param)


def test_stored_rows_are_validated_until_the_shard_changes(tmp_path, open_upgraded_worker):
    with open_upgraded_worker() as worker:
        assert (apply_change(worker, 0), worker.events) == (STORED_ROWS, [])
        assert read_rows(worker.split, range(20)) == set(range(2000)) - STORED_ROWS
        write_rows(tmp_path, "b.parquet", range(2000, 5000))
        assert (apply_change(worker, 20), worker.events) == (set(), ["validation_disabled"])


@pytest.mark.parametrize("rows", [range(2000, 4000), range(1600, 3600), range(8000)])
def test_shard_that_changed_before_the_upgrade_is_not_validated(
    tmp_path, open_upgraded_worker, rows
):
    write_rows(tmp_path, "a.parquet", rows)
    with open_upgraded_worker() as worker:
        assert (apply_change(worker, 0), worker.events) == (set(), ["validation_disabled"])
        assert read_rows(worker.split, range(80)) >= set(rows) - STORED_ROWS
