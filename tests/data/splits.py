"""A directory shard and its split, as a worker opens them. The column `row` tells rows apart."""

from contextlib import closing, contextmanager
from functools import partial
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from gradmesh.data.config import RowIdentity
from gradmesh.data.encoding import FeatureEncoding, NumericFeature, TimestampFeature
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.validation import ShardSplit
from gradmesh.data.validation_record import ValidationStore

ENCODING = FeatureEncoding(
    label="label",
    positive_rate=0.5,
    numeric_features=(NumericFeature(name="row"), NumericFeature(name="amount")),
    timestamp_features=(TimestampFeature(name="time"),),
)
IDENTITIES = {
    "identifier": RowIdentity("txn_id"),
    "timestamp": RowIdentity("time", uses_values=True),
    "values": RowIdentity(uses_values=True),
    "number": RowIdentity(),
}


def write_rows(directory, name, rows, row_group_size=None, **columns):
    rows = np.array(rows, np.int64)
    defaults = {
        "row": rows,
        "txn_id": rows,
        "amount": rows % 997 / 100,
        "time": pa.array(1_700_000_000 + 61 * rows, pa.timestamp("s")),
        "label": rows % 2,
    }
    table = pa.table({k: v for k, v in (defaults | columns).items() if v is not None})
    (path := directory / "shard" / name).parent.mkdir(exist_ok=True)
    if path.suffix == ".csv":
        arrow_csv.write_csv(table, path)
    else:
        pq.write_table(table, path, row_group_size=row_group_size)


@contextmanager
def open_worker(directory, identity, batch_size=64, create_split=ShardSplit, scan=10**6, **options):
    path, state_directory, events = directory / "shard", directory / "state", []
    state_directory.mkdir(exist_ok=True)
    roles = RowRoles(IDENTITIES[identity], 0.1)
    create_sampler = partial(ShardSampler, path, ENCODING, batch_size, 0, roles=roles, **options)
    store = ValidationStore(state_directory, lambda event, *_: events.append(event))
    arguments = path, ENCODING, create_sampler, state_directory, state_directory / "cache", print
    with closing(GrowingShard(*arguments)) as shard:
        shard.read_batch(0)
        yield SimpleNamespace(shard=shard, split=create_split(shard, scan, store), events=events)


def list_rows(batch):
    return batch.numeric[:, 0].astype(int).tolist()


def read_rows(source, steps):
    return {row for step_index in steps for row in list_rows(source.read_batch(step_index))}


def apply_change(worker, step_index):
    """Return the validation rows after the shard has switched to its current files."""
    for _ in range(3):
        worker.shard.scan_directory()
    worker.split.read_batch(step_index)
    return set(list_rows(worker.split.validation_rows))
