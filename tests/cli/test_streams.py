import fcntl
import os

from tests.worker.jobs import provision_weight_job
from tests.workspace import TIMEOUT_SECONDS, TRAIN


def test_a_worker_finishes_although_nothing_reads_its_output(workspace):
    provision_weight_job(workspace, 1, 3)
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, bytes(fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)))
    arguments = ("kits/worker-0", "--data", "shards/0.csv", "--state-directory", "state")

    worker = workspace.start("worker", *arguments, stdout=write_descriptor, stderr=write_descriptor)

    assert worker.wait(TIMEOUT_SECONDS) == 0
    assert (workspace.path / "state/model.safetensors").exists()
    os.close(read_descriptor)
    os.close(write_descriptor)


def test_names_and_paths_are_utf8_in_an_ascii_locale(workspace, monkeypatch):
    workspace.write_file("données/é.csv", "höhe,label\n1.5,0\n2.5,1\n")
    tables = '[training]\nrounds = 3\n[[sites]]\nname = "zürich"\nworkers = 1'
    workspace.write_file("job.toml", f'[data]\nshards = "données"\n{tables}')
    for name, value in {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONIOENCODING": "ascii"}.items():
        monkeypatch.setenv(name, value)

    assert "höhe" in workspace.run("check", "job.toml")
    workspace.run(*TRAIN)
    assert workspace.run_json("status", "run")["workers"][0]["site"] == "zürich"


def test_a_worker_keeps_its_exit_code_if_its_output_cannot_be_written(workspace):
    provision_weight_job(workspace, 1, 3)
    arguments = ("kits/worker-0", "--data", "absent.csv", "--state-directory", "state")
    with open("/dev/full", "w") as output:
        worker = workspace.start("worker", *arguments, stdout=output, stderr=output)
        assert worker.wait(TIMEOUT_SECONDS) == 2
