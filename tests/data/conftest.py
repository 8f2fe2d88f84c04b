import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest

from gradmesh.data import segments
from gradmesh.data.config import DataConfig
from gradmesh.data.merged_statistics import merge_statistics
from gradmesh.data.statistics import compute_statistics


@pytest.fixture
def scale_down_segments(monkeypatch):
    """Divide a shard of 96 row groups into segments, if it exceeds the test's `memory_bytes`."""
    monkeypatch.setattr(segments, "MIN_ROW_GROUP_COUNT", 32)
    monkeypatch.setattr(segments, "MIN_SEGMENT_BUDGETS", 0.5)


@pytest.fixture
def write_file(tmp_path):
    """Write text, bytes or a dictionary of columns to a file under `tmp_path`."""

    def write_content(name, content, **parquet_options):
        path = tmp_path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, str | bytes):
            with pa.output_stream(path) as stream:
                stream.write(content.encode() if isinstance(content, str) else content)
        elif path.suffix == ".parquet":
            pq.write_table(pa.table(content), path, **parquet_options)
        else:
            with pa.output_stream(path) as stream:
                arrow_csv.write_csv(pa.table(content), stream)
        return path

    return write_content


@pytest.fixture
def fit_encoding():
    def fit_shards(*paths, **options):
        config = DataConfig(shards="*", **options)
        return merge_statistics([compute_statistics(path, config) for path in paths], config)

    return fit_shards
