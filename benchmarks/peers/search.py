"""Experimental variants of the optimizers on the reference task, in lockstep on a GPU.

python -m benchmarks.peers.search 'rounds=24 batches=12' '+ rate=1.5,2' '+ search=rate/floor:30'

An argument is a grid. With "+", it changes the last one without. `search` runs a coordinate search
over the given settings for that many trials. It needs only PyTorch and NumPy.
"""

import copy
import math
import multiprocessing
import os
import sys
import time
from itertools import islice, product
from types import SimpleNamespace

import numpy as np
import torch
from torch.nn.functional import binary_cross_entropy_with_logits

from benchmarks.peers.models import SparseModel
from benchmarks.peers.task import Distribution, Task

DEVICE = "cuda" if torch.cuda.device_count() else "cpu"
SCALE, WORKERS = float(os.environ.get("SCALE", 1)), int(os.environ.get("WORKERS", 48))
MAX_BLOCKS = int(os.environ.get("BLOCKS", 64))
DEFAULTS = {
    "seed": 0,
    "rounds": 44,
    "batches": 6,
    "growth": 0,
    "ramp": 1,
    "variance": 0.1,
    "dense": "soap",
    "rate": 1,
    "vector_rate": 1,
    "head_rate": 1,
    "input_rate": 1,
    "gain": 0.3,
    "gain2": 0.01,
    "nesterov": 1,
    "warmup": 0.02,
    "decay": 1,
    "shape": 1,
    "tile": 128,
    "dense_floor": 1,
    "stale": 0,
    "dense_stale": 0,
    "correct": 0,
    "table_correct": 0,
    "weight_decay": 0,
    "iterations": 1,
    "table": "row",
    "table_rate": 1,
    "floor": 1,
    "power": 0.5,
    "own": 0.5,
    "forget": 0.001,
    "table_decay": 0.25,
    "table_gain": 1,
    "table_warmup": 0,
    "first": 1,
    "whiten": 0,
    "delay": 0,
    "ahead": 0,
    "table_ahead": 0,
    "average": 0,
    "local": 1,
    "outer": 1,
    "outer_table": 1,
    "outer_gain": 1,
}


def create_task(seed):
    return Task(SCALE, WORKERS, 6, 1_300_000, seed)


def generate_rows(arguments):
    blocks = islice(
        Distribution(create_task(arguments[0])).generate_shard(arguments[1]), MAX_BLOCKS
    )
    return np.vstack([np.column_stack(block) for block in blocks])


def orthonormalize_columns(columns):
    order = columns.abs().sum(1).argsort(-1, descending=True)
    basis = columns.gather(2, order[:, None].expand_as(columns)).double()
    identity = torch.eye(basis.shape[1], device=DEVICE, dtype=basis.dtype)
    for _ in range(3):
        basis = basis / basis.norm(dim=1, keepdim=True).clamp_min(1e-30)
        factor = torch.linalg.cholesky_ex(basis.mT @ basis + 1e-12 * identity, upper=True)[0]
        basis = torch.linalg.solve_triangular(factor, basis, upper=True, left=False)
    return basis.mT.float()


def compute_adam_direction(state, gradient, step, settings, floor, nesterov):
    first_gain = settings.gain / (1 - (1 - settings.gain) ** (step + 1))
    second_gain = settings.gain2 / (1 - (1 - settings.gain2) ** (step + 1))
    first = state["first"] = state.get("first", 0 * gradient).lerp(gradient, first_gain)
    square, second = gradient.square(), state.get("second", 0 * gradient)
    least = torch.maximum(square / 8, second - 16 * second_gain * square)
    least = least.clamp((floor / 64) ** 2, floor**2)
    second = state["second"] = torch.maximum(second.lerp(square, second_gain), least)
    return first.lerp(gradient, min(1.0, nesterov * first_gain)) / (second.sqrt() + 1e-7)


