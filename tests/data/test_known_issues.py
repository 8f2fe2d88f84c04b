"""Input that still gives a wrong result. README.md lists it."""

from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.data.encoding import CategoricalFeature
from gradmesh.data.sampler import ShardSampler
from tests.data.test_row_order import BATCH_SIZE, ENCODING, ROWS


@pytest.mark.usefixtures("scale_down_segments")
@pytest.mark.xfail(strict=True, reason="footers do not show a partitioning by hash")
def test_shard_in_segments_mixes_keys_that_are_partitioned_by_hash(write_file):
    keys = ROWS // 2000 + 200 * (ROWS % 2)
    columns = {"row": ROWS, "label": ROWS % 2, "mcc": keys}
    path = write_file("a.parquet", columns, row_group_size=1000)
    feature = CategoricalFeature(name="mcc", bucket_count=1024)
    encoding = replace(ENCODING, categorical_features=(feature,))
    with closing(ShardSampler(path, encoding, BATCH_SIZE, 0, memory_bytes=400_000)) as shard:
        rows = np.concatenate([shard.read_batch(step).numeric[:, 0] for step in range(20)])
    assert len(np.unique(keys[rows.astype(int)])) == 400


@pytest.mark.xfail(strict=True, reason="it has the statistics of a key that recurs at each site")
def test_row_identifier_that_each_site_numbers_itself_is_unused(write_file, fit_encoding):
    columns = {"tx": [f"t{row}" for row in range(2000)], "x": [0, 5] * 1000, "label": [0, 1] * 1000}
    paths = [write_file(f"{site}.parquet", columns) for site in range(3)]
    assert fit_encoding(*paths).get_column_names() == ["x"]
