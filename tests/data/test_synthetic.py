import tomllib

import msgspec
import numpy as np
import pytest

from gradmesh.data.config import DataConfig
from gradmesh.data.reader import read_all
from gradmesh.data.shards import find_shards
from gradmesh.data.synthetic import generate_dataset
from gradmesh.errors import InputError


@pytest.fixture
def load_dataset(fit_encoding):
    def load_job(job_path):
        config = msgspec.convert(tomllib.loads(job_path.read_text())["data"], DataConfig)
        paths = find_shards(config, job_path.parent)
        encoding = fit_encoding(*paths)
        shards = [read_all(path, encoding) for path in paths]
        return encoding, shards, read_all(job_path.parent / config.holdout, encoding)

    return load_job


def test_shards_are_uneven_and_non_iid_and_the_holdout_is_their_mixture(tmp_path, load_dataset):
    job_path = generate_dataset(tmp_path, worker_count=8, size_ratio=100, negative_only_count=2)
    encoding, shards, holdout = load_dataset(job_path)
    sizes = [len(shard.labels) for shard in shards]
    assert sum(sizes) == 200_000
    assert max(sizes) / min(sizes) == pytest.approx(100, rel=0.01)
    assert sum(not shard.labels.any() for shard in shards) == 2
    assert holdout.labels.mean() == pytest.approx(0.03, rel=0.1)
    assert encoding.positive_rate == pytest.approx(0.03, rel=0.2)
    assert 1000 < encoding.numeric_count + encoding.bucket_count < 5000
    means = np.array([shard.numeric.mean(axis=0) for shard in shards])
    assert means.std(axis=0).max() > 0.3
    np.testing.assert_allclose(holdout.numeric.mean(axis=0), means.mean(axis=0), atol=0.04)


def test_rows_depend_on_the_seed_but_not_on_the_format(tmp_path, load_dataset):
    def generate_holdout(name, **options):
        sizes = {"worker_count": 2, "row_count": 2000, "holdout_row_count": 100}
        return load_dataset(generate_dataset(tmp_path / name, **sizes, **options))[2]

    parquet, csv = generate_holdout("a"), generate_holdout("b", file_format="csv")
    np.testing.assert_allclose(csv.numeric, parquet.numeric, atol=1e-6)
    np.testing.assert_array_equal(csv.categorical, parquet.categorical)
    assert not np.allclose(generate_holdout("c", seed=1).numeric, parquet.numeric)


def test_non_empty_directory_is_not_overwritten(tmp_path, write_file):
    path = write_file("job.toml", "existing")
    with pytest.raises(InputError, match="not empty"):
        generate_dataset(tmp_path, worker_count=2)
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "existing"


@pytest.mark.parametrize(
    "options",
    [
        {"worker_count": 0},
        {"row_count": 1},
        {"positive_rate": 0},
        {"size_ratio": 0.5},
        {"file_format": "xlsx"},
        {"negative_only_count": 2},
    ],
)
def test_invalid_parameter_is_named(tmp_path, options):
    with pytest.raises(InputError, match=f"^{next(iter(options))}="):
        generate_dataset(tmp_path, **{"worker_count": 2} | options)
