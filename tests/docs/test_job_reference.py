"""The reference names every key of the job file, with its default, and no other key."""

import re
import tomllib
from pathlib import Path

import msgspec
import pytest

from gradmesh.job import Job, SiteConfig, load_job

DOCS = Path(__file__).parents[2] / "docs"
TABLES = {field.name: field.type for field in msgspec.structs.fields(Job)} | {"sites": SiteConfig}
DEPENDENT_KEYS = (
    "lookahead_steps",
    "beta2",
    "width_scaling",
    "early_stopping",
    "validation_fraction",
)


def read_documented_defaults(table):
    text = "\n".join((DOCS / name).read_text() for name in ("configuration.md", "data.md"))
    (section,) = re.findall(rf"^## (?:The )?`\[+{table}\]+`(.*?)(?=^#|\Z)", text, re.M | re.S)
    return dict(re.findall(r"^\| `(\w+)` \| (.*?) \|", section, re.M))


@pytest.mark.parametrize("table", TABLES)
def test_every_key_and_default_is_documented(table, tmp_path):
    (tmp_path / "job.toml").write_text('data.shards = "*"\nsites = [{name = "a", workers = 1}]')
    job = load_job(tmp_path / "job.toml")
    defaults = job.sites[0] if table == "sites" else getattr(job, table)
    documented, fields = read_documented_defaults(table), msgspec.structs.fields(TABLES[table])
    assert documented.keys() == {field.name for field in fields}
    for field in fields:
        cell = documented[field.name]
        assert (cell == "required") == field.required, field.name
        # A default of None, or one that depends on another key, is described in words.
        if not field.required and field.default is not None and field.name not in DEPENDENT_KEYS:
            value = tomllib.loads(f"value = {cell.strip('`')}")["value"]
            assert msgspec.convert(value, field.type) == getattr(defaults, field.name), field.name


def test_the_example_job_is_valid(tmp_path):
    (example,) = re.findall(r"```toml\n(.*?)```", (DOCS / "configuration.md").read_text(), re.S)
    (tmp_path / "job.toml").write_text(example)
    assert len(load_job(tmp_path / "job.toml").sites) == 2
