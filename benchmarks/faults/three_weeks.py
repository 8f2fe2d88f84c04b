"""Simulates three weeks of faults among 900 workers, on the product's ledger.

    python -m benchmarks.faults.three_weeks --seeds 0 8

The ledger gets the headers that a leader would create. No model is trained, and no message is sent.
The exit code is 1 if a goodput is below 0.9, or if the named workers are not exactly those that are
down or whose independently computed weight is too low.
"""

import argparse
import sys
import time
from collections import defaultdict
from functools import partial
from multiprocessing import Pool
from typing import NamedTuple

import numpy as np

from gradmesh.protocol import RoundSum, encode_mask
from gradmesh.protocol.progress.ledger import StepUpdate, encode_ledger
from gradmesh.protocol.wire.masks import pack_mask
from tests.progress.logs import JobLog

WORKER_COUNT, SITE_SIZE, RACK_SIZE, REBOOT_GROUP_SIZE = 900, 150, 40, 10
JOB_HOURS, WEEK_HOURS = 21 * 24, 7 * 24
# Repairs have a median of 20 hours and a 90th percentile of 13 days, as in a public trace of
# GPU servers: github.com/stepfun-ai/InfiniteHBD-Trace.
REPAIR_HOURS, REPAIR_SIGMA = 20, 2.14
MIN_GOODPUT, MIN_SHARE, MAX_MISSED_FRACTION = 0.9, 0.98, 0.5
# A custom model needs these steps after any absence, and this part of the job after a long one.
SETTLING_STEPS, SETTLING_FRACTION, MIN_FORGOTTEN_HOURS = 40, 0.2, 5
CHECKPOINT_BYTES, ENTRY_BYTES = 480_000_000, 18_000_000


class Absence(NamedTuple):
    shard: int
    start_hours: float
    end_hours: float
    is_replaced: bool = False


