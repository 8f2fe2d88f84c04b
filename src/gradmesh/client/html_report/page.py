"""`gradmesh report`: one HTML page without scripts or external requests."""

from collections import Counter
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import jinja2

from gradmesh.client.descriptions import format_age, format_indexes
from gradmesh.client.html_report import charts
from gradmesh.client.html_report.collection import ReportSource, collect_report_source
from gradmesh.client.html_report.timeline import merge_histories, merge_participation
from gradmesh.errors import InputError
from gradmesh.monitoring.history import Sample
from gradmesh.monitoring.quality import compute_row_ages
from gradmesh.monitoring.recorder import compute_site_losses
from gradmesh.provisioning.preflight import analyze_provisioned_layout
from gradmesh.training.output_file import open_output_file

STRAGGLER_PARTICIPATION = 0.7
_QUALITY_TITLES = {
    "log_loss": "Log loss",
    "roc_auc": "ROC AUC",
    "recall_at_1_percent": "Recall at 1% false positives",
    "calibration_error": "Calibration error",
}
_TIME_UNITS = {"days": 86_400, "hours": 3600, "minutes": 60, "seconds": 1}


def write_report(path: Path, output_path: Path) -> None:
    """Report on a run, on the running job of a kit, or on a state directory."""
    if output_path.suffix.lower() not in (".html", ".htm"):
        raise InputError(
            f"{output_path}: the report is an HTML page; name a file such as report.html"
        )
    page = render_report(collect_report_source(path))
    with open_output_file(output_path) as stream:
        stream.write(page.encode())


def render_report(source: ReportSource) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("gradmesh.client.html_report"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.globals.update(
        charts=charts,
        format_age=format_age,
        format_indexes=format_indexes,
        STRAGGLER_PARTICIPATION=STRAGGLER_PARTICIPATION,
    )
    members, manifest = source.members, source.manifest
    member_sites = {member.index: member.site for member in members}
    site_names = list(dict.fromkeys([*(s.name for s in manifest.sites), *member_sites.values()]))
    samples = merge_histories(source.histories)
    participation = merge_participation(source.histories)
    stragglers = [m for m in members if participation.get(m.index, 1) < STRAGGLER_PARTICIPATION]
    reports = sorted((r for h in source.histories for r in h.reports), key=lambda r: r.round)
    created_at = datetime.now(UTC)
    return environment.get_template("report.html").render(
        source=source,
        created_at=created_at,
        row_ages=compute_row_ages(reports, created_at.timestamp()),
        site_names=site_names,
        site_losses=compute_site_losses(members),
        state_counts=Counter(member.state for member in members),
        median_round=sorted(member.round for member in members)[len(members) // 2],
        samples=samples,
        participation=participation,
        stragglers=sorted(stragglers, key=lambda member: participation[member.index]),
        restricted_members=[m for m in members if m.is_limited],
        layout=analyze_provisioned_layout(manifest),
        link_graph=charts.create_link_graph(member_sites, _list_parent_links(source)),
        member_sites=member_sites,
        **_create_charts(samples, site_names),
    )


def _list_parent_links(source: ReportSource) -> list[tuple[int, int]]:
    indexes = {member.index for member in source.members}
    links = ((h.status.index, parent) for h in source.histories for parent in h.status.neighbors)
    return sorted(link for link in links if indexes.issuperset(link))


def _create_quality_chart(
    samples: Sequence[Sample], site_names: list[str], name: str
) -> charts.LineChart | None:
    def list_points(site: str) -> list[charts.Point]:
        pairs = ((s.round, getattr(s.site_qualities.get(site), name, None)) for s in samples)
        return [(round_number, value) for round_number, value in pairs if value is not None]

    return charts.create_line_chart({site: list_points(site) for site in site_names})


def _create_charts(samples: Sequence[Sample], site_names: list[str]) -> dict[str, object]:
    losses = {
        site: [(s.round, s.site_losses[site]) for s in samples if site in s.site_losses]
        for site in site_names
    }
    counts = {
        "unreachable": [(s.round, s.unreachable_count) for s in samples],
        "underweighted": [(s.round, s.underweighted_count) for s in samples],
        "limited": [(s.round, s.limited_count) for s in samples],
    }
    times = [sample.time for sample in samples] or [0.0]
    start, duration = min(times), max(times) - min(times)
    unit = next((name for name, size in _TIME_UNITS.items() if duration >= 3 * size), "seconds")
    clock = {"clock": [((s.time - start) / _TIME_UNITS[unit], s.round) for s in samples]}
    return {
        "quality_charts": {
            title: chart
            for name, title in _QUALITY_TITLES.items()
            if (chart := _create_quality_chart(samples, site_names, name))
        },
        "loss_chart": charts.create_line_chart(losses),
        "count_chart": charts.create_line_chart(counts, is_count=True),
        "clock_chart": charts.create_line_chart(clock, is_count=True),
        "time_unit": unit,
    }
