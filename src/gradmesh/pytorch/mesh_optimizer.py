"""An optimizer wrapper for programs that have their own training loop and data loader."""

import inspect
import sys
import threading
import warnings
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Self

from torch import Tensor, enable_grad, nn
from torch.amp.grad_scaler import GradScaler, OptState
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader

from gradmesh.errors import GradmeshError, InputError
from gradmesh.migration.pytorch_checkpoints import restore_initial_values
from gradmesh.paths import path_exists
from gradmesh.provisioning.kit import load_kit
from gradmesh.pytorch.background_worker import BackgroundWorker
from gradmesh.pytorch.batches import count_epoch_positions, start_epoch
from gradmesh.pytorch.fingerprint import LAYOUT_FILE_NAME, add_module_layout
from gradmesh.pytorch.loop_learner import BodyResult, LoopLearner
from gradmesh.pytorch.unwinding import find_loop_code, is_loop_exiting, is_loop_unwinding
from gradmesh.training.pytorch.flat_module import FlatModule, collect_parameters
from gradmesh.training.pytorch.gradients import find_row_tables
from gradmesh.training.pytorch.replica import Replica
from gradmesh.worker.events import describe_result
from gradmesh.worker.lifecycle import get_worker_index
from gradmesh.worker.publication import TrainedModel

_LATE_WRITE_MESSAGE = (
    "the module was written after the job's end, so `gradmesh export` and a later start lack that "
    "write; save the module in this program. A loop must run until is_finished, and write before "
    "it reads that. Its first write cannot count if it follows the job's last step"
)


