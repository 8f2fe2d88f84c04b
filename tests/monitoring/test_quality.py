"""Live quality: the reports, their scoring, and a job on real processes."""

import threading
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock, patch

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from sklearn.metrics import log_loss, roc_auc_score

import gradmesh
from gradmesh.data.batch import Batch
from gradmesh.monitoring.history import add_sample
from gradmesh.monitoring.quality import Quality, QualityBoard, WorkerReport, summarize_sites
from gradmesh.protocol import Gradient, GradientTask, sign_statement
from gradmesh.provisioning.provision import provision_job
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.worker import quality_gossip, scoring_learner
from gradmesh.worker.scoring_learner import ScoringLearner
from gradmesh.worker.shard_learner import ShardLearner
from tests.monitoring.fixtures import create_member, create_sample
from tests.monitoring.test_live_job import create_page, scrape_metrics
from tests.workspace import wait_until

GRADIENT = Gradient(None, 0.0, 1)
DAY_ROW_COUNT = 2000
FIRST_DAY = np.datetime64("2024-01-01T00:00:00")


def create_quality(row_count=100, loss=0.1, auc=0.9, positive_rate=0.1):
    return Quality(row_count, loss, auc, auc, 0.0, 0.1, positive_rate)


def test_site_weights_losses_by_rows_and_rankings_by_positives():
    members = [create_member(i, state="unreachable" if i == 3 else "training") for i in range(4)]
    qualities = [
        create_quality(100, 0.4, 0.6, positive_rate=0.3),
        create_quality(200, 0.1, 1.0, positive_rate=0.05),
        create_quality(100, 0.0, None, positive_rate=0.0),
        create_quality(100, 9.0, 0.0),
    ]
    reports = [WorkerReport(index, 1, None, quality) for index, quality in enumerate(qualities)]
    (site,) = summarize_sites([*reports, WorkerReport(9, 1, None, qualities[3])], members)
    assert (site.site, site.worker_count, site.row_count) == ("east", 3, 400)
    assert (site.log_loss, site.roc_auc, site.positive_rate) == pytest.approx((0.15, 0.7, 0.1))


def sign_report(report, signer_index=None):
    index = report.index if signer_index is None else signer_index
    return sign_statement(KeyedHashSigner(index), index, report)


def merge_reports(board, *envelopes):
    board.merge_reports(envelopes, KeyedHashSigner(0))
    return board.list_reports()


def test_a_relay_cannot_forge_another_workers_report():
    board, report = QualityBoard(), WorkerReport(1, 20, 6.0)
    merge_reports(board, sign_report(report))
    forged = sign_report(WorkerReport(1, 10**9, 5.0), signer_index=2)
    for envelope in (forged, replace(forged, index=1)):
        with pytest.raises(ValueError):
            merge_reports(board, envelope)
    assert merge_reports(board, sign_report(WorkerReport(1, 19, 7.0))) == (report,)


def create_gossip(index, row_time):
    """Return that of a member of a job of two workers in round 20, and its board."""
    learner = Mock(ShardLearner)
    learner.create_report = lambda *arguments: WorkerReport(*arguments, row_time)
    components = MagicMock(learner=learner, **{"node.index": index, "node.state.plan.round": 20})
    components.membership.members = dict.fromkeys(range(2))
    components.history_recorder.quality_board = board = QualityBoard()
    with patch.object(quality_gossip, "CertificateSigner", return_value=KeyedHashSigner(index)):
        return quality_gossip.QualityGossip(components, Mock()), board


def receive_envelopes(gossip, envelopes):
    gossip.receive_reports(0, quality_gossip._MAGIC + msgspec.msgpack.encode(list(envelopes)))


@pytest.mark.parametrize("false_round", [10**9, 2**40 + 19, 2**48])
def test_false_report_from_the_future_is_replaced_by_the_next_true_one(false_round):
    """Worker 1 has signed it while it ran tampered code. Worker 7 is no member."""
    (other, board), (repaired, repaired_board) = create_gossip(0, 1.0), create_gossip(1, 6.0)
    receive_envelopes(other, [sign_report(WorkerReport(i, false_round, 5.0)) for i in (1, 7)])
    receive_envelopes(repaired, board.envelopes.values())
    repaired.send_if_due()
    receive_envelopes(other, repaired_board.envelopes.values())
    assert [(item.index, item.newest_row_time) for item in board.list_reports()] == [(1, 6.0)]