def compute_soap_direction(state, gradient, step, settings, floor):
    counts = [-(-size // int(settings.tile)) for size in gradient.shape]
    height, width = (size // count for size, count in zip(gradient.shape, counts, strict=True))
    tiles = gradient.view(counts[0], height, counts[1], width).transpose(1, 2).flatten(0, 1)
    second_gain, bases = settings.gain2 / (1 - (1 - settings.gain2) ** (step + 1)), []
    for axis, factor in enumerate((tiles, tiles.mT)):
        identity = torch.eye(factor.shape[1], device=DEVICE).expand(len(tiles), -1, -1)
        covariance, old = state.get(axis, (0 * identity, identity))
        covariance, basis = covariance.lerp(factor @ factor.mT, second_gain), old
        trace = covariance.diagonal(0, 1, 2).sum(1)[:, None, None] + 1e-25
        for _ in range(int(settings.iterations)):
            basis = orthonormalize_columns((covariance / trace + 1e-8 * identity) @ basis.mT)
        state[axis], rotation = (covariance, basis), basis @ old.mT
        for name, matrix in (("first", rotation), ("second", rotation.square())):
            if name in state:
                state[name] = state[name] @ matrix.mT if axis else matrix @ state[name]
        bases.append(basis)
    rotated = bases[0] @ tiles @ bases[1].mT
    direction = compute_adam_direction(state, rotated, step, settings, floor, settings.nesterov)
    direction = (bases[0].mT @ direction @ bases[1]).view(*counts, height, width)
    return direction.transpose(1, 2).reshape(gradient.shape)


def compute_muon_direction(state, gradient, settings):
    state["first"] = state.get("first", 0 * gradient).lerp(gradient, settings.gain)
    matrix = gradient.lerp(state["first"], 1 - settings.gain).bfloat16()
    is_tall = matrix.shape[0] > matrix.shape[1]
    matrix = (matrix.T if is_tall else matrix) / matrix.norm().clamp_min(1e-7)
    for _ in range(5):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (-4.775 * gram + 2.0315 * gram @ gram) @ matrix
    return (matrix.T if is_tall else matrix).float() * max(
        1, len(gradient) / gradient.shape[1]
    ) ** 0.5


class Learner:
    def __init__(self, model, settings):
        self.model, self.settings = copy.deepcopy(model), settings
        self.parameters = list(self.model.parameters())
        self.states = [{} for _ in self.parameters]
        self.updates = [torch.zeros_like(item) for item in self.parameters]

    def embed_rows(self, rows):
        return torch.cat(
            [self.parameters[0].data[rows[:, :10].long()].flatten(1), rows[:, 10:18]], 1
        )

    def compute_logits(self, inputs):
        with torch.autocast(DEVICE, torch.bfloat16, cache_enabled=False):
            hidden = self.model.layers[:-1](inputs)
        return self.model.layers[-1](hidden.float())[:, 0]

    def compute_gradient(self, rows):
        """`rows` has a matrix for each worker."""
        flat, variance = rows.flatten(0, 1), self.settings.variance
        with torch.no_grad():
            logits = torch.cat([self.compute_logits(self.embed_rows(p)) for p in flat.split(2**19)])
            residuals = (logits.sigmoid() - flat[:, 18]).view(len(rows), -1)
            ordered = residuals.abs().sort(1)[0]
            sums, squares = ordered.cumsum(1), ordered.square().cumsum(1)
            threshold = ((variance * squares[:, -1:] + squares) / sums).amin(1, keepdim=True)
            keep = (residuals.abs() / threshold.nan_to_num(1)).clamp(0.02, 1).flatten()
            indexes = (torch.rand_like(keep) < keep).nonzero()[:, 0]
            factors = residuals.flatten()[indexes] / keep[indexes] / len(flat)
        inputs = self.embed_rows(flat[indexes]).requires_grad_()
        outputs = self.compute_logits(inputs)
        input_gradient, *dense = torch.autograd.grad(
            outputs, [inputs, *self.parameters[1:]], factors
        )
        table, keys = torch.zeros_like(self.parameters[0]), flat[indexes, :10].long().flatten()
        table.index_add_(0, keys, input_gradient[:, :160].reshape(-1, 16))
        self.kept_fraction = len(indexes) / len(flat)
        return [table, *dense]

    def compute_mixed_gradient(self, rows, step):
        """The fraction `stale` of the rows is evaluated at the previous model."""
        settings = self.settings
        if not (settings.stale and step):
            return self.compute_gradient(rows[:, int(settings.stale * rows.shape[1]) :])
        stale_rows, fresh_rows = rows.tensor_split([int(settings.stale * rows.shape[1])], 1)
        torch.manual_seed(step)
        fresh = self.compute_gradient(fresh_rows)
        for parameter, update in zip(self.parameters, self.updates, strict=True):
            parameter.data += update
        stale, result = self.compute_gradient(stale_rows), []
        torch.manual_seed(step)
        has_correction = settings.correct or settings.table_correct
        repeated = self.compute_gradient(fresh_rows) if has_correction else fresh
        for index, parameter in enumerate(self.parameters):
            parameter.data -= self.updates[index]
            weight = settings.stale * (settings.dense_stale if index else 1)
            factor = settings.correct if index else settings.table_correct
            change = factor * (fresh[index] - repeated[index])
            result.append(fresh[index].lerp(stale[index] + change, weight))
        return result

    @torch.no_grad()
    def apply_gradient(self, gradients, step):
        settings = self.settings
        count = settings.rounds * settings.local
        remaining = 1 - step / count
        factor = min(1, (step + 1) / (settings.warmup * count + 1))
        factor *= min(1, remaining / settings.decay) ** settings.shape
        peak = min(0.35, 3 / count**0.5)
        floor = 5 / (WORKERS * settings.batches * 4096) / math.sqrt(1024 * SCALE**0.5)
        self.updates[0] = self.compute_table_update(gradients[0], step, count, peak, floor)
        for index, gradient in list(enumerate(gradients))[1:]:
            state, is_matrix = self.states[index], gradient.squeeze().dim() == 2
            rate = factor * settings.rate * (1 if is_matrix else settings.vector_rate)
            rate *= {1: settings.input_rate, 7: settings.head_rate}.get(index, 1)
            least = floor * settings.dense_floor * (settings.dense == "soap")
            if is_matrix and settings.dense == "soap":
                direction = compute_soap_direction(state, gradient, step, settings, least)
            elif is_matrix and settings.dense == "muon":
                direction = 20 * compute_muon_direction(state, gradient, settings)
            else:
                direction = compute_adam_direction(state, gradient, step, settings, least, 0)
            rate *= peak / math.sqrt(1024 * SCALE**0.5) if settings.dense == "soap" else 0.005
            decay = settings.weight_decay * is_matrix * self.parameters[index]
            self.updates[index] = rate * (direction + decay)
        for parameter, update in zip(self.parameters, self.updates, strict=True):
            parameter -= update

    def compute_table_update(self, gradient, step, count, peak, floor):
        settings, state = self.settings, self.states[0]
        rate = settings.table_rate * min(1, (1 - step / count) / settings.table_decay)
        rate *= min(1, (step + 1) / (settings.table_warmup * count + 1))
        rate *= 1 if step else settings.first
        if settings.table == "value":
            state["sum"] = state.get("sum", 0) + gradient.square()
            return 0.05 * rate * gradient / (state["sum"].sqrt() + 5e-7 * settings.floor)
        if settings.whiten:
            offset = 0
            for size in create_task(0).key_counts:
                part, offset = gradient[offset : offset + size], offset + size
                unit = part / (part.norm(dim=1, keepdim=True) + floor)
                covariance = unit.T @ unit
                values, vectors = torch.linalg.eigh(covariance / covariance.trace())
                scales = (values / values[-1] + 0.01) ** -settings.whiten
                part[:] = part @ (vectors * scales) @ vectors.T
        least, square = (0.4 * floor * settings.floor) ** 2, gradient.square().sum(1, keepdim=True)
        total = state.get("sum", 0) * (1 - settings.forget)
        state["sum"] = total + square
        divisor = least**0.5 * (1 + (total + settings.own * square) / least) ** settings.power
        update = gradient * (rate * peak * 0.2 * count**0.5 / divisor)
        if settings.table_gain < 1:
            update = state["first"] = state.get("first", 0 * update).lerp(
                update, settings.table_gain
            )
        return update

    @torch.no_grad()
    def move_ahead(self, sign):
        for index, (parameter, update) in enumerate(
            zip(self.parameters, self.updates, strict=True)
        ):
            if factor := self.settings.ahead if index else self.settings.table_ahead:
                parameter -= sign * factor * update


def run_trial(values, data):
    settings = SimpleNamespace(**values)
    model, shards, holdout = data[settings.seed]
    torch.manual_seed(1)
    count, local = int(settings.rounds * settings.local), int(settings.local)
    weights = 1 + settings.growth * np.minimum(1, np.arange(count) / count / settings.ramp)
    ends = np.int64(np.append(0, weights.cumsum()) / weights.mean() * settings.batches * 4096)
    learners = [Learner(model, settings) for _ in range(6 if local > 1 else 1)]
    size, pending, main = WORKERS // len(learners), [], learners[0]
    outer = [item.detach().clone() for item in main.parameters]
    velocity, average = [0] * len(outer), None
    for step in range(count):
        indexes = torch.arange(ends[step], ends[step + 1], device=DEVICE)
        for site, learner in enumerate(learners):
            rows = [
                shard[indexes % len(shard)] for shard in shards[site * size : (site + 1) * size]
            ]
            learner.move_ahead(1)
            pending.append(learner.compute_mixed_gradient(torch.stack(rows), step))
            learner.move_ahead(-1)
            if len(pending) > settings.delay:
                learner.apply_gradient(pending.pop(0), step - int(settings.delay))
        if local > 1 and (step + 1) % local == 0:
            for index, start in enumerate(outer):
                change = sum(item.parameters[index].data for item in learners) / 6 - start
                if index:
                    velocity[index] = (1 - settings.outer_gain) * velocity[index] + change
                    change = change + (1 - settings.outer_gain) * velocity[index]
                start += change * (settings.outer if index else settings.outer_table)
                for item in learners:
                    item.parameters[index].data.copy_(start)
        if settings.average:
            pairs = zip(average or outer, main.parameters, strict=True)
            average = [mean.lerp(item.data, settings.average) for mean, item in pairs]
    if pending:
        main.apply_gradient(pending.pop(), count - 1)
    for mean, item in list(zip(average or (), main.parameters, strict=False))[1:]:
        item.data.copy_(mean)
    with torch.no_grad():
        logits = main.model.layers(main.embed_rows(holdout))[:, 0]
    loss = binary_cross_entropy_with_logits(logits, holdout[:, 18]).nan_to_num(9)
    return float(loss), main.kept_fraction


def search_coordinates(values, description, evaluate):
    names, trial_count = description.split(":")
    factors, best = dict.fromkeys(names.split("/"), 1.6), evaluate(values)
    for name in islice((name for _ in range(99) for name in factors), int(trial_count)):
        value = values[name] * factors[name]
        candidate = values | {name: min(value, 0.99) if "gain" in name else value}
        if (loss := evaluate(candidate)) < best - 1e-5:
            values, best = candidate, loss
        else:
            factors[name] **= -0.8
    print("BEST", round(best * 1e5), {name: round(values[name], 4) for name in factors}, flush=True)
    return values


def parse_value(text):
    return text if text[0].isalpha() else float(text)


def main():
    data, base, start_time = {}, {}, time.monotonic()
    seeds = [0, 1] if any("seed=" in item for item in sys.argv) else [0]
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        arrays = {seed: pool.map(generate_rows, product([seed], range(WORKERS))) for seed in seeds}
    for seed in seeds:
        task = create_task(seed)
        holdout = np.vstack([np.column_stack(p) for p in Distribution(task).generate_holdout()])
        *shards, holdout = (torch.tensor(item).to(DEVICE) for item in (*arrays.pop(seed), holdout))
        torch.manual_seed(seed)
        data[seed] = SparseModel(task).to(DEVICE), shards, holdout
    for argument in sys.argv[1:]:
        print(f"[{time.monotonic() - start_time:.0f} s] {argument}", flush=True)
        grid = dict(item.split("=") for item in argument.lstrip("+ ").split())
        description = grid.pop("search", None)
        for texts in product(*(text.split(",") for text in grid.values())):
            changes = dict(zip(grid, map(parse_value, texts), strict=True))
            values = (base if argument[0] == "+" else DEFAULTS) | changes
            if description:
                base = search_coordinates(values, description, lambda v: run_trial(v, data)[0])
                continue
            loss, kept_fraction = run_trial(values, data)
            print(" ", *texts, "->", round(loss * 1e5), f"{kept_fraction:.2f}", flush=True)
            base = base if argument[0] == "+" else values


if __name__ == "__main__":
    main()
