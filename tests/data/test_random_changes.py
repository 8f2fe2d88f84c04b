"""After any sequence of changes and restarts, a worker has the rows of its valid files."""

import random
import shutil
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.data.config import RowIdentity
from gradmesh.data.growing_shard import GrowingShard
from gradmesh.data.row_roles import RowRoles
from gradmesh.data.sampler import ShardSampler
from gradmesh.data.validation import ShardSplit
from gradmesh.data.validation_record import ValidationStore
from tests.data.test_time_window import CONFIG, DAY_ROWS, ENCODING, create_columns, list_day_rows

pytestmark = pytest.mark.usefixtures("scale_down_segments")

BATCH_SIZE = 50
FAULTS = ("corrupt", "value", "identifier")


class Site:
    """`faults` has the fault of each day's file, or None."""

    def __init__(self, directory, write_file, memory_bytes, window_days):
        self.path, self.state, self.write_file = (
            directory / "shard",
            directory / "state",
            write_file,
        )
        self.memory_bytes, self.faults, self.shard, self.step_index = memory_bytes, {}, None, 0
        self.trained, self.validated = set(), set()
        self.set_window(window_days)

    def set_window(self, days):
        self.window_days = days
        self.config = replace(CONFIG, window=f"{days}d", label_delay="1d")
        if self.shard:
            self.shard.update_config(self.config)

    def write_day(self, day, fault=None):
        rows = list_day_rows(day, day + 1)
        columns = create_columns(rows) | ({} if fault == "identifier" else {"id": rows})
        columns |= {"row": ["invalid"] * DAY_ROWS} if fault == "value" else {}
        content = b"PAR1" if fault == "corrupt" else columns
        self.write_file(f"shard/{day}.parquet", content, row_group_size=4)
        self.faults[day] = fault

    def delete_day(self, day):
        (self.path / f"{day}.parquet").unlink()
        del self.faults[day]

    def restart_worker(self, has_state=True):
        if self.shard:
            self.shard.close()
        if not has_state:
            shutil.rmtree(self.state)
        roles = RowRoles(RowIdentity("id", True), 0.1)
        options = {"roles": roles, "memory_bytes": self.memory_bytes}
        create = partial(ShardSampler, self.path, ENCODING, BATCH_SIZE, 0, **options)
        arguments = self.state, self.state / "cache", lambda *_: None, 0, self.config, roles
        self.shard = GrowingShard(self.path, ENCODING, create, *arguments)
        self.shard.read_batch(self.step_index)
        self.split = ShardSplit(self.shard, 10**6, ValidationStore(self.state, print))

    def run_scans(self, count):
        for _ in range(count):
            self.shard.scan_directory()
            self.step_index += 1
            self.trained.update(self.split.read_batch(self.step_index).numeric[:, 0].tolist())
            self.validated.update(self.split.validation_rows.numeric[:, 0].tolist())

    def read_days(self):
        """Two epochs contain a whole one. A file that fails meanwhile starts them again."""
        while True:
            sampler, start = self.shard.get_latest_sampler(), self.step_index
            self.step_index += 2 * sampler.row_count // BATCH_SIZE + 1
            batches = map(self.shard.read_batch, range(start, self.step_index))
            rows = np.unique(np.concatenate([batch.numeric[:, 0] for batch in batches]))
            if sampler is self.shard.get_latest_sampler():
                days = set((rows // DAY_ROWS).astype(int).tolist())
                assert len(rows) == DAY_ROWS * len(days) == sampler.row_count
                return days

    def list_window_days(self, days):
        return {day for day in days if max(days) - self.window_days < day < max(days)}


@pytest.mark.parametrize("memory_bytes", [1 << 20, 3000])
@pytest.mark.parametrize("seed", range(2))
def test_worker_converges_to_its_valid_files(tmp_path, write_file, memory_bytes, seed):
    generator, site = random.Random(seed), Site(tmp_path, write_file, memory_bytes, 12)
    for day in range(14):
        site.write_day(day)
    site.restart_worker()
    next_day = 14
    for _ in range(12):
        for _ in range(generator.randint(1, 3)):
            day = generator.choice(sorted(site.faults)[:-3])
            match generator.randrange(6):
                case 0:
                    site.write_day(day, generator.choice(FAULTS))
                case 1:
                    site.write_day(day)
                case 2:
                    site.delete_day(day)
                case 3:
                    site.set_window(generator.choice([8, 12, 20]))
                case 4:
                    site.restart_worker(has_state=generator.random() < 0.7)
            site.write_day(next_day, generator.choice(FAULTS) if generator.random() < 0.2 else None)
            site.write_day(next_day + 1)
            next_day += 2
            site.run_scans(generator.randrange(3))
        site.run_scans(6)
        days = site.read_days()
        site.run_scans(3)
        valid_days = site.list_window_days([d for d, fault in site.faults.items() if not fault])
        # The loaded rows of an overwritten file may still be in use.
        assert valid_days <= days <= site.list_window_days(site.faults)
        names = [
            message.partition(":")[0].rpartition("/")[2] for message in site.shard.rejected_files
        ]
        rejected_days = {int(name.removesuffix(".parquet")) for name in names}
        assert site.list_window_days(site.faults) - valid_days <= rejected_days
        assert all(site.faults[day] for day in rejected_days)
    site.shard.close()
    assert site.validated and site.validated.isdisjoint(site.trained)
