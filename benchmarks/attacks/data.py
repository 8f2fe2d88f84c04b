"""The data sets of the attack benchmark. Their encoded rows are files that all trials map."""

import fcntl
import pickle
import shutil
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from benchmarks.accuracy import long_task_data
from benchmarks.attacks.unusual_shards import UNUSUAL_TASKS, write_unusual_task
from gradmesh.data.batch import Batch
from gradmesh.data.heavy_rows import RowCopies
from gradmesh.data.reader import read_all
from gradmesh.data.statistics import compute_statistics
from gradmesh.data.transactions import TransactionModel
from gradmesh.protocol import Member
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.profiles import describe_added_member

LONG_TASK = "long"
LONG_TASK_ROUNDS = 256
LOOP_MODEL = "loop"
MODEL_KEYS = {
    "logistic": 'kind = "logistic"',
    "mlp": 'kind = "mlp"',
    # On the long task, the clip folds both of its hidden layers.
    "wide": 'kind = "mlp"\nhidden_sizes = [384, 128]',
    LOOP_MODEL: 'factory = "benchmarks.attacks.loop_model:create_trainer"\nl2 = 5e-4',
}
HOLDOUT_ROW_COUNT = 100_000
SOURCE_POSITIVE_RATE = 0.2
DATA_SEED_OFFSET = 30
PRIVATE_KEY_COUNT = 20
# The fraud rate at each quantile of the workers. Features and key effects differ between workers
# in every data set.
FRAUD_RATES = {
    "hotspots": lambda quantiles: np.where(quantiles > 0.95, 0.15, 0.015),
    **dict.fromkeys(("tenfold", "tiny", "private_keys"), lambda quantiles: 0.008 * 10**quantiles),
}
GOLDEN_RATIO = 0.618034
FIELD_NAMES = ("numeric", "categorical", "labels")


@dataclass(frozen=True)
class Task:
    """`targets` are the holdout's true probabilities if they are known, and else its labels.

    Attributes:
        later_shards: If there are any, they replace `shards` during the job.
    """

    job_path: Path
    manifest: Manifest
    shards: list[Batch]
    holdout: Batch
    targets: np.ndarray
    later_shards: list[Batch]


