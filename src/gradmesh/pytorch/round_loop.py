"""The rounds of a `MeshOptimizer`. The user's loop is the gradient source of its worker."""

from collections.abc import Mapping, Sequence
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.arrays import Buffer, FloatVector, append_flag_block
from gradmesh.errors import InputError
from gradmesh.protocol import BufferGradient, Gradient, GradientTask, extract_optimizer_state
from gradmesh.provisioning.kit import Kit
from gradmesh.pytorch.background_worker import BackgroundWorker, record_layout
from gradmesh.pytorch.checkpoints import (
    attach_scheduler_state,
    count_scheduler_steps,
    record_scheduler_steps,
    register_checkpoint_hooks,
    restore_initial_values,
)
from gradmesh.pytorch.loop_driver import LoopDriver
from gradmesh.pytorch.loop_optimizer import LoopOptimizer
from gradmesh.training.learner import RestartAdapter
from gradmesh.training.pytorch.flat_module import FlatModule, collect_parameters
from gradmesh.training.pytorch.gradients import GradientSum
from gradmesh.training.pytorch.root_optimizer import BufferAveragingOptimizer
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.process import Learner, run_learner
from gradmesh.worker.publication import TrainedModel

_RATE_SAMPLE_COUNT = 32
# No simple fraction of the peak rate is at a rounding boundary of this scale.
_RATE_SCALE = 32 * np.pi


