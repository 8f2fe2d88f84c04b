"""Makes the core's calls of the learners of real `MeshOptimizer` programs, in a fixed order."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from copy import deepcopy
from dataclasses import replace
from functools import partial, wraps
from queue import SimpleQueue

import msgspec
import torch

from gradmesh.errors import GradmeshError
from gradmesh.protocol import GradientTask
from gradmesh.pytorch import MeshOptimizer
from gradmesh.worker.publication import TrainedModel
from tests.pytorch.lockstep import create_step, encode_state
from tests.pytorch.programs import ROUND_COUNT, create_batch

WORKER_COUNT, CHECKPOINT_INTERVAL = 5, 8
LIAR_INDEX, RESTARTED_INDEX, SLOW_INDEX, PAUSED_INDEX, NEUTRAL_INDEX = 0, 1, 2, 3, 5


class ScriptedCore:
    """A job that tolerates one attacker. `run_learner` replaces the worker of each program."""

    def __init__(self, program, faults, kit_directory, state_directory):
        self.program, self.faults = program, faults
        self.kit_directory, self.state_directory = kit_directory, state_directory
        self.started, self.workers, self.positions = SimpleQueue(), {}, {}
        self.steps, self.contributors, self.checkpoints = [], [], {}

    def run_learner(self, kit, state_directory, create_model, open_learner, **_):
        state_directory.mkdir(exist_ok=True)
        with open_learner() as learner:
            self.started.put((learner, results := SimpleQueue()))
            return results.get()

    def run_job(self):
        """Return the result of each worker's program."""
        indexes = range(WORKER_COUNT + ("neutral" in self.faults))
        with ThreadPoolExecutor(len(indexes)) as self.executor, ExitStack() as stack:
            for index in indexes:
                self.start_worker(index)
                stack.callback(self.stop_worker, index)
            self.certify_checkpoint(indexes)
            events = {fault: position for fault, position in self.faults.items() if position}
            while (position := len(self.steps)) < ROUND_COUNT:
                for fault in [fault for fault in events if events[fault] == position]:
                    del events[fault]
                    self.inject_fault(fault)
                self.run_round(len(self.steps))
            result = TrainedModel(None, ROUND_COUNT, ROUND_COUNT, True, {}, (), {})
            return [self.stop_worker(index, result) for index in indexes][:WORKER_COUNT]

    def start_worker(self, index):
        def wrap_optimizer(module, **options):
            if "mixed" in self.faults and index % 2:
                add_rounding_error(module, options["optimizer"])
            paths = self.kit_directory / f"worker-{index}", self.state_directory / str(index)
            return MeshOptimizer(module, kit=paths[0], state_directory=paths[1], **options)

        row_count = 0 if index == NEUTRAL_INDEX else 1000
        arguments = wrap_optimizer, partial(create_batch, index), row_count
        future = self.executor.submit(self.program.run, *arguments)
        self.workers[index], self.positions[index] = (*self.started.get(timeout=60), future), -1

    def stop_worker(self, index, result=None):
        _, results, future = self.workers[index]
        results.put(result)
        with suppress(GradmeshError):
            return future.result()

    def get_learner(self, index):
        return self.workers[index][0]

    def inject_fault(self, fault):
        positions = {"restore": CHECKPOINT_INTERVAL, "restore_first": 0}
        if fault in (*positions, "lost_entry"):
            position = positions.get(fault, len(self.steps) - 1)
            del self.steps[position:], self.contributors[position:]
            self.checkpoints = {k: item for k, item in self.checkpoints.items() if k <= position}
            self.positions = dict.fromkeys(self.positions, -1)
            return
        for index in list(self.workers) if fault == "restart_all" else [RESTARTED_INDEX]:
            self.stop_worker(index)
            self.start_worker(index)

    def update_worker(self, index):
        if self.positions[index] < (position := max(self.checkpoints)):
            self.get_learner(index).load_state(self.checkpoints[position])
        for step in self.steps[max(position, self.positions[index]) :]:
            self.get_learner(index).apply_step(deepcopy(step))
        self.positions[index] = len(self.steps)

    def run_round(self, position):
        is_paused = "pause" in self.faults and 5 <= position < 19
        active = [index for index in self.workers if not (is_paused and index == PAUSED_INDEX)]
        is_late, gradients = "slow" in self.faults and position % 3, {}
        for index in active:
            self.update_worker(index)
            if not (is_late and index == SLOW_INDEX):
                gradients[index] = self.compute_gradient(index, position)
        gradients.pop(NEUTRAL_INDEX, None)
        if "no_ops" in self.faults and position % CHECKPOINT_INTERVAL == 3:
            self.certify_checkpoint(active)
        self.steps.append(create_step(list(gradients.values()), position, position))
        self.contributors.append(list(gradients))
        for index in active:
            self.update_worker(index)
        if (position + 1) % CHECKPOINT_INTERVAL == 0 or position + 1 == ROUND_COUNT:
            self.certify_checkpoint(active)

    def compute_gradient(self, index, position):
        # The last request is a retry on the next batch, as after a non-finite gradient.
        offsets = (0, 0, index % 2 * ("retries" in self.faults and position > 0))
        tasks = [GradientTask(position + offset, 1, position) for offset in offsets]
        *_, gradient = map(self.get_learner(index).compute_gradient, tasks)
        if "liar" in self.faults and index == LIAR_INDEX:
            values = (1e3,) * len(gradient.hyperparameters.values)
            false_values = msgspec.structs.replace(gradient.hyperparameters, values=values)
            return replace(gradient, hyperparameters=false_values)
        return gradient

    def certify_checkpoint(self, indexes):
        states = {index: self.get_learner(index).save_state() for index in indexes}
        if "liar" in self.faults:
            states[LIAR_INDEX].parameters[:] *= 1.001
        classes = {index: encode_state(state) for index, state in states.items()}
        exact = (classes[index] for index in indexes if states[index].is_exact)
        ((certified, count),) = Counter(exact).most_common(1)
        assert count > 1, "no checkpoint can be certified"
        state = next(states[i] for i in indexes if states[i].is_exact and classes[i] == certified)
        self.checkpoints[len(self.steps)] = state
        for index in indexes:
            self.positions[index] = len(self.steps)
            if classes[index] != certified:
                self.get_learner(index).load_state(state)


def add_rounding_error(module, optimizers):
    """Imitate a processor that rounds differently."""
    optimizer = optimizers[0] if isinstance(optimizers, list) else optimizers

    @wraps(run_step := optimizer.step)
    def run_rounded_step():
        run_step()
        module.last.weight.data.nextafter_(torch.zeros(()))

    optimizer.step = run_rounded_step
