"""A worker's Prometheus metrics. The number of series depends on the sites, not on the workers."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from typing import TypeVar, cast, get_args

from prometheus_client import CollectorRegistry, ProcessCollector, start_http_server
from prometheus_client.core import GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from gradmesh.audit.weights import get_applied_weights, is_underweighted
from gradmesh.errors import GradmeshError
from gradmesh.monitoring.history import VERDICTS
from gradmesh.monitoring.quality import WorkerReport, compute_row_ages, summarize_sites
from gradmesh.monitoring.recorder import compute_site_losses
from gradmesh.protocol import WaitReason, WorkerStateName, WorkerStatus
from gradmesh.provisioning.manifest import Manifest
from gradmesh.transport.handshake import Address

_TIMEOUT_SECONDS = 10.0

Labels = TypeVar("Labels", bound=tuple[str, ...])


@dataclass(frozen=True)
class MetricSource:
    """A worker's state at the time of one scrape."""

    manifest: Manifest
    status: WorkerStatus
    certificate_expiry: datetime
    reports: tuple[WorkerReport, ...] = ()


@contextmanager
def serve_metrics(address: Address, read_source: Callable[[], MetricSource]) -> Iterator[None]:
    """Serve HTTP on other threads. `read_source` is called on the running event loop."""
    registry = CollectorRegistry()
    registry.register(_WorkerCollector(asyncio.get_running_loop(), read_source))
    ProcessCollector(registry=registry)
    host, port = address
    try:
        server, _ = start_http_server(port, host, registry)
    except OSError as error:
        raise GradmeshError(
            f"--metrics: cannot listen on {host}:{port}: {error.strerror}; name a free port and an "
            "address of this machine"
        ) from None
    # The library has no timeout, so a client that vanishes would keep a thread and a descriptor.
    handler_type = cast(type, server.RequestHandlerClass)
    server.RequestHandlerClass = type("Handler", (handler_type,), {"timeout": _TIMEOUT_SECONDS})
    try:
        yield
    finally:
        server.shutdown()
        server.server_close()


class _WorkerCollector(Collector):
    def __init__(
        self, loop: asyncio.AbstractEventLoop, read_source: Callable[[], MetricSource]
    ) -> None:
        self._loop = loop
        self._read_source = read_source

    def collect(self) -> list[Metric]:
        async def read_source() -> MetricSource:
            return self._read_source()

        future = asyncio.run_coroutine_threadsafe(read_source(), self._loop)
        return create_metrics(future.result(_TIMEOUT_SECONDS))


def create_metrics(source: MetricSource) -> list[Metric]:
    """Every series has the label `job_id`, so that rules never combine two jobs."""
    metrics = [
        *_create_worker_metrics(source),
        *_create_cluster_metrics(source.status),
        *_create_quality_metrics(source),
    ]
    for sample in (sample for metric in metrics for sample in metric.samples):
        sample.labels["job_id"] = source.manifest.job_id
    return metrics


def _create_worker_metrics(source: MetricSource) -> Iterator[Metric]:
    status, manifest = source.status, source.manifest
    member = next((member for member in status.members if member.index == status.index), None)
    site, weight = (member.site, member.effective_weight) if member else ("", None)
    applied = get_applied_weights(status).get(status.index)
    training = manifest.job.apply_overrides(status.overrides).training
    labels = {"worker": str(status.index), "site": site}
    yield InfoMetricFamily("gradmesh_worker", "The identity of this worker.", labels)
    states = {(state,): state == status.state for state in get_args(WorkerStateName)}
    yield _create_gauge("worker_state", "1 for the state of this worker.", ["state"], states)
    for name, description, value in (
        ("round", "The durable round of this worker.", status.round),
        ("clock_round", "The cluster clock, as this worker sees it.", status.clock),
        ("planned_rounds", "The job's training.rounds.", training.last_round),
        ("training_loss", "The moving average of this worker's loss.", status.loss or None),
        ("effective_weight", "Below 1 if this worker's gradient is limited.", weight),
        ("applied_weight", "Below 1 if the model lacks some of this worker's data.", applied),
        ("neighbors", "The parents of this worker.", len(status.neighbors)),
        ("rejected_files", "The files that this worker has rejected.", status.rejected_file_count),
        (
            "certificate_expiry_timestamp_seconds",
            "The earlier expiry of this worker's certificate and of the authority's.",
            source.certificate_expiry.timestamp(),
        ),
    ):
        yield _create_gauge(name, description, [], {(): value})