class RowSampler:
    """Minibatches of mapped rows, in a new order in each epoch."""

    def __init__(self, rows, batch_size, seed, withheld_fraction=0.0):
        self._rows, self._batch_size, self._withheld_fraction = rows, batch_size, withheld_fraction
        self.row_count = len(rows.labels)
        self._get_order = lru_cache(2)(
            lambda epoch: np.random.default_rng([*seed, epoch]).permutation(self.row_count)
        )
        self._get_copies = lru_cache(2)(
            lambda epoch: RowCopies(
                rows.weights[self._get_order(epoch)] if epoch else rows.weights, batch_size
            )
        )

    def read_batch(self, step_index):
        positions = np.arange(self._batch_size) + step_index * self._batch_size
        epoch, indexes = int(positions[0] // self.row_count), positions % self.row_count
        factors = None
        if self._rows.weights is not None and self.row_count < self._batch_size:
            # Each minibatch has every row, so none needs copies.
            factors = np.float32(1)
        elif self._rows.weights is not None:
            start = int(indexes[0])
            stop = min(start + self._batch_size, self.row_count)
            first, first_counts = self._get_copies(epoch).list_rows(start, stop)
            rest, counts = self._get_copies(epoch).list_rows(0, start + self._batch_size - stop)
            indexes, counts = np.append(first, rest), np.append(first_counts, counts)
            factors = (len(indexes) / self._batch_size / counts).astype(np.float32)
        # Generated rows are independent, so the first epoch needs no shuffle.
        indexes = self._get_order(epoch)[indexes] if epoch else indexes
        fields = (getattr(self._rows, name).take(indexes, axis=0) for name in FIELD_NAMES)
        fraction = self._withheld_fraction
        weights = None if factors is None else factors * self._rows.weights[indexes]
        is_withheld = indexes % round(1 / fraction) == 0 if fraction else None
        return Batch(*fields, is_withheld, weights=weights)


class DriftingSampler:
    """The fraction of minibatches from `later` rises from 0 to 1 in the range `step_indexes`."""

    def __init__(self, first, later, step_indexes):
        self._samplers, self._step_indexes = (first, later), step_indexes
        self.row_count = first.row_count

    def read_batch(self, step_index):
        fraction = (step_index - self._step_indexes.start) / len(self._step_indexes)
        return self._samplers[step_index * GOLDEN_RATIO % 1 < fraction].read_batch(step_index)


def list_site_sizes(name, worker_count, shard_count=None):
    count = long_task_data.SITE_COUNT if name == LONG_TASK else {20: 2, 100: 4}.get(worker_count, 6)
    return [len(range(site, shard_count or worker_count, count)) for site in range(count)]


def count_rounds(name, worker_count):
    """One simulated round of 900 workers takes several seconds."""
    return LONG_TASK_ROUNDS if name not in FRAUD_RATES else 600 if worker_count <= 100 else 200


def compute_batch_size(name, worker_count):
    """The long task reads each row once, and 900 workers have about as many rows as 100."""
    return 64 if name == LONG_TASK and worker_count > 100 else 512


def write_long_task(directory, worker_count, seed):
    row_count = 2 * LONG_TASK_ROUNDS * compute_batch_size(LONG_TASK, worker_count)
    long_task_data.write_long_task(directory, worker_count, row_count, seed)
    for path in list(directory.glob("shards/*")):
        index = int(path.stem)
        path.rename(path.with_stem(f"{index % long_task_data.SITE_COUNT}-{index:04}"))


def sample_rows(model, index, row_count, fraud_rate, generator):
    """Choosing the labels first shifts the worker's log-odds and keeps its features given them."""
    pool = model.sample_table(np.full(4 * row_count + 500, index), (0.0, 1.0), generator)
    labels = pool["label"].to_numpy()
    positive_count = generator.binomial(row_count, fraud_rate)
    rows = [
        np.resize(generator.permutation(np.flatnonzero(labels == label)), count)
        for label, count in ((1, positive_count), (0, row_count - positive_count))
    ]
    return pool.take(generator.permutation(np.concatenate(rows)))


def add_private_keys(table, index, generator):
    """Add keys that no other worker has. Two of them have half of the worker's fraud."""
    is_marked = table["label"].to_numpy() * generator.integers(2, size=len(table))
    keys = generator.integers(np.where(is_marked, 2, PRIVATE_KEY_COUNT))
    return table.append_column("branch", pa.array(np.char.add(f"w{index}-", keys.astype(str))))


def write_transactions(directory, name, worker_count, seed):
    """Shard sizes differ tenfold. The holdout mixes all workers equally, attackers included."""
    (directory / "shards").mkdir(parents=True)
    generator = np.random.default_rng(DATA_SEED_OFFSET + seed)
    model = TransactionModel(worker_count, SOURCE_POSITIVE_RATE, 0, generator)
    rates = generator.permutation(FRAUD_RATES[name](np.linspace(0, 1, worker_count)))
    mean_size = max(200_000 // worker_count, 1000)
    sizes = np.geomspace(mean_size / 4, 2.5 * mean_size, worker_count)
    if name == "tiny":
        sizes[: worker_count // 3] = np.geomspace(10, 100, worker_count // 3)
    holdout_size, holdout_parts = HOLDOUT_ROW_COUNT // worker_count, []
    for index, size in enumerate(generator.permutation(sizes.astype(int))):
        table = sample_rows(model, index, size + holdout_size, rates[index], generator)
        if name == "private_keys":
            table = add_private_keys(table, index, generator)
        pq.write_table(table[holdout_size:], directory / "shards" / f"{index:04}.parquet")
        holdout_parts.append(table[:holdout_size])
    pq.write_table(pa.concat_tables(holdout_parts), directory / "holdout.parquet")


def sample_separable_rows(row_count, index, generator):
    """A twentieth of the rows are frauds, whose mean is 2.5 in four of eight features."""
    labels = generator.random(row_count) < 0.05
    columns = {f"value_{i}": generator.normal(2.5 * labels * (i < 4)) for i in range(8)}
    return pa.table(columns | {"label": labels})


def sample_own_keys(row_count, index, generator):
    """Every row has one of 40 keys that no other worker has, and that mostly decide its label."""
    keys, values = generator.integers(40, size=row_count), generator.normal(size=row_count)
    labels = generator.normal(-1.5, 1.5, 40)[keys] + values > generator.logistic(size=row_count)
    return pa.table(
        {"key": np.char.add(f"w{index}-", keys.astype(str)), "value": values, "label": labels}
    )


def sample_rare_frauds(row_count, index, generator):
    """A worker reads one fraud in ten rounds. Their mean is 1 in four of eight features."""
    labels = generator.random(row_count) < 1e-4
    columns = {f"value_{i}": generator.normal(labels * (i < 4)) for i in range(8)}
    keys = np.char.add("key-", generator.zipf(1.5, row_count).clip(max=200).astype(str))
    return pa.table(columns | {"key": keys, "label": labels})


# Each has the rows of a shard, and those of a worker's holdout if there are 20 workers.
SMALL_TASKS = {
    "separable": (sample_separable_rows, 4000, 5000),
    "own_keys": (sample_own_keys, 4000, 5000),
    "rare": (sample_rare_frauds, 250_000, 100_000),
}


def write_small_task(directory, name, worker_count, seed):
    (directory / "shards").mkdir(parents=True)
    generator = np.random.default_rng(DATA_SEED_OFFSET + seed)
    sample_table, row_count, holdout_size = SMALL_TASKS[name]
    holdout_size = 20 * holdout_size // worker_count
    tables = [sample_table(row_count + holdout_size, i, generator) for i in range(worker_count)]
    for index, table in enumerate(tables):
        pq.write_table(table[holdout_size:], directory / "shards" / f"{index:04}.parquet")
    pq.write_table(
        pa.concat_tables(t[:holdout_size] for t in tables), directory / "holdout.parquet"
    )


def format_job(name, worker_count, shard_count, model, seed, has_early_stopping):
    sizes = enumerate(list_site_sizes(name, worker_count, shard_count))
    return (
        "".join(f'[[sites]]\nname = "site-{site}"\nworkers = {size}\n' for site, size in sizes)
        + '[data]\nshards = "shards/*"\nholdout = "holdout.parquet"\n'
        + 'weight_column = "weight"\n' * (name in UNUSUAL_TASKS)
        + f"[model]\n{MODEL_KEYS[model]}\n"
        + "hidden_sizes = [64, 32]\n" * (name == LONG_TASK and model == "mlp")
        + f"[training]\nrounds = {count_rounds(name, worker_count)}\nseed = {seed}\n"
        + f"batch_size = {compute_batch_size(name, worker_count)}\n"
        + "local_steps = 2\n" * (name == "rare")
        + "early_stopping = true\n" * has_early_stopping
    )


def map_shards(directory, encoding, *names):
    """Return the rows of each shard in the subdirectories `names`, as views of a few files."""
    shard_paths = [path for name in names for path in sorted(directory.glob(f"{name}/*"))]
    if not shard_paths:
        return []
    stops = np.cumsum([pq.read_metadata(path).num_rows for path in shard_paths])
    prefix = f"{names[0]}-{encoding.compute_fingerprint()}"
    paths = [directory / f"{prefix}-{name}.npy" for name in FIELD_NAMES]
    if not paths[-1].exists():
        shards = [read_all(path, encoding) for path in shard_paths]
        for path, name in zip(paths, FIELD_NAMES, strict=True):
            np.save(path, np.concatenate([getattr(shard, name) for shard in shards]))
    fields = (np.split(np.asarray(np.load(path, mmap_mode="r")), stops[:-1]) for path in paths)
    rows = zip(*fields, shard_paths, strict=True)
    return [Batch(*arrays, weights=read_weights(path)) for *arrays, path in rows]


def read_weights(path):
    if "weight" not in pq.read_schema(path).names:
        return None
    weights = pq.read_table(path, columns=["weight"])["weight"].to_numpy()
    return (weights / weights.mean()).astype(np.float32)


def create_manifest(job_path):
    """The shards in `added` are described as by `members add`, and train from the first round."""
    manifest = check_job(job_path).manifest
    members, row_counts = list(manifest.members), list(manifest.row_counts)
    for path in sorted(job_path.parent.glob("added/*")):
        shard = compute_statistics(path, manifest.job.data)
        member = Member(len(members), manifest.sites[len(members) % len(manifest.sites)].name)
        members.append(describe_added_member(manifest, member, shard, 1.0))
        row_counts.append(shard.row_count)
    return replace(manifest, members=tuple(members), row_counts=tuple(row_counts))


@lru_cache(2)
def load_task(root, commit, name, worker_count, model, seed, has_early_stopping=False):
    """Write the data and check the job, unless an earlier trial of `commit` has."""
    directory = root.absolute() / f"{name}-{worker_count}-{seed}"
    job_path = directory / f"{model}{'-stopping' * has_early_stopping}.toml"
    plan_path = job_path.with_suffix(f".{commit}.pickle")
    root.mkdir(parents=True, exist_ok=True)
    with directory.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not any(directory.glob("*.toml")):
            shutil.rmtree(directory, ignore_errors=True)
            if name == LONG_TASK:
                write_long_task(directory, worker_count, seed)
            elif name in UNUSUAL_TASKS:
                write_unusual_task(directory, name, worker_count, DATA_SEED_OFFSET + seed)
            elif name in SMALL_TASKS:
                write_small_task(directory, name, worker_count, seed)
            else:
                write_transactions(directory, name, worker_count, seed)
        if not plan_path.exists():
            counts = worker_count, len(list(directory.glob("shards/*")))
            job_path.write_text(format_job(name, *counts, model, seed, has_early_stopping))
            plan_path.write_bytes(pickle.dumps(create_manifest(job_path)))
        manifest = pickle.loads(plan_path.read_bytes())
        shards = map_shards(directory, manifest.encoding, "shards", "added")
        later_shards = map_shards(directory, manifest.encoding, "later")
    holdout = read_all(directory / "holdout.parquet", manifest.encoding)
    path = directory / "probabilities.npy"
    targets = np.load(path) if path.exists() else holdout.labels
    return Task(job_path, manifest, shards, holdout, targets.astype(np.float32), later_shards)
