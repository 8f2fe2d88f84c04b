"""What a statistics file reveals about the rows of its site."""

import os

import numpy as np
import pytest

from gradmesh.client.run_directory import RunDirectory
from gradmesh.data.reader import read_all
from gradmesh.errors import InputError
from gradmesh.launcher.run_setup import open_run
from gradmesh.provisioning.kit import load_kit, write_manifest
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.provision import provision_job
from gradmesh.provisioning.statistics_file import write_statistics

SECRETS = ("first secret of a job", "second secret of a job")


def write_job(directory, secret=None):
    path = directory / "job.toml"
    path.write_text('[data]\nshards = "*.csv"\n' + (f'hash_key = "{secret}"' if secret else ""))
    return path


def write_shard(path, rows, answers=("n", "y")):
    lines = (f"c{row % 700},s{row % 20},{answers[row % 2]},{row}.625,{row % 2}\n" for row in rows)
    path.write_text("card,shop,answer_code,amount,label\n" + "".join(lines))
    return path


def test_key_digests_depend_on_the_hash_key(tmp_path, caplog):
    shard, output = write_shard(tmp_path / "a.csv", range(2000)), tmp_path / "a.json"
    results = [
        write_statistics(write_job(tmp_path, key), shard, output) for key in (None, *SECRETS)
    ]
    for name in ("card", "shop"):
        columns = [statistics.columns[name] for statistics in results]
        digests = [d for c in columns for d in (*c.key_sketch, *c.key_counts.by_residue)]
        assert len(set(digests)) >= 0.99 * len(digests)
    assert len({digest for item in results for digest in item.sample.sketch}) == 3 * 256
    assert SECRETS[1] not in output.read_text()
    assert caplog.text.count("without data.hash_key") == 1


def test_keyed_statistics_give_each_key_its_bucket(tmp_path):
    job_path, directory = write_job(tmp_path, SECRETS[0]), tmp_path / "statistics"
    shards = [
        write_shard(tmp_path / "a.csv", range(2000)),
        write_shard(tmp_path / "b.csv", range(3000), ("false", "true")),
    ]
    for shard in shards:
        write_statistics(job_path, shard, directory / f"{shard.stem}.json")
    manifest = check_job(job_path, directory).manifest
    first, second = (read_all(shard, manifest.encoding).categorical for shard in shards)
    np.testing.assert_array_equal(first, second[:2000])
    assert [manifest.bucket_frequencies[b] for b in np.unique(first[:, 2])] == [0.05] * 20
    for secret in (None, SECRETS[1]):
        with pytest.raises(InputError, match=r"another data\.hash_key"):
            check_job(write_job(tmp_path, secret), directory)


def test_values_of_a_tiny_shard_stay_at_its_site(tmp_path):
    job_path, directory = write_job(tmp_path), tmp_path / "statistics"
    write_statistics(job_path, write_shard(tmp_path / "a.csv", [4321]), directory / "a.json")
    write_statistics(
        job_path, write_shard(tmp_path / "b.csv", range(0, 300, 3)), directory / "b.json"
    )
    text = (directory / "a.json").read_text()
    assert "4321.625" not in text and "histogram" not in text
    [feature] = check_job(job_path, directory).manifest.encoding.numeric_features
    assert feature.center == pytest.approx(149.125)


@pytest.mark.parametrize(("secret", "is_private"), [(None, False), (SECRETS[0], True)])
def test_other_users_cannot_read_a_manifest_with_a_hash_key(tmp_path, secret, is_private):
    job_path = write_job(tmp_path, secret)
    write_shard(tmp_path / "a.csv", range(2000))
    site = '\n[[sites]]\nname = "a"\nworkers = 1\naddresses = ["127.0.0.1:7000"]\n'
    job_path.write_text(job_path.read_text() + site)
    previous_umask = os.umask(0o022)
    try:
        provision_job(job_path, tmp_path / "kits")
        write_manifest(tmp_path / "state", load_kit(tmp_path / "kits" / "worker-0"))
    finally:
        os.umask(previous_umask)
    modes = [path.stat().st_mode & 0o077 for path in tmp_path.rglob("manifest.json")]
    assert [not mode for mode in modes] == [is_private] * 3


def test_other_users_cannot_read_the_hash_key_of_a_run(tmp_path):
    write_shard(tmp_path / "a.csv", range(2000))
    with open_run(write_job(tmp_path, SECRETS[0]), run := RunDirectory(tmp_path / "run")):
        paths = [p for p in run.path.rglob("*.json") if SECRETS[0] in p.read_text()]
    assert run.record_path in paths and not any(path.stat().st_mode & 0o077 for path in paths)