def _create_cluster_metrics(status: WorkerStatus) -> Iterator[Metric]:
    members, audit = status.members, status.audit
    sites = sorted({member.site for member in members})
    counts = Counter({(site, state): 0 for site in sites for state in get_args(WorkerStateName)})
    counts.update((member.site, member.state) for member in members)
    yield _create_gauge("members", "The members in each state.", ["site", "state"], counts)
    weights = get_applied_weights(status)
    rejected_counts = {member.index: member.rejected_file_count for member in members}
    rejected_counts[status.index] = status.rejected_file_count
    for name, selected in (
        ("underweighted", [m for m in members if is_underweighted(weights.get(m.index))]),
        ("limited", [member for member in members if member.is_limited]),
        ("rejecting", [member for member in members if rejected_counts[member.index]]),
    ):
        site_counts = Counter({(site,): 0 for site in sites})
        site_counts.update((member.site,) for member in selected)
        yield _create_gauge(f"{name}_members", f"The {name} members.", ["site"], site_counts)
    losses = {(site,): loss for site, loss in compute_site_losses(members).items()}
    yield _create_gauge("site_training_loss", "The median loss of a site.", ["site"], losses)
    verdicts = {(verdict,): verdict == audit.verdict for verdict in VERDICTS}
    yield _create_gauge("audit_verdict", "1 for the online audit's verdict.", ["verdict"], verdicts)
    term = status.term
    reasons = {(name,): name == term.wait_reason for name in get_args(WaitReason)}
    yield _create_gauge("wait_reason", "1 for the reason why the job waits.", ["reason"], reasons)
    for name, description, value in (
        ("audit_snapshot_index", "The latest audited entry.", audit.snapshot_index),
        ("audit_relative_error", "The error of the tracker sum.", audit.relative_error),
        ("audit_altered_sums", "The aggregators that have altered a sum.", len(audit.altered_sums)),
        ("leader", "The index of the worker that leads the term.", term.leader),
    ):
        yield _create_gauge(name, description, [], {(): value})


def _create_quality_metrics(source: MetricSource) -> Iterator[Metric]:
    status, ages = source.status, compute_row_ages(source.reports, time.time())
    qualities = summarize_sites(source.reports, status.members)
    for field, description in (
        ("row_count", "The number"),
        ("log_loss", "The log loss"),
        ("roc_auc", "The ROC AUC"),
        ("recall_at_1_percent", "The recall at 1% false positives"),
        ("calibration_error", "The calibration error"),
        ("predicted_rate", "The mean score"),
        ("positive_rate", "The mean label"),
    ):
        # Prometheus reserves the suffix _count for histograms.
        name = "site_validation_" + field.replace("row_count", "rows")
        values = {(quality.site,): getattr(quality, field) for quality in qualities}
        yield _create_gauge(name, f"{description} of a site's validation rows.", ["site"], values)
    description = "The age of this worker's newest row."
    yield _create_gauge("newest_row_age_seconds", description, [], {(): ages.get(status.index)})
    site_ages = sorted((ages[m.index], m.site) for m in status.members if m.index in ages)
    description = "The greatest age of the newest row among a site's workers."
    max_ages = {(site,): age for age, site in site_ages}
    yield _create_gauge("site_newest_row_age_seconds", description, ["site"], max_ages)


def _create_gauge(
    name: str,
    description: str,
    label_names: list[str],
    values: Mapping[Labels, float | None],
) -> Metric:
    """A value of None has no series."""
    gauge = GaugeMetricFamily(f"gradmesh_{name}", description, labels=label_names)
    for labels, value in values.items():
        if value is not None:
            gauge.add_metric(labels, float(value))
    return gauge
