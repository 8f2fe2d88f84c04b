import inspect
import re
import subprocess
import sys
from pathlib import Path

import pytest

import gradmesh
from tests.provisioning.test_deployment import create_site
from tests.workspace import ENDLESS_ROUNDS, TRAIN

MANUAL = (Path(__file__).parents[1] / "docs/python-api.md").read_text()


def run_python(code):
    result = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_importing_the_package_and_the_commands_loads_no_large_library():
    modules = run_python("import sys, gradmesh, gradmesh.cli.main; print(*sys.modules)").split()
    assert not {"numpy", "pyarrow", "cryptography", "gradmesh.api"} & set(modules)


def test_the_example_in_the_manual_runs(workspace):
    output = run_python(re.search(r"```python\n(.*?)```", MANUAL, re.DOTALL)[1])
    assert len(output.splitlines()) > 2
    assert (workspace.path / "report.html").exists()


def test_a_job_is_trained_and_queried_under_a_running_event_loop(workspace):
    workspace.create_weight_job([2, 2], rounds=ENDLESS_ROUNDS)
    code = "import asyncio, gradmesh\nasync def run_cell(): print({})\nasyncio.run(run_cell())"
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(5)
    assert run_python(code.format("gradmesh.get_job_status('run').audit")) == "passed\n"
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)
    workspace.create_weight_job([2, 2], rounds=20)
    assert run_python(code.format("gradmesh.train_job('job.toml', 'b').audit.passed")) == "True\n"


def test_the_manual_has_every_function_with_its_parameters():
    documented = dict(re.findall(r"^\| `(\w+)\((.*)\)` \|", MANUAL, re.MULTILINE))
    assert {*documented, "DivergenceError", "GradmeshError", "InputError"} == set(dir(gradmesh))
    for name, parameters in documented.items():
        names = re.findall(r"(?:^|, )(\w+)", parameters)
        assert list(inspect.signature(getattr(gradmesh, name)).parameters)[: len(names)] == names


def test_an_unknown_name_is_an_attribute_error():
    assert not hasattr(gradmesh, "train")


def test_a_job_is_deployed_with_string_paths(workspace):
    workspace.create_fraud_job(worker_count=1, rounds=20, tables=create_site(workspace, 1))
    gradmesh.provision_job("job.toml", output_directory="kits")
    model_path = gradmesh.run_worker("kits/worker-0", "shards", "state")
    assert gradmesh.evaluate_files(model_path, ["holdout.parquet"]).row_count == 4000
    with pytest.raises(gradmesh.GradmeshError, match="no worker answered"):
        gradmesh.add_member("kits", site="east")
