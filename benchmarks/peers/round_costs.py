"""Time each role's computations in a round of a 40M model, without a network.

    taskset -c 0 python -m benchmarks.peers.round_costs full|reference|dense

"full" is `reference` with 900 workers and one batch a round. One worker has the real learner. The
others' totals have the table rows of their own keys, and random values. It prints the least and the
median time in milliseconds. Equal digests show that two versions compute the same sums.
"""

import argparse
import dataclasses
import os
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cache, partial
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
from msgspec import msgpack

from benchmarks.peers.models import EMBEDDING_SIZE, DenseModel, SparseModel
from benchmarks.peers.systems.mesh_factory import FactoryModule
from benchmarks.peers.task import FIELDS, Distribution, Rows
from benchmarks.peers.workloads import BATCH_SIZE, load_workloads
from gradmesh.data.batch import Batch
from gradmesh.optimizers.vector_layout import convert_layout
from gradmesh.protocol import (
    EntryId,
    Gradient,
    GradientTask,
    Membership,
    ProtocolSettings,
    Push,
    Roster,
    Step,
    TableRows,
    TensorProfile,
    Vote,
)
from gradmesh.protocol.progress import replica
from gradmesh.protocol.progress.ledger import StepUpdate, create_ledger
from gradmesh.protocol.reduce.clip_state import ClipState
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.protocol.reduce.gradients import compute_contribution
from gradmesh.protocol.reduce.proposals import create_entry
from gradmesh.protocol.reduce.summaries import sign_sum
from gradmesh.protocol.reduce.summing import compute_sum
from gradmesh.protocol.reduce.validity import verify_push
from gradmesh.protocol.wire.entries import Entry
from gradmesh.protocol.wire.signatures import sign_statement
from gradmesh.simulation.signer import KeyedHashSigner
from gradmesh.simulation.weight_test import create_topology
from gradmesh.training.config import ModelConfig, TrainingConfig
from gradmesh.training.defaults import resolve_gradient_floor, resolve_training_defaults
from gradmesh.training.learner import create_learner
from gradmesh.training.pytorch.trainer import TorchTrainer
from gradmesh.worker.job_worker import limit_threads

MINIBATCH_SIZE, TERM, SITE_COUNT, WARMUP_ROUND_COUNT = 1024, 1, 6, 10
# The fraction of a worker's rows that the row sampling keeps.
KEPT_FRACTION = 0.25


class Setting(NamedTuple):
    """`group_size` is the number of inputs of the lowest parents."""

    workload_name: str
    worker_count: int
    group_size: int
    batch_count: int
    lookahead_count: int


SETTINGS = {
    "full": Setting("reference", 900, 13, 1, 2),
    "reference": Setting("reference", 48, 8, 4, 8),
    "dense": Setting("dense", 48, 8, 1, 0),
}


