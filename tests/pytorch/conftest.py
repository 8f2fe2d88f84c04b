import importlib.util

import pytest

from gradmesh.provisioning.provision import provision_job

if importlib.util.find_spec("torch") is None:
    collect_ignore_glob = ["test_*.py"]


@pytest.fixture(autouse=True, scope="package")
def limit_threads():
    import torch

    torch.set_num_threads(1)


@pytest.fixture(params=["cpu", "cuda"])
def device(request):
    import torch

    if request.param == "cuda" and not torch.cuda.is_available():
        pytest.skip("no CUDA device")
    return request.param


@pytest.fixture
def provision_kits(workspace):
    def provision_external_job(directory, worker_count, training):
        addresses = workspace.reserve_addresses(worker_count)
        (directory / "job.toml").write_text(
            f'[model]\nkind = "external"\n[training]\n{training}\n'
            f'[[sites]]\nname = "local"\nworkers = {worker_count}\naddresses = {addresses}\n'
        )
        provision_job(directory / "job.toml", directory / "kits")

    return provision_external_job
