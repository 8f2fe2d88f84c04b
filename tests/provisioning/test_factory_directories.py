import pkgutil
import sys

import pytest

from gradmesh import train_job
from gradmesh.errors import InputError
from gradmesh.provisioning.factory_path import allow_factory_import


def test_each_job_imports_the_modules_of_its_own_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    for name in ("first", "second", "first"):
        (directory := tmp_path / name).mkdir(exist_ok=True)
        (directory / "job_model.py").write_text("from job_layers import NAME")
        (directory / "job_layers.py").write_text(f"NAME = {name!r}")
        allow_factory_import("job_model:NAME", directory)
        assert pkgutil.resolve_name("job_model:NAME") == name


FACTORY_SOURCE = "from gradmesh.training.logistic import LogisticTrainer as create_trainer\n"


@pytest.mark.parametrize("is_imported", [False, True])
def test_module_that_shadows_the_jobs_is_refused(workspace, tmp_path, monkeypatch, is_imported):
    name = f"shadowed_model_{is_imported}"
    tables = f'[model]\nfactory = "{name}:create_trainer"\n'
    job_path = workspace.create_fraud_job(worker_count=1, tables=tables)
    (directory := tmp_path / "caller").mkdir()
    (directory / f"{name}.py").write_text(FACTORY_SOURCE)
    monkeypatch.syspath_prepend(directory)
    if is_imported:
        pkgutil.resolve_name(name)
        sys.path.remove(str(directory))
    (job_path.parent / f"{name}.py").write_text(f"{FACTORY_SOURCE}VERSION = 2")
    with pytest.raises(InputError, match=f"caller/{name}.py, which differs from .*/{name}.py"):
        train_job(job_path, tmp_path / "run")
    (job_path.parent / f"{name}.py").write_text(FACTORY_SOURCE)
    allow_factory_import(f"{name}:create_trainer", job_path.parent)