def create_absences(seed):
    """The independent faults continue for another three weeks, so they also hit the repairs."""
    generator, absences = np.random.default_rng(seed), []
    for count, median_hours, sigma, is_replaced in [
        (120, REPAIR_HOURS, REPAIR_SIGMA, False),
        (1000, 0.05, 0.7, False),  # Restarts.
        (2, 3, 0.3, False),  # Lost disks.
        (20, REPAIR_HOURS, 0.7, True),
    ]:
        for offset in [0, JOB_HOURS] * count:
            start = offset + generator.uniform(0, JOB_HOURS)
            end = start + median_hours * generator.lognormal(0, sigma)
            absences.append(Absence(int(generator.integers(WORKER_COUNT)), start, end, is_replaced))
    for size, hours in [(RACK_SIZE, 6), (SITE_SIZE, JOB_HOURS / 10)]:
        first = size * int(generator.integers(WORKER_COUNT // size))
        start = generator.uniform(0, JOB_HOURS - hours)
        absences += [Absence(shard, start, start + hours) for shard in range(first, first + size)]
    first_start = generator.uniform(0, JOB_HOURS)
    for shard in range(WORKER_COUNT):
        start = first_start + shard // REBOOT_GROUP_SIZE / 12
        absences.append(Absence(shard, start, start + 1 / 12))
    return absences


class ReplayedLog(JobLog):
    """Keeps its own accounts of each shard, and no history.

    Attributes:
        sums: The rows are each shard's share and its missed rate, and a full share and rate.
        present_counts: The steps since each shard's latest absence.
    """

    checkpoint_size = CHECKPOINT_BYTES

    def __init__(self, rounds, **settings):
        factors = tuple(1 - (index + 0.5) / 128 for index in range(128))
        super().__init__(WORKER_COUNT, rounds, rate_factors=factors, **settings)
        self.indexes, self.down_counts = np.arange(WORKER_COUNT), np.zeros(WORKER_COUNT, int)
        self.sums, self.present_counts = np.zeros((4, WORKER_COUNT)), np.zeros(WORKER_COUNT, int)
        self.saved_sums, self.checkpoint_indexes = {}, set()
        self.ledger_seconds, self.max_factor_count = [], 0

    def replace_worker(self, shard):
        old, self.indexes[shard] = int(self.indexes[shard]), self.membership.index_count
        self.append_amendment("remove", old)
        self.append_amendment("add", int(self.indexes[shard]), predecessor_index=old)

    def append_step(self):
        plan, factors = self.plan, np.zeros(self.membership.index_count)
        factors[self.indexes] = self.down_counts == 0
        surpluses = {i: factor for i, factor in plan.weight_factors.items() if factors[i]}
        factors[list(surpluses)] = list(surpluses.values())
        round_sum = RoundSum(
            encode_mask(pack_mask(factors > 0)),
            weight := float(factors.sum()),
            rate=(rate := 1 - plan.position / self.settings.rounds),
            weight_factors=surpluses,
            byte_count=ENTRY_BYTES,
        )
        parent_index, start_time = self.head.index, time.thread_time()
        update = self.append_entry(round_sum)
        self.ledger_seconds.append(time.thread_time() - start_time)
        if any(item.index == parent_index for item in self.ledger.snapshots):
            self.saved_sums[parent_index] = self.sums.copy()
        if isinstance(update, StepUpdate):
            self.present_counts = (self.present_counts + 1) * (self.down_counts == 0)
            self.sums[0] += rate / weight * factors[self.indexes]
            self.sums[1] += rate * (self.down_counts > 0)
            self.sums[2:] += [[rate / weight], [rate]]
        elif update:
            self.sums = self.saved_sums[update.checkpoint.entry.index].copy()
        self.checkpoint_indexes.update(item.index for item in self.ledger.snapshots)
        self.max_factor_count = max(self.max_factor_count, len(surpluses))

    def record_update(self, update, round_sum):
        pass


def replay_job(options, seed):
    """Return the job's figures, and whether it has passed."""
    rounds_per_hour, absences = 3600 / options.round_seconds, create_absences(seed)
    rounds = round(JOB_HOURS * rounds_per_hour)
    log = ReplayedLog(rounds, max_repair_ratio=options.max_repair_ratio)
    changes = defaultdict(list)
    for absence in absences:
        start = int(absence.start_hours * rounds_per_hour)
        changes[start].append((absence, 1))
        changes[max(start + 1, int(absence.end_hours * rounds_per_hour))].append((absence, -1))
    while log.plan.needs_gradients:
        for absence, change in changes.pop(log.plan.round, ()):
            log.down_counts[absence.shard] += change
            if absence.is_replaced and change < 0:
                log.replace_worker(absence.shard)
        log.append_step()
    is_named = np.isin(log.indexes, log.summarize_weights().missing_workers)
    is_down, shares = (log.present_counts == 0) & (log.down_counts > 0), log.sums[0] / log.sums[2]
    is_late = (shares < MIN_SHARE) | (log.sums[1] / log.sums[3] > MAX_MISSED_FRACTION)
    end_hours = log.plan.round / rounds_per_hour
    is_late |= log.present_counts < SETTLING_STEPS
    for shard, start, end, _ in absences:
        is_recent = end_hours - SETTLING_FRACTION * JOB_HOURS < end < end_hours
        is_late[shard] |= is_recent and end - start > MIN_FORGOTTEN_HOURS
    is_long = np.zeros(WORKER_COUNT, bool)
    is_long[[a.shard for a in absences if a.start_hours + WEEK_HOURS < a.end_hours < end_hours]] = 1
    goodput, thirds = rounds / log.plan.round, np.array_split(log.ledger_seconds, 3)
    figures = {
        "seed": seed,
        "goodput": f"{goodput:.3f}",
        "down": is_down.sum(),
        "returned and named": (is_named & ~is_down).sum(),
        "of those, without a cause": (is_wrong := is_named & ~is_down & ~is_late).sum(),
        "back after a week": (is_long & ~is_down).sum(),
        "of those, named": (is_long & ~is_down & is_named).sum(),
        "lowest unnamed share": f"{shares[~is_named].min():.3f}",
        "microseconds an entry, by third": " ".join(f"{1e6 * t.mean():.0f}" for t in thirds),
        "ledger MB": f"{len(encode_ledger(log.ledger)) / 1e6:.1f}",
        "most factors": log.max_factor_count,
        "rounds a checkpoint": f"{log.plan.round / len(log.checkpoint_indexes):.0f}",
    }
    is_hidden = ~is_named & (is_down | (shares < MIN_SHARE))
    return figures, goodput >= MIN_GOODPUT and not (is_wrong | is_hidden).any()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 8], metavar=("START", "STOP"))
    parser.add_argument("--round-seconds", type=float, default=60, help="A real job has about 2.")
    parser.add_argument("--max-repair-ratio", type=float)
    parser.add_argument("--processes", type=int, default=4)
    options, outcomes = parser.parse_args(), []
    with Pool(options.processes) as pool:
        for figures, has_passed in pool.imap(partial(replay_job, options), range(*options.seeds)):
            if not outcomes:
                print(*figures, sep=" | ")
            print(*figures.values(), "passed" if has_passed else "FAILED", sep=" | ", flush=True)
            outcomes.append(has_passed)
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