def test_all_workers_keep_the_same_of_two_reports_of_one_round():
    envelopes = [sign_report(WorkerReport(1, 20, row_time)) for row_time in (6.0, 7.0)]
    expected = merge_reports(QualityBoard(), *envelopes)
    assert len(expected) == 1 and merge_reports(QualityBoard(), *envelopes[::-1]) == expected


@pytest.mark.parametrize("value", [float("nan"), float("inf"), -1.0])
def test_report_with_an_impossible_value_is_refused(value):
    envelope = sign_report(WorkerReport(1, 1, None, create_quality(loss=value)))
    with pytest.raises(ValueError):
        merge_reports(QualityBoard(), envelope)


def test_history_keeps_the_highest_loss_of_an_interval():
    samples = []
    for round_number in range(5000):
        quality = create_quality(loss=0.9 if round_number == 1234 else 0.1)
        add_sample(samples, create_sample(round_number, site_qualities={"east": quality}))
    assert [s.site_qualities["east"].log_loss for s in samples].count(0.9) == 1


def open_scorer(predict, events):
    generator, parameters = np.random.default_rng(0), np.ones(1, np.float32)
    scores = generator.random((1000, 1), np.float32)
    labels = (generator.random(1000) < scores[:, 0]).astype(np.float32)
    rows = Batch(scores, np.zeros((1000, 0), np.int32), labels)
    learner = SimpleNamespace(
        compute_gradient=lambda _: GRADIENT, get_parameters=lambda: parameters
    )
    trainer, split = SimpleNamespace(predict=predict), SimpleNamespace(validation_rows=rows)
    return ScoringLearner(learner, trainer, split, 64, lambda *event: events.append(event), 0), rows


def test_rows_are_scored_on_another_thread_without_changing_the_model():
    threads, task = set(), GradientTask(0, 1, 0)

    def predict(parameters, batch):
        threads.add(threading.current_thread())
        parameters[:] = 0
        return batch.numeric[:, 0]

    scorer, rows = open_scorer(predict, [])
    with closing(scorer):
        quality = wait_until(lambda: scorer.compute_gradient(task) and scorer.quality)
    assert threading.current_thread() not in threads and scorer.get_parameters() == 1
    assert quality.row_count == 1000
    assert quality.log_loss == pytest.approx(log_loss(rows.labels, rows.numeric[:, 0]))
    assert quality.roc_auc == pytest.approx(roc_auc_score(rows.labels, rows.numeric[:, 0]))


def test_one_slow_pass_does_not_delay_the_next(monkeypatch):
    offsets = []
    clock = SimpleNamespace(monotonic=lambda: time.monotonic() + 3600 * bool(offsets))
    monkeypatch.setattr(scoring_learner, "time", clock)

    def predict(_, batch):
        offsets.append(3600)
        return batch.numeric[:, 0]

    scorer, _ = open_scorer(predict, [])
    with closing(scorer):
        # A pass has 16 minibatches.
        wait_until(lambda: scorer.compute_gradient(GradientTask(0, 1, 0)) and len(offsets) > 32)


def test_failing_predict_is_logged_and_stops_no_gradient():
    scorer, _ = open_scorer(lambda *_: 1 / 0, events := [])
    with closing(scorer):
        wait_until(lambda: scorer.compute_gradient(GradientTask(0, 1, 0)) and events)
        scorer.compute_gradient(GradientTask(1, 1, 1))
    assert events[0][0] == "quality_failed" and scorer.quality is None


def write_day(workspace, name, day, slope, seed):
    """The log odds are `slope * x - 2`. A `slope` of None gives rows without labels."""
    generator = np.random.default_rng([day, seed])
    x = generator.standard_normal(DAY_ROW_COUNT)
    labels = generator.logistic(size=DAY_ROW_COUNT) < (slope or 0) * x - 2
    columns = {
        "time": FIRST_DAY + 86_400 * day + np.arange(DAY_ROW_COUNT) * 43,
        "x": x,
        "label": pa.array(labels, mask=np.full(DAY_ROW_COUNT, slope is None)),
    }
    path = workspace.path / name
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), workspace.path / ".day")
    (workspace.path / ".day").replace(path)


