"""The summary of a Parquet shard that is too large to read."""

import numpy as np
import pytest

from gradmesh.data import sources
from gradmesh.provisioning.preflight import check_job

ROW_COUNTS = 400_000, 20_000


@pytest.mark.parametrize("weighting", ["workers", "rows"])
def test_sample_gives_the_manifest_of_all_rows(write_file, monkeypatch, caplog, weighting):
    generator = np.random.default_rng(0)
    for index, count in enumerate(ROW_COUNTS):
        columns = {
            "txn_id": [f"t{index}-{row}" for row in range(count)],
            "amount": np.sort(generator.normal(5 * index, 2, count)),
            "age": np.where(generator.random(count) < 0.3, np.nan, generator.random(count)),
            "country": generator.choice([f"c{index}", "shared"], count, p=[0.7, 0.3]),
            "label": generator.random(count) < 0.1 + 0.3 * index,
        }
        write_file(f"shards/{index}.parquet", columns, row_group_size=500)
    path = write_file("job.toml", f'[data]\nshards = "shards/*"\nweighting = "{weighting}"')
    expected = check_job(path).manifest
    monkeypatch.setattr(sources, "MAX_SUMMARIZED_ROW_COUNT", 100_000)
    monkeypatch.setattr(sources, "_SAMPLED_ROW_COUNT", 50_000)
    plan = check_job(path)
    assert [shard.profiled_row_count for shard in plan.shards] == [50_000, 20_000]
    assert "only 1 in 8 rows" in caplog.text
    assert plan.manifest.row_counts == ROW_COUNTS
    assert plan.manifest.row_identity == expected.row_identity
    assert plan.manifest.owned_buckets == expected.owned_buckets

    def list_values(manifest):
        encoding = manifest.encoding
        return [
            encoding.positive_rate,
            encoding.effective_row_count,
            *(feature.scale for feature in encoding.numeric_features),
            *(square for _, square in manifest.input_moments),
            *manifest.bucket_frequencies.values(),
            *(member.label_deviation for member in manifest.members),
        ]

    assert list_values(plan.manifest) == pytest.approx(list_values(expected), rel=0.05)
