"""Compares rules for absences on random jobs whose workers have private keys.

    python -m benchmarks.accuracy.absence_rules --seeds 1000 1060

The product's ledger, trainers and optimizers run in lockstep, without a network or the defence.
"""

import argparse
from collections import defaultdict
from functools import partial
from multiprocessing import Pool
from types import SimpleNamespace

import numpy as np
from threadpoolctl import threadpool_limits

from gradmesh.data.batch import Batch
from gradmesh.data.keys import SKETCH_SIZE
from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.ownership import RowOwnership
from gradmesh.optimizers.schedule import sample_schedule_factors
from gradmesh.protocol import Step, TableRows
from gradmesh.protocol.progress.ledger import StepUpdate
from gradmesh.training.config import ModelConfig
from gradmesh.training.defaults import resolve_gradient_floor
from gradmesh.training.logistic import LogisticTrainer
from gradmesh.training.mlp import MlpTrainer
from tests.optimizers.steps import create_config
from tests.progress.logs import JobLog

SHARED_KEY_COUNT, HOLDOUT_ROW_COUNT = 500, 3000
BATCH_SIZES = {5: 192, 12: 96, 30: 48, 90: 24}
# The absent part of the workers, and the first and the last round as parts of the job.
OUTAGES = {
    "one, 0-30%": (0, 0.0, 0.3),
    "one, 30-60%": (0, 0.3, 0.6),
    "one, 10-80%": (0, 0.1, 0.8),
    "one, 88-99%": (0, 0.88, 0.99),
    "site, 45-55%": (1 / 6, 0.45, 0.55),
    "site, 85-95%": (1 / 6, 0.85, 0.95),
}
TRACES = (*OUTAGES, "seven faults", "churn", "steady churn")
# A worker that returns later than this before the end may be named.
SETTLING_ROUNDS = 40
RULES = ("leave out", "custom", "built-in")


