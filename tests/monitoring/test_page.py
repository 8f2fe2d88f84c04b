import math

import pytest

from gradmesh.client.audit import convert_verdict
from gradmesh.client.html_report.charts import PLOT_HEIGHT, PLOT_WIDTH, create_line_chart
from gradmesh.client.html_report.collection import ReportSource
from gradmesh.client.html_report.page import render_report, write_report
from gradmesh.errors import InputError
from gradmesh.protocol import AuditVerdict
from tests.monitoring.fixtures import create_history, create_manifest, create_member, create_sample
from tests.monitoring.pages import Page

MARKUP = "</title></svg><script>alert(1)</script>\"' onload=x {{ 7*7 }} &amp; 東京"


def create_source(site="west", samples=None, verdict="passed"):
    members = [
        create_member(0),
        create_member(1, effective_weight=0.4),
        create_member(2, site, state="unreachable"),
        create_member(3, site),
    ]
    if samples is None:
        samples = [create_sample(8 * n, site_losses={"east": 1 / n, site: 2 / n}) for n in (1, 2)]
    histories = [create_history(members, samples, i, {0: 1.0, 3: 0.31}) for i in (0, 3)]
    manifest, audit = create_manifest({"east": 2, site: 2}), AuditVerdict(verdict)
    return ReportSource(manifest, members, convert_verdict(audit, set()), histories)


def test_the_page_names_stragglers_restricted_workers_and_a_failed_audit():
    page = Page(render_report(create_source(verdict="failed")))
    assert page.get_rows("stragglers") == [["3", "west", "training", "31%"]]
    assert page.get_rows("restricted") == [["1", "east", "0.40"]]
    assert page.get_rows("sites") == [["east", "2", "0", "0.5"], ["west", "2", "1", "0.5"]]
    assert "raised an alarm" in page.get_text("audit")
    assert page.count_tags("loss", "polyline") == 2


def test_an_earlier_alarm_is_shown_beside_a_passed_audit():
    samples = [create_sample(8, verdict="failed"), create_sample(16)]
    assert "earlier alarm" in render_report(create_source(samples=samples))
    assert "earlier alarm" not in render_report(create_source(samples=samples[1:]))


def test_a_site_name_stays_text():
    page, plain_page = (
        Page(render_report(create_source(MARKUP))),
        Page(render_report(create_source())),
    )
    assert page.structure == plain_page.structure
    assert page.get_rows("stragglers")[0][1] == MARKUP


def test_the_page_requests_nothing():
    text = render_report(create_source())
    tags = {tag for _, tag, _ in Page(text).structure}
    assert not tags & {"script", "img", "image", "iframe", "object", "use", "a", "form"}
    assert "default-src 'none'" in text
    assert (text.count("href="), text.count("url(")) == (1, 1)
    assert 'href="data:,"' in text and "url(#arrow)" in text
    assert "//" not in text and "@import" not in text


@pytest.mark.parametrize("value", [None, 0.0, math.nan, math.inf, 1e308, 5e-324])
def test_missing_or_extreme_samples_give_a_page(value):
    samples = [] if value is None else [create_sample(0, site_losses={"east": value})]
    page = Page(render_report(create_source(samples=samples)))
    assert len(page.get_rows("workers")) == 4


def test_points_span_the_plot_area():
    chart = create_line_chart({"a": [(0, 2), (30, 5), (60, 8)]})
    assert chart.lines["a"] == [
        (0, PLOT_HEIGHT),
        (PLOT_WIDTH / 2, PLOT_HEIGHT / 2),
        (PLOT_WIDTH, 0),
    ]


@pytest.mark.parametrize(("name", "message"), [("a.html", "not a run"), ("job.toml", "HTML")])
def test_bad_paths_are_refused(tmp_path, name, message):
    with pytest.raises(InputError, match=message):
        write_report(tmp_path, tmp_path / name)