def test_every_site_is_visible_from_any_worker_and_follows_the_window(workspace):
    for index in range(3):
        for day, slope in enumerate([-2, 2, 2, 2, None]):
            write_day(workspace, f"shards/{index}/{day}.parquet", day, slope, index)
    job_path = workspace.write_file(
        "job.toml",
        f"""
        [data]
        shards = "shards/*"
        time_column = "time"
        window = "4d"
        label_delay = "1d"
        rescan_seconds = 0.1
        [training]
        mode = "continuous"
        learning_rate = 0.01
        validation_fraction = 0.25
        [network]
        outbound_only = [2]
        [[sites]]
        name = "east"
        workers = 2
        addresses = {workspace.reserve_addresses(2)}
        [[sites]]
        name = "<west>"
        workers = 1
        """,
    )
    provision_job(job_path, workspace.path / "kits")
    port = int(workspace.reserve_addresses(1)[0].partition(":")[2])
    workers = [
        workspace.start(
            *("worker", f"kits/worker-{i}", "--data", f"shards/{i}", "--state-directory", f"s{i}"),
            *(("--metrics", port) if i == 0 else ()),
        )
        for i in range(3)
    ]

    def read_qualities():
        status = gradmesh.get_job_status(workspace.path / "kits")
        return {item.site: item for item in status.quality}

    def wait_for_qualities(is_expected):
        def find_qualities():
            sites = read_qualities()
            return sum(s.worker_count for s in sites.values()) == 3 and is_expected(sites) and sites

        return wait_until(find_qualities)

    wait_until(lambda: scrape_metrics(port).get(("gradmesh_clock_round", None), 0) > 100)
    # The true model has a loss of 0.356 and an AUC of 0.87. The first day has inverted labels.
    sites = wait_for_qualities(lambda sites: sites["east"].log_loss < 0.375)
    for site, worker_count in (("east", 2), ("<west>", 1)):
        assert sites[site].row_count == pytest.approx(1500 * worker_count, rel=0.1)
        assert sites[site].roc_auc == pytest.approx(0.87, abs=0.04)

    # The west's pending day gets inverted labels, and a new day makes them due.
    write_day(workspace, "shards/2/4.parquet", 4, -2, 2)
    write_day(workspace, "shards/2/5.parquet", 5, None, 2)
    sites = wait_for_qualities(lambda sites: sites["<west>"].log_loss > 0.5)
    assert sites["east"].log_loss < 0.42

    def read_ages():
        ages = [
            w["newest_row_age_seconds"] for w in workspace.run_json("status", "kits")["workers"]
        ]
        return ages[2] < ages[0] and ages

    earliest, ages = time.time(), wait_until(read_ages)
    newest_time = FIRST_DAY.astype(int) + 4 * 86_400 + 43 * (DAY_ROW_COUNT - 1)
    assert earliest <= ages[0] + newest_time <= time.time()
    assert [ages[1], ages[2] + 86_400] == pytest.approx([ages[0]] * 2, abs=0.001)
    text = workspace.run("status", "kits")
    assert "newest_row_age" in text and "recall_at_1_percent" in text
    metrics = scrape_metrics(port)
    assert metrics["gradmesh_newest_row_age_seconds", None] >= ages[0]
    assert 0 < metrics["gradmesh_site_validation_recall_at_1_percent", None] < 1
    page = create_page(workspace, "kits")
    assert [page.count_tags(f"quality-{n}", "polyline") for n in range(1, 5)] == [2] * 4
    assert page.get_rows("workers")[2][-1].endswith("d")

    # One day remains in the window, which has the inverted labels in the west.
    workspace.run("set", "kits", "data.window=2d")
    sites = wait_for_qualities(lambda sites: sum(s.row_count for s in sites.values()) < 1650)
    assert sites["<west>"].positive_rate == pytest.approx(0.225, abs=0.05)
    wait_for_qualities(lambda sites: sites["<west>"].roc_auc < 0.2)
    for worker in workers:
        worker.terminate()
        workspace.finish(worker)
