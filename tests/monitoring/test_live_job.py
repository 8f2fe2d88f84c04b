"""Monitoring of real worker processes."""

import socket
from contextlib import closing, suppress
from http.client import HTTPConnection

from prometheus_client.parser import text_string_to_metric_families

from gradmesh.monitoring.history import read_history
from gradmesh.provisioning.provision import provision_job
from tests.monitoring.pages import Page
from tests.provisioning.test_deployment import create_site
from tests.workspace import ENDLESS_ROUNDS, TRAIN, wait_until


def scrape_metrics(port):
    with suppress(ConnectionRefusedError), closing(HTTPConnection("127.0.0.1", port)) as client:
        client.request("GET", "/metrics")
        families = text_string_to_metric_families(client.getresponse().read().decode())
        samples = (sample for family in families for sample in family.samples)
        return {(s.name, s.labels.get("state") or s.labels.get("reason")): s.value for s in samples}
    return {}


def create_page(workspace, path):
    workspace.run("report", path, "--output", "report.html")
    return Page((workspace.path / "report.html").read_text())


def test_a_deployed_job_is_visible_from_any_worker(workspace):
    site = create_site(workspace, 3, outbound_only=[2])
    job_path = workspace.create_weight_job([2] * 3, ENDLESS_ROUNDS, site)
    job_id = provision_job(job_path, workspace.path / "kits").manifest.job_id
    workspace.set_step_seconds(0.002)
    port = int(workspace.reserve_addresses(1)[0].partition(":")[2])

    def start_worker(index, *options):
        arguments = ("--data", f"shards/{index}.csv", "--state-directory", f"state/{index}")
        return workspace.start("worker", f"kits/worker-{index}", *arguments, *options)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        refused = start_worker(2, "--metrics", listener.getsockname()[1])
        assert "--metrics: cannot listen" in workspace.finish(refused, exit_code=1)
    workers = [start_worker(0), start_worker(1), start_worker(2, "--metrics", port)]
    wait_until(lambda: scrape_metrics(port).get(("gradmesh_clock_round", None), 0) > 100)
    assert scrape_metrics(port)["gradmesh_applied_weight", None] > 0

    page = create_page(workspace, "kits/worker-2")
    assert "histories of 2 of 3" in page.get_text(None)
    assert page.count_tags("loss", "polyline") == 1
    assert ["Quorum", "2 of 3"] in page.get_rows("layout")

    workers[0].terminate()
    workspace.finish(workers[0])
    wait_until(lambda: scrape_metrics(port)["gradmesh_members", "unreachable"] == 1)
    stored = read_history(workspace.path / "state/0", job_id).samples
    workers[0] = start_worker(0)
    workspace.wait_for_round(stored[-1].round + 50, "kits")
    for worker in workers:
        worker.terminate()
        workspace.finish(worker)
    resumed = read_history(workspace.path / "state/0", job_id).samples
    assert resumed[0].time <= stored[-1].time < resumed[-1].time
    assert "no worker answered" in workspace.run(
        "report", "kits", "--output", "a.html", exit_code=1
    )
    assert len(create_page(workspace, "state/2").get_rows("workers")) == 3


def test_the_report_of_a_running_run_asks_its_workers(workspace):
    workspace.create_weight_job([2] * 2, ENDLESS_ROUNDS)
    workspace.set_step_seconds(0.002)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(30)
    page = create_page(workspace, "run")
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)
    assert "histories of 2 of 2" in page.get_text(None)
    assert "online audit" in page.get_text("audit")


def test_the_report_of_a_finished_run_finds_the_slow_worker(workspace):
    workspace.create_weight_job([2] * 4, rounds=300)
    workspace.set_step_seconds(0.002)
    workspace.write_file("faults.toml", 'faults = [{ kind = "slow", workers = [1], speed = 0.05 }]')
    workspace.run(*TRAIN, "--faults", "faults.toml")
    page = create_page(workspace, "run")
    assert page.get_rows("stragglers")[0][:3] == ["1", "default", "finished"]
    assert "Audit: passed" in page.get_text("audit")
    assert page.count_tags("links", "path") > 3
