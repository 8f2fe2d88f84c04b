import os
import subprocess
import sys

FACTORY = """
import pandas
from gradmesh.training.logistic import LogisticTrainer as create_trainer
"""


def imports_pandas(workspace, *arguments):
    """The substitute for pandas has a version that PyArrow declines to use."""
    marker_path = workspace.path / "imported"
    workspace.write_file(
        "packages/pandas.py", f"open({str(marker_path)!r}, 'w').close()\n__version__ = '0.1.0'\n"
    )
    environment = os.environ | {"PYTHONPATH": str(workspace.path / "packages")}
    subprocess.run([sys.executable, *arguments], cwd=workspace.path, env=environment, check=True)
    return marker_path.exists()


def test_a_command_does_not_import_pandas(workspace):
    workspace.create_fraud_job(2)
    assert not imports_pandas(workspace, "-m", "gradmesh", "check", "job.toml")


def test_a_child_that_reads_a_shard_does_not_import_pandas(workspace):
    code = (
        "import pyarrow; from gradmesh.data.children import run_in_children\n"
        "assert run_in_children([lambda: pyarrow.scalar(b'x').as_py()])[0][:] == b'x'"
    )
    assert not imports_pandas(workspace, "-c", code)


def test_a_factory_can_import_pandas(workspace):
    workspace.create_fraud_job(2, tables='[model]\nfactory = "factory:create_trainer"\n')
    workspace.write_file("factory.py", FACTORY)
    assert imports_pandas(workspace, "-m", "gradmesh", "check", "job.toml")