class RoundLoop:
    """Starts a worker. Call `start_round`, `add_step` until that is true, and `finish_round`."""

    def __init__(
        self,
        flat_module: FlatModule,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        max_gradient_norm: float | None,
        kit: Kit,
        state_directory: Path,
    ) -> None:
        self._flat_module = flat_module
        self._parameters = dict(flat_module.module.named_parameters())
        self._loop_optimizers = optimizers
        training, job_id = kit.manifest.job.training, kit.manifest.job_id
        restore_initial_values(optimizers, schedulers, job_id)
        self._scheduler_step_count = count_scheduler_steps(schedulers)
        self._optimizer = LoopOptimizer(
            flat_module, optimizers, schedulers, max_gradient_norm, training.scheduler_rounds
        )
        for scheduler in schedulers:
            attach_scheduler_state(scheduler, job_id)
        self._load_hooks = [
            hook for item in optimizers for hook in register_checkpoint_hooks(item, job_id)
        ]
        self._optimizer.get_job_state = self._get_optimizer_state
        self._worker = BackgroundWorker[GradientTask, Gradient](self._optimizer.close)
        self.close = self._worker.close
        self._rounds = training.rounds
        assert kit.index is not None
        self._weight = kit.manifest.compute_objective_weight(kit.get_row_count(kit.index))
        self._loss, self._is_loader_empty = 0.0, False
        self._is_first_task = True
        self._worker.start_thread(lambda: self._run_worker(kit, state_directory))

    @property
    def result(self) -> TrainedModel | None:
        return self._driver.result

    def record_setup(self) -> None:
        self._optimizer.record_setup()

    def start_round(self) -> tuple[int, int] | None:
        """Load the next model. Return its round and the data position, or None if it is final."""
        if not isinstance(event := self._worker.wait_for_task(), GradientTask):
            self._flat_module.load_vector(event)
            return None
        self._sum = GradientSum(self._flat_module, event.model)
        self._step_count = event.step_count
        self._used_parameters: set[Tensor] = set()
        steps = range(event.step_index, event.step_index + event.step_count)
        position = self._optimizer.start_round(event.position, self._get_summary(), steps)
        return position, event.step_index

    def add_step(self, is_loader_empty: bool) -> bool:
        """Consume the module's gradients, and return whether the round is complete."""
        self._is_loader_empty = is_loader_empty
        while self._load_hooks:
            self._load_hooks.pop().remove()
        # `GradScaler` neither unscales nor checks the gradient of a parameter without an optimizer.
        optimized = collect_parameters(self._loop_optimizers)
        for tensor in set(self._flat_module.get_tensors()) - optimized:
            tensor.grad = None
        self._used_parameters |= self._sum.add_gradients()
        ends_round = self._sum.minibatch_count == self._step_count
        self._optimizer.record_step(self._used_parameters, is_loader_empty, ends_round=ends_round)
        return ends_round

    def finish_round(self, loss: float, next_step_index: int) -> None:
        _check_parameter_objects(self._flat_module, self._parameters)
        _check_frozen_parameters(self._flat_module, self._sum.model)
        values = self._sum.compute_mean()
        values[-1] = self._optimizer.edit_flag
        self._loss = loss
        gradient = BufferGradient(
            None if self._is_loader_empty else values,
            loss,
            next_step_index,
            self._weight,
            compute_changes=self._sum.bind_buffer_changes(),
        )
        del self._sum
        self._worker.submit_result(gradient)

    def _get_summary(self) -> bytes:
        return self._driver.components.core.relay.version.header.optimizer_summary

    def _get_optimizer_state(self) -> Buffer | None:
        latest = self._driver.components.core.relay.version.latest_optimizer_state
        return extract_optimizer_state(latest.state) if latest else None

    def _wait_for_current_task(self, task: GradientTask) -> GradientTask:
        """`task` is for the log's last checkpoint, which the program must not take for the model.

        The job discards the gradient if the data position has moved, and else takes it as late.
        """
        self._driver.has_current_version.wait()
        core = self._driver.components.core
        version = core.relay.version
        step_index = max(version.get_step_index(core.index), core.contributor.first_step_index)
        position = version.header.progress.position
        return replace(task, model=version.state.model, step_index=step_index, position=position)

    def compute_gradient(self, task: GradientTask) -> Gradient:
        if self._is_first_task:
            self._is_first_task, task = False, self._wait_for_current_task(task)
        if task.position < self._rounds:
            gradient = self._worker.run_task(task)
            while self._optimizer.needs_rerun:
                gradient = self._worker.run_task(task)
            return gradient
        # The last version needs only a vote, and the loop must not see a round past its schedule.
        values = None if self._is_loader_empty else np.zeros_like(task.model)
        return Gradient(values, self._loss, task.step_index, self._weight)

    def _run_worker(self, kit: Kit, state_directory: Path) -> FloatVector | None:
        # The appended block has `LoopOptimizer.edit_flag`.
        initial_model = append_flag_block(self._flat_module.create_vector())

        def open_learner(*_: object) -> nullcontext[Learner]:
            record_layout(state_directory, kit)
            record_scheduler_steps(state_directory, self._scheduler_step_count)
            optimizer = BufferAveragingOptimizer(self._flat_module, self._optimizer)
            return nullcontext((self, RestartAdapter(optimizer, initial_model.copy)))

        # Unlike the recorded layout, the schedule may change in a restart of all workers.
        layout = f"{kit.manifest.model_layout} and schedule {self._compute_schedule_fingerprint()}"
        result = run_learner(
            replace(kit, manifest=msgspec.structs.replace(kit.manifest, model_layout=layout)),
            state_directory,
            initial_model.copy,
            open_learner,
            save_result=lambda _: None,
            create_driver=self._create_driver,
        )
        return result.model if result else None

    def _compute_schedule_fingerprint(self) -> str:
        # The last round comes first, because each factor is relative to the peak so far.
        positions = np.linspace(self._rounds - 1, 0, _RATE_SAMPLE_COUNT, dtype=int).tolist()
        # A warm-up can end before the second of those.
        positions += [round(item) - 1 for item in np.geomspace(self._rounds, 1, _RATE_SAMPLE_COUNT)]
        factors = np.array(list(map(self._optimizer.get_rate_factor, positions)))
        return xxhash.xxh3_64_hexdigest(np.abs(np.rint(factors * _RATE_SCALE)).tobytes())

    def _create_driver(self, components: WorkerComponents) -> WorkerDriver:
        self._driver = driver = LoopDriver(components)
        self._worker.set_stop_handler(driver.request_stop)
        return driver


def _check_parameter_objects(flat_module: FlatModule, expected: Mapping[str, Tensor]) -> None:
    """Pruning or a parametrization would take a parameter out of the job's vector."""
    actual = dict(flat_module.module.named_parameters())
    for name in (*expected, *actual):
        if actual.get(name) is not expected.get(name):
            raise InputError(
                f"the loop added, removed or replaced the parameter {name!r}, but a job's tensors "
                "are fixed; do that before you create the MeshOptimizer, and for pruning, change "
                "a mask in a buffer afterward"
            )


def _check_frozen_parameters(flat_module: FlatModule, model: FloatVector) -> None:
    """The next model would silently undo a change, to a moving average of weights for example."""
    tensors = flat_module.layout.split_vector(model)
    for name, parameter in flat_module.module.named_parameters():
        is_frozen = not parameter.requires_grad and name in tensors
        if is_frozen and not np.array_equal(parameter.numpy(force=True), tensors[name]):
            raise InputError(
                f"the loop changed the frozen parameter {name!r}, which the next model would undo; "
                "register it as a buffer, or keep it outside the module of the MeshOptimizer"
            )
