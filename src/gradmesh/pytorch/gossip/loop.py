"""The rounds of a `MeshOptimizer` on the gossip engine."""

from collections.abc import Sequence
from contextlib import nullcontext
from pathlib import Path

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.gossip.runtime.components import WorkerComponents
from gradmesh.gossip.runtime.driver import WorkerDriver
from gradmesh.gossip.runtime.worker_loop import run_solver
from gradmesh.gossip.steps import LocalSolver, StepResult, StepTask
from gradmesh.provisioning.kit import Kit
from gradmesh.pytorch.background_worker import BackgroundWorker, record_layout
from gradmesh.pytorch.flat_module import FlatModule
from gradmesh.pytorch.gossip.local_steps import LocalSteps


class _ThreadedDriver(WorkerDriver):
    # The caller may pause in mid-round, to evaluate for example, and peers must still get answers.
    max_inline_round_seconds = -1.0


class GossipLoop:
    """Has the methods of `TreeLoop`, and is the `LocalSolver` of its worker."""

    def __init__(
        self,
        flat_module: FlatModule,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        max_gradient_norm: float | None,
        kit: Kit,
        state_directory: Path,
    ) -> None:
        if max_gradient_norm is not None:
            raise InputError('max_gradient_norm needs tracking.engine = "trees"; set that')
        self._flat_module = flat_module
        step_count = kit.manifest.job.training.min_local_steps
        self._steps = LocalSteps(flat_module, optimizers, schedulers, step_count)
        self._next_step_index = 0
        self._worker = BackgroundWorker[StepTask, StepResult]()
        self.close = self._worker.close
        self.run_steps = self._worker.run_task
        self.restore_state = self._steps.restore_state
        self._worker.start_thread(lambda: self._run_worker(kit, state_directory))

    def start_round(self) -> tuple[int, int] | None:
        if not isinstance(event := self._worker.wait_for_task(), StepTask):
            for tensor in self._flat_module.get_tensors():
                tensor.data = tensor.new_empty(tensor.shape)
            self._flat_module.load_vector(event)
            return None
        self._task = event
        self._steps.start_round(event)
        # The task's position counts only steps, and so omits the batches that the loop skipped.
        return event.schedule_round, max(event.step_index, self._next_step_index)

    def add_step(self, is_loader_empty: bool) -> bool:
        self._steps.apply_step()
        return self._steps.is_round_complete

    def finish_round(self, loss: float, next_step_index: int) -> None:
        self._next_step_index = next_step_index
        self._worker.submit_result(self._steps.finish_round(self._task, loss))

    def _run_worker(self, kit: Kit, state_directory: Path) -> FloatVector | None:
        def open_solver(*_: object) -> nullcontext[LocalSolver]:
            record_layout(state_directory, kit)
            return nullcontext(self)

        published = run_solver(
            kit,
            state_directory,
            self._flat_module.create_vector,
            open_solver,
            save_result=lambda _: None,
            create_driver=self._create_driver,
        )
        return published.model if published and published.progress.is_finished else None

    def _create_driver(self, components: WorkerComponents) -> WorkerDriver:
        driver = _ThreadedDriver(components)
        self._worker.set_stop_handler(driver.request_stop)
        return driver