class RandomJob:
    def __init__(self, seed, key_factor=1):
        generator = np.random.default_rng(seed)
        self.worker_count = count = int(generator.choice(list(BATCH_SIZES)))
        rounds, epoch_count = int(generator.choice([150, 400, 800])), generator.choice([1, 1, 4, 8])
        self.row_count = rounds * BATCH_SIZES[count] // epoch_count
        settings = {"rounds": rounds, "batch_size": BATCH_SIZES[count], "local_steps": 1}
        settings["optimizer"] = str(generator.choice(["soap", "soap", "adam", "sgd"]))
        row_counts = [self.row_count] * count
        self.config = resolve_gradient_floor(create_config(**settings), row_counts, "workers")
        key_count = key_factor * max(8, self.row_count // generator.choice([100, 1000]))
        self._generate_rows(generator, key_count)
        encoding = SimpleNamespace(
            bucket_count=SHARED_KEY_COUNT + count * key_count,
            categorical_count=2,
            numeric_count=4,
            positive_rate=self.labels.mean(),
            effective_row_count=sum(row_counts),
        )
        l2 = float(8 * epoch_count**0.5 / sum(row_counts))
        self.trainer = generator.choice([LogisticTrainer, MlpTrainer])(ModelConfig(l2=l2), encoding)
        rows = np.arange(SHARED_KEY_COUNT, encoding.bucket_count, dtype="<i4").reshape(count, -1)
        owned_rows = [row[:SKETCH_SIZE].tobytes() for row in rows]
        self.ownership = RowOwnership(*self.trainer.table_names, l2, owned_rows)

    def _generate_rows(self, generator, key_count):
        count, exponent = self.worker_count, generator.choice([1, 3])
        shape = count, self.row_count + HOLDOUT_ROW_COUNT
        keys = generator.random((*shape, 2)) ** [3, exponent] * [SHARED_KEY_COUNT, key_count]
        keys[..., 1] += SHARED_KEY_COUNT + key_count * np.arange(count)[:, None]
        self.keys = keys.astype(np.int32)
        means = generator.normal(0, 0.4, (count, 1, 4))
        self.numeric = generator.normal(means, 1, (*shape, 4)).astype(np.float32)
        effects = generator.normal(0, np.repeat([0.6, 1.5], [SHARED_KEY_COUNT, count * key_count]))
        slopes = generator.normal([0.8, -0.5, 0.3, 0], 0.3, (count, 1, 4))
        logits = (slopes * self.numeric).sum(-1) + effects[self.keys].sum(-1)
        self.probabilities = 1 / (1 + np.exp(generator.normal(3.5, 0.7, (count, 1)) - logits))
        self.labels = (generator.random(shape) < self.probabilities).astype(np.float32)

    def create_trace(self, name, seed):
        """Return whether each worker is present in each round."""
        rounds, generator = self.config.rounds, np.random.default_rng([seed, 1])
        trace = np.ones((3 * rounds + 1, self.worker_count), bool)
        if name in OUTAGES:
            fraction, start, end = OUTAGES[name]
            absent_count = max(1, round(fraction * self.worker_count))
            trace[int(start * rounds) : int(end * rounds), :absent_count] = False
        while name == "churn" and trace.mean() > 0.95:
            start, index = generator.integers(trace.shape)
            trace[start : start + round(generator.uniform(0.005, 0.1) * rounds), index] = False
        if name == "seven faults":
            for start in generator.integers(rounds, size=7):
                length = round(generator.uniform(0.02, 0.12) * rounds)
                trace[start : start + length, generator.integers(self.worker_count)] = False
        start = 1
        while name == "steady churn" and start < len(trace):
            count, length = (
                max(1, round(0.05 * self.worker_count)),
                0.005 * 20 ** generator.random(),
            )
            end = start + max(1, round(length * rounds))
            trace[start : end + 1, generator.permutation(self.worker_count)[:count]], start = (
                False,
                end,
            )
        return trace

    def train_model(self, trace, rule, seed=0):
        """Return each worker's held-out loss, the last round, and the named workers."""
        trainer, config = self.trainer, self.config
        model = trainer.create_parameters(seed)
        tables = trainer.table_names, self.ownership, self.ownership.l2
        optimizer = Optimizer(trainer.layout, config, model, *tables)
        order = np.random.default_rng(seed).permutation(self.row_count)

        def apply_step(cursors, is_present, position, weight_factors=None, **fields):
            factors, parts = is_present.astype(float), []
            for index, factor in (weight_factors or {}).items():
                factors[index] *= factor
            for factor in set(factors.tolist()) - {0}:
                workers = np.flatnonzero(factors == factor)[:, None]
                offsets = cursors[workers] * config.batch_size + np.arange(config.batch_size)
                rows = workers, order[offsets % self.row_count]
                columns = self.numeric, self.keys, self.labels
                batch = Batch(*(np.concatenate(column[rows]) for column in columns))
                parts.append((factor * len(workers) / float(factors.sum()), batch))
            gradient, tables = self._sum_gradients(model, parts)
            optimizer.apply_step(Step(gradient, position, 0, tables=tables, **fields))

        if rule == "leave out":
            for position, cursors in enumerate((trace.cumsum(0) - trace)[: config.rounds]):
                apply_step(cursors, trace[position], position)
            return self._compute_losses(model), config.rounds, []
        has_owners = rule == "built-in"
        factors = sample_schedule_factors(config) if has_owners else ()
        rates = self.labels[:, : self.row_count].mean(axis=1).tolist()
        log = JobLog(self.worker_count, config.rounds, rates, rate_factors=factors)
        states = {}
        while (plan := log.plan).needs_gradients:
            absent, index = np.flatnonzero(~trace[plan.round]).tolist(), log.head.index
            update = log.append_round(absent, rate=optimizer.get_rate(plan.position))
            if any(item.index == index for item in log.plan.checkpoints):
                states[index] = optimizer.save_state()
            if isinstance(update, StepUpdate):
                names = ("absent_shards", "shard_factors") * has_owners
                fields = {name: getattr(update, name) for name in names}
                is_present = trace[plan.round]
                apply_step(plan.cursors, is_present, plan.position, plan.weight_factors, **fields)
            elif update:
                optimizer.load_state(states[update.checkpoint.entry.index])
        named = list(log.summarize_weights().missing_workers)
        return self._compute_losses(model), plan.round, named

    def _sum_gradients(self, model, parts):
        """Return `Step.gradient` and `Step.tables` for pairs of a share and a batch."""
        trainer = self.trainer
        if not trainer.layout.sparse_names:
            return sum(
                share * trainer.compute_gradient(model, batch)[1] for share, batch in parts
            ), ()
        results = [
            (share, *trainer.compute_sparse_gradient(model, [batch])[1:]) for share, batch in parts
        ]
        indexes = np.unique(np.concatenate([rows.indexes for *_, rows in results]))
        values = np.zeros((len(indexes), results[0][2].values.shape[1]), model.dtype)
        for share, _, rows in results:
            values[np.searchsorted(indexes, rows.indexes)] += share * rows.values
        return sum(share * dense for share, dense, _ in results), [TableRows(indexes, values)]

    def _compute_losses(self, model):
        losses = []
        for columns in zip(self.numeric, self.keys, self.probabilities, strict=True):
            batch = Batch(*(column[self.row_count :] for column in columns))
            scores = self.trainer.predict(model, batch).clip(1e-9, 1 - 1e-9)
            terms = batch.labels * np.log(scores) + (1 - batch.labels) * np.log1p(-scores)
            losses.append(-terms.mean())
        return np.array(losses)


@threadpool_limits.wrap(limits=1)
def measure_job(seed, key_factor, traces):
    """Return for each trace and rule: a loss over 2%, a returned worker named, and the goodput."""
    job, results = RandomJob(seed, key_factor), {}
    expected_losses, _, _ = job.train_model(job.create_trace("none", seed), "leave out")
    cases = [(name, rule, 0) for name in traces for rule in RULES]
    for name, rule, order_seed in [("another seed", "leave out", 1), *cases]:
        trace = job.create_trace(name, seed)
        losses, last_round, named = job.train_model(trace, rule, order_seed)
        has_returned = trace[last_round - 1]
        is_in_time = trace[last_round - SETTLING_ROUNDS : last_round].all(0)
        is_worse = (losses / expected_losses)[has_returned].max() > 1.02
        results[name, rule] = is_worse, is_in_time[named].any(), job.config.rounds / last_round
    return job.worker_count, results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seeds", type=int, nargs=2, default=[1000, 1060], metavar=("START", "STOP")
    )
    parser.add_argument("--key-factor", type=int, default=1, help="multiplies the private keys")
    parser.add_argument("--traces", nargs="+", choices=TRACES, default=TRACES)
    parser.add_argument("--processes", type=int, default=4)
    options, rows = parser.parse_args(), defaultdict(list)
    measure = partial(measure_job, key_factor=options.key_factor, traces=options.traces)
    with Pool(options.processes) as pool:
        for worker_count, results in pool.imap(measure, range(*options.seeds)):
            for key, result in results.items():
                rows[key].append((*result, worker_count))
    print("Absence | Rule | Jobs with a loss over 2% | Jobs that name a returned worker | ", end="")
    print(f"Goodput | Goodput with {list(BATCH_SIZES)} workers")
    for (name, rule), results in rows.items():
        is_worse, is_named, goodputs, sizes = np.array(results).T
        by_size = " ".join(f"{goodputs[sizes == size].mean():.2f}" for size in np.unique(sizes))
        figures = f"{is_worse.sum():.0f} | {is_named.sum():.0f} | {goodputs.mean():.2f} | {by_size}"
        print(f"{name} | {rule} | {figures}")


if __name__ == "__main__":
    main()