class Job:
    """The learner of worker 0, and the context of a round."""

    def __init__(self, setting: Setting) -> None:
        self.setting, self.seconds = setting, defaultdict[str, list[float]](list)
        workload = load_workloads()[setting.workload_name]
        task = dataclasses.replace(workload.task, worker_count=setting.worker_count, seed=1)
        self.task, is_dense = task, workload.gradient_seconds is not None
        self.distribution = Distribution(task)
        self.step_count = setting.batch_count * BATCH_SIZE // MINIBATCH_SIZE
        keys = {"rounds": 26, "batch_size": MINIBATCH_SIZE, "local_steps": self.step_count}
        keys["lookahead_steps"] = setting.lookahead_count * BATCH_SIZE // MINIBATCH_SIZE
        keys |= {"sampling_variance": 0.0} if is_dense else {}
        config = resolve_training_defaults(TrainingConfig(**keys), keys)
        FactoryModule.create_model = (
            partial(DenseModel, task, 0) if is_dense else partial(SparseModel, task)
        )
        trainer = TorchTrainer(ModelConfig(), partial(FactoryModule, None, None))
        self.read_batch = cache(self._create_batch)
        self.learner = create_learner(trainer, self, 1.0, resolve_gradient_floor(config, [1], ""))
        self.layout, tensors = convert_layout(trainer.layout), []
        self.noise = np.random.default_rng(0).standard_normal(self.layout.dense_size, "f") * 1e-4
        for tensor in trainer.layout.tensors:
            row_count, width, *_ = *(size for size in tensor.shape if size > 1), 1, 1
            is_table = tensor.name in trainer.layout.sparse_names
            tensors.append(TensorProfile(row_count, width, is_table, is_sparse=is_table))
        settings = ProtocolSettings(
            rounds=26,
            local_steps=self.step_count,
            tensors=tuple(tensors),
            positive_rate=0.03,
            batch_size=MINIBATCH_SIZE,
        )
        membership = Membership(*create_topology([task.site_size] * SITE_COUNT), None)
        roster, plan = Roster(membership, 0), create_ledger(settings, membership).plan
        count, state = self.layout.parameter_count, ClipState(calibration_position=0)
        self.context = RoundContext(settings, count, roster, TERM, EntryId(), plan, state)

    def time_call(self, name: str, function: Callable[..., Any], *arguments: object) -> Any:
        start_time = time.perf_counter()
        result = function(*arguments)
        self.seconds[name].append(time.perf_counter() - start_time)
        return result

    def draw_rows(self, worker_index: int, seed: int, row_count: int) -> Rows:
        generator = np.random.default_rng((worker_index, seed))
        inputs, probabilities = self.distribution._draw_rows(generator, worker_index, row_count)
        return Rows(inputs, np.float32(generator.random(row_count) < probabilities))

    def _create_batch(self, step_index: int) -> Batch:
        """They are those of a worker with about the job's label rate."""
        inputs, labels = self.draw_rows(self.setting.worker_count // 2, step_index, MINIBATCH_SIZE)
        return Batch(inputs, np.empty((MINIBATCH_SIZE, 0), np.int32), labels)


def create_push(job: Job, index: int, parent: int) -> Push:
    row_count = BATCH_SIZE * (job.setting.batch_count + job.setting.lookahead_count)
    inputs, _ = job.draw_rows(index, 0, int(KEPT_FRACTION * row_count))
    indexes = np.unique(inputs[:, : len(FIELDS)].astype(np.int64))
    generator = np.random.default_rng(index)
    rows = generator.standard_normal((len(indexes), EMBEDDING_SIZE), np.float32)
    rows *= np.exp(generator.standard_normal((len(indexes), 1), np.float32) - 14)
    # Every twentieth worker is clipped.
    values = np.roll(job.noise, 64 * index) * (-10 if index % 20 == 3 else 1)
    tables = [TableRows(indexes, rows) for _ in job.layout.tables]
    gradient = Gradient(values, 0.1, job.step_count, tables=tables)
    learner = SimpleNamespace(compute_gradient=lambda _: gradient)
    task = GradientTask(0, job.step_count, 0)
    contribution, _ = compute_contribution(learner, task, index, job.context)
    vote = Vote(TERM, EntryId(), parent, contribution.total)
    envelope = sign_statement(KeyedHashSigner(index), index, vote)
    return Push(EntryId(), (envelope,), contribution.vector)


def receive_pushes(job: Job, role: str, pushes: Sequence[Push]) -> list[Push]:
    """The first push is the parent's own. The copies have nothing cached."""
    own, *others = (msgpack.decode(msgpack.encode(push), type=Push) for push in pushes)
    arguments = own.sender, job.context, KeyedHashSigner(own.sender)
    for push in others:
        job.time_call(f"{role}: one input's arrival", verify_push, push, *arguments)
    return [own, *others]


def sum_pushes(job: Job, role: str, pushes: Sequence[Push]) -> Push:
    inputs = receive_pushes(job, role, pushes)
    result = job.time_call(f"{role}: the sum", compute_sum, inputs, job.context)
    return sign_sum(result.push, KeyedHashSigner(pushes[0].sender))


def time_parents(job: Job, repeat_count: int) -> Entry:
    create, size = partial(create_push, job), job.setting.group_size
    sums = [create(0, 0)]
    for site in range(SITE_COUNT):
        head, *others = (index for index in job.task.get_site_workers(site) if index)
        pushes = [create(head, 0)]
        if len(others) < size:
            pushes += (create(index, head) for index in others)
        else:
            for first, *leaves in (others[i : i + size] for i in range(0, len(others), size)):
                group = [create(first, head), *(create(index, first) for index in leaves)]
                pushes.append(sum_pushes(job, "aggregator", group))
        sums.append(sum_pushes(job, "head", pushes))
    for _ in range(repeat_count):
        inputs = receive_pushes(job, "root", sums)
        entry, _ = job.time_call("root: the entry", create_entry, inputs, job.context, None)
    return entry


def time_gradients(job: Job, repeat_count: int) -> None:
    """An untrained model would keep twice the rows."""
    learner, cursor = job.learner, 0
    for position in range(WARMUP_ROUND_COUNT):
        gradient = learner.compute_gradient(GradientTask(cursor, 8, position))
        learner.apply_step(Step(gradient.values, position, cursor, tables=gradient.tables))
        cursor = gradient.next_step_index
    calibrating = dataclasses.replace(job.context, clip_state=ClipState())
    contexts = {"gradient and total": job.context, "the same with a calibration": calibrating}
    for name, context in [*contexts.items()] * repeat_count:
        for index in range(cursor, cursor + 4 * job.step_count):
            job.read_batch(index)
        arguments = learner, GradientTask(cursor, job.step_count, WARMUP_ROUND_COUNT), 0, context
        contribution, lookahead = job.time_call(f"worker: {name}", compute_contribution, *arguments)
        while lookahead and job.time_call("worker: a lookahead's part", lookahead.compute_part):
            pass
        cursor = contribution.total.next_step_index


def time_steps(job: Job, entry: Entry, repeat_count: int) -> None:
    owner = SimpleNamespace(parameter_count=job.layout.parameter_count, dtype="<f4")
    item = SimpleNamespace(step_index=0, update=StepUpdate(WARMUP_ROUND_COUNT, (), {}))

    def apply_entry(copy: Entry) -> None:
        job.learner.apply_step(replica._create_step(copy, item, owner))

    for _ in range(repeat_count):
        copy = msgpack.decode(msgpack.encode(entry), type=Entry)
        job.time_call("worker: digests of the total", getattr, copy.vector, "digest")
        job.time_call("worker: decoding and step", apply_entry, copy)
        job.time_call("worker: copy for a checkpoint", job.learner.save_state)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("setting", choices=SETTINGS)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    limit_threads(len(os.sched_getaffinity(0)))
    job = Job(SETTINGS[arguments.setting])
    entry = time_parents(job, arguments.repeats)
    time_gradients(job, arguments.repeats)
    time_steps(job, entry, arguments.repeats)
    for name, seconds in job.seconds.items():
        print(f"{name:36}{1000 * min(seconds):7.1f}{1000 * np.median(seconds):7.1f}")
    print(f"total: {entry.vector.byte_count} bytes, digest {entry.vector.digest[:8].hex()}")


if __name__ == "__main__":
    run_benchmark()
