"""What a job takes for the identity of its rows."""

from functools import partial

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from gradmesh.data.config import RowIdentity
from gradmesh.data.shard_fingerprint import FileDigest
from gradmesh.data.validation_record import ValidationStore
from gradmesh.errors import InputError
from gradmesh.provisioning.kit import Kit
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.validation_split import has_original_roles, split_shard
from gradmesh.transport.certificates import Credentials
from gradmesh.worker.job_worker import create_sampler

ROWS = np.arange(2000)
UNIQUE = np.random.default_rng(0).permutation(10**5)[: len(ROWS)]
TEXT = np.char.add("k", UNIQUE.astype(str))
SECONDS = (1_700_000_000 + UNIQUE).astype("datetime64[s]")
HOURS = SECONDS.astype("datetime64[h]").astype("datetime64[s]")
DATES = SECONDS.astype("datetime64[D]")


@pytest.fixture
def create_manifest(tmp_path, write_file):
    def create(columns, settings="", copy_count=1):
        columns = {"amount": ROWS % 997 / 100, "mcc": ROWS % 7, "label": ROWS % 2} | columns
        write_file("shard.parquet", pa.table(columns).take(np.tile(ROWS, copy_count)))
        job_path = write_file("job.toml", f'[data]\nshards = "shard.parquet"\n{settings}')
        return check_job(job_path).manifest

    return create


@pytest.mark.parametrize(
    ("columns", "settings", "copy_count", "expected"),
    [
        ({"txn_id": UNIQUE}, "", 1, RowIdentity("txn_id")),
        ({"TransactionID": ROWS}, "", 1, RowIdentity("transactionid")),
        ({"txn_id": TEXT}, "", 6, RowIdentity("txn_id")),
        ({"id": UNIQUE}, "", 2, RowIdentity("id")),
        ({"reference": TEXT}, "", 1, RowIdentity("reference")),
        ({"txn_id": TEXT}, 'ignore = ["txn_id"]', 3, RowIdentity("txn_id")),
        ({"order_id": TEXT}, 'ignore = ["order_id"]', 1, RowIdentity("order_id")),
        ({"order_id": TEXT}, 'ignore = ["order_id"]', 3, RowIdentity("order_id")),
        ({"case": UNIQUE}, 'id_column = "Case"', 2, RowIdentity("case", True)),
        ({"case": UNIQUE}, 'id_column = "case"\nignore = ["case"]', 1, RowIdentity("case", True)),
        ({"index": ROWS}, "", 1, RowIdentity()),
        ({"card_id": UNIQUE}, 'ignore = ["card_id"]', 3, RowIdentity()),
        ({"txn_id": [[1]] * len(ROWS)}, 'ignore = ["txn_id"]', 1, RowIdentity()),
    ],
)
def test_identifier_is_found_and_is_no_feature(
    create_manifest, columns, settings, copy_count, expected
):
    manifest = create_manifest(columns, settings, copy_count)
    assert manifest.row_identity == replace(expected, has_common_fraction=True)
    assert manifest.encoding.get_column_names() == ["amount", "mcc"]


@pytest.mark.parametrize(
    ("columns", "copy_count", "expected"),
    [
        ({"time": SECONDS}, 3, RowIdentity("time", uses_values=True)),
        ({"last_updated": SECONDS + 9, "time": SECONDS}, 1, RowIdentity("time", uses_values=True)),
        ({"time": HOURS}, 3, RowIdentity(uses_values=True)),
        ({"date": DATES}, 1, RowIdentity(uses_values=True)),
        ({"date": DATES}, 3, RowIdentity()),
        ({"customer_id": UNIQUE}, 3, RowIdentity()),
        ({"id_02": UNIQUE / 7}, 3, RowIdentity()),
        ({"id": UNIQUE % 300}, 1, RowIdentity()),
    ],
)
def test_identity_among_features(create_manifest, caplog, columns, copy_count, expected):
    manifest = create_manifest(columns, "", copy_count)
    assert manifest.row_identity == replace(expected, has_common_fraction=True)
    assert columns.keys() < set(manifest.encoding.get_column_names())
    has_warning = "67% of the sampled rows equal an earlier one" in caplog.text
    assert has_warning == (copy_count > 1 and expected == RowIdentity())


def test_declared_identifier_can_be_a_feature(create_manifest):
    manifest = create_manifest({}, 'id_column = "amount"\nnumeric = ["amount"]')
    assert manifest.row_identity.id_column in manifest.encoding.get_column_names()


@pytest.mark.parametrize(
    ("name", "message"), [("label", "both data.label and data.id_column"), ("x", "no column named")]
)
def test_invalid_id_column_is_rejected(create_manifest, name, message):
    with pytest.raises(InputError, match=message):
        create_manifest({}, f'id_column = "{name}"')


@pytest.mark.parametrize(
    ("identity", "has_signed_files", "step_index", "is_validated"),
    [
        (RowIdentity("txn_id"), False, 9, True),
        (RowIdentity(), True, 9, True),
        (RowIdentity(), False, 0, True),
        (RowIdentity(), False, 9, False),
        (None, True, 0, True),
        (None, True, 9, False),
    ],
)
def test_worker_without_state_validates_only_if_its_roles_are_known(
    tmp_path, create_manifest, identity, has_signed_files, step_index, is_validated
):
    """The manifest has no content digests, as those of release 0.6.0 and earlier."""
    manifest, events = create_manifest({"txn_id": TEXT}), []
    fingerprints = manifest.shard_fingerprints if has_signed_files else ((FileDigest(1, ""),),)
    manifest = replace(
        manifest, row_identity=identity, content_digests=(), shard_fingerprints=fingerprints
    )
    has_roles = partial(has_original_roles, Kit(0, Credentials(b"", b"", b""), manifest, b""), 0)
    store = ValidationStore(tmp_path, lambda event, *_: events.append(event), has_roles)
    for offset in (0, 50):
        sampler = create_sampler(manifest, 0, tmp_path / "shard.parquet")
        split = split_shard(manifest, sampler, len(ROWS), store)
        split.read_batch(step_index + offset)
        assert bool(len(split.validation_rows.labels)) == is_validated
    assert events == ([] if is_validated else ["validation_disabled"] * 2)
