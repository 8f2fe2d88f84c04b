import pkgutil
import sys

from gradmesh.provisioning.factory_path import allow_factory_import


def test_each_job_imports_the_modules_of_its_own_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    for name in ("first", "second", "first"):
        (directory := tmp_path / name).mkdir(exist_ok=True)
        (directory / "job_model.py").write_text("from job_layers import NAME")
        (directory / "job_layers.py").write_text(f"NAME = {name!r}")
        allow_factory_import("job_model:NAME", directory)
        assert pkgutil.resolve_name("job_model:NAME") == name
