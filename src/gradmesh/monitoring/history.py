"""One worker's record of the whole cluster over time. Its size does not depend on the job's length.

The rounds are divided into at most `MAX_SAMPLE_COUNT` intervals of equal length. When they are used
up, adjacent intervals merge. A merge keeps the worst count and verdict, so no incident is lost.
"""

from collections.abc import Iterable
from contextlib import suppress
from functools import reduce
from itertools import groupby
from pathlib import Path
from typing import Literal, get_args

import msgspec
from msgspec import Struct

from gradmesh.migration.histories import convert_history
from gradmesh.monitoring.quality import Quality, WorkerReport
from gradmesh.protocol import Verdict, WorkerStatus

HISTORY_FILE_NAME = "history.msgpack"
MAX_SAMPLE_COUNT = 256
_MIN_OBSERVATION_ROUNDS = 8
_MEMBERS_PER_OBSERVATION_ROUND = 16
VERDICTS: tuple[Verdict, ...] = get_args(Verdict)


class Sample(Struct, frozen=True, kw_only=True, array_like=True):
    """The observations in one interval of rounds.

    Attributes:
        round: The round of the latest observation, whose Unix time is `time`.
        site_losses: The median training loss of each site's reachable workers, averaged over time.
        site_qualities: Each site's observation with the highest loss.
    """

    round: int
    time: float
    observation_count: int = 1
    site_losses: dict[str, float]
    verdict: Verdict
    unreachable_count: int
    limited_count: int
    underweighted_count: int
    site_qualities: dict[str, Quality] = {}


class History(Struct, kw_only=True):
    """The content of `HISTORY_FILE_NAME`.

    Attributes:
        status: The worker's latest status.
        samples: In the order of their rounds.
        participation: For each member, the fraction of the recent rounds that it computed.
    """

    format_version: Literal[2] = 2
    job_id: str
    status: WorkerStatus
    samples: list[Sample]
    participation: dict[int, float]
    reports: tuple[WorkerReport, ...] = ()


def compute_observation_rounds(member_count: int) -> int:
    """Return a power of two. An observation reads every member, so a large cluster has fewer."""
    rounds = 1 << (member_count // _MEMBERS_PER_OBSERVATION_ROUND).bit_length()
    return max(_MIN_OBSERVATION_ROUNDS, rounds)


def compute_interval_rounds(last_round: int) -> int:
    """Return a power of two, so that the intervals of all workers have common boundaries."""
    return 1 << (last_round // MAX_SAMPLE_COUNT).bit_length()


def add_sample(samples: list[Sample], sample: Sample) -> None:
    """Add `sample` in place. Its round must be at least that of the last sample."""
    interval_rounds = compute_interval_rounds(sample.round)
    has_doubled = samples and compute_interval_rounds(samples[-1].round) != interval_rounds
    start = 0 if has_doubled else -1
    samples[start:] = merge_intervals([*samples[start:], sample], interval_rounds)


def merge_intervals(samples: Iterable[Sample], interval_rounds: int) -> list[Sample]:
    """Return one sample for each interval of `interval_rounds` that `samples` covers."""
    intervals = groupby(samples, key=lambda sample: sample.round // interval_rounds)
    return [reduce(_merge_samples, interval) for _, interval in intervals]


def find_worst_verdict(samples: Iterable[Sample]) -> Verdict:
    return max((sample.verdict for sample in samples), key=VERDICTS.index)


def read_history(state_directory: Path, job_id: str) -> History | None:
    """Return None for a missing or damaged file, because training does not depend on it."""
    with suppress(OSError, ValueError):
        data = (state_directory / HISTORY_FILE_NAME).read_bytes()
        history = msgspec.msgpack.decode(convert_history(data), type=History)
        return history if history.job_id == job_id else None
    return None


def _merge_samples(earlier: Sample, later: Sample) -> Sample:
    observation_count = earlier.observation_count + later.observation_count
    weight = later.observation_count / observation_count
    site_losses = earlier.site_losses | later.site_losses
    for site, loss in earlier.site_losses.items():
        site_losses[site] = loss + weight * (site_losses[site] - loss)
    qualities = [*earlier.site_qualities.items(), *later.site_qualities.items()]
    return Sample(
        round=later.round,
        time=later.time,
        observation_count=observation_count,
        site_losses=site_losses,
        verdict=find_worst_verdict((earlier, later)),
        unreachable_count=max(earlier.unreachable_count, later.unreachable_count),
        limited_count=max(earlier.limited_count, later.limited_count),
        underweighted_count=max(earlier.underweighted_count, later.underweighted_count),
        site_qualities=dict(sorted(qualities, key=lambda item: item[1].log_loss)),
    )
