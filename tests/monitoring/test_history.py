import math

import msgspec
import numpy as np
import pytest

from gradmesh.client.html_report.timeline import merge_histories
from gradmesh.monitoring.history import (
    HISTORY_FILE_NAME,
    MAX_SAMPLE_COUNT,
    add_sample,
    read_history,
)
from gradmesh.monitoring.recorder import ParticipationMeter, compute_site_losses
from tests.monitoring.fixtures import create_history, create_member, create_sample


def test_a_long_job_keeps_a_bounded_history_with_every_incident():
    samples, incident = [], {"verdict": "failed", "unreachable_count": 7, "underweighted_count": 2}
    for round_number in range(64, 2_000_000, 64):
        fields = incident if round_number == 640 else {}
        add_sample(samples, create_sample(round_number, **fields))
        assert len(samples) <= MAX_SAMPLE_COUNT
    assert len(samples) > MAX_SAMPLE_COUNT // 2
    assert set(np.diff([sample.round for sample in samples[:-1]])) == {8192}
    assert {name: getattr(samples[0], name) for name in incident} == incident
    assert {sample.verdict for sample in samples[1:]} == {"passed"}


def test_merged_samples_have_the_means_of_their_observations():
    samples = []
    for round_number in range(1024):
        losses = {"east": float(round_number)}
        add_sample(samples, create_sample(round_number, site_losses=losses))
    assert [s.site_losses["east"] for s in samples] == pytest.approx(np.arange(1.5, 1024, 4))


def test_a_thousand_workers_fit_in_a_quarter_of_a_megabyte():
    losses = {f"site-{index}": 0.1 for index in range(6)}
    members = [create_member(index, f"site-{index % 6}") for index in range(1000)]
    samples = [create_sample(index << 20, site_losses=losses) for index in range(MAX_SAMPLE_COUNT)]
    history = create_history(members, samples, participation=dict.fromkeys(range(1000), 0.9))
    assert len(msgspec.msgpack.encode(history)) < 250_000


def test_a_damaged_or_foreign_history_is_ignored(tmp_path):
    history = create_history([create_member(0)], [create_sample(8)])
    assert read_history(tmp_path, "job-a") is None
    (tmp_path / HISTORY_FILE_NAME).write_bytes(data := msgspec.msgpack.encode(history))
    assert read_history(tmp_path, "job-a") == history
    assert read_history(tmp_path, "job-b") is None
    (tmp_path / HISTORY_FILE_NAME).write_bytes(data[:-3])
    assert read_history(tmp_path, "job-a") is None


def test_participation_shows_a_slow_worker_that_stays_on_the_clock():
    meter = ParticipationMeter({9: 0.5})
    for round_number in range(0, 9000, 30):
        commit_indexes = {
            0: 2 * round_number,
            1: round_number // 3,
            2: round_number % 3000,  # Loses its disk twice.
            3: max(0, round_number - 3000),  # Recovers from a slow period.
        }
        meter.add_observation(
            [
                create_member(i, round=round_number, commit_index=c)
                for i, c in commit_indexes.items()
            ]
        )
    assert meter.get_fractions() == pytest.approx({0: 1, 1: 1 / 3, 2: 1, 3: 1, 9: 0.5}, abs=0.01)


@pytest.mark.parametrize("skipped_rounds", [0, 5000])
def test_participation_counts_the_rounds_that_an_absent_worker_missed(skipped_rounds):
    meter = ParticipationMeter({})
    for step_count in range(0, 1501, 20):
        round_number = step_count + skipped_rounds * (step_count > 1400)
        last_round = min(step_count, 100)
        state = "training" if step_count <= 100 else "unreachable"
        meter.add_observation(
            [
                create_member(0, round=round_number, commit_index=step_count),
                create_member(1, round=last_round, commit_index=last_round, state=state),
            ]
        )
    assert meter.get_fractions() == pytest.approx({0: 1, 1: 0.03}, abs=0.01)


def test_site_losses_ignore_outliers_and_absent_workers():
    members = [create_member(0, loss=loss) for loss in (0.1, 0.2, 6e4, math.nan, 0.0)]
    members.append(create_member(5, "west", state="unreachable"))
    assert compute_site_losses(members) == {"east": 0.2}


def test_the_timeline_has_the_majority_view_and_any_alarm():
    members = [create_member(0), create_member(1), create_member(2, "west")]
    majority = [create_sample(8, unreachable_count=1)]
    minority = [create_sample(11, unreachable_count=2, site_losses={"west": 0.9}, verdict="failed")]
    views = enumerate((majority, majority, minority))
    [sample] = merge_histories([create_history(members, samples, i) for i, samples in views])
    assert (sample.unreachable_count, sample.verdict) == (1, "failed")
    assert sample.site_losses == {"east": 0.5, "west": 0.9}