class MeshOptimizer:
    """Makes this process one worker of a job whose model.kind is "external".

    The constructor recovers the state, joins the job and loads the current model into `module`.
    Every `training.local_steps` calls of `step` make one round. Once `is_finished` is true,
    `module` holds the job's final model.

    Args:
        module: Must have the same initial values on every worker and at every start.
        optimizer: One optimizer, or several with different parameters.
        kit: This worker's directory from `gradmesh provision`.
        state_directory: The durable log. Name the same directory again to resume.
        scheduler: Takes one step every `training.scheduler_rounds`. Do not call its `step`.
        max_gradient_norm: Clips the mean gradient of all workers, as `clip_grad_norm_` does after
            the backward pass of `DistributedDataParallel`.
        loop_state: The variables on which the loop's edits and hooks depend: small values, or
            objects with a small `state_dict`. The job keeps them equal on all workers, and
            restores them.

    Attributes:
        step_index: The data position: the number of batches that this worker has consumed, also
            before a restart. It goes back if the job did not apply their gradient, or has rolled
            it back. Without `iterate_batches`, each `step` counts as one batch.
        applied_weights: Each worker's weight in the final model, where 1 is its full weight.
        missing_workers: Those whose data the final model lacks.
        clipped_workers: The fraction of its weight that each clipped worker has retained. Like
            the two before, it is empty until `is_finished`.
    """

    # `GradScaler.step` then passes itself to `step`.
    _step_supports_amp_scaling = True

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        kit: Path | str,
        state_directory: Path | str,
        scheduler: LRScheduler | Sequence[LRScheduler] = (),
        max_gradient_norm: float | None = None,
        loop_state: dict[str, Any] | None = None,
    ) -> None:
        worker_kit, state_path = load_kit(Path(kit)), Path(state_directory)
        job = worker_kit.manifest.job
        if job.model.kind != "external":
            raise InputError(
                f'{kit}: the job does not have model.kind = "external"; provision one that has, '
                "or run this kit with `gradmesh worker`"
            )
        self.worker_index = get_worker_index(worker_kit)
        self._round = self.step_index = 0
        # The position after the current batch, while `iterate_batches` is suspended.
        self._batch_end_index: int | None = None
        self._iterator_count = 0
        self._iterator_thread: threading.Thread | None = None
        self._is_finished = self._is_running = False
        # The loop's thread, while the final checkpoint waits for its code after the last `step`.
        self._final_thread: threading.Thread | None = None
        # The exception that the program was handling at that `step`.
        self._handled_error: BaseException | None = None
        self._reads_round = self._loops_until_finished = False
        # Whether the job has ended within the loop's latest `step` or read of `is_finished`.
        self._may_write_late = False
        # Whether the loop has read `round` or `is_finished` since its last `step`.
        self._has_read_progress = False
        self._has_read_finished, self._checks_each_step = False, True
        self.applied_weights: dict[int, float] = {}
        self.missing_workers: tuple[int, ...] = ()
        self.clipped_workers: dict[int, float] = {}
        self._training = job.training
        self._has_statistics = worker_kit.manifest.encoding.positive_rate > 0
        self._optimizers = optimizer if isinstance(optimizer, Sequence) else [optimizer]
        schedulers = scheduler if isinstance(scheduler, Sequence) else [scheduler]
        self._losses: list[Tensor | float] = []
        job_id = worker_kit.manifest.job_id
        has_initial_values = restore_initial_values(self._optimizers, schedulers, job_id)
        flat_module = FlatModule(module, find_row_tables(module))
        lengths = job.training.rounds, job.training.scheduler_rounds
        self._replica = Replica(
            flat_module, self._optimizers, schedulers, *lengths, max_gradient_norm, loop_state
        )
        row_count = worker_kit.get_row_count(self.worker_index)
        indexes = worker_kit.create_membership().members.keys() - {self.worker_index}
        self._learner = LoopLearner(
            self._replica,
            worker_kit.manifest.compute_objective_weight(row_count),
            job.training,
            has_loop_state=loop_state is not None,
            is_first_start=not path_exists(state_path / LAYOUT_FILE_NAME),
            has_initial_values=has_initial_values,
            rank=sum(index < self.worker_index for index in indexes) if indexes else None,
        )
        warnings.filterwarnings("ignore", "GradScaler is going to stop passing", FutureWarning)
        worker_kit = add_module_layout(worker_kit, flat_module)
        self._worker = BackgroundWorker(worker_kit, state_path, flat_module.layout.parameter_count)
        self._bodies = self._worker.run_calls(self._learner)
        self._start_body(None)
        # The calls of `step` that the job needs if no round repeats.
        self._planned_step_count = job.training.min_local_steps * (
            job.training.rounds - self._round * job.training.scheduler_rounds
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        if error_type is None:
            self._leave_final_body()
            self._check_step_count()
        self.close()

    @property
    def round(self) -> int:
        """The steps of the schedule. It can skip, and it goes back when rounds are repeated."""
        self._reads_round = self._has_read_progress = True
        if self._is_running or self._is_finished:
            return self._round
        # A step hook sees the round of its step.
        return self._replica.schedule.position // self._training.scheduler_rounds

    @property
    def is_finished(self) -> bool:
        self._loops_until_finished = self._has_read_progress = self._has_read_finished = True
        self._report_late_write()
        was_finished = self._is_finished
        self._finish_final_body()
        self._may_write_late = self._is_finished and not was_finished
        return self._is_finished

    @property
    def param_groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self._optimizers for group in optimizer.param_groups]

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        """Add parameters of the module to the first optimizer."""
        self._optimizers[0].add_param_group(param_group)

    def state_dict(self) -> dict[str, Any]:
        """Return an empty checkpoint, because a job resumes from its state directories."""
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        if state_dict:
            raise InputError(
                "a running job cannot load optimizer state; load it into the optimizer before you "
                "create the MeshOptimizer"
            )

    def zero_grad(self, set_to_none: bool = True) -> None:
        for optimizer in self._optimizers:
            optimizer.zero_grad(set_to_none)

    def step(
        self,
        loss: Tensor | float | Callable[[], Tensor] | None = None,
        *,
        zero_label_loss: Callable[[], Tensor] | None = None,
        closure: Callable[[], Tensor] | None = None,
        grad_scaler: GradScaler | None = None,
    ) -> Tensor | float | None:
        """Consume the gradients, and return the loss.

        The last one of a round waits for the workers' mean gradient, and steps the optimizers.

        Args:
            loss: For `gradmesh status` and for the defence.
            closure: Computes the gradients and returns the loss. It runs once, and may also be the
                first argument, as in PyTorch.
            zero_label_loss: Computes the loss of the same batch with the label 0 in every row. The
                defence calls it in a few rounds. A job with shard statistics needs it and `loss`.

        Raises:
            GradmeshError: The worker failed, or was stopped or removed. In the last two cases, it
                is also a `SystemExit` with the code 0.
        """
        if callable(loss := closure or loss):
            with enable_grad():
                loss = loss()
        if self._has_statistics and (loss is None or zero_label_loss is None):
            raise InputError(
                "the job has shard statistics, so step needs the arguments loss and "
                "zero_label_loss; pass a function that returns the batch's loss with the label 0"
            )
        may_continue = self._has_read_progress or self._loops_until_finished
        self._checks_each_step &= self._has_read_finished
        self._has_read_finished = False
        if not grad_scaler or self._unscale_gradients(grad_scaler):
            if loss is not None:
                self._losses.append(loss.detach() if isinstance(loss, Tensor) else loss)
            self._add_step(is_loader_empty=False, zero_label_loss=zero_label_loss)
        self._planned_step_count -= 1
        self._has_read_progress = False
        if not (may_continue or self._planned_step_count):
            self._check_step_count()
        return loss

    def iterate_batches(self, loader: DataLoader[Any]) -> Iterator[Any]:
        """Repeat `loader` until the job is over, always from the position of `step_index`.

        The loop may skip batches, or accumulate several for one `step`. The shuffling of each
        epoch is seeded, so a restarted worker receives the batches of an uninterrupted one.
        """
        self._iterator_count = iterator_number = self._iterator_count + 1
        is_closed = False
        while not self.is_finished:
            if (position_count := count_epoch_positions(loader)) == 0:
                self._add_step(is_loader_empty=True)
                continue
            epoch, batch_index = divmod(self.step_index, position_count)
            seed = hash((self._training.seed, self.worker_index, epoch))
            batches = start_epoch(loader, seed, epoch, batch_index)
            for end_index, batch in enumerate(batches, self.step_index + 1):
                self._batch_end_index = end_index
                self._iterator_thread = threading.current_thread()
                loop_code = find_loop_code(inspect.currentframe())
                try:
                    yield batch
                    if self._iterator_count != iterator_number:
                        raise InputError(
                            "two iterators of iterate_batches are in use, but a worker has one "
                            "data position; combine the data sets in one loader, or iterate the "
                            "other loader directly"
                        )
                    self.step_index = self._batch_end_index
                except GeneratorExit:
                    is_closed = True
                finally:
                    if self._iterator_count == iterator_number:
                        self._batch_end_index = None
                if is_closed:
                    is_break = is_loop_exiting(inspect.currentframe(), loop_code)
                    self._may_write_late &= is_break
                    self._report_late_write()
                    if self._worker.finish_loop and is_loop_unwinding(inspect.currentframe()):
                        self._worker.finish_loop = None
                    self._leave_final_body(keeps_writes=is_break)
                    return
                if self.is_finished or self.step_index != end_index:
                    break
            else:
                # An epoch may have fewer batches than positions.
                self.step_index = max(self.step_index, (epoch + 1) * position_count)

    def close(self) -> None:
        """Stop the worker, or wait for a finished one to exit. The process's exit does so too."""
        self._worker.close()
        self._is_running = False

    def _finish_final_body(self, *, keeps_writes: bool = True) -> None:
        """Wait for the job's end, or for the next round if the job was extended.

        After an exception, the module may have only a part of the writes, or temporary values.
        """
        if self._final_thread is not threading.current_thread():
            return
        self._worker.finish_loop = None
        if sys.exception() in (None, self._handled_error):
            self._final_thread = None
            self._start_body(BodyResult(0.0, self.step_index, loops_until_finished=keeps_writes))

    def _leave_final_body(self, *, keeps_writes: bool = False) -> None:
        """The code after the loop may have changed the module too, as a calibration does."""
        if self._worker.finish_loop:
            self._finish_final_body(keeps_writes=keeps_writes)

    def _report_late_write(self) -> None:
        may_write_late, self._may_write_late = self._may_write_late, False
        if may_write_late:
            self._learner.report_changed_averages()
            if self._learner.has_late_writes():
                warnings.warn(_LATE_WRITE_MESSAGE, RuntimeWarning, stacklevel=3)

    def _check_step_count(self) -> None:
        """Refuse the end of a loop whose iterations would have sufficed without repeated rounds."""
        if self._is_running and self._planned_step_count <= 0:
            self.close()
            raise InputError(
                f"the loop has a fixed number of iterations, but rounds were repeated, and the "
                f"job is only in round {self._round}; loop until optimizer.is_finished is true, "
                "and run the program again to resume"
            )

    def _unscale_gradients(self, scaler: GradScaler) -> bool:
        """Unscale those that the loop has not, and return whether all are finite."""
        states = scaler._per_optimizer_states
        for optimizer in self._optimizers:
            if states[id(self)]["stage"] is states[id(optimizer)]["stage"] is OptState.READY:
                scaler.unscale_(optimizer)
        owners = (self, *self._optimizers)
        return not any(any(states[id(item)]["found_inf_per_device"].values()) for item in owners)

    def _add_step(
        self, is_loader_empty: bool, zero_label_loss: Callable[[], Tensor] | None = None
    ) -> None:
        self._finish_final_body()
        if not self._is_running:
            raise GradmeshError("the worker has exited; end the loop once is_finished is true")
        if self._iterator_thread not in (None, threading.current_thread()):
            raise InputError(
                "iterate_batches and step run on different threads, so batches would repeat; "
                "prefetch with the loader's num_workers, or inside its __iter__"
            )
        self._iterator_thread = None
        end_index = self._batch_end_index
        self.step_index = self.step_index + 1 if end_index is None else end_index
        self._remaining_step_count -= 1
        ends_body = is_loader_empty or not self._remaining_step_count
        if not is_loader_empty:
            # `GradScaler` neither unscales nor checks a parameter without an optimizer.
            parameters = collect_parameters(self._optimizers)
            self._replica.gradient_sum.add_gradients(parameters, may_keep=ends_body)
        if not ends_body:
            self._replica.assign_placeholders()
            return
        mean_loss = float(sum(self._losses)) / max(len(self._losses), 1)
        flags = self._reads_round, self._loops_until_finished
        result = BodyResult(mean_loss, self.step_index, is_loader_empty, *flags, zero_label_loss)
        self._start_body(result._replace(checks_each_step=self._checks_each_step))
        has_ever_written = self._replica.has_ever_written
        self._may_write_late = self._is_finished and (
            self._loops_until_finished or has_ever_written
        )
        if self._is_finished and has_ever_written:
            self._worker.finish_loop = self._report_late_write

    def _start_body(self, previous: BodyResult | None) -> None:
        """Execute the worker's calls until one needs the loop, or the job has ended."""
        self._is_running, self._losses = False, []
        try:
            body = self._bodies.send(previous) if previous else next(self._bodies)
        except StopIteration as stop:
            self._round = stop.value.position // self._training.scheduler_rounds
            self._is_finished = True
            self._learner.report_missing_writes()
            self._report_result(stop.value)
            return
        position, self.step_index, self._remaining_step_count = body
        self._round, self._is_running = position // self._training.scheduler_rounds, True
        if not body.step_count:
            self._final_thread, self._handled_error = threading.current_thread(), sys.exception()
            self._worker.finish_loop = self._leave_final_body
        self._replica.assign_placeholders()
        if self._batch_end_index is not None:
            self._batch_end_index = self.step_index

    def _report_result(self, result: TrainedModel) -> None:
        self.applied_weights, self.missing_workers = result.applied_weights, result.missing_workers
        self.clipped_workers = dict(result.clipped_workers)
        if (log := describe_result(result)).is_warning:
            warnings.warn(log.message, RuntimeWarning, stacklevel=1)
