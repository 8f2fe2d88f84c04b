"""`gradmesh report`: one HTML page without scripts or external requests."""

import statistics
from collections import Counter
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

import jinja2

from gradmesh.errors import InputError
from gradmesh.gossip.audit.applied_weights import AppliedWeights, measure_applied_weights
from gradmesh.monitoring import charts
from gradmesh.monitoring.collection import ReportSource, collect_report_source
from gradmesh.monitoring.descriptions import format_indexes
from gradmesh.monitoring.links import measure_link_usage
from gradmesh.monitoring.recorder import compute_site_losses
from gradmesh.monitoring.timeline import TimelinePoint, merge_histories, merge_participation
from gradmesh.provisioning.preflight import analyze_provisioned_schedule
from gradmesh.training.output_file import open_output_file

STRAGGLER_PARTICIPATION = 0.7
# With fewer traces, too many pulls and pushes have no producer, and the measurement is wrong.
_MIN_TRACED_FRACTION = 0.9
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
        loader=jinja2.PackageLoader("gradmesh.monitoring"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.globals.update(
        charts=charts,
        format_indexes=format_indexes,
        STRAGGLER_PARTICIPATION=STRAGGLER_PARTICIPATION,
    )
    members, manifest = source.members, source.manifest
    member_sites = {member.index: member.site for member in members}
    site_names = list(dict.fromkeys([*(s.name for s in manifest.sites), *member_sites.values()]))
    timeline = merge_histories(source.histories)
    participation = merge_participation(source.histories)
    stragglers = [m for m in members if participation.get(m.index, 1) < STRAGGLER_PARTICIPATION]
    link_usage = measure_link_usage(source.traces, member_sites)
    engine = manifest.job.tracking.engine
    links = link_usage.latest_links if engine == "gossip" else _list_parent_links(source)
    return environment.get_template(f"{engine}.html").render(
        source=source,
        created_at=datetime.now(UTC),
        site_names=site_names,
        site_dials={site.name: site.dials for site in manifest.sites},
        site_losses=compute_site_losses(members),
        state_counts=Counter(member.state for member in members),
        median_round=sorted(member.round for member in members)[len(members) // 2],
        samples=[point.sample for point in timeline],
        participation=participation,
        stragglers=sorted(stragglers, key=lambda member: participation[member.index]),
        restricted_members=[m for m in members if m.quarantine_reason or m.is_limited],
        correction_factor=statistics.median(
            [h.status.correction_factor for h in source.histories] or [1]
        ),
        generations=max((h.status.generations for h in source.histories), key=len, default=()),
        schedule=analyze_provisioned_schedule(manifest),
        applied_weights=_measure_weights(source),
        link_usage=link_usage,
        link_graph=charts.create_link_graph(member_sites, links),
        member_sites=member_sites,
        **_create_charts(timeline, site_names),
    )


def _list_parent_links(source: ReportSource) -> list[tuple[int, int]]:
    indexes = {member.index for member in source.members}
    links = ((h.status.index, parent) for h in source.histories for parent in h.status.neighbors)
    return sorted(link for link in links if indexes.issuperset(link))


def _measure_weights(source: ReportSource) -> AppliedWeights | None:
    if len(source.traces) < _MIN_TRACED_FRACTION * len(source.members):
        return None
    return measure_applied_weights(source.traces, source.manifest.job.tracking)


def _create_charts(timeline: Sequence[TimelinePoint], site_names: list[str]) -> dict[str, object]:
    samples = [point.sample for point in timeline]
    losses = {
        site: [(s.round, s.site_losses[site]) for s in samples if site in s.site_losses]
        for site in site_names
    }
    disagreements = {
        site: [
            (point.sample.round, point.site_disagreements[site])
            for point in timeline
            if site in point.site_disagreements
        ]
        for site in site_names
    }
    absences = {"unreachable": [(s.round, s.unreachable_count) for s in samples]}
    deficits = absences | {"underweighted": [(s.round, s.underweighted_count) for s in samples]}
    counts = absences | {
        "limited": [(s.round, s.limited_count) for s in samples],
        "quarantined": [(s.round, s.quarantined_count) for s in samples],
    }
    times = [sample.time for sample in samples] or [0.0]
    start, duration = min(times), max(times) - min(times)
    unit = next((name for name, size in _TIME_UNITS.items() if duration >= 3 * size), "seconds")
    clock = {"clock": [((s.time - start) / _TIME_UNITS[unit], s.round) for s in samples]}
    return {
        "loss_chart": charts.create_line_chart(losses),
        "disagreement_chart": charts.create_line_chart(disagreements, is_logarithmic=True),
        "count_chart": charts.create_line_chart(counts, is_count=True),
        "deficit_chart": charts.create_line_chart(deficits, is_count=True),
        "clock_chart": charts.create_line_chart(clock, is_count=True),
        "time_unit": unit,
    }
