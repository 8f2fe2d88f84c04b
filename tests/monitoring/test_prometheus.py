import asyncio
import re
import shutil
import subprocess
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import pytest

from gradmesh.errors import InputError
from gradmesh.monitoring.prometheus import MetricSource, create_metrics, serve_metrics
from gradmesh.provisioning.topology import parse_metrics_address
from tests.monitoring.fixtures import create_manifest, create_member, create_status
from tests.workspace import TIMEOUT_SECONDS

ROOT = Path(__file__).parents[2]


def collect_samples(members, verdict="passed"):
    status, expiry = create_status(members, verdict=verdict), datetime.fromtimestamp(1e9, UTC)
    metrics = create_metrics(MetricSource(create_manifest({"east": 1}), status, expiry))
    samples = [sample for metric in metrics for sample in metric.samples]
    assert {sample.labels.pop("job_id") for sample in samples} == {"job-a"}
    names = {metric.samples[0].name if metric.samples else metric.name for metric in metrics}
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}, names


def test_metrics_show_each_alert_condition():
    members = [
        create_member(0, effective_weight=0.5),
        create_member(1, "west", state="unreachable"),
        create_member(2, "west", state="unreachable", rejected_file_count=3),
    ]
    expected = {
        ("gradmesh_audit_verdict", "failed"): 1,
        ("gradmesh_audit_verdict", "passed"): 0,
        ("gradmesh_limited_members", "east"): 1,
        ("gradmesh_limited_members", "west"): 0,
        ("gradmesh_members", "west", "unreachable"): 2,
        ("gradmesh_members", "east", "unreachable"): 0,
        ("gradmesh_rejecting_members", "east"): 0,
        ("gradmesh_rejecting_members", "west"): 1,
        ("gradmesh_clock_round",): 98,
        ("gradmesh_effective_weight",): 0.5,
        ("gradmesh_certificate_expiry_timestamp_seconds",): 1e9,
    }
    assert collect_samples(members, "failed")[0].items() >= expected.items()


def test_the_number_of_series_does_not_depend_on_the_worker_count():
    small, large = ([create_member(index) for index in range(count)] for count in (2, 1000))
    assert collect_samples(small)[0].keys() == collect_samples(large)[0].keys()


def test_the_rules_and_the_manual_name_the_exported_metrics():
    _, names = collect_samples([create_member(0)])
    rules, manual = (
        set(re.findall(r"gradmesh_\w+", (ROOT / name).read_text()))
        for name in ("examples/prometheus_alerts.yml", "docs/monitoring.md")
    )
    assert rules < names
    assert manual == names


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")
def test_each_rule_fires_only_on_its_condition():
    path = Path(__file__).with_name("alert_cases.yml")
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_the_connection_of_a_silent_client_is_closed(workspace, monkeypatch):
    monkeypatch.setattr("gradmesh.monitoring.prometheus._TIMEOUT_SECONDS", 0.01)
    address = parse_metrics_address(*workspace.reserve_addresses(1))

    async def read_until_closed():
        with serve_metrics(address, pytest.fail):
            reader, writer = await asyncio.open_connection(*address)
            with closing(writer):
                return await asyncio.wait_for(reader.read(), TIMEOUT_SECONDS)

    assert asyncio.run(read_until_closed()) == b""


def test_a_port_alone_is_on_loopback():
    assert parse_metrics_address("9400") == ("127.0.0.1", 9400)
    assert parse_metrics_address("[::1]:9400") == ("::1", 9400)


@pytest.mark.parametrize("address", ["", ":9400", "0", "70000", "localhost", "a..b:9400"])
def test_an_incomplete_address_is_refused(address):
    with pytest.raises(InputError, match="--metrics"):
        parse_metrics_address(address)
